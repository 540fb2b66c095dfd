package dev.novara.consensus;

import dev.novara.consensus.codec.ReplicaState;
import dev.novara.protocol.Limits;

/** Counts the replicas that could vote, and explains in the log why a sequencer has to wait. */
final class QuorumMonitor {
  private final ConsensusSettings settings;
  private final ReplicaSession[] sessions;
  private final EventLog eventLog;
  private final ElectionQuorum quorum = new ElectionQuorum();
  private final BackOffTimer waitingTimer;
  private int syncedCount;
  private int followingCount;
  private long electionUnneededNanos;
  private boolean isElectionRequired;

  QuorumMonitor(ConsensusSettings settings, ReplicaSession[] sessions, EventLog eventLog) {
    this.settings = settings;
    this.sessions = sessions;
    this.eventLog = eventLog;
    waitingTimer = new BackOffTimer(settings.getProgressTimeoutNanos());
  }

  void update(long nowNanos, boolean isEpochStartFinal) {
    quorum.clear();
    int fullDiskCount = 0;
    followingCount = 0;
    for (ReplicaSession session : sessions) {
      if (session.isPresent(nowNanos) && session.isDiskFull()) {
        fullDiskCount++;
      } else if (session.isPresent(nowNanos)) {
        quorum.add(session.getState());
        followingCount +=
            session.getState() == ReplicaState.SYNCED && !session.isPreVoteGiven() ? 1 : 0;
      }
    }
    syncedCount = quorum.getSyncedCount();
    if (syncedCount >= Limits.QUORUM_SIZE || !quorum.isSafe() || !isEpochStartFinal) {
      electionUnneededNanos = nowNanos;
    }
    isElectionRequired = nowNanos - electionUnneededNanos > settings.getStatusIntervalNanos();
    if (waitingTimer.isDue(!quorum.isSafe(), nowNanos)) {
      eventLog.log(
          "waiting because there are %s (%d of the absent have a full disk). Serving needs 3"
              + " synced replicas, or 4 that are synced or restarted. Start or repair replicas; if"
              + " their disks are lost, --accept-data-loss elects from any 3 and can lose final"
              + " steps",
          quorum.toString(), fullDiskCount);
    }
  }

  int getSyncedCount() {
    return syncedCount;
  }

  /** Returns the count of synced replicas that hear an active sequencer. */
  int getFollowingCount() {
    return followingCount;
  }

  /** Returns whether too few replicas are synced to vote, but enough are present to elect. */
  boolean isElectionRequired() {
    return isElectionRequired;
  }
}
