package dev.novara.protocol.lane;

/**
 * The checksums that reveal an accidental store into a slot. Both are in the word at {@link
 * LaneLayout#CHECKSUM_OFFSET}.
 *
 * <pre>
 * request   bits 0-62 a weighted sum of the request's five words; bit 63 set
 * response  the step, XOR a checksum of the response's words in bits 40-61; bit 62 set
 * </pre>
 *
 * <p>The step is not truncated: a changed word makes it decode as an impossibly high one.
 */
public final class SlotChecksum {
  /** Is odd, so each change of a word changes the sum, whose high bits are the checksum. */
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  // The weights are odd too. They have 31 bits, so that an instruction can hold one.
  private static final long HEADER_WEIGHT = 0x6A09E667;
  private static final long ID_WEIGHT = 0x5DB3D743;
  private static final long TARGET_ID_WEIGHT = 0x478DDE6F;
  private static final long PRICE_QUANTITY_WEIGHT = 0x54A9FEA7;

  private static final int LOW_STEP_BITS = 40;
  private static final long LOW_STEP_MASK = (1L << LOW_STEP_BITS) - 1;
  private static final int RESPONSE_CHECKSUM_BITS = 22;
  private static final long STEP_FLAG = 1L << RESPONSE_CHECKSUM_BITS;

  private SlotChecksum() {}

  /** Returns the checksum word of a request. */
  public static long hashRequest(
      long header, long id, long targetId, long priceQuantity, long timestamp) {
    return sumRequest(header, id, targetId, priceQuantity, timestamp) >>> 1 | Long.MIN_VALUE;
  }

  /** Returns whether the request's words match {@code checksum}, whose bit 63 is ignored. */
  public static boolean matchesRequest(
      long checksum, long header, long id, long targetId, long priceQuantity, long timestamp) {
    return (sumRequest(header, id, targetId, priceQuantity, timestamp - checksum) & -2) == 0;
  }

  /** Returns {@code checksum} for the same request with {@code newTimestamp}. */
  public static long replaceTimestamp(long checksum, long oldTimestamp, long newTimestamp) {
    return (checksum + newTimestamp - oldTimestamp) | Long.MIN_VALUE;
  }

  /** Returns the step word of a step, or the step of a step word. */
  public static long convertStep(long value, long response, long detail) {
    long sum = mixWord(mixWord(mixWord(0, response), detail), value & LOW_STEP_MASK);
    return value ^ (sum >>> (Long.SIZE - RESPONSE_CHECKSUM_BITS) | STEP_FLAG) << LOW_STEP_BITS;
  }

  /** The timestamp is doubled, so that {@link #replaceTimestamp} needs no bit 0 of the sum. */
  private static long sumRequest(
      long header, long id, long targetId, long priceQuantity, long timestamp) {
    return header * HEADER_WEIGHT
        + id * ID_WEIGHT
        + targetId * TARGET_ID_WEIGHT
        + priceQuantity * PRICE_QUANTITY_WEIGHT
        + 2 * timestamp;
  }

  private static long mixWord(long sum, long word) {
    return (sum + word) * MULTIPLIER;
  }
}
