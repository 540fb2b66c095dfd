package dev.novara.sequencer.round;

/**
 * Finds the <i>quiet lanes</i>, whose requests get a round of their own instead of being shed by
 * time. Such a round costs about ten steps of other lanes, so only the lanes that together send at
 * most a hundredth of what is applied are quiet. In a <i>flood</i>, an overload that a few lanes
 * cause, all other lanes are. See journal/flood-fairness.md.
 */
final class QuietLaneDetector {
  private static final int STEPS_PER_QUIET_REQUEST = 100;

  private final long[] receivedCounts;
  private final long[] intervalCounts;
  private long startStep;
  private long quietLanes;
  private boolean isFlood;

  QuietLaneDetector(int laneCount) {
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
    // The rounds of a flood apply about a third less.
    long maxOtherCount = isFlood ? stepCount * 3 / 4 : stepCount / 2;
    long maxLaneCount = maxOtherCount / 2;
    long quietBudget = stepCount / STEPS_PER_QUIET_REQUEST;
    long totalCount = 0;
    long otherCount = 0;
    int candidateCount = 0;
    for (long count : intervalCounts) {
      totalCount += count;
      otherCount += count <= maxLaneCount ? count : 0;
      candidateCount += count > 0 && count <= quietBudget ? 1 : 0;
    }
    isFlood = totalCount > stepCount * 5 / 4 && otherCount > 0 && otherCount <= maxOtherCount;
    long maxCount = isFlood ? maxLaneCount : quietBudget / Math.max(candidateCount, 1);
    quietLanes = 0;
    for (int lane = 0; lane < intervalCounts.length; lane++) {
      quietLanes |= intervalCounts[lane] <= maxCount ? 1L << lane : 0;
    }
  }

  /** Returns a bit for each quiet lane. */
  long getQuietLanes() {
    return quietLanes;
  }

  boolean isFlood() {
    return isFlood;
  }
}
