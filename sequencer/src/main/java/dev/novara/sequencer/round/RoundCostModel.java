package dev.novara.sequencer.round;

import dev.novara.book.OrderBook;

/**
 * Predicts a round's duration from measured ones: a cost for reading its requests, and a cost for
 * each step. A sample can at most double an estimate's input, and a round always admits one
 * request, so a stall cannot close admission. Estimates are fixed-point numbers, because Java's
 * conversions and comparisons of floats are slow.
 */
final class RoundCostModel {
  private static final int FRACTION_BITS = 8;
  private static final long ONE = 1 << FRACTION_BITS;

  /** A sample's weight is 2 to the negative of this power. */
  private static final int COST_WEIGHT_SHIFT = 4;

  private static final int DEMAND_WEIGHT_SHIFT = 3;

  /** In smaller rounds, fixed costs and cold caches outweigh the steps. */
  private static final int MIN_SAMPLE_STEPS = 16;

  /**
   * Demand varies from round to round, and a round that is too short loses more than a long one.
   */
  private static final long HEADROOM = ONE * 3 / 2;

  private long demand;
  private long readCost = 700 * ONE;
  private long stepCost = 30 * ONE;

  /** Returns how many requests can be read and applied in {@code availableNanos}, at least 1. */
  int getRequestCapacity(long availableNanos) {
    return Math.max(1, getStepCapacity(availableNanos - (readCost >> FRACTION_BITS)));
  }

  /** Returns how many requests that are already read can be applied in {@code availableNanos}. */
  int getStepCapacity(long availableNanos) {
    long stepCount = Math.max(availableNanos, 0) * ONE / stepCost;
    return (int) Math.min(stepCount, 2 * OrderBook.MAX_STEPS_PER_ROUND);
  }

  long predictRoundNanos(int stepCount) {
    return (readCost + stepCount * stepCost) >> FRACTION_BITS;
  }

  long predictApplyNanos(int stepCount) {
    return (stepCount * stepCost) >> FRACTION_BITS;
  }

  /** Returns the duration of a round that serves the recent demand. */
  long getDemandNanos() {
    return (readCost + ((demand * stepCost * HEADROOM) >> (2 * FRACTION_BITS))) >> FRACTION_BITS;
  }

  /** Records how many requests a round should have had time for; 0 if it had time for all. */
  void recordDemand(int requestCount) {
    demand += (requestCount * ONE - demand) >> DEMAND_WEIGHT_SHIFT;
  }

  /** {@code wasLimited} is true if the round shed requests because of these estimates. */
  void recordRound(long readNanos, long applyNanos, int stepCount, boolean wasLimited) {
    if (stepCount >= MIN_SAMPLE_STEPS || (wasLimited && stepCount > 0)) {
      readCost = smoothCost(readCost, readNanos * ONE);
      stepCost = smoothCost(stepCost, applyNanos * ONE / stepCount);
    }
  }

  private static long smoothCost(long estimate, long sample) {
    long limitedSample = Math.max(Math.min(sample, 2 * estimate), ONE);
    return estimate + ((limitedSample - estimate) >> COST_WEIGHT_SHIFT);
  }
}
