package dev.novara.sequencer.replication;

import dev.novara.consensus.messages.PollReport;
import dev.novara.protocol.Limits;
import dev.novara.sequencer.ingress.IngressExchange;
import java.util.BitSet;
import java.util.function.Consumer;

/**
 * Turns the gateways' reports of live firms into {@link PollReport}s. They also go to the other
 * sequencers, one of which can take over without having reached a firm's gateway.
 */
public final class LiveFirmRelay {
  /** No lane directory has this id, so every sequencer accepts the reports. */
  private static final long GATEWAYS_ID = 0;

  private final IngressExchange exchange;
  private final Consumer<PollReport> reportSink;
  private final int intervalNanos;
  private final long reporterId;
  private final PollReport report = new PollReport();
  private final BitSet unreportedFirms = new BitSet(Limits.MAX_FIRMS);
  private final long[] silentNanos = new long[Limits.MAX_FIRMS];
  private long reportCount;
  private long nextReportNanos;

  public LiveFirmRelay(
      IngressExchange exchange,
      Consumer<PollReport> reportSink,
      int intervalNanos,
      long reporterId,
      long nowNanos) {
    this.exchange = exchange;
    this.reportSink = reportSink;
    this.intervalNanos = intervalNanos;
    this.reporterId = reporterId;
    nextReportNanos = nowNanos;
  }

  /** Call it in each duty cycle, before the controller. */
  public void poll(long nowNanos) {
    if (nowNanos - nextReportNanos < 0) {
      return;
    }
    // Half an interval adds less to the gaps between a gateway's reports than their margin allows.
    nextReportNanos = nowNanos + intervalNanos / 2;
    exchange.drainPolls(unreportedFirms, silentNanos);
    while (!unreportedFirms.isEmpty()) {
      sendReport(getSilentIntervals(unreportedFirms.nextSetBit(0)));
    }
  }

  /** Rounds to the nearest count. The receiver's margin covers half an interval. */
  private long getSilentIntervals(int firm) {
    return (silentNanos[firm] + intervalNanos / 2) / intervalNanos;
  }

  /**
   * A report has one silence for each lane. Only a gateway's pause causes one above an interval.
   */
  private void sendReport(long silentIntervals) {
    report.reset(GATEWAYS_ID, intervalNanos);
    for (int lane = 0; lane < Limits.MAX_LANES; lane++) {
      report.setSilentNanos(lane, silentIntervals * intervalNanos);
    }
    for (int firm = -1; (firm = unreportedFirms.nextSetBit(firm + 1)) >= 0; ) {
      if (getSilentIntervals(firm) == silentIntervals) {
        unreportedFirms.clear(firm);
        report.getFirms().set(firm);
      }
    }
    report.setIdentity(reporterId, ++reportCount);
    reportSink.accept(report);
  }
}
