package dev.novara.sequencer.round;

import static dev.novara.protocol.runtime.UncheckedArrays.getLong;
import static dev.novara.protocol.runtime.UncheckedArrays.putLong;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.util.Objects.requireNonNull;
import static jdk.incubator.vector.VectorOperators.GT;
import static jdk.incubator.vector.VectorOperators.LEADING_ZEROS_COUNT;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.NE;
import static jdk.incubator.vector.VectorOperators.XOR;

import dev.novara.book.StepRecords;
import dev.novara.protocol.Limits;
import dev.novara.protocol.lane.LaneLayout;
import dev.novara.protocol.lane.SlotChecksum;
import dev.novara.protocol.lane.TailWord;
import java.lang.foreign.MemorySegment;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;
import org.agrona.UnsafeApi;

/**
 * The vector forms of the loops of {@link LaneSweeper} and {@link RoundBuffer}. They admit only
 * plain requests, and leave every other decision to the scalar code.
 *
 * <p>A vector is allocated unless C2 has compiled all its uses. So no vector leaves this class,
 * each method runs in every round, and {@code sequencer.options} keeps it from being inlined: a
 * caller's deoptimization then leaves it compiled. See journal/lane-format-3.md.
 */
final class RoundVectors {
  static final int LENGTH = 8;

  /** The words of a slot. */
  static final int SLOT_WORDS = LaneLayout.SLOT_BYTES / Long.BYTES;

  // The indexes of the further results of countOpenRequests.
  static final int OPEN_LANES_INDEX = Limits.MAX_LANES;
  static final int HEAVY_LANES_INDEX = Limits.MAX_LANES + 1;

  // By lane: the index in the positions of its first open request, and the word to add to them.
  private static final int POSITIONS_INDEX = Limits.MAX_LANES + LENGTH;
  private static final int RINGS_INDEX = POSITIONS_INDEX + Limits.MAX_LANES;

  /** The length of the array that {@link #countOpenRequests} fills. */
  static final int COUNTS_LENGTH = RINGS_INDEX + Limits.MAX_LANES;

  private static final VectorSpecies<Long> LINE = LongVector.SPECIES_512;
  private static final VectorSpecies<Long> HALF_LINE = LongVector.SPECIES_256;
  private static final VectorSpecies<Long> SWEEP = canCheckSlots() ? LINE : HALF_LINE;
  private static final int SWEEP_LENGTH = SWEEP.length();

  @SuppressWarnings("restricted")
  private static final MemorySegment ADDRESS_SPACE = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

  private static final long[] EVEN_INDEXES = {0, 2, 4, 6, 8, 10, 12, 14};
  private static final long[] ODD_INDEXES = {1, 3, 5, 7, 9, 11, 13, 15};
  private static final long[] RECORD_MASK = {LaneLayout.STEP_HEADER_MASK, -1, -1, -1};
  private static final long[] HEADER_MASK = {-1, 0, 0, 0};

  private RoundVectors() {}

  /** Returns whether the CPU has the vectors of the sweep, which take at least 256 bits. */
  static boolean isSupported() {
    return LongVector.SPECIES_PREFERRED.length() >= SWEEP_LENGTH;
  }

  /** Returns whether a vector holds a whole slot, as the checks of the requests require. */
  static boolean canCheckSlots() {
    return LongVector.SPECIES_PREFERRED.length() >= LENGTH;
  }

  /** Fills {@code counts} as {@code LaneSweeper.countOpenRequests} does, and returns their sum. */
  static int countOpenRequests(
      long[] words,
      long[] previousWords,
      long[] ringWords,
      long[] counts,
      int laneCount,
      long packedCutoff,
      long openFraction,
      long ringCapacity) {
    long openLanes = 0;
    long heavyLanes = 0;
    LongVector sum = LongVector.zero(SWEEP);
    for (int lane = 0; lane < laneCount; lane += SWEEP_LENGTH) {
      LongVector word = LongVector.fromArray(SWEEP, words, lane);
      LongVector newCount =
          word.sub(LongVector.fromArray(SWEEP, previousWords, lane))
              .and(LaneLayout.TAG_MASK)
              .min(ringCapacity);
      LongVector stampedCount =
          word.or(TailWord.BORROW_BITS)
              .sub(packedCutoff)
              .and(TailWord.SIGN_BITS)
              .or(LaneLayout.TAG_MASK)
              .lanewise(LEADING_ZEROS_COUNT)
              .lanewise(LSHR, 3);
      LongVector estimate =
          newCount
              .sub(TailWord.STAMP_COUNT)
              .max(0)
              .mul(openFraction)
              .add(1 << (LaneSweeper.FRACTION_BITS - 1))
              .lanewise(LSHR, LaneSweeper.FRACTION_BITS);
      LongVector count =
          stampedCount.add(estimate, stampedCount.eq(TailWord.STAMP_COUNT)).min(newCount);
      count.intoArray(counts, lane);
      sum = sum.add(count);
      LongVector sequence = word.sub(count);
      LongVector position = sequence.and(ringCapacity - 1);
      position.intoArray(counts, POSITIONS_INDEX + lane);
      sequence
          .sub(position)
          .lanewise(VectorOperators.LSHL, LaneLayout.TAG_SHIFT)
          .add(LongVector.fromArray(SWEEP, ringWords, lane))
          .intoArray(counts, RINGS_INDEX + lane);
      openLanes |= count.compare(GT, 0).toLong() << lane;
      heavyLanes |= count.compare(GT, LaneSweeper.MAX_LIGHT_COUNT).toLong() << lane;
    }
    putLong(counts, OPEN_LANES_INDEX, openLanes);
    putLong(counts, HEAVY_LANES_INDEX, heavyLanes);
    return (int) sum.reduceLanes(VectorOperators.ADD);
  }

