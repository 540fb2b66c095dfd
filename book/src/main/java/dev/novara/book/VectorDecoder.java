package dev.novara.book;

import static dev.novara.book.BookMemory.getLong;
import static dev.novara.book.BookMemory.getUnsignedInt;
import static dev.novara.book.Layout.ADD_LIST;
import static dev.novara.book.Layout.EARLIER_IDS;
import static dev.novara.book.Layout.FIRM_MULTIPLIER;
import static dev.novara.book.Layout.GENERAL_STEPS;
import static dev.novara.book.Layout.HEADER_COLUMN;
import static dev.novara.book.Layout.ID_COLUMN;
import static dev.novara.book.Layout.ID_MULTIPLIER;
import static dev.novara.book.Layout.INCREMENT_COLUMN;
import static dev.novara.book.Layout.ITEM_BYTES;
import static dev.novara.book.Layout.MIN_PASSIVE_PRICE;
import static dev.novara.book.Layout.ORDER_BYTES;
import static dev.novara.book.Layout.PASSIVE_PRICE_COUNT;
import static dev.novara.book.Layout.PRICE_QUANTITY_COLUMN;
import static dev.novara.book.Layout.REMOVE_LIST;
import static dev.novara.book.Layout.REPLACE_LIST;
import static dev.novara.book.Layout.STEP_RECORDS;
import static dev.novara.book.Layout.TARGET_ID_COLUMN;
import static dev.novara.book.Layout.TARGET_KEYS;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static jdk.incubator.vector.VectorOperators.GT;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.NE;
import static jdk.incubator.vector.VectorOperators.ULT;
import static jdk.incubator.vector.VectorOperators.XOR;

import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import java.lang.foreign.MemorySegment;
import java.util.stream.IntStream;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;
import org.agrona.UnsafeApi;

/**
 * The 512-bit form of the partition, allocation and key passes of {@link BatchDecoder}, after its
 * id pass. Each pass can write up to {@link #LENGTH} elements beyond the end of a list.
 *
 * <p>A vector is allocated unless C2 has compiled all its uses. So no vector is passed to a method
 * of this package, and each pass runs in every batch and is compiled alone.
 */
final class VectorDecoder {
  static final int LENGTH = 8;

  private static final VectorSpecies<Long> SPECIES = LongVector.SPECIES_512;

  @SuppressWarnings("restricted")
  private static final MemorySegment MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

  // Lane indexes into the concatenation of two vectors. The first two transpose four by four words.
  private static final long[] WORDS_0_1 = {0, 4, 8, 12, 1, 5, 9, 13};
  private static final long[] WORDS_2_3 = {2, 6, 10, 14, 3, 7, 11, 15};
  private static final long[] LOW_HALVES = {0, 1, 2, 3, 8, 9, 10, 11};
  private static final long[] HIGH_HALVES = {4, 5, 6, 7, 12, 13, 14, 15};
  private static final long[] LANE_INDEXES = {0, 1, 2, 3, 4, 5, 6, 7};

  private static final long[] INCREMENTS_BY_TYPE =
      IntStream.range(0, 16).mapToLong(type -> BatchDecoder.computeIncrements(type, 0)).toArray();

  private static final long KEEP_QUANTITY_MASK = StepBatch.packHeader(0, 0xF, OrderFlags.KEEP_QUANTITY);
  private static final long KEEP_QUANTITY_REPLACE =
      StepBatch.packHeader(0, OrderType.REPLACE, OrderFlags.KEEP_QUANTITY);

  private VectorDecoder() {}

