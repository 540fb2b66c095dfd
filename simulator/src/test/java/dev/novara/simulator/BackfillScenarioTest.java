package dev.novara.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.feed.ReplicaState;
import dev.novara.replica.storage.DirectoryInspection;
import dev.novara.replica.storage.disk.FileNames;
import dev.novara.simulator.Violation.Kind;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A wiped replica starts at a peer's newest snapshot, and fetches the earlier blocks later. */
class BackfillScenarioTest {
  private static final int SNAPSHOT_INTERVAL_STEPS = 1000;
  private static final long TIMEOUT_NANOS = 2000 * Profile.MILLISECOND;

  @Test
  void wipedReplicaVotesBeforeItHasTheOldBlocks() {
    try (Scenario scenario = createLongLog(1)) {
      ReplicaService wiped = scenario.getReplica(0);

      wipeUntilSynced(scenario, wiped);

      assertThat(wiped.isBackfilling()).isTrue();
      assertThat(wiped.getLog().getFirstBlockIndex())
          .isGreaterThan(scenario.cluster.finalLog.getLastBlockIndex() * 3 / 4);
      scenario.getReplicas(1, 2).forEach(Service::disable);
      scenario.waitForFinalResults();
      scenario.getReplicas(1, 2).forEach(Service::enable);
      checkWholeLogs(scenario);
      assertThat(scenario.getCount(Coverage.Event.DAMAGED_LOGS)).isZero();
    }
  }

  @Test
  void backfilledReplicaGetsSnapshotsAmongTheOldBlocks() {
    try (Scenario scenario = createLongLog(1)) {
      ReplicaService wiped = scenario.getReplica(0);
      wipeUntilSynced(scenario, wiped);
      long headIndex = wiped.getLog().getFirstBlockIndex() - 1;

      scenario.cluster.waitUntil(
          "a snapshot precedes the one at which the replica started",
          () ->
              FileNames.listNumbers(wiped.getDisk(), FileNames.SNAPSHOT_SUFFIX).getFirst()
                  < headIndex);

      checkWholeLogs(scenario);
    }
  }

  @Test
  void copyOfTheSnapshotsAmongTheOldBlocksResumesAfterARestart() {
    try (Scenario scenario = createLongLog(1)) {
      ReplicaService wiped = scenario.getReplica(0);
      wipeUntilSynced(scenario, wiped);
      long headIndex = wiped.getLog().getFirstBlockIndex() - 1;
      scenario.cluster.waitUntil("the backfill has ended", () -> !wiped.isBackfilling());
      assertThat(FileNames.listNumbers(wiped.getDisk(), FileNames.SNAPSHOT_SUFFIX).getFirst())
          .isGreaterThanOrEqualTo(headIndex);

      wiped.kill();

      scenario.cluster.waitUntil(
          "a snapshot precedes the one at which the replica started",
          () ->
              FileNames.listNumbers(wiped.getDisk(), FileNames.SNAPSHOT_SUFFIX).getFirst()
                  < headIndex);
      checkWholeLogs(scenario);
    }
  }

  /** The operator waits only for the state SYNCED, and no backfill can end meanwhile. */
  @Test
  void replacingEveryDiskInTurnLosesNoOldBlock() {
    try (Scenario scenario = createLongLog(1)) {
      for (ReplicaService replica : scenario.cluster.replicas) {
        replica.setBackfillPaused(true);
        wipeUntilSynced(scenario, replica);
        if (scenario.cluster.replicas.stream().filter(ReplicaService::isBackfilling).count() > 2) {
          throw new Violation(Kind.FINAL_CHANGED, "three replicas vote without the old blocks");
        }
      }
      scenario.cluster.replicas.forEach(replica -> replica.setBackfillPaused(false));

      checkWholeLogs(scenario);
      assertThat(scenario.getCount(Coverage.Event.BACKFILLS)).isEqualTo(2);
    }
  }

