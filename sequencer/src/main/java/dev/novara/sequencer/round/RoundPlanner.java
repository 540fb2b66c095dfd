package dev.novara.sequencer.round;

import dev.novara.book.OrderBook;

/**
 * The admission rule. A round takes {@code loadNanos} until its slots are loaded, and then {@code
 * stepNanos} for each step and for {@link #fixedStepCount} more until its commit. A taker counts as
 * {@code takerCost} further steps. The <i>window</i> is the age of the cutoff at a sweep for which
 * the open requests just fit.
 *
 * <p>A <i>quiet round</i> follows one whose cutoff would shed a request of a quiet lane by time. It
 * sweeps only those lanes, and is so short that the round before it can leave their requests open.
 *
 * <p>A sample can at most double an average's input, and a round always applies a few requests, so
 * neither a stall nor a wrong estimate can close admission.
 */
final class RoundPlanner {
  /** The value of {@link #getOpenFraction} if every new request is open. */
  static final int FULL_FRACTION = 1 << LaneSweeper.FRACTION_BITS;

  // The range of fixedStepCount.
  private static final float MIN_FIXED_STEP_COUNT = 4;
  private static final float MAX_FIXED_STEP_COUNT = 16;

  private static final float MAX_TAKER_COST = 16;

  /** Without takers, the share would decay into subnormal numbers, whose arithmetic is slow. */
  private static final float MIN_TAKER_SHARE = 1f / 4096;

  private static final int MIN_STEP_CAPACITY = 4;

  private static final int MIN_LOSSLESS_CAPACITY = 12;

  /** The shortest lossless round plans to commit this much before the commit age. */
  private static final int LOSSLESS_RESERVE_NANOS = 400;

  /** A quiet round plans to commit this much before the commit age. */
  private static final int QUIET_RESERVE_NANOS = 500;

  /** Reading this many requests costs little more than reading one, and the clock then decides. */
  private static final int MIN_LIST_CAPACITY = 8;

  /** The reserve of an idle sequencer. It falls with the utilization, where it sheds requests. */
  private static final int MAX_RESERVE_NANOS = 1200;

  /** A cutoff this long before a sweep sheds almost nothing of clients that stamp last. */
  private static final int MIN_VISIBILITY_NANOS = 100;

  /** The next round gets this much more time if that only shortens the visibility. */
  private static final int VISIBILITY_RESERVE_NANOS = 600;

  /** The margin is steady if one round is lost for this many that are won. */
  private static final int WON_ROUNDS_PER_LOSS = 32;

  private static final int MAX_MARGIN_INCREMENTS = 16;

  /** A longer time between two rounds is a sleep or a stall, whatever the bound. */
  private static final int MAX_FINISH_NANOS = 8000;

  /** About this many listed requests of a long round have expired. */
  private static final int MAX_EXPIRED_COUNT = 12;

  /** The window is computed again after this many rounds, a power of two. */
  private static final int WINDOW_UPDATE_ROUNDS = 4;

  private final int visibilityNanos;
  private final int idleAgeNanos;
  private final int commitAgeNanos;
  private final int minReserveNanos;
  private final int minWindowNanos;
  private final int stallMarginNanos;
  private final int maxFinishNanos;
  private final float marginIncrementNanos;

  private float loadNanos = 700;
  private float stepNanos = 25;

  /** What a taker adds to the cost of a step, in units of one step. */
  private float takerCost;

  /** The mean fraction of the steps that are takers. */
  private float takerShare;

  /** The mean count of requests in one step of capacity, which is below 1 if some are takers. */
  private float requestsPerStep = 1;

  /** The mean cost of a round's batch and its compare-and-set, in units of one step. */
  private float meanSize = 40;

  /**
   * The fixed cost of a batch and its compare-and-set, in units of one step. A short batch skips
   * some passes, and its steps overlap fewer misses. With the value of long batches, a light load
   * would underestimate {@link #stepNanos}, and the first rounds of a burst would lose.
   */
  private float fixedStepCount = MAX_FIXED_STEP_COUNT;

  /** How much earlier than the commit age a round plans to commit. Lost rounds raise it. */
  private float marginNanos;

  /** The reciprocal of {@link #stepNanos}, so that a capacity needs no division. */
  private float stepsPerNano = 1 / stepNanos;

  /** The time from a round's last response to the next sweep. */
  private float finishNanos = 400;

  /** The same time if it includes the book's maintenance. */
  private float maintenanceFinishNanos = 400;

  private boolean hasMaintenance;

  // The demand: this many requests arrive in this time.
  private float openCount;
  private float openNanos = 1000;

  private long windowNanos;
  private int roundCount;
  private boolean isLossless;
  private boolean isQuietRound;

  /** The time from a quiet round's start to its commit. */
  private float quietNanos = 700;

