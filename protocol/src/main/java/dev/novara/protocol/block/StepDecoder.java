package dev.novara.protocol.block;

import static dev.novara.protocol.runtime.UncheckedArrays.getInt;
import static dev.novara.protocol.runtime.UncheckedArrays.getLong;
import static dev.novara.protocol.runtime.UncheckedArrays.putLong;

import dev.novara.protocol.Limits;
import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntUnaryOperator;

/**
 * Joins the untrusted columns of {@link StepFormat} into steps. The loops over steps have no
 * data-dependent branch. Their unchecked indexes are masked, or at most the step index, which
 * {@link #decode} checks.
 */
final class StepDecoder {
  private static final int WORDS = StepBatch.WORDS_PER_STEP;
  private static final int FIRM_MASK = Limits.MAX_FIRMS - 1;

  // A decoded operation has the type and the flags where a step's header has them, and these bits.
  private static final int ID_GAP_BIT = 31;
  private static final int TARGET_BIT = 30;
  private static final int PRICE_BIT = 29;
  private static final int QUANTITY_BIT = 28;
  private static final int HEADER_MASK = 0xFF << 16;

  private final BitReader reader;
  private final ColumnDecoder columnDecoder;
  private final int[] firms;
  private final int[] operations;
  private final long[] values;
  private final long[] quantities;
  private final long[] lastIds = new long[StepFormat.ID_INDEX_COUNT];
  private final IntUnaryOperator firmMapping = this::splitFirmSymbol;
  private final IntUnaryOperator operationMapping = this::expandOperation;
  private final IntUnaryOperator version1OperationMapping = this::expandVersion1Operation;
  private int laneModulus;
  private boolean hasControlStep;

  StepDecoder(int capacity) {
    reader =
        new BitReader(
            BlockHeader.getMaxBlockBytes(capacity), ColumnDecoder.getOverrunBytes(capacity));
    columnDecoder = new ColumnDecoder(reader, Math.min(capacity, StepFormat.FIRM_SYMBOL_COUNT));
    firms = new int[capacity];
    operations = new int[capacity];
    values = new long[capacity];
    quantities = new long[capacity];
  }

  int getCapacity() {
    return values.length;
  }

  /** Decodes at least one step. */
  void decode(BlockHeader block, long[] words) {
    int stepCount = block.getStepCount();
    int length = block.getLength() - block.getBodyOffset();
    Objects.checkIndex(stepCount - 1, Math.min(values.length, words.length / WORDS));
    Objects.checkIndex(length, BlockHeader.getMaxBlockBytes(values.length));
    reader.load(block.getBuffer(), block.getOffset() + block.getBodyOffset(), length);
    hasControlStep = false;
    laneModulus = reader.readGamma(Limits.MAX_LANES);
    int referencePrice = (int) reader.readBits(Integer.SIZE);
    columnDecoder.readSymbolColumn(firms, stepCount, StepFormat.FIRM_SYMBOL_COUNT, firmMapping);
    if (block.hasTimes()) {
      columnDecoder.readSymbolColumn(
          operations, stepCount, StepFormat.OPERATION_SYMBOL_COUNT, operationMapping);
    } else {
      columnDecoder.readSymbolColumn(
          operations, stepCount, 2 << StepFormat.VERSION_1_ID_GAP_BIT, version1OperationMapping);
    }
    joinIds(stepCount, words, readValues(values, stepCount));
    if (hasControlStep) {
      separateControlIds(stepCount, words);
    }
    joinTargets(stepCount, words, readValues(values, stepCount));
    joinPricesAndQuantities(
        stepCount,
        words,
        referencePrice,
        readValues(values, stepCount),
        readValues(quantities, stepCount));
  }

  /** Continues after {@link #decode} with the columns of {@link TimeEncoder}. */
  void decodeTimes(BlockHeader block, long[] timesMicros) {
    int endIndex = block.getStepCount();
    int changeCount = block.hasTimes() ? reader.readGamma(endIndex) - 1 : 0;
    long[] runLengths = values;
    long[] increments = quantities;
    if (changeCount > 0) {
      columnDecoder.readValueColumn(runLengths, changeCount);
      columnDecoder.readValueColumn(increments, changeCount);
    }
    checkEnd(block.getLength() - block.getBodyOffset());
    long micros = block.getLastTimeMicros();
    for (int run = 0; run < changeCount; run++) {
      micros -= checkRunValue("time increment", increments[run], micros);
    }
    int index = 0;
    for (int run = 0; run < changeCount; run++) {
      int runEnd =
          index + (int) checkRunValue("run length", runLengths[run], endIndex - 1L - index);
      Arrays.fill(timesMicros, index, runEnd, micros);
      index = runEnd;
      micros += increments[run];
    }
    Arrays.fill(timesMicros, index, endIndex, micros);
  }

  private static long checkRunValue(String name, long value, long maximum) {
    if (value < 1 || value > maximum) {
      throw new MalformedDataException(
          "block payload has the " + name + " " + value + ", expected 1 to " + maximum);
    }
    return value;
  }

  private void checkEnd(int length) {
    if (Math.ceilDiv(reader.getPosition(), Byte.SIZE) != length) {
      throw new MalformedDataException(
          "block payload has "
              + length
              + " bytes, but its columns end at bit "
              + reader.getPosition());
    }
  }

  private int readValues(long[] target, int stepCount) {
    int count = reader.readGamma(stepCount + 1) - 1;
    if (count > 0) {
      columnDecoder.readValueColumn(target, count);
    }
    return count;
  }

