package dev.novara.sequencer.round;

import dev.novara.book.OrderBook;

/**
 * The admission rule. Moving averages of a round's fixed time and of its time for each step tell
 * how many requests fit. The <i>window</i> is how long before a sweep a request may arrive without
 * being shed: what the bound leaves after a round for the recent demand. A sample can at most
 * double an average's input, and a round always reads a few requests, so a stall cannot close
 * admission.
 */
final class RoundPlanner {
  private static final int FRACTION_BITS = 8;
  private static final int RATE_BITS = 16;

  /** A sample's weight is 2 to the negative of this power. */
  private static final int WEIGHT_SHIFT = 4;

  /** In smaller rounds, fixed costs and cold caches outweigh the steps. */
  private static final int MIN_SAMPLE_STEPS = 6;

  /** Reading this many requests costs little more than reading one, and the clock then decides. */
  private static final int MIN_CAPACITY = 8;

  /** The notification's cache miss, which follows every commit. */
  private static final int NOTIFICATION_NANOS = Integer.getInteger("nn", 300), CAP = Integer.getInteger("cap", 7), POST = Integer.getInteger("post", 7);

  private final int visibilityNanos;
  private final int idleAgeNanos;
  private final int commitAgeNanos;

  /** A round varies by about this much. */
  private final int reserveNanos;

  private long fixedNanos = 900;
  private long stepCost = 20 << FRACTION_BITS;

  /** The reciprocal of the step cost, so that a round needs no division. */
  private long stepRate = (1L << (RATE_BITS + FRACTION_BITS)) / stepCost;

  private long windowNanos;

  RoundPlanner(RoundTiming timing) {
    visibilityNanos = Integer.getInteger("vis", timing.visibilityNanos());
    idleAgeNanos = timing.idleAgeNanos();
    commitAgeNanos = timing.commitAgeNanos();
    reserveNanos = commitAgeNanos / Integer.getInteger("res", 11);
    windowNanos = commitAgeNanos / 2;
  }

  long getWindowNanos() {
    return windowNanos;
  }

  /** Returns whether a cutoff of {@code ageNanos} should be moved before a round starts. */
  boolean isStalled(long ageNanos) {
    return ageNanos > windowNanos + 2L * reserveNanos;
  }

  /**
   * Returns how many requests to read in {@code availableNanos}. One that is left over is waste.
   */
  int getRequestCapacity(long availableNanos) {
    return Math.max(MIN_CAPACITY, getStepCapacity(availableNanos - fixedNanos) * CAP / 8);
  }

  /** Returns how many requests that are already read can be applied in {@code availableNanos}. */
  int getStepCapacity(long availableNanos) {
    long stepCount = (Math.max(availableNanos, 0) * stepRate) >> RATE_BITS;
    return (int) Math.min(stepCount, 2 * OrderBook.MAX_STEPS_PER_ROUND);
  }

  long predictRoundNanos(int stepCount) {
    return fixedNanos + predictApplyNanos(stepCount);
  }

  long predictApplyNanos(int stepCount) {
    return (stepCount * stepCost) >> FRACTION_BITS;
  }

  /**
   * Returns the cutoff of a round. It leaves open every request that the round's sweep can have
   * missed, unless the next sweep's window starts later. A step takes about as long after its
   * commit as before it.
   */
  long chooseCutoff(long sweepNanos, long commitNanos, int stepCount, boolean d) {
    long nextSweepNanos = d ? commitNanos + 100 : commitNanos + NOTIFICATION_NANOS + predictApplyNanos(stepCount) * POST / 8;
    long losslessNanos = Math.min(sweepNanos - visibilityNanos, commitNanos - idleAgeNanos);
    return Math.max(losslessNanos, nextSweepNanos - windowNanos);
  }

  /**
   * Records the time from a round's start to the end of its loads, and from there to its commit.
   *
   * @param demand how many requests it should have had the time for
   */
  void recordRound(long loadNanos, long applyNanos, int stepCount, int demand) {
    long spareNanos = commitAgeNanos - reserveNanos - predictRoundNanos(demand);
    windowNanos = Math.max(windowNanos + ((spareNanos - windowNanos) >> 3), commitAgeNanos / 4);
    fixedNanos = smoothCost(fixedNanos, loadNanos);
    if (stepCount >= MIN_SAMPLE_STEPS) {
      stepCost = smoothCost(stepCost, (applyNanos << FRACTION_BITS) / stepCount);
      stepRate = (1L << (RATE_BITS + FRACTION_BITS)) / stepCost;
    }
  }

  private static long smoothCost(long average, long sample) {
    long limitedSample = Math.max(Math.min(sample, 2 * average), 1 << FRACTION_BITS);
    return average + ((limitedSample - average) >> WEIGHT_SHIFT);
  }
}
