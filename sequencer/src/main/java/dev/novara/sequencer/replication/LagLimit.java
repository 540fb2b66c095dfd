package dev.novara.sequencer.replication;

/**
 * Slows admission for one follower of the log, a standby or a replica's applier, whose lag exceeds
 * a maximum. Admission is then paced at a share of the follower's rate, but never below a minimum
 * rate. See journal/standby-lag.md.
 */
final class LagLimit {
  // The shares of the follower's rate at no lag, at the maximum lag, and from four times that.
  private static final double MAX_RATE_SHARE = 1.25;
  private static final double LIMIT_RATE_SHARE = 0.875;
  private static final double MIN_RATE_SHARE = 0.5;

  /** The longest interval between two advances that is not a stop, in finality bounds. */
  private static final int MAX_INTERVAL_BOUNDS = 25;

  /** A long interval is forgotten in this many times its length. */
  private static final int INTERVAL_DECAY_FACTOR = 16;

  private final long boundNanos;
  private long appliedStep;
  private long progressNanos;
  private long updateNanos;

  /** The longest recent interval between two advances of a follower that had steps to apply. */
  private long longestIntervalNanos;

  private double stepsPerNano;
  private double stepLimit = Double.POSITIVE_INFINITY;

  LagLimit(long finalityBoundNanos) {
    boundNanos = finalityBoundNanos;
  }

  /** The limits of a follower, and the positions of the log. */
  static final class Inputs {
    static final double UNLIMITED = 1e6;

    long maxLagSteps;
    double minStepsPerNano;

    /** The rate while the follower has stopped. */
    double stoppedStepsPerNano = UNLIMITED;

    long finalStep;
    long sealedStep;
    long nowNanos;

    void setPositions(long finalStep, long sealedStep, long nowNanos) {
      this.finalStep = finalStep;
      this.sealedStep = sealedStep;
      this.nowNanos = nowNanos;
    }
  }

  /**
   * Returns the last step that may be admitted, or {@link Long#MAX_VALUE}.
   *
   * @param excludedSteps the final steps that do not count as lag
   */
  long computeStepLimit(long followerStep, long excludedSteps, Inputs inputs) {
    long elapsedNanos = Math.max(0, inputs.nowNanos - updateNanos);
    long lagSteps = inputs.finalStep - excludedSteps - followerStep;
    updateNanos = inputs.nowNanos;
    if (followerStep > appliedStep && appliedStep > 0) {
      recordProgress(followerStep - appliedStep, inputs.nowNanos - progressNanos);
    }
    if (followerStep > appliedStep || lagSteps <= 0) {
      progressNanos = inputs.nowNanos;
    }
    appliedStep = followerStep;
    double maxStep = inputs.sealedStep + inputs.maxLagSteps / 2.0;
    double pacedStep =
        Math.max(stepLimit, (double) inputs.sealedStep)
            + elapsedNanos * computeRate(lagSteps, inputs);
    // Pacing ends only once its credit is unused, because each unlimited interval overshoots.
    boolean isPaced =
        lagSteps > inputs.maxLagSteps
            || (pacedStep < maxStep && excludedSteps <= inputs.maxLagSteps);
    // The burst covers the steps that are admitted and not sealed.
    stepLimit =
        isPaced && followerStep > 0 ? Math.min(pacedStep, maxStep) : Double.POSITIVE_INFINITY;
    boolean isUnlimited = isStopped(inputs) && inputs.stoppedStepsPerNano == Inputs.UNLIMITED;
    return isUnlimited ? Long.MAX_VALUE : (long) stepLimit;
  }

  /** Returns the steps to admit in each nanosecond. */
  private double computeRate(long lagSteps, Inputs inputs) {
    double lagShare = lagSteps / (double) inputs.maxLagSteps;
    double rateShare =
        lagShare < 1
            ? MAX_RATE_SHARE - (MAX_RATE_SHARE - LIMIT_RATE_SHARE) * lagShare
            : Math.max(MIN_RATE_SHARE, 1 - (1 - LIMIT_RATE_SHARE) * lagShare);
    return Math.max(
        inputs.minStepsPerNano,
        isStopped(inputs) ? inputs.stoppedStepsPerNano : rateShare * stepsPerNano);
  }

  private boolean isStopped(Inputs inputs) {
    return inputs.nowNanos - progressNanos > getStopNanos();
  }

  private void recordProgress(long stepCount, long intervalNanos) {
    // A single pause, as for a snapshot, says nothing about the rate after it.
    if (intervalNanos <= getStopNanos()) {
      stepsPerNano = (stepsPerNano * boundNanos + stepCount) / (boundNanos + intervalNanos);
    }
    longestIntervalNanos =
        Math.max(
            Math.min(intervalNanos, MAX_INTERVAL_BOUNDS * boundNanos / 2),
            longestIntervalNanos - intervalNanos / INTERVAL_DECAY_FACTOR);
  }

  /** Returns the time without an advance after which the follower counts as stopped. */
  private long getStopNanos() {
    return Math.max(boundNanos / 2, 2 * longestIntervalNanos);
  }
}
