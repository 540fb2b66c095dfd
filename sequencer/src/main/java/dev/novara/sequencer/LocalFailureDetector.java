package dev.novara.sequencer;

import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.codec.SequencerState;
import dev.novara.consensus.messages.SequencerReport;
import dev.novara.consensus.messages.SequencerReports;
import dev.novara.platform.process.Counters;
import dev.novara.platform.process.ProcessMonitor;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.lane.EventFiles;
import dev.novara.protocol.lane.FinalityRecord;
import dev.novara.sequencer.replication.FailureDetector;
import dev.novara.sequencer.replication.ReplicationAgent;
import dev.novara.sequencer.replication.RoundAgent;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/**
 * Detects the exit or pause of an active sequencer on the same lanes. The kernel closes a killed
 * process's sockets only after it has freed its memory, but {@code /proc} shows the exit at once.
 * It is read only while that sequencer's heartbeat in the lane directory is overdue. See
 * journal/failover.md.
 */
final class LocalFailureDetector implements FailureDetector, AutoCloseable {
  private record LocalSequencer(
      ProcessMonitor replication, ProcessMonitor round, LocalSequencerMonitor monitor) {}

  private final ClusterConfig config;
  private final ConsensusSettings settings;
  private final SequencerReport ownReport;
  private final SequencerReports reports;
  private final EventFiles eventFiles;

  private int watchedEpoch;
  private int watchedIndex;
  private @Nullable LocalSequencer localSequencer;

  LocalFailureDetector(
      ClusterConfig config,
      ConsensusSettings settings,
      SequencerReport ownReport,
      SequencerReports reports,
      EventFiles eventFiles) {
    this.reports = reports;
    this.config = config;
    this.settings = settings;
    this.ownReport = ownReport;
    this.eventFiles = eventFiles;
  }

  @Override
  public boolean hasFailed(int epoch, long nowNanos) {
    int index = reports.findEpochOwner(epoch);
    if (epoch != watchedEpoch || index != watchedIndex) {
      watchedEpoch = epoch;
      watchedIndex = index;
      close();
      localSequencer = findLocalSequencer(index, nowNanos);
    }
    if (localSequencer != null && reports.isEpochOfOtherLanes(epoch, nowNanos)) {
      // The local process only shares its key with the leader, as on a host that was replaced.
      close();
    }
    return localSequencer != null
        && localSequencer.monitor.isDown(ownReport.getState() == SequencerState.READY, nowNanos);
  }

  @Override
  public boolean isStarved() {
    return localSequencer != null && localSequencer.monitor.isStarved();
  }

  @Override
  public void close() {
    if (localSequencer != null) {
      localSequencer.replication.close();
      localSequencer.round.close();
      localSequencer = null;
    }
  }

  /** Returns null unless the sequencer uses these lanes, and its process is visible from here. */
  private @Nullable LocalSequencer findLocalSequencer(int index, long nowNanos) {
    if (index >= config.sequencers().size()) {
      // An added sequencer has lanes of its own.
      return null;
    }
    int ownIndex = ownReport.getSequencerIndex();
    ClusterConfig.Sequencer own = config.sequencers().get(ownIndex);
    ClusterConfig.Sequencer other = config.sequencers().get(index);
    if (index == ownIndex
        || !other.host().equals(own.host())
        || !other.laneDirectory().equals(own.laneDirectory())) {
      return null;
    }
    try {
      Counters.Snapshot counters = Counters.read(config.getCountersPath("sequencer" + index));
      FinalityRecord record = eventFiles.getFinalityRecord(config.getSeat(index));
      return counters.findProcess().isEmpty()
          ? null
          : openThreads(counters.processId(), record, nowNanos);
    } catch (NovaraException _) {
      // Without readable counters the replicas' detection applies, as for another host.
      return null;
    }
  }

  private @Nullable LocalSequencer openThreads(
      long processId, FinalityRecord record, long nowNanos) {
    ProcessMonitor replication =
        ProcessMonitor.openThread(processId, ReplicationAgent.ROLE_NAME).orElse(null);
    ProcessMonitor round = ProcessMonitor.openThread(processId, RoundAgent.ROLE_NAME).orElse(null);
    if (replication == null || round == null) {
      CloseHelper.closeAll(replication, round);
      return null;
    }
    return new LocalSequencer(
        replication,
        round,
        new LocalSequencerMonitor(
            record,
            replication::getState,
            round::getState,
            () -> ProcessMonitor.hasRunnableThread(processId),
            settings.electionTimeoutNanos(),
            nowNanos));
  }
}
