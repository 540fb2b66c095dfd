package dev.novara.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.block.BlockHash;
import dev.novara.protocol.block.LogPosition;
import dev.novara.replica.feed.SnapshotSource;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SnapshotRefresherTest {
  private static final long COST_STEPS = 100;

  private int requestCount;

  @ParameterizedTest
  @CsvSource({
    "0, 500, 550, true, 0",
    "0, 500, 601, true, 1",
    "400, 500, 601, false, 1",
    "550, 500, 601, false, 0",
    // The sequencer is ahead of a lagging applier.
    "5000, 500, 4000, false, 0"
  })
  void snapshotIsSentOrTakenOnlyIfItSavesMoreThanItsCost(
      long bookStep, long snapshotStep, long appliedStep, boolean isUseful, int expectedCount) {
    var refresher = new SnapshotRefresher(COST_STEPS, createSource(snapshotStep, appliedStep));

    refresher.refreshIfUseful(bookStep);

    assertThat(refresher.isSnapshotUseful(bookStep)).isEqualTo(isUseful);
    assertThat(requestCount).isEqualTo(expectedCount);
  }

  private SnapshotSource createSource(long snapshotStep, long appliedStep) {
    return new SnapshotSource() {
      @Override
      public void requestImmediateSnapshot() {
        requestCount++;
      }

      @Override
      public long getAppliedStep() {
        return appliedStep;
      }

      @Override
      public LogPosition getSnapshotPosition() {
        return new LogPosition(1, snapshotStep, 1, BlockHash.ZERO, 0);
      }
    };
  }
}
