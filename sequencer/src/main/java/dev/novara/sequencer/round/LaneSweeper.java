package dev.novara.sequencer.round;

import static dev.novara.protocol.lane.LaneLayout.CANCEL_MASK_BITS;
import static dev.novara.protocol.lane.LaneLayout.SLOT_BYTES;
import static dev.novara.protocol.lane.LaneLayout.TAG_MASK;
import static dev.novara.protocol.lane.LaneLayout.TAG_SHIFT;
import static dev.novara.protocol.runtime.UncheckedArrays.getLong;
import static dev.novara.protocol.runtime.UncheckedArrays.putLong;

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
 * misprediction costs a third of a request.
 */
final class LaneSweeper {
  /** A round is lengthened for this many requests of each lane, but not for more. */
  private static final int FAIR_TURN_COUNT = 4;

  private static final int LANE_SHIFT = 32;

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
  private final long[] keys;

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
    keys = new long[maxRoundSteps + laneCount + 1];
  }

  static int getLaneIndex(long key) {
    return (int) (key >>> LANE_SHIFT) & 0xFF;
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
    long[] words = tailWords;
    long[] previousWords = previousTailWords;
    long cutoffTicks = DecisionWord.toTicks(cutoffNanos);
    long openLanes = 0;
    for (int lane = words.length - 1; lane >= 0; lane--) {
      long difference = words[lane] ^ getLong(previousWords, lane);
      long isAnswered = LaneLayout.compareNewestTimestamp(words[lane], cutoffTicks) & timestampMask;
      openLanes = 2 * openLanes + (((difference | -difference) & ~isAnswered) >>> 63);
    }
    long[] queue = keys;
    byte[] hints = cursorHints;
    long pendingTotal = 0;
    long activeCount = 0;
    // The first lane rotates, so that no lane index is favoured in the last, incomplete turn.
    rotation += GOLDEN_RATIO_INCREMENT;
    int firstLane = (int) ((Integer.toUnsignedLong(rotation) * laneCount) >>> 32);
    for (long rest = Long.rotateRight(openLanes, firstLane); rest != 0; rest &= rest - 1) {
      int lane = (Long.numberOfTrailingZeros(rest) + firstLane) & (Long.SIZE - 1);
      long word = getLong(words, lane);
      long previous = getLong(previousWords, lane);
      long pending = (word - previous) & TAG_MASK;
      hints[lane] = (byte) word;
      putLong(queue, activeCount, previous << TAG_SHIFT | (long) lane << LANE_SHIFT | pending);
      activeCount += -pending >>> 63;
      pendingTotal += pending;
    }
    activeLaneCount = (int) activeCount;
    return (int) pendingTotal;
  }

  /**
   * Narrows the requests of an overloaded round to those worth reading, and returns how many of
   * them are in the first {@link #FAIR_TURN_COUNT} turns. A lane loses the requests that are
   * probably answered already. If it still has more than {@code share}, it starts at a cancel.
   *
   * @param openShare the share of the time since the last sweep that lies after the cutoff
   */
  int narrowRequests(float openShare, int share) {
    long[] queue = keys;
    long[] words = tailWords;
    int openFraction = (int) (openShare * 256);
    int activeCount = activeLaneCount;
    int maxDistance = ringCapacity;
    int demand = 0;
    for (int index = 0; index < activeCount; index++) {
      long key = queue[index];
      int pending = (int) key;
      int stored = Math.min(pending, maxDistance);
      int distance =
          Math.max(1 + (((stored - 1) * openFraction + 64) >> 8), Math.min(stored, share));
      int skipCount = LaneLayout.findFirstCancel(getLong(words, getLaneIndex(key)), distance);
      distance -=
          skipCount & (~((distance - skipCount - share) | (CANCEL_MASK_BITS - distance)) >> 31);
      queue[index] = key + (pending - distance) * KEY_INCREMENT;
      demand += Math.min(distance, FAIR_TURN_COUNT);
    }
    return demand;
  }

  /**
   * Selects at most {@code limit} requests, stores their slot addresses, and returns their count.
   */
  int selectRequests(int limit, long[] slotAddresses) {
    long[] queue = keys;
    long[] rings = ringAddresses;
    long offsetMask = (ringCapacity - 1L) * SLOT_BYTES;
    long end = activeLaneCount;
    int count = 0;
    while (count < end && count < limit) {
      long key = getLong(queue, count);
      long offset = ((key >>> TAG_SHIFT) * SLOT_BYTES) & offsetMask;
      putLong(slotAddresses, count++, getLong(rings, getLaneIndex(key)) + offset);
      key += KEY_INCREMENT;
      putLong(queue, end, key);
      end += -(int) key >>> 31;
    }
    return count;
  }

  int getActiveLaneCount() {
    return activeLaneCount;
  }

  /** Keeps the address translation of the lane's next slot cached. */
  void loadNextSlot(int lane) {
    prefetchSink =
        memory.getLong(ringAddresses[lane] + (tailWords[lane] & (ringCapacity - 1)) * SLOT_BYTES);
  }

  /** Returns the array that starts with the selected keys. */
  long[] getKeys() {
    return keys;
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
}
