package dev.novara.gateway;

import java.time.Duration;

/**
 * A start, renewal or end of a firm's registration that waits for the {@link FeedFence}. The lane
 * client requests nothing for the firm meanwhile, because each heartbeat would repeat the request.
 *
 * @param epoch the fence's epoch before the wait
 * @param heartbeatNanos the time of the last heartbeat before the wait
 * @param needsHeartbeats whether the wait must not make a registration time out
 */
record DeferredRegistration(int epoch, long heartbeatNanos, boolean needsHeartbeats) {
  private static final long TIMEOUT_MARGIN_NANOS = Duration.ofMillis(500).toNanos();

  /** Returns whether heartbeats must resume now, so that the venue cancels no order of the firm. */
  boolean isHeartbeatDue(long nowNanos) {
    long remainingNanos = heartbeatNanos + LaneLink.DISCONNECT_TIMEOUT.toNanos() - nowNanos;
    return needsHeartbeats && remainingNanos > 0 && remainingNanos <= TIMEOUT_MARGIN_NANOS;
  }
}
