package dev.novara.consensus.proposer;

import dev.novara.consensus.EventLog;
import dev.novara.protocol.Limits;
import java.util.Arrays;

/**
 * The median of the replicas' UTC clocks, as an offset from this process's monotonic clock. One
 * thread records the replicas' times, and one other may call {@link #correctTime}.
 */
public final class QuorumClock {
  /** A clock that differs by more from the replicas' is wrong. */
  private static final long MAX_DIFFERENCE_MICROS = 1_000_000;

  /** A delayed message shows an old time, so the highest offset of two such windows is kept too. */
  private static final long WINDOW_NANOS = 5_000_000_000L;

  private static final long MAX_WAIT_NANOS = 500_000_000;
  private static final long NO_OFFSET = Long.MIN_VALUE;

  private final EventLog eventLog;
  private final long[] lastOffsets = new long[Limits.REPLICA_COUNT];
  private final long[] windowOffsets = new long[Limits.REPLICA_COUNT];
  private final long[] highestOffsets = new long[Limits.REPLICA_COUNT];
  private final long[] windowStartNanos = new long[Limits.REPLICA_COUNT];
  private final long[] sortedOffsets = new long[Limits.REPLICA_COUNT];
  private volatile long lastMedianMicros = NO_OFFSET;
  private volatile long highestMedianMicros = NO_OFFSET;
  private boolean wasConfirmed = true;
  private long lastPollNanos;
  private long previousPollNanos;

  public QuorumClock(EventLog eventLog) {
    this.eventLog = eventLog;
    Arrays.fill(windowOffsets, NO_OFFSET);
    Arrays.fill(highestOffsets, NO_OFFSET);
  }

  /** Records that a poll of the network has ended. */
  public void recordPoll(long nowNanos) {
    previousPollNanos = lastPollNanos;
    lastPollNanos = nowNanos;
  }

  /**
   * Records that a message with the replica's time {@code utcMicros} has arrived. It is ignored if
   * it may have waited in its socket, since the replica's clock would then seem to be behind.
   */
  public void recordTime(int replicaIndex, long utcMicros, long nowNanos) {
    // A stall can also lie between the last poll's reads and its end.
    if (nowNanos - previousPollNanos > MAX_WAIT_NANOS) {
      return;
    }
    long offsetMicros = utcMicros - Math.floorDiv(nowNanos, 1000);
    if (windowOffsets[replicaIndex] == NO_OFFSET
        || nowNanos - windowStartNanos[replicaIndex] >= WINDOW_NANOS) {
      windowStartNanos[replicaIndex] = nowNanos;
      highestOffsets[replicaIndex] = windowOffsets[replicaIndex];
      windowOffsets[replicaIndex] = NO_OFFSET;
    }
    lastOffsets[replicaIndex] = offsetMicros;
    windowOffsets[replicaIndex] = Math.max(windowOffsets[replicaIndex], offsetMicros);
    highestOffsets[replicaIndex] = Math.max(highestOffsets[replicaIndex], offsetMicros);
    long medianMicros = findMedian(lastOffsets, nowNanos);
    if (medianMicros != NO_OFFSET) {
      lastMedianMicros = medianMicros;
      highestMedianMicros = findMedian(highestOffsets, nowNanos);
    }
  }

  /** Returns true once a quorum has sent its times. Without a stall, that precedes any election. */
  public boolean hasTime() {
    return highestMedianMicros != NO_OFFSET;
  }

  /**
   * Returns {@code utcMicros}, this host's time at {@code nowNanos}, or the replicas' time if they
   * contradict it. It requires {@link #hasTime}.
   */
  public long correctTime(long utcMicros, long nowNanos) {
    long offsetMicros = utcMicros - Math.floorDiv(nowNanos, 1000);
    long highestMicros = highestMedianMicros;
    boolean isConfirmed =
        offsetMicros >= lastMedianMicros - MAX_DIFFERENCE_MICROS
            && offsetMicros <= highestMicros + MAX_DIFFERENCE_MICROS;
    if (wasConfirmed && !isConfirmed) {
      eventLog.log(
          "the UTC clock differs from that of the replicas by %d s; step times follow theirs",
          (offsetMicros - highestMicros) / 1_000_000);
    }
    wasConfirmed = isConfirmed;
    return isConfirmed ? utcMicros : utcMicros - offsetMicros + highestMicros;
  }

  /** Returns the lower median among the replicas with a recent time, if they are a quorum. */
  private long findMedian(long[] offsets, long nowNanos) {
    int count = 0;
    for (int index = 0; index < offsets.length; index++) {
      if (windowOffsets[index] != NO_OFFSET
          && nowNanos - windowStartNanos[index] < 2 * WINDOW_NANOS) {
        sortedOffsets[count++] = offsets[index];
      }
    }
    Arrays.sort(sortedOffsets, 0, count);
    return count < Limits.QUORUM_SIZE ? NO_OFFSET : sortedOffsets[(count - 1) / 2];
  }
}
