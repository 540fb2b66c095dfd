package dev.novara.sequencer;

import dev.novara.platform.process.ProcessMonitor;
import dev.novara.protocol.lane.FinalityRecord;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;

/**
 * Decides whether a sequencer on the same lanes is down. Only time in which this process ran counts
 * against it, so a freeze of the whole host causes no election. Neither does time in which one of
 * its threads waits for a CPU or a disk. See journal/failover.md.
 */
final class LocalSequencerMonitor {
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(250);

  /** Checks are spaced by this fraction of the silence, so a long one causes few system calls. */
  private static final int OVERDUE_DIVISOR = 4;

  /** The following are in fiftieths of the election timeout, by default milliseconds. */
  private static final int UNITS_PER_TIMEOUT = 50;

  private static final int MAX_COUNTED_GAP_UNITS = 2;
  private static final int STOPPED_UNITS = 3;
  private static final int FROZEN_UNITS = 20;
  private static final int STARVED_UNITS = 25;

  private final FinalityRecord record;
  private final IntSupplier replicationState;
  private final IntSupplier roundState;
  private final BooleanSupplier hasRunnableThread;
  private final long unitNanos;
  private long checkNanos;
  private long nextCheckNanos;
  private long heartbeatNanos;

  private long silentNanos;
  private boolean hasSeenExit;
  private boolean isPaused;
  private boolean isStarved;

  /** The states are {@link ProcessMonitor#getState} of two of the sequencer's threads. */
  LocalSequencerMonitor(
      FinalityRecord record,
      IntSupplier replicationState,
      IntSupplier roundState,
      BooleanSupplier hasRunnableThread,
      long electionTimeoutNanos,
      long nowNanos) {
    this.record = record;
    this.replicationState = replicationState;
    this.roundState = roundState;
    this.hasRunnableThread = hasRunnableThread;
    unitNanos = electionTimeoutNanos / UNITS_PER_TIMEOUT;
    checkNanos = nowNanos;
    nextCheckNanos = nowNanos;
  }

  /**
   * A pause counts only if this standby {@code isReady}, because its takeover would otherwise
   * outlast most pauses.
   */
  boolean isDown(boolean isReady, long nowNanos) {
    if (!hasSeenExit && nowNanos - nextCheckNanos >= 0) {
      check(nowNanos);
    }
    return hasSeenExit || (isPaused && isReady);
  }

  /** Returns whether the last check found the sequencer silent, but neither exited nor paused. */
  boolean isStarved() {
    return isStarved;
  }

  private void check(long nowNanos) {
    long newHeartbeatNanos = record.getHeartbeatNanos();
    long overdueNanos = nowNanos - newHeartbeatNanos;
    int state = overdueNanos < 2 * CHECK_INTERVAL_NANOS ? 'R' : replicationState.getAsInt();
    boolean isStopped = state == 'T' || state == 't';
    // In a frozen cgroup every thread sleeps. One alone can wait for a lock of a starved compiler.
    boolean isSilent =
        newHeartbeatNanos == heartbeatNanos
            && (isStopped || (state == 'S' && roundState.getAsInt() == 'S'));
    silentNanos =
        isSilent
            ? silentNanos + Math.min(nowNanos - checkNanos, MAX_COUNTED_GAP_UNITS * unitNanos)
            : 0;
    heartbeatNanos = newHeartbeatNanos;

    checkNanos = nowNanos;
    nextCheckNanos =
        nowNanos
            + Math.max(CHECK_INTERVAL_NANOS, Math.min(overdueNanos / OVERDUE_DIVISOR, unitNanos));
    hasSeenExit = state == ProcessMonitor.DEAD_STATE;
    // At a safepoint both threads sleep, until the collector or the last thread gets a CPU.
    if (!isStopped
        && !isPaused
        && silentNanos >= FROZEN_UNITS * unitNanos
        && hasRunnableThread.getAsBoolean()) {
      silentNanos = 0;
    }
    isPaused = silentNanos >= (isStopped ? STOPPED_UNITS : FROZEN_UNITS) * unitNanos;
    isStarved = !hasSeenExit && !isPaused && overdueNanos >= STARVED_UNITS * unitNanos;
  }
}
