package dev.novara.sequencer.round;

import static dev.novara.protocol.lane.LaneLayout.CANCEL_MASK_BITS;
import static dev.novara.protocol.lane.LaneLayout.SLOT_BYTES;
import static dev.novara.protocol.lane.LaneLayout.TAG_MASK;
import static dev.novara.protocol.lane.LaneLayout.TAG_SHIFT;
import static dev.novara.protocol.runtime.UncheckedArrays.getLong;
import static dev.novara.protocol.runtime.UncheckedArrays.putLong;
import static java.util.Objects.requireNonNull;

import dev.novara.protocol.lane.ControlBlock;
import dev.novara.protocol.lane.DecisionWord;
import dev.novara.protocol.lane.LaneLayout;
import dev.novara.protocol.lane.LaneSettings;
import dev.novara.protocol.lane.SharedMemory;

/**
 * Reads the lanes' tails, and selects which of the new requests a round reads. The others are shed
 * without being read. Selection takes one request from each lane in turn, which is max-min fair at
 * every prefix, so a round may stop anywhere.
 *
 * <p>A request is named by a key: bits 0-23 hold its distance from the lane's tail, bits 32-39 the
 * lane index, and bits 40-63 its tag. The loops avoid data-dependent branches, because a
 * misprediction costs a third of a request. Those of varying length end on {@code !=} with a stride
 * above 1, which the compiler does not unroll: that would add two more mispredicted exits.
 */
final class LaneSweeper {
  /** A round is lengthened for this many requests of each lane, but not for more. */
  private static final int FAIR_TURN_COUNT = 4;

  /** In a lengthened round, the cutoff has probably answered a lane's requests before this many. */
  private static final int OPEN_REQUEST_COUNT = 8;

  private static final int LANE_SHIFT = 32;

  /** A queue entry is a key, and for a lane's first key also its tail word. */
  private static final int ENTRY_WORDS = 2;

  /** Turns a key into that of the lane's next request. */
  private static final long KEY_INCREMENT = (1L << TAG_SHIFT) - 1;

  private static final int GOLDEN_RATIO_INCREMENT = 0x9E3779B9;

  private final SharedMemory memory;
  private final int laneCount;
  private final int ringCapacity;

  /** All ones if the bound is short enough for the timestamps in the tail words, else 0. */
  private final long timestampMask;

  private final long[] tailAddresses;
  private final long[] ringAddresses;

  private final long[] receivedCounts;
  private final long[] countedTails;

  /** A queue of keys: first one for each lane with requests, then their successors. */
  private final long[] entries;

  private long[] tailWords;
  private long[] previousTailWords;
  private int activeLaneCount;
  private int rotation;

  /** Keeps the load of {@link #loadLastSlot} from being optimized away. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSink;

  LaneSweeper(ControlBlock control, long[] laneAddresses, int seat, int maxRoundSteps) {
    memory = control.getMemory();
    LaneSettings settings = control.getSettings();
    laneCount = laneAddresses.length;
    ringCapacity = settings.ringCapacity();
    timestampMask = settings.boundNanos() < LaneLayout.TAIL_TIMESTAMP_RANGE_NANOS / 2 ? -1 : 0;
    tailAddresses = new long[laneCount];
    ringAddresses = new long[laneCount];
    tailWords = new long[laneCount];
    previousTailWords = new long[laneCount];
    receivedCounts = new long[laneCount];
    countedTails = new long[laneCount];
    for (int lane = 0; lane < laneCount; lane++) {
      tailAddresses[lane] = laneAddresses[lane] + LaneLayout.getTailOffset(lane);
      ringAddresses[lane] = laneAddresses[lane] + LaneLayout.getRingOffset(settings, seat);
    }
    entries = new long[(maxRoundSteps + laneCount + 1) * ENTRY_WORDS];
  }

  static long getLaneIndex(long key) {
    return (key >>> LANE_SHIFT) & 0xFF;
  }

  /** Ignores every request that is enqueued now. */
  void skipToTails() {
    readTails();
    System.arraycopy(tailWords, 0, countedTails, 0, laneCount);
  }

  /**
   * Moves every cursor to its lane's tail, and returns the count of new requests on the lanes whose
   * newest one follows {@code cutoffNanos}.
   */
  int sweepLanes(long cutoffNanos) {
    readTails();
    long openLanes =
        markOpenLanes(requireNonNull(tailWords), requireNonNull(previousTailWords), cutoffNanos);
    if (openLanes == 0) {
      return 0;
    }
    return listOpenLanes(openLanes);
  }

  private void readTails() {
    long[] words = previousTailWords;
    previousTailWords = tailWords;
    tailWords = words;
    long[] addresses = tailAddresses;
    // Nothing else is done in this pass, so that all its cache misses fit in the reorder buffer.
    for (int lane = 0; lane < addresses.length; lane++) {
      words[lane] = memory.getLong(addresses[lane]);
    }
    memory.acquireFence();
  }

