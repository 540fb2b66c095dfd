package dev.novara.sequencer.round;

import static dev.novara.protocol.lane.LaneLayout.CANCEL_MASK_BITS;
import static dev.novara.protocol.lane.LaneLayout.SLOT_BYTES;
import static dev.novara.protocol.lane.LaneLayout.TAG_MASK;
import static dev.novara.protocol.lane.LaneLayout.TAG_SHIFT;
import static dev.novara.protocol.runtime.UncheckedArrays.getLong;
import static dev.novara.protocol.runtime.UncheckedArrays.putLong;
import static dev.novara.sequencer.round.RoundTiming.FULL_SHARE;
import static dev.novara.sequencer.round.RoundTiming.SHARE_BITS;
import static java.util.Objects.requireNonNull;

import dev.novara.protocol.Limits;
import dev.novara.protocol.lane.ControlBlock;
import dev.novara.protocol.lane.DecisionWord;
import dev.novara.protocol.lane.LaneLayout;
import dev.novara.protocol.lane.LaneSettings;
import dev.novara.protocol.lane.SharedMemory;
import java.util.Arrays;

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
  private final byte[] cursorHints = new byte[Limits.MAX_LANES];
  private final long[] receivedCounts;
  private final long[] countedTails;

  /** A queue of keys: first one for each lane with requests, then their successors. */
  private final long[] entries;

  private long[] tailWords;
  private long[] previousTailWords;
  private int activeLaneCount;
  private int rotation;

  /** Keeps the load of {@link #loadNextSlot} from being optimized away. */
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

  /** Moves every cursor to its lane's tail, and returns whether any lane has new requests. */
  boolean readTails() {
    long[] words = previousTailWords;
    previousTailWords = tailWords;
    tailWords = words;
    long[] addresses = tailAddresses;
    // Nothing else is done in this pass, so that all its cache misses fit in the reorder buffer.
    for (int lane = 0; lane < addresses.length; lane++) {
      words[lane] = memory.getLong(addresses[lane]);
    }
    memory.acquireFence();
    return !Arrays.equals(words, previousTailWords);
  }

  /**
   * Finds the lanes with new requests after {@code cutoffNanos}, and returns the count of their new
   * requests.
   */
  int findOpenLanes(long cutoffNanos) {
    long[] words = requireNonNull(tailWords);
    long[] previousWords = requireNonNull(previousTailWords);
    // The first lane rotates, so that no lane index is favoured in the last, incomplete turn.
    rotation += GOLDEN_RATIO_INCREMENT;
    int firstLane = (int) ((Integer.toUnsignedLong(rotation) * laneCount) >>> 32);
    long openLanes = Long.rotateRight(markOpenLanes(words, previousWords, cutoffNanos), firstLane);
    activeLaneCount = Long.bitCount(openLanes);
    long[] queue = requireNonNull(entries);
    byte[] hints = cursorHints;
    long pendingTotal = 0;
    for (long offset = 0; openLanes != 0; openLanes &= openLanes - 1, offset += ENTRY_WORDS) {
      int lane = (Long.numberOfTrailingZeros(openLanes) + firstLane) & (Long.SIZE - 1);
      long word = getLong(words, lane);
      long previous = getLong(previousWords, lane);
      long pending = (word - previous) & TAG_MASK;
      hints[lane] = (byte) word;
      putLong(queue, offset, previous << TAG_SHIFT | (long) lane << LANE_SHIFT | pending);
      putLong(queue, offset + 1, word);
      pendingTotal += pending;
    }
    return (int) pendingTotal;
  }

  /**
   * Narrows the requests of an overloaded round to those worth reading, and returns how many of
   * them are in the first {@link #FAIR_TURN_COUNT} turns. A lane loses the requests that are
   * probably answered already. If it still has more than {@code share}, it starts at a cancel.
   *
   * @param openShare as {@link RoundTiming#getOpenShare} returns it
   */
  int narrowRequests(int openShare, int share) {
    long[] queue = requireNonNull(entries);
    int maxDistance = ringCapacity;
    int demand = 0;
    for (long offset = 0, end = (long) activeLaneCount * ENTRY_WORDS;
        offset != end;
        offset += ENTRY_WORDS) {
      long key = getLong(queue, offset);
      int pending = (int) key;
      int stored = Math.min(pending, maxDistance);
      int openCount = 1 + (((stored - 1) * openShare + FULL_SHARE / 4) >> SHARE_BITS);
      int distance = Math.max(openCount, Math.min(stored, share));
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
   * requests}, which has the layout of {@link RequestSlots}, and returns their count.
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
      RequestSlots.setRequest(requests, offset * (RequestSlots.WORDS / ENTRY_WORDS), slot, key);
      key += KEY_INCREMENT;
      putLong(queue, end, key);
      end += (-(int) key >> 31) & ENTRY_WORDS;
    }
    return (int) offset / ENTRY_WORDS;
  }

  int getActiveLaneCount() {
    return activeLaneCount;
  }

  /** Keeps the address translation of the lane's next slot cached. */
  void loadNextSlot(int lane) {
    prefetchSink =
        memory.getLong(ringAddresses[lane] + (tailWords[lane] & (ringCapacity - 1)) * SLOT_BYTES);
  }

  /** Returns for each lane the low byte of its last swept tail. */
  byte[] getCursorHints() {
    return cursorHints;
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
