package dev.novara.protocol.lane;

/**
 * The word with which a client publishes requests. Beside their count it has the times of the
 * newest ones, so that a sweep can skip expired requests without reading their slots.
 *
 * <pre>
 * bits  0-23  count of published requests, modulo 2^24
 * bits 24-63  a byte for each of the newest 5 requests, the newest highest:
 *             its timestamp in stamp units, modulo 2^7
 * </pre>
 *
 * <p>A stamp unit is the least power of two of which 64 exceed the response bound.
 */
public final class TailWord {
  public static final int STAMP_COUNT = 5;

  private static final long STAMP_ONES = 0x01_0101_0101L << LaneLayout.TAG_BITS;

  /** The unused high bit of each stamp. It stops the borrow of a subtraction. */
  public static final long BORROW_BITS = STAMP_ONES << 7;

  /** The sign bit of each stamp's difference from the cutoff's. */
  public static final long SIGN_BITS = STAMP_ONES << 6;

  private static final long STAMP_MASK = 0x7F;

  private TailWord() {}

  /** Returns the base 2 logarithm of the stamp unit in ns. */
  public static int getStampShift(int boundNanos) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(boundNanos) - 6;
  }

  /** Returns the word that follows {@code word} after {@code count} requests, at least 1. */
  public static long advance(long word, int count, long timestamp, int stampShift) {
    long olderStamps = word >>> (Byte.SIZE * Math.min(count, STAMP_COUNT)) & ~LaneLayout.TAG_MASK;
    long tag = (word + count) & LaneLayout.TAG_MASK;
    return replaceStamps(olderStamps | tag, count, timestamp, stampShift);
  }

  /** Returns {@code word} after its newest {@code count} requests, at least 1, get a timestamp. */
  public static long replaceStamps(long word, int count, long timestamp, int stampShift) {
    long mask = -1L << (Long.SIZE - Byte.SIZE * Math.min(count, STAMP_COUNT));
    return (word & ~mask) | (packCutoff(timestamp, stampShift) & mask);
  }

  /** Returns the form of a cutoff that {@link #countOpen} compares the stamps with. */
  public static long packCutoff(long cutoffNanos, int stampShift) {
    return ((cutoffNanos >> stampShift) & STAMP_MASK) * STAMP_ONES;
  }

  /**
   * Returns how many of the newest stamps do not precede the cutoff's stamp unit. It stops at the
   * first that does, because an older one can have wrapped.
   */
  public static int countOpen(long word, long packedCutoff) {
    long expiredBits = ((word | BORROW_BITS) - packedCutoff) & SIGN_BITS;
    return Long.numberOfLeadingZeros(expiredBits | LaneLayout.TAG_MASK) >> 3;
  }
}
