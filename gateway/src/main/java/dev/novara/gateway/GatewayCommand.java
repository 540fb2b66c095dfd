package dev.novara.gateway;

import dev.novara.cluster.command.ExtensionCommand;
import dev.novara.cluster.command.ServeCommand;
import dev.novara.cluster.config.Member;
import dev.novara.cluster.config.Role;
import dev.novara.gateway.binary.BinaryGateway;
import dev.novara.gateway.log.FeedWarmUp;
import dev.novara.gateway.transport.SharedFiles;
import dev.novara.gateway.warmup.GatewayWarmUp;
import dev.novara.platform.process.Counters;
import dev.novara.platform.thread.AgentThreads;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.IoErrors;
import dev.novara.protocol.net.Credentials;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.net.Principal;
import dev.novara.protocol.runtime.PrivateDirectories;
import dev.novara.protocol.runtime.ProcessLock;
import java.io.IOException;
import org.agrona.CloseHelper;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Starts the threads of a gateway. */
@Command(name = "gateway", description = "Runs a gateway for FIX 4.4 and the binary protocol.")
public final class GatewayCommand extends ServeCommand implements ExtensionCommand {
  @Option(
      names = "--accept-data-loss",
      description = "Discard the FIX sessions that neither the cache nor any archive has.")
  private boolean acceptsDataLoss;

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

  private AutoCloseable startGateway(ClusterConfig config, int index) throws IOException {
    SoftHeapLimit.applyLimit();
    Thread.ofPlatform().name("feed-warm-up").daemon().start(FeedWarmUp::run);
    KeyDirectory.open(config.keyDirectory()).checkHasGatewayKeys(index + 1);
    LaneOwnershipCheck.checkLanes(config, index);
    String name = new Member(Role.GATEWAY, index).getName();
    PrivateDirectories.createDirectories(config.countersDirectory());
    var lock = ProcessLock.acquire(config.countersDirectory().resolve(name + ".lock"), name);
    var counters = Counters.create(config.getCountersPath(name));
    var threads = new AgentThreads();
    // All connections share one key ring, because any of them can deliver the gateway's removal.
    Credentials credentials =
        KeyDirectory.open(config.keyDirectory()).loadCredentials(Principal.ofGateway(index));
    credentials.setReplacementHandler(
        cause -> AgentThreads.haltProcess(Thread.currentThread(), cause));
    BinaryGateway binary = BinaryGateway.start(config, index, credentials, counters, threads);
    GatewayWarmUp.loadClasses(
        SharedFiles.load(config, index), config.gateways().get(index).directory());
    var fix =
        new FixGateway(
            config, index, credentials, binary::createFirmLink, counters, acceptsDataLoss);
    counters.markReady();
    return () -> CloseHelper.closeAll(binary, fix, threads, lock);
  }
}
