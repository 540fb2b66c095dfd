package dev.novara.replica.feed;

import static dev.novara.protocol.feed.FeedFilter.ALL;
import static dev.novara.protocol.net.Principal.OPERATOR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.net.Principal;
import org.junit.jupiter.api.Test;

class ReplaySharingTest extends FeedFixture {
  @Test
  void subscriptionAfterASnapshotDoesNotJoinAReplayOfEarlierSteps() {
    ScriptedReplica replica = replicas.getFirst();
    replica.stop();
    // A replay that has not delivered keeps its slot, so the subscription needs a second one.
    replica.settings =
        new FeedSettings(
            SNAPSHOT_INTERVAL_STEPS,
            60_000_000_000L,
            100_000,
            256,
            3,
            256,
            2,
            20_000_000,
            2_000_000);
    replica.start();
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

  @Test
  void subscriptionDoesNotRejoinAfterAReplayWasPreemptedBeforeItsStep() throws Exception {
    ScriptedReplica replica = replicas.getFirst();
    log.addRestingOrders(1, 1900);
    applyLog();
    replica.isReplayBlocked = true;
    runReplayThrough(subscribe(OPERATOR, 1, ALL), 500);
    RecordingSubscriber recent = subscribe(Principal.ofLane(1), 1500, ALL);
    runUntil(() -> recent.finalStep == log.getLastStep());

    runReplayThrough(subscribe(Principal.ofLane(0), 1, ALL), 1);
    runCycles(300);

    assertThat(replica.getCounter(FeedAgents.REPLAYS_COUNTER)).as("replay count").isEqualTo(3);
    replica.isReplayBlocked = false;
    runUntilComplete(recent);
  }

  /** Runs the replayer only once a new replay has started for {@code subscriber}. */
  private void runReplayThrough(RecordingSubscriber subscriber, long step) throws Exception {
    ScriptedReplica replica = replicas.getFirst();
    long replayCount = replica.getCounter(FeedAgents.REPLAYS_COUNTER);
    runUntil(() -> replica.getCounter(FeedAgents.REPLAYS_COUNTER) > replayCount);
    for (int cycle = 0; cycle < 100 && subscriber.progressStep < step; cycle++) {
      replica.runReplayer(1);
      runCycles(3);
    }
    assertThat(subscriber.progressStep).isGreaterThanOrEqualTo(step);
  }
}
