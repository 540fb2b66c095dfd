package dev.novara.sequencer.round;

import static dev.novara.protocol.lane.LaneLayout.TAG_MASK;
import static dev.novara.protocol.runtime.UncheckedArrays.getLong;
import static dev.novara.protocol.runtime.UncheckedArrays.putLong;
import static java.util.Objects.requireNonNull;

import dev.novara.book.OrderBook;
import dev.novara.protocol.Limits;
import dev.novara.protocol.lane.ControlBlock;
import dev.novara.protocol.lane.LaneLayout;
import dev.novara.protocol.lane.LaneSettings;
import dev.novara.protocol.lane.SharedMemory;
import dev.novara.protocol.lane.TailWord;
import java.util.Arrays;

/**
 * Reads the lanes' tails, and lists the {@link RequestWord}s of the new requests that a round
 * reads. The others are shed without being read. Lanes with at most {@link #MAX_LIGHT_COUNT} open
 * requests come first, from a rotating first lane, and the <i>heavy</i> ones follow. If not all
 * fit, each lane gets an equal share, and a lane above its share comes last.
 */
final class LaneSweeper {
  /** The precision of the fraction of {@link #findOpenLanes}. */
  static final int FRACTION_BITS = 8;

  /** Entries are written this many at a time, also beyond the end of the list. */
  static final int GROUP_SIZE = 4;

  static final int MAX_LIGHT_COUNT = GROUP_SIZE;

  private static final int GOLDEN_RATIO_INCREMENT = 0x9E3779B9;

  private final SharedMemory memory;
  private final long lanesAddress;
  private final int ringCapacity;
  private final int stampShift;
  private final long[] tailAddresses;
  private final long[] ringWords;
  private final long[] receivedCounts;
  private final long[] countedTails;

  /** The positions of two laps of a ring, so that those of a lane's open requests are adjacent. */
  private final long[] positions;

  /** By lane, the count of new requests that are probably open. */
  private final long[] openCounts = new long[RoundVectors.COUNTS_LENGTH];

  private final long[] requests = new long[OrderBook.MAX_STEPS_PER_ROUND + 4 * GROUP_SIZE];

  private long[] tailWords = new long[Limits.MAX_LANES];
  private long[] previousTailWords = new long[Limits.MAX_LANES];
  private long openLanes;
  private long heavyLanes;
  private int openCount;
  private boolean usesVectors;
  private long floodingLanes;
  private long zeroedLanes;
  private int rotation;
  private int limitedCount;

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
    stampShift = TailWord.getStampShift(settings.boundNanos());
    positions = new long[2 * ringCapacity + 4 * GROUP_SIZE];
    Arrays.setAll(
        positions,
        sequence ->
            RequestWord.packPosition(sequence, LaneLayout.getSlotOffset(settings, sequence)));
    tailAddresses = new long[laneCount];
    ringWords = new long[Limits.MAX_LANES];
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

  /** A subclass of {@link SharedMemory} must see every access, so it gets the scalar code. */
  @SuppressWarnings("ReferenceEquality")
  void setUsesVectors(boolean isEnabled) {
    usesVectors = isEnabled && memory == SharedMemory.DIRECT;
  }

  boolean usesVectors() {
    return usesVectors;
  }

  /** Returns the list of {@link #selectRequests}. */
  long[] getRequests() {
    return requests;
  }

  /** Gives {@code lanes} only what the other lanes leave of a round. */
  void setFloodingLanes(long lanes) {
    floodingLanes = lanes;
  }

