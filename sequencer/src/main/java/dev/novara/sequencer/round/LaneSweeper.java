package dev.novara.sequencer.round;

import static dev.novara.protocol.lane.LaneLayout.TAG_MASK;
import static dev.novara.protocol.runtime.UncheckedArrays.getInt;
import static dev.novara.protocol.runtime.UncheckedArrays.getLong;
import static dev.novara.protocol.runtime.UncheckedArrays.putLong;
import static dev.novara.sequencer.round.RequestWord.POSITION_INCREMENT;
import static java.util.Objects.requireNonNull;

import dev.novara.book.OrderBook;
import dev.novara.protocol.Limits;
import dev.novara.protocol.lane.ControlBlock;
import dev.novara.protocol.lane.LaneLayout;
import dev.novara.protocol.lane.LaneSettings;
import dev.novara.protocol.lane.SharedMemory;
import dev.novara.protocol.lane.TailWord;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.agrona.BitUtil;

/**
 * Reads the lanes' tails, and lists the {@link RequestWord}s of the new requests that a round
 * reads. The others are shed without being read. Lanes with fewer than four open requests come
 * first, from a rotating first lane. The others are <i>heavy</i>, and share what is left. The loops
 * over all lanes have no data-dependent branch, because a misprediction costs a fifth of a request.
 */
final class LaneSweeper {
  /** The tail word has no stamp for the earlier requests of a lane with this many open ones. */
  private static final int HEAVY_COUNT = TailWord.STAMP_COUNT;

  /** A lane above its share may start this many requests earlier, if that is at a cancel. */
  private static final int CANCEL_LOOK_BACK = 2;

  /**
   * The index of lane 0 in the arrays of the lanes. The compiler vectorizes a loop from an aligned
   * element on, after at least one scalar iteration.
   */
  private static final int FIRST_INDEX = 2;

  private static final int VECTOR_LENGTH = 4;

  private static final int GOLDEN_RATIO_INCREMENT = 0x9E3779B9;

  private static final int RECIPROCAL_BITS = 24;
  private static final int[] RECIPROCALS =
      IntStream.rangeClosed(0, Limits.MAX_LANES)
          .map(divisor -> Math.ceilDiv(1 << RECIPROCAL_BITS, Math.max(divisor, 1)))
          .toArray();

  private final SharedMemory memory;
  private final long lanesAddress;
  private final int ringCapacity;
  private final long positionMask;
  private final int stampShift;
  private final long countLimit;
  private final long[] tailAddresses;
  private final long[] ringWords;
  private final long[] laneBits;

  /** For each lane, the position of its first open request, plus their count of at most four. */
  private final long[] openRanges;

  private final long[] receivedCounts;
  private final long[] countedTails;

  /** The list. Entries are written and loaded several at a time, also beyond its end. */
  private final long[] requests = new long[OrderBook.MAX_STEPS_PER_ROUND + 2 * HEAVY_COUNT];

  private long[] tailWords;
  private long[] previousTailWords;
  private long openLanes;
  private long heavyLanes;
  private int heavyPendingCount;
  private int rotation;
  private int limitedCount;
  private int demand;

  /** Keeps the loads that only fetch cache lines from being optimized away. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSink;

  /** The lanes must lie within 2 GiB of each other. */
  LaneSweeper(ControlBlock control, long[] laneAddresses, int seat) {
    memory = control.getMemory();
    LaneSettings settings = control.getSettings();
    int laneCount = laneAddresses.length;
    lanesAddress = Arrays.stream(laneAddresses).min().orElseThrow();
    ringCapacity = settings.ringCapacity();
    positionMask = RequestWord.getPositionMask(ringCapacity);
    stampShift = TailWord.getStampShift(settings.boundNanos());
    tailAddresses = new long[laneCount];
    countLimit = TailWord.packCountLimit(ringCapacity);
    int length = FIRST_INDEX + BitUtil.align(laneCount, VECTOR_LENGTH);
    ringWords = new long[length];
    laneBits = new long[length];
    openRanges = new long[length];
    tailWords = new long[length];
    previousTailWords = new long[length];
    receivedCounts = new long[laneCount];
    countedTails = new long[laneCount];
    for (int lane = 0; lane < laneCount; lane++) {
      long distanceBytes = laneAddresses[lane] - lanesAddress;
      if (distanceBytes + LaneLayout.getSizeBytes(settings) > Integer.MAX_VALUE) {
        throw new IllegalArgumentException("lane " + lane + " is over 2 GiB from another lane");
      }
      tailAddresses[lane] = laneAddresses[lane] + LaneLayout.getTailOffset(lane);
      laneBits[FIRST_INDEX + lane] = 1L << lane;
      ringWords[FIRST_INDEX + lane] =
          RequestWord.packRing(
              lane, (int) (distanceBytes + LaneLayout.getRingOffset(settings, seat)));
    }
  }

