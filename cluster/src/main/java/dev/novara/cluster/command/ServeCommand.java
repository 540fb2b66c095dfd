package dev.novara.cluster.command;

import dev.novara.cluster.config.ListenAddressCheck;
import dev.novara.cluster.config.Member;
import dev.novara.cluster.config.Members;
import dev.novara.cluster.config.Role;
import dev.novara.platform.thread.CpuAffinity;
import dev.novara.platform.thread.ThreadPriority;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.net.Network;
import dev.novara.protocol.runtime.IdleMode;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import org.agrona.CloseHelper;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs one process of a cluster until SIGTERM or SIGINT, and then stops it in order. */
public abstract class ServeCommand implements Callable<Integer> {
  /**
   * The threads that can stay busy for long, and for which no request waits. The applier is not
   * among them, because the gateways' feeds wait for it.
   */
  private static final Pattern BACKGROUND_THREAD_NAMES =
      Pattern.compile("C[12] Compiler|applier-warm|feed-que|feed-rep|feed-arc");

  private final Role role;

  @Mixin private ConfigOption configOption = new ConfigOption();

  @Option(
      names = "--index",
      paramLabel = "N",
      required = true,
      description = "The position of this process's table in the cluster file, from 0.")
  private int index;

  private boolean isSpinning;

  protected ServeCommand(Role role) {
    this.role = role;
  }

  protected abstract AutoCloseable startProcess(ClusterConfig config, int index);

  /** Runs after {@link #startProcess}. A signal closes the process without waiting for it. */
  protected void warmUpProcess() {}

  protected Network decorateNetwork(Network network) {
    return network;
  }

  @Override
  public Integer call() throws InterruptedException {
    // A sequencer can have answered requests before its start returns.
    ShutdownSignal.startUntilSignal(this::startMember, this::warmUpProcess, role == Role.SEQUENCER);
    // A process's threads share one weight, of which its spinning threads would leave a lowered
    // compiler 3%. Callers of a method wait while a preempted compiler replaces its code. See
    // journal/bugs/preempted-compiler-stalls-callers.md.
    if (isSpinning && role != Role.SEQUENCER && role != Role.GUARD) {
      ThreadPriority.BACKGROUND.applyToThreads(BACKGROUND_THREAD_NAMES);
    }
    logEvent("started");
    ShutdownSignal.waitForExit();
    return 0;
  }

  /** Returns the action that stops the process. */
  private Runnable startMember() {
    ClusterConfig config = configOption.readConfig();
    isSpinning = config.idleMode() == IdleMode.SPIN;
    Member member = Members.getMember(config, role, index);
    if (role != Role.GUARD && Files.notExists(config.keyDirectory())) {
      throw new NovaraException(
          "key_directory "
              + config.keyDirectory()
              + " does not exist: copy the cluster's keys there, or create a new cluster with 'novara format'");
    }
    if (role != Role.GUARD) {
      addGatewayKeysIfLocal(config);
    }
    ListenAddressCheck.checkMember(config, member);
    CpuAffinity.restrictProcess(
        Members.getBackgroundCpus(config, member, CpuAffinity.getAllowedCpus()));
    AutoCloseable process = startProcess(config, index);
    return () -> {
      CloseHelper.close(process);
      logEvent("stopped");
    };
  }

  /**
   * A release up to 0.5.0 created none. Other hosts would need a copy, so they get no new keys
   * here.
   */
  private static void addGatewayKeysIfLocal(ClusterConfig config) {
    KeyDirectory keys = KeyDirectory.open(config.keyDirectory());
    if (keys.lacksGatewayKeys(config.gateways().size())
        && Files.isWritable(config.keyDirectory())
        && Members.listAll(config).stream()
            .filter(member -> member.role() != Role.GATEWAY)
            .allMatch(member -> Members.isLocalHost(Members.getHost(config, member)))) {
      var unused = keys.addGatewayKeys(config.gateways().size());
    }
  }

  private void logEvent(String event) {
    System.getLogger(ServeCommand.class.getName())
        .log(Level.INFO, new Member(role, index).getName() + " " + event);
  }
}
