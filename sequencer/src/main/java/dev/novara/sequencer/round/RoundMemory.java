package dev.novara.sequencer.round;

import dev.novara.book.OrderBook;
import dev.novara.protocol.Limits;
import dev.novara.protocol.lane.LaneSettings;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.function.LongPredicate;
import org.agrona.UnsafeApi;

/**
 * The tables of a round's loops. They lie at constant offsets in one block off the heap, so that a
 * loop needs one register for all of them.
 */
final class RoundMemory {
  /** The size of a table with a word for each lane. */
  static final int LANE_TABLE_BYTES = Limits.MAX_LANES * Long.BYTES;

  /** A loop can read or write this far beyond the end of a list. */
  static final int PADDING_BYTES = 16 * Long.BYTES;

  /** By lane, the address of its tail word. Beyond the last lane, that of {@link #ZEROS}. */
  static final int TAIL_ADDRESSES = 0;

  /**
   * The copies of the tail words, each followed by its cancel flags. Even and odd lanes have a
   * table each, so that a tail word's offset in its table is that of its lane.
   */
  static final int EVEN_COPIES = TAIL_ADDRESSES + LANE_TABLE_BYTES;

  static final int ODD_COPIES = EVEN_COPIES + LANE_TABLE_BYTES;

  /** Two words that are never written. */
  private static final int ZEROS = ODD_COPIES + LANE_TABLE_BYTES + 2 * Long.BYTES;

  /** By lane, the tail word up to which requests have been counted. */
  static final int CURSORS = ODD_COPIES + LANE_TABLE_BYTES + 64;

  /** By lane, the {@link RequestWord} of its ring's first slot with the tag 0. */
  static final int RINGS = CURSORS + LANE_TABLE_BYTES;

  /** By lane, the count of new requests that are probably open. */
  static final int OPEN_COUNTS = RINGS + LANE_TABLE_BYTES;

  /** By lane, the index in the positions of its first open request. */
  static final int FIRST_POSITIONS = OPEN_COUNTS + LANE_TABLE_BYTES;

  /** By lane, the word to which the positions of its open requests are added. */
  static final int OPEN_RINGS = FIRST_POSITIONS + LANE_TABLE_BYTES;

  /** By lane, the count of its responses that were not taken back. */
  static final int APPLIED_COUNTS = OPEN_RINGS + LANE_TABLE_BYTES;

  /** A byte for each type and flags of a header: 0 if a request needs only a permit. */
  static final int OPERATIONS = APPLIED_COUNTS + LANE_TABLE_BYTES;

  /** A byte for each type and flags of a header: 1 for a taker, and otherwise 0. */
  static final int TAKER_FLAGS = OPERATIONS + 256;

  private static final int LIST_BYTES = OrderBook.MAX_STEPS_PER_ROUND * Long.BYTES + PADDING_BYTES;

  /** The {@link RequestWord}s that a sweep lists. */
  static final int REQUESTS = TAKER_FLAGS + 256;

  /** The listed requests that are open. The first ones are those of the book's records. */
  static final int OPEN_REQUESTS = REQUESTS + LIST_BYTES + 1024;

  /** An int for each firm, which {@link FirmGate} describes. */
  static final int PERMITS = OPEN_REQUESTS + LIST_BYTES;

  /** The positions of two laps of a ring, so that those of a lane's open requests are adjacent. */
  static final int POSITIONS = PERMITS + Limits.MAX_FIRMS * Integer.BYTES;

  private static final int OPERATION_SHIFT = 16;

  private final MemorySegment segment;

  RoundMemory(LaneSettings settings) {
    long positionBytes = 2L * settings.ringCapacity() * Long.BYTES + PADDING_BYTES;
    segment = Arena.ofAuto().allocate(POSITIONS + positionBytes, 64);
    for (int lane = 0; lane < Limits.MAX_LANES; lane++) {
      putWord(segment.address(), TAIL_ADDRESSES, lane, segment.address() + ZEROS);
    }
  }

  /** Returns the address of offset 0, which is valid while this object is reachable. */
  long getBase() {
    return segment.address();
  }

  /** Returns the address of word {@code index} of {@code table}. */
  static long getAddress(long base, int table, long index) {
    return base + index * Long.BYTES + table;
  }

  /** Returns the address of the copy of the lane's tail word. */
  static long getCopyAddress(long base, long lane) {
    return getAddress(base, EVEN_COPIES, lane) + (lane & 1) * (ODD_COPIES - EVEN_COPIES);
  }

  /** Returns the byte of {@code table} for the type and flags of {@code header}. */
  static int getOperationByte(long base, int table, long header) {
    return UnsafeApi.getByte(base + (header >>> OPERATION_SHIFT & 0xFF) + table);
  }

  /** Sets each byte of {@code table} to 1 if {@code isSet} holds for its header, or else to 0. */
  static void fillOperationBytes(long base, int table, LongPredicate isSet) {
    for (long operation = 0; operation <= 0xFF; operation++) {
      UnsafeApi.putByte(
          base + operation + table, (byte) (isSet.test(operation << OPERATION_SHIFT) ? 1 : 0));
    }
  }

  static long getWord(long base, int table, long index) {
    return UnsafeApi.getLong(getAddress(base, table, index));
  }

  static void putWord(long base, int table, long index, long value) {
    UnsafeApi.putLong(getAddress(base, table, index), value);
  }
}
