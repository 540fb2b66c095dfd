package dev.novara.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.lane.DecisionWord;
import dev.novara.replica.storage.disk.FileNames;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which sequencer leads, when the sequencers know where the clients are. */
final class PlacementScenarioTest {
  @Test
  void theLeaderReturnsToItsClientsAndRevokesNothingMore() {
    try (Scenario scenario = createScenario(Scenario.TWO_HOSTS)) {
      SequencerService initialLeader = scenario.getActive();
      SequencerService remote = scenario.getStandby();
      initialLeader.disable();
      scenario.cluster.waitUntil("the remote standby serves", remote::isServing);
      initialLeader.enable();
      scenario.cluster.waitUntil(
          "the results of the old epoch have outcomes",
          () ->
              scenario
                  .streamHistories()
                  .allMatch(clientHistory -> clientHistory.getOpenCount() == 0));
      int revokedCount = scenario.countRevokedResults();
      assertThat(remote.isServing()).isTrue();

      scenario.cluster.waitUntil("the lead returns", initialLeader::isServing);
      int epoch = initialLeader.getEpoch();
      scenario.runMillis(200);

      assertThat(scenario.getActive().getEpoch()).isEqualTo(epoch);
      scenario.checkPromises();
      assertThat(scenario.countRevokedResults()).isEqualTo(revokedCount);
    }
  }

  @Test
  void theLeadGoesToOneSenderFromSeveralIdleClients() {
    try (Scenario scenario = createScenario(Scenario.TWO_HOSTS)) {
      SequencerService remote = scenario.getStandby();
      ClientService sender = scenario.cluster.clients.getFirst();
      scenario.setOffering(false);
      sender.moveTo(remote.getLaneHost());
      sender.setOffering(true);

      assertServesWithin(scenario, remote, 50 * Profile.ELECTION_TIMEOUT_NANOS);

      scenario.setOffering(true);
      scenario.checkPromises();
    }
  }

  /** Clients derive the BUSY cause NO_SEQUENCER from the decision word's seat. */
  @Test
  void aRestartedStandbyReleasesTheLanesOfItsPredecessor() {
    try (Scenario scenario = createScenario(Scenario.TWO_HOSTS)) {
      SequencerService restarted = scenario.getActive();
      SequencerService remote = scenario.getStandby();
      restarted.disable();
      scenario.cluster.waitUntil("the remote standby serves", remote::isServing);
      assertThat(restarted.getLaneHost().getNotifiedSeat()).isZero();

      restarted.enable();
      scenario.cluster.waitUntil("it is a standby", restarted::isReady);

      assertThat(remote.isServing()).isTrue();
      assertThat(restarted.getLaneHost().getNotifiedSeat()).isEqualTo(DecisionWord.NO_SEAT);
      scenario.checkPromises();
    }
  }

  @Test
  void aStandbyWithoutClientsWaitsForACongestedLink() {
    try (Scenario scenario = createScenario(Scenario.TWO_HOSTS)) {
      SequencerService active = scenario.getActive();
      int epoch = active.getEpoch();
      for (int count = 0; count < 5; count++) {
        scenario.cluster.setPartitioned(List.of(active.getHost()), true);
        scenario.cluster.runFor(6 * Profile.ELECTION_TIMEOUT_NANOS);
        scenario.cluster.setPartitioned(List.of(active.getHost()), false);
        scenario.runMillis(20);
      }

      assertThat(scenario.getActive().getEpoch()).isEqualTo(epoch);
      scenario.checkPromises();
      assertThat(scenario.countRevokedResults()).isZero();
    }
  }

  @Test
  void aStandbyWithAClientReplacesASilentLeaderAfterOneTimeout() {
    try (Scenario scenario = createScenario(Scenario.TWO_HOSTS)) {
      SequencerService active = scenario.getActive();
      SequencerService standby = scenario.getStandby();
      scenario.cluster.clients.getFirst().moveTo(standby.getLaneHost());
      scenario.runMillis(100);
      assertThat(active.isServing()).isTrue();

      active.setPaused(true);

      assertServesWithin(scenario, standby, 2 * Profile.ELECTION_TIMEOUT_NANOS);
      active.setPaused(false);
      scenario.checkPromises();
    }
  }