  RoundPlanner(RoundTiming timing) {
    visibilityNanos = timing.visibilityNanos();
    idleAgeNanos = timing.idleAgeNanos();
    commitAgeNanos = timing.commitAgeNanos();
    minReserveNanos = commitAgeNanos / 12;
    minWindowNanos = commitAgeNanos / 7;
    stallMarginNanos = commitAgeNanos / 6;
    maxFinishNanos = Math.min(commitAgeNanos / 8 * 3, MAX_FINISH_NANOS);
    marginIncrementNanos = commitAgeNanos / 128f;
    windowNanos = commitAgeNanos / 2;
  }

  long getWindowNanos() {
    return isQuietRound ? getQuietWindowNanos() : windowNanos;
  }

  /** A lossless round is so short that the next still has time for every request that it missed. */
  void setLossless(boolean isEnabled) {
    isLossless = isEnabled;
  }

  /** Returns whether the present round, or between two rounds the next, is a quiet round. */
  boolean isQuietRound() {
    return isQuietRound;
  }

  void endQuietRound() {
    isQuietRound = false;
  }

  /** Sets whether the book's maintenance follows the present round, and delays the next sweep. */
  void setMaintenance(boolean isDue) {
    hasMaintenance = isDue;
  }

  /** Returns whether a cutoff of {@code ageNanos} should be moved before a round starts. */
  boolean isStalled(long ageNanos) {
    return ageNanos > getWindowNanos() + (isQuietRound ? QUIET_RESERVE_NANOS : stallMarginNanos);
  }

  /**
   * Returns which fraction of the requests since the previous sweep, {@code periodNanos} ago,
   * probably follow a cutoff of {@code ageNanos}.
   */
  int getOpenFraction(long ageNanos, long periodNanos) {
    if (periodNanos <= ageNanos || periodNanos > 2L * commitAgeNanos) {
      return FULL_FRACTION;
    }
    return Math.max(FULL_FRACTION / 16, (int) ((float) FULL_FRACTION * ageNanos / periodNanos));
  }

  /** Returns how many requests to read at a cutoff of {@code ageNanos}. Some will have expired. */
  int getListCapacity(long ageNanos) {
    int capacity = Math.round(getStepCapacity(ageNanos + (long) loadNanos) * requestsPerStep);
    int expiredCount = isLossless ? 0 : Math.min(capacity / 4, MAX_EXPIRED_COUNT);
    return Math.max(MIN_LIST_CAPACITY, capacity + expiredCount);
  }

  /** Returns how many further steps of the capacity a taker uses. */
  int getTakerCost() {
    return (int) (takerCost + 0.5f);
  }

  /** Returns how many passive steps can be committed in time at a cutoff of {@code ageNanos}. */
  int getStepCapacity(long ageNanos) {
    int count = (int) ((commitAgeNanos - marginNanos - ageNanos) * stepsPerNano - fixedStepCount);
    if (isQuietRound) {
      // The fixed cost and the margin are those of long rounds.
      count = (int) ((commitAgeNanos - ageNanos) * stepsPerNano);
    } else if (isLossless) {
      count = Math.min(count, getLosslessCapacity());
    }
    return Math.clamp(count, MIN_STEP_CAPACITY, 2 * OrderBook.MAX_STEPS_PER_ROUND);
  }

  /** Returns the time from the arrival of a round's slots to its commit. */
  long predictApplyNanos(int stepCount) {
    return (long) ((fixedStepCount + stepCount) * stepNanos);
  }

  /**
   * Returns the cutoff of a round. It leaves open every request that the round's sweep can have
   * missed, unless the next sweep's window starts later, or nearly as late.
   */
  long chooseCutoff(long sweepNanos, long respondedNanos) {
    long losslessNanos = Math.min(sweepNanos - visibilityNanos, respondedNanos - idleAgeNanos);
    long requiredNanos = respondedNanos + (long) predictFinishNanos() - windowNanos;
    long preferredNanos =
        Math.min(requiredNanos + VISIBILITY_RESERVE_NANOS, sweepNanos - MIN_VISIBILITY_NANOS);
    long cutoffNanos = Math.max(Math.max(losslessNanos, preferredNanos), requiredNanos);
    return isQuietRound ? Math.min(cutoffNanos, sweepNanos - MIN_VISIBILITY_NANOS) : cutoffNanos;
  }

  /** Makes the next round a quiet round, and returns the cutoff of the present one. */
  long planQuietRound(long sweepNanos, long respondedNanos) {
    isQuietRound = true;
    return Math.max(
        sweepNanos - MIN_VISIBILITY_NANOS,
        respondedNanos + (long) predictFinishNanos() - getQuietWindowNanos());
  }

  /** Records a quiet round's time from its start to its commit. */
  void recordQuietRound(long sampleNanos) {
    quietNanos = smoothCost(quietNanos, sampleNanos + 1f, 1f / 32);
  }

