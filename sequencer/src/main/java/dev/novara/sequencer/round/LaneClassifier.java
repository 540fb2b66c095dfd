package dev.novara.sequencer.round;

/**
 * Decides from the lanes' counts of the last interval who pays for an overload. See
 * journal/flood-fairness.md.
 *
 * <p>A <i>flood</i> is an overload that a few lanes cause, and beside which the requests of all
 * other lanes fit into rounds that shed nothing by time. Such rounds apply a fifth to a third less,
 * so an overload on many lanes is not a flood.
 *
 * <p>In any other overload, the requests of <i>quiet lanes</i> get a round of their own instead of
 * being shed by time. It costs about five steps of other lanes, so these lanes together send at
 * most a hundredth of what is applied.
 */
final class LaneClassifier {
  private static final int STEPS_PER_QUIET_REQUEST = 100;

  /** An interval with fewer steps had at most short bursts, whose lanes it says little about. */
  private static final int MIN_OVERLOAD_STEPS = 10_000;

  private final long[] receivedCounts;
  private final long[] intervalCounts;
  private long startStep;
  private long floodingLanes;
  private long quietLanes;

  LaneClassifier(int laneCount) {
    receivedCounts = new long[laneCount];
    intervalCounts = new long[laneCount];
  }

  /** Takes the total of the lane's swept requests, once in each interval. */
  void recordLane(int lane, long receivedCount) {
    intervalCounts[lane] = receivedCount - receivedCounts[lane];
    receivedCounts[lane] = receivedCount;
  }

  /** Ends an interval, whose last step is {@code lastStep}. */
  void endInterval(long lastStep) {
    long stepCount = lastStep - startStep;
    startStep = lastStep;
    // The limit is relative to long rounds, so it is a larger share of a flood's short ones.
    long maxOtherCount = floodingLanes == 0 ? stepCount / 2 : stepCount * 3 / 4;
    long quietBudget = stepCount / STEPS_PER_QUIET_REQUEST;
    long totalCount = 0;
    long otherCount = 0;
    int candidateCount = 0;
    for (long count : intervalCounts) {
      totalCount += count;
      otherCount += count <= maxOtherCount / 2 ? count : 0;
      candidateCount += count > 0 && count <= quietBudget ? 1 : 0;
    }
    boolean isOverload = stepCount >= MIN_OVERLOAD_STEPS && totalCount > stepCount * 5 / 4;
    boolean isFlood = isOverload && otherCount > 0 && otherCount <= maxOtherCount;
    floodingLanes = isFlood ? findLanesAbove(maxOtherCount / 2) : 0;
    long allLanes = -1L >>> -intervalCounts.length;
    long maxQuietCount = quietBudget / Math.max(candidateCount, 1);
    quietLanes = isOverload && !isFlood ? allLanes & ~findLanesAbove(maxQuietCount) : 0;
  }

  /** Returns a bit for each lane that causes a flood, or 0 if there is no flood. */
  long getFloodingLanes() {
    return floodingLanes;
  }

  long getQuietLanes() {
    return quietLanes;
  }

  private long findLanesAbove(long maxCount) {
    long lanes = 0;
    for (int lane = 0; lane < intervalCounts.length; lane++) {
      lanes |= intervalCounts[lane] > maxCount ? 1L << lane : 0;
    }
    return lanes;
  }
}
