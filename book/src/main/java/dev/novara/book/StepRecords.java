package dev.novara.book;

import static dev.novara.book.BookMemory.STEP_RECORDS;
import static org.agrona.UnsafeApi.getInt;
import static org.agrona.UnsafeApi.getLong;
import static org.agrona.UnsafeApi.putInt;
import static org.agrona.UnsafeApi.putLong;

import dev.novara.protocol.StepBatch;
import dev.novara.protocol.runtime.UncheckedArrays;
import java.util.Objects;
import org.agrona.UnsafeApi;

/**
 * The steps of the current round. A record is named by its absolute address, and has two parts at a
 * constant distance, so that a loop over the records needs one register.
 *
 * <pre>
 * input   0  the four words of a StepBatch entry
 *
 * output  0  result detail               20  undo operand
 *         8  the firm's earlier last id  24  hash bucket of the step's own id
 *        16  result code                 28  hash bucket of its target; then the target
 * </pre>
 *
 * <p>The undo operand is the order that a passive step added, or NULL. For any other step it is the
 * negated end of the {@link UndoLog} before that step.
 */
final class StepRecords {
  static final int RECORD_BYTES = StepBatch.WORDS_PER_STEP * Long.BYTES;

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
  private static final int UNDO_OPERAND = OUTPUT + 20;
  private static final int BUCKET = OUTPUT + 24;
  private static final int TARGET = OUTPUT + 28;

  private static final long ARRAY_OFFSET = UnsafeApi.arrayBaseOffset(long[].class);

  private StepRecords() {}

  static long getRecord(long base, long index) {
    return base + STEP_RECORDS + index * RECORD_BYTES;
  }

  static int getIndex(long base, long record) {
    return (int) ((record - base - STEP_RECORDS) >>> Integer.numberOfTrailingZeros(RECORD_BYTES));
  }

  /** Copies {@code count} steps of a {@link StepBatch} word array to consecutive records. */
  static void copyInputs(long[] words, int fromStep, int count, long firstRecord) {
    Objects.checkFromIndexSize(fromStep, count, words.length / StepBatch.WORDS_PER_STEP);
    UnsafeApi.copyMemory(
        words,
        ARRAY_OFFSET + (long) fromStep * RECORD_BYTES,
        null,
        firstRecord,
        (long) count * RECORD_BYTES);
  }

  /** Writes the result code and the detail of {@code count} consecutive records. */
  static void copyResults(long firstRecord, int count, long[] results) {
    long end = (long) count * OrderBook.WORDS_PER_RESULT;
    Objects.checkFromToIndex(0, end, results.length);
    long record = firstRecord;
    for (long offset = 0; offset != end; offset += OrderBook.WORDS_PER_RESULT) {
      UncheckedArrays.putLong(results, offset, getResultCode(record));
      UncheckedArrays.putLong(results, offset + 1, getDetail(record));
      record += RECORD_BYTES;
    }
  }

  /** Moves both parts of {@code count} records. The ranges may overlap. */
  static void moveRecords(long sourceRecord, int count, long targetRecord) {
    UnsafeApi.copyMemory(sourceRecord, targetRecord, (long) count * RECORD_BYTES);
    UnsafeApi.copyMemory(sourceRecord + OUTPUT, targetRecord + OUTPUT, (long) count * RECORD_BYTES);
  }

  static void setInput(long record, long header, long orderId, long targetId, long priceQuantity) {
    putLong(record, header);
    putLong(record + ORDER_ID, orderId);
    putLong(record + TARGET_ID, targetId);
    putLong(record + PRICE, priceQuantity);
  }

  static long getHeader(long record) {
    return getLong(record);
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

  static long getDetail(long record) {
    return getLong(record + DETAIL);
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

  static int getResultCode(long record) {
    return getInt(record + RESULT_CODE);
  }

  static long getUndoOperand(long record) {
    return getInt(record + UNDO_OPERAND);
  }

  static void setResult(long record, int resultCode, long undoOperand) {
    putInt(record + RESULT_CODE, resultCode);
    putInt(record + UNDO_OPERAND, (int) undoOperand);
  }

  static long getTarget(long record) {
    return getInt(record + TARGET);
  }

  /** Records that the step removed {@code quantity} from the order {@code target}. */
  static void setRemoved(long record, long target, long quantity) {
    putInt(record + TARGET, (int) target);
    setDetail(record, quantity << Integer.SIZE);
  }

  static long getBucket(long record) {
    return getInt(record + BUCKET);
  }

  static void setBucket(long record, int bucket) {
    putInt(record + BUCKET, bucket);
  }

  static long getTargetBucket(long record) {
    return getInt(record + TARGET);
  }

  static void setTargetBucket(long record, int bucket) {
    putInt(record + TARGET, bucket);
  }
}
