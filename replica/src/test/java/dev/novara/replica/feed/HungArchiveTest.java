package dev.novara.replica.feed;

import static dev.novara.protocol.feed.FeedFilter.ALL;
import static dev.novara.protocol.net.Principal.OPERATOR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.novara.platform.thread.AgentThreads;
import dev.novara.platform.thread.CpuAffinity;
import dev.novara.protocol.block.LogPosition;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.YieldingIdleStrategy;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @AfterEach
  void unblockArchive() {
    replica.onArchiveAccess = () -> {};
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
  void twoRunningReplaysOfPrunedStepsBlockNoReplayOfTheLog() {
    RecordingSubscriber first = subscribe(OPERATOR, prunedStep, ALL);
    runUntil(() -> first.rows.size() > 256);
    RecordingSubscriber second = subscribe(OPERATOR, 1, ALL);
    runUntil(() -> !second.rows.isEmpty());
    runDuringArchiveAccess(
        () -> {},
        () -> {
          // The other replay must stop before its next archived block, and not be preempted first.
          runCycles(1000);
          assertReplaysLog();
        });
    runUntilComplete(first);
    runUntilComplete(second);
    assertThat(first.rows).isEqualTo(log.getRows(prunedStep));
    assertThat(second.rows).isEqualTo(log.rows);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void closeOfAnIdleReplayersArchivedFileBlocksNoReplayOfTheLog(boolean usesBothReplayers) {
    RecordingSubscriber first = subscribe(OPERATOR, prunedStep, ALL);
    runUntil(() -> first.rows.size() > 256);
    if (usesBothReplayers) {
      RecordingSubscriber second = subscribe(OPERATOR, 1, ALL);
      runUntil(() -> !second.rows.isEmpty());
      second.client.unsubscribe();
    }
    first.client.unsubscribe();
    runUntil(() -> replica.getCounter(FeedAgents.CONNECTIONS_COUNTER) == 0);
    runCycles(20);
    runDuringArchiveAccess(() -> clock.advance(31_000_000_000L), this::assertReplaysLog);
  }

  @Test
  void stepsBeforeTheOldestSnapshotOfTheLogNeedNoArchive() {
    log.addRandomBlocks(30);
    applyLog();
    replica.directory.getLog().requestRoll();
    runCycles(20);
    log.addRandomBlocks(3);
    applyLog();
    long snapshotStep = log.getLastStep();
    // As under load, the snapshot's segment holds later blocks too.
    log.addRandomBlocks(300);
    replica.flushBlocks(log);
    openQueries(OPERATOR).requestSnapshot(0, snapshotStep);
    runUntil(() -> replica.feed.getApplier().getSnapshotPosition().lastStep() == snapshotStep);
    applyLog();
    openQueries(OPERATOR).pruneSegments(0, snapshotStep);
    while (replica.directory.getLog().isStepPruned(unprunedStep)) {
      unprunedStep++;
    }
    var accessCount = new AtomicInteger();
    replica.onArchiveAccess = accessCount::incrementAndGet;

    assertReplaysLog();

    assertThat(accessCount).as("archive accesses").hasValue(0);
  }

  @Test
  void pruneEndsEarlierInsteadOfReplayingFarFromASnapshot() {
    var boundarySteps = new ArrayList<Long>();
    for (int count = 0; count < 3; count++) {
      log.addRandomBlocks(30);
      applyLog();
      replica.directory.getLog().requestRoll();
      runCycles(20);
      boundarySteps.add(log.getLastStep());
    }
    Applier applier = replica.feed.getApplier();
    long maxReplaySteps = boundarySteps.get(1) - applier.getSnapshotPosition().lastStep();
    var writer =
        new BoundarySnapshotWriter(
            replica.directory, applier::createScratchFollower, maxReplaySteps);

    LogPosition boundary =
        writer.prepareBoundary(replica.directory.getLog().getSegments().getLast().base());

    assertThat(boundary.lastStep()).isEqualTo(boundarySteps.get(1));
    assertThat(replica.directory.getSnapshots().findNewestPrefix().position()).isEqualTo(boundary);
  }

  @Test
  void shutdownDoesNotWaitIndefinitelyForAPrune() throws InterruptedException {
    var accessStarted = new CompletableFuture<Boolean>();
    var accessReleased = new CompletableFuture<Boolean>();
    replica.onArchiveAccess =
        () -> {
          accessStarted.complete(true);
          accessReleased.join();
        };
    var pruneAgent =
        new Agent() {
          @Override
          public int doWork() {
            int segmentCount = replica.directory.getArchive().copySegments(Long.MAX_VALUE);
            accessStarted.completeExceptionally(new IllegalStateException("no archive access"));
            return segmentCount;
          }

          @Override
          public String roleName() {
            return "feed-archive";
          }
        };
    var threads = new AgentThreads();
    threads.start(pruneAgent, YieldingIdleStrategy.INSTANCE, CpuAffinity.UNPINNED);
    Thread closer = Thread.ofPlatform().unstarted(threads::close);
    try {
      accessStarted.join();
      closer.start();
      Thread.State state;
      do {
        state = closer.getState();
      } while (state == Thread.State.RUNNABLE || state == Thread.State.BLOCKED);
      assertThat(state).as("state of the closing thread").isNotEqualTo(Thread.State.WAITING);
    } finally {
      accessReleased.complete(true);
      threads.close();
      closer.join();
    }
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
