package dev.novara.audit.fault;

import dev.novara.audit.check.CheckCommand;
import dev.novara.audit.check.ClusterCheck;
import dev.novara.audit.check.FeedObserver;
import dev.novara.audit.check.Findings;
import dev.novara.audit.check.Outage;
import dev.novara.audit.check.Promise;
import dev.novara.audit.record.RecordCommand;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.feed.ReplicaState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.agrona.IoUtil;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs whole audits: start, inject faults under load, heal, drain and check. */
@Command(
    name = "audit",
    mixinStandardHelpOptions = true,
    subcommands = {RecordCommand.class, CheckCommand.class},
    description = {
      "Starts a local cluster, injects seeded faults under load, and checks every promise.",
      "Exits with 1, and keeps the files of that seed, if a promise is broken."
    })
public final class RunCommand implements Callable<Integer> {
  static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(90);

  private static final List<FaultKind> LANE_DAMAGE_KINDS =
      List.of(FaultKind.TRUNCATE_LANE, FaultKind.WRITE_GARBAGE);

  private static final String SHORT_LOAD = "100:500,2000:1450,100000:50";

  /** The busiest lanes fall short of their share, so a burst reaches about 40M requests/s. */
  private static final String SPINNING_LOAD = "1000:900,1000000:1000,60000000:100";

  @Option(names = "--seed", paramLabel = "N", description = "The first seed. Default: 1.")
  private long firstSeed = 1;

  @Option(
      names = "--runs",
      paramLabel = "N",
      description = "How many consecutive seeds to run. Default: 1.")
  private int runCount = 1;

  @Option(names = "--short", description = "A small cluster and 8 s of faults, for 2 cores.")
  private boolean isShort;

  @Option(
      names = "--spin",
      description =
          "Pinned threads, the real bounds, and bursts of 40M requests/s. It needs CPUs 0 to N-1, N >= 16, and has no network faults.")
  private boolean isSpinning;

  @Option(
      names = "--duration-s",
      paramLabel = "N",
      description = "How long to inject faults. Default: 40; 12 with --spin; 8 with --short.")
  private @Nullable Integer durationSeconds;

