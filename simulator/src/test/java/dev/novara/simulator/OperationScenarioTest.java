package dev.novara.simulator;

import static dev.novara.simulator.Profile.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.StepBatch;
import dev.novara.simulator.FinalLog.Input;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class OperationScenarioTest {
  /** Above the ids that the clients draw. A firm that has used one applies no drawn request. */
  private static final long FIRST_SCRIPTED_ID = 1_000_000;

  /** Above the drawn limit prices, so that such a sell order rests. */
  private static final int HIGH_PRICE = 1000;

  private long lastOrderId = FIRST_SCRIPTED_ID;

  @Test
  void snapshotsAndPruningOfAFullBookDelayNothingWhileAReplicaIsDown() {
    try (var scenario = new Scenario(1, Scenario.ONE_HOST, 30)) {
      Cluster cluster = scenario.cluster;
      scenario.setOffering(false);
      fillBook(scenario);
      scenario.getReplica(4).disable();

      for (int count = 0; count < 8; count++) {
        // Orders of a full book are rejected, but they are steps.
        for (int index = 0; index < 40; index++) {
          assertThat(scenario.applyRequest(createSellOrder(index % 6)))
              .isEqualTo(ResultCode.BOOK_FULL);
        }
        scenario.getReplicas(0, 1, 2, 3).forEach(replica -> replica.tryPruneLog(Integer.MAX_VALUE));
      }

      assertThat(scenario.getReplicas(0, 1, 2, 3))
          .allMatch(
              replica ->
                  replica.getLog().getFirstBlockIndex() > cluster.finalLog.getLastBlockIndex() / 2);
      scenario.streamHistories().forEach(Scenario::assertIsOnTime);
      scenario.getReplica(4).enable();
      scenario.waitUntilAllSynced();
      assertThat(scenario.getCount(Coverage.Event.SNAPSHOT_INSTALLS)).isPositive();
      scenario.checkPromises();
    }
  }

  @Test
  void rollingRestartUnderLoadSurvivesAFailoverMidway() {
    try (var scenario = new Scenario(1, Scenario.ONE_HOST, 50)) {
      int epoch = scenario.getActive().getEpoch();
      for (int index = 0; index < 5; index++) {
        scenario.getReplica(index).disable();
        if (index == 2) {
          scenario.getActive().kill();
        }
        scenario.waitForFinalResults();
        scenario.getReplica(index).enable();
        scenario.waitUntilAllSynced();
      }

      assertThat(scenario.getActive().getEpoch()).isGreaterThan(epoch);
      scenario.checkPromises();
    }
  }

  @Test
  void electionsThatKeepFailingBackOffAndResumeOnceTheCauseEnds() {
    try (var scenario = new Scenario(1, List.of(0))) {
      Cluster cluster = scenario.cluster;
      SequencerService sequencer = scenario.getActive();
      cluster.replicas.forEach(replica -> replica.setExtraFlushNanos(1500 * MILLISECOND));
      sequencer.kill();
      scenario.runMillis(1200);

      assertThat(sequencer.isServing()).isFalse();
      // An election times out after 30 ms, so there would be 40 without back-off.
      assertThat(sequencer.getProposer().getElectionCount()).isBetween(2L, 30L);
      cluster.replicas.forEach(replica -> replica.setExtraFlushNanos(0));
      scenario.checkPromises();
    }
  }

  @Test
  void disconnectedFirmWithAFullBookIsCancelledAcrossAFailover() {
    Profile profile = Profile.createSteady(Scenario.ONE_HOST, Scenario.NO_SNAPSHOTS, true);
    try (var scenario = new Scenario(1, profile)) {
      Cluster cluster = scenario.cluster;
      scenario.setOffering(false);
      long lastRestingId = fillBook(scenario);
      scenario.runMillis(10);
      SequencerService active = scenario.getActive();
      ClientService client = cluster.clients.getFirst();

      client.disable();
      assertThat(
              cluster.environment.scheduler().runUntil(active::hasPendingStep, 100 * MILLISECOND))
          .isTrue();
      active.kill();
      scenario.runMillis(40);

      assertThat(countSteps(cluster, OrderType.DISCONNECT_CANCEL)).isOne();
      client.enable();
      assertThat(scenario.applyRequest(createCancel(0, lastRestingId)))
          .isEqualTo(ResultCode.UNKNOWN_ORDER);
      assertThat(scenario.applyRequest(createSellOrder(0))).isEqualTo(ResultCode.RESTING);
      scenario.checkPromises();
    }
  }

  @Test
  void onlyItsFirmCanCancelAnOrderAfterAPowerLossEverywhere() {
    try (var scenario = new Scenario(1, Scenario.ONE_HOST, 30)) {
      Cluster cluster = scenario.cluster;
      scenario.setOffering(false);
      long lastRestingId = fillBook(scenario);
      scenario.runMillis(10);

      cluster.hosts.forEach(cluster::cutPower);
      cluster.hosts.forEach(cluster::restorePower);

      assertThat(scenario.applyRequest(createCancel(3, lastRestingId)))
          .isEqualTo(ResultCode.UNKNOWN_ORDER);
      assertThat(scenario.applyRequest(createCancel(0, lastRestingId)))
          .isEqualTo(ResultCode.ACCEPTED);
      scenario.checkPromises();
    }
  }

  /** Fills the book with orders of firm 0, and returns the id of the last one that rests. */
  private long fillBook(Scenario scenario) {
    scenario.runMillis(5);
    int code = ResultCode.RESTING;
    while (code == ResultCode.RESTING) {
      code = scenario.applyRequest(createSellOrder(0));
    }
    assertThat(code).isEqualTo(ResultCode.BOOK_FULL);
    return lastOrderId - 1;
  }

  private Input createSellOrder(int firm) {
    return new Input(
        StepBatch.packHeader(firm, OrderType.LIMIT, OrderFlags.SELL),
        ++lastOrderId,
        0,
        StepBatch.packPriceQuantity(HIGH_PRICE, 1));
  }

  private Input createCancel(int firm, long targetId) {
    return new Input(StepBatch.packHeader(firm, OrderType.CANCEL, 0), ++lastOrderId, targetId, 0);
  }

  private static long countSteps(Cluster cluster, int type) {
    return LongStream.rangeClosed(1, cluster.finalLog.getLastStep())
        .filter(
            step -> StepBatch.unpackType(cluster.finalLog.getStep(step).input().header()) == type)
        .count();
  }
}
