package dev.novara.audit.fault;

import dev.novara.audit.check.ClusterCheck;
import dev.novara.audit.check.Findings;
import dev.novara.audit.check.Outage;
import dev.novara.audit.check.Promise;
import dev.novara.audit.fault.ManagedProcess.Control;
import dev.novara.audit.fault.ProxyNetwork.Route;
import dev.novara.audit.record.RecordCommand;
import dev.novara.audit.record.RecordFile;
import dev.novara.audit.record.Venue;
import dev.novara.protocol.feed.ReplicaState;
import dev.novara.protocol.feed.ReplicaStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Injects a seeded schedule of overlapping faults, and undoes each after its duration. */
final class RandomFaultInjector {
  /** Covers the delivery of a signal to every thread, and a write that had already begun. */
  private static final long OUTAGE_MARGIN_NANOS = 100_000_000;

  static final long WAVE_MILLIS = 4_000;
  private static final int QUORUM_SIZE = 3;

  private interface Action {
    void run() throws IOException, InterruptedException;
  }

  private record Fault(String description, Action undo) {}

  private record ActiveFault(long endMillis, Fault fault) {}

  private final AuditCluster cluster;
  private final ClusterCheck check;
  private final DiskDamage diskDamage;
  private final Findings findings;
  private final PriorityQueue<ActiveFault> activeFaults =
      new PriorityQueue<>(Comparator.comparingLong(ActiveFault::endMillis));
  private final List<Outage> outages;
  private final Map<Integer, RecordFile> recordsByLane = new HashMap<>();
  private final SplittableRandom scheduleRandom;
  private final long meanGapMillis;
  private long startNanos;
  private long outageStartNanos = Long.MAX_VALUE;

  /** It appends each time without a quorum to {@code outages}. */
  RandomFaultInjector(
      AuditCluster cluster,
      ClusterCheck check,
      DiskDamage diskDamage,
      long seed,
      long meanGapMillis,
      List<Outage> outages,
      Findings findings) {
    scheduleRandom = new SplittableRandom(seed);
    this.meanGapMillis = meanGapMillis;
    this.outages = outages;
    this.check = check;
    this.cluster = cluster;
    this.diskDamage = diskDamage;
    this.findings = findings;
  }

  /**
   * Injects a wave of faults as soon as new steps become final, while processes may still be
   * catching up, and then undoes every fault. Returns false if no step became final.
   */
  boolean runWave(List<FaultKind> kinds) throws IOException, InterruptedException {
    if (!waitForProgress()) {
      return false;
    }
    injectFaults(
        kinds.stream().flatMap(kind -> Collections.nCopies(kind.weight, kind).stream()).toList(),
        scheduleRandom);
    return true;
  }

