package dev.novara.audit.fault;

import dev.novara.audit.check.CheckCommand;
import dev.novara.audit.check.ClusterCheck;
import dev.novara.audit.check.FeedObserver;
import dev.novara.audit.check.Findings;
import dev.novara.audit.check.Promise;
import dev.novara.audit.check.RecordRestoreCommand;
import dev.novara.audit.check.RunHistory;
import dev.novara.audit.check.TradeRecordChecker;
import dev.novara.audit.fix.FixFirm;
import dev.novara.audit.fix.FixRecordFile;
import dev.novara.audit.record.RecordCommand;
import dev.novara.audit.record.Venue;
import dev.novara.protocol.NovaraException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import org.agrona.IoUtil;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs whole audits: start, inject faults under load, heal, drain and check. */
@Command(
    name = "audit",
    mixinStandardHelpOptions = true,
    subcommands = {
      RecordCommand.class,
      RecordFixCommand.class,
      RecordRestoreCommand.class,
      CheckCommand.class
    },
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

  @Option(
      names = "--fix",
      description = "Gives the last lane to a FIX gateway, with a session for each of its firms.")
  private boolean hasGateway;

  @Option(
      names = "--drop-copy",
      description = "With --fix: changes the tick size, and then records a drop copy of each firm.")
  private boolean hasDropCopies;

  @Option(
      names = "--mixed",
      description = "With --fix: the firms also use the binary protocol between their sessions.")
  private boolean hasMixedFirms;

  @Option(
      names = "--members",
      description = "With --fix: replaces or removes a server, or rotates its key, in each wave.")
  private boolean hasMemberChanges;

  @Option(
      names = "--remote",
      description = "Adds two network lanes, whose firms each trade through two gateways.")
  private boolean hasRemoteFirms;

  @Option(names = "--c-client", description = "Uses the C library for most requests of lane 3.")
  private boolean hasCClient;

  @Option(names = "--grants", description = "Also logs lane grants and their ends.")
  private boolean hasGrants;

  @Option(
      names = "--moving-band",
      description = "Sets a narrow price band with a short interval, which moves often.")
  private boolean hasMovingBand;

  @Option(names = "--prune", description = "Takes snapshots and prunes at random times.")
  private boolean isPruning;

  @Option(
      names = "--restore",
      description = "First restores two backups. Old disks and clients return after each.")
  private boolean isRestoring;

  @Option(
      names = "--upgrade-from",
      paramLabel = "DIRECTORY",
      description = "First runs the audit/target/distribution of an earlier release, and upgrades.")
  private @Nullable Path oldInstallation;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (isSpinning && Runtime.getRuntime().availableProcessors() < 16) {
      throw new NovaraException(
          "--spin needs 16 CPUs, but "
              + Runtime.getRuntime().availableProcessors()
              + " are allowed");
    }
    if ((hasRemoteFirms || hasCClient) && oldInstallation != null) {
      throw new NovaraException("--remote and --c-client exclude --upgrade-from");
    }
    if (isShort && (hasGateway || hasRemoteFirms)) {
      throw new NovaraException("--short excludes --fix and --remote");
    }
    if ((hasDropCopies || hasMixedFirms || hasMemberChanges)
        && (!hasGateway || isSpinning || isRestoring || oldInstallation != null)) {
      throw new NovaraException(
          "--drop-copy, --mixed and --members need --fix, and exclude --spin, --restore and --upgrade-from");
    }
    if (hasMemberChanges && isPruning) {
      throw new NovaraException("--members excludes --prune");
    }
    int failureCount = 0;
    for (long seed = firstSeed; seed < firstSeed + runCount; seed++) {
      String prefix = "novara-audit-" + seed + "-";
      Path directory =
          Files.createTempDirectory(
                  Path.of(System.getenv().getOrDefault("TMPDIR", "/var/tmp")), prefix)
              .toRealPath();
      var findings = new Findings();
      System.err.println("seed " + seed + " in " + directory + ": " + chooseSettings(seed));
      runSeed(seed, directory, findings);
      findings.print(System.out);
      if (findings.getBrokenPromises().isEmpty()) {
        System.out.println("seed " + seed + " passed");
        IoUtil.delete(directory.toFile(), false);
      } else {
        System.out.println("seed " + seed + " FAILED; its files are in " + directory);
        failureCount++;
      }
    }
    return failureCount == 0 ? 0 : 1;
  }

  private AuditCluster.Settings chooseSettings(long seed) {
    boolean hasTruncatedLane =
        !hasGateway
            && !hasRemoteFirms
            && (faultKinds != null
                ? !Collections.disjoint(faultKinds, LANE_DAMAGE_KINDS)
                : !isShort && seed % 5 == 0);
    int ingressThreadCount = hasRemoteFirms ? 1 + (int) (seed % 2) : 0;
    if (isSpinning) {
      return new AuditCluster.Settings(
          49,
          300,
          1_000_000,
          0,
          2_000_000,
          AuditCluster.listClientCpus().size(),
          false,
          true,
          hasTruncatedLane,
          hasGateway,
          ingressThreadCount);
    }
    if (isShort) {
      return new AuditCluster.Settings(
          4, 20, 2_000, 500, 20_000, 2, false, false, hasTruncatedLane, false, 0);
    }
    return new AuditCluster.Settings(
        hasRemoteFirms ? 8 : 6,
        40,
        seed % 4 == 0 ? 300 : 100_000,
        seed % 2 == 0 ? 150 : 500,
        50_000,
        3,
        seed % 3 == 0,
        false,
        hasTruncatedLane,
        hasGateway,
        ingressThreadCount);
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
    if (!hasGateway && !hasRemoteFirms) {
      kinds.remove(FaultKind.KILL_GATEWAY);
    }
    if (isShort && faultKinds == null) {
      // On 2 cores, the warm-up of that many processes takes 20 s each time.
      kinds.removeAll(
          List.of(
              FaultKind.KILL_ALL,
              FaultKind.REPLACE_LANE_DIRECTORY,
              FaultKind.REBOOT,
              FaultKind.CRASH_IN_RECOVERY));
    }
    return kinds;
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

  private void runSeed(long seed, Path directory, Findings findings)
      throws IOException, InterruptedException {
    Path installation =
        oldInstallation != null ? oldInstallation : AuditCluster.INSTALLATION_DIRECTORY;
    try (var cluster = new AuditCluster(installation, directory, chooseSettings(seed), findings)) {
      var check = new ClusterCheck(cluster.getConfig(), findings);
      var history = new RunHistory();
      history.uncheckedLane = cluster.getUncheckedLane();
      history.isPruned = isPruning;
      history.releaseStartNanos = System.nanoTime();
      var gateway = new GatewayScenario(cluster, check, history, seed, findings);
      try {
        injectFaults(seed, cluster, check, gateway, history, findings);
        gateway.waitForReports(FixFirm.Stage.IDLE);
        drainClients(cluster, findings);
        gateway.waitForReports(FixFirm.Stage.DRAINING);
      } finally {
        history.observers.forEach(FeedObserver::close);
        gateway.stopFirms();
      }
      gateway.stopDropCopies();
      RandomFaultInjector.log("checking");
      check.check(cluster.recordDirectory, history);
      TradeRecordChecker.checkTrades(
          history,
          (firm, firstStep) ->
              cluster.runRequiredCommand("trades", "--firm=" + firm, "--from=" + firstStep),
          findings);
      RandomFaultInjector.log("checked");
      if (hasCClient && findings.getCount(Findings.C_RESULT_COUNT_NAME) == 0) {
        findings.addViolation(Promise.RECOVERY, "the C library had no final result");
      }
      if (!findings.getBrokenPromises().isEmpty()) {
        cluster.saveRecords();
        FixRecordFile.writeRecords(directory, history.listFixRecords());
      }
    }
  }

  private void injectFaults(
      long seed,
      AuditCluster cluster,
      ClusterCheck check,
      GatewayScenario gateway,
      RunHistory history,
      Findings findings)
      throws IOException, InterruptedException {
    // Each pruned step was flushed by three replicas, so one of the first three keeps it.
    var diskDamage = new DiskDamage(cluster, check, isPruning ? 3 : 0);
    var injector =
        new RandomFaultInjector(
            cluster, check, diskDamage, seed, faultGapMillis, history.outages, findings);
    var members =
        new MemberScenario(cluster, check, injector, diskDamage, gateway, history, seed, findings);
    if (hasMemberChanges) {
      members.createKeyDirectories();
    }
    if (hasDropCopies) {
      gateway.setFirstTickSize();
    }
    if (hasMixedFirms) {
      gateway.getFirms().enableBinaryPeriods();
    }
    cluster.startServers();
    if (oldInstallation == null) {
      injector.waitUntilReplicasAreSynced();
    }
    if (!cluster.waitUntilHealthy(RECOVERY_TIMEOUT)) {
      throw new NovaraException("the new cluster did not become healthy; see " + cluster.directory);
    }
    if (hasDropCopies) {
      gateway.changeTickSize();
      gateway.startDropCopies();
    } else {
      gateway.getFirms().start();
    }
    cluster.startRecorders(seed, chooseLoad(), hasCClient);
    for (int lane = 0; lane < Venue.fromConfig(cluster.getConfig()).getClientCount(); lane++) {
      if (!cluster.hasFixGateway() || lane != cluster.getUncheckedLane()) {
        history.clientOutages.put(lane, cluster.getRecorder(lane).getOutages());
      }
    }
    if (oldInstallation != null) {
      new UpgradeScenario(cluster, check, injector, history).run(seed % 2 == 0);
    }
    injector.waitUntilFirstLaneIsConnected();
    if (hasCClient) {
      injector.waitForCResult();
    }
    gateway.getFirms().setStage(FixFirm.Stage.RANDOM);
    var operator =
        new RandomOperator(cluster.getConfig(), seed, history.confirmedControls, findings);
    if (hasMovingBand) {
      operator.setMovingBand();
    }
    if (hasGrants) {
      operator.enableGrants();
    }
    operator.start();
    // With --spin, the observer's thread would displace a pinned one.
    if (!isSpinning) {
      history.observers.add(check.startObserver());
    }
    var pruner = new RandomPruner(cluster, seed, findings);
    if (isPruning) {
      pruner.start();
    }
    List<FaultKind> kinds = chooseFaultKinds(seed);
    if (isRestoring) {
      new RestoreScenario(
              cluster,
              check,
              injector,
              diskDamage,
              operator,
              pruner,
              gateway,
              history,
              seed,
              findings)
          .run(kinds);
    }
    long durationMillis =
        1_000L * (durationSeconds != null ? durationSeconds : isShort ? 8 : isSpinning ? 12 : 40);
    for (long millis = 0; millis < durationMillis; millis += RandomFaultInjector.WAVE_MILLIS) {
      gateway.waitForTraffic();
      if (!(hasMemberChanges ? members.runWave(kinds) : injector.runWave(kinds))) {
        break;
      }
    }
    pruner.stop();
    operator.stop();
    injector.waitUntilReplicasAreSynced();
    if (isPruning) {
      // A replica that kept running serves the whole of a short log from its memory.
      ManagedProcess.killAll(cluster.replicas);
      cluster.replicas.forEach(ManagedProcess::restart);
      injector.waitUntilReplicasAreSynced();
    }
  }

  private static void drainClients(AuditCluster cluster, Findings findings)
      throws IOException, InterruptedException {
    if (cluster.getTruncatedLane() != ClusterCheck.NO_LANE) {
      restartDamagedLaneClient(cluster, findings);
    }
    RandomFaultInjector.log("draining");
    Files.createFile(cluster.recordDirectory.resolve(RecordCommand.STOP_FILE_NAME));
    for (ManagedProcess recorder : cluster.recorders) {
      while (!recorder.waitForSuccess(Duration.ofSeconds(30))) {
        if (!recorder.hasCrashedOnRequest()) {
          findings.addViolation(
              Promise.RECOVERY, recorder.getName() + " failed, or did not drain within 30 s");
          break;
        }
        recorder.restartIfExited();
      }
      recorder.stop(false);
    }
    if (!cluster.waitUntilHealthy(RECOVERY_TIMEOUT)) {
      findings.addViolation(
          Promise.RECOVERY,
          "novara status is not healthy " + RECOVERY_TIMEOUT.toSeconds() + " s after the drain");
    }
  }
}
