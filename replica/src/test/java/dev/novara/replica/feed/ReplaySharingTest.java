package dev.novara.replica.feed;

import static dev.novara.protocol.feed.FeedFilter.ALL;
import static dev.novara.protocol.net.Principal.OPERATOR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.ExpectedToFail;
import dev.novara.protocol.net.Principal;
import org.junit.jupiter.api.Test;

class ReplaySharingTest extends FeedFixture {
  @Test
  @ExpectedToFail(
      value =
          "a subscription joins any replay within a snapshot interval, whatever snapshots exist",
      failure = "replay count.*expected: 2L but was: 1L")
  void subscriptionAfterASnapshotDoesNotJoinAReplayOfEarlierSteps() {
    ScriptedReplica replica = replicas.getFirst();
    log.addRestingOrders(1, 800);
    applyLog();
    long snapshotStep = log.getLastStep();
    replica.feed.getApplier().requestImmediateSnapshot();
    runUntil(() -> replica.getCounter(Applier.SNAPSHOT_STEP_COUNTER) == snapshotStep);
    log.addRestingOrders(1, 800);
    applyLog();
    replica.isReplayBlocked = true;
    subscribe(OPERATOR, 1, ALL);
    runUntil(() -> replica.getCounter(FeedAgents.REPLAYS_COUNTER) == 1);

    RecordingSubscriber recent = subscribe(Principal.ofLane(1), snapshotStep + 1, ALL);
    runUntil(() -> recent.finalStep == log.getLastStep());
    runCycles(20);

    assertThat(replica.getCounter(FeedAgents.REPLAYS_COUNTER)).as("replay count").isEqualTo(2);
  }
}
