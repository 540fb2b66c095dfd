package dev.novara.gateway;

import java.util.concurrent.TimeUnit;

/**
 * Tells when a lane's feed should leave a replica that does not deliver a step which the lane knows
 * to be final. The feed client would wait for a second of silence.
 */
final class FeedStallDetector {
  static final long MIN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The timeout doubles up to this one, because every replica needs time to apply a long step. */
  private static final long MAX_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** A feed that delivers steadily may be this far behind the lane. It doubles too. */
  private static final long MIN_LAG_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private long lastNextStep;
  private long lagTargetStep;
  private long lagStartNanos;
  private long lagTimeoutNanos = MIN_LAG_TIMEOUT_NANOS;
  private boolean wasBehind;
  private long lastProgress;
  private long timeoutNanos;
  private long deadlineNanos;

  /** {@code progress} is any number that changes whenever the feed has delivered something. */
  boolean isStalled(boolean isBehind, long progress, long nowNanos) {
    boolean isWaiting = isBehind && wasBehind && progress == lastProgress;
    wasBehind = isBehind;
    lastProgress = progress;
    if (isWaiting && nowNanos - deadlineNanos < 0) {
      return false;
    }
    timeoutNanos = isWaiting ? Math.min(2 * timeoutNanos, MAX_TIMEOUT_NANOS) : MIN_TIMEOUT_NANOS;
    deadlineNanos = nowNanos + timeoutNanos;
    if (isWaiting) {
      // The next replica gets its whole timeout, or a long replay would never end.
      lagStartNanos = deadlineNanos;
    }
    return isWaiting;
  }

  /** Returns true if {@code nextStep} has not passed an earlier {@code finalStep} in time. */
  boolean isLagging(boolean isBehind, long nextStep, long finalStep, long nowNanos) {
    boolean hasCompletedStep = nextStep != lastNextStep;
    lastNextStep = nextStep;
    if (!isBehind || nextStep > lagTargetStep || lagTargetStep == 0) {
      if (!isBehind) {
        lagTimeoutNanos = MIN_LAG_TIMEOUT_NANOS;
      }
      lagTargetStep = isBehind ? finalStep : 0;
      lagStartNanos = nowNanos;
      return false;
    }
    // Within a long step, the next replica could need a replay of it.
    if (!hasCompletedStep || nowNanos - lagStartNanos < lagTimeoutNanos) {
      return false;
    }
    lagTimeoutNanos = Math.min(2 * lagTimeoutNanos, MAX_TIMEOUT_NANOS);
    lagStartNanos = nowNanos;
    return true;
  }
}
