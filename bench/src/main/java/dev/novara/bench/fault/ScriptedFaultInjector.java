package dev.novara.bench.fault;

import dev.novara.bench.Deadlines;
import dev.novara.bench.fault.Fault.Action;
import dev.novara.bench.fault.Fault.Target;
import dev.novara.cluster.config.Member;
import dev.novara.cluster.config.Members;
import dev.novara.cluster.config.Role;
import dev.novara.cluster.launch.LocalCluster;
import dev.novara.platform.process.Counters;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.NovaraException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.agrona.IoUtil;
import org.jspecify.annotations.Nullable;

/**
 * Applies faults on schedule, each from a thread of its own. A fault without a duration lasts until
 * the phases end, so that the cluster is whole again for the drain and the history check.
 */
public final class ScriptedFaultInjector {
  private static final long ACTIVE_SEQUENCER_TIMEOUT_NANOS = 30_000_000_000L;
  private static final long RETRY_NANOS = 1_000_000;

  /** The parts of a benchmark that use a lane directory, and so share its host's fate. */
  public interface HostListener {
    void onHostLost(Path laneDirectory);

    /** The directory's processes have been started, and will create it again. */
    void onHostRestarted(Path laneDirectory);
  }

  private final List<Fault> faults;
  private final @Nullable LocalCluster launchedCluster;
  private final IntFunction<ProcessControl> clients;
  private final HostListener hostListener;
  private final Consumer<String> progress;
  private final Map<String, FaultTarget> targetsByName = new ConcurrentHashMap<>();

  /** {@code launchedCluster} may be null if every fault targets a client. */
  public ScriptedFaultInjector(
      List<Fault> faults,
      @Nullable LocalCluster launchedCluster,
      IntFunction<ProcessControl> clients,
      HostListener hostListener,
      Consumer<String> progress) {
    this.faults = faults;
    this.launchedCluster = launchedCluster;
    this.clients = clients;
    this.hostListener = hostListener;
    this.progress = progress;
  }

  /** Copies the directory of each replica that a rollback will restore. */
  public void saveEarlierStates() {
    for (int index = 0; index < faults.size(); index++) {
      Fault fault = faults.get(index);
      if (fault.action() == Action.ROLLBACK) {
        // While the replica is paused, its directory is a state that a crash could leave.
        var member = new Member(Role.REPLICA, fault.targetIndex());
        getCluster().pause(member);
        ReplicaFiles.copyDirectory(getDirectory(fault), getSavedDirectory(index));
        getCluster().resume(member);
      }
    }
  }

  /** Starts the schedule. Each result completes when its fault has ended. */
  public List<CompletableFuture<InjectedFault>> startFaults(long startNanos, long endNanos) {
    return IntStream.range(0, faults.size())
        .mapToObj(
            index ->
                CompletableFuture.supplyAsync(
                    () -> runFault(index, startNanos, endNanos),
                    Thread.ofPlatform().daemon()::start))
        .toList();
  }

  private InjectedFault runFault(int index, long phasesStartNanos, long phasesEndNanos) {
    Fault fault = faults.get(index);
    if (fault.target().isLeader()) {
      // Loads and compiles the lookup, which would otherwise delay the fault.
      var unused = getCluster().findActiveSequencer();
    }
    Deadlines.sleepUntil(phasesStartNanos + fault.startMillis() * 1_000_000);
    if (fault.target() == Target.HOST) {
      return runHostFault(fault, phasesEndNanos);
    }
    Member leader =
        fault.target() == Target.SEQUENCER
            ? new Member(Role.SEQUENCER, waitForActiveSequencer(fault))
            : null;
    FaultTarget target = leader == null ? findTarget(fault) : getTarget(leader);
    int epoch = leader == null ? 0 : (int) readCounter(target, "epoch");
    long startNanos = System.nanoTime();
    switch (fault.action()) {
      case KILL -> target.killProcess(() -> {});
      case PAUSE -> target.pauseProcess();
      case SLOW_DISK, PARTITION -> target.switchFault(fault.action(), 1);
      case WIPE -> target.killProcess(() -> ReplicaFiles.emptyDirectory(getDirectory(fault)));
      case ROLLBACK ->
          target.killProcess(
              () -> ReplicaFiles.restoreDirectory(getSavedDirectory(index), getDirectory(fault)));
      case CORRUPT ->
          target.killProcess(
              () ->
                  ReplicaFiles.flipBitInFinalBlock(
                      getDirectory(fault), readCounter(target, "final_step")));
    }
    if (leader != null) {
      // The sequencer serves until the signal, and this thread can lose its CPU before that.
      startNanos = Math.max(startNanos, getCluster().getSignalNanos(leader));
    }
    waitForEnd(fault, target, startNanos, phasesEndNanos);
    switch (fault.action()) {
      case KILL, WIPE, ROLLBACK, CORRUPT -> target.restartProcess();
      case PAUSE -> target.resumeProcess();
      case SLOW_DISK, PARTITION -> target.switchFault(fault.action(), -1);
    }
    return new InjectedFault(fault, target.getName(), epoch, startNanos, System.nanoTime());
  }

