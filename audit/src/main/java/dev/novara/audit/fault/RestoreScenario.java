package dev.novara.audit.fault;

import static dev.novara.audit.fault.RandomFaultInjector.choose;
import static dev.novara.audit.fault.RandomFaultInjector.concatenate;
import static dev.novara.audit.fault.RandomFaultInjector.log;

import dev.novara.audit.check.ClusterCheck;
import dev.novara.audit.check.FeedObserver;
import dev.novara.audit.check.Findings;
import dev.novara.audit.check.Promise;
import dev.novara.audit.check.RunHistory;
import dev.novara.audit.fix.FixFirm;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.feed.ReplicaStatus;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.agrona.IoUtil;

/** Backs a replica up under load, and restores the cluster twice. Old disks and clients return. */
final class RestoreScenario {
  private static final Pattern UNDECIDED_RANGE = Pattern.compile("keep-through-step, from (\\d+)");
  private static final Pattern RESTORED_STEP = Pattern.compile("Restored .* up to step (\\d+)");
  private static final int RESTORE_COUNT = 2;

  /** The copy must hold {@code minStep}, and {@code controlCount} of the operator's controls. */
  private record Backup(Path directory, long minStep, int controlCount) {}

  private final AuditCluster cluster;
  private final ClusterCheck check;
  private final RandomFaultInjector injector;
  private final DiskDamage diskDamage;
  private final RandomOperator operator;
  private final RandomPruner pruner;
  private final GatewayScenario gateway;
  private final RunHistory history;
  private final Findings findings;
  private final SplittableRandom random;
  private final boolean isFirstTailRevoked;
  private int restoreCount;

  RestoreScenario(
      AuditCluster cluster,
      ClusterCheck check,
      RandomFaultInjector injector,
      DiskDamage diskDamage,
      RandomOperator operator,
      RandomPruner pruner,
      GatewayScenario gateway,
      RunHistory history,
      long seed,
      Findings findings) {
    this.cluster = cluster;
    this.check = check;
    this.injector = injector;
    this.diskDamage = diskDamage;
    this.operator = operator;
    this.pruner = pruner;
    this.gateway = gateway;
    this.history = history;
    this.findings = findings;
    random = new SplittableRandom(seed).split();
    isFirstTailRevoked = seed % 2 == 0;
  }

  /** The operator runs before and after the call. */
  void run(List<FaultKind> kinds) throws IOException, InterruptedException {
    gateway.waitForTraffic();
    injector.runWave(kinds);
    Backup backup = createBackup(isFirstTailRevoked);
    while (true) {
      injector.runWave(kinds);
      ManagedProcess lateRecorder = choose(cluster.recorders, random);
      restoreBackup(backup, lateRecorder);
      returnOldDisk(kinds);
      lateRecorder.restart();
      if (restoreCount == RESTORE_COUNT) {
        return;
      } else if (random.nextBoolean()) {
        backup = createBackup(!isFirstTailRevoked);
      }
    }
  }

  private Backup createBackup(boolean hasRevokedTail) throws IOException, InterruptedException {
    operator.stop();
    injector.waitUntilReplicasAreSynced();
    long minStep =
        check.getStatuses().values().stream().mapToLong(ReplicaStatus::flushedStep).max().orElse(0);
    // A replica stores its final position with the next flush.
    injector.waitForProgress();
    injector.waitForProgress();
    Thread.sleep(1_000);
    List<ManagedProcess> replicas = new ArrayList<>(cluster.replicas);
    Collections.shuffle(replicas, random);
    if (hasRevokedTail) {
      stopWithRevokedTail(replicas.getFirst(), replicas.subList(1, replicas.size()));
    }
    Path directory = cluster.directory.resolve("backup" + restoreCount);
    // A replica in which a flipped bit is still undetected is refused.
    for (ManagedProcess replica : replicas) {
      IoUtil.delete(directory.toFile(), false);
      AuditCluster.CommandResult result =
          cluster.runCommand(
              "backup", cluster.getReplicaDirectory(replica).toString(), "--output=" + directory);
      log("backup of " + replica.getName() + ": " + result.output().strip());
      // The stopped replica is intact, but lags. So it stands for the only disk that is left.
      boolean isLastDisk =
          hasRevokedTail
              && replica.equals(replicas.getFirst())
              && result.output().contains("has not caught up: it is final through");
      if (isLastDisk) {
        copyStateFiles(cluster.getReplicaDirectory(replica), directory);
      }
      if (result.exitCode() == 0 || isLastDisk) {
        if (hasRevokedTail) {
          replicas.getFirst().restart();
        }
        var backup = new Backup(directory, minStep, history.confirmedControls.size());
        operator.start();
        return backup;
      }
    }
    throw new NovaraException("no replica could be backed up; see " + cluster.directory);
  }

