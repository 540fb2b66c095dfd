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
import java.util.Locale;
import java.util.Map;

/** Lets an earlier release and its recorders write the data, and then follows the changelog. */
final class UpgradeScenario {
  /** Past the first snapshot. */
  private static final long FIRST_STAGE_STEPS = 70_000;

  private static final Map<VenueLimit, Long> NEW_CLUSTER_LIMITS =
      Map.of(
          VenueLimit.MAX_QUANTITY,
          1_000_000L,
          VenueLimit.MAX_NOTIONAL,
          10_000_000_000L,
          VenueLimit.MAX_RESTING_ORDERS,
          250_000L,
          VenueLimit.MAX_REQUEST_RATE,
          1_000_000L,
          VenueLimit.PRICE_BAND_BPS,
          1_000L);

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
    boolean isFirstRelease = cluster.isFirstRelease();
    boolean isLegacyRelease =
        cluster.runRequiredCommand("--version").matches("(?s).*novara 0\\.[12]\\..*");
    // Release 0.6.0 calls itself 0.5.0, but is the first with this command.
    boolean hasLaneGateway = !cluster.runRequiredCommand("--help").contains(" upgrade ");
    if (!isFirstRelease) {
      cluster.runRequiredCommand("firm", "set-limits", "--firm=1", "--max-quantity=15");
      history.confirmedControls.add(ControlStep.createFirmLimit(1, VenueLimit.MAX_QUANTITY, 15));
    }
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
    if (isFirstRelease) {
      cluster.emptyLaneDirectories();
    }
    cluster.setInstallation(AuditCluster.INSTALLATION_DIRECTORY);
    if (cluster.hasFixGateway()) {
      cluster.runRequiredCommand("key", "add-gateways");
    }
    history.releaseStartNanos = System.nanoTime();
    cluster.replicas.forEach(ManagedProcess::restart);
    history.lastOldReleaseEpoch = waitForPromisedEpoch();
    history.lastLegacyEpoch = isLegacyRelease ? history.lastOldReleaseEpoch : 0;
    history.lastLaneGatewayEpoch = hasLaneGateway ? history.lastOldReleaseEpoch : 0;
    cluster.processes.stream()
        .filter(process -> !cluster.replicas.contains(process))
        .forEach(ManagedProcess::restart);
    injector.waitUntilReplicasAreSynced();
    if (isFirstRelease) {
      for (Map.Entry<VenueLimit, Long> limit : NEW_CLUSTER_LIMITS.entrySet()) {
        String option = limit.getKey().name().toLowerCase(Locale.ROOT).replace('_', '-');
        cluster.runRequiredCommand("set-limits", "--" + option + "=" + limit.getValue());
        history.confirmedControls.add(
            ControlStep.createVenueLimit(limit.getKey(), limit.getValue()));
      }
    }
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