  /**
   * Lists the open requests of the selected lanes, those of {@code heavyLanes} last, and returns
   * their count.
   */
  static int listLanes(
      long[] list,
      long lightLanes,
      long heavyLanes,
      int firstLane,
      long[] counts,
      long[] positions) {
    requireNonNull(list);
    requireNonNull(counts);
    requireNonNull(positions);
    int end = 0;
    for (long lanes = Long.rotateRight(lightLanes, firstLane); lanes != 0; lanes &= lanes - 1) {
      long lane = LaneSweeper.findLane(lanes, firstLane);
      LongVector.fromArray(HALF_LINE, positions, (int) getLong(counts, POSITIONS_INDEX + lane))
          .add(getLong(counts, RINGS_INDEX + lane))
          .intoArray(list, end);
      end += (int) getLong(counts, lane);
    }
    for (long lanes = Long.rotateRight(heavyLanes, firstLane); lanes != 0; lanes &= lanes - 1) {
      long lane = LaneSweeper.findLane(lanes, firstLane);
      int count = (int) getLong(counts, lane);
      int position = (int) getLong(counts, POSITIONS_INDEX + lane);
      long ring = getLong(counts, RINGS_INDEX + lane);
      // Two stores hold nearly every lane, so the loop's end is predictable.
      for (long offset = 0; offset < count; offset += 2L * SWEEP_LENGTH) {
        int first = position + (int) offset;
        int index = end + (int) offset;
        LongVector.fromArray(SWEEP, positions, first).add(ring).intoArray(list, index);
        LongVector.fromArray(SWEEP, positions, first + SWEEP_LENGTH)
            .add(ring)
            .intoArray(list, index + SWEEP_LENGTH);
      }
      end += count;
    }
    return end;
  }

  /** Copies the listed slots. At three instructions each, all their cache misses overlap. */
  static void copySlots(long lanesAddress, long[] list, int count, long copies) {
    requireNonNull(list);
    for (long index = 0; index < count; index += 4, copies += 4 * LaneLayout.SLOT_BYTES) {
      copySlot(lanesAddress + (int) getLong(list, index), copies);
      copySlot(lanesAddress + (int) getLong(list, index + 1), copies + LaneLayout.SLOT_BYTES);
      copySlot(lanesAddress + (int) getLong(list, index + 2), copies + 2 * LaneLayout.SLOT_BYTES);
      copySlot(lanesAddress + (int) getLong(list, index + 3), copies + 3 * LaneLayout.SLOT_BYTES);
    }
  }

