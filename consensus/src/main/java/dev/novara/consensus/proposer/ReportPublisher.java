package dev.novara.consensus.proposer;

import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.codec.SequencerState;
import dev.novara.consensus.messages.MessageWriter;
import dev.novara.consensus.messages.SequencerReport;
import dev.novara.consensus.session.ReplicaSession;
import dev.novara.protocol.net.Network.Connection;

/**
 * Sends a sequencer's report to the replicas: at once when it could change an election, and
 * otherwise periodically.
 */
final class ReportPublisher {
  /** A fast standby reports its progress this often within the greatest allowed lag. */
  private static final int REPORTS_PER_MAX_LAG = 16;

  private final ConsensusSettings settings;
  private final SequencerReport report;
  private final ReplicaSession[] sessions;
  private final MessageWriter writer;
  private SequencerState sentState = SequencerState.NULL_VAL;
  private long sentClientLaneMask;
  private long sentSenderLaneMask;
  private int sentReplicaCount;
  private long sentPin;
  private long sentAppliedStep;
  private long sentNanos;

  ReportPublisher(
      ConsensusSettings settings,
      SequencerReport report,
      ReplicaSession[] sessions,
      MessageWriter writer) {
    this.settings = settings;
    this.report = report;
    this.sessions = sessions;
    this.writer = writer;
  }

  /** Mere progress goes only to {@code source}, which this standby's requests wake anyway. */
  void doWork(ReplicaSession source, long nowNanos) {
    boolean isForAll =
        report.getState() != sentState
            || report.getClientLaneMask() != sentClientLaneMask
            || report.getSenderLaneMask() != sentSenderLaneMask
            || report.getSyncedCount() != sentReplicaCount
            || report.getPin() != sentPin
            || nowNanos - sentNanos >= settings.electionTimeoutNanos() / 2;
    if (isForAll) {
      sentState = report.getState();
      sentClientLaneMask = report.getClientLaneMask();
      sentSenderLaneMask = report.getSenderLaneMask();
      sentReplicaCount = report.getSyncedCount();
      sentPin = report.getPin();
      sentNanos = nowNanos;
    } else if (report.getAppliedStep() - sentAppliedStep
        <= settings.getMaxStandbyLagSteps() / REPORTS_PER_MAX_LAG) {
      return;
    }
    sentAppliedStep = report.getAppliedStep();
    report.setReportNanos(nowNanos);
    report.write(writer);
    for (ReplicaSession session : sessions) {
      Connection connection = session.getConnection();
      if (connection != null && (isForAll || session == source)) {
        writer.sendTo(connection);
      }
    }
  }
}
