package dev.novara.gateway;

import dev.novara.cluster.command.ExtensionCommand;
import dev.novara.cluster.command.ServeCommand;
import dev.novara.cluster.config.Member;
import dev.novara.cluster.config.Role;
import dev.novara.gateway.binary.BinaryGateway;
import dev.novara.gateway.lane.FeedWarmUp;
import dev.novara.gateway.lane.LaneAgent;
import dev.novara.gateway.store.Store;
import dev.novara.gateway.transport.FixAcceptor;
import dev.novara.gateway.transport.Passwords;
import dev.novara.gateway.transport.TlsFiles;
import dev.novara.platform.process.Counters;
import dev.novara.platform.thread.AgentThreads;
import dev.novara.platform.thread.CpuAffinity;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.IoErrors;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.runtime.PrivateDirectories;
import dev.novara.protocol.runtime.ProcessLock;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.agrona.CloseHelper;
import org.agrona.concurrent.BackoffIdleStrategy;
import org.agrona.concurrent.NoOpIdleStrategy;
import picocli.CommandLine.Command;

/** Starts the threads of a gateway. */
@Command(name = "gateway", description = "Runs a gateway for FIX 4.4 and the binary protocol.")
public final class GatewayCommand extends ServeCommand implements ExtensionCommand {
  private static final int IDLE_SPIN_COUNT = 20;
  private static final long MIN_PARK_NANOS = 10_000;
  private static final long MAX_PARK_NANOS = 200_000;

  public GatewayCommand() {
    super(Role.GATEWAY);
  }

  @Override
  protected AutoCloseable startProcess(ClusterConfig config, int index) {
    try {
      return startGateway(config, index);
    } catch (IOException exception) {
      throw IoErrors.createException(
          "cannot use directory " + config.gateways().get(index).directory(), exception);
    }
  }

  private static AutoCloseable startGateway(ClusterConfig config, int index) throws IOException {
    ClusterConfig.Gateway gateway = config.gateways().get(index);
    Thread.ofPlatform().name("feed-warm-up").daemon().start(FeedWarmUp::run);
    LaneOwnershipCheck.checkLanes(config, gateway.lanes());
    String name = new Member(Role.GATEWAY, index).getName();
    PrivateDirectories.createDirectories(config.countersDirectory());
    Store store = gateway.lanes().isEmpty() ? null : openStore(config, gateway, name);
    var lock = ProcessLock.acquire(config.countersDirectory().resolve(name + ".lock"), name);
    var counters = Counters.create(config.getCountersPath(name));
    var threads = new AgentThreads();
    AutoCloseable binaryPort =
        config.getNetworkLaneMask() == 0
            ? null
            : BinaryGateway.start(config, index, counters, threads);
    FixAcceptor fixPort =
        store == null ? null : startFix(config, gateway, store, counters, threads);
    counters.markReady();
    return () -> CloseHelper.closeAll(binaryPort, fixPort, threads, lock);
  }

  /** The store's lock keeps a second process away from the other files too. */
  private static Store openStore(ClusterConfig config, ClusterConfig.Gateway gateway, String name)
      throws IOException {
    Path storeDirectory = gateway.directory().resolve("store");
    PrivateDirectories.createConfidentialDirectory(storeDirectory);
    return new Store(
        storeDirectory,
        KeyDirectory.open(config.keyDirectory()).getClusterId(),
        gateway.directory().resolve("commit-marker"),
        config.countersDirectory().resolve(name + ".commit-marker"));
  }

  private static FixAcceptor startFix(
      ClusterConfig config,
      ClusterConfig.Gateway gateway,
      Store store,
      Counters counters,
      AgentThreads threads)
      throws IOException {
    Path passwordDirectory = gateway.directory().resolve("passwords");
    PrivateDirectories.createConfidentialDirectory(passwordDirectory);
    var lanes = new LaneAgent();
    var sessions = new SessionAgent(config, gateway, store, lanes, counters);
    var passwords = new Passwords(passwordDirectory);
    for (int firm = 0; firm < config.venue().firmCount(); firm++) {
      if (sessions.isServed(firm)) {
        passwords.createIfMissing(firm);
      }
    }
    var acceptor =
        new FixAcceptor(
            new InetSocketAddress(gateway.host(), gateway.port()),
            TlsFiles.loadContext(gateway.directory(), gateway.host()),
            passwords,
            sessions);
    threads.start(sessions, NoOpIdleStrategy.INSTANCE, CpuAffinity.UNPINNED);
    threads.start(
        lanes,
        new BackoffIdleStrategy(IDLE_SPIN_COUNT, 0, MIN_PARK_NANOS, MAX_PARK_NANOS),
        CpuAffinity.UNPINNED);
    return acceptor;
  }
}