  private void joinIds(int stepCount, long[] words, int gapCount) {
    int[] firmEntries = firms;
    int[] operationEntries = operations;
    long[] gaps = values;
    long[] ids = lastIds;
    int modulus = laneModulus;
    int lane = 0;
    int firmBits = 0;
    long gapIndex = 0;
    for (int index = 0; index < stepCount; index++) {
      int firmEntry = getInt(firmEntries, index);
      int operation = getInt(operationEntries, index);
      lane += (byte) (firmEntry >> 8);
      lane += modulus & (lane >> 31);
      int firm = (firmEntry >>> 16) + lane;
      long gapMask = getMask(operation, ID_GAP_BIT);
      long id = getLong(ids, firm & FIRM_MASK) + 1 + ((getLong(gaps, gapIndex) - 1) & gapMask);
      putLong(ids, firm & FIRM_MASK, id);
      gapIndex -= gapMask;
      firmBits |= firm;
      putLong(words, (long) index * WORDS, firm | (operation & HEADER_MASK));
      putLong(words, (long) index * WORDS + StepBatch.CLIENT_ORDER_ID_WORD, id);
    }
    Arrays.fill(ids, 0, (firmBits & FIRM_MASK) + 1, 0);
    if (firmBits > FIRM_MASK) {
      throw new MalformedDataException("block payload has a firm above " + FIRM_MASK);
    }
    checkEntryCount("id", gapCount, gapIndex);
  }

  /** Computes the ids again. Control steps are too rare for a test in the fast loop. */
  private void separateControlIds(int stepCount, long[] words) {
    int gapIndex = 0;
    for (int index = 0; index < stepCount; index++) {
      long header = words[index * WORDS];
      int idIndex =
          StepFormat.getIdIndex(StepBatch.unpackFirm(header), StepBatch.unpackType(header));
      lastIds[idIndex] += getMask(operations[index], ID_GAP_BIT) == 0 ? 1 : values[gapIndex++];
      words[index * WORDS + StepBatch.CLIENT_ORDER_ID_WORD] = lastIds[idIndex];
    }
    Arrays.fill(lastIds, 0);
  }

  private void joinTargets(int stepCount, long[] words, int targetCount) {
    int[] operationEntries = operations;
    long[] distances = values;
    long targetIndex = 0;
    for (int index = 0; index < stepCount; index++) {
      long mask = getMask(getInt(operationEntries, index), TARGET_BIT);
      putLong(
          words,
          (long) index * WORDS + StepBatch.TARGET_ORDER_ID_WORD,
          (getLong(words, (long) index * WORDS + StepBatch.CLIENT_ORDER_ID_WORD)
                  - getLong(distances, targetIndex))
              & mask);
      targetIndex -= mask;
    }
    checkEntryCount("target", targetCount, targetIndex);
  }

  private void joinPricesAndQuantities(
      int stepCount, long[] words, int referencePrice, int priceCount, int quantityCount) {
    int[] operationEntries = operations;
    long[] distances = values;
    long[] sizes = quantities;
    long priceIndex = 0;
    long quantityIndex = 0;
    for (int index = 0; index < stepCount; index++) {
      int operation = getInt(operationEntries, index);
      long priceMask = getMask(operation, PRICE_BIT);
      long quantityMask = getMask(operation, QUANTITY_BIT);
      int price =
          referencePrice
              + StepFormat.orientBySide((int) getLong(distances, priceIndex), operation >> 16);
      putLong(
          words,
          (long) index * WORDS + StepBatch.PRICE_QUANTITY_WORD,
          (getLong(sizes, quantityIndex) & quantityMask) << 32
              | Integer.toUnsignedLong(price & (int) priceMask));
      priceIndex -= priceMask;
      quantityIndex -= quantityMask;
    }
    checkEntryCount("price", priceCount, priceIndex);
    checkEntryCount("quantity", quantityCount, quantityIndex);
  }

  /** Returns all ones if {@code bit} is set, else 0. */
  private static long getMask(int operation, int bit) {
    return (long) operation << (63 - bit) >> 63;
  }

  /** Returns the firm less its lane, then the lane distance less the modulus as a signed byte. */
  private int splitFirmSymbol(int symbol) {
    int laneDistance = symbol % laneModulus;
    return (symbol - laneDistance) << 8 | ((laneDistance - laneModulus) & 0xFF);
  }

  private int expandVersion1Operation(int symbol) {
    checkType(symbol, OrderType.DISCONNECT_CANCEL);
    return expandOperation(
        (symbol & 0x3F) | symbol >>> StepFormat.VERSION_1_ID_GAP_BIT << StepFormat.ID_GAP_BIT);
  }

  private static void checkType(int symbol, int maxType) {
    if ((symbol & 0xF) > maxType) {
      throw new MalformedDataException("block payload has the undefined type " + (symbol & 0xF));
    }
  }

  private int expandOperation(int symbol) {
    checkType(symbol, StepFormat.MAX_TYPE);
    hasControlStep |= (symbol & 0xF) == OrderType.CONTROL;
    int operation =
        (symbol << 16 & HEADER_MASK)
            | symbol >>> StepFormat.ID_GAP_BIT << ID_GAP_BIT
            | (int) (StepFormat.TARGET_OPERATIONS >>> symbol & 1) << TARGET_BIT
            | (int) (StepFormat.PRICE_OPERATIONS >>> symbol & 1) << PRICE_BIT
            | (int) (StepFormat.QUANTITY_OPERATIONS >>> symbol & 1) << QUANTITY_BIT;
    return operation >>> 8;
  }

  private static void checkEntryCount(String columnName, int count, long expectedCount) {
    if (count != expectedCount) {
      throw new MalformedDataException(
          "block payload has " + count + " " + columnName + " entries, expected " + expectedCount);
    }
  }
}
