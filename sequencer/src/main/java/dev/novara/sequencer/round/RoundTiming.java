package dev.novara.sequencer.round;

/**
 * How the response bound is divided. An age is measured from the cutoff of the last decision.
 *
 * @param guardAgeNanos the age at which the first guard answers
 * @param guardStaggerNanos how much later each further guard answers
 * @param guardNewAgeNanos the age to which a guard moves the cutoff. A sequencer that was only slow
 *     can still apply the newer requests.
 * @param commitAgeNanos the age by which the sequencer plans to commit
 * @param visibilityNanos how long a request may take from its timestamp to the sequencer's cache
 *     without being shed
 * @param refreshAgeNanos the age at which an idle sequencer moves the cutoff
 * @param idleAgeNanos the age to which it moves it, which leaves slow senders that much time
 */
record RoundTiming(
    int guardAgeNanos,
    int guardStaggerNanos,
    int guardNewAgeNanos,
    int commitAgeNanos,
    int visibilityNanos,
    int refreshAgeNanos,
    int idleAgeNanos) {
  /** A guard's clock read and one cache-line transfer between dies, with their variance. */
  private static final int GUARD_MARGIN_NANOS = 500;

  private static final int GUARD_STAGGER_NANOS = 100;

  /** The compare-and-set and the stores before it, with one slow cache miss. */
  private static final int COMMIT_MARGIN_NANOS = 250;

  private static final int MIN_VISIBILITY_NANOS = 400;

  /** Bounds from here on serve hosts whose responders sleep, so the margins are proportional. */
  private static final int SLEEPING_BOUND_NANOS = 100_000;

  static RoundTiming forBound(int boundNanos) {
    if (boundNanos >= SLEEPING_BOUND_NANOS) {
      int unitNanos = boundNanos / 20;
      return divideWindow(12 * unitNanos, unitNanos, 0, 11 * unitNanos, 2 * unitNanos);
    }
    int guardAgeNanos = boundNanos - GUARD_MARGIN_NANOS - (boundNanos - 5000) / 20;
    return divideWindow(
        guardAgeNanos,
        GUARD_STAGGER_NANOS,
        guardAgeNanos * 4 / 9,
        guardAgeNanos - COMMIT_MARGIN_NANOS - (boundNanos - 5000) / 50,
        Math.max(MIN_VISIBILITY_NANOS, boundNanos / 12));
  }

  private static RoundTiming divideWindow(
      int guardAgeNanos,
      int guardStaggerNanos,
      int guardNewAgeNanos,
      int commitAgeNanos,
      int visibilityNanos) {
    return new RoundTiming(
        guardAgeNanos,
        guardStaggerNanos,
        guardNewAgeNanos,
        commitAgeNanos,
        visibilityNanos,
        commitAgeNanos / 3,
        commitAgeNanos / 4);
  }
}