  /**
   * Returns at the timeout too, and leaves the verdict to {@code novara status}. Polling that
   * command instead would start a JVM each time, which takes up to a minute on 2 saturated cores.
   */
  void waitUntilReplicasAreSynced() throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + RunCommand.RECOVERY_TIMEOUT.toNanos();
    Set<Integer> syncedIndexes = new HashSet<>();
    while (syncedIndexes.size() < ClusterCheck.REPLICA_COUNT && System.nanoTime() < deadlineNanos) {
      Thread.sleep(300);
      cluster.restartExitedProcesses();
      check
          .getStatuses()
          .forEach(
              (index, status) -> {
                if (status.state() == ReplicaState.SYNCED) {
                  syncedIndexes.add(index);
                }
              });
    }
  }

  private void injectFaults(List<FaultKind> kinds, SplittableRandom random)
      throws IOException, InterruptedException {
    startNanos = System.nanoTime();
    for (long millis = random.nextLong(500);
        millis < WAVE_MILLIS && !kinds.isEmpty();
        millis += (long) (random.nextExponential() * meanGapMillis)) {
      runUntil(millis);

      FaultKind kind = choose(kinds, random);
      long faultMillis =
          random.nextBoolean() ? random.nextLong(20, 500) : random.nextLong(500, WAVE_MILLIS);
      // A generator for each fault keeps the schedule independent of the cluster's state.
      Fault fault = inject(kind, random.split());
      log(kind + " " + fault.description() + " for up to " + faultMillis + " ms");
      findings.addCount("faults", 1);
      activeFaults.add(
          new ActiveFault(Math.min(WAVE_MILLIS, getElapsedMillis() + faultMillis), fault));
      startOutageIfNoQuorum();
    }
    runUntil(WAVE_MILLIS);
    endOutage();
  }

  /**
   * Returns whether a request that no synced replica had at the first query was reported final in
   * time. The operator's steps do not count.
   */
  boolean waitForProgress() throws IOException, InterruptedException {
    long waitNanos = System.nanoTime();
    long deadlineNanos = waitNanos + RunCommand.RECOVERY_TIMEOUT.toNanos();
    long flushedStep = Long.MAX_VALUE;
    while (System.nanoTime() < deadlineNanos) {
      cluster.restartExitedProcesses();
      Collection<ReplicaStatus> statuses =
          // The step numbers of a disk from before a restore are of another history.
          check.getStatuses().values().stream()
              .filter(status -> status.state() == ReplicaState.SYNCED)
              .toList();
      if (statuses.size() >= QUORUM_SIZE) {
        if (hasFinalResultAfter(flushedStep, waitNanos)) {
          log("steps become final");
          return true;
        }
        flushedStep =
            Math.min(
                flushedStep,
                statuses.stream().mapToLong(ReplicaStatus::flushedStep).max().orElseThrow());
      }
      Thread.sleep(100);
    }
    findings.addViolation(
        Promise.RECOVERY,
        "no step became final for "
            + RunCommand.RECOVERY_TIMEOUT.toSeconds()
            + " s without faults");
    return false;
  }

  boolean hasFinalResultAfter(long step, long timeNanos) throws IOException {
    for (int lane = 0; lane < cluster.getConfig().venue().laneCount(); lane++) {
      Path path = RecordFile.getPath(cluster.recordDirectory, lane);
      if (!recordsByLane.containsKey(lane) && Files.exists(path)) {
        recordsByLane.put(lane, new RecordFile(path));
      }
    }
    return recordsByLane.values().stream()
        .anyMatch(record -> record.findRecentFinalStep(timeNanos) > step);
  }

  /** A close has an event for firm 0, which a new client gets only if it was already connected. */
  void waitUntilFirstLaneIsConnected() throws IOException, InterruptedException {
    while (waitForProgress()
        && recordsByLane.entrySet().stream()
            .noneMatch(
                entry -> entry.getKey() == 0 && entry.getValue().findRecentFinalStep(0) > 0)) {
      Thread.sleep(100);
    }
  }

  /** The faults could otherwise leave the library no period in a short run. */
  void waitForCResult() throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + RunCommand.RECOVERY_TIMEOUT.toNanos();
    while (System.nanoTime() < deadlineNanos
        && waitForProgress()
        && recordsByLane.values().stream().noneMatch(RecordFile::hasCResult)) {
      Thread.sleep(100);
    }
  }

  /** Returns the sequencer of the highest promised epoch three times in four, else any. */
  private ManagedProcess chooseSequencer(RandomGenerator random) {
    ManagedProcess any = choose(cluster.sequencers, random);
    if (random.nextInt(4) == 0) {
      return any;
    }
    return cluster.sequencers.get(
        Math.floorMod(check.findPromisedEpoch() - 1, cluster.sequencers.size()));
  }

  /** Makes a recorder halt inside a callback, which a kill at a random time seldom achieves. */
  private Fault crashInCallback(RandomGenerator random) throws IOException, InterruptedException {
    int index = random.nextInt(cluster.getCheckedRecorders().size());
    ManagedProcess recorder = cluster.recorders.get(index);
    recorder.restartIfExited();
    Path crashFile = RecordCommand.getCrashFile(cluster.recordDirectory, index);
    Files.createFile(crashFile);
    recorder.waitForSuccess(Duration.ofMillis(500));
    recorder.stop(false);
    Files.delete(crashFile);
    return new Fault(recorder.getName(), recorder::restart);
  }

  /**
   * Kills a recorder, which then halts at its next one to three starts while its clients recover.
   */
  private Fault crashInRecovery(RandomGenerator random) throws IOException, InterruptedException {
    int lane = random.nextInt(cluster.getCheckedRecorders().size() * 2);
    Fault fault =
        Venue.hasResumePoint(lane) && random.nextInt(4) != 0
            ? deleteClientState(lane, random)
            : stop(getRecorder(lane), false);
    int index = cluster.recorders.indexOf(getRecorder(lane));
    Files.write(
        RecordCommand.getRecoveryCrashFile(cluster.recordDirectory, index),
        new byte[random.nextInt(1, 4)]);
    return fault;
  }

  private ManagedProcess getRecorder(int lane) {
    return cluster.recorders.get(lane % cluster.getCheckedRecorders().size());
  }

  private void runUntil(long endMillis) throws IOException, InterruptedException {
    while (true) {
      long nowMillis = getElapsedMillis();
      while (!activeFaults.isEmpty() && activeFaults.element().endMillis() <= nowMillis) {
        endOutage();
        activeFaults.remove().fault().undo().run();
        cluster.restartExitedProcesses();
        startOutageIfNoQuorum();
      }
      if (nowMillis >= endMillis) {
        return;
      }
      for (ManagedProcess recorder : cluster.recorders) {
        if (recorder.hasCrashedOnRequest()) {
          recorder.restartIfExited();
        }
      }
      Thread.sleep(5);
    }
  }

  private Fault inject(FaultKind kind, RandomGenerator random)
      throws IOException, InterruptedException {
    ManagedProcess replica = choose(cluster.replicas, random);
    ManagedProcess sequencer = chooseSequencer(random);
    ManagedProcess server =
        choose(
            concatenate(cluster.replicas, concatenate(cluster.sequencers, cluster.guards)), random);
    return switch (kind) {
      case KILL_SEQUENCER -> stop(sequencer, false);
      case KILL_GUARD -> stop(choose(cluster.guards, random), false);
      case KILL_GATEWAY ->
          stop(
              cluster.gateways.size() == 1
                  ? cluster.gateways.getFirst()
                  : choose(cluster.gateways, random),
              random.nextInt(4) == 0);
      case KILL_CLIENT -> stop(choose(cluster.recorders, random), false);
      case CRASH_IN_CALLBACK -> crashInCallback(random);
      case KILL_REPLICA -> {
        Fault fault = stop(replica, false);
        diskDamage.saveOldCopy(replica);
        yield fault;
      }
      case KILL_ALL -> killTogether(cluster.processes);
      case REPLACE_LANE_DIRECTORY -> replaceLaneDirectories(List.of());
      case REBOOT -> replaceLaneDirectories(cluster.recorders);
      case LOSE_STATE ->
          deleteClientState(
              choose(
                  IntStream.range(0, cluster.getConfig().venue().laneCount())
                      .filter(Venue::hasResumePoint)
                      .boxed()
                      .toList(),
                  random),
              random);
      case CRASH_IN_RECOVERY -> crashInRecovery(random);
      case TRUNCATE_LANE, WRITE_GARBAGE -> {
        ManagedProcess recorder = cluster.recorders.getLast();
        recorder.restartIfExited();
        var truncator = new LaneTruncator(cluster, findings);
        yield new Fault(
            kind == FaultKind.TRUNCATE_LANE
                ? truncator.truncateFile(recorder, random)
                : truncator.writeGarbage(recorder, random),
            recorder::restart);
      }
      case TERMINATE -> stop(random.nextBoolean() ? sequencer : server, true);
      case PAUSE_SEQUENCER -> pause(sequencer);
      case PAUSE_OTHER ->
          pause(
              choose(
                  concatenate(
                      cluster.replicas,
                      concatenate(
                          concatenate(cluster.guards, cluster.gateways), cluster.recorders)),
                  random));
      case PARTITION_SEQUENCER -> partition(sequencer, random);
      case PARTITION_OTHER ->
          partition(
              choose(
                  concatenate(
                      concatenate(cluster.replicas, cluster.recorders),
                      cluster.getNetworkGateways()),
                  random),
              random);
      case CLOSE_CONNECTIONS -> {
        String name = (random.nextBoolean() ? sequencer : replica).getName();
        if (!cluster.getNetworkGateways().isEmpty() && random.nextBoolean()) {
          name = choose(concatenate(cluster.gateways, cluster.recorders), random).getName();
        }
        cluster.network.closeConnections(name);
        yield new Fault(name, () -> {});
      }
      case WIPE, ROLLBACK, CORRUPT -> {
        boolean isPermitted = diskDamage.isPermitted(kind, replica);
        Fault fault = stop(replica, false);
        yield new Fault(
            isPermitted
                ? diskDamage.damage(kind, replica, random)
                : fault.description()
                    + " (only killed: it is spared, or an earlier damage is not repaired)",
            fault.undo());
      }
      case SLOW_DISK -> setControl(List.of(replica), Control.FLUSH_DELAY_MILLIS, 50);
      case FULL_DISK ->
          setControl(chooseReplicas(random.nextInt(4) == 0 ? 3 : 1, random), Control.DISK_FULL, 1);
      case BLOCK_THREE_DISKS -> setControl(chooseReplicas(3, random), Control.FLUSH_BLOCKED, 1);
      case CLOCK_STEP ->
          setControl(
              cluster.processes, Control.CLOCK_OFFSET_SECONDS, random.nextBoolean() ? 120 : -120);
    };
  }

  private Fault stop(ManagedProcess process, boolean isOrderly)
      throws IOException, InterruptedException {
    endOutage(); // The next line may start a replica.
    process.restartIfExited();
    process.stop(isOrderly);
    return new Fault(process.getName(), process::restart);
  }

  private static Fault killTogether(List<ManagedProcess> processes) {
    ManagedProcess.killAll(processes);
    return new Fault(
        processes.size() + " processes", () -> processes.forEach(ManagedProcess::restart));
  }

  /**
   * Kills the client of {@code lane}, deletes its state files, and one time in three its
   * checkpoint.
   */
  private Fault deleteClientState(int lane, RandomGenerator random)
      throws IOException, InterruptedException {
    Fault fault = stop(getRecorder(lane), false);
    Files.deleteIfExists(RecordCommand.getStateFile(cluster.recordDirectory, lane));
    for (Path laneDirectory : cluster.getConfig().getLaneDirectories()) {
      Files.deleteIfExists(RecordCommand.getStateFile(laneDirectory, lane));
    }
    if (random.nextInt(3) == 0) {
      Files.deleteIfExists(RecordCommand.getCheckpointFile(cluster.recordDirectory, lane));
    }
    return fault;
  }

  /** Kills {@code clients} and every sequencer and guard, and empties the lane directories. */
  private Fault replaceLaneDirectories(List<ManagedProcess> clients) throws IOException {
    Fault fault =
        killTogether(concatenate(clients, concatenate(cluster.sequencers, cluster.guards)));
    cluster.emptyLaneDirectories();
    return fault;
  }

  private static Fault pause(ManagedProcess process) throws IOException, InterruptedException {
    process.setPaused(true);
    return new Fault(process.getName(), () -> process.setPaused(false));
  }

  /** Blocks what {@code process} sends, receives, or both, for all of its peers or for some. */
  private Fault partition(ManagedProcess process, RandomGenerator random) {
    String direction = choose(List.of("to", "from", "to and from"), random);
    boolean isPartial = random.nextBoolean();
    List<String> peers =
        concatenate(concatenate(cluster.replicas, cluster.sequencers), cluster.getNetworkGateways())
            .stream()
            .map(ManagedProcess::getName)
            .filter(
                peer -> !peer.equals(process.getName()) && (!isPartial || random.nextInt(5) < 3))
            .toList();
    List<Route> routes = new ArrayList<>();
    for (String peer : peers) {
      if (direction.startsWith("to")) {
        routes.add(new Route(process.getName(), peer));
      }
      if (direction.endsWith("from")) {
        routes.add(new Route(peer, process.getName()));
      }
    }
    cluster.network.block(routes);
    return new Fault(
        process.getName() + " " + direction + " " + peers, () -> cluster.network.unblock(routes));
  }

  private static Fault setControl(List<ManagedProcess> processes, Control control, long value) {
    processes.forEach(process -> process.setControl(control, value));
    return new Fault(
        processes.stream().map(ManagedProcess::getName).toList().toString(),
        () -> processes.forEach(process -> process.setControl(control, 0)));
  }

  private void startOutageIfNoQuorum() {
    if (outageStartNanos == Long.MAX_VALUE
        && cluster.replicas.stream().filter(ManagedProcess::canFlush).count() < QUORUM_SIZE) {
      outageStartNanos = System.nanoTime() + OUTAGE_MARGIN_NANOS;
    }
  }

  private void endOutage() {
    long nowNanos = System.nanoTime();
    if (outageStartNanos < nowNanos) {
      outages.add(new Outage(outageStartNanos, nowNanos));
      findings.addCount("quorum outages", 1);
    }
    outageStartNanos = Long.MAX_VALUE;
  }

  private List<ManagedProcess> chooseReplicas(int count, RandomGenerator random) {
    List<ManagedProcess> replicas = new ArrayList<>(cluster.replicas);
    Collections.shuffle(replicas, random);
    return replicas.subList(0, count);
  }

  static <T> T choose(List<T> options, RandomGenerator random) {
    return options.get(random.nextInt(options.size()));
  }

  static List<ManagedProcess> concatenate(List<ManagedProcess> first, List<ManagedProcess> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  private long getElapsedMillis() {
    return (System.nanoTime() - startNanos) / 1_000_000;
  }

  static void log(String message) {
    System.err.printf(
        "%tT.%<tL (monotonic %d ms) %s%n",
        LocalTime.now(ZoneOffset.UTC), System.nanoTime() / 1_000_000, message);
  }
}
