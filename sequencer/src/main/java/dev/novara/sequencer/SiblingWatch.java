package dev.novara.sequencer;

import dev.novara.protocol.lane.FinalityRecord;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Decides whether a sequencer on the same lanes is down. Only time in which this process ran counts
 * against it, so a freeze of the whole host causes no election. Neither does a busy CPU that delays
 * one of its threads. See journal/failover.md.
 */
final class SiblingWatch {
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(250);

  /** Checks are spaced by this fraction of the silence, so a long one causes few system calls. */
  private static final int OVERDUE_DIVISOR = 4;

  /** The following are in fiftieths of the election timeout, by default milliseconds. */
  private static final int UNITS_PER_TIMEOUT = 50;

  private static final int MAX_COUNTED_GAP_UNITS = 2;
  private static final int STOPPED_UNITS = 10;
  private static final int FROZEN_UNITS = 20;

  private final FinalityRecord record;
  private final BooleanSupplier hasExited;
  private final BooleanSupplier isStopped;
  private final long unitNanos;
  private long checkNanos;
  private long nextCheckNanos;
  private long heartbeatNanos;
  private long roundCycleCount;
  private long silentNanos;
  private boolean hasSeenExit;
  private boolean isPaused;

  SiblingWatch(
      FinalityRecord record,
      BooleanSupplier hasExited,
      BooleanSupplier isStopped,
      long electionTimeoutNanos,
      long nowNanos) {
    this.record = record;
    this.hasExited = hasExited;
    this.isStopped = isStopped;
    unitNanos = electionTimeoutNanos / UNITS_PER_TIMEOUT;
    checkNanos = nowNanos;
    nextCheckNanos = nowNanos;
  }

  boolean isDown(long nowNanos) {
    if (!hasSeenExit && nowNanos - nextCheckNanos >= 0) {
      check(nowNanos);
    }
    return hasSeenExit || isPaused;
  }

  private void check(long nowNanos) {
    long newHeartbeatNanos = record.getHeartbeatNanos();
    long overdueNanos = nowNanos - newHeartbeatNanos;
    boolean isOverdue = overdueNanos >= 2 * CHECK_INTERVAL_NANOS;
    long newCycleCount = isOverdue ? record.getRoundCycleCount() : roundCycleCount;
    boolean isSilent = newHeartbeatNanos == heartbeatNanos && newCycleCount == roundCycleCount;
    silentNanos =
        isSilent
            ? silentNanos + Math.min(nowNanos - checkNanos, MAX_COUNTED_GAP_UNITS * unitNanos)
            : 0;
    heartbeatNanos = newHeartbeatNanos;
    roundCycleCount = newCycleCount;
    checkNanos = nowNanos;
    nextCheckNanos =
        nowNanos
            + Math.max(CHECK_INTERVAL_NANOS, Math.min(overdueNanos / OVERDUE_DIVISOR, unitNanos));
    hasSeenExit = isOverdue && hasExited.getAsBoolean();
    isPaused =
        silentNanos >= FROZEN_UNITS * unitNanos
            || (silentNanos >= STOPPED_UNITS * unitNanos && isStopped.getAsBoolean());
  }
}
