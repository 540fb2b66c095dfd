package dev.novara.consensus.election;

import dev.novara.consensus.BackOffTimer;
import dev.novara.consensus.EventLog;
import dev.novara.consensus.catchup.LogFollower;
import dev.novara.consensus.catchup.RepairScheduler;
import dev.novara.consensus.codec.ReplicaState;
import dev.novara.consensus.log.LogTail;
import dev.novara.consensus.log.SequencerLog;
import dev.novara.consensus.messages.LogSummary;
import dev.novara.consensus.session.ReplicaSession;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.Incarnations;
import dev.novara.protocol.NovaraException;
import org.jspecify.annotations.Nullable;

/**
 * Decides which log a forced election adopts, before any replica promises its epoch. The lost disks
 * may have held a later epoch that revoked the end of the highest remaining log, or the votes that
 * made it final. So the operator decides on the steps that no replica records as final.
 */
public final class ForcedLogSelector {
  private final ReplicaSession[] sessions;
  private final SequencerLog log;
  private final LogTail tail;
  private final LogFollower follower;
  private final LogAdoption adoption;
  private final RepairScheduler repairs;
  private final EventLog eventLog;
  private final BackOffTimer waitingTimer = new BackOffTimer(0);
  private final KeptStepSelector stepSelector;

  /** The highest log, or null while none is being fetched. */
  private @Nullable LogSummary highest;

  private long finalBlockIndex;

  /** Is -1 until the local log has reached {@link #finalBlockIndex}, which tells its step. */
  private long keptStep;

  public ForcedLogSelector(
      ReplicaSession[] sessions,
      SequencerLog log,
      LogFollower follower,
      LogAdoption adoption,
      RepairScheduler repairs,
      EventLog eventLog,
      KeptStepSelector stepSelector) {
    this.sessions = sessions;
    this.log = log;
    this.follower = follower;
    this.adoption = adoption;
    this.repairs = repairs;
    this.eventLog = eventLog;
    this.stepSelector = stepSelector;
    tail = log.getTail();
  }

  /**
   * Returns the log to adopt, or null while the follower fetches it. All replicas must be present.
   *
   * @throws NovaraException if no replica has a usable log, or the operator must select another
   *     step
   */
  public @Nullable LogSummary pollLog(long nowNanos) {
    LogSummary current = findHighestLog();
    if (isIgnoringSteps(current, nowNanos)) {
      cancel(nowNanos);
      return null;
    }
    if (!current.equals(highest) || findFinalBlockIndex(current) != finalBlockIndex) {
      highest = current;
      finalBlockIndex = findFinalBlockIndex(current);
      keptStep = -1;
      follower.setTarget(
          new LogSummary(current.history(), finalBlockIndex, log.getFinalStep()), nowNanos);
    }
    if (keptStep < 0
        && tail.getLastBlockIndex() < finalBlockIndex
        && follower.isStalled(nowNanos)
        && follower.isNextBlockLost()) {
      if (tail.getLastBlockIndex() == 0) {
        throw new NovaraException(
            "no replica has an intact snapshot or can read block 1, so even --keep-through-step 0 would leave no log: keep a copy of their directories, and restore a backup");
      }
      stepSelector.confirmEarlyEnd(tail.getLastStep());
      repairs.abandonBlock(tail.getLastBlockIndex() + 1);
      cancel(nowNanos);
      return null;
    }
    if (keptStep < 0 && tail.getLastBlockIndex() == finalBlockIndex) {
      keptStep = stepSelector.selectStep(tail.getLastStep(), current.lastStep());
      follower.setTarget(current, nowNanos);
      follower.setLastStep(keptStep);
    }
    if (keptStep == current.lastStep()) {
      return current;
    }
    return keptStep == tail.getLastStep() ? LogSummary.of(tail) : null;
  }

  /** Returns whether the granters' highest log is the one on which the selection is based. */
  public boolean isSelectionCurrent(Election won) {
    LogSummary granted = won.findHighestLog();
    return highest != null && !granted.isAheadOf(highest);
  }

  /** Lets the follower follow the final log again. */
  public void cancel(long nowNanos) {
    if (highest != null) {
      highest = null;
      follower.setTarget(null, nowNanos);
    }
  }

  /** Returns whether a replica of another incarnation has steps that {@code summary} lacks. */
  private boolean isIgnoringSteps(LogSummary summary, long nowNanos) {
    for (ReplicaSession session : sessions) {
      long commonStep =
          Math.min(summary.lastStep(), summary.history().findLastCommonStep(session.getHistory()));
      if (!session.isMember() && session.getLastStep() > commonStep) {
        if (waitingTimer.isDue(true, nowNanos)) {
          eventLog.log(
              "not forcing an election without the steps %d to %d of replica%d, which is of another incarnation. If it is from before a restore, move its directory away; otherwise move those of the empty replicas away",
              commonStep + 1, session.getLastStep(), session.getReplicaIndex());
        }
        return true;
      }
    }
    return false;
  }

  private LogSummary findHighestLog() {
    var best = new LogSummary(EpochHistory.EMPTY, 0, 0);
    boolean hasDisk = false;
    for (ReplicaSession session : sessions) {
      var other =
          new LogSummary(session.getHistory(), session.getLastBlockIndex(), session.getLastStep());
      best = session.isMember() && other.isAheadOf(best) ? other : best;
      hasDisk |= session.getReportedState() != ReplicaState.EMPTY || other.lastBlockIndex() > 0;
    }
    if (!hasDisk) {
      throw new NovaraException(
          "no replica has a log: check that their disks are mounted, or restore a backup");
    }
    return adoption.preferOwnLog(
        best, Incarnations.getGeneration(tail.getHistory().getLastEpoch()));
  }

  private long findFinalBlockIndex(LogSummary summary) {
    long blockIndex = summary.findLastCommonBlock(log.getFinalHistory(), log.getFinalBlockIndex());
    for (ReplicaSession session : sessions) {
      if (session.isMember()) {
        blockIndex =
            Math.max(
                blockIndex,
                summary.findLastCommonBlock(
                    session.getHistory(), session.getStoredFinalBlockIndex()));
      }
    }
    return blockIndex;
  }
}
