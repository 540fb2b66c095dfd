package dev.novara.sequencer.publish;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.lane.EventFiles;
import dev.novara.protocol.lane.EventSettings;
import dev.novara.protocol.lane.FinalityRecord;
import dev.novara.protocol.lane.SharedMemory;
import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class FinalityPublisherTest {
  private static final EpochHistory FIRST_EPOCH = EpochHistory.EMPTY.withEpoch(1, 1, 1);
  private static final EpochHistory HISTORY = FIRST_EPOCH.withEpoch(4, 8, 5).withEpoch(5, 12, 9);

  private final Arena arena = Arena.ofConfined();
  private final EventFiles files = EventFiles.allocate(arena, new EventSettings(1, 1, 8, 8));
  private final FinalityRecord record = files.getFinalityRecord(0);

  @AfterEach
  void freeMemory() {
    arena.close();
  }

  @Test
  void leavesATrueRecordAtEveryStore() {
    var checkingMemory =
        new SharedMemory() {
          @Override
          public void putLong(long address, long value) {
            super.putLong(address, value);
            assertRecordIsPrefixOfHistory();
          }

          @Override
          public void putLongRelease(long address, long value) {
            putLong(address, value);
          }
        };
    var publisher = new FinalityPublisher(files.withMemory(checkingMemory), 0);
    publisher.publish(5, FIRST_EPOCH);
    publisher.publish(20, HISTORY);
    assertThat(record.getEpochCount()).isEqualTo(3);
    assertThat(record.getFinalStep()).isEqualTo(20);
  }

  @Test
  void ignoresTheOlderPositionOfARestartedSequencer() {
    new FinalityPublisher(files, 0).publish(20, HISTORY);
    new FinalityPublisher(files, 0).publish(5, FIRST_EPOCH);
    assertThat(record.getEpochCount()).isEqualTo(3);
    assertThat(record.getFinalStep()).isEqualTo(20);
  }

  @Test
  void refusesAHistoryThatContradictsTheRecord() {
    new FinalityPublisher(files, 0).publish(20, HISTORY);
    assertThatThrownBy(
            () -> new FinalityPublisher(files, 0).publish(9, FIRST_EPOCH.withEpoch(3, 8, 5)))
        .hasMessageContaining("announced epoch 4 from step 8 as final");
    assertThatThrownBy(
            () -> new FinalityPublisher(files, 0).publish(30, HISTORY.withEpoch(6, 20, 11)))
        .hasMessageContaining("announced step 20 in an earlier epoch as final");
    EpochHistory restored = FIRST_EPOCH.withEntry(new EpochHistory.Entry(4, 8, 5, 77));
    assertThatThrownBy(() -> new FinalityPublisher(files, 0).publish(9, restored))
        .hasMessageContaining("the log has another epoch 4 from step 8");
  }

  @Test
  void refusesTheLaneDirectoryOfAnotherCluster() {
    new FinalityPublisher(files, 0).bindCluster(0xA);
    new FinalityPublisher(files, 0).bindCluster(0xA);
    assertThatThrownBy(() -> new FinalityPublisher(files, 0).bindCluster(0xB))
        .hasMessageContaining("belongs to cluster a, not to b");
  }

  @Test
  void theFinalityFileGrowsWithTheEpochs(@TempDir Path directory) {
    EventFiles.create(directory, new EventSettings(1, 2, 8, 8));
    try (EventFiles writer = EventFiles.open(directory, new long[0]);
        EventFiles earlyReader = EventFiles.openLane(directory, 0)) {
      EpochHistory history = EpochHistory.EMPTY;
      for (int epoch = 1; epoch <= 100; epoch++) {
        history = history.withEpoch(epoch, 10L * epoch, epoch);
        // Each publisher represents a restarted process, and seat 1 lags.
        new FinalityPublisher(writer, 0).publish(10L * epoch, history);
        new FinalityPublisher(writer, 1).publish(0, history.getPrefix(epoch / 2));
      }

      try (EventFiles lateReader = EventFiles.openLane(directory, 0)) {
        for (EventFiles reader : List.of(earlyReader, lateReader)) {
          for (int seat = 0; seat < 2; seat++) {
            FinalityRecord seatRecord = reader.getFinalityRecord(seat);
            assertThat(
                    LongStream.range(0, seatRecord.getEpochCount())
                        .map(index -> seatRecord.getFirstStep((int) index) / 10))
                .containsExactlyElementsOf(
                    LongStream.rangeClosed(1, 100 / (seat + 1)).boxed().toList());
          }
        }
      }
    }
  }

  private void assertRecordIsPrefixOfHistory() {
    int count = record.getEpochCount();
    for (int index = 0; index < count; index++) {
      assertThat(record.getEpoch(index)).isEqualTo(HISTORY.entries().get(index).epoch());
      assertThat(record.getFirstStep(index)).isEqualTo(HISTORY.entries().get(index).firstStep());
    }
    if (count < HISTORY.entries().size()) {
      assertThat(record.getFinalStep()).isLessThan(HISTORY.entries().get(count).firstStep());
    }
  }
}