  @Test
  void backfillWaitsWhileOnlyAnotherIncompleteReplicaAnswers() {
    try (Scenario scenario = createLongLog(1)) {
      List<ReplicaService> wiped = scenario.getReplicas(0, 1);
      wiped.forEach(replica -> replica.setBackfillPaused(true));
      wiped.forEach(replica -> wipeUntilSynced(scenario, replica));
      scenario.getReplicas(2, 3, 4).forEach(Service::disable);

      wiped.forEach(replica -> replica.setBackfillPaused(false));
      scenario.runMillis(300);

      assertThat(wiped).allMatch(ReplicaService::isBackfilling);
      scenario.getReplicas(2, 3, 4).forEach(Service::enable);
      checkWholeLogs(scenario);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replicaThatReachesOnlyABackfillingPeerFetchesTheOldBlocksLater(boolean isWiped) {
    try (Scenario scenario = createLongLog(1)) {
      catchUpFromBackfillingPeer(scenario, isWiped);

      scenario.cluster.replicas.forEach(replica -> replica.setBackfillPaused(false));

      checkWholeLogs(scenario);
    }
  }

  @Test
  void threeBackfillsEndIfTheOtherTwoReplicasHavePruned() {
    try (Scenario scenario = createLongLog(1)) {
      scenario.getReplica(1).setBackfillPaused(true);
      wipeUntilSynced(scenario, scenario.getReplica(1));
      catchUpFromBackfillingPeer(scenario, true);
      assertThat(scenario.getReplicas(0, 1, 2)).allMatch(ReplicaService::isBackfilling);
      for (ReplicaService peer : scenario.getReplicas(3, 4)) {
        scenario.cluster.waitUntil("the log is pruned", () -> peer.tryPruneLog(Integer.MAX_VALUE));
      }

      scenario.cluster.replicas.forEach(replica -> replica.setBackfillPaused(false));
      scenario.checkPromises();

      assertThat(scenario.cluster.replicas).noneMatch(ReplicaService::isBackfilling);
    }
  }

  /** Makes replica 2 install the snapshot of replica 0, whose backfill is paused. */
  static void catchUpFromBackfillingPeer(Scenario scenario, boolean isWiped) {
    Cluster cluster = scenario.cluster;
    ReplicaService replica = scenario.getReplica(2);
    cluster.replicas.forEach(other -> other.setBackfillPaused(true));
    if (!isWiped) {
      replica.disable();
      for (long lastStep = cluster.finalLog.getLastStep();
          cluster.finalLog.getLastStep() < lastStep + 10 * SNAPSHOT_INTERVAL_STEPS; ) {
        scenario.runMillis(10);
      }
    }
    wipeUntilSynced(scenario, scenario.getReplica(0));
    for (Host host : scenario.getReplicaHosts(1, 3, 4)) {
      cluster.network.setBlocked(replica.getHost(), host, true);
    }
    if (isWiped) {
      replica.wipeDisk();
    }
    replica.enable();
    cluster.waitUntil("replica 2 is synced", () -> replica.hasState(ReplicaState.SYNCED));
    assertThat(replica.getLog().getFirstBlockIndex()).isGreaterThan(1);
    cluster.network.healLinks();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backfillStartsWhereThePeersHavePruned(boolean isPrunedBeyondTheSnapshot) {
    try (Scenario scenario = createLongLog(1)) {
      ReplicaService wiped = scenario.getReplica(0);
      wiped.setBackfillPaused(true);
      wipeUntilSynced(scenario, wiped);
      long headIndex = wiped.getLog().getFirstBlockIndex();
      scenario.runMillis(300);
      long pruneIndex = isPrunedBeyondTheSnapshot ? Integer.MAX_VALUE : headIndex / 4;
      for (ReplicaService peer : scenario.getReplicas(1, 2, 3, 4)) {
        scenario.cluster.waitUntil("the log is pruned", () -> peer.tryPruneLog(pruneIndex));
      }

      wiped.setBackfillPaused(false);
      scenario.checkPromises();

      assertThat(wiped.getLog().getFirstBlockIndex())
          .isBetween(
              isPrunedBeyondTheSnapshot ? headIndex : 2,
              isPrunedBeyondTheSnapshot ? headIndex : headIndex - 1);
      assertThat(DirectoryInspection.inspect(wiped.getDisk()).defects()).isEmpty();
    }
  }

  /** Each trial has a new cluster, because a backfill takes longer as the log grows. */
  @ParameterizedTest
  @MethodSource("listTrials")
  void backfillSurvivesAKillAPowerLossOrAFullDisk(int trial) {
    try (Scenario scenario = createLongLog(trial + 1)) {
      runFaultTrial(scenario, trial);
      checkWholeLogs(scenario);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 4})
  void wipeAfterAnInterruptedBackfillLosesNoOldBlock(int firstTrial) {
    try (Scenario scenario = createLongLog(1)) {
      runFaultTrial(scenario, firstTrial);
      runFaultTrial(scenario, firstTrial + 1);
      checkWholeLogs(scenario);
    }
  }

  /** Wipes replica 0, interrupts its backfill, and waits until its log starts at block 1. */
  private static void runFaultTrial(Scenario scenario, int trial) {
    Cluster cluster = scenario.cluster;
    ReplicaService replica = scenario.getReplica(0);
    replica.wipeDisk();
    assertThat(cluster.environment.scheduler().runUntil(replica::isBackfilling, TIMEOUT_NANOS))
        .isTrue();
    if (trial % 6 < 3) {
      cluster.runFor(cluster.environment.drawNanos(30 * Profile.MILLISECOND));
    } else {
      // The faults then hit the renames that add the segments to the log.
      assertThat(
              cluster.environment.scheduler().runUntil(() -> hasLinkFile(replica), TIMEOUT_NANOS))
          .isTrue();
      cluster.runFor(cluster.environment.drawNanos(Profile.MILLISECOND));
    }
    switch (trial % 3) {
      case 0 -> replica.kill();
      case 1 -> cluster.cutPower(replica.getHost());
      default -> replica.fillDisk(0);
    }
    scenario.runMillis(2);
    cluster.restorePower(replica.getHost());
    replica.repairDisk();
    assertThat(
            cluster
                .environment
                .scheduler()
                .runUntil(
                    () -> replica.hasState(ReplicaState.SYNCED) && !replica.hasKnownDamage(),
                    TIMEOUT_NANOS))
        .isTrue();
    assertThat(replica.getLog().getFirstBlockIndex()).isOne();
  }

  static IntStream listTrials() {
    return IntStream.range(0, 18);
  }

  /** The sequence of that file is one below a multiple of 2^32. */
  private static boolean hasLinkFile(ReplicaService replica) {
    return replica.getDisk().listFiles().stream()
        .filter(name -> name.contains(".segment"))
        .anyMatch(name -> (int) Long.parseLong(name.substring(0, name.indexOf('.'))) == -1);
  }

  static Scenario createLongLog(long seed) {
    var scenario = new Scenario(seed, Scenario.ONE_HOST, SNAPSHOT_INTERVAL_STEPS);
    while (scenario.cluster.finalLog.getLastStep() < 5 * SNAPSHOT_INTERVAL_STEPS) {
      scenario.runMillis(10);
    }
    return scenario;
  }

  static void wipeUntilSynced(Scenario scenario, ReplicaService replica) {
    replica.wipeDisk();
    assertThat(
            scenario
                .cluster
                .environment
                .scheduler()
                .runUntil(() -> replica.hasState(ReplicaState.SYNCED), TIMEOUT_NANOS))
        .isTrue();
  }

  /** The inspection verifies the hash chain from block 1 on. */
  private static void checkWholeLogs(Scenario scenario) {
    scenario.checkPromises();
    for (ReplicaService replica : scenario.cluster.replicas) {
      DirectoryInspection inspection = DirectoryInspection.inspect(replica.getDisk());
      if (inspection.log().firstBlockIndex() != 1 || !inspection.defects().isEmpty()) {
        throw new Violation(
            Kind.FINAL_CHANGED,
            "%s starts at block %d, with the defects %s"
                .formatted(
                    replica.getName(), inspection.log().firstBlockIndex(), inspection.defects()));
      }
    }
  }
}
