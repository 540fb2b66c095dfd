package dev.novara.sequencer.round;

/**
 * Finds the lanes of a <i>flood</i>: an overload that a few lanes cause, and beside which the
 * requests of all other lanes fit into rounds that shed nothing by time. Such rounds apply a third
 * less, so an overload on many lanes is not a flood. See journal/flood-fairness.md.
 */
final class FloodDetector {
  private final long[] receivedCounts;
  private final long[] intervalCounts;
  private long startNanos;

  FloodDetector(int laneCount) {
    receivedCounts = new long[laneCount];
    intervalCounts = new long[laneCount];
  }

  /** Takes the total of the lane's swept requests, once in each interval. */
  void recordLane(int lane, long receivedCount) {
    intervalCounts[lane] = receivedCount - receivedCounts[lane];
    receivedCounts[lane] = receivedCount;
  }

  /**
   * Ends an interval, and returns a bit for each lane that has flooded in it.
   *
   * @param losslessRate the steps in a nanosecond of rounds that shed nothing by time
   */
  long findFloodingLanes(long nowNanos, float losslessRate) {
    long capacity = (long) (losslessRate * (nowNanos - startNanos));
    startNanos = nowNanos;
    long lanes = 0;
    long totalCount = 0;
    long otherCount = 0;
    for (int lane = 0; lane < intervalCounts.length; lane++) {
      totalCount += intervalCounts[lane];
      if (intervalCounts[lane] > capacity / 2) {
        lanes |= 1L << lane;
      } else {
        otherCount += intervalCounts[lane];
      }
    }
    return totalCount > capacity * 3 / 2 && otherCount > 0 && otherCount <= capacity / 2
        ? lanes
        : 0;
  }
}
