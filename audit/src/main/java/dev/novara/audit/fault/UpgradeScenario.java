package dev.novara.audit.fault;

import static dev.novara.audit.fault.RandomFaultInjector.log;

import dev.novara.audit.check.ClusterCheck;
import dev.novara.audit.check.RunHistory;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.VenueLimit;
import dev.novara.protocol.feed.ReplicaStatus;
import java.io.IOException;
import java.util.Collection;
import java.util.List;

/** Lets an earlier release and its recorders write the data, and then follows the changelog. */
final class UpgradeScenario {
  /** Past the first snapshot. */
  private static final long FIRST_STAGE_STEPS = 70_000;

  private final AuditCluster cluster;
  private final ClusterCheck check;
  private final RandomFaultInjector injector;
  private final RunHistory history;

  UpgradeScenario(
      AuditCluster cluster, ClusterCheck check, RandomFaultInjector injector, RunHistory history) {
    this.cluster = cluster;
    this.check = check;
    this.injector = injector;
    this.history = history;
  }

  /**
   * The servers get SIGTERM if {@code isOrderly}, else SIGKILL. The clients are killed under load.
   */
  void run(boolean isOrderly) throws IOException, InterruptedException {
    if (cluster.runRequiredCommand("--version").matches("(?s).*novara 0\\.[12]\\..*")) {
      throw new NovaraException("--upgrade-from needs release 0.3.0 or later");
    }
    cluster.runRequiredCommand("firm", "set-limits", "--firm=1", "--max-quantity=15");
    history.confirmedControls.add(ControlStep.createFirmLimit(1, VenueLimit.MAX_QUANTITY, 15));
    waitForFinalStep(FIRST_STAGE_STEPS);
    List<ManagedProcess> restarted =
        List.of(cluster.sequencers.getFirst(), cluster.replicas.getLast());
    ManagedProcess.killAll(restarted);
    restarted.forEach(ManagedProcess::restart);
    waitForFinalStep(2 * FIRST_STAGE_STEPS);

    log("upgrading");
    if (isOrderly) {
      ManagedProcess.killAll(cluster.recorders);
      cluster.getServers().reversed().forEach(server -> server.stop(true));
    } else {
      ManagedProcess.killAll(cluster.processes);
    }
    cluster.setInstallation(AuditCluster.INSTALLATION_DIRECTORY);
    history.releaseStartNanos = System.nanoTime();
    cluster.replicas.forEach(ManagedProcess::restart);
    history.lastOldReleaseEpoch = waitForPromisedEpoch();
    cluster.processes.stream()
        .filter(process -> !cluster.replicas.contains(process))
        .forEach(ManagedProcess::restart);
    injector.waitUntilReplicasAreSynced();
  }

  private void waitForFinalStep(long step) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (!injector.hasFinalResultAfter(step, startNanos)) {
      sleepUnlessExpired(startNanos, "the earlier release did not finalize step " + step);
    }
  }

  private int waitForPromisedEpoch() throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      Collection<ReplicaStatus> statuses = check.getStatuses().values();
      if (statuses.size() == ClusterCheck.REPLICA_COUNT) {
        return statuses.stream().mapToInt(ReplicaStatus::promisedEpoch).max().orElseThrow();
      }
      sleepUnlessExpired(startNanos, "the upgraded replicas did not start");
    }
  }

  private void sleepUnlessExpired(long startNanos, String failure)
      throws IOException, InterruptedException {
    if (System.nanoTime() - startNanos > RunCommand.RECOVERY_TIMEOUT.toNanos()) {
      throw new NovaraException(failure + "; see " + cluster.directory);
    }
    cluster.restartExitedProcesses();
    Thread.sleep(100);
  }
}
