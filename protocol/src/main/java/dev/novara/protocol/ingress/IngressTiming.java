package dev.novara.protocol.ingress;

import dev.novara.protocol.ClusterConfig;

/** The intervals and timeouts of the link, which follow from the cluster file. */
public record IngressTiming(int boundNanos, int finalityBoundNanos, long electionTimeoutNanos) {
  /** A client with a disconnect timeout sends at least this many messages within it. */
  public static final int HEARTBEATS_PER_TIMEOUT = 10;

  private static final int PREFERRED_REPORT_INTERVAL_NANOS = 10_000_000;
  private static final long MIN_CHALLENGE_TIMEOUT_NANOS = 1_000_000_000;

  public static IngressTiming from(ClusterConfig config) {
    return new IngressTiming(
        config.boundNanos(), config.finalityBoundNanos(), config.electionTimeoutNanos());
  }

  /** Returns the longest time between two messages in either direction. */
  public int getReportIntervalNanos() {
    return Math.clamp(PREFERRED_REPORT_INTERVAL_NANOS, finalityBoundNanos / 10, finalityBoundNanos);
  }

  /** Returns the time without a message after which the peer counts as absent. */
  public long getSilenceNanos() {
    return Math.max(electionTimeoutNanos / 2, 5L * getReportIntervalNanos() / 2);
  }

  /**
   * Returns the time without a message after which a gateway ends a sequencer's sessions. If that
   * sequencer had failed, another would have reported a higher epoch by then.
   */
  public long getLeaderTimeoutNanos() {
    return 4 * getSilenceNanos();
  }

  /** Returns the time without a message after which the link is closed. */
  public long getLinkTimeoutNanos() {
    return 20 * getSilenceNanos();
  }

  public long getChallengeTimeoutNanos() {
    return Math.max(MIN_CHALLENGE_TIMEOUT_NANOS, electionTimeoutNanos);
  }

  /**
   * Returns the time from a gateway's last message in which only its own binary clients may bind
   * their firms elsewhere. They need the leader timeout to notice, and then a challenge.
   */
  public long getRebindTimeoutNanos() {
    return getLeaderTimeoutNanos() + getChallengeTimeoutNanos();
  }

  /** Returns the slack of a request that names none. */
  public int getDefaultSlackNanos() {
    return (int) Math.min(Integer.MAX_VALUE, Math.max(finalityBoundNanos / 4, 4L * boundNanos));
  }
}
