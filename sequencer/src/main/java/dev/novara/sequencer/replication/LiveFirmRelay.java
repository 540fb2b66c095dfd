package dev.novara.sequencer.replication;

import dev.novara.consensus.messages.PollReport;
import dev.novara.sequencer.ingress.IngressExchange;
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
    report.reset(GATEWAYS_ID, intervalNanos);
    exchange.drainLiveFirms(report.getFirms());
    if (!report.getFirms().isEmpty()) {
      report.setIdentity(reporterId, ++reportCount);
      reportSink.accept(report);
    }
  }
}