  /**
   * A lost host resets no connection, whereas the kernel resets those of a killed process. Its
   * processes are therefore stopped at once, and killed only when the host returns.
   */
  private InjectedFault runHostFault(Fault fault, long phasesEndNanos) {
    ClusterConfig config = getCluster().getConfig();
    int activeIndex = waitForActiveSequencer(fault);
    Path laneDirectory = config.sequencers().get(activeIndex).laneDirectory();
    FaultTarget active = getTarget(new Member(Role.SEQUENCER, activeIndex));
    // The active sequencer stops last, so that no process of its host can report that.
    List<FaultTarget> targets =
        Members.listAll(config).stream()
            .filter(member -> laneDirectory.equals(findLaneDirectory(config, member)))
            .map(this::getTarget)
            .sorted(Comparator.comparing(active::equals))
            .toList();
    int epoch = (int) readCounter(active, "epoch");
    long startNanos = System.nanoTime();
    targets.forEach(FaultTarget::pauseProcess);
    if (fault.action() == Action.KILL) {
      hostListener.onHostLost(laneDirectory);
    }
    waitForEnd(fault, active, startNanos, phasesEndNanos);
    long endNanos = System.nanoTime();
    if (fault.action() == Action.KILL) {
      targets.forEach(target -> target.killProcess(() -> {}));
      targets.forEach(FaultTarget::resumeProcess);
      IoUtil.delete(laneDirectory.toFile(), false);
      targets.forEach(FaultTarget::restartProcess);
      hostListener.onHostRestarted(laneDirectory);
    } else {
      targets.forEach(FaultTarget::resumeProcess);
    }
    return new InjectedFault(fault, active.getName(), epoch, startNanos, endNanos);
  }

  private static @Nullable Path findLaneDirectory(ClusterConfig config, Member member) {
    return switch (member.role()) {
      case SEQUENCER -> config.sequencers().get(member.index()).laneDirectory();
      case GUARD -> config.guards().get(member.index()).laneDirectory();
      case REPLICA, GATEWAY -> null;
    };
  }

  private void waitForEnd(Fault fault, FaultTarget target, long startNanos, long phasesEndNanos) {
    progress.accept("fault " + fault + " started on " + target.getName());
    Deadlines.sleepUntil(
        fault.durationMillis().isPresent()
            ? startNanos + fault.durationMillis().getAsLong() * 1_000_000
            : phasesEndNanos);
  }

  /** The counters of a process outlive it. */
  private long readCounter(FaultTarget target, String name) {
    return Counters.read(getCluster().getConfig().getCountersPath(target.getName())).getValue(name);
  }

  private FaultTarget findTarget(Fault fault) {
    int index = fault.targetIndex();
    return switch (fault.target()) {
      case CLIENT ->
          targetsByName.computeIfAbsent(
              "client" + index, name -> new FaultTarget(name, clients.apply(index), null));
      case GUARD -> getTarget(new Member(Role.GUARD, index));
      case GATEWAY -> getTarget(new Member(Role.GATEWAY, index));
      case REPLICA -> getTarget(new Member(Role.REPLICA, index));
      case SEQUENCER, HOST ->
          throw new IllegalArgumentException("fault " + fault + " has no index");
    };
  }

  private FaultTarget getTarget(Member member) {
    return targetsByName.computeIfAbsent(
        member.getName(),
        name ->
            new FaultTarget(
                name,
                new MemberControl(getCluster(), member),
                FaultServers.getSwitchFile(getCluster().getConfig(), member)));
  }

  private int waitForActiveSequencer(Fault fault) {
    long deadlineNanos = System.nanoTime() + ACTIVE_SEQUENCER_TIMEOUT_NANOS;
    while (System.nanoTime() < deadlineNanos) {
      OptionalInt index = getCluster().findActiveSequencer();
      if (index.isPresent()) {
        return index.getAsInt();
      }
      Deadlines.sleepUntil(System.nanoTime() + RETRY_NANOS);
    }
    throw new NovaraException("cannot apply fault " + fault + ": no sequencer is active");
  }

  private Path getDirectory(Fault fault) {
    return getCluster().getConfig().replicas().get(fault.targetIndex()).directory();
  }

  private Path getSavedDirectory(int faultIndex) {
    return getDirectory(faults.get(faultIndex)).resolveSibling("rollback" + faultIndex);
  }

  private LocalCluster getCluster() {
    return Objects.requireNonNull(launchedCluster);
  }

  private record MemberControl(LocalCluster cluster, Member member) implements ProcessControl {
    @Override
    public void kill() {
      cluster.kill(member);
    }

    @Override
    public void pause() {
      cluster.pause(member);
    }

    @Override
    public void resume() {
      cluster.resume(member);
    }

    @Override
    public void restart() {
      if (cluster.findProcessId(member).isEmpty()) {
        cluster.restart(member);
      }
    }
  }
}