  /** Ignores every request that is enqueued now. */
  void skipToTails() {
    readTails();
    System.arraycopy(tailWords, 0, countedTails, 0, countedTails.length);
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

  /**
   * Returns whether any tail has advanced to a request after {@code cutoffNanos}.
   *
   * @param openFraction which part of a lane's new requests without a stamp are taken to be open
   */
  boolean findOpenLanes(long cutoffNanos, int openFraction) {
    long cutoff = TailWord.packCutoff(cutoffNanos, stampShift);
    if (usesVectors) {
      openCount =
          RoundVectors.countOpenRequests(
              tailWords,
              previousTailWords,
              ringWords,
              openCounts,
              tailAddresses.length,
              cutoff,
              openFraction,
              ringCapacity);
      openLanes = openCounts[RoundVectors.OPEN_LANES_INDEX];
      heavyLanes = openCounts[RoundVectors.HEAVY_LANES_INDEX];
    } else {
      countOpenRequests(cutoff, openFraction);
    }
    return openLanes != 0;
  }

  private void countOpenRequests(long cutoff, int openFraction) {
    long[] words = requireNonNull(tailWords);
    long[] previousWords = requireNonNull(previousTailWords);
    long[] counts = requireNonNull(openCounts);
    long open = 0;
    long heavy = 0;
    long sum = 0;
    // The loop has no data-dependent branch, because a misprediction costs half of a request.
    for (int lane = tailAddresses.length - 1; lane >= 0; lane--) {
      long word = getLong(words, lane);
      // No slot is listed twice, whatever a client writes.
      int newCount = Math.min((int) (word - getLong(previousWords, lane)) & TAG_MASK, ringCapacity);
      int stampedCount = TailWord.countOpen(word, cutoff);
      int estimate =
          (Math.max(newCount - TailWord.STAMP_COUNT, 0) * openFraction + (1 << (FRACTION_BITS - 1)))
              >> FRACTION_BITS;
      int estimateMask = (TailWord.STAMP_COUNT - 1 - stampedCount) >> 31;
      long count = Math.min(newCount, stampedCount + (estimate & estimateMask));
      putLong(counts, lane, count);
      sum += count;
      open = 2 * open + (-count >>> 63);
      heavy = 2 * heavy + ((MAX_LIGHT_COUNT - count) >>> 63);
    }
    openLanes = open;
    heavyLanes = heavy;
    openCount = (int) sum;
  }

  /** Lists at most {@code maxCount} requests, and returns their count. */
  int selectRequests(int maxCount) {
    // The first lane rotates, so that no lane index is favoured in a round that ends early.
    rotation += GOLDEN_RATIO_INCREMENT;
    int firstLane = scaleFraction(rotation, tailAddresses.length);
    int count =
        openCount <= maxCount ? listLanes(openLanes, firstLane) : listShares(maxCount, firstLane);
    limitedCount = openCount - count;
    padList(count);
    return count;
  }

  /**
   * Returns the count of open requests at the last sweep, with at most {@code maxLaneCount} of each
   * lane. A burst on a few lanes therefore sheds few requests of the others.
   */
  int getDemand(int maxLaneCount) {
    long count = openCount;
    for (long lanes = heavyLanes; lanes != 0; lanes &= lanes - 1) {
      count -=
          Math.max((int) getLong(openCounts, Long.numberOfTrailingZeros(lanes)) - maxLaneCount, 0);
    }
    return (int) count;
  }

  /** Returns how many requests the last list lacks. Some of them may have been answered. */
  int getLimitedCount() {
    return limitedCount;
  }

  /**
   * Lists {@code warmRequests}, whose slots are not those of the lanes. It also runs the code of a
   * selection, and keeps the address translations of their lanes' next slots cached.
   */
  void warmLanes(long[] warmRequests) {
    long sum = 0;
    for (long request : warmRequests) {
      int lane = RequestWord.getLane(request);
      openLanes |= 1L << lane;
      openCounts[lane] = 1;
      // A slot that is a fraction of a lap ahead has the same page, and its line is not in use.
      long sequence = tailWords[lane] + (rotation >>> 30) + ringCapacity / 8;
      long position = positions[(int) sequence & (ringCapacity - 1)];
      sum += memory.getLong(lanesAddress + (int) (ringWords[lane] + position));
    }
    prefetchSink = sum;
    openCount = Long.bitCount(openLanes);
    selectRequests(openCount);
    System.arraycopy(warmRequests, 0, requests, 0, warmRequests.length);
    padList(warmRequests.length);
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

  /** The entries after the list are loaded too, and could name slots that a client is writing. */
  private void padList(int count) {
    for (int index = 0; index < GROUP_SIZE; index++) {
      putLong(requests, count + index, getLong(requests, 0));
    }
  }

  /** Starts the list with all open requests of {@code lanes}, and returns their count. */
  private int listLanes(long lanes, int firstLane) {
    if (usesVectors) {
      return RoundVectors.listLanes(
          requests, lanes & ~heavyLanes, lanes & heavyLanes, firstLane, openCounts, positions);
    }
    int end = appendLanes(0, lanes & ~heavyLanes, firstLane);
    return appendLanes(end, lanes & heavyLanes, firstLane);
  }

  private int appendLanes(int start, long selectedLanes, int firstLane) {
    long end = start;
    for (long lanes = Long.rotateRight(selectedLanes, firstLane); lanes != 0; lanes &= lanes - 1) {
      long lane = findLane(lanes, firstLane);
      long count = getLong(openCounts, lane);
      appendNewest(end, lane, count);
      end += count;
    }
    return (int) end;
  }

  /** Writes the newest {@code count} requests of {@code lane} to the list from {@code index} on. */
  private void appendNewest(long index, long lane, long count) {
    long[] list = requireNonNull(requests);
    long[] table = requireNonNull(positions);
    long sequence = getLong(tailWords, lane) - count;
    long position = sequence & (ringCapacity - 1);
    long ring = getLong(ringWords, lane) + RequestWord.packPosition(sequence - position, 0);
    long offset = 0;
    do {
      putLong(list, index + offset, ring + getLong(table, position + offset));
      putLong(list, index + offset + 1, ring + getLong(table, position + offset + 1));
      putLong(list, index + offset + 2, ring + getLong(table, position + offset + 2));
      putLong(list, index + offset + 3, ring + getLong(table, position + offset + 3));
      offset += GROUP_SIZE;
    } while (offset < count);
  }

  /** Lists {@code maxCount} requests. What a lane leaves of its equal share goes to the others. */
  private int listShares(int maxCount, int firstLane) {
    long limitedLanes;
    int share = 0;
    int freeCount = maxCount;
    long openFloodingLanes = openLanes & floodingLanes;
    int otherCount = openCount;
    for (long lanes = openFloodingLanes; lanes != 0; lanes &= lanes - 1) {
      otherCount -= (int) getLong(openCounts, Long.numberOfTrailingZeros(lanes));
    }
    if (otherCount <= maxCount) {
      limitedLanes = openFloodingLanes;
      freeCount -= otherCount;
    } else {
      openLanes &= ~floodingLanes;
      limitedLanes = openLanes;
    }
    for (int increase; (increase = freeCount / Long.bitCount(limitedLanes)) > 0; ) {
      for (long lanes = limitedLanes; lanes != 0; lanes &= lanes - 1) {
        int unservedCount = (int) getLong(openCounts, Long.numberOfTrailingZeros(lanes)) - share;
        freeCount -= Math.min(unservedCount, increase);
        limitedLanes &= ~(lanes & -lanes & (unservedCount - increase - 1) >> 31);
      }
      share += increase;
    }
    int end = listLanes(openLanes & ~limitedLanes, firstLane);
    for (long lanes = Long.rotateRight(limitedLanes, firstLane);
        end < maxCount;
        lanes &= lanes - 1, freeCount--) {
      int count = share + (freeCount > 0 ? 1 : 0);
      appendShare(end, (int) findLane(lanes, firstLane), count);
      end += count;
    }
    return end;
  }

  /**
   * Writes {@code count} of the lane's open requests, at least 1, in their order: the newest
   * cancels that have a flag, and then the newest other requests.
   */
  private void appendShare(int start, int lane, int count) {
    if (count >= Long.SIZE) {
      appendNewest(start, lane, count);
      return;
    }
    // Bit 63 of these sets stands for the newest request.
    long tail = tailWords[lane];
    long open = -1L << (Long.SIZE - Math.min(openCounts[lane], Long.SIZE));
    long flags = memory.getLong(tailAddresses[lane] + LaneLayout.CANCEL_FLAGS_OFFSET);
    long cancels = keepHighestBits(Long.rotateRight(flags, (int) tail) & open, count);
    long selected = cancels | keepHighestBits(open & ~cancels, count - Long.bitCount(cancels));
    for (int index = start; selected != 0; selected &= selected - 1, index++) {
      long sequence = tail - Long.SIZE + Long.numberOfTrailingZeros(selected);
      int slotOffset = (int) positions[(int) sequence & (ringCapacity - 1)];
      requests[index] = ringWords[lane] + RequestWord.packPosition(sequence, slotOffset);
    }
  }

  /** Returns the highest {@code count} set bits of {@code bits}, or all if it has fewer. */
  private static long keepHighestBits(long bits, int count) {
    return Long.expand(-1L << Math.max(Long.bitCount(bits) - count, 0), bits);
  }

  /** Returns a number below {@code bound}, from the high bits of {@code fraction}. */
  private static int scaleFraction(int fraction, int bound) {
    return (int) ((Integer.toUnsignedLong(fraction) * bound) >>> Integer.SIZE);
  }

  /** Returns the first of {@code lanes}, a set that is rotated by {@code firstLane}. */
  static long findLane(long lanes, int firstLane) {
    return ((long) Long.numberOfTrailingZeros(lanes) + firstLane) & (Long.SIZE - 1);
  }
}