  /** Returns the address from which a {@link RequestWord} measures its slot. */
  long getLanesAddress() {
    return lanesAddress;
  }

  /** Returns the list of {@link #selectRequests}. */
  long[] getRequests() {
    return requests;
  }

  /** Ignores every request that is enqueued now. */
  void skipToTails() {
    readTails();
    System.arraycopy(tailWords, FIRST_INDEX, countedTails, 0, countedTails.length);
  }

  /** Moves every cursor to its lane's tail. */
  void readTails() {
    SharedMemory lanes = requireNonNull(memory);
    long[] addresses = tailAddresses;
    long[] words = requireNonNull(previousTailWords);
    previousTailWords = tailWords;
    tailWords = words;
    // Nothing else is done in this pass, so that all its cache misses fit in the reorder buffer.
    for (int lane = 0; lane < addresses.length; lane++) {
      putLong(words, (long) FIRST_INDEX + lane, lanes.getLong(addresses[lane]));
    }
    lanes.acquireFence();
  }

  /**
   * Returns whether any tail has advanced to a request after {@code cutoffNanos}. The compiler
   * vectorizes the loop, which has only operations on longs and plain array accesses.
   */
  long packedCutoff;
  boolean findOldLanes(long cutoffNanos) {
    long[] words = tailWords; long[] previousWords = requireNonNull(previousTailWords);
    long cutoff = TailWord.packCutoff(cutoffNanos, stampShift); long mask = 0;
    for (int lane = 2; lane < tailAddresses.length + 2; lane++) { long w = words[lane];
      mask = Long.rotateRight(mask, 1) | ((getLong(previousWords, lane) - w) << 39 & ~(w - (cutoff & 0x7FL << 56)) & 1L << 62); }
    packedCutoff = cutoff; openLanes = Long.rotateLeft(mask, tailAddresses.length - 63); return mask != 0; }
  private int listOldRequests(int maxCount) {
    long[] words = requireNonNull(tailWords); long[] previousWords = requireNonNull(previousTailWords); long[] rings = requireNonNull(ringWords); long[] list = requireNonNull(requests);
    rotation += GOLDEN_RATIO_INCREMENT; int firstLane = scaleFraction(rotation, tailAddresses.length);
    long cutoff = packedCutoff, mask = positionMask; int capacity = ringCapacity; long heavy = 0; int hp = 0; long end = 0;
    for (long lanes = Long.rotateRight(openLanes, firstLane); lanes != 0; lanes &= lanes - 1) {
      long lane = findLaneIndex(lanes, firstLane); long word = getLong(words, lane);
      int pendingCount = (int) countPending(word, getLong(previousWords, lane), capacity);
      long count = Math.min(pendingCount, Long.bitCount(~((word | 0x80808080L << 32) - cutoff) & 0x40404040L << 32));
      hp += pendingCount & -(int) (count >>> 2); heavy |= lanes & -lanes & -(count >>> 2);
      listThree(list, end, getLong(rings, lane), RequestWord.getPosition(word - count), mask); end += count & 3; }
    heavyLanes = Long.rotateLeft(heavy, firstLane); heavyPendingCount = hp;
    demand = (int) end + HEAVY_COUNT * Long.bitCount(heavyLanes);
    int lightCount = Math.min((int) end, maxCount); limitedCount = (int) end - lightCount;
    return heavyLanes == 0 ? lightCount : listHeavyLanes(lightCount, maxCount, firstLane);
  }
  boolean findOpenLanes(long cutoffNanos) {
    long[] words = requireNonNull(tailWords);
    long[] previousWords = requireNonNull(previousTailWords);
    long[] ranges = requireNonNull(openRanges);
    long[] bits = requireNonNull(laneBits);
    long cutoff = TailWord.packCutoff(cutoffNanos, stampShift);
    long limit = countLimit;
    long capacity = ringCapacity;
    long open = 0;
    long heavy = 0;
    long heavyPending = 0;
    for (int index = FIRST_INDEX - 1; index < words.length; index++) {
      long word = words[index];
      long pendingCount = countPending(word, previousWords[index], capacity);
      long count = Math.min(pendingCount, TailWord.countOpen(word, cutoff, limit));
      ranges[index] = RequestWord.getPosition(word - count) + count;
      long heavyMask = -(count >>> 2);
      open |= bits[index] & (-count >> 63);
      heavy |= bits[index] & heavyMask;
      heavyPending += pendingCount & heavyMask;
    }
    openLanes = open;
    heavyLanes = heavy;
    heavyPendingCount = (int) heavyPending;
    return open != 0;
  }

