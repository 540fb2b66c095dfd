package dev.novara.book;

import static org.agrona.UnsafeApi.getChar;
import static org.agrona.UnsafeApi.getInt;
import static org.agrona.UnsafeApi.getLong;
import static org.agrona.UnsafeApi.putChar;
import static org.agrona.UnsafeApi.putInt;
import static org.agrona.UnsafeApi.putLong;

import dev.novara.protocol.StepBatch;
import java.util.Objects;
import org.agrona.UnsafeApi;

/**
 * The steps of the current batch. The caller sets their inputs, has the {@link OrderBook} apply
 * them, and reads their results. A record is named by its address, and has two parts at a constant
 * distance, so that a loop over the records needs one register.
 *
 * <pre>
 * input       0  the four words of a StepBatch entry
 * output      0  result detail                16  the firm's earlier last id
 *             8  the sizes of the add and the remove list after it, 16 bits each
 *            14  result code, 16 bits
 * </pre>
 */
public final class StepRecords {
  public static final int RECORD_SHIFT = 5;
  public static final int RECORD_BYTES = 1 << RECORD_SHIFT;

  /** The padding takes vector stores, and keeps stores from aliasing with the next inputs. */
  private static final int PART_BYTES = OrderBook.MAX_STEPS_PER_ROUND * RECORD_BYTES + 2048;

  static final int REGION_BYTES = 2 * PART_BYTES;

  static final int OPERATION = 2;
  static final int ORDER_ID = 8;
  static final int TARGET_ID = 16;
  static final int PRICE = 24;
  static final int QUANTITY = 28;
  static final int DETAIL = PART_BYTES;

  static final int SIZES_AND_CODE = PART_BYTES + 8;

  static final int EARLIER_ID = PART_BYTES + 16;

  /** 1 while the step's order is deferred and counted. It is 0 between batches. */
  static final int COUNTED_FLAG = PART_BYTES + 24;

  private static final int RESULT_CODE = SIZES_AND_CODE + 6;

  /** The sizes after the previous step. For the first step they are zeros in the padding. */
  private static final int LIST_SIZES = SIZES_AND_CODE - RECORD_BYTES;

  private static final long ARRAY_OFFSET = UnsafeApi.arrayBaseOffset(long[].class);

  private final long firstRecord;

  StepRecords(long base) {
    firstRecord = getRecordOfStep(base, 0);
  }

  /** Returns a record of the batch. They lie at intervals of {@link #RECORD_BYTES}. */
  public long getRecord(int index) {
    return firstRecord + (long) index * RECORD_BYTES;
  }

  public static void setInput(
      long record, long header, long orderId, long targetId, long priceQuantity) {
    putLong(record, header);
    putLong(record + ORDER_ID, orderId);
    putLong(record + TARGET_ID, targetId);
    putLong(record + PRICE, priceQuantity);
  }

  /** Sets the inputs of the first {@code count} steps from {@link StepBatch} {@code words}. */
  public void copyFromWords(long[] words, int fromStep, int count) {
    UnsafeApi.copyMemory(
        words,
        getArrayOffset(words, fromStep, count),
        null,
        getRecordRange(0, count),
        (long) count * RECORD_BYTES);
  }

  /** Copies the inputs of {@code count} steps to {@link StepBatch} {@code words}. */
  public void copyToWords(int firstIndex, int count, long[] words, int toStep) {
    UnsafeApi.copyMemory(
        null,
        getRecordRange(firstIndex, count),
        words,
        getArrayOffset(words, toStep, count),
        (long) count * RECORD_BYTES);
  }

  public static long getHeader(long record) {
    return getLong(record);
  }

  public static int getResultCode(long record) {
    return getChar(record + RESULT_CODE);
  }

  /** Returns {@code traded | removed << 32}, or the firm's last applied id after DUPLICATE_ID. */
  public static long getDetail(long record) {
    return getLong(record + DETAIL);
  }

  static long getRecordOfStep(long base, long step) {
    return base + step + Layout.STEP_RECORDS;
  }

  static int getFirm(long record) {
    return getChar(record);
  }

  static int getType(long record) {
    return StepBatch.unpackType(getHeader(record));
  }

  static long getOrderId(long record) {
    return getLong(record + ORDER_ID);
  }

  static long getTargetId(long record) {
    return getLong(record + TARGET_ID);
  }

  static int getPrice(long record) {
    return getInt(record + PRICE);
  }

  static int getQuantity(long record) {
    return getInt(record + QUANTITY);
  }

  static long getEarlierId(long record) {
    return getLong(record + EARLIER_ID);
  }

  /** Returns the first item of the add list that belongs to this step or a later one. */
  static long getAddItem(long record) {
    return getChar(record + LIST_SIZES);
  }

  /** Returns the first item of the remove list that belongs to this step or a later one. */
  static long getRemoveItem(long record) {
    return getChar(record + LIST_SIZES + 2);
  }

  static void setResultCode(long record, int resultCode) {
    putChar(record + RESULT_CODE, (char) resultCode);
  }

  static void setDetail(long record, long detail) {
    putLong(record + DETAIL, detail);
  }

  static void setTradedQuantity(long record, int quantity) {
    putInt(record + DETAIL, quantity);
  }

  static void setRemovedQuantity(long record, int quantity) {
    putInt(record + DETAIL + 4, quantity);
  }

  private long getRecordRange(int firstIndex, int count) {
    return getRecord(Objects.checkFromIndexSize(firstIndex, count, OrderBook.MAX_STEPS_PER_ROUND));
  }

  private static long getArrayOffset(long[] words, int stepIndex, int count) {
    Objects.checkFromIndexSize(stepIndex, count, words.length / StepBatch.WORDS_PER_STEP);
    return ARRAY_OFFSET + (long) stepIndex * RECORD_BYTES;
  }
}
