package dev.novara.replica.feed;

import static dev.novara.protocol.feed.FeedFilter.ALL;
import static dev.novara.protocol.net.Principal.OPERATOR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Replica 0 serves the steps of its log while an access to its archive does not return. */
class HungArchiveTest extends FeedFixture {
  private ScriptedReplica replica;
  private long prunedStep;
  private long unprunedStep;

  @BeforeEach
  void pruneLog() {
    replica = replicas.getFirst();
    replica.stop();
    replica.settings =
        new FeedSettings(
            1_000_000, 60_000_000_000L, 100_000, 256, 3, 256, 2, 20_000_000, 2_000_000);
    replica.start();
    log.addRandomBlocks(300);
    prunedStep = log.getLastStep();
    log.addRandomBlocks(300);
    applyLog();
    openQueries(OPERATOR).requestSnapshot(0, log.getLastStep());
    runUntil(() -> replica.feed.getApplier().getSnapshotPosition().lastStep() == log.getLastStep());
    runCycles(20);
    openQueries(OPERATOR).pruneSegments(0, Long.MAX_VALUE);
    assertThat(replica.directory.getLog().getFirstBlockIndex()).isGreaterThan(301);
    unprunedStep = log.getLastStep() + 1;
    log.addRandomBlocks(300);
    applyLog();
    // The restart empties the live ring, so that unprunedStep needs a replay.
    openQueries(OPERATOR).requestSnapshot(0, log.getLastStep());
    runUntil(() -> replica.feed.getApplier().getSnapshotPosition().lastStep() == log.getLastStep());
    replica.stop();
    replica.start();
    applyLog();
    // Every certificate then needs the vote of replica 0.
    replicas.subList(3, replicas.size()).forEach(ScriptedReplica::stop);
  }

  @Test
  void pruneBlocksNoVoteOrSnapshot() {
    runDuringArchiveAccess(
        () -> openQueries(OPERATOR).pruneSegments(0, Long.MAX_VALUE), this::assertAnswersQueries);
  }

  @Test
  void voteForAPrunedStepBlocksNoOtherVoteOrSnapshot() {
    runDuringArchiveAccess(
        () -> openQueries(OPERATOR).getStatements(prunedStep, keys), this::assertAnswersQueries);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void replaysOfPrunedStepsBlockNoReplayOfTheLog(boolean isUnsubscribed) {
    RecordingSubscriber blocked = subscribe(OPERATOR, prunedStep, ALL);
    runDuringArchiveAccess(
        () -> {},
        () -> {
          if (isUnsubscribed) {
            blocked.client.unsubscribe();
            runUntil(() -> replica.getCounter(FeedAgents.CONNECTIONS_COUNTER) == 0);
          }
          subscribe(OPERATOR, 1, ALL);
          runUntil(() -> replica.getCounter(FeedAgents.REPLAYS_COUNTER) >= 2);
          assertReplaysLog();
        });
    RecordingSubscriber later = subscribe(OPERATOR, 1, ALL);
    runUntilComplete(later);
    assertThat(later.rows).isEqualTo(log.rows);
  }

  @Test
  @ExpectedToFail(
      value = "both replayers were reading the archive when it hung",
      withExceptions = AssertionError.class)
  void twoRunningReplaysOfPrunedStepsBlockNoReplayOfTheLog() {
    RecordingSubscriber first = subscribe(OPERATOR, prunedStep, ALL);
    runUntil(() -> first.rows.size() > 256);
    RecordingSubscriber second = subscribe(OPERATOR, 1, ALL);
    runUntil(() -> !second.rows.isEmpty());
    runDuringArchiveAccess(
        () -> {}, () -> runDuringArchiveAccess(() -> {}, this::assertReplaysLog));
  }

  private void assertAnswersQueries() {
    assertThat(openQueries(OPERATOR).requestSnapshot(0, log.getLastStep())).isPositive();
    assertThat(openQueries(OPERATOR).getCertificate(log.getLastStep(), keys)).isNotNull();
  }

  private void assertReplaysLog() {
    RecordingSubscriber subscriber = subscribe(OPERATOR, unprunedStep, ALL);
    runUntilComplete(subscriber);
    assertThat(subscriber.rows).isEqualTo(log.getRows(unprunedStep));
    assertThat(replicas.subList(1, 3))
        .allMatch(other -> other.getCounter(FeedAgents.REPLAYS_COUNTER) == 0);
  }

  /** Blocks the next access to the archive until {@code check} returns, and permits no other. */
  private void runDuringArchiveAccess(Runnable trigger, Runnable check) {
    var accessCount = new AtomicInteger();
    replica.onArchiveAccess =
        () -> {
          assertThat(accessCount.incrementAndGet()).as("blocked agents").isOne();
          // The agents catch a FeedException, but no AssertionError.
          assertThatCode(check::run).doesNotThrowAnyException();
          replica.onArchiveAccess = () -> {};
        };
    trigger.run();
    runUntil(() -> accessCount.get() > 0);
  }
}
