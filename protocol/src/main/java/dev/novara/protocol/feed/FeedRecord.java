package dev.novara.protocol.feed;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.novara.protocol.EventBatch;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A flyweight over one record of the feed: eight little-endian words.
 *
 * <pre>
 * word  bits   {@link FeedStep}          {@link FeedEvent}
 * 0            step                      step
 * 1     0-15   firm                      taker firm
 *       16-31  type, flags (4 bits each) maker firm
 *       32-39  kind 0                    kind of {@code EventBatch}
 *       40-47  result code               maker side
 * 2            client order id           taker order id
 * 3            target order id           maker order id
 * 4            price, quantity           price, quantity
 * 5            result detail             record index in its step, from 1
 * 6            epoch, removed level      epoch, resting level of a completion
 * 7            time                      time
 * </pre>
 *
 * A level is a price, with the side in bit 31.
 */
public abstract sealed class FeedRecord permits FeedStep, FeedEvent {
  public static final int WORD_COUNT = 8;
  public static final int BYTES = WORD_COUNT * Long.BYTES;

  public static final int STEP_WORD = 0;
  public static final int HEADER_WORD = 1;
  public static final int ORDER_ID_WORD = 2;
  public static final int OTHER_ORDER_ID_WORD = 3;
  public static final int PRICE_QUANTITY_WORD = 4;
  public static final int DETAIL_WORD = 5;
  public static final int EPOCH_WORD = 6;
  public static final int TIME_WORD = 7;

  public static final int KIND_STEP = 0;

  /** Represents a firm that the key does not cover. Its order ids are 0. */
  public static final int HIDDEN_FIRM = EventBatch.NO_FIRM;

  private DirectBuffer buffer = new UnsafeBuffer(new byte[0]);
  private int offset;

  public static long packStepHeader(long stepBatchHeader, int resultCode) {
    return (stepBatchHeader & 0xFF_FFFF) | (long) resultCode << 40;
  }

  public static int packLevel(int side, int price) {
    return side << 31 | price;
  }

  public static int unpackLevelSide(int level) {
    return level >>> 31;
  }

  public static int unpackKind(long header) {
    return (int) (header >>> 32) & 0xFF;
  }

  public static int unpackMakerFirm(long header) {
    return (int) header >>> 16;
  }

  /** Returns the result code of a step, or the maker side of an event. */
  public static int unpackCode(long header) {
    return (int) (header >>> 40) & 0xFF;
  }

  /** Returns 0 for a step, and the position among its step's events, from 1, for an event. */
  public static long unpackRecordIndex(long header, long detail) {
    return unpackKind(header) == KIND_STEP ? 0 : detail;
  }

  /**
   * Returns a name for one record, which for a trade is its trade id. The time tells it from the
   * record that had the same step before a restore.
   */
  public static String formatRecordId(long step, long recordIndex, long timeMicros) {
    return step + "-" + recordIndex + "-" + Long.toString(timeMicros, Character.MAX_RADIX);
  }

  public final void wrap(DirectBuffer buffer, int offset) {
    this.buffer = buffer;
    this.offset = offset;
  }

  public final long getWord(int wordIndex) {
    return buffer.getLong(offset + wordIndex * Long.BYTES, LITTLE_ENDIAN);
  }

  public final long getStep() {
    return getWord(STEP_WORD);
  }

  public final int getEpoch() {
    return (int) getWord(EPOCH_WORD);
  }

  /** Returns the step's UTC time in microseconds since 1970, or 0 if version 0.1 logged it. */
  public final long getTimeMicros() {
    return getWord(TIME_WORD);
  }

  /** Returns {@link #KIND_STEP}, or the {@code EventBatch} kind of an event. */
  public final int getKind() {
    return unpackKind(getWord(HEADER_WORD));
  }

  public final long getRecordIndex() {
    return unpackRecordIndex(getWord(HEADER_WORD), getWord(DETAIL_WORD));
  }

  /**
   * Passes this record's effect on the book to {@code listener}. It is the same under every key.
   * The levels equal those of the book once all records of a step were reported.
   */
  public abstract void reportLevelChanges(LevelListener listener);

  final int getLevelSide() {
    return unpackLevelSide((int) (getWord(EPOCH_WORD) >>> 32));
  }

  final int getLevelPrice() {
    return (int) (getWord(EPOCH_WORD) >>> 32) & Integer.MAX_VALUE;
  }

  public final int getPrice() {
    return (int) getWord(PRICE_QUANTITY_WORD);
  }

  public final int getQuantity() {
    return (int) (getWord(PRICE_QUANTITY_WORD) >>> 32);
  }
}
