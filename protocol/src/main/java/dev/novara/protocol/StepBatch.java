package dev.novara.protocol;

import java.util.Objects;

/**
 * A reusable array of step inputs, four words each.
 *
 * <pre>
 * word 0  header: bits 0-15 firm, 16-19 type, 20-23 flags. Bits 24-63 hold the round's timestamp
 *         on the way to the block encoder; all other readers ignore them.
 * word 1  client order id
 * word 2  target order id
 * word 3  bits 0-31 price, 32-63 quantity
 * </pre>
 */
public final class StepBatch implements StepConsumer {
  public static final int WORDS_PER_STEP = 4;

  // The indexes within a step of the words that follow its header.
  public static final int CLIENT_ORDER_ID_WORD = 1;
  public static final int TARGET_ORDER_ID_WORD = 2;
  public static final int PRICE_QUANTITY_WORD = 3;

  /** The time of a step that was logged in block format version 1. */
  public static final long NO_TIME = 0;

  /** The header's bits from this one up hold the round's timestamp. */
  public static final int TIMESTAMP_SHIFT = 24;

  /** A timestamp counts units of 256 ns, modulo 2^40. */
  public static final int TIMESTAMP_UNIT_SHIFT = 8;

  private final long[] words;
  private int count;
  private long[] timesMicros = new long[0];
  private int timeCount;

  public StepBatch(int capacity) {
    words = new long[capacity * WORDS_PER_STEP];
  }

  public static long packHeader(int firm, int type, int flags) {
    return firm | type << 16 | flags << 20;
  }

  /** Returns the header bits for a round that ran at {@code nanos} of the monotonic clock. */
  public static long packTimestamp(long nanos) {
    return nanos >> TIMESTAMP_UNIT_SHIFT << TIMESTAMP_SHIFT;
  }

  public static long packPriceQuantity(int price, int quantity) {
    return (long) quantity << 32 | Integer.toUnsignedLong(price);
  }

  public static int unpackFirm(long header) {
    return (int) header & 0xFFFF;
  }

  public static int unpackType(long header) {
    return (int) header >>> 16 & 0xF;
  }

  public static int unpackFlags(long header) {
    return (int) header >>> 20 & 0xF;
  }

  public void add(
      int firm, int type, int flags, long clientOrderId, int price, int quantity, long targetId) {
    int offset = count++ * WORDS_PER_STEP;
    words[offset] = packHeader(firm, type, flags);
    words[offset + CLIENT_ORDER_ID_WORD] = clientOrderId;
    words[offset + TARGET_ORDER_ID_WORD] = targetId;
    words[offset + PRICE_QUANTITY_WORD] = packPriceQuantity(price, quantity);
  }

  @Override
  public void appendSteps(long[] source, int fromIndex, int stepCount) {
    System.arraycopy(
        source,
        fromIndex * WORDS_PER_STEP,
        words,
        count * WORDS_PER_STEP,
        stepCount * WORDS_PER_STEP);
    count += stepCount;
  }

  /** Returns the backing array, for bulk readers and writers. */
  public long[] getWords() {
    return words;
  }

  public int getCapacity() {
    return words.length / WORDS_PER_STEP;
  }

  public int getCount() {
    return count;
  }

  public void setCount(int count) {
    this.count = count;
  }

  /**
   * Returns the step's UTC time in microseconds since 1970, or {@link #NO_TIME}.
   *
   * @throws IndexOutOfBoundsException unless {@code BlockDecoder.decodeTimedSteps} filled the batch
   */
  public long getTimeMicros(int index) {
    return timesMicros[Objects.checkIndex(index, timeCount)];
  }

  /**
   * Gives the first {@code stepCount} steps a time, and returns the array for the caller to fill.
   */
  public long[] claimTimesMicros(int stepCount) {
    if (timesMicros.length < stepCount) {
      timesMicros = new long[getCapacity()];
    }
    timeCount = stepCount;
    return timesMicros;
  }

  public int getFirm(int index) {
    return unpackFirm(words[index * WORDS_PER_STEP]);
  }

  public int getType(int index) {
    return unpackType(words[index * WORDS_PER_STEP]);
  }

  public int getFlags(int index) {
    return unpackFlags(words[index * WORDS_PER_STEP]);
  }

  public long getClientOrderId(int index) {
    return words[index * WORDS_PER_STEP + CLIENT_ORDER_ID_WORD];
  }

  public long getTargetOrderId(int index) {
    return words[index * WORDS_PER_STEP + TARGET_ORDER_ID_WORD];
  }

  public int getPrice(int index) {
    return (int) words[index * WORDS_PER_STEP + PRICE_QUANTITY_WORD];
  }

  public int getQuantity(int index) {
    return (int) (words[index * WORDS_PER_STEP + PRICE_QUANTITY_WORD] >>> 32);
  }
}
