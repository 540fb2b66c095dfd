package dev.novara.sequencer.round;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class LaneClassifierTest {
  private final LaneClassifier classifier = new LaneClassifier(7);
  private final long[] receivedCounts = new long[7];
  private long lastStep;

  @Test
  void floodLastsWhileItsShortRoundsApplyLess() {
    runInterval(100_000, 300_000, 20_000, 20_000, 5000);
    assertThat(classifier.getFloodingLanes()).isEqualTo(0b0001);

    runInterval(67_000, 300_000, 20_000, 20_000, 5000);
    assertThat(classifier.getFloodingLanes()).isEqualTo(0b0001);

    runInterval(67_000, 30_000, 20_000, 20_000, 5000);
    assertThat(classifier.getFloodingLanes()).isZero();
  }

  @Test
  void overloadWithoutAVictimIsNoFlood() {
    runInterval(100_000, 300_000, 300_000, 0, 0);

    assertThat(classifier.getFloodingLanes()).isZero();
  }

  @Test
  void quietLanesShareOneBudget() {
    runInterval(100_000, 150_000, 900, 0, 400, 24_000, 24_000, 24_000);

    assertThat(classifier.getQuietLanes()).isEqualTo(0b1100);
  }

  @Test
  void shortBurstLeavesNoLaneQuiet() {
    runInterval(40, 20, 20, 20, 20);

    assertThat(classifier.getQuietLanes()).isZero();
  }

  private void runInterval(long stepCount, long... requestCounts) {
    for (int lane = 0; lane < requestCounts.length; lane++) {
      receivedCounts[lane] += requestCounts[lane];
      classifier.recordLane(lane, receivedCounts[lane]);
    }
    lastStep += stepCount;
    classifier.endInterval(lastStep);
  }
}
