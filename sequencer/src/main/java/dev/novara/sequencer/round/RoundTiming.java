package dev.novara.sequencer.round;

/**
 * How the response bound is divided. All ages are measured from the cutoff of the last decision.
 *
 * @param guardAgeNanos the age at which the first guard answers
 * @param guardStaggerNanos how much later each further guard answers
 * @param commitAgeNanos the age by which the sequencer plans to commit
 * @param visibilityNanos how long a request may take from its timestamp to the sequencer's cache
 *     without being shed
 * @param roundNanos the longest round that sheds nothing, since a request that just misses a sweep
 *     waits for that round and the next
 * @param stallAgeNanos the age beyond which less than half a round fits
 * @param refreshAgeNanos the age at which an idle sequencer moves the cutoff
 * @param idleAgeNanos the age to which it moves it, which leaves slow senders that much time
 */
record RoundTiming(
    int guardAgeNanos,
    int guardStaggerNanos,
    int commitAgeNanos,
    int visibilityNanos,
    int roundNanos,
    int stallAgeNanos,
    int refreshAgeNanos,
    int idleAgeNanos) {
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
      return divideWindow(12 * unitNanos, unitNanos, 11 * unitNanos, 2 * unitNanos);
    }
    int guardAgeNanos = boundNanos - GUARD_MARGIN_NANOS - (boundNanos - 5000) / 20;
    return divideWindow(
        guardAgeNanos,
        GUARD_STAGGER_NANOS,
        guardAgeNanos - COMMIT_MARGIN_NANOS - (boundNanos - 5000) / 50,
        VISIBILITY_NANOS);
  }

  private static RoundTiming divideWindow(
      int guardAgeNanos, int guardStaggerNanos, int commitAgeNanos, int visibilityNanos) {
    int roundNanos = (commitAgeNanos - visibilityNanos) / 2;
    return new RoundTiming(
        guardAgeNanos,
        guardStaggerNanos,
        commitAgeNanos,
        visibilityNanos,
        roundNanos,
        commitAgeNanos - roundNanos / 2,
        commitAgeNanos / 3,
        commitAgeNanos / 4);
  }

  /**
   * Returns the cutoff of a round. It normally leaves open every request that the round's sweep can
   * have missed. If the next round needs longer than that allows, it also sheds the oldest requests
   * that arrived since, because a longer round spreads its fixed costs over more steps.
   */
  long chooseCutoff(long sweepNanos, long commitNanos, long nextRoundNanos) {
    long losslessNanos = Math.min(sweepNanos - visibilityNanos, commitNanos - idleAgeNanos);
    return Math.max(losslessNanos, commitNanos - Math.max(commitAgeNanos - nextRoundNanos, 0));
  }
}
