package dev.novara.sequencer.round;

import static dev.novara.protocol.lane.LaneLayout.SLOT_BYTES;
import static dev.novara.protocol.lane.LaneLayout.TAG_MASK;
import static dev.novara.protocol.runtime.UncheckedArrays.getInt;
import static dev.novara.protocol.runtime.UncheckedArrays.getLong;
import static dev.novara.protocol.runtime.UncheckedArrays.putInt;
import static dev.novara.protocol.runtime.UncheckedArrays.putIntPair;
import static dev.novara.protocol.runtime.UncheckedArrays.putLong;
import static java.util.Objects.requireNonNull;

import dev.novara.protocol.Limits;
import dev.novara.protocol.lane.ControlBlock;
import dev.novara.protocol.lane.LaneLayout;
import dev.novara.protocol.lane.LaneSettings;
import dev.novara.protocol.lane.SharedMemory;
import dev.novara.protocol.lane.TailWord;

/**
 * Reads the lanes' tails, and selects which of the new requests a round reads. The others are shed
 * without being read. The first turn takes up to four requests of each lane, from a rotating first
 * lane, and each further turn one more, so a round may stop anywhere and stay fair.
 *
 * <p>A request is named by a key: bits 1-6 hold the lane index and bits 8-31 the tag. The loops
 * avoid data-dependent branches, because a misprediction costs a fifth of a request. Those of
 * varying length end on {@code !=} with a stride above 1, which the compiler does not unroll: that
 * would add two more mispredicted exits.
 */
final class LaneSweeper {
  /** A round is lengthened for this many requests of each lane, but not for more. */
  private static final int FIRST_TURN_COUNT = TailWord.STAMP_COUNT;

  /** A lane above its limit may start this many requests earlier, if that is at a cancel. */
  private static final int CANCEL_LOOK_BACK = 2;

  private static final int KEY_TAG_SHIFT = 8;

  /** Turns a key into that of the lane's next request. */
  private static final long KEY_INCREMENT = 1 << KEY_TAG_SHIFT;

  /** Repeats a key in both halves of a word. A carry between them reaches only the unused bit 0. */
  private static final long PAIR_MULTIPLIER = (1L << Integer.SIZE) + 1;

  /** An entry of {@link #remainders} is a key, and then how many requests follow from it on. */
  private static final int REMAINDER_INTS = 2;

  private static final int GOLDEN_RATIO_INCREMENT = 0x9E3779B9;

  private final SharedMemory memory;
  private final int laneCount;
  private final int ringCapacity;
  private final int stampShift;
  private final long[] tailAddresses;
  private final long[] ringAddresses;
  private final long[] receivedCounts;
  private final long[] countedTails;
  private final int[] keys;

  /** A queue of the lanes that have requests for further turns. */
  private final int[] remainders;

  private long[] tailWords;
  private long[] previousTailWords;
  private long packedCutoff;
  private long openLanes;
  private long savedTailWord;
  private long savedRingAddress;
  private int rotation;
  private int keyCount;
  private int remainderEnd;
  private int pendingCount;

  /** The most requests of one lane, which feedback holds near the share that fills a round. */
  private int laneLimit;

  /** Whether the last sweep found a lane above the limit. */
  private boolean isLaneLimited;

  /** Keeps the load of {@link #startRehearsal} from being optimized away. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSink;

  LaneSweeper(ControlBlock control, long[] laneAddresses, int seat, int maxRoundSteps) {
    memory = control.getMemory();
    LaneSettings settings = control.getSettings();
    laneCount = laneAddresses.length;
    ringCapacity = settings.ringCapacity();
    laneLimit = ringCapacity;
    stampShift = TailWord.getStampShift(settings.boundNanos());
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
    keys = new int[Math.max(maxRoundSteps, laneCount * FIRST_TURN_COUNT) + FIRST_TURN_COUNT];
    remainders = new int[(maxRoundSteps + laneCount + 1) * REMAINDER_INTS];
  }

  /** Ignores every request that is enqueued now. */
  void skipToTails() {
    readTails();
    System.arraycopy(tailWords, 0, countedTails, 0, laneCount);
  }

