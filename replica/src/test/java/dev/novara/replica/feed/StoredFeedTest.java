package dev.novara.replica.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.novara.protocol.feed.FeedEvent;
import dev.novara.protocol.feed.FeedStep;
import dev.novara.replica.feed.GeneratedLog.Row;
import dev.novara.replica.storage.BlockLog;
import dev.novara.replica.storage.StoredLog;
import java.util.List;
import org.junit.jupiter.api.Test;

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