  @Test
  void theStandbyWithTheClientsGoesBeforeTheNextInTurn() {
    try (Scenario scenario = createScenario(Profile.TWO_HOSTS)) {
      List<SequencerService> sequencers = scenario.cluster.sequencers;
      for (int count = 0; count < 4; count++) {
        SequencerService killed = sequencers.get(count % 2);

        killed.disable();
        assertServesWithin(scenario, sequencers.get(1 - count % 2), Profile.ELECTION_TIMEOUT_NANOS);
        killed.enable();
        scenario.runMillis(60);
      }

      assertThat(sequencers.get(2).getProposer().getElectionCount()).isZero();
      scenario.checkPromises();
    }
  }

  @Test
  void theThirdSequencerTakesOverAfterASecondKill() {
    try (Scenario scenario = createScenario(List.of(0, 0, 0))) {
      List<SequencerService> sequencers = scenario.cluster.sequencers;
      for (int index = 0; index < 2; index++) {
        sequencers.get(index).disable();
        assertServesWithin(scenario, sequencers.get(index + 1), Profile.ELECTION_TIMEOUT_NANOS);
        scenario.runMillis(10);
      }

      sequencers.subList(0, 2).forEach(Service::enable);
      scenario.checkPromises();
    }
  }

  @Test
  void theLeaderKnowsTheProgressOfARemoteStandby() {
    try (Scenario scenario = createScenario(Scenario.TWO_HOSTS)) {
      SequencerService standby = scenario.getStandby();
      standby.setPaused(true);
      scenario.runMillis(400);
      assertThat(scenario.getActive().getCounter("standby_limited_total")).isZero();

      standby.setPaused(false);

      scenario.cluster.waitUntil(
          "the standby that catches up limits admission",
          () -> scenario.getActive().getCounter("standby_limited_total") > 0);
      scenario.checkPromises();
    }
  }

  @Test
  void aRestartedSequencerLoadsTheNewestSnapshotAtOnce() {
    try (var scenario = new Scenario(1, Scenario.ONE_HOST, 1_000_000)) {
      SequencerService standby = scenario.getStandby();
      standby.disable();
      scenario.runMillis(200);
      long snapshotBlockIndex =
          scenario.cluster.replicas.stream()
              .mapToLong(replica -> FileNames.listNumbers(replica.getDisk(), ".snapshot").getLast())
              .min()
              .orElseThrow();

      standby.enable();
      scenario.cluster.waitUntil(
          "the standby has a log", () -> standby.isReady() && standby.getLastStep() > 0);

      assertThat(standby.getProposer().getLog().getTail().getBlocks().getFirstIndex())
          .isGreaterThan(snapshotBlockIndex);
      scenario.checkPromises();
    }
  }

  @Test
  void aRestartedSequencerDoesNotWaitForDeadOnes() {
    try (Scenario scenario = createScenario(List.of(0, 0, 0))) {
      scenario.cluster.sequencers.forEach(Service::disable);
      scenario.runMillis(20);
      SequencerService last = scenario.cluster.sequencers.getLast();

      last.enable();

      assertThat(
              scenario
                  .cluster
                  .environment
                  .scheduler()
                  .runUntil(last::holdsEpoch, Profile.ELECTION_TIMEOUT_NANOS))
          .isTrue();
      scenario.cluster.sequencers.subList(0, 2).forEach(Service::enable);
      scenario.checkPromises();
    }
  }

  private static Scenario createScenario(List<Integer> sequencerHosts) {
    var scenario = new Scenario(1, sequencerHosts);
    scenario.runMillis(20);
    return scenario;
  }

  private static void assertServesWithin(
      Scenario scenario, SequencerService sequencer, long timeoutNanos) {
    assertThat(
            scenario.cluster.environment.scheduler().runUntil(sequencer::isServing, timeoutNanos))
        .isTrue();
  }
}
