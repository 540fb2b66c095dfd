package dev.novara.protocol.lane;

/**
 * The 64 bits that decide every first response. A request whose timestamp is at or before the
 * cutoff is answered: by a committed response in its slot, or else BUSY.
 *
 * <pre>
 * bits 22-63  cutoff, in ticks of 32 ns of the monotonic clock, modulo 2^42
 * bits  2-21  last committed step, modulo 2^20
 * bits  0-1   seat of the active sequencer, or NO_SEAT
 * </pre>
 *
 * <p>Each decision advances the cutoff by at least one tick, so words do not repeat, and by at
 * least 1 ns for each step that it commits, so a reader can extend the step from an earlier word.
 */
public final class DecisionWord {
  public static final int NO_SEAT = 3;
  public static final int TICK_NANOS = 32;

  /** The count of steps after which the step field wraps. */
  public static final int STEP_RANGE = 1 << 20;

  /** No writer lets a cutoff lead its clock by more than this, and responders rely on that. */
  public static final int MAX_LEAD_NANOS = 1 << 20;

  private static final int TICK_SHIFT = 5;
  private static final int CUTOFF_SHIFT = 22;
  private static final long TICK_MASK = -1L >>> CUTOFF_SHIFT;

  private static final int STEP_SHIFT = 2;
  private static final long STEP_MASK = STEP_RANGE - 1;

  private DecisionWord() {}

  public static long toTicks(long nanos) {
    return nanos >> TICK_SHIFT;
  }

  /** Packs a word. {@code cutoffNanos} is rounded down to a tick. */
  public static long pack(long cutoffNanos, long step, int seat) {
    return toTicks(cutoffNanos) << CUTOFF_SHIFT | (step & STEP_MASK) << STEP_SHIFT | seat;
  }

  public static long replaceCutoff(long word, long cutoffNanos) {
    return pack(cutoffNanos, word >>> STEP_SHIFT, getSeat(word));
  }

  /**
   * Returns the cutoff for a responder, whose clock read {@code nowNanos} should follow its load of
   * the word. The result is exact for 39 hours. After that it is later than the true cutoff, which
   * only sheds more.
   */
  public static long getLatestCutoffNanos(long word, long nowNanos) {
    long maxTicks = toTicks(nowNanos + MAX_LEAD_NANOS);
    return (maxTicks - ((maxTicks - (word >>> CUTOFF_SHIFT)) & TICK_MASK)) << TICK_SHIFT;
  }

  /**
   * Returns the cutoff for a client, given a time that is not after it. The result is exact within
   * 39 hours of {@code baseNanos}. Beyond that it is earlier than the true cutoff, so it never
   * answers an open request.
   */
  public static long getEarliestCutoffNanos(long word, long baseNanos) {
    long minTicks = toTicks(baseNanos);
    return (minTicks + (((word >>> CUTOFF_SHIFT) - minTicks) & TICK_MASK)) << TICK_SHIFT;
  }

  /** Returns the step, which must be less than {@link #STEP_RANGE} above {@code baseStep}. */
  public static long getStep(long word, long baseStep) {
    return baseStep + (((word >>> STEP_SHIFT) - baseStep) & STEP_MASK);
  }

  public static int getSeat(long word) {
    return (int) word & NO_SEAT;
  }
}
