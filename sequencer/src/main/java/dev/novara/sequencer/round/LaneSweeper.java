package dev.novara.sequencer.round;

import static dev.novara.protocol.lane.LaneLayout.CANCEL_FLAGS_OFFSET;
import static dev.novara.protocol.lane.LaneLayout.TAG_MASK;
import static dev.novara.sequencer.round.RoundMemory.CURSORS;
import static dev.novara.sequencer.round.RoundMemory.OPEN_COUNTS;
import static dev.novara.sequencer.round.RoundMemory.POSITIONS;
import static dev.novara.sequencer.round.RoundMemory.REQUESTS;
import static dev.novara.sequencer.round.RoundMemory.RINGS;
import static dev.novara.sequencer.round.RoundMemory.TAIL_ADDRESSES;
import static dev.novara.sequencer.round.RoundMemory.getCopyAddress;
import static dev.novara.sequencer.round.RoundMemory.getWord;
import static dev.novara.sequencer.round.RoundMemory.putWord;
import static java.util.Objects.requireNonNull;

import dev.novara.protocol.lane.ControlBlock;
import dev.novara.protocol.lane.LaneLayout;
import dev.novara.protocol.lane.LaneSettings;
import dev.novara.protocol.lane.SharedMemory;
import dev.novara.protocol.lane.TailWord;
import java.util.Arrays;
import org.agrona.UnsafeApi;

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

  /** The summary of a sweep. */
  static final class OpenLanes {
    long lanes;
    long heavyLanes;
    int requestCount;
  }

  private final SharedMemory memory;
  private final RoundMemory tables;
  private final long base;
  private final long lanesAddress;
  private final int laneCount;
  private final int ringCapacity;
  private final int stampShift;
  private final long[] receivedCounts;
  private final long[] countedTails;

  private final OpenLanes open = new OpenLanes();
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
    tables = new RoundMemory(settings);
    base = tables.getBase();
    laneCount = laneAddresses.length;
    lanesAddress = Arrays.stream(laneAddresses).min().orElseThrow();
    ringCapacity = settings.ringCapacity();
    stampShift = TailWord.getStampShift(settings.boundNanos());
    for (int sequence = 0; sequence < 2 * ringCapacity; sequence++) {
      int slotOffset = LaneLayout.getSlotOffset(settings, sequence);
      putWord(base, POSITIONS, sequence, RequestWord.packPosition(sequence, slotOffset));
    }
    receivedCounts = new long[laneCount];
    countedTails = new long[laneCount];
    for (int lane = 0; lane < laneCount; lane++) {
      long distanceBytes = laneAddresses[lane] - lanesAddress;
      if (distanceBytes + LaneLayout.getSizeBytes(settings) > Integer.MAX_VALUE) {
        throw new IllegalArgumentException("lane " + lane + " is over 2 GiB from another lane");
      }
      putWord(base, TAIL_ADDRESSES, lane, laneAddresses[lane] + LaneLayout.getTailOffset(lane));
      int ringDistance = (int) (distanceBytes + LaneLayout.getRingOffset(settings, seat));
      putWord(base, RINGS, lane, RequestWord.packRing(lane, ringDistance));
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

  RoundMemory getTables() {
    return tables;
  }

  /** Gives {@code lanes} only what the other lanes leave of a round. */
  void setFloodingLanes(long lanes) {
    floodingLanes = lanes;
  }

  /** Ignores every request that is enqueued now. */
  void skipToTails() {
    readTails();
    for (int lane = 0; lane < laneCount; lane++) {
      countedTails[lane] = UnsafeApi.getLong(getCopyAddress(base, lane));
      putWord(base, CURSORS, lane, countedTails[lane]);
    }
  }

  /** Reads every lane's tail. A call of {@link #findOpenLanes} must follow. */
  void readTails() {
    if (usesVectors) {
      RoundVectors.copyTails(base, laneCount);
      memory.acquireFence();
    } else {
      readTails(-1L >>> -laneCount);
    }
  }

  /** Reads the tails of {@code lanes}. The other lanes have no new requests in this sweep. */
  void readTails(long lanes) {
    SharedMemory shared = requireNonNull(memory);
    long address = base;
    for (; lanes != 0; lanes &= lanes - 1) {
      int lane = Long.numberOfTrailingZeros(lanes);
      long tailAddress = getWord(address, TAIL_ADDRESSES, lane);
      long copy = getCopyAddress(address, lane);
      UnsafeApi.putLong(copy, shared.getLong(tailAddress));
      // A busy client would take the line back before the selection could read its flags.
      UnsafeApi.putLong(
          copy + CANCEL_FLAGS_OFFSET, shared.getLong(tailAddress + CANCEL_FLAGS_OFFSET));
    }
    shared.acquireFence();
  }

  /** Returns whether a tail of {@code lanes} has moved since its last sweep. */
  boolean hasNewRequests(long lanes) {
    SharedMemory shared = requireNonNull(memory);
    long address = base;
    long differences = 0;
    for (; lanes != 0; lanes &= lanes - 1) {
      int lane = Long.numberOfTrailingZeros(lanes);
      differences |=
          shared.getLong(getWord(address, TAIL_ADDRESSES, lane)) ^ getWord(address, CURSORS, lane);
    }
    return differences != 0;
  }

  /**
   * Moves every cursor to its lane's tail, and returns whether any has passed a request after
   * {@code cutoffNanos}.
   *
   * @param openFraction which part of a lane's new requests without a stamp are taken to be open
   */
  boolean findOpenLanes(long cutoffNanos, int openFraction) {
    long cutoff = TailWord.packCutoff(cutoffNanos, stampShift);
    if (usesVectors) {
      RoundVectors.countOpenRequests(open, base, laneCount, cutoff, openFraction, ringCapacity);
    } else {
      countOpenRequests(cutoff, openFraction);
    }
    return open.lanes != 0;
  }

  /**
   * Returns what an estimate adds to the product of the new requests and {@code openFraction}, so
   * that the requests with a stamp count in full.
   */
  static long getRoundingTerm(long openFraction) {
    return TailWord.STAMP_COUNT * ((1 << FRACTION_BITS) - openFraction)
        + (1 << (FRACTION_BITS - 1));
  }

  /** Stores each lane's count of open requests, and their summary. */
  private void countOpenRequests(long cutoff, int openFraction) {
    long address = base;
    long roundingTerm = getRoundingTerm(openFraction);
    long lanes = 0;
    long heavy = 0;
    long sum = 0;
    // The loop has no data-dependent branch, because a misprediction costs half of a request.
    for (int lane = laneCount - 1; lane >= 0; lane--) {
      long word = UnsafeApi.getLong(getCopyAddress(address, lane));
      // No slot is listed twice, whatever a client writes.
      int newCount =
          Math.min((int) (word - getWord(address, CURSORS, lane)) & TAG_MASK, ringCapacity);
      putWord(address, CURSORS, lane, word);
      int stampedCount = TailWord.countOpen(word, cutoff);
      int estimate = (newCount * openFraction + (int) roundingTerm) >> FRACTION_BITS;
      int estimateMask = (TailWord.STAMP_COUNT - 1 - stampedCount) >> 31;
      long count = Math.min(newCount, stampedCount + ((estimate - stampedCount) & estimateMask));
      putWord(address, OPEN_COUNTS, lane, count);
      sum += count;
      lanes = 2 * lanes + (-count >>> 63);
      heavy = 2 * heavy + ((MAX_LIGHT_COUNT - count) >>> 63);
    }
    open.lanes = lanes;
    open.heavyLanes = heavy;
    open.requestCount = (int) sum;
  }

  /** Lists at most {@code maxCount} requests, and returns their count. */
  int selectRequests(int maxCount) {
    // The first lane rotates, so that no lane index is favoured in a round that ends early.
    rotation += GOLDEN_RATIO_INCREMENT;
    int firstLane = scaleFraction(rotation, laneCount);
    int count =
        open.requestCount <= maxCount
            ? listLanes(open.lanes, firstLane)
            : listShares(maxCount, firstLane);
    limitedCount = open.requestCount - count;
    padList(count);
    return count;
  }

  /**
   * Returns the count of open requests at the last sweep, with at most {@code maxLaneCount} of each
   * lane. A burst on a few lanes therefore sheds few requests of the others.
   */
  int getDemand(int maxLaneCount) {
    long count = open.requestCount;
    for (long lanes = open.heavyLanes; lanes != 0; lanes &= lanes - 1) {
      count -= Math.max(getOpenCount(Long.numberOfTrailingZeros(lanes)) - maxLaneCount, 0);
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
      open.lanes |= 1L << lane;
      putWord(base, OPEN_COUNTS, lane, 1);
      // A slot that is a fraction of a lap ahead has the same page, and its line is not in use.
      long sequence = getWord(base, CURSORS, lane) + (rotation >>> 30) + ringCapacity / 8;
      long position = getWord(base, POSITIONS, (int) sequence & (ringCapacity - 1));
      sum += memory.getLong(lanesAddress + (int) (getWord(base, RINGS, lane) + position));
    }
    prefetchSink = sum;
    open.requestCount = Long.bitCount(open.lanes);
    selectRequests(open.requestCount);
    for (int index = 0; index < warmRequests.length; index++) {
      putWord(base, REQUESTS, index, warmRequests[index]);
    }
    padList(warmRequests.length);
  }

  /** Returns the lane's swept requests. Call it before the lane's 24-bit tail has wrapped. */
  long updateReceivedCount(int laneIndex) {
    long word = getWord(base, CURSORS, laneIndex);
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
    long first = getWord(base, REQUESTS, 0);
    long end = RoundMemory.getAddress(base, REQUESTS, count);
    for (int index = 0; index < RoundBuffer.LOAD_GROUP_SIZE - 1; index++) {
      putWord(end, 0, index, first);
    }
  }

  /** Starts the list with all open requests of {@code lanes}, and returns their count. */
  private int listLanes(long lanes, int firstLane) {
    if (usesVectors) {
      return RoundVectors.listLanes(
          base, lanes & ~open.heavyLanes, lanes & open.heavyLanes, firstLane);
    }
    int end = appendLanes(0, lanes & ~open.heavyLanes, firstLane);
    return appendLanes(end, lanes & open.heavyLanes, firstLane);
  }

  private int appendLanes(int start, long selectedLanes, int firstLane) {
    long end = start;
    for (long lanes = Long.rotateRight(selectedLanes, firstLane); lanes != 0; lanes &= lanes - 1) {
      long lane = findLane(lanes, firstLane);
      long count = getOpenCount(lane);
      appendNewest(end, lane, count);
      end += count;
    }
    return (int) end;
  }

  /** Writes the newest {@code count} requests of {@code lane} to the list from {@code index} on. */
  private void appendNewest(long index, long lane, long count) {
    long sequence = getWord(base, CURSORS, lane) - count;
    long position = sequence & (ringCapacity - 1);
    long ring = getWord(base, RINGS, lane) + RequestWord.packPosition(sequence - position, 0);
    long offset = 0;
    do {
      putWord(base, REQUESTS, index + offset, ring + getWord(base, POSITIONS, position + offset));
      putWord(
          base,
          REQUESTS,
          index + offset + 1,
          ring + getWord(base, POSITIONS, position + offset + 1));
      putWord(
          base,
          REQUESTS,
          index + offset + 2,
          ring + getWord(base, POSITIONS, position + offset + 2));
      putWord(
          base,
          REQUESTS,
          index + offset + 3,
          ring + getWord(base, POSITIONS, position + offset + 3));
      offset += GROUP_SIZE;
    } while (offset < count);
  }

  /** Lists {@code maxCount} requests. What a lane leaves of its equal share goes to the others. */
  private int listShares(int maxCount, int firstLane) {
    long limitedLanes;
    int share = 0;
    int freeCount = maxCount;
    long openFloodingLanes = open.lanes & floodingLanes;
    int otherCount = open.requestCount;
    for (long lanes = openFloodingLanes; lanes != 0; lanes &= lanes - 1) {
      otherCount -= getOpenCount(Long.numberOfTrailingZeros(lanes));
    }
    if (otherCount <= maxCount) {
      limitedLanes = openFloodingLanes;
      freeCount -= otherCount;
    } else {
      open.lanes &= ~floodingLanes;
      limitedLanes = open.lanes;
      // Usually every light lane fits, and then only the few heavy ones need a pass.
      int lightCount = otherCount;
      for (long lanes = open.lanes & open.heavyLanes; lanes != 0; lanes &= lanes - 1) {
        lightCount -= getOpenCount(Long.numberOfTrailingZeros(lanes)) - MAX_LIGHT_COUNT;
      }
      if (lightCount <= maxCount) {
        limitedLanes &= open.heavyLanes;
        share = MAX_LIGHT_COUNT;
        freeCount -= lightCount;
      }
    }
    for (int increase; (increase = freeCount / Long.bitCount(limitedLanes)) > 0; ) {
      for (long lanes = limitedLanes; lanes != 0; lanes &= lanes - 1) {
        int unservedCount = getOpenCount(Long.numberOfTrailingZeros(lanes)) - share;
        freeCount -= Math.min(unservedCount, increase);
        limitedLanes &= ~(lanes & -lanes & (unservedCount - increase - 1) >> 31);
      }
      share += increase;
    }
    int end = listLanes(open.lanes & ~limitedLanes, firstLane);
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
    long tail = getWord(base, CURSORS, lane);
    long openBits = -1L << (Long.SIZE - Math.min(getOpenCount(lane), Long.SIZE));
    long flags = UnsafeApi.getLong(getCopyAddress(base, lane) + CANCEL_FLAGS_OFFSET);
    long cancels = getHighBitMask(Long.rotateRight(flags, (int) tail) & openBits, count);
    long selected = cancels | getHighBitMask(openBits & ~cancels, count - Long.bitCount(cancels));
    long address = base;
    long ring = getWord(address, RINGS, lane);
    long indexMask = ringCapacity - 1L;
    for (long index = start; selected != 0; selected &= selected - 1, index++) {
      long sequence = tail - Long.SIZE + Long.numberOfTrailingZeros(selected);
      int slotOffset = (int) getWord(address, POSITIONS, sequence & indexMask);
      putWord(address, REQUESTS, index, ring + RequestWord.packPosition(sequence, slotOffset));
    }
  }

  private int getOpenCount(long lane) {
    return (int) getWord(base, OPEN_COUNTS, lane);
  }

  /** Returns the highest {@code count} set bits of {@code bits}, or all if it has fewer. */
  private static long getHighBitMask(long bits, int count) {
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