  /** Moves every cursor to its lane's tail. */
  void readTails() {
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

  /** Returns whether any tail has advanced to a request after {@code cutoffNanos}. */
  boolean findOpenLanes(long cutoffNanos) {
    long[] words = requireNonNull(tailWords);
    long[] previousWords = requireNonNull(previousTailWords);
    long cutoff = TailWord.packCutoff(cutoffNanos, stampShift);
    long mask = 0;
    for (int lane = words.length - 1; lane >= 0; lane--) {
      long word = getLong(words, lane);
      long hasAdvanced = (getLong(previousWords, lane) - word) << LaneLayout.TAG_SHIFT;
      mask = 2 * mask + ((hasAdvanced & ~TailWord.compareNewest(word, cutoff)) >>> 63);
    }
    packedCutoff = cutoff;
    openLanes = mask;
    return mask != 0;
  }

  /**
   * Lists the first turn of a round that may apply {@code allowance} requests, and has time for
   * {@code capacity} without being lengthened. Returns its demand: the count of open requests, with
   * at most four of each lane.
   */
  int listRequests(int allowance, int capacity) {
    // The first lane rotates, so that no lane index is favoured in the last, incomplete turn.
    rotation += GOLDEN_RATIO_INCREMENT;
    int firstLane = (int) ((Integer.toUnsignedLong(rotation) * laneCount) >>> 32);
    int otherLaneCount = Long.bitCount(openLanes) - 1;
    int maxCount =
        Math.min(
            Math.max(capacity - otherLaneCount, 2 * FIRST_TURN_COUNT),
            Math.min(laneLimit, Math.max(allowance - otherLaneCount, 1)));
    int turnCount = Math.min(maxCount, FIRST_TURN_COUNT);
    long[] words = requireNonNull(tailWords);
    long[] previousWords = requireNonNull(previousTailWords);
    int[] list = requireNonNull(keys);
    long cutoff = packedCutoff;
    remainderEnd = 0;
    isLaneLimited = false;
    int demand = 0;
    long pendingTotal = 0;
    long end = 0;
    for (long mask = Long.rotateRight(openLanes, firstLane); mask != 0; mask &= mask - 1) {
      long lane = ((long) Long.numberOfTrailingZeros(mask) + firstLane) & (Long.SIZE - 1);
      long word = getLong(words, lane);
      int pending = (int) (word - getLong(previousWords, lane)) & TAG_MASK;
      int count = Math.min(pending, TailWord.countOpen(word, cutoff));
      pendingTotal += pending;
      demand += count;
      int distance = count;
      if (count >= turnCount) {
        distance = limitLane(word, lane, count < FIRST_TURN_COUNT ? count : pending, maxCount);
        count = turnCount;
      }
      long pair = packKey(word - distance, lane) * PAIR_MULTIPLIER;
      putIntPair(list, end, pair + (KEY_INCREMENT << Integer.SIZE));
      putIntPair(list, end + 2, pair + (2 * KEY_INCREMENT + ((3 * KEY_INCREMENT) << Integer.SIZE)));
      end += count;
    }
    keyCount = (int) end;
    pendingCount = (int) pendingTotal;
    return demand;
  }

  /** Returns the count of the new requests on the open lanes, answered or not. */
  int getPendingCount() {
    return pendingCount;
  }

  /** Adds further turns up to {@code limit} requests, and returns the count of the selected. */
  int selectRequests(int limit) {
    int[] list = requireNonNull(keys);
    int[] queue = requireNonNull(remainders);
    long count = keyCount;
    long offset = 0;
    long end = remainderEnd;
    for (; offset != end && count < limit; offset += REMAINDER_INTS) {
      int key = getInt(queue, offset);
      int remainingCount = getInt(queue, offset + 1) - 1;
      putInt(list, count++, key);
      putInt(queue, end, key + (int) KEY_INCREMENT);
      putInt(queue, end + 1, remainingCount);
      end += (-remainingCount >> 31) & REMAINDER_INTS;
    }
    if (count > limit || offset != end) {
      laneLimit = Math.max(1, Math.min(laneLimit - 1 - laneLimit / 8, limit));
    } else {
      laneLimit =
          Math.min(isLaneLimited ? laneLimit + 1 + laneLimit / 8 : ringCapacity, ringCapacity);
    }
    return (int) Math.min(count, limit);
  }

  /** Stores the slot address and the key of {@code count} requests in the layout of a buffer. */
  void locateRequests(int count, long[] requests) {
    int[] list = requireNonNull(keys);
    long[] rings = requireNonNull(ringAddresses);
    requireNonNull(requests);
    long indexMask = ringCapacity - 1L;
    for (long offset = 0, end = (long) count * RoundBuffer.REQUEST_WORDS;
        offset != end;
        offset += RoundBuffer.REQUEST_WORDS) {
      long key = getInt(list, offset >> 2);
      long lane = (key >>> 1) & (Limits.MAX_LANES - 1);
      long tag = key >>> KEY_TAG_SHIFT;
      putLong(requests, offset, getLong(rings, lane) + (tag & indexMask) * SLOT_BYTES);
      putLong(requests, offset + RoundBuffer.KEY, tag << LaneLayout.TAG_SHIFT | lane);
    }
  }

  /**
   * Makes the sweep find one request on {@code lane}, in {@code slot} and with the tag 0. It also
   * keeps the address translation of the lane's own slots cached.
   */
  void startRehearsal(int lane, long slot, long nowNanos) {
    savedTailWord = tailWords[lane];
    savedRingAddress = ringAddresses[lane];
    // The next slot is not read, because its line should stay with the client.
    prefetchSink =
        memory.getLong(savedRingAddress + ((savedTailWord - 1) & (ringCapacity - 1)) * SLOT_BYTES);
    ringAddresses[lane] = slot;
    previousTailWords[lane] = 0;
    tailWords[lane] = TailWord.advance(0, 0, nowNanos, stampShift);
    openLanes = 1L << lane;
  }

  void endRehearsal(int lane) {
    tailWords[lane] = savedTailWord;
    ringAddresses[lane] = savedRingAddress;
  }

  /** Returns the lane's swept requests. Call it before the lane's 24-bit tail has wrapped. */
  long updateReceivedCount(int laneIndex) {
    receivedCounts[laneIndex] += (tailWords[laneIndex] - countedTails[laneIndex]) & TAG_MASK;
    countedTails[laneIndex] = tailWords[laneIndex];
    return receivedCounts[laneIndex];
  }

  /**
   * Chooses at most {@code maxCount} consecutive requests of the lane's newest {@code openCount},
   * queues those after the first turn, and returns the distance of the first from the tail.
   */
  private int limitLane(long word, long lane, int openCount, int maxCount) {
    int count = Math.min(openCount, maxCount);
    int lookBack =
        Math.min(
            Math.min(openCount, ringCapacity),
            Math.min(maxCount + CANCEL_LOOK_BACK, TailWord.CANCEL_FLAG_COUNT));
    int distance = Math.max(count, lookBack - TailWord.findFirstCancel(word, lookBack));
    isLaneLimited |= openCount > maxCount;
    int[] queue = remainders;
    putInt(queue, remainderEnd, (int) packKey(word - distance + FIRST_TURN_COUNT, lane));
    putInt(queue, remainderEnd + 1L, count - FIRST_TURN_COUNT);
    remainderEnd += ((FIRST_TURN_COUNT - count) >> 31) & REMAINDER_INTS;
    return distance;
  }

  private static long packKey(long tag, long lane) {
    return (tag & TAG_MASK) << KEY_TAG_SHIFT | 2 * lane;
  }
}
