package dev.novara.sequencer.round;

import dev.novara.book.OrderBook;

/**
 * Three moving averages of the recent rounds: their fixed time, their time for each step, and their
 * demand. A sample can at most double an average's input, and a round always admits one request, so
 * a stall cannot close admission. The averages are fixed-point numbers, because Java's conversions
 * and comparisons of floats are slow.
 */
final class RoundPlanner {
  private static final int FRACTION_BITS = 8;
  private static final long ONE = 1 << FRACTION_BITS;

  /** A sample's weight is 2 to the negative of this power. */
  private static final int WEIGHT_SHIFT = 4;

  /** In smaller rounds, fixed costs and cold caches outweigh the steps. */
  private static final int MIN_SAMPLE_STEPS = 16;

  /** Demand varies, and a round that is too short loses more than a long one. */
  private static final long HEADROOM = 384;

  private long fixedCost = 700 * ONE;
  private long stepCost = 20 * ONE;
  private long demand;

  /** Returns how many requests can be read and applied in {@code availableNanos}, at least 1. */
  int getRequestCapacity(long availableNanos) {
    return Math.max(1, getStepCapacity(availableNanos - (fixedCost >> FRACTION_BITS)));
  }

  /** Returns how many requests that are already read can be applied in {@code availableNanos}. */
  int getStepCapacity(long availableNanos) {
    long stepCount = Math.max(availableNanos, 0) * ONE / stepCost;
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
    return (fixedCost + ((demand * stepCost * HEADROOM) >> (2 * FRACTION_BITS))) >> FRACTION_BITS;
  }

  /** Records how many requests a round should have had time for; 0 if it had time for all. */
  void recordDemand(int requestCount) {
    demand += (requestCount * ONE - demand) >> (WEIGHT_SHIFT - 1);
  }

  /** {@code wasLimited} is true if the round shed requests because of these averages. */
  void recordRound(long fixedNanos, long applyNanos, int stepCount, boolean wasLimited) {
    if (stepCount >= MIN_SAMPLE_STEPS || (wasLimited && stepCount > 0)) {
      fixedCost = smoothCost(fixedCost, fixedNanos * ONE);
      stepCost = smoothCost(stepCost, applyNanos * ONE / stepCount);
    }
  }

  private static long smoothCost(long average, long sample) {
    long limitedSample = Math.max(Math.min(sample, 2 * average), ONE);
    return average + ((limitedSample - average) >> WEIGHT_SHIFT);
  }
}