  @Option(
      names = "--load",
      paramLabel = "RATE:MILLIS,...",
      description = "A cycle of requests per second over all lanes.")
  private @Nullable String load;

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "KIND",
      description = "Default: all of ${COMPLETION-CANDIDATES}.")
  private @Nullable List<FaultKind> faultKinds;

  @Option(
      names = "--fault-gap-ms",
      paramLabel = "N",
      description = "The mean time between faults; 0 for no faults. Default: 700.")
  private long faultGapMillis = 700;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (isSpinning && Runtime.getRuntime().availableProcessors() < 16) {
      throw new NovaraException(
          "--spin needs 16 CPUs, but "
              + Runtime.getRuntime().availableProcessors()
              + " are allowed");
    }
    int failureCount = 0;
    for (long seed = firstSeed; seed < firstSeed + runCount; seed++) {
      String prefix = "novara-audit-" + seed + "-";
      Path directory =
          Files.createTempDirectory(
                  Path.of(System.getenv().getOrDefault("TMPDIR", "/var/tmp")), prefix)
              .toRealPath();
      // On a tmpfs, no write-back stalls a recorder.
      Path recordDirectory = Files.createTempDirectory(Path.of("/dev/shm"), prefix);
      var findings = new Findings();
      System.err.println("seed " + seed + " in " + directory + ": " + chooseSettings(seed));
      runSeed(seed, directory, recordDirectory, findings);
      findings.print(System.out);
      if (findings.getBrokenPromises().isEmpty()) {
        System.out.println("seed " + seed + " passed");
        IoUtil.delete(directory.toFile(), false);
        IoUtil.delete(recordDirectory.toFile(), false);
      } else {
        System.out.println(
            "seed " + seed + " FAILED; its files are in " + directory + " and " + recordDirectory);
        failureCount++;
      }
    }
    return failureCount == 0 ? 0 : 1;
  }

  private AuditCluster.Settings chooseSettings(long seed) {
    boolean hasTruncatedLane =
        faultKinds != null
            ? !Collections.disjoint(faultKinds, LANE_DAMAGE_KINDS)
            : !isShort && seed % 5 == 0;
    if (isSpinning) {
      int clientCpuCount = Runtime.getRuntime().availableProcessors() >= 32 ? 16 : 4;
      return new AuditCluster.Settings(
          49, 300, 1_000_000, 0, 2_000_000, clientCpuCount, false, true, hasTruncatedLane);
    }
    if (isShort) {
      return new AuditCluster.Settings(
          4, 20, 2_000, 500, 20_000, 2, false, false, hasTruncatedLane);
    }
    return new AuditCluster.Settings(
        6,
        40,
        seed % 4 == 0 ? 300 : 100_000,
        seed % 2 == 0 ? 150 : 500,
        50_000,
        3,
        seed % 3 == 0,
        false,
        hasTruncatedLane);
  }

  private String chooseLoad() {
    if (load != null) {
      return load;
    }

    return isSpinning ? SPINNING_LOAD : isShort ? SHORT_LOAD : RecordCommand.DEFAULT_LOAD;
  }

  private List<FaultKind> chooseFaultKinds(long seed) {
    if (faultGapMillis == 0) {
      return List.of();
    }
    List<FaultKind> kinds =
        new ArrayList<>(faultKinds != null ? faultKinds : List.of(FaultKind.values()));
    if (isSpinning) {
      kinds.removeAll(
          List.of(
              FaultKind.PARTITION_SEQUENCER,
              FaultKind.PARTITION_OTHER,
              FaultKind.CLOSE_CONNECTIONS));
    }
    if (!chooseSettings(seed).hasTruncatedLane()) {
      kinds.removeAll(LANE_DAMAGE_KINDS);
    }
    if (isShort && faultKinds == null) {
      // On 2 cores, the warm-up of that many processes takes 20 s each time.
      kinds.removeAll(
          List.of(FaultKind.KILL_ALL, FaultKind.REPLACE_LANE_DIRECTORY, FaultKind.REBOOT));
    }
    return kinds;
  }

  /**
   * Returns at the timeout too, and leaves the verdict to {@code novara status}. Polling that
   * command instead would start a JVM each time, which takes up to a minute on 2 saturated cores.
   */
  private static void waitUntilReplicasAreSynced(AuditCluster cluster, ClusterCheck check)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + RECOVERY_TIMEOUT.toNanos();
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

  /** Repeated damage detaches the lane for some seconds, during which no client can open it. */
  private static void restartDamagedLaneClient(AuditCluster cluster, Findings findings)
      throws IOException, InterruptedException {
    if (!cluster.waitUntilHealthy(RECOVERY_TIMEOUT)) {
      findings.addViolation(Promise.RECOVERY, "novara status is not healthy after the lane damage");
    }
    ManagedProcess recorder = cluster.recorders.getLast();
    recorder.restartIfExited();
    recorder.stop(false);
    recorder.restart();
  }

  private void runSeed(long seed, Path directory, Path recordDirectory, Findings findings)
      throws IOException, InterruptedException {
    try (var cluster =
        new AuditCluster(directory, recordDirectory, chooseSettings(seed), findings)) {
      var check = new ClusterCheck(cluster.getConfig(), findings);
      var diskDamage = new DiskDamage(cluster, check);
      cluster.startServers();
      waitUntilReplicasAreSynced(cluster, check);
      if (!cluster.waitUntilHealthy(RECOVERY_TIMEOUT)) {
        throw new NovaraException("the new cluster did not become healthy; see " + directory);
      }
      cluster.startRecorders(seed, chooseLoad());
      long durationMillis =
          1_000L * (durationSeconds != null ? durationSeconds : isShort ? 8 : isSpinning ? 12 : 40);
      var operator = new RandomOperator(cluster.getConfig(), seed, findings);
      operator.start();
      List<Outage> outages;
      List<ControlStep> controls;
      // With --spin, the observer's thread would displace a pinned one.
      List<FeedObserver> observers = isSpinning ? List.of() : List.of(check.startObserver());
      try {
        outages =
            new RandomFaultInjector(cluster, check, diskDamage, findings)
                .run(seed, chooseFaultKinds(seed), durationMillis, faultGapMillis);
        controls = operator.stop();
        waitUntilReplicasAreSynced(cluster, check);
      } finally {
        observers.forEach(FeedObserver::close);
      }
      if (cluster.getTruncatedLane() != ClusterCheck.NO_LANE) {
        restartDamagedLaneClient(cluster, findings);
      }
      RandomFaultInjector.log("draining");
      Files.createFile(recordDirectory.resolve(RecordCommand.STOP_FILE_NAME));
      for (ManagedProcess recorder : cluster.recorders) {
        if (!recorder.waitForSuccess(Duration.ofSeconds(30))) {
          findings.addViolation(
              Promise.RECOVERY, recorder.getName() + " failed, or did not drain within 30 s");
        }
        recorder.stop(false);
      }
      if (!cluster.waitUntilHealthy(RECOVERY_TIMEOUT)) {
        findings.addViolation(
            Promise.RECOVERY,
            "novara status is not healthy " + RECOVERY_TIMEOUT.toSeconds() + " s after the drain");
      }
      RandomFaultInjector.log("checking");
      check.check(recordDirectory, outages, observers, controls, cluster.getTruncatedLane());
    }
  }
}
