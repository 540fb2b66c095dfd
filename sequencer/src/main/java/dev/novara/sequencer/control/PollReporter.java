package dev.novara.sequencer.control;

import dev.novara.consensus.messages.PollReport;
import dev.novara.protocol.Limits;
import dev.novara.protocol.lane.DueCancels;
import dev.novara.protocol.lane.LaneSettings;
import dev.novara.protocol.lane.SessionRecord;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/** Tells the sequencers of other lane directories which named firms have a polling client here. */
public final class PollReporter {
  /** No timeout is below the finality bound, and a heartbeat changes ten times within it. */
  private static final int PREFERRED_INTERVAL_NANOS = 10_000_000;

  private final IntFunction<SessionRecord> recordReader;
  private final DueCancels dueCancels;
  private final long laneDirectoryId;
  private final int intervalNanos;
  private final Consumer<PollReport> reportSink;
  private final long[] heartbeats;

  /** By lane: whether its heartbeats are times on this process's clock, as a LaneClient's are. */
  private final boolean[] hasSameClock;

  private final PollReport report = new PollReport();
  private final long reporterId;
  private long reportCount;
  private long nextReportNanos;

  /** {@code recordReader} returns a lane's current record, which is used until the next call. */
  public PollReporter(
      IntFunction<SessionRecord> recordReader,
      DueCancels dueCancels,
      LaneSettings settings,
      long laneDirectoryId,
      Consumer<PollReport> reportSink,
      long nowNanos) {
    this.recordReader = recordReader;
    this.dueCancels = dueCancels;
    this.laneDirectoryId = laneDirectoryId;
    this.reportSink = reportSink;
    int boundNanos = settings.finalityBoundNanos();
    intervalNanos = Math.clamp(PREFERRED_INTERVAL_NANOS, boundNanos / 10, boundNanos);
    heartbeats = new long[settings.venue().laneCount()];
    hasSameClock = new boolean[heartbeats.length];
    Arrays.setAll(heartbeats, lane -> recordReader.apply(lane).getHeartbeat());
    // The start time distinguishes the reporters of one lane directory.
    reporterId = nowNanos ^ Long.reverse(laneDirectoryId);
    nextReportNanos = nowNanos;
  }

  /** Sends a report if one is due and would name a firm. */
  public void poll(long nowNanos) {
    if (nowNanos - nextReportNanos < 0) {
      return;
    }
    long sampleAgeNanos = nowNanos - nextReportNanos + intervalNanos;
    nextReportNanos = nowNanos + intervalNanos;
    report.reset(laneDirectoryId, intervalNanos);
    for (int lane = 0; lane < heartbeats.length; lane++) {
      SessionRecord record = recordReader.apply(lane);
      long heartbeat = record.getHeartbeat();
      if (heartbeat != heartbeats[lane]) {
        heartbeats[lane] = heartbeat;
        addNamedFirms(record, lane);
        report.setSilentNanos(lane, measureSilence(lane, nowNanos - heartbeat, sampleAgeNanos));
      }
    }
    if (!report.getFirms().isEmpty() || !report.getDueFirms().isEmpty()) {
      report.setIdentity(reporterId, ++reportCount);
      reportSink.accept(report);
    }
  }

  /**
   * Returns a lower bound of the time since a heartbeat that is new in this sample. The protocol
   * allows any value, so it counts as a time only if an earlier one matched this process's clock
   * within an interval, and it is not before the previous sample.
   */
  private long measureSilence(int lane, long heartbeatAgeNanos, long sampleAgeNanos) {
    if (heartbeatAgeNanos < -intervalNanos || heartbeatAgeNanos > sampleAgeNanos + intervalNanos) {
      hasSameClock[lane] = false;
    } else if (heartbeatAgeNanos <= intervalNanos) {
      hasSameClock[lane] = true;
    }
    // A clock that has matched is at most one interval behind.
    return hasSameClock[lane] ? heartbeatAgeNanos - intervalNanos : 0;
  }

  private void addNamedFirms(SessionRecord record, int lane) {
    for (int firm = lane; firm < Limits.MAX_FIRMS; firm += heartbeats.length) {
      // A client that resumes must not keep another host's sequencer from a cancel that is due.
      if (record.isHeartbeatForFirm(firm)) {
        boolean isDue = dueCancels.containsFirm(firm);
        (isDue ? report.getDueFirms() : report.getFirms()).set(firm);
      }
    }
    // A decision stores its step before its bit.
    report.setDecisionStep(lane, dueCancels.getFinalStep(lane));
  }
}
