package dev.novara.replica.feed;

import static dev.novara.protocol.feed.FeedFilter.ALL;
import static dev.novara.protocol.feed.FeedFilter.FINALITY_ONLY;
import static dev.novara.protocol.feed.FeedFilter.OWN_LANE;
import static dev.novara.protocol.net.Principal.OPERATOR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.client.feed.FeedException;
import dev.novara.protocol.ExpectedToFail;
import dev.novara.protocol.feed.ReplicaState;
import dev.novara.protocol.net.Principal;
import dev.novara.replica.storage.disk.DiskFailureException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FeedSubscriptionTest extends FeedFixture {
  @Test
  void deliversLiveStepsWithoutReplay() {
    RecordingSubscriber subscriber = subscribe(OPERATOR, 1, ALL);
    runCycles(20);
    for (int round = 0; round < 20; round++) {
      log.addRandomBlocks(1);
      if (round % 5 == 0) {
        log.startEpoch();
      }
      applyLog();
    }
    runUntilComplete(subscriber);
    assertThat(subscriber.rows).isEqualTo(log.rows);
    assertThat(subscriber.finalStep).isEqualTo(log.getLastStep());
    assertThat(subscriber.history)
        .isEqualTo(replicas.getFirst().directory.getLog().getEpochHistory());
    assertThat(replicas.getFirst().getCounter(FeedAgents.REPLAYS_COUNTER)).isZero();
  }

  @Test
  void deliversOnlyTheSelectedLanesAlsoFromTheNextReplica() {
    log.addRandomBlocks(20);
    applyLog();
    RecordingSubscriber subscriber = subscribe(Principal.ofGateway(0), 1, OWN_LANE);
    subscriber.client.selectLanes(0b101);
    runUntilComplete(subscriber);
    subscriber.client.leaveReplica();
    log.addRandomBlocks(20);
    applyLog();
    runUntilComplete(subscriber);
    assertThat(subscriber.rows)
        .isNotEmpty()
        .isEqualTo(log.getVisibleRows(firm -> firm % 3 != 1, 1, true));
  }

  @Test
  void deliversFromAnyPositionAndHidesOtherLanes() {
    log.addRandomBlocks(80);
    log.startEpoch();
    log.addSweep(600);
    log.addRandomBlocks(80);
    applyLog();
    var random = new Random(2);
    List<Runnable> checks = new ArrayList<>();
    for (int index = 0; index < 12; index++) {
      int lane = index % 3;
      boolean isOwnOnly = index % 2 == 0;
      long fromStep = index == 0 ? 1 : 1 + random.nextLong(log.getLastStep() + 500);
      var subscriber = subscribe(Principal.ofLane(lane), fromStep, isOwnOnly ? OWN_LANE : ALL);
      checks.add(
          () -> {
            runUntilComplete(subscriber);
            assertThat(subscriber.rows)
                .isNotEmpty()
                .isEqualTo(log.getLaneRows(lane, fromStep, isOwnOnly));
          });
    }
    runCycles(100);
    log.addRandomBlocks(30);
    finalizeLog();
    checks.forEach(Runnable::run);
  }

  @Test
  void deliversDeferredStepsWithoutReplay() {
    ScriptedReplica replica = restartWithRingCapacity(4096);
    // The rounds wrap the queue, and every fourth one overflows it.
    for (int round = 0; round < 24; round++) {
      log.addRandomBlocks(round % 4 == 3 ? 200 : 0);
      int firstRowIndex = log.rows.size();
      long fromStep = log.getLastStep() + 1;
      log.addSweep(100);
      while (log.rows.size() - firstRowIndex < 3000) {
        log.addRandomBlocks(1);
      }
      if (round % 3 == 0) {
        log.startEpoch();
        log.addRandomBlocks(1);
      }
      applyLog();
      checkAndEndSubscription(replica, fromStep);
    }
    assertThat(replica.getCounter(FeedAgents.REPLAYS_COUNTER)).isZero();
  }

  @Test
  void replaysABlockThatOverflowsTheDeferredQueue() {
    ScriptedReplica replica = replicas.getFirst();
    log.addSweep(3000);
    long sweepStep = log.getLastStep();
    log.addRestingOrders(1, 10);
    applyLog();
    checkAndEndSubscription(replica, sweepStep + 1);
    assertThat(replica.getCounter(FeedAgents.REPLAYS_COUNTER)).isZero();
    checkAndEndSubscription(replica, sweepStep);
    assertThat(replica.getCounter(FeedAgents.REPLAYS_COUNTER)).isPositive();
  }

  @Test
  void nearbySubscriptionsShareOneReplay() {
    log.addRandomBlocks(30);
    applyLog();
    List<RecordingSubscriber> subscribers = new ArrayList<>();
    for (int lane = 0; lane < 3; lane++) {
      subscribers.add(subscribe(Principal.ofLane(lane), 500 + lane, OWN_LANE));
    }
    subscribers.forEach(this::runUntilComplete);
    assertThat(replicas.getFirst().getCounter(FeedAgents.REPLAYS_COUNTER)).isEqualTo(1);
  }

  @Test
  void exposesNothingPastTheFinalBlock() {
    log.addRandomBlocks(5);
    applyLog();
    long finalStep = log.getLastStep();
    List<GeneratedLog.Row> finalRows = List.copyOf(log.rows);
    log.startEpoch();
    log.addRandomBlocks(5);
    replicas.forEach(replica -> replica.flushBlocks(log));
    RecordingSubscriber subscriber = subscribe(OPERATOR, 1, ALL);
    runUntil(() -> subscriber.progressStep >= finalStep);
    runCycles(200);
    assertThat(subscriber.rows).isEqualTo(finalRows);
    assertThat(subscriber.finalStep).isEqualTo(finalStep);
    assertThat(subscriber.history.entries()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void announcesNoStepOfAnEpochThatDamageHasCutOff(boolean areBlocksStillStored) {
    log.addRandomBlocks(5);
    applyLog();
    long firstEpochEnd = log.getLastStep();
    log.startEpoch();
    log.addRandomBlocks(5);
    for (ScriptedReplica replica : replicas) {
      if (areBlocksStillStored) {
        replica.flushBlocks(log);
      }
      replica.finalStep = log.getLastStep();
    }

    RecordingSubscriber subscriber = subscribe(OPERATOR, 1, ALL);
    runUntil(() -> subscriber.finalStep > 0);

    assertThat(subscriber.history.entries()).hasSize(1);
    assertThat(subscriber.finalStep).isEqualTo(firstEpochEnd);
  }

  @Test
  void exposesNothingBeforeTheReplicaHasCaughtUp() {
    log.addRandomBlocks(2);
    replicas.forEach(replica -> replica.state = ReplicaState.RESTARTED);
    applyLog();
    RecordingSubscriber subscriber = subscribe(OPERATOR, 1, ALL);
    runUntil(() -> subscriber.client.getFailureCount() > replicas.size());
    assertThat(subscriber.client.getLastFailure()).contains("has not caught up");
    assertThat(subscriber.rows).isEmpty();
    assertThat(subscriber.finalStep).isZero();
    replicas.get(3).state = ReplicaState.SYNCED;
    runUntilComplete(subscriber);
    assertThat(subscriber.rows).isEqualTo(log.rows);
  }

  @Test
  void continuesInsideALongOrderOnAnotherReplica() {
    log.addSweep(3000);
    log.addRandomBlocks(3);
    applyLog();
    RecordingSubscriber subscriber = subscribe(OPERATOR, 3001, ALL);
    runUntil(() -> subscriber.rows.size() > 500);
    replicas.get(0).stop();
    runUntil(() -> subscriber.rows.size() > 1500);
    replicas.get(1).isPaused = true;
    assertThat(subscriber.progressStep).isLessThan(3001);
    runUntilComplete(subscriber);
    assertThat(subscriber.rows).isEqualTo(log.getRows(3001));
  }

  @Test
  void leavesAReplicaThatIsCutOffFromTheSequencer() {
    log.addRandomBlocks(2);
    applyLog();
    RecordingSubscriber subscriber = subscribe(Principal.ofLane(0), 1, FINALITY_ONLY);
    runCycles(3000);
    assertThat(subscriber.client.getLastFailure()).isEmpty();
    replicas.get(0).hasSequencer = false;
    log.addRandomBlocks(2);
    replicas.get(1).finalizeBlocks(log);
    runUntil(() -> subscriber.finalStep == log.getLastStep());
    assertThat(subscriber.rows).isEmpty();
  }

  @Test
  void newSubscriberTakesNoStepFromAReplicaThatMissedARestore() {
    assertNoAbandonedStepIsDelivered();
  }

  @Test
  @ExpectedToFail(
      value = "that replica equals the only survivor of a venue that was not restored",
      failure = "last delivered step")
  void newSubscriberThatReachesOnlyAReplicaThatMissedARestoreTakesNoStep() {
    replicas.stream().skip(1).forEach(ScriptedReplica::stop);

    assertNoAbandonedStepIsDelivered();
  }

  private void assertNoAbandonedStepIsDelivered() {
    log.addRandomBlocks(2);
    applyLog();
    long restoredStep = log.getLastStep();
    log.addRandomBlocks(2);
    replicas.getFirst().finalizeBlocks(log);
    replicas.getFirst().hasSequencer = false;

    RecordingSubscriber subscriber = subscribe(OPERATOR, 1, ALL);
    runUntil(() -> subscriber.progressStep >= restoredStep);
    runCycles(100);

    assertThat(subscriber.progressStep).as("last delivered step").isEqualTo(restoredStep);
  }

  @Test
  void newSubscriberReadsFromReplicasWithoutASequencer() {
    log.addRandomBlocks(2);
    applyLog();
    replicas.forEach(replica -> replica.hasSequencer = false);

    RecordingSubscriber subscriber = subscribe(OPERATOR, 1, ALL);
    runUntilComplete(subscriber);

    assertThat(subscriber.client.getFailureCount()).isZero();
  }

  @Test
  void leavesAReplicaThatHearsTheSequencerButCannotFlush() {
    log.addRandomBlocks(2);
    applyLog();
    RecordingSubscriber subscriber = subscribe(OPERATOR, 1, ALL);
    runUntilComplete(subscriber);
    log.addRandomBlocks(2);
    replicas.get(1).finalizeBlocks(log);

    replicas.get(0).isLagging = true;

    runUntilComplete(subscriber);
    assertThat(subscriber.rows).isEqualTo(log.rows);
  }

  @Test
  void leavesAReplicaWhoseReplayMakesNoProgress() {
    log.addRandomBlocks(100);
    applyLog();
    replicas.get(0).isReplayBlocked = true;

    RecordingSubscriber subscriber = subscribe(OPERATOR, 1, ALL);

    runUntilComplete(subscriber);
    assertThat(subscriber.rows).isEqualTo(log.rows);
    assertThat(subscriber.client.getLastFailure())
        .isEqualTo("replica0: no records within the replay timeout");
  }

  @Test
  void stalledReaderHoldsUpNobodyAndLosesNothing() {
    replicas.stream().skip(1).forEach(ScriptedReplica::stop);
    RecordingSubscriber stalled = subscribe(OPERATOR, 1, ALL);
    RecordingSubscriber active = subscribe(Principal.ofLane(1), 1, OWN_LANE);
    runCycles(20);
    stalled.isPaused = true;
    // Over 10 MB of records, which fill the socket buffers and the send queue.
    log.addRandomBlocks(3000);
    applyLog();
    runUntilComplete(active);
    RecordingSubscriber late = subscribe(Principal.ofLane(2), 1, OWN_LANE);
    runUntilComplete(late);
    assertThat(late.rows).isEqualTo(log.getLaneRows(2, 1, true));
    assertThat(active.rows).isEqualTo(log.getLaneRows(1, 1, true));
    stalled.isPaused = false;
    runUntilComplete(stalled);
    assertThat(stalled.rows).isEqualTo(log.rows);
    assertThat(stalled.client.getLastFailure()).isEmpty();
  }

  @Test
  void callbackMayReplaceTheSubscription() {
    log.addRandomBlocks(10);
    applyLog();
    RecordingSubscriber subscriber = subscribe(OPERATOR, 1, ALL);
    subscriber.onRow =
        () -> {
          subscriber.onRow = () -> {};
          subscriber.rows.clear();
          subscriber.client.subscribe(200, ALL);
        };
    runUntilComplete(subscriber);
    assertThat(subscriber.rows).isEqualTo(log.getRows(200));
    subscriber.client.unsubscribe();
    runUntil(() -> replicas.getFirst().getCounter(FeedAgents.CONNECTIONS_COUNTER) == 0);
  }

  @Test
  void prunedStepsComeFromTheArchiveAfterARestart() {
    long firstPruneStep = addAndPruneBlocks();
    addAndPruneBlocks();
    for (ScriptedReplica replica : replicas) {
      replica.stop();
      replica.start();
    }
    log.addRandomBlocks(10);
    applyLog();
    for (long fromStep : new long[] {1, firstPruneStep - 5, firstPruneStep + 5}) {
      RecordingSubscriber subscriber = subscribe(OPERATOR, fromStep, ALL);
      runUntilComplete(subscriber);
      assertThat(subscriber.rows).isEqualTo(log.getRows(fromStep));
    }
  }

  @Test
  void stepsOfADeletedOrDamagedArchiveFileFailAndLaterOnesAreServed() {
    long fromStep = addAndPruneBlocks() - 100;
    addAndPruneBlocks();
    for (int index = 0; index < replicas.size(); index++) {
      var archive = replicas.get(index).disk.openArchive();
      String oldestName =
          archive.listFiles().stream()
              .filter(name -> name.endsWith(".segment"))
              .findFirst()
              .orElseThrow();
      if (index % 2 == 0) {
        archive.delete(oldestName);
      } else {
        archive.flipBit(oldestName, 300);
      }
    }
    RecordingSubscriber early = subscribe(OPERATOR, 1, ALL);
    assertThatThrownBy(() -> runUntilComplete(early))
        .isInstanceOf(FeedException.class)
        .hasMessageContainingAll("step 1", "pruned");
    RecordingSubscriber later = subscribe(OPERATOR, fromStep, ALL);
    runUntilComplete(later);
    assertThat(later.rows).isEqualTo(log.getRows(fromStep));
    assertThat(replicas).noneMatch(replica -> replica.directory.discardDamagedBlocks());
  }

  @Test
  void prunedStepsFailAlsoWhileOneReplicaIsDown() {
    addAndPruneBlocks();
    for (ScriptedReplica replica : replicas) {
      var archive = replica.disk.openArchive();
      archive.listFiles().forEach(archive::delete);
    }
    replicas.get(2).stop();
    RecordingSubscriber subscriber = subscribe(OPERATOR, 1, ALL);
    assertThatThrownBy(() -> runUntilComplete(subscriber))
        .hasMessageContainingAll("step 1", "pruned", "replica2: ")
        .isInstanceOfSatisfying(
            FeedException.class, exception -> assertThat(exception.isOutage()).isTrue());

    replicas.get(2).start();
    finalizeLog();
    RecordingSubscriber later = subscribe(OPERATOR, 1, ALL);
    assertThatThrownBy(() -> runUntilComplete(later))
        .isInstanceOfSatisfying(
            FeedException.class, exception -> assertThat(exception.isOutage()).isFalse());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5})
  void unreadableArchiveIsAnOutageAndNoLoss(int unreadableCount) {
    addAndPruneBlocks();
    for (ScriptedReplica replica : replicas.subList(0, unreadableCount)) {
      replica.onArchiveAccess =
          () -> {
            throw new DiskFailureException("cannot access the archive", new IOException());
          };
    }
    for (ScriptedReplica replica : replicas.subList(unreadableCount, replicas.size())) {
      replica.disk.listArchivedFiles().forEach(replica.disk.openArchive()::delete);
    }
    RecordingSubscriber early = subscribe(OPERATOR, 1, ALL);
    assertThatThrownBy(() -> runUntilComplete(early))
        .hasMessageContaining("cannot read its archive")
        .isInstanceOfSatisfying(
            FeedException.class, exception -> assertThat(exception.isOutage()).isTrue());
    assertThatThrownBy(() -> openQueries(OPERATOR).getCertificate(1, keys))
        .hasMessageContaining("cannot read its archive");

    replicas.forEach(replica -> replica.onArchiveAccess = () -> {});
    RecordingSubscriber later = subscribe(OPERATOR, 1, ALL);
    runUntilComplete(later);
    assertThat(later.rows).isEqualTo(log.rows);
  }

  @Test
  void prunedStepsGetCertificates() {
    long lastStep = addAndPruneBlocks();
    addAndPruneBlocks();
    for (long step : new long[] {1, lastStep / 2, lastStep}) {
      assertThat(openQueries(OPERATOR).getCertificate(step, keys).statement().step())
          .isEqualTo(step);
    }
  }

  @Test
  void pruneNamesItsFailureAndTheReplicaGoesOn() {
    log.addRandomBlocks(600);
    applyLog();
    ScriptedReplica replica = replicas.getFirst();
    replica.disk.setFull(true);
    assertThatThrownBy(() -> openQueries(OPERATOR).pruneSegments(0, Long.MAX_VALUE))
        .hasMessageContainingAll("replica0 archived 0 segments", "no space");
    replica.disk.setFull(false);
    assertThat(openQueries(OPERATOR).pruneSegments(0, Long.MAX_VALUE)).isPositive();
  }

  /** Returns the last step. */
  private long addAndPruneBlocks() {
    log.addRandomBlocks(600);
    applyLog();
    for (int index = 0; index < replicas.size(); index++) {
      assertThat(openQueries(OPERATOR).pruneSegments(index, Long.MAX_VALUE)).isPositive();
    }
    return log.getLastStep();
  }

  private ScriptedReplica restartWithRingCapacity(int capacity) {
    ScriptedReplica replica = replicas.getFirst();
    replica.stop();
    replica.settings =
        new FeedSettings(
            SNAPSHOT_INTERVAL_STEPS,
            60_000_000_000L,
            100_000,
            capacity,
            3,
            256,
            1,
            20_000_000,
            2_000_000);
    replica.start();
    return replica;
  }

  private void checkAndEndSubscription(ScriptedReplica replica, long fromStep) {
    RecordingSubscriber subscriber = subscribe(OPERATOR, fromStep, ALL);
    runUntilComplete(subscriber);
    assertThat(subscriber.rows).isEqualTo(log.getRows(fromStep));
    assertThat(subscriber.client.getLastFailure()).isEmpty();
    subscriber.client.unsubscribe();
    runUntil(() -> replica.getCounter(FeedAgents.CONNECTIONS_COUNTER) == 0);
  }
}
