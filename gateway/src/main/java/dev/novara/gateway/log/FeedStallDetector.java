package dev.novara.gateway.log;

import java.util.concurrent.TimeUnit;

/**
 * Tells when a lane's feed should leave a replica that does not deliver a step which the lane knows
 * to be final. The feed client would wait for a second of silence.
 *
 * <p>A change discards the replica's replay. So a backlog causes at most one change, after which
 * the feed client's own timeouts apply until the backlog is delivered.
 */
public final class FeedStallDetector {
  static final long MIN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The timeout doubles up to this one, because every replica needs time to apply a long step. */
  private static final long MAX_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** A handshake and the subscription take three round trips, which are added to each timeout. */
  private static final int ROUND_TRIPS_PER_CHANGE = 3;

  private boolean wasBehind;
  private boolean hasChangedReplica;
  private long lastProgress;
  private long timeoutNanos;
  private long deadlineNanos;

  /**
   * Returns true if the feed must change its replica now.
   *
   * @param isBehind whether the lane awaits a step that it knows to be final
   * @param hasBacklog whether the feed has announced a final step that it has not delivered
   * @param progress any number that changes whenever the feed has delivered something
   * @param roundTripNanos that of the feed's link; the other links may be no faster
   */
  public boolean isStalled(
      boolean isBehind, boolean hasBacklog, long progress, long roundTripNanos, long nowNanos) {
    boolean hasProgress = progress != lastProgress;
    if (hasProgress && !hasBacklog) {
      hasChangedReplica = false;
    }
    boolean isWaiting = isBehind && wasBehind && !hasProgress && !(hasBacklog && hasChangedReplica);
    wasBehind = isBehind;
    lastProgress = progress;
    if (isWaiting && nowNanos - deadlineNanos < ROUND_TRIPS_PER_CHANGE * roundTripNanos) {
      return false;
    }
    timeoutNanos = isWaiting ? Math.min(2 * timeoutNanos, MAX_TIMEOUT_NANOS) : MIN_TIMEOUT_NANOS;
    deadlineNanos = nowNanos + timeoutNanos;
    hasChangedReplica |= isWaiting;
    return isWaiting;
  }
}
