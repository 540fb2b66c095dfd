package dev.novara.sequencer;

import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.messages.PollReport;
import dev.novara.consensus.session.ExitReportSender;
import dev.novara.platform.thread.AgentThreads;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.lane.ControlBlock;
import dev.novara.protocol.lane.SessionRecordReader;
import dev.novara.protocol.net.Credentials;
import dev.novara.protocol.net.Network;
import dev.novara.protocol.net.TcpNetwork;
import dev.novara.protocol.net.TcpSettings;
import dev.novara.protocol.runtime.ResourceStack;
import dev.novara.sequencer.control.PollReporter;
import dev.novara.sequencer.round.ResponderFiles;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NoOpIdleStrategy;
import org.agrona.concurrent.SystemNanoClock;

/**
 * A thread of a guard's process that tells the replicas when the sequencer that serves its lanes
 * exits. A standby on another host would otherwise wait until the kernel has freed that process's
 * memory and closed its sockets. See journal/failover.md.
 *
 * <p>It also reports the polling firms, so that they stay connected while no sequencer runs here.
 */
public final class ExitMonitor implements Agent {
  private static final int POLLS_PER_ELECTION_TIMEOUT = 50;
  private static final int POLLS_PER_FINALITY_BOUND = 50;
  private static final long MIN_POLL_NANOS = 1_000_000;

  private final ExitDetector detector;
  private final List<Link> links;
  private final PollReporter pollReporter;
  private final long pollNanos;

  /** The connections with one sequencer's key. */
  private record Link(Network network, ExitReportSender sender) {}

  private ExitMonitor(
      ClusterConfig config,
      int[] sequencersBySeat,
      ControlBlock control,
      SessionRecordReader records,
      List<Network> networks) {
    var settings = ConsensusSettings.from(config);
    detector =
        new ExitDetector(
            control, seat -> config.getCountersPath("sequencer" + sequencersBySeat[seat]));
    links =
        networks.stream()
            .map(
                network ->
                    new Link(
                        network, new ExitReportSender(settings, network, SystemNanoClock.INSTANCE)))
            .toList();
    pollReporter =
        new PollReporter(
            records::readRecord,
            control.wrapDueCancels(),
            control.getSettings(),
            control.getGeneration(),
            this::sendPollReport,
            System.nanoTime());
    pollNanos =
        Math.max(
            MIN_POLL_NANOS,
            Math.min(
                config.electionTimeoutNanos() / POLLS_PER_ELECTION_TIMEOUT,
                config.finalityBoundNanos() / POLLS_PER_FINALITY_BOUND));
  }

  /**
   * Starts the thread if the guard is the first of its lanes, and some sequencer has other lanes.
   * Call it before the guard serves, because it collects garbage.
   */
  public static void start(ClusterConfig config, int guardIndex, ResourceStack resources) {
    ClusterConfig.Guard guard = config.guards().get(guardIndex);
    int[] localIndexes =
        IntStream.range(0, config.sequencers().size())
            .filter(index -> config.sequencers().get(index).host().equals(guard.host()))
            .filter(
                index ->
                    config.sequencers().get(index).laneDirectory().equals(guard.laneDirectory()))
            .toArray();
    if (config.getGuardSlot(guardIndex) > 0 || localIndexes.length == config.sequencers().size()) {
      return;
    }
    List<Credentials> keys = MonitorKeys.loadCredentials(config.keyDirectory(), localIndexes);
    if (keys.isEmpty()) {
      return;
    }

    ControlBlock control =
        resources
            .add(ResponderFiles.openLanes(config, guard.host(), guard.laneDirectory()))
            .getControl();
    SessionRecordReader records =
        resources.add(new SessionRecordReader(guard.laneDirectory(), config.venue().laneCount()));
    List<Network> networks = new ArrayList<>();
    for (Credentials credentials : keys) {
      networks.add(resources.add(new TcpNetwork(credentials, TcpSettings.MONITOR)));
    }
    resources
        .add(new AgentThreads())
        .startWithShortSlice(
            new ExitMonitor(config, localIndexes, control, records, networks),
            NoOpIdleStrategy.INSTANCE);
  }

  @Override
  public int doWork() {
    // Only the last poll waits, so that all queued reports leave first.
    for (int index = 0; index < links.size(); index++) {
      Link link = links.get(index);
      link.network.poll(link.sender, index == links.size() - 1 ? pollNanos : 0);
      link.sender.doWork();
    }
    int exitedEpoch = detector.pollExitedEpoch();
    for (int index = 0; exitedEpoch != 0 && index < links.size(); index++) {
      links.get(index).sender.reportExit(exitedEpoch);
    }
    pollReporter.poll(System.nanoTime());
    return 0;
  }

  @Override
  public void onClose() {
    detector.close();
  }

  @Override
  public String roleName() {
    return "exit-monitor";
  }

  /** The sequencers discard the copies. */
  private void sendPollReport(PollReport report) {
    for (int index = 0; index < links.size(); index++) {
      links.get(index).sender.sendPollReport(report);
    }
  }
}
