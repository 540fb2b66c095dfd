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
 * The steps of the current round. A record is named by its absolute address, which {@link
 * OrderBook#getFirstRecord} gives, so that a round fills and reads the records without a copy. It
 * has two parts at a constant distance, so that a loop over the records needs one register.
 *
 * <pre>
 * input   0  the four words of a StepBatch entry
 *
 * output  0  result detail               20  handle of the target; then the target
 *         8  the firm's earlier last id  24  scratch of the Prefetcher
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
  private static final int SCRATCH = OUTPUT + 24;

  private static final long ARRAY_OFFSET = UnsafeApi.arrayBaseOffset(long[].class);

  private StepRecords() {}

  public static void setInput(
      long record, long header, long orderId, long targetId, long priceQuantity) {
    putLong(record, header);
    putLong(record + ORDER_ID, orderId);
    putLong(record + TARGET_ID, targetId);
    putLong(record + PRICE, priceQuantity);
  }

  /** Copies the inputs of {@code count} consecutive records to a {@link StepBatch} word array. */
  public static void copyToWords(long firstRecord, int count, long[] words, int toStep) {
    UnsafeApi.copyMemory(
        null,
        firstRecord,
        words,
        getArrayOffset(words, toStep, count),
        (long) count * RECORD_BYTES);
  }

  /** Copies {@code count} steps of a {@link StepBatch} word array to records without handles. */
  public static void copyFromWords(long[] words, int fromStep, int count, long firstRecord) {
    UnsafeApi.copyMemory(
        words,
        getArrayOffset(words, fromStep, count),
        null,
        firstRecord,
        (long) count * RECORD_BYTES);
    for (long record = firstRecord, end = record + (long) count * RECORD_BYTES;
        record != end;
        record += RECORD_BYTES) {
      setHandle(record, 0);
    }
  }

  /** Sets the handle of the step's target, which may be any number: only a correct one is used. */
  public static void setHandle(long record, int handle) {
    putInt(record + TARGET, handle);
  }

  public static long getHeader(long record) {
    return getLong(record);
  }

  public static long getOrderId(long record) {
    return getLong(record + ORDER_ID);
  }

  public static long getTargetId(long record) {
    return getLong(record + TARGET_ID);
  }

  public static long getPriceQuantity(long record) {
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

  /** Returns the target's id if {@code targetMask} is all ones, and the step's own if it is 0. */
  static long selectId(long record, long targetMask) {
    return getLong(record + ORDER_ID + (targetMask & (TARGET_ID - ORDER_ID)));
  }

  static int getHandle(long record) {
    return getInt(record + TARGET);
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
  public static long getTarget(long record) {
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

  static long getScratch(long record) {
    return getInt(record + SCRATCH);
  }

  static void setScratch(long record, long reference) {
    putInt(record + SCRATCH, (int) reference);
  }

  private static long getArrayOffset(long[] words, int stepIndex, int count) {
    Objects.checkFromIndexSize(stepIndex, count, words.length / StepBatch.WORDS_PER_STEP);
    return ARRAY_OFFSET + (long) stepIndex * RECORD_BYTES;
  }
}
