package dev.novara.sequencer.round;

import static dev.novara.protocol.lane.LaneLayout.SLOT_BYTES;
import static dev.novara.protocol.lane.LaneLayout.TAG_MASK;
import static dev.novara.protocol.lane.LaneLayout.TAG_SHIFT;
import static dev.novara.protocol.runtime.UncheckedArrays.getLong;
import static dev.novara.protocol.runtime.UncheckedArrays.putLong;

import dev.novara.protocol.Limits;
import dev.novara.protocol.lane.ControlBlock;
import dev.novara.protocol.lane.LaneLayout;
import dev.novara.protocol.lane.SharedMemory;

/**
 * Finds requests by the tags in their slots instead of the tail words. Not wired in: clients would
 * have to store the header last. Without a tail, a lane's backlog is estimated from its rate.
 */
final class TagSweeper {
  private static final int FAIR_TURN_COUNT = 4;
  private static final int MAX_SHARE = 16;
  private static final int RATE_SAMPLE_NANOS = 1_000_000;
  private static final int LANE_SHIFT = 32;
  private static final long KEY_INCREMENT = (1L << TAG_SHIFT) - 1;

  private final SharedMemory memory;
  private final int laneCount;
  private final long offsetMask;
  private final long[] tailAddresses;
  private final long[] ringAddresses;
  private final byte[] cursorHints = new byte[Limits.MAX_LANES];
  private final long[] cursors = new long[Limits.MAX_LANES];
  private final long[] cursorNanos = new long[Limits.MAX_LANES];
  private final long[] sampleCursors = new long[Limits.MAX_LANES];
  private final long[] sampleNanos = new long[Limits.MAX_LANES];
  private final float[] rates = new float[Limits.MAX_LANES];
  private final long[] starts = new long[Limits.MAX_LANES];
  private final long[] headers = new long[Limits.MAX_LANES * MAX_SHARE];
  private final long[] timestamps = new long[Limits.MAX_LANES * MAX_SHARE];
  private final long[] probeAddresses = new long[Limits.MAX_LANES * (MAX_SHARE + 1)];
  private final long[] keys;
  private int activeLaneCount;
  private int foundCount;
  private int demand;
  private final int share = Integer.getInteger("share", 1);
  private int firstLane;

  TagSweeper(ControlBlock control, long[] laneAddresses, int seat, int maxRoundSteps) {
    memory = control.getMemory();
    laneCount = laneAddresses.length;
    offsetMask = (control.getSettings().ringCapacity() - 1L) * SLOT_BYTES;
    tailAddresses = new long[laneCount];
    ringAddresses = new long[laneCount];
    for (int lane = 0; lane < laneCount; lane++) {
      tailAddresses[lane] = laneAddresses[lane] + LaneLayout.getTailOffset(lane);
      ringAddresses[lane] =
          laneAddresses[lane] + LaneLayout.getRingOffset(control.getSettings(), seat);
    }
    keys = new long[maxRoundSteps + laneCount + 1];
  }

  static int getLaneIndex(long key) {
    return (int) (key >>> LANE_SHIFT) & 0xFF;
  }

  void skipToTails() {
    long nowNanos = System.nanoTime();
    for (int lane = 0; lane < laneCount; lane++) {
      cursors[lane] = memory.getLong(tailAddresses[lane]) & TAG_MASK;
      sampleCursors[lane] = cursors[lane];
      cursorNanos[lane] = nowNanos;
      sampleNanos[lane] = nowNanos;
    }
  }

