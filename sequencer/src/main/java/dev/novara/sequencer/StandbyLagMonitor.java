package dev.novara.sequencer;

import dev.novara.protocol.lane.EventFiles;
import dev.novara.protocol.lane.FinalityRecord;

/**
 * Tells the active sequencer whether a standby on the same lanes keeps up. Pipelined rounds can be
 * faster than a standby's replay, and its lag is failover time. See journal/topologies.md.
 */
final class StandbyLagMonitor {
  /** A standby replays this many steps in about 10 ms. */
  static final long MAX_LAG_STEPS = 100_000;

  static final long CHECK_INTERVAL_NANOS = 1_000_000;

  /** A standby that is silent for longer has stopped, and waiting does not help it. */
  static final long HEARTBEAT_TIMEOUT_NANOS = 100_000_000;

  private final FinalityRecord[] records;
  private final int ownSeat;
  private long nextCheckNanos = Long.MIN_VALUE;
  private boolean isLagging;

  StandbyLagMonitor(EventFiles files, int ownSeat) {
    this.ownSeat = ownSeat;
    records = new FinalityRecord[files.getSettings().seatCount()];
    for (int seat = 0; seat < records.length; seat++) {
      records[seat] = files.getFinalityRecord(seat);
    }
  }

  /**
   * Returns whether standbys run and all of them lag by over {@link #MAX_LAG_STEPS}. It stays true
   * until one lags by at most half of that.
   */
  boolean isLagging(long nowNanos) {
    if (nowNanos >= nextCheckNanos) {
      nextCheckNanos = nowNanos + CHECK_INTERVAL_NANOS;
      isLagging = getLagSteps(nowNanos) > (isLagging ? MAX_LAG_STEPS / 2 : MAX_LAG_STEPS);
    }
    return isLagging;
  }

  private long getLagSteps(long nowNanos) {
    long appliedStep = -1;
    for (int seat = 0; seat < records.length; seat++) {
      if (seat != ownSeat
          && nowNanos - records[seat].getHeartbeatNanos() < HEARTBEAT_TIMEOUT_NANOS) {
        appliedStep = Math.max(appliedStep, records[seat].getAppliedStep());
      }
    }
    return appliedStep < 0 ? 0 : records[ownSeat].getFinalStep() - appliedStep;
  }
}
