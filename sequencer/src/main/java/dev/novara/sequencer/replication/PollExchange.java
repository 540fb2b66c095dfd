package dev.novara.sequencer.replication;

import dev.novara.consensus.messages.PollReport;
import dev.novara.consensus.messages.SequencerReports;
import dev.novara.consensus.proposer.Proposer;
import dev.novara.consensus.proposer.ProposerEndpoint;
import dev.novara.protocol.lane.SessionRecord;
import dev.novara.sequencer.LaneSeat;
import dev.novara.sequencer.control.PollReporter;
import dev.novara.sequencer.control.VenueController;
import java.util.Arrays;

/** Exchanges {@link PollReport}s with the sequencers of other lane directories, if any exist. */
public final class PollExchange {
  private final Proposer proposer;
  private final VenueController controller;
  private final long laneDirectoryId;
  private final PollReporter reporter;
  private final PollReportFilter filter = new PollReportFilter();
  private boolean hasOtherLanes;

  /** Becomes the endpoint's handler of reports. */
  public PollExchange(
      ProposerEndpoint endpoint, VenueController controller, LaneSeat lanes, long nowNanos) {
    proposer = endpoint.getProposer();
    this.controller = controller;
    laneDirectoryId = lanes.control().getGeneration();
    var records = new SessionRecord[lanes.laneAddresses().length];
    Arrays.setAll(records, lanes.eventFiles()::getSessionRecord);
    reporter =
        new PollReporter(
            lane -> records[lane],
            lanes.control().wrapDueCancels(),
            lanes.control().getSettings(),
            laneDirectoryId,
            endpoint::sendPollReport,
            nowNanos);
    endpoint.setPollReportHandler(this::onPollReport);
  }

  /** Call it in each duty cycle, before the controller. */
  public void poll(long nowNanos) {
    hasOtherLanes = hasOtherLanes || hasReportOfOtherLanes(nowNanos);
    if (hasOtherLanes) {
      // Any two quorums have a common replica, which relays the reports.
      controller.setIsolated(!proposer.hasSyncedQuorum());
      reporter.poll(nowNanos);
    }
  }

  private boolean hasReportOfOtherLanes(long nowNanos) {
    SequencerReports reports = proposer.getReports();
    for (int index = 0; index < reports.getCount(); index++) {
      if (reports.getReport(index).isPresent(nowNanos)
          && reports.getReport(index).getLaneDirectoryId() != laneDirectoryId) {
        return true;
      }
    }
    return false;
  }

  private void onPollReport(PollReport report) {
    if (report.getLaneDirectoryId() != laneDirectoryId
        && filter.recordArrival(report.getReporterId(), report.getSequence())) {
      hasOtherLanes = true;
      controller.onPollReport(report);
    }
  }
}
