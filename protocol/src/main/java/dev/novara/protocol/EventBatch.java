package dev.novara.protocol;

/**
 * A reusable array of the book events that a first response does not carry, five words each. The
 * taker is the request of the step, and the maker is a resting order.
 */
public final class EventBatch {
  public static final int WORDS_PER_EVENT = 5;

  // The indexes within an event of the words that follow its step number.
  public static final int HEADER_WORD = 1;
  public static final int TAKER_ORDER_ID_WORD = 2;
  public static final int MAKER_ORDER_ID_WORD = 3;
  public static final int PRICE_QUANTITY_WORD = 4;

  /** The taker traded {@code quantity} with the maker at {@code price}. */
  public static final int TRADE = 1;

  /** Self-trade prevention or a mass cancel removed the maker's remaining {@code quantity}. */
  public static final int CANCEL = 2;

  /** A long order ended: {@code price} holds its traded and {@code quantity} its resting total. */
  public static final int COMPLETE = 3;

  /** The taker firm in the completion of a step that belongs to no firm: a close. */
  public static final int NO_FIRM = 0xFFFF;

  private final long[] words;
  private int count;

  public EventBatch(int capacity) {
    words = new long[capacity * WORDS_PER_EVENT];
  }

  /** Appends an event. {@code makerSide} is {@link OrderFlags#BUY} or {@link OrderFlags#SELL}. */
  public void add(
      int kind,
      long step,
      int takerFirm,
      long takerOrderId,
      int makerFirm,
      long makerOrderId,
      int makerSide,
      int price,
      int quantity) {
    int offset = count++ * WORDS_PER_EVENT;
    words[offset] = step;
    words[offset + HEADER_WORD] =
        (long) (kind | makerSide << 8) << 32 | (long) makerFirm << 16 | takerFirm;
    words[offset + TAKER_ORDER_ID_WORD] = takerOrderId;
    words[offset + MAKER_ORDER_ID_WORD] = makerOrderId;
    words[offset + PRICE_QUANTITY_WORD] = StepBatch.packPriceQuantity(price, quantity);
  }

  /** Returns the backing array, for bulk readers and writers. */
  public long[] getWords() {
    return words;
  }

  public int getCapacity() {
    return words.length / WORDS_PER_EVENT;
  }

  public int getCount() {
    return count;
  }

  public void setCount(int count) {
    this.count = count;
  }

  public long getStep(int index) {
    return words[index * WORDS_PER_EVENT];
  }

  public int getKind(int index) {
    return (int) (words[index * WORDS_PER_EVENT + HEADER_WORD] >>> 32) & 0xFF;
  }

  public int getMakerSide(int index) {
    return (int) (words[index * WORDS_PER_EVENT + HEADER_WORD] >>> 40);
  }

  public int getTakerFirm(int index) {
    return (int) words[index * WORDS_PER_EVENT + HEADER_WORD] & 0xFFFF;
  }

  public int getMakerFirm(int index) {
    return (int) words[index * WORDS_PER_EVENT + HEADER_WORD] >>> 16;
  }

  public long getTakerOrderId(int index) {
    return words[index * WORDS_PER_EVENT + TAKER_ORDER_ID_WORD];
  }

  public long getMakerOrderId(int index) {
    return words[index * WORDS_PER_EVENT + MAKER_ORDER_ID_WORD];
  }

  public int getPrice(int index) {
    return (int) words[index * WORDS_PER_EVENT + PRICE_QUANTITY_WORD];
  }

  public int getQuantity(int index) {
    return (int) (words[index * WORDS_PER_EVENT + PRICE_QUANTITY_WORD] >>> 32);
  }
}