  /**
   * Checks the copies of 1 to 64 listed requests, and returns a bit for each that follows {@code
   * cutoffNanos}. It gives {@link RequestWord#NOT_PLAIN} to those that need more than a permit.
   */
  static long checkCopies(long copies, long[] list, int firstIndex, int count, long cutoffNanos) {
    long openBits = 0;
    for (int offset = 0; offset < count; offset += LENGTH) {
      long address = copies + (long) (firstIndex + offset) * LaneLayout.SLOT_BYTES;
      LongVector even = LongVector.fromArray(LINE, EVEN_INDEXES, 0);
      LongVector odd = LongVector.fromArray(LINE, ODD_INDEXES, 0);
      // Three steps transpose 8 slots. A name lists the words that a vector has of each slot.
      LongVector slot0 = loadLine(address);
      LongVector slot1 = loadLine(address + LaneLayout.SLOT_BYTES);
      LongVector slot2 = loadLine(address + 2 * LaneLayout.SLOT_BYTES);
      LongVector slot3 = loadLine(address + 3 * LaneLayout.SLOT_BYTES);
      LongVector slot4 = loadLine(address + 4 * LaneLayout.SLOT_BYTES);
      LongVector slot5 = loadLine(address + 5 * LaneLayout.SLOT_BYTES);
      LongVector slot6 = loadLine(address + 6 * LaneLayout.SLOT_BYTES);
      LongVector slot7 = loadLine(address + 7 * LaneLayout.SLOT_BYTES);
      LongVector first0246 = even.selectFrom(slot0, slot1);
      LongVector second0246 = even.selectFrom(slot2, slot3);
      LongVector third0246 = even.selectFrom(slot4, slot5);
      LongVector fourth0246 = even.selectFrom(slot6, slot7);
      LongVector low04 = even.selectFrom(first0246, second0246);
      LongVector high04 = even.selectFrom(third0246, fourth0246);
      LongVector low26 = odd.selectFrom(first0246, second0246);
      LongVector high26 = odd.selectFrom(third0246, fourth0246);
      LongVector first1357 = odd.selectFrom(slot0, slot1);
      LongVector second1357 = odd.selectFrom(slot2, slot3);
      LongVector third1357 = odd.selectFrom(slot4, slot5);
      LongVector fourth1357 = odd.selectFrom(slot6, slot7);
      LongVector header = even.selectFrom(low04, high04);
      LongVector timestamp = odd.selectFrom(low04, high04);
      LongVector targetId = even.selectFrom(low26, high26);
      LongVector checksum = odd.selectFrom(low26, high26);
      LongVector orderId =
          even.selectFrom(
              even.selectFrom(first1357, second1357), even.selectFrom(third1357, fourth1357));
      LongVector priceQuantity =
          even.selectFrom(
              odd.selectFrom(first1357, second1357), odd.selectFrom(third1357, fourth1357));

      LongVector sum = header.mul(SlotChecksum.MULTIPLIER).add(orderId);
      sum = sum.mul(SlotChecksum.MULTIPLIER).add(targetId);
      sum = sum.mul(SlotChecksum.MULTIPLIER).add(priceQuantity);
      sum = sum.mul(SlotChecksum.MULTIPLIER).add(timestamp).add(timestamp);
      LongVector checksumErrors =
          sum.mul(SlotChecksum.MULTIPLIER).sub(checksum).sub(checksum).lanewise(LSHR, 1);
      LongVector request = LongVector.fromArray(LINE, list, firstIndex + offset);
      LongVector headerErrors =
          header
              .lanewise(XOR, request.and(RequestWord.TAG_BITS))
              .and(RequestWord.TAG_BITS | LaneLayout.SLACK_MASK | FirmGate.SPECIAL_BITS);
      LongVector typeErrors =
          LongVector.broadcast(LINE, ~FirmGate.PLAIN_OPERATIONS)
              .lanewise(LSHR, header.lanewise(LSHR, FirmGate.OPERATION_SHIFT))
              .and(1);
      LongVector idErrors = orderId.min(FirmGate.MARKER_ID + 1).sub(FirmGate.MARKER_ID + 1);
      LongVector errors = checksumErrors.or(headerErrors).or(typeErrors).or(idErrors);
      request
          .blend(request.or(RequestWord.NOT_PLAIN), errors.compare(NE, 0))
          .intoArray(list, firstIndex + offset);
      openBits |= timestamp.compare(GT, cutoffNanos).toLong() << offset;
    }
    return openBits & -1L >>> -count;
  }

  /**
   * Moves the requests of {@code openBits} to the records from {@code firstRecord} on, until one
   * gets no permit. Returns the bits that are left.
   *
   * @param admitted receives the requests' words from {@code admittedCount} on
   */
  static long copyRecords(
      long copies,
      long[] list,
      long firstIndex,
      long openBits,
      long permits,
      long timeBits,
      long firstRecord,
      long[] admitted,
      long admittedCount) {
    requireNonNull(list);
    requireNonNull(admitted);
    long record = firstRecord;
    for (; openBits != 0; openBits &= openBits - 1, record += StepRecords.RECORD_BYTES) {
      long index = firstIndex + Long.numberOfTrailingZeros(openBits);
      long copy = copies + index * LaneLayout.SLOT_BYTES;
      long request = getLong(list, index);
      long header = UnsafeApi.getLong(copy);
      if (!FirmGate.tryUsePermit(permits, header, RequestWord.getPermitLane(request))) {
        break;
      }
      LongVector.fromMemorySegment(HALF_LINE, ADDRESS_SPACE, copy, LITTLE_ENDIAN)
          .and(LongVector.fromArray(HALF_LINE, RECORD_MASK, 0))
          .or(LongVector.fromArray(HALF_LINE, HEADER_MASK, 0).and(timeBits))
          .intoMemorySegment(ADDRESS_SPACE, record, LITTLE_ENDIAN);
      putLong(admitted, admittedCount++, request);
    }
    return openBits;
  }

  private static void copySlot(long slot, long copy) {
    loadLine(slot).intoMemorySegment(ADDRESS_SPACE, copy, LITTLE_ENDIAN);
  }

  private static LongVector loadLine(long address) {
    return LongVector.fromMemorySegment(LINE, ADDRESS_SPACE, address, LITTLE_ENDIAN);
  }
}