  /** Lists at most {@code maxCount} requests, loads their slots, and returns their count. */
  int selectRequests(int maxCount) {
    int count = dev.novara.protocol.runtime.X.w(1) ? listRequests(maxCount) : listOldRequests(maxCount);
    // The entries after the list could name slots that a client is about to write.
    listThree(requests, count, requests[0], 0, 0);
    loadSlots(count);
    return count;
  }

  /**
   * Returns the count of open requests at the last selection, with at most four of each lane. A
   * burst on a few lanes therefore sheds few requests of the others.
   */
  int getDemand() {
    return demand;
  }

  /** Returns how many requests the last list lacks. Those of heavy lanes may have been answered. */
  int getLimitedCount() {
    return limitedCount;
  }

  /**
   * Lists one request of {@code lane}, with the distance 0 and the tag 0. It also runs the code of
   * a selection, and keeps the address translation of the lane's slots cached. It loads the last
   * slot, because the next one's line should stay with the client.
   */
  void warmLane(int lane, long flags) {
    long position = RequestWord.getPosition(tailWords[FIRST_INDEX + lane] - 1) & positionMask;
    prefetchSink = memory.getLong(lanesAddress + (int) (ringWords[FIRST_INDEX + lane] + position));
    openLanes = 1L << lane;
    selectRequests(0);
    requests[0] = RequestWord.packRing(lane, 0) | flags;
  }

  /** Returns the lane's swept requests. Call it before the lane's 24-bit tail has wrapped. */
  long updateReceivedCount(int laneIndex) {
    long word = tailWords[FIRST_INDEX + laneIndex];
    receivedCounts[laneIndex] += (word - countedTails[laneIndex]) & TAG_MASK;
    countedTails[laneIndex] = word;
    return receivedCounts[laneIndex];
  }

  private int listRequests(int maxCount) {
    long[] ranges = requireNonNull(openRanges);
    long[] rings = requireNonNull(ringWords);
    long[] list = requireNonNull(requests);
    // The first lane rotates, so that no lane index is favoured in a round that ends early.
    rotation += GOLDEN_RATIO_INCREMENT;
    int firstLane = scaleFraction(rotation, tailAddresses.length);
    long mask = positionMask;
    long end = 0;
    for (long lanes = Long.rotateRight(openLanes & ~heavyLanes, firstLane); lanes != 0; lanes &= lanes - 1) {
      long lane = findLaneIndex(lanes, firstLane);
      long range = getLong(ranges, lane);
      listThree(list, end, getLong(rings, lane), range, mask);
      end += range & (HEAVY_COUNT - 1);
    }
    demand = (int) end + HEAVY_COUNT * Long.bitCount(heavyLanes);
    int lightCount = Math.min((int) end, maxCount);
    limitedCount = (int) end - lightCount;
    return heavyLanes == 0 ? lightCount : listHeavyLanes(lightCount, maxCount, firstLane);
  }

