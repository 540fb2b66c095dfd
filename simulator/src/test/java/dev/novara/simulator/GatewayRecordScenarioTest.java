package dev.novara.simulator;

import static dev.novara.simulator.Profile.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Remote firms that send gateway records, on two sequencer hosts. */
class GatewayRecordScenarioTest {
  @Test
  void sequencerThatLeadsAgainLogsNoRecordOfItsEarlierEpoch() {
    var environment =
        new Environment(
            new Scheduler(),
            new SplittableRandom(1),
            Profile.createSteady(Scenario.TWO_HOSTS, Scenario.NO_SNAPSHOTS, false, 1),
            new Coverage(),
            null);
    try (var cluster = new Cluster(environment)) {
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
}
