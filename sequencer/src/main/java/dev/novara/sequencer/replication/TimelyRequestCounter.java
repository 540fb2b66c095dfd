package dev.novara.sequencer.replication;

import dev.novara.protocol.lane.LaneLayout;
import dev.novara.protocol.lane.LaneSettings;
import dev.novara.protocol.lane.SharedMemory;
import java.util.function.IntToLongFunction;

/**
 * Counts the swept requests, except those of a lane whose timestamps are far from this host's
 * clock. Such a request is BUSY however healthy the venue is.
 */
final class TimelyRequestCounter {
  private final LaneSettings settings;
  private final SharedMemory memory;
  private final long[] laneAddresses;
  private final IntToLongFunction sweptCounts;
  private final long[] lastSweptCounts;
  private final long[] lastTails;

  /** By lane, the last time at which its newest request was not yet published. */
  private final long[] unpublishedNanos;

  private long timelyCount;
  private long lastReadNanos;

  /** {@code sweptCounts} returns the count of swept requests for a lane index. */
  TimelyRequestCounter(
      LaneSettings settings,
      SharedMemory memory,
      long[] laneAddresses,
      IntToLongFunction sweptCounts) {
    this.settings = settings;
    this.memory = memory;
    this.laneAddresses = laneAddresses;
    this.sweptCounts = sweptCounts;
    lastSweptCounts = new long[laneAddresses.length];
    lastTails = new long[laneAddresses.length];
    unpublishedNanos = new long[laneAddresses.length];
  }

  /** A lane's newest request stands for all that it has sent since the previous call. */
  long readCount(long nowNanos) {
    for (int lane = 0; lane < laneAddresses.length; lane++) {
      long count = sweptCounts.applyAsLong(lane);
      long tail = memory.getLongAcquire(laneAddresses[lane] + LaneLayout.getTailOffset(lane));
      if (tail != lastTails[lane]) {
        lastTails[lane] = tail;
        unpublishedNanos[lane] = lastReadNanos;
      }
      if (count != lastSweptCounts[lane] && isNewestRequestTimely(lane, nowNanos)) {
        timelyCount += count - lastSweptCounts[lane];
      }
      lastSweptCounts[lane] = count;
    }
    lastReadNanos = nowNanos;
    return timelyCount;
  }

  /** It looks in every seat's ring, because a request in the wrong one is a fault of the venue. */
  private boolean isNewestRequestTimely(int lane, long nowNanos) {
    long minNanos = unpublishedNanos[lane] - settings.boundNanos();
    // The request can have been published since the caller read the clock.
    long maxNanos = nowNanos + (nowNanos - lastReadNanos) + settings.boundNanos();
    long slotOffset = LaneLayout.getSlotOffset(settings, lastTails[lane] - 1);
    for (int seat = 0; seat < settings.seatCount(); seat++) {
      long slot = laneAddresses[lane] + LaneLayout.getRingOffset(settings, seat) + slotOffset;
      long timestamp = memory.getLong(slot + LaneLayout.TIMESTAMP_OFFSET);
      if (timestamp >= minNanos && timestamp <= maxNanos) {
        return true;
      }
    }
    return false;
  }
}
