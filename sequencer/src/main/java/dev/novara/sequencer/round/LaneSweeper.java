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
  private final long[] tailAddresses;
  private final long[] ringWords;
  private final long[] receivedCounts;
  private final long[] countedTails;

  /** The list. Entries are written and loaded several at a time, also beyond its end. */
  private final long[] requests = new long[OrderBook.MAX_STEPS_PER_ROUND + 2 * HEAVY_COUNT];

  private long[] tailWords;
  private long[] previousTailWords;
  private long packedCutoff;
  private long openLanes;
  private long zeroedLanes;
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
    ringWords = new long[laneCount];
    tailWords = new long[laneCount];
    previousTailWords = new long[laneCount];
    receivedCounts = new long[laneCount];
    countedTails = new long[laneCount];
    for (int lane = 0; lane < laneCount; lane++) {
      long distanceBytes = laneAddresses[lane] - lanesAddress;
      if (distanceBytes + LaneLayout.getSizeBytes(settings) > Integer.MAX_VALUE) {
        throw new IllegalArgumentException("lane " + lane + " is over 2 GiB from another lane");
      }
      tailAddresses[lane] = laneAddresses[lane] + LaneLayout.getTailOffset(lane);
      ringWords[lane] =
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
    System.arraycopy(tailWords, 0, countedTails, 0, tailWords.length);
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
      putLong(words, lane, lanes.getLong(addresses[lane]));
    }
    lanes.acquireFence();
  }

  /** Returns whether any tail has advanced to a request after {@code cutoffNanos}. */
  boolean findOpenLanes(long cutoffNanos) {
    long[] words = tailWords;
    long[] previousWords = requireNonNull(previousTailWords);
    long cutoff = TailWord.packCutoff(cutoffNanos, stampShift);
    long mask = 0;
    for (int lane = 0; lane < words.length; lane++) {
      mask =
          Long.rotateRight(mask, 1)
              | TailWord.getOpenBit(words[lane], getLong(previousWords, lane), cutoff);
    }
    packedCutoff = cutoff;
    openLanes = Long.rotateLeft(mask, words.length - 1 - TailWord.OPEN_BIT_INDEX);
    return mask != 0;
  }

  /** Lists at most {@code maxCount} requests, loads their slots, and returns their count. */
  int selectRequests(int maxCount) {
    int count = listRequests(maxCount);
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
    long position = RequestWord.getPosition(tailWords[lane] - 1) & positionMask;
    prefetchSink = memory.getLong(lanesAddress + (int) (ringWords[lane] + position));
    openLanes = 1L << lane;
    selectRequests(0);
    requests[0] = RequestWord.packRing(lane, 0) | flags;
  }

  /** Returns the lane's swept requests. Call it before the lane's 24-bit tail has wrapped. */
  long updateReceivedCount(int laneIndex) {
    long word = tailWords[laneIndex];
    long laneBit = 1L << laneIndex;
    if (word == 0) {
      zeroedLanes |= laneBit;
    } else {
      // After a detachment, the tail continues where it was, or in a new file from 0.
      long count = (word - countedTails[laneIndex]) & TAG_MASK;
      receivedCounts[laneIndex] +=
          (zeroedLanes & laneBit) == 0 ? count : Math.min(count, word & TAG_MASK);
      countedTails[laneIndex] = word;
      zeroedLanes &= ~laneBit;
    }
    return receivedCounts[laneIndex];
  }

  private int listRequests(int maxCount) {
    long[] words = requireNonNull(tailWords);
    long[] previousWords = requireNonNull(previousTailWords);
    long[] rings = requireNonNull(ringWords);
    long[] list = requireNonNull(requests);
    // The first lane rotates, so that no lane index is favoured in a round that ends early.
    rotation += GOLDEN_RATIO_INCREMENT;
    int firstLane = scaleFraction(rotation, words.length);
    long cutoff = packedCutoff;
    long mask = positionMask;
    int capacity = ringCapacity;
    long heavyLanes = 0;
    int heavyPendingCount = 0;
    long end = 0;
    for (long lanes = Long.rotateRight(openLanes, firstLane); lanes != 0; lanes &= lanes - 1) {
      long lane = findLane(lanes, firstLane);
      long word = getLong(words, lane);
      int pendingCount = countPending(word, getLong(previousWords, lane), capacity);
      long count = Math.min(pendingCount, TailWord.countOpen(word, cutoff));
      heavyPendingCount += pendingCount & -(int) (count >>> 2);
      heavyLanes |= lanes & -lanes & -(count >>> 2);
      listThree(
          list,
          end,
          RequestWord.markChecksum(getLong(rings, lane), word),
          RequestWord.getPosition(word - count),
          mask);
      end += count & (HEAVY_COUNT - 1);
    }
    demand = (int) end + HEAVY_COUNT * Long.bitCount(heavyLanes);
    int lightCount = Math.min((int) end, maxCount);
    limitedCount = (int) end - lightCount;
    return heavyLanes == 0
        ? lightCount
        : listHeavyLanes(lightCount, maxCount, heavyLanes, heavyPendingCount, firstLane);
  }

  /** Each heavy lane gets an equal share of what is left, and more if the later ones leave it. */
  private int listHeavyLanes(
      int lightCount, int maxCount, long heavyLanes, int heavyPendingCount, int firstLane) {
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
    for (long lanes = heavyLanes; lanes != 0; lanes &= lanes - 1, heavyCount--) {
      long lane = findLane(lanes, firstLane);
      long word = getLong(words, lane);
      int pendingCount = countPending(word, getLong(previousWords, lane), capacity);
      int freeCount = maxCount - end;
      laterCount -= pendingCount;
      int share = Math.max(divide(freeCount + heavyCount - 1, heavyCount), freeCount - laterCount);
      int count = Math.min(pendingCount, share);
      int lookBack =
          Math.min(Math.min(pendingCount, count + CANCEL_LOOK_BACK), TailWord.CANCEL_FLAG_COUNT);
      int distance = Math.max(count, lookBack - TailWord.findFirstCancel(word, lookBack));
      long ring = RequestWord.markChecksum(getLong(ringWords, lane), word);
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

  /** Returns the first of {@code lanes}, a set that is rotated by {@code firstLane}. */
  private static long findLane(long lanes, int firstLane) {
    return ((long) Long.numberOfTrailingZeros(lanes) + firstLane) & (Long.SIZE - 1);
  }

  /** No slot is listed twice, whatever a client writes. */
  private static int countPending(long word, long previousWord, int ringCapacity) {
    return Math.min((int) (word - previousWord) & TAG_MASK, ringCapacity);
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