  /** Each heavy lane gets an equal share of what is left, and more if the later ones leave it. */
  private int listHeavyLanes(int lightCount, int maxCount, int firstLane) {
    long[] words = requireNonNull(tailWords);
    long[] previousWords = requireNonNull(previousTailWords);
    long[] list = requireNonNull(requests);
    long mask = positionMask;
    int capacity = ringCapacity;
    int heavyCount = Long.bitCount(heavyLanes);
    // The light lanes cannot take the share that a heavy lane has among all open lanes.
    int openCount = Long.bitCount(openLanes);
    int equalShares =
        divide(maxCount * heavyCount + scaleFraction(rotation << Byte.SIZE, openCount), openCount);
    int end = Math.min(lightCount, maxCount - Math.min(equalShares, HEAVY_COUNT * heavyCount));
    int laterCount = heavyPendingCount;
    int listableCount = lightCount + laterCount;
    for (long lanes = Long.rotateRight(heavyLanes, firstLane); lanes != 0; lanes &= lanes - 1, heavyCount--) {
      long lane = findLaneIndex(lanes, firstLane);
      long word = getLong(words, lane);
      int pendingCount = (int) countPending(word, getLong(previousWords, lane), capacity);
      int freeCount = maxCount - end;
      laterCount -= pendingCount;
      int share = Math.max(divide(freeCount + heavyCount - 1, heavyCount), freeCount - laterCount);
      int count = Math.min(pendingCount, share);
      int lookBack =
          Math.min(Math.min(pendingCount, count + CANCEL_LOOK_BACK), TailWord.CANCEL_FLAG_COUNT);
      int distance = Math.max(count, lookBack - TailWord.findFirstCancel(word, lookBack));
      long ring = getLong(ringWords, lane);
      long position = RequestWord.getPosition(word - distance);
      long index = end;
      end += count;
      do {
        listThree(list, index, ring, position, mask);
        listThree(list, index + 3, ring, position + 3 * POSITION_INCREMENT, mask);
        position += 6 * POSITION_INCREMENT;
        index += 6;
      } while (index < end);
    }
    limitedCount += listableCount - end;
    return end;
  }

  /** The loop has so few instructions that all its misses overlap. */
  private void loadSlots(int count) {
    SharedMemory lanes = requireNonNull(memory);
    long[] list = requireNonNull(requests);
    long address = lanesAddress;
    long sum = 0;
    for (long index = 0; index < count; index += 4) {
      sum +=
          lanes.getLong(address + (int) getLong(list, index))
              + lanes.getLong(address + (int) getLong(list, index + 1))
              + lanes.getLong(address + (int) getLong(list, index + 2))
              + lanes.getLong(address + (int) getLong(list, index + 3));
    }
    prefetchSink = sum;
  }

  /** Returns a number below {@code bound}, from the high bits of {@code fraction}. */
  private static int scaleFraction(int fraction, int bound) {
    return (int) ((Integer.toUnsignedLong(fraction) * bound) >>> Integer.SIZE);
  }

  /** Returns the array index of the first of {@code lanes}, a set rotated by {@code firstLane}. */
  private static long findLaneIndex(long lanes, int firstLane) {
    return FIRST_INDEX + (((long) Long.numberOfTrailingZeros(lanes) + firstLane) & (Long.SIZE - 1));
  }

  /** No slot is listed twice, whatever a client writes. */
  private static long countPending(long word, long previousWord, long ringCapacity) {
    return Math.min((word - previousWord) & TAG_MASK, ringCapacity);
  }

  private static void listThree(long[] list, long index, long ring, long position, long mask) {
    putLong(list, index, ring + (position & mask));
    putLong(list, index + 1, ring + ((position + POSITION_INCREMENT) & mask));
    putLong(list, index + 2, ring + ((position + 2 * POSITION_INCREMENT) & mask));
  }

  /** Is exact for a dividend below 2^18. */
  private static int divide(int dividend, int laneCount) {
    return (int) (((long) dividend * getInt(RECIPROCALS, laneCount)) >>> RECIPROCAL_BITS);
  }
}
