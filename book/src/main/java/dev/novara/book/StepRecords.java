package dev.novara.book;

import static dev.novara.book.BookMemory.STEP_RECORDS;
import static org.agrona.UnsafeApi.getInt;
import static org.agrona.UnsafeApi.getLong;
import static org.agrona.UnsafeApi.putInt;
import static org.agrona.UnsafeApi.putLong;

import dev.novara.protocol.ResultDetail;
import dev.novara.protocol.StepBatch;
import java.util.Objects;
import org.agrona.UnsafeApi;

/**
 * The steps of the current round. The caller sets their inputs, has the {@link OrderBook} stage and
 * apply them, and reads their results. A record is named by its address, and has two parts at a
 * constant distance, so that a loop over the records needs one register.
 *
 * <pre>
 * input   0  the four words of a StepBatch entry
 *
 * output  0  result detail               20  probable target
 *         8  the firm's earlier last id  24  attachment, which the book does not use
 *        16  result code
 * </pre>
 */
public final class StepRecords {
  public static final int RECORD_SHIFT = 5;
  public static final int RECORD_BYTES = 1 << RECORD_SHIFT;

  /** The extra half page keeps stores to outputs from aliasing with loads of the next inputs. */
  private static final int OUTPUT = OrderBook.MAX_STEPS_PER_ROUND * RECORD_BYTES + 2048;

  static final int REGION_BYTES = OUTPUT + OrderBook.MAX_STEPS_PER_ROUND * RECORD_BYTES;

  private static final int ORDER_ID = 8;
  private static final int TARGET_ID = 16;
  private static final int PRICE = 24;
  private static final int QUANTITY = 28;
  private static final int DETAIL = OUTPUT;
  private static final int EARLIER_ID = OUTPUT + 8;
  private static final int RESULT_CODE = OUTPUT + 16;
  private static final int TARGET = OUTPUT + 20;
  private static final int ATTACHMENT = OUTPUT + 24;

  private static final long ARRAY_OFFSET = UnsafeApi.arrayBaseOffset(long[].class);

  private final long base;

  StepRecords(long base) {
    this.base = base;
  }

  /** Returns a record of the round. They lie at intervals of {@link #RECORD_BYTES}. */
  public long getRecord(int index) {
    return getRecord(base, index);
  }

  public static void setInput(
      long record, long header, long orderId, long targetId, long priceQuantity) {
    putLong(record, header);
    putLong(record + ORDER_ID, orderId);
    putLong(record + TARGET_ID, targetId);
    putLong(record + PRICE, priceQuantity);
  }

  /** Names the step's target. {@code handle} may be any number: only a correct one is used. */
  public static void setHandle(long firstRecord, long record, int handle) {
    setTarget(record, OrderStore.resolveHandle(firstRecord - STEP_RECORDS, handle));
  }

  public static long getAttachment(long record) {
    return getLong(record + ATTACHMENT);
  }

  public static void setAttachment(long record, long attachment) {
    putLong(record + ATTACHMENT, attachment);
  }

  /** Gives the first {@code count} steps the timestamp of a round at {@code nanos}. */
  public void replaceTimestamps(int count, long nanos) {
    for (int index = 0; index < count; index++) {
      long record = getRecord(index);
      long requestBits = getHeader(record) & ((1L << StepBatch.TIMESTAMP_SHIFT) - 1);
      putLong(record, requestBits | StepBatch.packTimestamp(nanos));
    }
  }

  /** Sets the inputs of the first {@code count} steps from {@link StepBatch} {@code words}. */
  public void copyFromWords(long[] words, int fromStep, int count) {
    long first = getRecordRange(0, count);
    long sizeBytes = (long) count * RECORD_BYTES;
    UnsafeApi.copyMemory(words, getArrayOffset(words, fromStep, count), null, first, sizeBytes);
    for (long record = first, end = first + sizeBytes; record != end; record += RECORD_BYTES) {
      setTarget(record, BookMemory.NULL);
    }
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

  static long getOrderId(long record) {
    return getLong(record + ORDER_ID);
  }

  static long getTargetId(long record) {
    return getLong(record + TARGET_ID);
  }

  static long getPriceQuantity(long record) {
    return getLong(record + PRICE);
  }

  public static int getResultCode(long record) {
    return getInt(record + RESULT_CODE);
  }

  /** Returns the {@link ResultDetail}, which can hold a handle. */
  public static long getDetail(long record) {
    return getLong(record + DETAIL);
  }

  static long getRecord(long base, long index) {
    return base + STEP_RECORDS + index * RECORD_BYTES;
  }

  static int getIndex(long base, long record) {
    return (int) ((record - base - STEP_RECORDS) >>> RECORD_SHIFT);
  }

  static int getPrice(long record) {
    return getInt(record + PRICE);
  }

  static int getQuantity(long record) {
    return getInt(record + QUANTITY);
  }

  static void setDetail(long record, long detail) {
    putLong(record + DETAIL, detail);
  }

  static long getEarlierId(long record) {
    return getLong(record + EARLIER_ID);
  }

  static void setEarlierId(long record, long id) {
    putLong(record + EARLIER_ID, id);
  }

  static void setResultCode(long record, int resultCode) {
    putInt(record + RESULT_CODE, resultCode);
  }

  /** Returns the probable target of a staged record. */
  static long getTarget(long record) {
    return getInt(record + TARGET);
  }

  static void setTarget(long record, long target) {
    putInt(record + TARGET, (int) target);
  }

  /** Records that the step removed {@code quantity} from the order {@code target}. */
  static void setRemoved(long record, long target, long quantity) {
    setTarget(record, target);
    setDetail(record, quantity << Integer.SIZE);
  }

  private long getRecordRange(int firstIndex, int count) {
    return getRecord(
        base, Objects.checkFromIndexSize(firstIndex, count, OrderBook.MAX_STEPS_PER_ROUND));
  }

  private static long getArrayOffset(long[] words, int stepIndex, int count) {
    Objects.checkFromIndexSize(stepIndex, count, words.length / StepBatch.WORDS_PER_STEP);
    return ARRAY_OFFSET + (long) stepIndex * RECORD_BYTES;
  }
}
