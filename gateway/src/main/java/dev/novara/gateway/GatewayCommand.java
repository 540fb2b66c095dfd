package dev.novara.gateway;

import dev.novara.cluster.command.ExtensionCommand;
import dev.novara.cluster.command.ServeCommand;
import dev.novara.cluster.config.Member;
import dev.novara.cluster.config.Role;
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
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.agrona.CloseHelper;
import org.agrona.concurrent.BackoffIdleStrategy;
import org.agrona.concurrent.NoOpIdleStrategy;
import picocli.CommandLine.Command;

/** Starts the threads of a gateway. */
@Command(name = "gateway", description = "Runs a FIX 4.4 gateway for the firms of its lanes.")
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
    Path storeDirectory = gateway.directory().resolve("store");
    Path passwordDirectory = gateway.directory().resolve("passwords");
    PrivateDirectories.createConfidentialDirectory(storeDirectory);
    PrivateDirectories.createConfidentialDirectory(passwordDirectory);
    String name = new Member(Role.GATEWAY, index).getName();
    PrivateDirectories.createDirectories(config.countersDirectory());
    // The store's lock keeps a second process away from the other files too.
    var store =
        new Store(
            storeDirectory,
            KeyDirectory.open(config.keyDirectory()).getClusterId(),
            gateway.directory().resolve("commit-marker"),
            config.countersDirectory().resolve(name + ".commit-marker"));
    var counters = Counters.create(config.getCountersPath(name));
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
    var threads = new AgentThreads();
    threads.start(sessions, NoOpIdleStrategy.INSTANCE, CpuAffinity.UNPINNED);
    threads.start(
        lanes,
        new BackoffIdleStrategy(IDLE_SPIN_COUNT, 0, MIN_PARK_NANOS, MAX_PARK_NANOS),
        CpuAffinity.UNPINNED);
    counters.markReady();
    return () -> CloseHelper.closeAll(acceptor, threads);
  }
}
