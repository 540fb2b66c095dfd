package dev.novara.sequencer.replication;

import dev.novara.protocol.lane.LaneLayout;
import dev.novara.protocol.lane.LaneSettings;
import dev.novara.protocol.lane.SharedMemory;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToLongFunction;

/**
 * Counts the swept requests of the lanes on which a request was seen within one bound of its
 * timestamp. A request with another timestamp is BUSY however healthy the venue is.
 */
final class TimelyRequestCounter {
  /** The counts of swept requests can still include applied ones for this long after a step. */
  private static final long COUNTER_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final LaneSettings settings;
  private final SharedMemory memory;
  private final long[] laneAddresses;
  private final IntToLongFunction sweptCounts;
  private final long[] lastSweptCounts;
  private final long[] lastTails;

  /** One bit for each lane that has had a timely request since its count last changed. */
  private long timelyLanes;

  private long timelyCount;
  private long lastStep = -1;
  private long stepNanos;

  /** When {@link #readCount} last found new requests, or {@link #stepNanos}. */
  private long sweptNanos;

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
  }

  /** A lane's timely request stands for all that it has sent since the previous call. */
  long readCount(long nowNanos) {
    for (int lane = 0; lane < laneAddresses.length; lane++) {
      long count = sweptCounts.applyAsLong(lane);
      if (count != lastSweptCounts[lane]) {
        timelyCount += (timelyLanes >>> lane & 1) * (count - lastSweptCounts[lane]);
        timelyLanes &= ~(1L << lane);
        lastSweptCounts[lane] = count;
        sweptNanos = nowNanos;
      }
    }
    return timelyCount;
  }

  /** Call it in each duty cycle. It reads the lanes only while requests have caused no step. */
  void sampleTails(long newLastStep, long nowNanos) {
    if (newLastStep != lastStep) {
      lastStep = newLastStep;
      stepNanos = nowNanos;
      sweptNanos = nowNanos;
    }
    if (sweptNanos - stepNanos <= COUNTER_DELAY_NANOS
        || nowNanos - sweptNanos > LaneMonitor.REQUEST_MEMORY_NANOS) {
      return;
    }
    for (int lane = 0; lane < laneAddresses.length; lane++) {
      long tail = memory.getLongAcquire(laneAddresses[lane] + LaneLayout.getTailOffset(lane));
      if (tail != lastTails[lane]) {
        lastTails[lane] = tail;
        timelyLanes |= isNewestRequestTimely(lane, nowNanos) ? 1L << lane : 0;
      }
    }
  }

  /** It looks in every seat's ring, because a request in the wrong one is a fault of the venue. */
  private boolean isNewestRequestTimely(int lane, long nowNanos) {
    long slotOffset = LaneLayout.getSlotOffset(settings, lastTails[lane] - 1);
    for (int seat = 0; seat < settings.seatCount(); seat++) {
      long slot = laneAddresses[lane] + LaneLayout.getRingOffset(settings, seat) + slotOffset;
      long ageNanos = nowNanos - memory.getLong(slot + LaneLayout.TIMESTAMP_OFFSET);
      if (ageNanos >= -settings.boundNanos() && ageNanos <= settings.boundNanos()) {
        return true;
      }
    }
    return false;
  }
}
