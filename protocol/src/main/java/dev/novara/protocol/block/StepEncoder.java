package dev.novara.protocol.block;

import static dev.novara.protocol.runtime.UncheckedArrays.getInt;
import static dev.novara.protocol.runtime.UncheckedArrays.getLong;
import static dev.novara.protocol.runtime.UncheckedArrays.putInt;
import static dev.novara.protocol.runtime.UncheckedArrays.putLong;

import dev.novara.protocol.Limits;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.LongUnaryOperator;
import org.agrona.MutableDirectBuffer;

/**
 * Splits steps into the columns of {@link StepFormat} as they are appended, so it reads each step
 * once and keeps no copy. The loops over steps have no data-dependent branch. Their unchecked
 * indexes are masked, or advance by at most one for each step, whose count {@link #appendSteps}
 * checks.
 */
final class StepEncoder {
  private static final int WORDS = StepBatch.WORDS_PER_STEP;
  private static final int SAMPLE_COUNT = 63;
  private static final int FIRM_MASK = Limits.MAX_FIRMS - 1;
  private static final int VALID_HEADER_BITS = (int) StepBatch.packHeader(FIRM_MASK, 0xF, 0xF);
  private static final int HEADER_BITS = (int) StepBatch.packHeader(0xFFFF, 0xF, 0xF);

  // Codes and low bits take at most 37 bytes a step, and each used symbol 4 bytes in a code table.
  private static final int MAX_STEP_BYTES = 37;
  private static final int MAX_TABLE_BYTES =
      4 * (StepFormat.FIRM_SYMBOL_COUNT + 8 * ColumnFormat.VALUE_SYMBOL_COUNT);

  // One array holds these parts, so that the loop over steps keeps its cursors in registers. The
  // first three are 1 for each type that has the field. The four value columns follow the ids.
  private static final int TYPE_COUNT = 16;
  private static final int HAS_TARGET = 0;
  private static final int HAS_PRICE = TYPE_COUNT;
  private static final int HAS_QUANTITY = 2 * TYPE_COUNT;
  private static final int LAST_ID_STARTS = 3 * TYPE_COUNT;
  private static final int LAST_IDS = 4 * TYPE_COUNT;
  private static final int ID_GAPS = LAST_IDS + StepFormat.ID_INDEX_COUNT;

  private static final int OPERATION_SHIFT = 16;

  private final BitWriter writer;
  private final ColumnEncoder columnEncoder;
  private final TimeEncoder timeEncoder;

  /** Until the block is encoded, each entry also has its operation in the high 16 bits. */
  private final int[] firmSymbols;

  private final int[] operations;
  private final long[] memory;
  private final int[] lanesByFirm = new int[Limits.MAX_FIRMS];
  private final int[] priceSamples = new int[SAMPLE_COUNT];
  private final int laneCount;
  private final int targetStart;
  private final int priceStart;
  private final int quantityStart;
  private int stepCount;
  private int idGapEnd;
  private int targetEnd;
  private int priceEnd;
  private int quantityEnd;

  StepEncoder(int capacity, int laneCount) {
    writer = new BitWriter(capacity * MAX_STEP_BYTES + MAX_TABLE_BYTES);
    columnEncoder = new ColumnEncoder(writer, capacity, StepFormat.FIRM_SYMBOL_COUNT);
    timeEncoder = new TimeEncoder(capacity);
    firmSymbols = new int[capacity];
    operations = new int[capacity];
    targetStart = ID_GAPS + capacity;
    priceStart = targetStart + capacity;
    quantityStart = priceStart + capacity;
    memory = new long[quantityStart + capacity];
    for (int type = 0; type < TYPE_COUNT; type++) {
      memory[HAS_TARGET + type] = StepFormat.hasTarget(type) ? 1 : 0;
      memory[HAS_PRICE + type] = StepFormat.hasPrice(type) ? 1 : 0;
      memory[HAS_QUANTITY + type] = StepFormat.hasQuantity(type) ? 1 : 0;
      memory[LAST_ID_STARTS + type] = (long) LAST_IDS + StepFormat.getIdIndex(0, type);
    }
    this.laneCount = laneCount;
    for (int firm = 0; firm < Limits.MAX_FIRMS; firm++) {
      lanesByFirm[firm] = firm % laneCount;
    }
    clearColumns();
  }

