package dev.novara.sequencer.round;

import dev.novara.book.OrderBook;

/**
 * Moving averages of the recent rounds: the time between two, the fixed time of one, its time for
 * each step, and its demand. A sample can at most double an average's input, and a round always
 * reads a few requests, so a stall cannot close admission. The averages are fixed-point numbers,
 * because Java's conversions and comparisons of floats are slow.
 */
final class RoundPlanner {
  private static final int FRACTION_BITS = 8;
  private static final long ONE = 1 << FRACTION_BITS;

  private static final int RATE_BITS = 24;
  private static final long RATE_ONE = 1 << RATE_BITS;

  /** One round of this many is a sample of the costs. */
  private static final int ROUNDS_PER_SAMPLE = 4;

  /** A sample's weight is 2 to the negative of this power. */
  private static final int WEIGHT_SHIFT = 3;

  /** In smaller rounds, fixed costs and cold caches outweigh the steps. */
  private static final int MIN_SAMPLE_STEPS = 8;

  /** Reading this many requests costs little more than reading one, and the clock then decides. */
  private static final int MIN_CAPACITY = 8;

  /** Demand varies, and a round that is too short loses more than a long one. */
  private static final long HEADROOM = ONE * 3 / 2;

  private long fixedCost = 700 * ONE;

  private long stepCost = 20 * ONE;

  /** The reciprocal of the step cost, so that a round needs no division. */
  private long stepRate = RATE_ONE * ONE / stepCost;

  private long gapCost;
  private int roundCount;
  private long demand;

  /** Returns how many requests can be read and applied in {@code availableNanos}. */
  int getRequestCapacity(long availableNanos) {
    return Math.max(MIN_CAPACITY, getStepCapacity(availableNanos - (fixedCost >> FRACTION_BITS)));
  }

  /** Returns how many requests that are already read can be applied in {@code availableNanos}. */
  int getStepCapacity(long availableNanos) {
    long stepCount = (Math.max(availableNanos, 0) * stepRate) >> RATE_BITS;
    return (int) Math.min(stepCount, OrderBook.MAX_STEPS_PER_ROUND);
  }

  long predictRoundNanos(int stepCount) {
    return (fixedCost + stepCount * stepCost) >> FRACTION_BITS;
  }

  long predictApplyNanos(int stepCount) {
    return (stepCount * stepCost) >> FRACTION_BITS;
  }

  /** Returns the duration of a round that serves the recent demand. */
  long getDemandNanos() {
    return (gapCost + fixedCost + ((demand * stepCost * HEADROOM) >> (2 * FRACTION_BITS)))
        >> FRACTION_BITS;
  }

  /** Records how many requests a round should have had time for; 0 if it had time for all. */
  void recordDemand(int requestCount) {
    demand += (requestCount * ONE - demand) >> WEIGHT_SHIFT;
  }

  /** Returns whether to call {@link #recordRound} for the round that has just ended. */
  boolean isSample() {
    return roundCount++ % ROUNDS_PER_SAMPLE == 0;
  }

  /**
   * Records the time from the previous commit to the start, to the reads' end, and to the commit.
   */
  void recordRound(long gapNanos, long fixedNanos, long applyNanos, int stepCount, boolean wasCut) {
    gapCost +=
        (Math.min(gapNanos * ONE, fixedCost + stepCount * stepCost) - gapCost) >> WEIGHT_SHIFT;
    fixedCost = smoothCost(fixedCost, fixedNanos * ONE);
    if (stepCount >= MIN_SAMPLE_STEPS || (wasCut && stepCount > 0)) {
      stepCost = smoothCost(stepCost, applyNanos * ONE / stepCount);
      stepRate = RATE_ONE * ONE / stepCost;
    }
  }

  private static long smoothCost(long average, long sample) {
    long limitedSample = Math.max(Math.min(sample, 2 * average), ONE);
    return average + ((limitedSample - average) >> WEIGHT_SHIFT);
  }
}