  /** Transposes the inputs into columns, presets the outputs, and marks the general steps. */
  static void runPartitionPass(long base, long endStep) {
    LongVector words01 = LongVector.fromArray(SPECIES, WORDS_0_1, 0);
    LongVector words23 = LongVector.fromArray(SPECIES, WORDS_2_3, 0);
    LongVector lowHalves = LongVector.fromArray(SPECIES, LOW_HALVES, 0);
    LongVector highHalves = LongVector.fromArray(SPECIES, HIGH_HALVES, 0);
    LongVector lanes = LongVector.fromArray(SPECIES, LANE_INDEXES, 0);
    LongVector lowTypes = LongVector.fromArray(SPECIES, INCREMENTS_BY_TYPE, 0);
    LongVector highTypes = LongVector.fromArray(SPECIES, INCREMENTS_BY_TYPE, LENGTH);
    LongVector zero = LongVector.zero(SPECIES);
    LongVector earlierSizes = zero;
    long stepCount = endStep >>> StepRecords.RECORD_SHIFT;
    for (long index = 0, end = (stepCount + 7) & -LENGTH; index != end; index += LENGTH) {
      long record = base + index * StepRecords.RECORD_BYTES + STEP_RECORDS;
      long column = base + index * Long.BYTES;
      LongVector input0 = LongVector.fromMemorySegment(SPECIES, MEMORY, record, LITTLE_ENDIAN);
      LongVector input1 = LongVector.fromMemorySegment(SPECIES, MEMORY, record + 64, LITTLE_ENDIAN);
      LongVector input2 = LongVector.fromMemorySegment(SPECIES, MEMORY, record + 128, LITTLE_ENDIAN);
      LongVector input3 = LongVector.fromMemorySegment(SPECIES, MEMORY, record + 192, LITTLE_ENDIAN);
      LongVector low01 = words01.selectFrom(input0, input1);
      LongVector low23 = words23.selectFrom(input0, input1);
      LongVector high01 = words01.selectFrom(input2, input3);
      LongVector high23 = words23.selectFrom(input2, input3);
      LongVector headers = lowHalves.selectFrom(low01, high01);
      LongVector ids = highHalves.selectFrom(low01, high01);
      LongVector earlierIds =
          LongVector.fromMemorySegment(SPECIES, MEMORY, column + EARLIER_IDS, LITTLE_ENDIAN);

      LongVector typeIncrements = headers.lanewise(LSHR, 16).and(0xF).selectFrom(lowTypes, highTypes);
      VectorMask<Long> usesId =
          ids.compare(GT, earlierIds)
              .and(typeIncrements.compare(NE, 0))
              .and(headers.and(BatchDecoder.FIRM_OVERFLOW_BITS).eq(0));
      VectorMask<Long> keepsQuantity = headers.and(KEEP_QUANTITY_MASK).eq(KEEP_QUANTITY_REPLACE);
      LongVector requestIncrements =
          typeIncrements.or(zero.blend(BatchDecoder.GENERAL_INCREMENT, keepsQuantity));
      LongVector increments =
          zero.blend(
              zero.add(BatchDecoder.GENERAL_INCREMENT).blend(requestIncrements, usesId),
              lanes.lt(stepCount - index));
      long generalBits = increments.and(BatchDecoder.GENERAL_INCREMENT).compare(NE, 0).toLong();
      UnsafeApi.putByte(base + (index >>> 3) + GENERAL_STEPS, (byte) generalBits);

      LongVector sums = increments.add(lanes.add(7).selectFrom(zero, increments));
      sums = sums.add(lanes.add(6).selectFrom(zero, sums));
      sums = sums.add(lanes.add(4).selectFrom(zero, sums)).add(earlierSizes);
      LongVector sizes = sums.sub(increments);
      earlierSizes = zero.add(7).selectFrom(sums, zero);
      LongVector low = lowHalves.selectFrom(zero, increments);
      LongVector high = highHalves.selectFrom(zero, increments);
      LongVector lowRest = lowHalves.selectFrom(earlierIds, sizes);
      LongVector highRest = highHalves.selectFrom(earlierIds, sizes);
      long output = record + StepRecords.DETAIL;
      words01.selectFrom(low, lowRest).intoMemorySegment(MEMORY, output, LITTLE_ENDIAN);
      words23.selectFrom(low, lowRest).intoMemorySegment(MEMORY, output + 64, LITTLE_ENDIAN);
      words01.selectFrom(high, highRest).intoMemorySegment(MEMORY, output + 128, LITTLE_ENDIAN);
      words23.selectFrom(high, highRest).intoMemorySegment(MEMORY, output + 192, LITTLE_ENDIAN);

      LongVector targetIds = lowHalves.selectFrom(low23, high23);
      headers.intoMemorySegment(MEMORY, column + HEADER_COLUMN, LITTLE_ENDIAN);
      ids.intoMemorySegment(MEMORY, column + ID_COLUMN, LITTLE_ENDIAN);
      zero.blend(targetIds, targetIds.lt(ids))
          .intoMemorySegment(MEMORY, column + TARGET_ID_COLUMN, LITTLE_ENDIAN);
      highHalves
          .selectFrom(low23, high23)
          .intoMemorySegment(MEMORY, column + PRICE_QUANTITY_COLUMN, LITTLE_ENDIAN);
      increments.intoMemorySegment(MEMORY, column + INCREMENT_COLUMN, LITTLE_ENDIAN);
    }
  }