  /** Returns the count of the requests after {@code cutoffNanos} that the probes found. */
  int probeSlots(long cutoffNanos, long visibleNanos) {
    int probeCount = share;
    for (int lane = 0; lane < laneCount; lane++) {
      int backlog = (int) (rates[lane] * (int) (visibleNanos - cursorNanos[lane]));
      int staleCount = (int) (rates[lane] * (int) (cutoffNanos - cursorNanos[lane]));
      int skipMask = (probeCount + 1 - backlog) >> 31;
      starts[lane] =
          cursors[lane] + (Math.max((staleCount + backlog - probeCount) >> 1, 0) & skipMask);
    }
    int probeTotal = 0;
    for (int turn = 0; turn < probeCount; turn++) {
      for (int lane = 0; lane < laneCount; lane++) {
        putLong(probeAddresses, probeTotal++, getSlot(lane, getLong(starts, lane) + turn));
      }
    }
    // Each line is read in one pass, because its writer may take it back at any time.
    for (int index = 0; index < probeTotal; index++) {
      long slot = getLong(probeAddresses, index);
      putLong(headers, index, memory.getLong(slot));
      putLong(timestamps, index, memory.getLong(slot + LaneLayout.TIMESTAMP_OFFSET));
    }
    memory.acquireFence();
    activeLaneCount = 0;
    foundCount = 0;
    demand = 0;
    firstLane = (firstLane + 19) % laneCount;
    for (int lane = firstLane; lane < laneCount; lane++) {
      checkLane(lane, probeCount, cutoffNanos);
    }
    for (int lane = 0; lane < firstLane; lane++) {
      checkLane(lane, probeCount, cutoffNanos);
    }
    updateRate(firstLane, visibleNanos);
    return foundCount;
  }

  int getDemand() {
    return demand;
  }

  int selectRequests(int limit, long[] slotAddresses) {
    long end = activeLaneCount;
    int count = 0;
    while (count < end && count < limit) {
      long key = getLong(keys, count);
      putLong(slotAddresses, count++, getSlot(getLaneIndex(key), key >>> TAG_SHIFT));
      key += KEY_INCREMENT;
      putLong(keys, end, key);
      end += -(int) key >>> 31;
    }
    return count;
  }

  long[] getKeys() {
    return keys;
  }

  byte[] getCursorHints() {
    return cursorHints;
  }

  private long getSlot(int lane, long sequence) {
    return getLong(ringAddresses, lane) + ((sequence * SLOT_BYTES) & offsetMask);
  }

  private void checkLane(int lane, int probeCount, long cutoffNanos) {
    long start = getLong(starts, lane);
    long matchMask = -1;
    long availableCount = 0;
    long openCount = 0;
    long newestNanos = getLong(cursorNanos, lane);
    for (long turn = 0, index = lane; turn < probeCount; turn++, index += laneCount) {
      long timestamp = getLong(timestamps, index);
      matchMask &=
          (((LaneLayout.getTag(getLong(headers, index)) - start - turn) & TAG_MASK) - 1) >> 63;
      availableCount -= matchMask;
      openCount -= matchMask & ((cutoffNanos - timestamp) >> 63);
      newestNanos += (timestamp - newestNanos) & matchMask;
    }
    // After a miss beyond the cursor, the estimate of the backlog is halved.
    long cursor = getLong(cursors, lane);
    long foundMask = -availableCount >> 63;
    newestNanos += ((cutoffNanos - newestNanos) >> 1) & ~foundMask & ((cursor - start) >> 63);
    long end = cursor + ((start + availableCount - cursor) & foundMask);
    putLong(cursors, lane, end);
    putLong(cursorNanos, lane, newestNanos);
    cursorHints[lane] = (byte) end;
    putLong(
        keys,
        activeLaneCount,
        (end - openCount) << TAG_SHIFT | (long) lane << LANE_SHIFT | openCount);
    activeLaneCount += (int) (-openCount >>> 63);
    foundCount += (int) openCount;
    demand += Math.min((int) (openCount + start - cursor), FAIR_TURN_COUNT);
  }

  /** Reads a tail word once a millisecond. A design without any would need a search instead. */
  private void updateRate(int lane, long nowNanos) {
    if (nowNanos - sampleNanos[lane] < RATE_SAMPLE_NANOS) {
      return;
    }
    long tail =
        sampleCursors[lane]
            + ((memory.getLong(tailAddresses[lane]) - sampleCursors[lane]) & TAG_MASK);
    rates[lane] = (float) (tail - sampleCursors[lane]) / (nowNanos - sampleNanos[lane]);
    sampleCursors[lane] = tail;
    sampleNanos[lane] = nowNanos;
    if (tail - cursors[lane] > MAX_SHARE) {
      cursors[lane] = tail;
      cursorNanos[lane] = nowNanos;
    }
  }
}
