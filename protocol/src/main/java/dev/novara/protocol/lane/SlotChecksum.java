package dev.novara.protocol.lane;

/**
 * The checksums that reveal an accidental store into a slot. A client opts in with {@link
 * TailWord#CHECKSUM_FLAG}, and then gets a checksum with each response too. Both are in the word at
 * {@link LaneLayout#HANDLE_OFFSET}.
 *
 * <pre>
 * request   bits 36-61 checksum of the request's words; bits 62 and 63 set
 * response  the step, XOR a checksum of the response's words in bits 40-61; bit 62 set
 * </pre>
 *
 * <p>The step is not truncated: a changed word makes it decode as an impossibly high one.
 */
public final class SlotChecksum {
  /** Is set in the response word of a request that has a checksum. */
  public static final long RESPONSE_FLAG = 0x80;

  private static final int WORD_FLAG_SHIFT = 62;

  private static final long WORD_FLAG = 1L << WORD_FLAG_SHIFT;
  private static final int REQUEST_CHECKSUM_SHIFT = 36;
  private static final long REQUEST_CHECKSUM_MASK = WORD_FLAG - (1L << REQUEST_CHECKSUM_SHIFT);
  private static final long LOW_STEP_MASK = (1L << 40) - 1;
  private static final long RESPONSE_CHECKSUM_MASK = WORD_FLAG - 1 - LOW_STEP_MASK;

  /** Is odd, so each change of a word changes the sum, whose high bits are the checksum. */
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private SlotChecksum() {}

  /** Returns 0 if the request's words match the checksum in {@code handleWord}. */
  public static long compareRequest(
      long handleWord, long header, long timestamp, long id, long targetId, long priceQuantity) {
    long checksum = hashRequest(handleWord, header, timestamp, id, targetId, priceQuantity);
    return (handleWord ^ (checksum | Long.MIN_VALUE | WORD_FLAG)) >>> REQUEST_CHECKSUM_SHIFT;
  }

  /** Returns {@code handleWord} for the same request with {@code newTimestamp}. */
  public static long replaceTimestamp(long handleWord, long oldTimestamp, long newTimestamp) {
    long difference = (oldTimestamp * MULTIPLIER) ^ (newTimestamp * MULTIPLIER);
    return handleWord ^ (difference >>> 2 & REQUEST_CHECKSUM_MASK);
  }

  /**
   * Returns the step word of a step, or the step of a step word. They are equal unless {@code
   * response} has the {@link #RESPONSE_FLAG}.
   */
  public static long convertStep(long value, long response, long detail) {
    long sum = mixWord(mixWord(mixWord(0, response), detail), value & LOW_STEP_MASK);
    long flagMask = (byte) response >> 7;
    return value ^ ((WORD_FLAG | (sum >>> 2 & RESPONSE_CHECKSUM_MASK)) & flagMask);
  }

  /** Returns whether {@code word} is the step word of a response with a checksum. */
  public static boolean isCheckedStepWord(long word) {
    return word >>> WORD_FLAG_SHIFT == 1;
  }

  static long addRequestChecksum(
      long handleWord, long header, long timestamp, long id, long targetId, long priceQuantity) {
    long checksum = hashRequest(handleWord, header, timestamp, id, targetId, priceQuantity);
    return handleWord | WORD_FLAG | (checksum & REQUEST_CHECKSUM_MASK);
  }

  /** It omits the handle, which changes no result. */
  private static long hashRequest(
      long handleWord, long header, long timestamp, long id, long targetId, long priceQuantity) {
    long sum = mixWord(handleWord & LaneLayout.SLACK_SCALE_MASK, header);
    sum = mixWord(mixWord(mixWord(sum, id), targetId), priceQuantity);
    return (sum ^ (timestamp * MULTIPLIER)) >>> 2;
  }

  private static long mixWord(long sum, long word) {
    return (sum + word) * MULTIPLIER;
  }
}