  /** Writes the new orders and the lists. Returns the add, remove and replace list's sizes. */
  static long runListingPass(long base, long endStep, long firstOrder) {
    LongVector words01 = LongVector.fromArray(SPECIES, WORDS_0_1, 0);
    LongVector words23 = LongVector.fromArray(SPECIES, WORDS_2_3, 0);
    LongVector lowHalves = LongVector.fromArray(SPECIES, LOW_HALVES, 0);
    LongVector highHalves = LongVector.fromArray(SPECIES, HIGH_HALVES, 0);
    LongVector lanes = LongVector.fromArray(SPECIES, LANE_INDEXES, 0);
    LongVector zero = LongVector.zero(SPECIES);
    LongVector idMultiplier = zero.add(getLong(base, ID_MULTIPLIER));
    LongVector firmMultiplier = zero.add(getLong(base, FIRM_MULTIPLIER));
    LongVector minPrice = zero.add(getUnsignedInt(base, MIN_PASSIVE_PRICE));
    LongVector priceCount = zero.add(getUnsignedInt(base, PASSIVE_PRICE_COUNT));
    long addBytes = 0;
    long removeBytes = 0;
    long replaceBytes = 0;
    long stepCount = endStep >>> StepRecords.RECORD_SHIFT;
    for (long index = 0, end = (stepCount + 7) & -LENGTH; index != end; index += LENGTH) {
      long column = base + index * Long.BYTES;
      LongVector headers =
          LongVector.fromMemorySegment(SPECIES, MEMORY, column + HEADER_COLUMN, LITTLE_ENDIAN);
      LongVector ids = LongVector.fromMemorySegment(SPECIES, MEMORY, column + ID_COLUMN, LITTLE_ENDIAN);
      LongVector targetIds =
          LongVector.fromMemorySegment(SPECIES, MEMORY, column + TARGET_ID_COLUMN, LITTLE_ENDIAN);
      LongVector terms =
          LongVector.fromMemorySegment(SPECIES, MEMORY, column + PRICE_QUANTITY_COLUMN, LITTLE_ENDIAN);
      LongVector increments =
          LongVector.fromMemorySegment(SPECIES, MEMORY, column + INCREMENT_COLUMN, LITTLE_ENDIAN);
      VectorMask<Long> isAdd = increments.and(ITEM_BYTES).compare(NE, 0);
      VectorMask<Long> isRemove = increments.and(BatchDecoder.REMOVE_INCREMENT).compare(NE, 0);
      VectorMask<Long> isReplace = isAdd.and(isRemove);
      LongVector steps = lanes.add(index).lanewise(LSHL, StepRecords.RECORD_SHIFT);
      LongVector firms = headers.and(0xFFFF);
      LongVector firmBits = firms.lanewise(LSHL, 16);
      LongVector salts = firms.mul(firmMultiplier);
      steps.compress(isAdd).intoMemorySegment(MEMORY, base + addBytes + ADD_LIST, LITTLE_ENDIAN);
      steps
          .compress(isReplace)
          .intoMemorySegment(MEMORY, base + replaceBytes + REPLACE_LIST, LITTLE_ENDIAN);
      steps
          .or(firmBits)
          .compress(isRemove)
          .intoMemorySegment(MEMORY, base + removeBytes + REMOVE_LIST, LITTLE_ENDIAN);
      targetIds
          .mul(idMultiplier)
          .add(salts)
          .compress(isRemove)
          .intoMemorySegment(MEMORY, base + removeBytes + TARGET_KEYS, LITTLE_ENDIAN);

      // A replace takes its side and its day flag from its target.
      LongVector flags = headers.lanewise(LSHR, 20).blend(zero, isRemove);
      LongVector prices = terms.and(0xFFFF_FFFFL);
      VectorMask<Long> mayBePassive =
          prices
              .sub(minPrice)
              .compare(ULT, priceCount)
              .and(increments.and(BatchDecoder.GENERAL_INCREMENT).eq(0));
      LongVector rankMasks = flags.and(OrderFlags.SELL).add(Integer.MAX_VALUE);
      LongVector ranks = zero.blend(terms.lanewise(XOR, rankMasks), mayBePassive).compress(isAdd);
      LongVector notionals = prices.mul(terms.lanewise(LSHR, 32)).compress(isAdd);
      LongVector keys = ids.mul(idMultiplier).add(salts).compress(isAdd);
      LongVector owners = flags.and(OrderFlags.DAY).lanewise(LSHL, 29).or(firmBits).compress(isAdd);
      LongVector low = lowHalves.selectFrom(notionals, ranks);
      LongVector high = highHalves.selectFrom(notionals, ranks);
      LongVector lowRest = lowHalves.selectFrom(keys, owners);
      LongVector highRest = highHalves.selectFrom(keys, owners);
      long order = base + firstOrder + addBytes * (ORDER_BYTES / ITEM_BYTES);
      words01.selectFrom(low, lowRest).intoMemorySegment(MEMORY, order, LITTLE_ENDIAN);
      words23.selectFrom(low, lowRest).intoMemorySegment(MEMORY, order + 64, LITTLE_ENDIAN);
      words01.selectFrom(high, highRest).intoMemorySegment(MEMORY, order + 128, LITTLE_ENDIAN);
      words23.selectFrom(high, highRest).intoMemorySegment(MEMORY, order + 192, LITTLE_ENDIAN);
      addBytes += (long) isAdd.trueCount() * ITEM_BYTES;
      removeBytes += (long) isRemove.trueCount() * ITEM_BYTES;
      replaceBytes += (long) isReplace.trueCount() * ITEM_BYTES;
    }
    return addBytes | removeBytes << 16 | replaceBytes << 32;
  }
}
