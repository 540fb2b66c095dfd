package dev.novara.protocol.lane;

/**
 * The checksums that reveal an accidental store into a slot. Both are in the word at {@link
 * LaneLayout#CHECKSUM_OFFSET}.
 *
 * <pre>
 * request   bits 0-62 a polynomial of the request's five words; bit 63 set
 * response  the step, XOR a checksum of the response's words in bits 40-61; bit 62 set
 * </pre>
 *
 * <p>The step is not truncated: a changed word makes it decode as an impossibly high one.
 */
public final class SlotChecksum {
  /** Is odd, so each change of a word changes the sum, whose high bits are the checksum. */
  public static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private static final long STEP_FLAG = 1L << 62;
  private static final long LOW_STEP_MASK = (1L << 40) - 1;
  private static final long RESPONSE_CHECKSUM_MASK = STEP_FLAG - 1 - LOW_STEP_MASK;

  private SlotChecksum() {}

  /** Returns the checksum word of a request. */
  public static long hashRequest(
      long header, long id, long targetId, long priceQuantity, long timestamp) {
    return sumRequest(header, id, targetId, priceQuantity, timestamp) >>> 1 | Long.MIN_VALUE;
  }

  /** Returns 0 if the request's words match {@code checksum}, whose bit 63 is ignored. */
  public static long compareRequest(
      long checksum, long header, long id, long targetId, long priceQuantity, long timestamp) {
    return (sumRequest(header, id, targetId, priceQuantity, timestamp) - 2 * checksum) >>> 1;
  }

  /** Returns {@code checksum} for the same request with {@code newTimestamp}. */
  public static long replaceTimestamp(long checksum, long oldTimestamp, long newTimestamp) {
    return (checksum + (newTimestamp - oldTimestamp) * MULTIPLIER) | Long.MIN_VALUE;
  }

  /** Returns the step word of a step, or the step of a step word. */
  public static long convertStep(long value, long response, long detail) {
    long sum = mixWord(mixWord(mixWord(0, response), detail), value & LOW_STEP_MASK);
    return value ^ (STEP_FLAG | (sum >>> 2 & RESPONSE_CHECKSUM_MASK));
  }

  /** The timestamp is doubled, so that {@link #replaceTimestamp} needs no bit 0 of the sum. */
  private static long sumRequest(
      long header, long id, long targetId, long priceQuantity, long timestamp) {
    long sum = mixWord(mixWord(mixWord(0, header), id), targetId);
    return mixWord(mixWord(sum, priceQuantity), 2 * timestamp);
  }

  private static long mixWord(long sum, long word) {
    return (sum + word) * MULTIPLIER;
  }
}
