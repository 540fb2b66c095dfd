package dev.novara.consensus.election;

import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.log.SequencerLog;
import dev.novara.consensus.messages.SequencerReport;
import dev.novara.consensus.messages.SequencerReports;
import dev.novara.protocol.Limits;

/**
 * Delays a standby's election after a stall that explains the pre-votes: one of the replicas, of
 * this process, or of the leader for lack of a CPU. The leader probably runs, and only it has its
 * unfinalized steps, so it gets the settle time to reach the replicas again.
 */
public final class TakeoverDelay {
  private final ConsensusSettings settings;
  private final int sequencerIndex;
  private final SequencerLog log;
  private final SequencerReports reports;
  private final QuorumMonitor monitor;
  private final long startNanos;

  private long cycleNanos;
  private long cycleDurationNanos;
  private long stallNanos;
  private long finalBlockIndex;

  /** The delay since the leader last made progress. It bounds the effect of repeated stalls. */
  private long delayedNanos;

  public TakeoverDelay(
      ConsensusSettings settings,
      int sequencerIndex,
      SequencerLog log,
      SequencerReports reports,
      QuorumMonitor monitor,
      long nowNanos) {
    this.settings = settings;
    this.sequencerIndex = sequencerIndex;
    this.log = log;
    this.reports = reports;
    this.monitor = monitor;
    cycleNanos = nowNanos;
    startNanos = nowNanos;
    stallNanos = nowNanos - settings.getSettleNanos();
  }

  /** Call it on every duty cycle, after the update of the monitor. */
  public void update(long nowNanos) {
    cycleDurationNanos = nowNanos - cycleNanos;
    cycleNanos = nowNanos;
    boolean isConnecting = nowNanos - startNanos <= settings.getPresenceTimeoutNanos();
    if ((!monitor.hasElectionQuorum() && !isConnecting)
        || cycleDurationNanos > settings.electionTimeoutNanos() / 2) {
      recordStall();
    }
    if (monitor.getFollowingCount() >= Limits.QUORUM_SIZE
        || log.getFinalBlockIndex() != finalBlockIndex) {
      finalBlockIndex = log.getFinalBlockIndex();
      delayedNanos = 0;
    }
  }

  public void recordStall() {
    stallNanos = cycleNanos;
  }

  /**
   * Returns whether a due election must wait, and if so counts this duty cycle as delay. The
   * sequencer of {@code failedEpoch} is known to be down.
   */
  public boolean pollDelay(int failedEpoch) {
    int leaderEpoch =
        Math.max(log.getFinalHistory().getLastEpoch(), log.getTail().getHistory().getLastEpoch());
    int leaderIndex = reports.findEpochOwner(leaderEpoch);
    if (leaderEpoch == 0
        || leaderEpoch == failedEpoch
        || leaderIndex == sequencerIndex
        || hasResigned(reports.findReport(leaderIndex, cycleNanos))
        || cycleNanos - stallNanos >= settings.getSettleNanos()
        || delayedNanos >= settings.getSettleNanos()) {
      return false;
    }
    delayedNanos += Math.min(cycleDurationNanos, settings.getStatusIntervalNanos());
    return true;
  }

  /** Returns whether the leader, or its next process, is a standby without unfinalized steps. */
  private boolean hasResigned(SequencerReport leader) {
    return leader.isPresent(cycleNanos)
        && !leader.holdsEpoch()
        && leader.getLastStep() <= leader.getFinalStep();
  }
}
