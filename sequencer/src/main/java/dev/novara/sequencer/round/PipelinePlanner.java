package dev.novara.sequencer.round;

import dev.novara.protocol.lane.DecisionWord;

/**
 * Sizes and times the rounds of a {@link RoundPipeline} from measured costs. A round's cutoff is
 * chosen before the round is matched, because the next sweep needs it.
 */
final class PipelinePlanner {
  /** A request waits for a sweep, and then passes three stages. */
  private static final float PERIODS_PER_BOUND = 3.5f;

  /** From the last step to the commit: two transfers, the responses and the compare-and-set. */
  private static final int MIN_EGRESS_NANOS = 2000;

  /** How long before the round thread needs it a round should be read. */
  private static final int INGRESS_MARGIN_NANOS = 1000;

  /** Smaller rounds say little about the cost of a step, so none is limited to fewer requests. */
  private static final int MIN_SAMPLE_STEPS = 16;

  private static final float INITIAL_REQUEST_NANOS = 80;
  private static final float INITIAL_APPLY_NANOS = 40;
  private static final float DECAY_WEIGHT = 1f / 64;

  private final RoundTiming timing;
  private final int maxRoundSteps;
  private final int periodNanos;
  private final int egressNanos;

  private float readNanos = 2000;

  /** The round thread's time for a request, waits for the egress thread included. */
  private float requestNanos = INITIAL_REQUEST_NANOS;

  private float applyNanos = INITIAL_APPLY_NANOS;

  PipelinePlanner(RoundTiming timing, int maxRoundSteps) {
    this.timing = timing;
    this.maxRoundSteps = maxRoundSteps;
    periodNanos = (int) ((timing.commitAgeNanos() - timing.visibilityNanos()) / PERIODS_PER_BOUND);
    egressNanos = Math.max(MIN_EGRESS_NANOS, timing.commitAgeNanos() / 10);
  }

  int getRequestLimit() {
    return Math.min(Math.max((int) (periodNanos / requestNanos), MIN_SAMPLE_STEPS), maxRoundSteps);
  }

  /**
   * Returns how long the round thread needs for {@code requestCount} requests. It is at most a
   * period, or a slow phase would move the cutoff past the next sweep.
   */
  long predictMatchNanos(int requestCount) {
    return Math.min((long) (requestCount * requestNanos), periodNanos);
  }

  /** Returns when to sweep for a round that the round thread can start at {@code startNanos}. */
  long getSweepNanos(long startNanos) {
    return startNanos - (long) readNanos - INGRESS_MARGIN_NANOS;
  }

  /** Returns the commit time of a round whose last step is applied at {@code endNanos}. */
  long predictCommitNanos(long endNanos) {
    return endNanos + egressNanos;
  }

  /**
   * Returns the cutoff of a round that is matched by {@code endNanos}. It leaves time for a next
   * round of the same size, with half a period to spare.
   */
  long chooseCutoff(long previousCutoffNanos, long sweepNanos, long endNanos, int requestCount) {
    long nextRoundNanos = predictMatchNanos(requestCount) + periodNanos / 2;
    return Math.max(
        timing.chooseCutoff(sweepNanos, predictCommitNanos(endNanos), nextRoundNanos),
        previousCutoffNanos + requestCount + DecisionWord.TICK_NANOS);
  }

  /** Returns how many more steps can be committed in time after {@code cutoffNanos}. */
  int getStepCapacity(long cutoffNanos, long nowNanos) {
    long availableNanos = cutoffNanos + timing.commitAgeNanos() - predictCommitNanos(nowNanos);
    return (int) Math.clamp(availableNanos / applyNanos, 0, 2f * maxRoundSteps);
  }

  void recordRead(long measuredNanos) {
    readNanos = smoothCost(readNanos, (float) measuredNanos);
  }

  /**
   * Records a round of {@code requestCount} requests, of which {@code stepCount} were applied.
   *
   * @param waitNanos the time from the round's arrival until the previous round was settled
   */
  void recordMatch(int requestCount, int stepCount, long waitNanos, long matchNanos) {
    if (stepCount >= MIN_SAMPLE_STEPS) {
      applyNanos = smoothCost(applyNanos, (float) matchNanos / stepCount);
      requestNanos = smoothCost(requestNanos, (float) waitNanos / requestCount + applyNanos);
    } else {
      // An estimate that is too high could otherwise prevent the samples that correct it.
      applyNanos += (INITIAL_APPLY_NANOS - applyNanos) * DECAY_WEIGHT;
      requestNanos += (INITIAL_REQUEST_NANOS - requestNanos) * DECAY_WEIGHT;
    }
  }

  private static float smoothCost(float estimate, float sample) {
    return estimate + (Math.clamp(sample, 1, 2 * estimate) - estimate) / 16;
  }
}