  private int listOpenLanes(long laneMask) {
    long[] words = requireNonNull(tailWords);
    long[] previousWords = requireNonNull(previousTailWords);
    // The first lane rotates, so that no lane index is favoured in the last, incomplete turn.
    rotation += GOLDEN_RATIO_INCREMENT;
    int firstLane = (int) ((Integer.toUnsignedLong(rotation) * laneCount) >>> 32);
    long openLanes = Long.rotateRight(laneMask, firstLane);
    activeLaneCount = Long.bitCount(openLanes);
    long[] queue = requireNonNull(entries);

    long pendingTotal = 0;
    for (long offset = 0; openLanes != 0; openLanes &= openLanes - 1, offset += ENTRY_WORDS) {
      int lane = (Long.numberOfTrailingZeros(openLanes) + firstLane) & (Long.SIZE - 1);
      long word = getLong(words, lane);
      long previous = getLong(previousWords, lane);
      long pending = (word - previous) & TAG_MASK;

      putLong(queue, offset, previous << TAG_SHIFT | (long) lane << LANE_SHIFT | pending);
      putLong(queue, offset + 1, word);
      pendingTotal += pending;
    }
    return (int) pendingTotal;
  }

  /**
   * Narrows the requests of a round that has time for only {@code capacity} of them, and returns
   * how many are in the first {@link #FAIR_TURN_COUNT} turns. A lane keeps its newest requests. If
   * those are more than its equal share, it starts at a cancel.
   */
  int narrowRequests(int capacity) {
    long[] queue = requireNonNull(entries);
    int share = Math.ceilDiv(capacity, activeLaneCount);
    int maxDistance =
        Math.min(ringCapacity, Math.max(OPEN_REQUEST_COUNT, capacity - activeLaneCount + 1));
    int demand = 0;
    for (long offset = 0, end = (long) activeLaneCount * ENTRY_WORDS;
        offset != end;
        offset += ENTRY_WORDS) {
      long key = getLong(queue, offset);
      int pending = (int) key;
      int distance = Math.min(pending, maxDistance);
      int skipCount = LaneLayout.findFirstCancel(getLong(queue, offset + 1), distance);
      distance -=
          skipCount & (~((distance - skipCount - share) | (CANCEL_MASK_BITS - distance)) >> 31);
      putLong(queue, offset, key + (pending - distance) * KEY_INCREMENT);
      demand += Math.min(distance, FAIR_TURN_COUNT);
    }
    return demand;
  }

  /**
   * Selects at most {@code limit} requests, stores their slot addresses and keys in {@code
   * requests}, which has the layout of {@link RoundBuffer}, and returns their count.
   */
  int selectRequests(int limit, long[] requests) {
    long[] queue = requireNonNull(entries);
    long[] rings = requireNonNull(ringAddresses);
    requireNonNull(requests);
    long indexMask = ringCapacity - 1L;
    long limitOffset = (long) limit * ENTRY_WORDS;
    long end = (long) activeLaneCount * ENTRY_WORDS;
    long offset = 0;
    for (; offset != Math.min(end, limitOffset); offset += ENTRY_WORDS) {
      long key = getLong(queue, offset);
      long slot =
          getLong(rings, getLaneIndex(key)) + ((key >>> TAG_SHIFT) & indexMask) * SLOT_BYTES;
      long requestOffset = offset * (RoundBuffer.REQUEST_WORDS / ENTRY_WORDS);
      putLong(requests, requestOffset, slot);
      putLong(requests, requestOffset + RoundBuffer.KEY, key);
      key += KEY_INCREMENT;
      putLong(queue, end, key);
      end += (-(int) key >> 31) & ENTRY_WORDS;
    }
    return (int) offset / ENTRY_WORDS;
  }

  /** Keeps the address translation of the lane's slots cached. The next slot is the client's. */
  void loadLastSlot(int lane) {
    long index = (tailWords[lane] - 1) & (ringCapacity - 1);
    prefetchSink = memory.getLong(ringAddresses[lane] + index * SLOT_BYTES);
  }

  /** Returns the lane's swept requests. Call it before the lane's 24-bit tail has wrapped. */
  long updateReceivedCount(int laneIndex) {
    receivedCounts[laneIndex] += (tailWords[laneIndex] - countedTails[laneIndex]) & TAG_MASK;
    countedTails[laneIndex] = tailWords[laneIndex];
    return receivedCounts[laneIndex];
  }

  /** Returns a bit for each lane whose tail has advanced to a request after the cutoff. */
  private long markOpenLanes(long[] words, long[] previousWords, long cutoffNanos) {
    long cutoffTicks = DecisionWord.toTicks(cutoffNanos);
    long mask = timestampMask;
    long closedLanes = -1;
    for (int lane = words.length - 1; lane >= 0; lane--) {
      long word = getLong(words, lane);
      long isUnchanged = ((word - getLong(previousWords, lane)) & TAG_MASK) - 1;
      long isAnswered = LaneLayout.compareNewestTimestamp(word, cutoffTicks) & mask;
      closedLanes = 2 * closedLanes + ((isUnchanged | isAnswered) >>> 63);
    }
    return ~closedLanes;
  }
}