  int getStepCount() {
    return stepCount;
  }

  long getFirstTimestamp() {
    return timeEncoder.getFirstTimestamp();
  }

  void appendSteps(long[] words, int fromIndex, int count) {
    Objects.checkFromIndexSize(fromIndex, count, words.length / WORDS);
    Objects.checkFromIndexSize(stepCount, count, operations.length);
    splitSteps(words, fromIndex * WORDS, stepCount, stepCount + count);
    timeEncoder.appendSteps(words, (long) fromIndex * WORDS, count, stepCount);
    stepCount += count;
  }

  /**
   * Writes the bit string of the appended steps, at least one, and returns the last one's time.
   * They are discarded even if one is invalid.
   */
  long encodeSteps(LongUnaryOperator timestampToMicros, long previousTimeMicros) {
    try {
      separateOperations();
      boolean isGrouped = isGroupedByLane(stepCount);
      if (isGrouped) {
        replaceLanesByDistances(stepCount);
      }
      int referencePrice = estimateMedianPrice();
      replacePricesByDistances(referencePrice);
      writer.reset();
      writer.writeGamma(isGrouped ? laneCount : 1);
      writer.writeBits(referencePrice, Integer.SIZE);
      columnEncoder.writeSymbolColumn(firmSymbols, stepCount, StepFormat.FIRM_SYMBOL_COUNT);
      columnEncoder.writeSymbolColumn(operations, stepCount, StepFormat.OPERATION_SYMBOL_COUNT);
      writeValues(ID_GAPS, idGapEnd);
      writeValues(targetStart, targetEnd);
      writeValues(priceStart, priceEnd);
      writeValues(quantityStart, quantityEnd);
      long lastTimeMicros = timeEncoder.splitTimes(timestampToMicros, previousTimeMicros);
      timeEncoder.writeColumns(writer, columnEncoder);
      return lastTimeMicros;
    } finally {
      clearColumns();
    }
  }

  /** Copies the bit string, and returns its length in bytes. */
  int copyColumns(MutableDirectBuffer buffer, int offset) {
    int length = Math.ceilDiv(writer.getPosition(), Byte.SIZE);
    buffer.putBytes(offset, writer.getBytes(), 0, length);
    return length;
  }

  private void clearColumns() {
    stepCount = 0;
    idGapEnd = ID_GAPS;
    targetEnd = targetStart;
    priceEnd = priceStart;
    quantityEnd = quantityStart;
    timeEncoder.clear();
  }

  private void writeValues(int startIndex, int endIndex) {
    writer.writeGamma(endIndex - startIndex + 1);
    if (endIndex > startIndex) {
      columnEncoder.writeValueColumn(memory, startIndex, endIndex - startIndex);
    }
  }

  /** Each field is stored, and its column's cursor advances only if the step has that field. */
  private void splitSteps(long[] words, long firstWord, int startIndex, int endIndex) {
    long[] data = memory;
    int[] headers = firmSymbols;
    long gapIndex = idGapEnd;
    long targetIndex = targetEnd;
    long priceIndex = priceEnd;
    long quantityIndex = quantityEnd;
    long word = firstWord;
    for (int index = startIndex; index < endIndex; index++, word += WORDS) {
      long header = getLong(words, word);
      long id = getLong(words, word + StepBatch.CLIENT_ORDER_ID_WORD);
      long type = header >>> OPERATION_SHIFT & (TYPE_COUNT - 1);
      long idIndex = getLong(data, LAST_ID_STARTS + type) + (header & FIRM_MASK);
      long gap = id - getLong(data, idIndex);
      long hasGap = ((long) Long.numberOfTrailingZeros(gap - 1) >>> 6) ^ 1;
      putLong(data, idIndex, id);
      putLong(data, gapIndex, gap);
      gapIndex += hasGap;
      putInt(
          headers,
          index,
          ((int) header & HEADER_BITS) | (int) hasGap << (OPERATION_SHIFT + StepFormat.ID_GAP_BIT));
      putLong(data, targetIndex, id - getLong(words, word + StepBatch.TARGET_ORDER_ID_WORD));
      targetIndex += getLong(data, HAS_TARGET + type);
      long priceQuantity = getLong(words, word + StepBatch.PRICE_QUANTITY_WORD);
      putLong(data, priceIndex, priceQuantity << Integer.SIZE | (header & HEADER_BITS));
      priceIndex += getLong(data, HAS_PRICE + type);
      putLong(data, quantityIndex, priceQuantity >> Integer.SIZE);
      quantityIndex += getLong(data, HAS_QUANTITY + type);
    }
    idGapEnd = (int) gapIndex;
    targetEnd = (int) targetIndex;
    priceEnd = (int) priceIndex;
    quantityEnd = (int) quantityIndex;
  }

