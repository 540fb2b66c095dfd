package dev.novara.replica.feed;

import static dev.novara.replica.feed.Applier.APPLIED_STEP_COUNTER;
import static dev.novara.replica.feed.Applier.SNAPSHOT_STEP_COUNTER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.novara.protocol.feed.FeedFilter;
import dev.novara.protocol.net.Principal;
import dev.novara.replica.storage.ReplicaDirectory;
import dev.novara.replica.storage.log.LogPrefix;
import dev.novara.replica.storage.snapshot.SnapshotWriter;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ApplierTest extends FeedFixture {
  @Test
  void replicasTakeSnapshotsAtDifferentFinalSteps() {
    log.addRandomBlocks(100);
    applyLog();
    List<Long> steps =
        replicas.stream().map(replica -> replica.getCounter(SNAPSHOT_STEP_COUNTER)).toList();
    assertThat(steps)
        .doesNotHaveDuplicates()
        .isSubsetOf(log.blockLastSteps)
        .allMatch(step -> step > log.getLastStep() - SNAPSHOT_INTERVAL_STEPS);
  }

  @Test
  void snapshotByTimeOrOnRequestMakesEveryBlockPrunable() {
    ScriptedReplica replica = replicas.getFirst();
    List<Runnable> triggers =
        List.of(
            () -> clock.advance(replica.settings.snapshotIntervalNanos()),
            replica.feed.getApplier()::requestSnapshot);
    for (Runnable trigger : triggers) {
      log.addRestingOrders(1, 3);
      applyLog();
      assertThat(replica.getCounter(SNAPSHOT_STEP_COUNTER)).isLessThan(log.getLastStep());
      trigger.run();
      runUntil(() -> replica.getCounter(SNAPSHOT_STEP_COUNTER) == log.getLastStep());
      assertThat(replica.directory.archiveSegments(Long.MAX_VALUE)).isEqualTo(1);
      assertThat(replica.directory.getLog().getFirstBlockIndex()).isEqualTo(log.blocks.size() + 1);
    }
  }

  @Test
  void requestOnAnIdleVenueReplacesADamagedSnapshot() {
    ScriptedReplica replica = replicas.getFirst();
    log.addRestingOrders(1, 3);
    applyLog();
    for (int count = 0; count < 2; count++) {
      long blockIndex = openQueries(Principal.OPERATOR).requestSnapshot(0, 0);
      runUntil(() -> replica.feed.getApplier().getSnapshotPosition().blockIndex() >= blockIndex);
      assertThat(replica.directory.getSnapshots().findNewestPrefix().position().blockIndex())
          .isEqualTo(blockIndex);
      replica.disk.flipBit("%019d.snapshot".formatted(blockIndex), 8 * 100);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void bookIsRebuiltIfALaterIncarnationReplacesItsSteps(int newBlockCount) {
    ScriptedReplica replica = replicas.getFirst();
    Applier applier = replica.feed.getApplier();
    for (int count = 0; count < 5; count++) {
      log.addRestingOrders(1, 3);
    }
    applyLog();
    replica.directory.restartLogAfter(LogPrefix.EMPTY);
    runCycles(5);
    assertThat(applier.isFollowing()).as("a repair keeps the book").isTrue();

    try (var keptLog = new GeneratedLog(1)) {
      keptLog.addRestingOrders(1, 3);
      keptLog.startIncarnation();
      for (int count = 0; count < newBlockCount; count++) {
        keptLog.addRestingOrders(2, 1);
      }
      replica.finalizeBlocks(keptLog);

      assertThat(applier.isFollowing()).as("serves the abandoned steps").isFalse();
      runUntil(() -> applier.isFollowing() && applier.getAppliedStep() == keptLog.getLastStep());
      RecordingSubscriber subscriber = subscribe(Principal.OPERATOR, 1, FeedFilter.ALL);
      runUntil(() -> subscriber.progressStep == keptLog.getLastStep());
      assertThat(subscriber.rows).isEqualTo(keptLog.getRows(1));
    }
  }

  @Test
  void requestWithAReplicaKeyMakesItVerifyAnOlderSnapshot() {
    ScriptedReplica replica = replicas.getFirst();
    for (int count = 0; count < 2; count++) {
      log.addRestingOrders(1, 3);
      applyLog();
      long blockIndex = openQueries(Principal.OPERATOR).requestSnapshot(0, 0);
      runUntil(() -> replica.feed.getApplier().getSnapshotPosition().blockIndex() == blockIndex);
    }
    List<Long> blockIndexes = replica.directory.getSnapshots().listSnapshots();
    replica.disk.flipBit("%019d.snapshot".formatted(blockIndexes.get(1)), 8 * 200);

    openQueries(Principal.ofReplica(0)).requestSnapshot(0, 0);

    assertThat(replica.directory.verifyNextSnapshot()).isTrue();
    assertThat(replica.directory.getSnapshots().listSnapshots())
        .containsExactly(blockIndexes.getFirst());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newestSnapshotThatAReadFindsDamagedIsWrittenAgain(boolean isPruned) {
    ScriptedReplica replica = replicas.getFirst();
    ReplicaDirectory directory = replica.directory;
    log.addRestingOrders(1, 3);
    applyLog();
    long blockIndex = openQueries(Principal.OPERATOR).requestSnapshot(0, 0);
    runUntil(() -> replica.feed.getApplier().getSnapshotPosition().blockIndex() == blockIndex);
    if (isPruned) {
      assertThat(directory.archiveSegments(blockIndex)).isPositive();
    }
    replica.disk.flipBit("%019d.snapshot".formatted(blockIndex), 8 * 200);
    assertThat(directory.getSnapshots().findNewestPrefix()).isEqualTo(LogPrefix.EMPTY);

    assertThat(directory.verifyNextSnapshot()).isTrue();

    assertThat(directory.getDamagedBlockIndex()).isEqualTo(isPruned ? blockIndex : 0);
    runCycles(1);
    runUntil(() -> replica.feed.getApplier().getSnapshotPosition().blockIndex() == blockIndex);
    assertThat(directory.getSnapshots().findNewestPrefix().position().blockIndex())
        .isEqualTo(blockIndex);
    assertThat(directory.verifyNextSnapshot()).isFalse();
    assertThat(directory.getDamagedBlockIndex()).isZero();
  }

  @Test
  void restartsFromTheNewestIntactSnapshot() {
    ScriptedReplica replica = replicas.getFirst();
    for (int round = 0; round < 4; round++) {
      log.addRandomBlocks(100);
      applyLog();
      long snapshotStep = replica.getCounter(SNAPSHOT_STEP_COUNTER);
      replica.stop();
      replica.disk.losePower();
      boolean isDamaged = round % 2 == 1;
      if (isDamaged) {
        String name =
            replica.disk.listFiles().stream()
                .filter(file -> file.contains("snapshot"))
                .toList()
                .getLast();
        replica.disk.flipBit(name, 8 * 200);
      }
      replica.start();
      runCycles(5);
      assertThat(replica.getCounter(APPLIED_STEP_COUNTER))
          .isPositive()
          .matches(step -> isDamaged ? step < snapshotStep : step == snapshotStep);
      applyLog();
      assertBookIsCorrect(replica);
    }
  }

  @Test
  void fullDiskSkipsASnapshotAndKeepsApplying() {
    ScriptedReplica replica = replicas.getFirst();
    log.addRandomBlocks(60);
    finalizeLog();
    replica.disk.setFull(true);
    runUntil(() -> replica.getCounter(APPLIED_STEP_COUNTER) == log.getLastStep());
    assertThat(replica.getCounter(SNAPSHOT_STEP_COUNTER)).isZero();
    replica.disk.setFull(false);
    log.addRandomBlocks(60);
    applyLog();
    assertThat(replica.getCounter(SNAPSHOT_STEP_COUNTER)).isPositive();
    assertBookIsCorrect(replica);
  }

  @Test
  void blockedSnapshotFlushDelaysNoBlockOrRecord() {
    ScriptedReplica replica = replicas.getFirst();
    log.addRandomBlocks(3);
    applyLog();
    long snapshotStep = log.getLastStep();
    long snapshotStateHash = log.book.computeStateHash();
    RecordingSubscriber subscriber = subscribe(Principal.OPERATOR, 1, FeedFilter.ALL);
    replica.onSnapshotFlush =
        () -> {
          replica.onSnapshotFlush = () -> {};
          log.addRandomBlocks(3);
          applyLog();
          runUntilComplete(subscriber);
          assertThat(replica.getCounter(SNAPSHOT_STEP_COUNTER)).isZero();
        };

    replica.feed.getApplier().requestSnapshot();
    runUntil(() -> replica.getCounter(SNAPSHOT_STEP_COUNTER) == snapshotStep);

    assertThat(log.getLastStep()).isGreaterThan(snapshotStep);
    assertThat(subscriber.rows).isEqualTo(log.rows);
    try (BookFollower follower = replica.feed.getApplier().createScratchFollower()) {
      assertThat(follower.restoreBook(Long.MAX_VALUE)).isTrue();
      assertThat(follower.getBook().computeStateHash()).isEqualTo(snapshotStateHash);
    }
  }

  @Test
  void snapshotInProgressDoesNotReplaceThePositionOfAPeerSnapshot() {
    ScriptedReplica replica = replicas.getFirst();
    log.addRandomBlocks(3);
    applyLog();
    replica.onSnapshotFlush =
        () -> {
          replica.onSnapshotFlush = () -> {};
          assertThatCode(() -> installPeerSnapshot(replica)).doesNotThrowAnyException();
          runCycles(20);
        };

    replica.feed.getApplier().requestSnapshot();
    runUntil(() -> log.blocks.size() > 3);
    applyLog();

    assertThat(replica.getCounter(SNAPSHOT_STEP_COUNTER)).isEqualTo(log.getLastStep());
    assertThat(replica.disk.listFiles()).noneMatch(name -> name.endsWith(".partial"));
    assertBookIsCorrect(replica);
  }

  @Test
  void reloadsAfterAPeerSnapshotReplacesTheLog() throws IOException {
    ScriptedReplica replica = replicas.getFirst();
    log.addRandomBlocks(3);
    applyLog();
    RecordingSubscriber subscriber = subscribe(Principal.OPERATOR, 1, FeedFilter.ALL);
    runUntilComplete(subscriber);
    installPeerSnapshot(replica);
    log.addRandomBlocks(1);
    applyLog();
    assertBookIsCorrect(replica);
    runUntilComplete(subscriber);
    assertThat(subscriber.rows).isEqualTo(log.rows);
  }

  @Test
  void resumesAfterADamagedBlockIsRepaired() {
    ScriptedReplica replica = replicas.getFirst();
    log.addRandomBlocks(600);
    finalizeLog();
    runCycles(5);
    String name =
        replica.disk.listFiles().stream().filter(file -> file.endsWith(".segment")).toList().get(1);
    replica.disk.flipBit(name, 8 * 10_000);
    runUntil(() -> replica.directory.getDamagedBlockIndex() > 0);
    replica.directory.permitRepair();
    assertThat(replica.directory.discardDamagedBlocks()).isTrue();
    runCycles(100);
    assertThat(replica.getCounter(APPLIED_STEP_COUNTER)).isLessThan(log.getLastStep());
    applyLog();
    assertBookIsCorrect(replica);
  }

  private void installPeerSnapshot(ScriptedReplica replica) throws IOException {
    replica.isPaused = true;
    log.addRandomBlocks(20);
    applyLog();
    var peerLog = replicas.get(1).directory.getLog();
    var prefix = new LogPrefix(peerLog.getFlushedPosition(), peerLog.getEpochHistory());
    try (SnapshotWriter writer = replica.directory.getSnapshots().beginSnapshot(prefix)) {
      log.book.writeSnapshot(writer);
      runUntil(writer::writeNextChunk);
    }
    replica.directory.restartLogAfter(prefix);
    replica.isPaused = false;
  }

  private void assertBookIsCorrect(ScriptedReplica replica) {
    assertThat(replica.feed.getApplier().getBook().computeStateHash())
        .isEqualTo(log.book.computeStateHash());
  }
}
