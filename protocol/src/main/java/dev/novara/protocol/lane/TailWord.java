package dev.novara.protocol.lane;

import dev.novara.protocol.StepBatch;

/**
 * The word with which a client publishes requests. Beside their count it describes the newest ones,
 * so that a sweep can choose among them without reading a slot.
 *
 * <pre>
 * bits  0-23  count of published requests, modulo 2^24
 * bits 24-31  which of the newest 8 requests are cancels; bit 31 is the newest
 * bits 32-63  a byte for each of the newest 4 requests, the newest highest:
 *             its timestamp in stamp units, modulo 2^7
 * bit     63  set if each request has a {@link SlotChecksum}
 * </pre>
 *
 * <p>A stamp unit is the least power of two of which 64 exceed the response bound.
 */
public final class TailWord {
  public static final int STAMP_COUNT = 4;
  public static final int CANCEL_FLAG_COUNT = 8;
  public static final int OPEN_BIT_INDEX = 62;

  /** It is not in the slots, where the store that changes a request could clear it too. */
  public static final long CHECKSUM_FLAG = Long.MIN_VALUE;

  private static final long STAMP_MASK = 0x7F;
  private static final long STAMP_ONES = 0x01010101L << 32;
  private static final long OLDER_STAMPS = 0x7F7F7FL << 32;
  private static final long OLDER_CANCEL_FLAGS = 0x7FL << 24;

  private TailWord() {}

  /** Returns the base 2 logarithm of the stamp unit in ns. */
  public static int getStampShift(int boundNanos) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(boundNanos) - 6;
  }

  /** Returns the word that follows {@code word} after one more request. */
  public static long advance(long word, long header, long timestamp, int stampShift) {
    return CHECKSUM_FLAG
        | ((timestamp >> stampShift) & STAMP_MASK) << 56
        | ((word >>> Byte.SIZE) & OLDER_STAMPS)
        | LaneLayout.getCancelBit(StepBatch.unpackType(header)) << 31
        | ((word >>> 1) & OLDER_CANCEL_FLAGS)
        | ((word + 1) & LaneLayout.TAG_MASK);
  }

  /** Returns {@code word} after its newest {@code count} requests, at least 1, get a timestamp. */
  public static long replaceStamps(long word, int count, long timestamp, int stampShift) {
    long mask = -1L << (Long.SIZE - Byte.SIZE * Math.min(count, STAMP_COUNT)) & ~CHECKSUM_FLAG;
    return (word & ~mask) | (packCutoff(timestamp, stampShift) & mask);
  }

  /** Returns the form of a cutoff that the methods below compare the stamps with. */
  public static long packCutoff(long cutoffNanos, int stampShift) {
    return ((cutoffNanos >> stampShift) & STAMP_MASK) * STAMP_ONES;
  }

  /**
   * Returns bit {@link #OPEN_BIT_INDEX} if the count has advanced, and the newest request does not
   * precede the cutoff's stamp unit. Otherwise it returns 0.
   */
  public static long getOpenBit(long word, long previousWord, long packedCutoff) {
    long advanceBits = (previousWord - word) << (OPEN_BIT_INDEX + 1 - LaneLayout.TAG_BITS);
    return advanceBits & ~(word - (packedCutoff & (STAMP_MASK << 56))) & (1L << OPEN_BIT_INDEX);
  }

  /** Returns how many of the newest 4 requests do not precede the cutoff's stamp unit. */
  public static int countOpen(long word, long packedCutoff) {
    return Long.bitCount(~((word | (STAMP_ONES << 7)) - packedCutoff) & (STAMP_ONES << 6));
  }

  /** Returns the index of the first cancel among the newest 1 to 8 requests, or 32. */
  public static int findFirstCancel(long word, int count) {
    return Integer.numberOfTrailingZeros((int) word >>> -count);
  }
}