  private static void copyStateFiles(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.list(source)) {
      for (Path path : paths.filter(Files::isRegularFile).toList()) {
        if (!path.endsWith("lock")) {
          Files.copy(path, target.resolve(path.getFileName()));
        }
      }
    }
  }

  /** Keeps no undecided step, as the only ones are those of a revoked tail. */
  private String runRestoreCommand(String backupDirectory)
      throws IOException, InterruptedException {
    AuditCluster.CommandResult result = cluster.runCommand("restore", backupDirectory);
    if (result.exitCode() == 0) {
      return result.output();
    }
    Matcher matcher = UNDECIDED_RANGE.matcher(result.output());
    if (!matcher.find() || Files.exists(Path.of(backupDirectory, "manifest"))) {
      throw new NovaraException("novara restore failed: " + result.output());
    }
    return cluster.runRequiredCommand(
        "restore", backupDirectory, "--keep-through-step=" + matcher.group(1));
  }

  /** Lets only {@code replica} flush the last steps, and the {@code others} finalize new ones. */
  private void stopWithRevokedTail(ManagedProcess replica, List<ManagedProcess> others)
      throws IOException, InterruptedException {
    findings.addCount("backups with a revoked tail", 1);
    ManagedProcess.killAll(others);
    Thread.sleep(300);
    ManagedProcess.killAll(concatenate(cluster.sequencers, List.of(replica)));
    concatenate(others, cluster.sequencers).forEach(ManagedProcess::restart);
    injector.waitForProgress();
  }

  /** Crashes the servers and most clients, and starts all but {@code lateRecorder} again. */
  private void restoreBackup(Backup backup, ManagedProcess lateRecorder)
      throws IOException, InterruptedException {
    operator.stop();
    gateway.waitForTraffic();
    gateway.waitForReports(FixFirm.Stage.IDLE);
    gateway.stopFirms();
    if (history.isPruned) {
      archiveSteps();
    }
    injector.waitForProgress();
    List<ManagedProcess> processes =
        concatenate(
            cluster.getServers(),
            cluster.recorders.stream().filter(_ -> random.nextInt(3) != 0).toList());
    // If it is not killed, it delivers steps of the old lane directory after the restore.
    ManagedProcess stalledRecorder =
        cluster.recorders.get(
            (cluster.recorders.indexOf(lateRecorder) + 1) % cluster.recorders.size());
    if (random.nextBoolean()) {
      processes = processes.stream().filter(process -> !process.equals(stalledRecorder)).toList();
      log(stalledRecorder.getName() + " is paused until after the restore");
      stalledRecorder.setPaused(true);
      Thread.sleep(1_000);
    }
    ManagedProcess.killAll(concatenate(processes, List.of(lateRecorder)));
    history.observers.forEach(FeedObserver::close);
    long oldFinalStep = FinalityFile.readMaxFinalStep(cluster.getConfig().getLaneDirectories());
    cluster.emptyLaneDirectories();
    for (ManagedProcess replica : cluster.replicas) {
      Files.move(cluster.getReplicaDirectory(replica), getOldDisk(replica, restoreCount));
    }
    String output = runRestoreCommand(backup.directory().toString());
    Matcher matcher = RESTORED_STEP.matcher(output);
    long lastStep = matcher.find() ? Long.parseLong(matcher.group(1)) : 0;
    log("restored " + backup + " up to step " + lastStep + " of " + oldFinalStep);
    if (lastStep < backup.minStep()) {
      findings.addViolation(Promise.RESTORE, backup + " was restored only up to step " + lastStep);
    }
    copyArchives();
    restoreCount++;
    findings.addCount("restores", 1);
    history.addRestore(System.nanoTime(), lastStep, oldFinalStep);
    history
        .confirmedControls
        .subList(backup.controlCount(), history.confirmedControls.size())
        .clear();
    diskDamage.saveInitialCopies();
    if (!history.observers.isEmpty()) {
      history.observers.add(check.startObserver());
    }
    stalledRecorder.setPaused(false);
    processes.forEach(ManagedProcess::restart);
    cluster.runRequiredCommand("key", "confirm");
    gateway.startAfreshAfterRestore(operator);
    operator.start();
    if (history.isPruned) {
      pruner.start();
    }
  }

  /** Each step that a backup lacks is then in the archive of a replica without disk faults. */
  private void archiveSteps() throws IOException, InterruptedException {
    pruner.stop();
    injector.waitUntilReplicasAreSynced();
    cluster.runCommand("snapshot");
    cluster.runCommand("prune");
  }

  /** Merges those archives into each restored directory. They also hold steps that are now lost. */
  private void copyArchives() throws IOException {
    for (ManagedProcess source : diskDamage.getSparedReplicas()) {
      File[] files = getOldDisk(source, restoreCount).resolve("archive").toFile().listFiles();
      for (File file : Objects.requireNonNullElse(files, new File[0])) {
        for (ManagedProcess replica : cluster.replicas) {
          Path archive =
              Files.createDirectories(cluster.getReplicaDirectory(replica).resolve("archive"));
          Files.copy(
              file.toPath(), archive.resolve(file.getName()), StandardCopyOption.REPLACE_EXISTING);
        }
      }
    }
  }

  /**
   * Starts one replica on a directory from before a restore, once the new cluster has final steps.
   */
  private void returnOldDisk(List<FaultKind> kinds) throws IOException, InterruptedException {
    injector.waitUntilReplicasAreSynced();
    injector.waitForProgress();
    ManagedProcess replica =
        choose(
            cluster.replicas.subList(
                diskDamage.getSparedReplicas().size(), ClusterCheck.REPLICA_COUNT),
            random);
    Path oldDisk = getOldDisk(replica, random.nextInt(restoreCount));
    List<ManagedProcess> processes =
        random.nextInt(4) == 0 ? List.of(replica) : cluster.getServers();
    log(processes.size() + " processes restart, one of them on " + oldDisk);
    findings.addCount("returned old disks", 1);
    ManagedProcess.killAll(processes);
    DiskDamage.replaceDirectory(oldDisk, cluster.getReplicaDirectory(replica));
    processes.forEach(ManagedProcess::restart);
    // That replica counts as empty, so the fault model permits no other loss.
    injector.runWave(kinds.stream().filter(kind -> !DiskDamage.KINDS.contains(kind)).toList());
    replica.stop(false);
    IoUtil.delete(cluster.getReplicaDirectory(replica).toFile(), false);
    Files.createDirectory(cluster.getReplicaDirectory(replica));
    replica.restart();
    injector.waitUntilReplicasAreSynced();
    diskDamage.discardOldCopy(replica);
  }

  private Path getOldDisk(ManagedProcess replica, int restoreIndex) {
    return cluster.directory.resolve(replica.getName() + "-before-restore" + restoreIndex);
  }
}
