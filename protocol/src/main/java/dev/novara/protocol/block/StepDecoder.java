package dev.novara.protocol.block;

import static dev.novara.protocol.runtime.UncheckedArrays.getInt;
import static dev.novara.protocol.runtime.UncheckedArrays.getLong;
import static dev.novara.protocol.runtime.UncheckedArrays.putLong;

import dev.novara.protocol.Limits;
import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.StepBatch;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import org.agrona.DirectBuffer;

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
  private static final int HEADER_MASK = 0x3F << 16;

  private final BitReader reader;
  private final ColumnDecoder columnDecoder;
  private final int[] firms;
  private final int[] operations;
  private final long[] values;
  private final long[] quantities;
  private final long[] lastIds = new long[Limits.MAX_FIRMS];
  private final IntUnaryOperator firmMapping = this::splitFirmSymbol;
  private final IntUnaryOperator operationMapping = StepDecoder::expandOperation;
  private int laneModulus;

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
  void decode(DirectBuffer buffer, int offset, int length, int stepCount, long[] words) {
    Objects.checkIndex(stepCount - 1, Math.min(values.length, words.length / WORDS));
    Objects.checkIndex(length, BlockHeader.getMaxBlockBytes(values.length));
    reader.load(buffer, offset, length);
    laneModulus = reader.readGamma(Limits.MAX_LANES);
    int referencePrice = (int) reader.readBits(Integer.SIZE);
    columnDecoder.readSymbolColumn(firms, stepCount, StepFormat.FIRM_SYMBOL_COUNT, firmMapping);
    columnDecoder.readSymbolColumn(
        operations, stepCount, StepFormat.OPERATION_SYMBOL_COUNT, operationMapping);
    joinIds(stepCount, words, readValues(values, stepCount));
    joinTargets(stepCount, words, readValues(values, stepCount));
    joinPricesAndQuantities(
        stepCount,
        words,
        referencePrice,
        readValues(values, stepCount),
        readValues(quantities, stepCount));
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
      putLong(words, (long) index * WORDS + 1, id);
    }
    Arrays.fill(ids, 0, (firmBits & FIRM_MASK) + 1, 0);
    if (firmBits > FIRM_MASK) {
      throw new MalformedDataException("block payload has a firm above " + FIRM_MASK);
    }
    checkEntryCount("id", gapCount, gapIndex);
  }

  private void joinTargets(int stepCount, long[] words, int targetCount) {
    int[] operationEntries = operations;
    long[] distances = values;
    long targetIndex = 0;
    for (int index = 0; index < stepCount; index++) {
      long mask = getMask(getInt(operationEntries, index), TARGET_BIT);
      putLong(
          words,
          (long) index * WORDS + 2,
          (getLong(words, (long) index * WORDS + 1) - getLong(distances, targetIndex)) & mask);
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
          (long) index * WORDS + 3,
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

  private static int expandOperation(int symbol) {
    if ((symbol & 0xF) > StepFormat.MAX_TYPE) {
      throw new MalformedDataException("block payload has the undefined type " + (symbol & 0xF));
    }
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
