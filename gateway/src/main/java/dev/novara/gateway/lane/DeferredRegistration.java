package dev.novara.gateway.lane;

/**
 * A start, renewal or end of a firm's registration that waits for the {@link FeedFence}. The lane
 * client requests nothing for the firm meanwhile, because each heartbeat would repeat the request.
 *
 * @param epoch the fence's epoch before the wait
 * @param heartbeatNanos the time of the last heartbeat before the wait
 * @param needsHeartbeats whether the wait must not make a registration time out
 */
record DeferredRegistration(int epoch, long heartbeatNanos, boolean needsHeartbeats) {
  /** Returns whether heartbeats must resume now. Any poll can be the last before the timeout. */
  boolean isHeartbeatDue(long nowNanos) {
    long remainingNanos = heartbeatNanos + LaneLink.DISCONNECT_TIMEOUT.toNanos() - nowNanos;
    return needsHeartbeats && remainingNanos > 0;
  }
}