  /** Records a round's time from its start to the arrival of its slots, and then to its commit. */
  void recordCosts(
      long loadSampleNanos, long applySampleNanos, int stepCount, int takerCount, boolean isWon) {
    loadNanos = smoothCost(loadNanos, loadSampleNanos + 1f, 1f / 16);
    // The weight grows with the round, because only a large one can miss its deadline.
    float size = stepCount + takerCost * takerCount + fixedStepCount;
    updateTakerCost(Math.min(applySampleNanos * stepsPerNano - size, size), stepCount, takerCount);
    meanSize += (size - meanSize) / 32;
    stepNanos =
        smoothCost(stepNanos, (applySampleNanos + 1) / size + 1f / 16, size / (32 * meanSize));
    marginNanos += isWon ? -marginIncrementNanos / WON_ROUNDS_PER_LOSS : marginIncrementNanos;
    marginNanos = Math.clamp(marginNanos, 0, MAX_MARGIN_INCREMENTS * marginIncrementNanos);
    if ((++roundCount & (WINDOW_UPDATE_ROUNDS - 1)) == 0) {
      updateWindow();
    }
  }

  /** Records the time from a round's last response to the start of the next duty cycle. */
  void recordFinish(long sampleNanos) {
    float changeNanos = (Math.min(sampleNanos, maxFinishNanos) + 1 - predictFinishNanos()) / 32;
    if (hasMaintenance) {
      maintenanceFinishNanos += changeNanos;
    } else {
      finishNanos += changeNanos;
    }
  }

  /** Records that {@code count} requests arrived in {@code intervalNanos}. */
  void recordDemand(int count, long intervalNanos) {
    if (intervalNanos > 0) {
      openCount += (count + 1f / 16 - openCount) / 16;
      openNanos += (intervalNanos - openNanos) / 16;
    }
  }

  /** Adapts the window to the averages. */
  void updateWindow() {
    updateFixedStepCount();
    requestsPerStep = 1 / (1 + takerCost * takerShare);
    float utilization = openCount * stepNanos / (requestsPerStep * openNanos);
    int reserveNanos = Math.max(minReserveNanos, (int) (MAX_RESERVE_NANOS * (1 - utilization)));
    float spareNanos = commitAgeNanos - reserveNanos - loadNanos - fixedStepCount * stepNanos;
    float shortRoundNanos = loadNanos + predictApplyNanos(MIN_LOSSLESS_CAPACITY);
    float maxAgeNanos =
        isLossless
            ? commitAgeNanos - LOSSLESS_RESERVE_NANOS - shortRoundNanos
            : spareNanos / (1 + utilization);
    windowNanos = Math.max(minWindowNanos, (long) maxAgeNanos);
    stepsPerNano = 1 / stepNanos;
  }

  /** Divides the cost of a mean round anew, and leaves its sum unchanged. */
  private void updateFixedStepCount() {
    float meanStepCount = meanSize - fixedStepCount;
    fixedStepCount = Math.min(MIN_FIXED_STEP_COUNT + meanStepCount / 2, MAX_FIXED_STEP_COUNT);
    stepNanos *= meanSize / (meanStepCount + fixedStepCount);
    meanSize = meanStepCount + fixedStepCount;
  }

  /**
   * Takes one step of a normalized least-mean-squares filter. Only the takers beyond the usual
   * share count, because an error in a usual round is one of {@link #stepNanos}.
   */
  private void updateTakerCost(float errorSteps, int stepCount, int takerCount) {
    float excessCount = takerCount - takerShare * stepCount;
    takerShare += excessCount / (64 * (stepCount + meanSize));
    takerShare = Math.clamp(takerShare, MIN_TAKER_SHARE, 1);
    takerCost += errorSteps * excessCount / (128 * (4 + excessCount * excessCount));
    takerCost = Math.clamp(takerCost, 0, MAX_TAKER_COST);
  }

  private float predictFinishNanos() {
    return hasMaintenance ? maintenanceFinishNanos : finishNanos;
  }

  private long getQuietWindowNanos() {
    return Math.max(minWindowNanos, commitAgeNanos - QUIET_RESERVE_NANOS - (long) quietNanos);
  }

  private int getLosslessCapacity() {
    float roundNanos = (commitAgeNanos - minReserveNanos - visibilityNanos - finishNanos) / 2;
    int count = (int) ((roundNanos - loadNanos) * stepsPerNano - fixedStepCount);
    return Math.clamp(count, MIN_LOSSLESS_CAPACITY, OrderBook.MAX_STEPS_PER_ROUND);
  }

  private static float smoothCost(float average, float sample, float weight) {
    return average + ((sample < 2 * average ? sample : 2 * average) - average) * weight;
  }
}
