package dev.novara.simulator;

import static dev.novara.simulator.Profile.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Remote firms that send gateway records, on two sequencer hosts. */
class GatewayRecordScenarioTest {
  @Test
  void sequencerThatLeadsAgainLogsNoRecordOfItsEarlierEpoch() {
    try (var cluster = new Cluster(createEnvironment())) {
      var remote = new RemoteTrading(cluster, 1, RemoteTrading.TIMEOUT_NANOS);
      remote.enableRecords();
      cluster.clients.forEach(Service::disable);
      remote.waitForNewFinalResults();
      cluster.runFor(100 * MILLISECOND);

      // The records of these requests stay queued, because no step takes them into a block.
      SequencerService first = cluster.findActiveSequencer().orElseThrow();
      first.setRoundStalled(true);
      cluster.waitUntil(
          "another sequencer leads",
          () -> cluster.sequencers.stream().anyMatch(other -> other != first && other.isServing()));
      remote.waitForNewFinalResults();
      first.setRoundStalled(false);
      cluster.runFor(100 * MILLISECOND);

      cluster.sequencers.stream().filter(other -> other != first).forEach(Service::disable);
      cluster.waitUntil("the first sequencer leads again", first::isServing);
      remote.waitForNewFinalResults();
      assertThat(remote.recordHistories).map(RecordHistory::checkLog).allMatch(count -> count > 0);
    }
  }

  @Test
  void recordWithoutARequestBecomesFinalOnAnIdleVenue() {
    try (var cluster = new Cluster(createEnvironment())) {
      var remote = new RemoteTrading(cluster, 1, 0);
      remote.enableRecords();
      cluster.clients.forEach(Service::disable);
      remote.firms.forEach(firm -> firm.setOffering(false));
      cluster.runFor(100 * MILLISECOND);
      remote.drain();

      remote.firms.getFirst().sendRecord(0);
      remote.drain();

      assertThat(remote.recordHistories.getFirst().checkLog()).isOne();
    }
  }

  private static Environment createEnvironment() {
    return new Environment(
        new Scheduler(),
        new SplittableRandom(1),
        Profile.createSteady(Scenario.TWO_HOSTS, Scenario.NO_SNAPSHOTS, false, 1),
        new Coverage(),
        null);
  }
}