  /** Also clears the firms' last ids. The compiler vectorizes these loops. */
  private void separateOperations() {
    int[] firms = firmSymbols;
    int[] symbols = operations;
    int count = stepCount;
    int headerBits = 0;
    int maxType = 0;
    for (int index = 0; index < count; index++) {
      headerBits |= firms[index];
      maxType = Math.max(maxType, firms[index] >>> OPERATION_SHIFT & (TYPE_COUNT - 1));
    }
    for (int index = 0; index < count; index++) {
      symbols[index] = firms[index] >>> OPERATION_SHIFT;
    }
    for (int index = 0; index < count; index++) {
      firms[index] &= FIRM_MASK;
    }
    int idCount =
        maxType < OrderType.CONTROL ? (headerBits & FIRM_MASK) + 1 : StepFormat.ID_INDEX_COUNT;
    Arrays.fill(memory, LAST_IDS, LAST_IDS + idCount, 0);
    if ((headerBits & HEADER_BITS & ~VALID_HEADER_BITS) != 0 || maxType > StepFormat.MAX_TYPE) {
      throw new IllegalArgumentException("a step has an undefined firm or type");
    }
  }

  /** Before, an entry has the price in its high half and the step's header in its low half. */
  private void replacePricesByDistances(int referencePrice) {
    long[] data = memory;
    long reference = (long) referencePrice << Integer.SIZE;
    for (int index = priceStart, endIndex = priceEnd; index < endIndex; index++) {
      long sellMask = data[index] << (63 - OPERATION_SHIFT - StepFormat.SELL_BIT) >> 63;
      data[index] = ((data[index] - reference) >> Integer.SIZE) ^ sellMask;
    }
  }

  /**
   * Returns whether most of the first steps are on the previous step's lane or closely after it.
   */
  private boolean isGroupedByLane(int stepCount) {
    int sampleCount = Math.min(stepCount, 4 * SAMPLE_COUNT);
    int nearCount = 0;
    for (int index = 1; index < sampleCount; index++) {
      int distance = lanesByFirm[firmSymbols[index]] - lanesByFirm[firmSymbols[index - 1]];
      nearCount += ((distance & 0xFF) - 4) >>> 31;
    }
    return laneCount > 1 && 2 * nearCount > sampleCount;
  }

  private void replaceLanesByDistances(int stepCount) {
    int[] symbols = firmSymbols;
    int[] lanes = lanesByFirm;
    int modulus = laneCount;
    int previousLane = 0;
    for (int index = 0; index < stepCount; index++) {
      int firm = getInt(symbols, index);
      int lane = getInt(lanes, firm);
      putInt(symbols, index, firm - previousLane + (modulus & ((lane - previousLane) >> 31)));
      previousLane = lane;
    }
  }

  // A median, because one invalid price must not make all the others distant.
  private int estimateMedianPrice() {
    int count = 0;
    int stride = (priceEnd - priceStart) / SAMPLE_COUNT + 1;
    for (int index = priceStart; index < priceEnd; index += stride) {
      priceSamples[count++] = (int) (memory[index] >> Integer.SIZE);
    }
    for (int sorted = 1; sorted < count; sorted++) {
      int price = priceSamples[sorted];
      int index = sorted;
      for (; index > 0 && priceSamples[index - 1] > price; index--) {
        priceSamples[index] = priceSamples[index - 1];
      }
      priceSamples[index] = price;
    }
    return count == 0 ? 0 : priceSamples[count / 2];
  }
}
