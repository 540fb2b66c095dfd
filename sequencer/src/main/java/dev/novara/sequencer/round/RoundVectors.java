package dev.novara.sequencer.round;

import static dev.novara.sequencer.round.RoundMemory.CURSORS;
import static dev.novara.sequencer.round.RoundMemory.EVEN_COPIES;
import static dev.novara.sequencer.round.RoundMemory.FIRST_POSITIONS;
import static dev.novara.sequencer.round.RoundMemory.ODD_COPIES;
import static dev.novara.sequencer.round.RoundMemory.OPEN_COUNTS;
import static dev.novara.sequencer.round.RoundMemory.OPEN_RINGS;
import static dev.novara.sequencer.round.RoundMemory.POSITIONS;
import static dev.novara.sequencer.round.RoundMemory.REQUESTS;
import static dev.novara.sequencer.round.RoundMemory.RINGS;
import static dev.novara.sequencer.round.RoundMemory.TAIL_ADDRESSES;
import static dev.novara.sequencer.round.RoundMemory.getAddress;
import static dev.novara.sequencer.round.RoundMemory.getWord;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static jdk.incubator.vector.VectorOperators.GT;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;

import dev.novara.protocol.lane.LaneLayout;
import dev.novara.protocol.lane.TailWord;
import dev.novara.sequencer.round.LaneSweeper.OpenLanes;
import java.lang.foreign.MemorySegment;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;
import org.agrona.UnsafeApi;

/**
 * The vector forms of the loops of {@link LaneSweeper}. They use only operations for which AVX2 has
 * an instruction.
 *
 * <p>A vector is allocated unless C2 has compiled all its uses. So no vector leaves this class,
 * each method runs in every round, and {@code sequencer.options} keeps it from being inlined: a
 * caller's deoptimization then leaves it compiled. See journal/lane-format-3.md.
 */
final class RoundVectors {
  private static final VectorSpecies<Long> PAIR = LongVector.SPECIES_128;
  private static final VectorSpecies<Long> SWEEP =
      LongVector.SPECIES_PREFERRED.length() >= 8 ? LongVector.SPECIES_512 : LongVector.SPECIES_256;
  private static final int SWEEP_LENGTH = SWEEP.length();
  private static final int SWEEP_BYTES = SWEEP.vectorByteSize();

  @SuppressWarnings("restricted")
  private static final MemorySegment ADDRESS_SPACE = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

  private static final long[] ODD_MASK = {0, -1, 0, -1, 0, -1, 0, -1};

  /** The mantissa of this double counts units of 1. */
  private static final double UNIT_MANTISSA = 0x1p52;

  /** Moves the stamps' sign bits to the bits 9, 17 and so on, which are all in a mantissa. */
  private static final int SIGN_SHIFT = 21;

  private RoundVectors() {}

  /** Returns whether the CPU has the vectors of the sweep, which take at least 256 bits. */
  static boolean isSupported() {
    return LongVector.SPECIES_PREFERRED.length() >= SWEEP_LENGTH;
  }

  /**
   * Copies each lane's tail word and cancel flags. It does nothing else, so that all its cache
   * misses fit in the reorder buffer.
   */
  static void copyTails(long base, int laneCount) {
    long end = getAddress(base, 0, (laneCount + 7) & -8);
    for (long address = base; address != end; address += 8 * Long.BYTES) {
      copyTwoTails(address);
      copyTwoTails(address + 2 * Long.BYTES);
      copyTwoTails(address + 4 * Long.BYTES);
      copyTwoTails(address + 6 * Long.BYTES);
    }
  }

