package dev.novara.sequencer.round;

/**
 * How the response bound is divided. All ages are measured from the cutoff of the last decision.
 *
 * @param guardAgeNanos the age at which the first guard answers
 * @param guardStaggerNanos how much later each further guard answers
 * @param commitAgeNanos the age by which the sequencer plans to commit
 * @param visibilityNanos how long a request may take from its timestamp to the sequencer's cache
 *     without being shed
 */
record RoundTiming(
    int guardAgeNanos, int guardStaggerNanos, int commitAgeNanos, int visibilityNanos) {
  static final int SHARE_BITS = 8;
  static final int FULL_SHARE = 1 << SHARE_BITS;

  /** A guard's clock read and one cache-line transfer between dies, with their variance. */
  private static final int GUARD_MARGIN_NANOS = 500;

  private static final int GUARD_STAGGER_NANOS = 100;
  private static final int COMMIT_MARGIN_NANOS = 100;
  private static final int VISIBILITY_NANOS = 450;

  /** Bounds from here on serve hosts whose responders sleep, so the margins are proportional. */
  private static final int SLEEPING_BOUND_NANOS = 100_000;

  static RoundTiming forBound(int boundNanos) {
    if (boundNanos >= SLEEPING_BOUND_NANOS) {
      int unitNanos = boundNanos / 20;
      return new RoundTiming(12 * unitNanos, unitNanos, 11 * unitNanos, 2 * unitNanos);
    }
    int guardAgeNanos = boundNanos - GUARD_MARGIN_NANOS - (boundNanos - 5000) / 20;
    return new RoundTiming(
        guardAgeNanos,
        GUARD_STAGGER_NANOS,
        guardAgeNanos - COMMIT_MARGIN_NANOS - (boundNanos - 5000) / 50,
        VISIBILITY_NANOS);
  }

  /** A request that just misses a sweep waits for that round and the next. */
  int getRoundNanos() {
    return (commitAgeNanos - visibilityNanos) / 2;
  }

  /** Returns the age beyond which less than half a round fits. */
  int getStallAgeNanos() {
    return commitAgeNanos - getRoundNanos() / 2;
  }

  /** Returns the greatest age at which a round of full length can still start. */
  int getRefreshAgeNanos() {
    return commitAgeNanos - getRoundNanos();
  }

  /**
   * Returns the cutoff of a round. It normally leaves open every request that the round's sweep can
   * have missed. If the next round needs longer than that allows, it also sheds the oldest requests
   * that arrived since, because a longer round spreads its fixed costs over more steps.
   */
  long chooseCutoff(long sweepNanos, long commitNanos, long nextRoundNanos) {
    long losslessNanos = Math.min(sweepNanos - visibilityNanos, commitNanos - getIdleAgeNanos());
    return Math.max(
        losslessNanos,
        commitNanos - Math.max(commitAgeNanos - nextRoundNanos, 3L * visibilityNanos / 2));
  }

  /**
   * Returns the share of the requests between two sweeps that the cutoff has not answered, from 0
   * to {@link #FULL_SHARE}.
   */
  int getOpenShare(long previousSweepNanos, long cutoffNanos, long sweepNanos) {
    long openNanos = Math.max(sweepNanos - cutoffNanos, 0);
    long intervalNanos = sweepNanos - previousSweepNanos;
    return openNanos >= intervalNanos || openNanos > SLEEPING_BOUND_NANOS
        ? FULL_SHARE
        : (int) (openNanos * FULL_SHARE / intervalNanos);
  }

  /** After a short round the cutoff trails by this much, so that slow senders are not shed. */
  int getIdleAgeNanos() {
    return getRefreshAgeNanos() * 2 / 3;
  }
}
