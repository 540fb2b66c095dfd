package dev.novara.client.remote;

import java.util.concurrent.TimeUnit;

/**
 * Decides when a client leaves a silent gateway. An overloaded gateway is silent too, and each
 * change adds a fence and a replay to the overload. So the client leaves only for a gateway that
 * has just answered much faster, and waits twice as long after each change.
 */
final class GatewayChangePolicy {
  /** The first change follows a silence of a round trip and this many finality bounds. */
  private static final int SILENCE_BOUND_COUNT = 2;

  /** Beyond that round trip, it must also be this many times the other gateway's delay. */
  private static final int MIN_DELAY_RATIO = 2;

  private static final int MAX_DOUBLING_COUNT = 5;

  /** Each such time without a change undoes one doubling. */
  private static final long DECAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  private int doublingCount;
  private long changeNanos;

  /** Returns whether the other gateways must be probed now. */
  boolean isSuspect(GatewayLink link, long boundNanos, long nowNanos) {
    return link.getSilenceNanos(nowNanos) > getTimeoutNanos(boundNanos, nowNanos) / 2;
  }

  /** Returns the earliest time of a probe whose answer shows another gateway's current delay. */
  static long getEarliestProbeNanos(GatewayLink link, long nowNanos) {
    return nowNanos - link.getSilenceNanos(nowNanos) - link.getRoundTripNanos();
  }

  boolean isChangeDue(GatewayLink link, GatewayLink other, long boundNanos, long nowNanos) {
    long roundTripNanos = Math.max(link.getRoundTripNanos(), other.getMinProbeDelayNanos());
    long overdueNanos = link.getSilenceNanos(nowNanos) - roundTripNanos;
    return other.hasAnsweredProbeSince(getEarliestProbeNanos(link, nowNanos))
        && overdueNanos > getTimeoutNanos(boundNanos, nowNanos)
        && overdueNanos > MIN_DELAY_RATIO * (other.getProbeDelayNanos() - roundTripNanos);
  }

  void recordChange(long nowNanos) {
    doublingCount = Math.min(getDoublingCount(nowNanos) + 1, MAX_DOUBLING_COUNT);
    changeNanos = nowNanos;
  }

  private long getTimeoutNanos(long boundNanos, long nowNanos) {
    return (SILENCE_BOUND_COUNT * boundNanos) << getDoublingCount(nowNanos);
  }

  private int getDoublingCount(long nowNanos) {
    return Math.clamp(doublingCount - (nowNanos - changeNanos) / DECAY_NANOS, 0, doublingCount);
  }
}
