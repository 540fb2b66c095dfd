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
    return isWaiting;
  }
}
