package dev.novara.sequencer.round;

import dev.novara.book.OrderBook;

/**
 * Predicts a round's duration from measured ones: a cost for reading its requests, and a cost for
 * each step. A sample can at most double an estimate's input, and a round always admits one
 * request, so a stall cannot close admission.
 */
final class RoundCostModel {
  private static final float INITIAL_READ_NANOS = 700;
  private static final float INITIAL_STEP_NANOS = 30;
  private static final float SAMPLE_WEIGHT = 1f / 16;

  /** In smaller rounds, fixed costs and cold caches outweigh the steps. */
  private static final int MIN_SAMPLE_STEPS = 16;

  /**
   * Demand varies from round to round, and a round that is too short loses more than a long one.
   */
  private static final float HEADROOM = 1.5f;

  private static final float DEMAND_WEIGHT = 1f / 8;

  private float demand;
  private float readNanos = INITIAL_READ_NANOS;
  private float stepNanos = INITIAL_STEP_NANOS;
  private float stepsPerNano = 1 / INITIAL_STEP_NANOS;

  /** Returns how many requests can be read and applied in {@code availableNanos}, at least 1. */
  int getRequestCapacity(long availableNanos) {
    return Math.max(1, (int) ((availableNanos - readNanos) * stepsPerNano));
  }

  /** Returns how many requests that are already read can be applied in {@code availableNanos}. */
  int getStepCapacity(long availableNanos) {
    return (int) Math.min(availableNanos * stepsPerNano, OrderBook.MAX_STEPS_PER_ROUND * 2f);
  }

  long predictRoundNanos(int stepCount) {
    return (long) (readNanos + stepCount * stepNanos);
  }

  long predictApplyNanos(int stepCount) {
    return (long) (stepCount * stepNanos);
  }

  /** Returns the duration of a round that serves the recent demand. */
  long getDemandNanos() {
    return (long) (readNanos + demand * stepNanos * HEADROOM);
  }

  /** Records how many requests a round should have had time for; 0 if it had time for all. */
  void recordDemand(int requestCount) {
    demand += (requestCount - demand) * DEMAND_WEIGHT;
  }

  /** {@code wasLimited} is true if the round shed requests because of these estimates. */
  void recordRound(
      long measuredReadNanos, long measuredApplyNanos, int stepCount, boolean wasLimited) {
    if (stepCount >= MIN_SAMPLE_STEPS || (wasLimited && stepCount > 0)) {
      readNanos = smooth(readNanos, (float) measuredReadNanos);
      stepNanos = smooth(stepNanos, (float) measuredApplyNanos / stepCount);
      stepsPerNano = 1 / stepNanos;
    }
  }

  static float smooth(float estimate, float sample) {
    return estimate + (Math.clamp(sample, 1, 2 * estimate) - estimate) * SAMPLE_WEIGHT;
  }
}
