package dev.novara.simulator;

import static dev.novara.simulator.Profile.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.consensus.proposer.Proposer;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.feed.ReplicaState;
import dev.novara.simulator.FinalLog.Input;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FailoverScenarioTest {
  @Test
  void longTailOfAnOldEpochLosesToAShortLogOfANewOne() {
    try (var scenario = new Scenario(1, Scenario.TWO_HOSTS)) {
      List<Host> minority = createDivergentTails(scenario);
      assertThat(scenario.getReplica(0).getLog().getFlushedBlockIndex())
          .isGreaterThan(scenario.getReplica(2).getLog().getFlushedBlockIndex());

      scenario.cluster.sequencers.forEach(Service::kill);
      // No process that knows the final position is left, so the election alone must find it.
      scenario.getReplicas(2, 3, 4).forEach(Service::kill);
      scenario.reconnect(minority);

      scenario.checkPromises();
      assertThat(scenario.getCount(Coverage.Event.LOG_TRUNCATIONS)).isEqualTo(2);
      assertThat(scenario.countRevokedResults()).isPositive();
    }
  }

  @Test
  void blocksOfAnOldEpochAreNoVotesForTheSamePositions() {
    try (var scenario = new Scenario(1, Scenario.TWO_HOSTS)) {
      List<Host> minority = createDivergentTails(scenario);
      SequencerService successor = scenario.getActive();
      scenario.cluster.sequencers.getFirst().disable();
      scenario
          .getReplicas(0, 1, 3, 4)
          .forEach(replica -> replica.setExtraFlushNanos(40 * MILLISECOND));
      long finalIndex = successor.getProposer().getLog().getFinalBlockIndex();
      scenario.cluster.moveClientsToActiveHost();
      scenario.cluster.waitUntil(
          "one replica has new blocks",
          () -> scenario.getReplica(2).getLog().getFlushedBlockIndex() > finalIndex);

      scenario.reconnect(minority);
      scenario.getReplica(2).kill();
      scenario.runMillis(20);

      assertThat(scenario.getReplica(0).getLog().getFlushedBlockIndex()).isGreaterThan(finalIndex);
      assertThat(successor.getProposer().getLog().getFinalBlockIndex()).isEqualTo(finalIndex);
      assertThat(scenario.getReplica(2).getLog().getFlushedBlockIndex()).isGreaterThan(finalIndex);
      assertThat(scenario.getReplica(2).getLog().getFinalBlockIndex())
          .isLessThanOrEqualTo(finalIndex);
      scenario.cluster.replicas.forEach(replica -> replica.setExtraFlushNanos(0));
      scenario.cluster.sequencers.getFirst().enable();
      scenario.checkPromises();
    }
  }

  @Test
  void wipedReplicaGivesASupersededSequencerNoQuorum() {
    try (var scenario = new Scenario(1, Scenario.TWO_HOSTS)) {
      SequencerService superseded = scenario.getActive();
      List<Host> minority = createDivergentTails(scenario);
      long finalStep = superseded.getProposer().getLog().getFinalStep();
      ReplicaService wiped = scenario.getReplica(2);
      List<Host> side = Stream.concat(minority.stream(), Stream.of(wiped.getHost())).toList();

      scenario.cluster.network.resetConnections(wiped.getHost());
      wiped.wipeDisk();
      scenario.cluster.network.healLinks();
      scenario.cluster.setPartitioned(side, true);
      // Its catch-up first times out on the two peers that it cannot reach.
      scenario.runMillis(100);

      assertThat(wiped.getPromisedEpoch()).isEqualTo(superseded.getEpoch());
      assertThat(wiped.hasState(ReplicaState.EMPTY)).isTrue();
      assertThat(superseded.getProposer().getLog().getFinalStep()).isEqualTo(finalStep);
      scenario.reconnect(side);
      scenario.checkPromises();
    }
  }

  @Test
  void laggingStandbyAppliesEveryStepBeforeItAdmitsRequests() {
    try (var scenario = new Scenario(1, Scenario.ONE_HOST)) {
      SequencerService active = scenario.getActive();
      SequencerService standby = scenario.getStandby();
      standby.setPaused(true);
      scenario.runMillis(20);
      scenario.cluster.replicas.forEach(
          replica ->
              scenario.cluster.network.setBlocked(replica.getHost(), active.getHost(), true));
      scenario.runMillis(3);
      long finalStep = active.getProposer().getLog().getFinalStep();
      long storedStep = scenario.getReplica(0).getLog().getFlushedPosition().lastStep();
      assertThat(finalStep).isStrictlyBetween(standby.getLastStep(), storedStep);

      active.disable();
      scenario.cluster.network.healLinks();
      standby.setPaused(false);
      scenario.cluster.waitUntil("the standby serves", standby::isServing);

      assertThat(standby.getLastStep()).isGreaterThanOrEqualTo(storedStep);
      active.enable();
      scenario.checkPromises();
    }
  }

  @Test
  void answeredResultsEndFinalOrRevokedAfterRepeatedCrashes() {
    try (var scenario = new Scenario(1, Scenario.ONE_HOST)) {
      Cluster cluster = scenario.cluster;
      SequencerService active = scenario.getActive();
      SequencerService standby = scenario.getStandby();
      standby.setPaused(true);
      scenario.runMillis(10);
      List<Host> laneHost = List.of(standby.getHost());
      cluster.setPartitioned(laneHost, true);
      cluster.waitUntil(
          "the tail is full",
          () ->
              scenario
                  .streamHistories()
                  .anyMatch(clientHistory -> clientHistory.getDelayedCount() > 0));
      scenario.setOffering(false);

      active.disable();
      scenario.reconnect(laneHost);
      standby.setPaused(false);
      assertThat(
              cluster
                  .environment
                  .scheduler()
                  .runUntil(
                      () ->
                          standby.getProposer().getRole() == Proposer.Role.RECOVERING
                              || standby.hasWonEpoch(),
                      100 * MILLISECOND))
          .isTrue();
      standby.kill();
      scenario.runMillis(3);
      cluster.hosts.forEach(cluster::cutPower);
      cluster.hosts.forEach(cluster::restorePower);
      active.enable();
      cluster.waitUntil(
          "every result has an outcome",
          () ->
              scenario
                  .streamHistories()
                  .allMatch(clientHistory -> clientHistory.getOpenCount() == 0));
      scenario.runMillis(10);

      ClientService client =
          Collections.max(
              cluster.clients,
              Comparator.comparingInt(other -> other.getHistory().findRevokedSequences().size()));
      ClientHistory clientHistory = client.getHistory();
      Input finalRequest = clientHistory.getRequest(clientHistory.getLastFinalSequence());
      Input revokedRequest =
          clientHistory.findRevokedSequences().stream()
              .map(clientHistory::getRequest)
              .max(Comparator.comparingLong(Input::clientOrderId))
              .orElseThrow();
      assertThat(scenario.applyRequest(finalRequest)).isEqualTo(ResultCode.DUPLICATE_ID);
      assertThat(scenario.applyRequest(revokedRequest)).isNotEqualTo(ResultCode.DUPLICATE_ID);
      scenario.checkPromises();
    }
  }

  @Test
  void powerLossRightAfterAnElectionReusesNoEpoch() {
    try (var scenario = new Scenario(1, List.of(0))) {
      Cluster cluster = scenario.cluster;
      SequencerService sequencer = scenario.getActive();
      scenario.setOffering(false);
      scenario.runMillis(10);
      cluster.replicas.forEach(replica -> replica.setExtraFlushNanos(2 * MILLISECOND));
      sequencer.kill();
      assertThat(
              cluster
                  .environment
                  .scheduler()
                  .runUntil(sequencer::hasWonEpoch, Cluster.PROGRESS_TIMEOUT_NANOS))
          .isTrue();
      int epoch = sequencer.getEpoch();

      sequencer.kill();
      for (ReplicaService replica : cluster.replicas) {
        // The worst case of a power loss: no unflushed write survives.
        var flushedContent = replica.getDisk().copyImage();
        cluster.cutPower(replica.getHost());
        replica.getDisk().restoreImage(flushedContent);
        replica.setExtraFlushNanos(0);
      }
      cluster.hosts.forEach(cluster::restorePower);
      cluster.waitUntil("the sequencer serves", sequencer::isServing);

      assertThat(sequencer.getEpoch()).isGreaterThan(epoch);
      scenario.setOffering(true);
      scenario.checkPromises();
    }
  }

  @Test
  void aWinnerAppliesRequestsWhileItsEpochStartIsInFlight() {
    try (var scenario = new Scenario(1, Scenario.ONE_HOST)) {
      SequencerService standby = scenario.getStandby();
      scenario.getActive().kill();
      var scheduler = scenario.cluster.environment.scheduler();
      assertThat(scheduler.runUntil(standby::hasWonEpoch, Cluster.PROGRESS_TIMEOUT_NANOS)).isTrue();
      long adoptedStep = standby.getLastStep();
      scenario.cluster.replicas.forEach(replica -> replica.setExtraFlushNanos(2 * MILLISECOND));

      assertThat(
              scheduler.runUntil(
                  () -> standby.getLastStep() > adoptedStep, Cluster.PROGRESS_TIMEOUT_NANOS))
          .isTrue();

      assertThat(standby.isServing()).isFalse();
      scenario.cluster.replicas.forEach(replica -> replica.setExtraFlushNanos(0));
      scenario.checkPromises();
    }
  }

  @Test
  void plannedHandoversUnderLoadRevokeNothing() {
    try (var scenario = new Scenario(1, Scenario.ONE_HOST)) {
      for (int count = 0; count < 4; count++) {
        SequencerService standby = scenario.getStandby();
        scenario.getActive().requestHandover();
        assertThat(
                scenario
                    .cluster
                    .environment
                    .scheduler()
                    .runUntil(standby::isServing, 2 * Profile.ELECTION_TIMEOUT_NANOS))
            .isTrue();
        scenario.runMillis(35);
      }

      scenario.checkPromises();
      assertThat(scenario.countRevokedResults()).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void clientsThatLoseTheirHostResolveEveryOpenRequest(int seed) {
    try (var scenario = new Scenario(seed, Scenario.TWO_HOSTS)) {
      Cluster cluster = scenario.cluster;
      Host host = scenario.getActive().getHost();
      int epoch = scenario.getActive().getEpoch();
      ClientHistory clientHistory = scenario.getHistory(0);
      cluster.clients.getFirst().setPolling(false);
      scenario.runMillis(10);
      cluster.cutPower(host);
      int firstUnanswered = clientHistory.getResponseCount();
      int requestCount = clientHistory.getRequestCount();

      cluster.clients.getFirst().setPolling(true);
      scenario.waitForFinalResults();

      // Any request can be BUSY. For those, checkPromises verifies that the log lacks them.
      assertThat(
              IntStream.range(firstUnanswered, requestCount).mapToObj(clientHistory::getResponse))
          .filteredOn(result -> !result.equals(FinalLog.Result.BUSY))
          .first()
          .returns(epoch, FinalLog.Result::epoch);
      cluster.restorePower(host);
      scenario.checkPromises();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void sequencerThatWakesAfterAFailoverFinalizesNothing(int seed) {
    try (var scenario =
        new Scenario(seed, seed % 2 == 0 ? Scenario.ONE_HOST : Scenario.TWO_HOSTS)) {
      SequencerService superseded = scenario.getActive();
      int oldEpoch = superseded.getEpoch();
      superseded.runUntilSuspended();
      superseded.setPaused(true);
      scenario.waitForFinalResults();
      long lastStep = scenario.cluster.finalLog.getLastStep();

      superseded.setPaused(false);

      scenario.checkPromises();
      assertThat(superseded.holdsEpoch()).isFalse();
      assertThat(scenario.cluster.finalLog.getStep(lastStep + 1).result().epoch())
          .isGreaterThan(oldEpoch);
    }
  }

  /** Leaves replicas 0 and 1 with an unfinalized tail of epoch 1, and returns their partition. */
  private static List<Host> createDivergentTails(Scenario scenario) {
    SequencerService standby = scenario.getStandby();
    List<Host> minority =
        List.of(
            scenario.getReplica(0).getHost(),
            scenario.getReplica(1).getHost(),
            scenario.getActive().getHost());
    scenario.cluster.setPartitioned(minority, true);
    scenario.cluster.waitUntil("the standby serves", standby::isServing);
    scenario.runMillis(2);
    return minority;
  }
}