  /** Does what {@code LaneSweeper.countOpenRequests} does, and prepares {@link #listLanes}. */
  static void countOpenRequests(
      OpenLanes result,
      long base,
      int laneCount,
      long packedCutoff,
      long openFraction,
      long ringCapacity) {
    long roundingTerm = LaneSweeper.getRoundingTerm(openFraction);
    long openLanes = 0;
    long heavyLanes = 0;
    LongVector sum = LongVector.zero(SWEEP);
    for (int lane = (laneCount - 1) & -SWEEP_LENGTH; lane >= 0; lane -= SWEEP_LENGTH) {
      long address = getAddress(base, 0, lane);
      // Beyond a size, C2 inlines only the JDK's methods, so all calls of other methods come first.
      LongVector ring = loadVector(address + RINGS);
      LongVector cursor = loadVector(address + CURSORS);
      LongVector word =
          loadVector(address + EVEN_COPIES)
              .bitwiseBlend(
                  loadVector(address + ODD_COPIES), LongVector.fromArray(SWEEP, ODD_MASK, 0));
      // The high half of each count is 0, so the operations on ints give the same.
      IntVector newCount =
          word.sub(cursor).and(LaneLayout.TAG_MASK).reinterpretAsInts().min((int) ringCapacity);
      word.intoMemorySegment(ADDRESS_SPACE, address + CURSORS, LITTLE_ENDIAN);
      LongVector expiredBits =
          word.or(TailWord.BORROW_BITS).sub(packedCutoff).and(TailWord.SIGN_BITS);
      // The exponent of a double finds the highest bit: 1024 for no stamp, and 8 more for each.
      LongVector exponent =
          expiredBits
              .lanewise(LSHR, SIGN_SHIFT)
              .or(Double.doubleToRawLongBits(UNIT_MANTISSA + 2))
              .reinterpretAsDoubles()
              .sub(UNIT_MANTISSA)
              .reinterpretAsLongs();
      LongVector stampedCount =
          LongVector.broadcast(SWEEP, 1024 / 8 + TailWord.STAMP_COUNT)
              .sub(exponent.lanewise(LSHR, 52 + 3));
      LongVector estimate =
          newCount
              .mul((int) openFraction)
              .reinterpretAsLongs()
              .add(roundingTerm)
              .lanewise(LSHR, LaneSweeper.FRACTION_BITS);
      LongVector count =
          stampedCount
              .blend(estimate, expiredBits.eq(0))
              .reinterpretAsInts()
              .min(newCount)
              .reinterpretAsLongs();
      count.intoMemorySegment(ADDRESS_SPACE, address + OPEN_COUNTS, LITTLE_ENDIAN);
      sum = sum.add(count);
      LongVector sequence = word.sub(count);
      LongVector position = sequence.and(ringCapacity - 1);
      position.intoMemorySegment(ADDRESS_SPACE, address + FIRST_POSITIONS, LITTLE_ENDIAN);
      LongVector lapBits = sequence.sub(position).lanewise(LSHL, LaneLayout.TAG_SHIFT);
      lapBits.add(ring).intoMemorySegment(ADDRESS_SPACE, address + OPEN_RINGS, LITTLE_ENDIAN);
      openLanes = (openLanes << SWEEP_LENGTH) + count.compare(GT, 0).toLong();
      heavyLanes =
          (heavyLanes << SWEEP_LENGTH) + count.compare(GT, LaneSweeper.MAX_LIGHT_COUNT).toLong();
    }
    result.lanes = openLanes;
    result.heavyLanes = heavyLanes;
    result.requestCount = (int) sum.reduceLanes(VectorOperators.ADD);
  }

  /**
   * Lists the open requests of the selected lanes, those of {@code heavyLanes} last, and returns
   * their count.
   */
  static int listLanes(long base, long lightLanes, long heavyLanes, int firstLane) {
    long end = 0;
    for (long lanes = Long.rotateRight(lightLanes, firstLane); lanes != 0; lanes &= lanes - 1) {
      long lane = LaneSweeper.findLane(lanes, firstLane);
      loadVector(getAddress(base, POSITIONS, getWord(base, FIRST_POSITIONS, lane)))
          .add(getWord(base, OPEN_RINGS, lane))
          .intoMemorySegment(ADDRESS_SPACE, getAddress(base, REQUESTS, end), LITTLE_ENDIAN);
      end += getWord(base, OPEN_COUNTS, lane);
    }
    for (long lanes = Long.rotateRight(heavyLanes, firstLane); lanes != 0; lanes &= lanes - 1) {
      long lane = LaneSweeper.findLane(lanes, firstLane);
      long positions = getAddress(base, POSITIONS, getWord(base, FIRST_POSITIONS, lane));
      long ring = getWord(base, OPEN_RINGS, lane);
      long index = end;
      end += getWord(base, OPEN_COUNTS, lane);
      // Two stores hold nearly every lane, so the loop's end is predictable.
      do {
        long entries = getAddress(base, REQUESTS, index);
        loadVector(positions).add(ring).intoMemorySegment(ADDRESS_SPACE, entries, LITTLE_ENDIAN);
        loadVector(positions + SWEEP_BYTES)
            .add(ring)
            .intoMemorySegment(ADDRESS_SPACE, entries + SWEEP_BYTES, LITTLE_ENDIAN);
        positions += 2L * SWEEP_BYTES;
        index += 2L * SWEEP_LENGTH;
      } while (index - end < 0);
    }
    return (int) end;
  }

  /** {@code address} is the base plus the offset of an even lane in a table. */
  private static void copyTwoTails(long address) {
    long evenTail = UnsafeApi.getLong(address + TAIL_ADDRESSES);
    long oddTail = UnsafeApi.getLong(address + TAIL_ADDRESSES + Long.BYTES);
    LongVector.fromMemorySegment(PAIR, ADDRESS_SPACE, evenTail, LITTLE_ENDIAN)
        .intoMemorySegment(ADDRESS_SPACE, address + EVEN_COPIES, LITTLE_ENDIAN);
    LongVector.fromMemorySegment(PAIR, ADDRESS_SPACE, oddTail, LITTLE_ENDIAN)
        .intoMemorySegment(ADDRESS_SPACE, address + ODD_COPIES + Long.BYTES, LITTLE_ENDIAN);
  }

  private static LongVector loadVector(long address) {
    return LongVector.fromMemorySegment(SWEEP, ADDRESS_SPACE, address, LITTLE_ENDIAN);
  }
}
