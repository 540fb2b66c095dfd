package dev.novara.replica.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.novara.protocol.feed.FeedEvent;
import dev.novara.protocol.feed.FeedStep;
import dev.novara.replica.feed.GeneratedLog.Row;
import dev.novara.replica.storage.StoredLog;
import dev.novara.replica.storage.disk.Disk;
import dev.novara.replica.storage.disk.ForwardingDisk;
import dev.novara.replica.storage.log.BlockLog;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoredFeedTest extends FeedFixture {
  @Test
  void filesGiveTheRecordsOfTheFeedForAnyRange() {
    log.addRandomBlocks(70);
    log.startEpoch();
    log.addSweep(700);
    log.addRandomBlocks(70);
    applyLog();
    var storedLog = new StoredLog(replicas.getFirst().disk);

    assertThat(storedLog.findLastStep()).isEqualTo(log.getLastStep());
    for (long firstStep = 1; firstStep < log.getLastStep(); firstStep += 997) {
      long lastStep = Math.min(log.getLastStep(), firstStep + 1500);
      assertThat(readRows(storedLog, firstStep, lastStep))
          .isEqualTo(
              log.getRows(firstStep).stream().filter(row -> row.step() <= lastStep).toList());
    }
  }

  @Test
  void filesShowOnlyFinalStepsAsFinal() {
    ScriptedReplica replica = replicas.getFirst();
    log.addRandomBlocks(3);
    finalizeLog();
    long finalStep = log.getLastStep();
    log.addRandomBlocks(3);
    replica.flushBlocks(log);
    assertThat(new StoredLog(replica.disk).findFinalStep()).isEqualTo(finalStep);

    replica.stop();
    replica.start();
    BlockLog blockLog = replica.directory.getLog();
    blockLog.sealTail();
    assertThat(new StoredLog(replica.disk).findFinalStep()).isEqualTo(finalStep);

    assertThatIllegalArgumentException().isThrownBy(() -> blockLog.truncate(2));
    blockLog.truncate(blockLog.getFinalBlockIndex());
    replica.flushBlocks(log);
    assertThat(new StoredLog(replica.disk).findFinalStep()).isEqualTo(finalStep);

    finalizeLog();
    assertThat(blockLog.hasUnrecordedFinality()).isTrue();
    blockLog.sealTail();
    assertThat(blockLog.hasUnrecordedFinality()).isFalse();
    assertThat(new StoredLog(replica.disk).findFinalStep()).isEqualTo(log.getLastStep());
  }

  @Test
  void copyOfAnArchiveNeedsNoStartOfAnEpoch() {
    ScriptedReplica replica = replicas.getFirst();
    long firstStep = 0;
    List<String> earlierNames = List.of();
    for (int day = 0; day < 2; day++) {
      firstStep = log.getLastStep() + 1;
      earlierNames = replica.disk.listArchivedFiles();
      log.addRestingOrders(1, 3);
      applyLog();
      replica.feed.getApplier().requestSnapshot();
      runUntil(
          () -> replica.feed.getApplier().getSnapshotPosition().lastStep() == log.getLastStep());
      replica.directory.archiveSegments(Long.MAX_VALUE);
    }
    var archive = replica.disk.openArchive();
    earlierNames.forEach(archive::delete);

    assertThat(readRows(StoredLog.openWithArchive(archive), firstStep, log.getLastStep()))
        .isNotEmpty()
        .isEqualTo(log.getRows(firstStep));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void readerSurvivesAPruneOfItsFirstSnapshotAtAnyOperation(boolean isSnapshotAtLogStart) {
    ScriptedReplica replica = replicas.getFirst();
    long firstStep = appendStepsAndSnapshot(replica) + 1;
    replica.directory.archiveSegments(Long.MAX_VALUE);
    Disk archive = replica.disk.openArchive();
    archive.listFiles().forEach(archive::delete);
    if (!isSnapshotAtLogStart) {
      List<String> names = replica.disk.listFiles();
      firstStep = appendStepsAndSnapshot(replica) + 1;
      names.stream().filter(name -> name.endsWith(".snapshot")).forEach(replica.disk::delete);
    }
    long lastStep = appendStepsAndSnapshot(replica);
    replica.stop();
    var image = replica.disk.copyImage();
    var remainingCount = new AtomicInteger(-1);
    var source =
        new ForwardingDisk(replica.disk) {
          @Override
          public File open(String name, Mode mode) {
            pruneIfDue();
            return super.open(name, mode);
          }

          @Override
          public List<String> listFiles() {
            pruneIfDue();
            return super.listFiles();
          }

          private void pruneIfDue() {
            if (remainingCount.getAndDecrement() == 0) {
              assertThat(replica.directory.archiveSegments(Long.MAX_VALUE)).isPositive();
            }
          }
        };
    for (int operationCount = 0; remainingCount.get() < 0; operationCount++) {
      replica.disk.restoreImage(image);
      replica.start();
      remainingCount.set(operationCount);

      StoredLog storedLog = StoredLog.openWithArchive(source);

      assertThat(storedLog.findFirstReplayableStep()).hasValue(firstStep);
      assertThat(storedLog.findLossDefect()).isNull();
      assertThat(storedLog.recordsFinality()).isTrue();
      assertThat(storedLog.findFinalStep()).isEqualTo(lastStep);
      assertThat(readRows(storedLog, firstStep, lastStep)).isEqualTo(log.getRows(firstStep));
      replica.stop();
    }
  }

  /** Returns the snapshot's last step. */
  private long appendStepsAndSnapshot(ScriptedReplica replica) {
    log.addRestingOrders(1, 3);
    applyLog();
    replica.feed.getApplier().requestSnapshot();
    runUntil(() -> replica.feed.getApplier().getSnapshotPosition().lastStep() == log.getLastStep());
    return log.getLastStep();
  }

  private static List<Row> readRows(StoredLog storedLog, long firstStep, long lastStep) {
    var subscriber = new RecordingSubscriber();
    try (var feed = new StoredFeed(storedLog)) {
      feed.readRecords(
          firstStep,
          lastStep,
          feedRecord -> {
            switch (feedRecord) {
              case FeedStep step -> subscriber.onStep(step);
              case FeedEvent event -> subscriber.onEvent(event);
            }
            return true;
          },
          defect -> {
            throw new AssertionError(defect);
          });
    }
    return subscriber.rows;
  }
}
