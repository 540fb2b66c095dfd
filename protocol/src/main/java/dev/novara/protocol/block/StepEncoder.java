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
 * Splits steps into the columns of {@link StepFormat}. The loops over steps have no data-dependent
 * branch. Their unchecked indexes are masked, or at most the step index, which {@link #encodeSteps}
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

  private final BitWriter writer;
  private final ColumnEncoder columnEncoder;
  private final TimeEncoder timeEncoder;
  private final int[] firmSymbols;
  private final int[] operations;
  private final long[] idGaps;
  private final long[] targetDistances;
  private final long[] priceDistances;
  private final long[] quantities;
  private final long[] lastIds = new long[StepFormat.ID_INDEX_COUNT];
  private final int[] lanesByFirm = new int[Limits.MAX_FIRMS];
  private final int[] priceSamples = new int[SAMPLE_COUNT];
  private final int laneCount;
  private int targetCount;
  private int priceCount;
  private int quantityCount;

  StepEncoder(int capacity, int laneCount) {
    writer = new BitWriter(capacity * MAX_STEP_BYTES + MAX_TABLE_BYTES);
    columnEncoder = new ColumnEncoder(writer, capacity, StepFormat.FIRM_SYMBOL_COUNT);
    timeEncoder = new TimeEncoder(capacity);
    firmSymbols = new int[capacity];
    operations = new int[capacity];
    idGaps = new long[capacity];
    targetDistances = new long[capacity];
    priceDistances = new long[capacity];
    quantities = new long[capacity];

    this.laneCount = laneCount;
    for (int firm = 0; firm < Limits.MAX_FIRMS; firm++) {
      lanesByFirm[firm] = firm % laneCount;
    }
  }

  /** Starts a bit string with the columns of at least one step. */
  void encodeSteps(long[] words, int fromIndex, int stepCount) {
    Objects.checkFromIndexSize(fromIndex, stepCount, words.length / WORDS);
    Objects.checkIndex(stepCount - 1, operations.length);
    int firstWord = fromIndex * WORDS;
    int idGapCount = splitIds(words, firstWord, stepCount);
    boolean isGrouped = isGroupedByLane(stepCount);
    if (isGrouped) {
      replaceLanesByDistances(stepCount);
    }
    int referencePrice = estimateMedianPrice(words, firstWord, stepCount);
    splitValues(words, firstWord, stepCount, referencePrice);
    writer.reset();
    writer.writeGamma(isGrouped ? laneCount : 1);
    writer.writeBits(referencePrice, Integer.SIZE);
    columnEncoder.writeSymbolColumn(firmSymbols, stepCount, StepFormat.FIRM_SYMBOL_COUNT);
    columnEncoder.writeSymbolColumn(operations, stepCount, StepFormat.OPERATION_SYMBOL_COUNT);
    writeValues(idGaps, idGapCount);
    writeValues(targetDistances, targetCount);
    writeValues(priceDistances, priceCount);
    writeValues(quantities, quantityCount);
  }

  /** Appends the times of those steps, and returns the last one. */
  long encodeTimes(
      long[] words,
      int fromIndex,
      int stepCount,
      LongUnaryOperator timestampToMicros,
      long previousTimeMicros) {
    long lastTimeMicros =
        timeEncoder.splitTimes(
            words, (long) fromIndex * WORDS, stepCount, timestampToMicros, previousTimeMicros);
    timeEncoder.writeColumns(writer, columnEncoder);
    return lastTimeMicros;
  }

  /** Copies the bit string, and returns its length in bytes. */
  int copyColumns(MutableDirectBuffer buffer, int offset) {
    int length = Math.ceilDiv(writer.getPosition(), Byte.SIZE);
    buffer.putBytes(offset, writer.getBytes(), 0, length);
    return length;
  }

  private void writeValues(long[] values, int count) {
    writer.writeGamma(count + 1);
    if (count > 0) {
      columnEncoder.writeValueColumn(values, count);
    }
  }

  private int splitIds(long[] words, long firstWord, int stepCount) {
    long[] ids = lastIds;
    long[] gaps = idGaps;
    int[] firms = firmSymbols;
    int[] symbols = operations;
    int headerBits = 0;
    long gapCount = 0;
    for (int index = 0; index < stepCount; index++) {
      int header = (int) getLong(words, firstWord + (long) index * WORDS);
      long id = getLong(words, firstWord + (long) index * WORDS + StepBatch.CLIENT_ORDER_ID_WORD);
      long firm = header & FIRM_MASK;
      long gap = id - getLong(ids, firm);
      long hasGap = ((long) Long.numberOfTrailingZeros(gap - 1) >>> 6) ^ 1;
      putLong(ids, firm, id);
      putLong(gaps, gapCount, gap);
      gapCount += hasGap;
      putInt(firms, index, (int) firm);
      putInt(symbols, index, (header >>> 16 & 0xFF) | (int) hasGap << StepFormat.ID_GAP_BIT);
      headerBits |= header;
    }
    Arrays.fill(ids, 0, (headerBits & FIRM_MASK) + 1, 0);
    int maxType = 0;
    for (int index = 0; index < stepCount; index++) {
      maxType = Math.max(maxType, getInt(symbols, index) & 0xF);
    }
    if ((headerBits & HEADER_BITS & ~VALID_HEADER_BITS) != 0 || maxType > StepFormat.MAX_TYPE) {
      throw new IllegalArgumentException("a step has an undefined firm or type");
    }
    return maxType == OrderType.CONTROL
        ? separateControlIds(words, firstWord, stepCount)
        : (int) gapCount;
  }

  /** Computes the id gaps again. Control steps are too rare for a test in the fast loop. */
  private int separateControlIds(long[] words, long firstWord, int stepCount) {
    int gapCount = 0;
    for (int index = 0; index < stepCount; index++) {
      long id = getLong(words, firstWord + (long) index * WORDS + StepBatch.CLIENT_ORDER_ID_WORD);
      int idIndex = StepFormat.getIdIndex(firmSymbols[index], operations[index] & 0xF);
      operations[index] &= ~(1 << StepFormat.ID_GAP_BIT);
      if (id != lastIds[idIndex] + 1) {
        operations[index] |= 1 << StepFormat.ID_GAP_BIT;
        idGaps[gapCount++] = id - lastIds[idIndex];
      }
      lastIds[idIndex] = id;
    }
    Arrays.fill(lastIds, 0);
    return gapCount;
  }

  private void splitValues(long[] words, long firstWord, int stepCount, int referencePrice) {
    int[] symbols = operations;
    long[] targets = targetDistances;
    long[] prices = priceDistances;
    long[] sizes = quantities;
    long targetIndex = 0;
    long priceIndex = 0;
    long quantityIndex = 0;
    for (int index = 0; index < stepCount; index++) {
      long word = firstWord + (long) index * WORDS;
      int operation = getInt(symbols, index);
      long priceQuantity = getLong(words, word + StepBatch.PRICE_QUANTITY_WORD);
      putLong(
          targets,
          targetIndex,
          getLong(words, word + StepBatch.CLIENT_ORDER_ID_WORD)
              - getLong(words, word + StepBatch.TARGET_ORDER_ID_WORD));
      putLong(
          prices,
          priceIndex,
          StepFormat.orientBySide((int) priceQuantity - referencePrice, operation));
      putLong(sizes, quantityIndex, priceQuantity >> 32);
      targetIndex += StepFormat.TARGET_OPERATIONS >>> operation & 1;
      priceIndex += StepFormat.PRICE_OPERATIONS >>> operation & 1;
      quantityIndex += StepFormat.QUANTITY_OPERATIONS >>> operation & 1;
    }
    targetCount = (int) targetIndex;
    priceCount = (int) priceIndex;
    quantityCount = (int) quantityIndex;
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
  private int estimateMedianPrice(long[] words, int firstWord, int stepCount) {
    int count = 0;
    int stride = stepCount / (2 * SAMPLE_COUNT) + 1;
    for (int index = 0; index < stepCount && count < SAMPLE_COUNT; index += stride) {
      priceSamples[count] = (int) words[firstWord + index * WORDS + StepBatch.PRICE_QUANTITY_WORD];
      count += (int) (StepFormat.PRICE_OPERATIONS >>> operations[index] & 1);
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
