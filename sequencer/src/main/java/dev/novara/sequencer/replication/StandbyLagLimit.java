package dev.novara.sequencer.replication;

/**
 * Slows admission for one standby whose lag, which is failover time, exceeds the maximum. Admission
 * then follows the standby's replay at a slightly lower rate, but never falls below a minimum rate.
 * A standby that makes no progress limits nothing. See journal/standby-lag.md.
 */
final class StandbyLagLimit {
  private static final double REPLAY_RATE_SHARE = 0.875;

  /** At the minimum rate, the maximum lag is admitted in this many finality bounds. */
  private static final int MIN_RATE_BOUNDS = 4;

  private final long maxLagSteps;
  private final long stallNanos;
  private final double minStepsPerNano;
  private long appliedStep;
  private long progressNanos;
  private long updateNanos;
  private double advancedSteps;
  private double stepLimit = Double.POSITIVE_INFINITY;

  StandbyLagLimit(long maxLagSteps, long finalityBoundNanos) {
    this.maxLagSteps = maxLagSteps;
    stallNanos = finalityBoundNanos / 2;
    minStepsPerNano = maxLagSteps / (double) (MIN_RATE_BOUNDS * finalityBoundNanos);
  }

  /** Returns the last step that may be admitted, or {@link Long#MAX_VALUE}. */
  long computeStepLimit(long standbyStep, long finalStep, long sealedStep, long nowNanos) {
    long progressSteps = Math.max(0, standbyStep - appliedStep);
    double creditSteps = Math.max(0, (nowNanos - updateNanos) * minStepsPerNano);
    appliedStep = standbyStep;
    updateNanos = nowNanos;
    if (progressSteps > 0) {
      progressNanos = nowNanos;
    }
    if (standbyStep == 0
        || finalStep - standbyStep <= maxLagSteps
        || nowNanos - progressNanos > stallNanos) {
      stepLimit = Double.POSITIVE_INFINITY;
      advancedSteps = 0;
    } else {
      // The minimum rate is an advance on the credit of the next report.
      advancedSteps += creditSteps;
      if (progressSteps > 0) {
        creditSteps += Math.max(0, REPLAY_RATE_SHARE * progressSteps - advancedSteps);
        advancedSteps = 0;
      }
      // The burst covers the steps that are admitted and not sealed.
      stepLimit =
          Math.min(
              Math.max(stepLimit, (double) sealedStep) + creditSteps,
              sealedStep + maxLagSteps / 2.0);
    }
    return (long) stepLimit;
  }
}
