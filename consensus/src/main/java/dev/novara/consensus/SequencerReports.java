package dev.novara.consensus;

import dev.novara.consensus.codec.ReportDecoder;
import dev.novara.protocol.net.Network.Connection;
import dev.novara.protocol.net.Principal;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The last report of each sequencer. */
public final class SequencerReports {
  private final SequencerReport[] reports;
  private final ReportDecoder decoder = new ReportDecoder();

  SequencerReports(ConsensusSettings settings) {
    reports = new SequencerReport[settings.sequencerCount()];
    Arrays.setAll(reports, index -> new SequencerReport(index, settings.getPresenceTimeoutNanos()));
  }

  /** Stores a received report, and returns it if it was new. */
  @Nullable SequencerReport onReport(MessageReader reader, long nowNanos) {
    int index = reader.readFields(decoder).sequencerIndex();
    // While a sequencer is being added, some processes still run on the previous cluster file.
    boolean isKnown = index >= 0 && index < reports.length;
    return isKnown && reports[index].update(decoder, nowNanos) ? reports[index] : null;
  }

  /** Sends the report of each present sequencer, except that of the receiver. */
  void sendAll(Connection connection, MessageWriter writer, long nowNanos) {
    for (SequencerReport report : reports) {
      if (report.isPresent(nowNanos)) {
        send(report, connection, writer);
      }
    }
  }

  /** Sends {@code report}, unless it is the receiver's own. */
  static void send(SequencerReport report, Connection connection, MessageWriter writer) {
    Principal peer = connection.getPeer();
    if (peer.role() != Principal.Role.SEQUENCER || peer.index() != report.getSequencerIndex()) {
      report.write(writer);
      writer.sendTo(connection);
    }
  }

  public int getCount() {
    return reports.length;
  }

  /** Returns a sequencer's report. A sequencer's own is never present. */
  public SequencerReport getReport(int sequencerIndex) {
    return reports[sequencerIndex];
  }
}
