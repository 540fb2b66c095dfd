package dev.novara.consensus;

import dev.novara.consensus.codec.ReplicaState;
import dev.novara.protocol.Limits;
import java.util.StringJoiner;

/** Counts the replicas that could vote, and explains in the log why a sequencer has to wait. */
final class QuorumMonitor {
  private static final String DATA_LOSS_ADVICE =
      " Only if the missing disks are lost for good, --accept-data-loss elects from any 3 replicas and can lose final steps.";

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
    followingCount = 0;
    for (ReplicaSession session : sessions) {
      if (session.isPresent(nowNanos) && !session.isDiskFull()) {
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
          "waiting because there are %s%s. Serving needs 3 synced replicas, or 4 that are synced or restarted.%s",
          quorum.toString(),
          describeAbsentReplicas(nowNanos),
          quorum.isSufficient(true) ? DATA_LOSS_ADVICE : "");
    }
  }

  private String describeAbsentReplicas(long nowNanos) {
    var causes = new StringJoiner("; ", " (", ")").setEmptyValue("");
    for (ReplicaSession session : sessions) {
      if (!session.isPresent(nowNanos)) {
        causes.add("replica" + session.getReplicaIndex() + ": " + session.getLastFailure());
      } else if (session.isDiskFull()) {
        causes.add("replica" + session.getReplicaIndex() + ": its disk is full");
      } else if (session.getState() != session.getReportedState()) {
        causes.add(
            "replica"
                + session.getReplicaIndex()
                + (session.isMember()
                    ? ": it was formatted or restored, and missed the first election"
                    : ": it is of another incarnation"));
      }
    }
    return causes.toString();
  }

  /** Returns whether the present replicas are an election quorum. */
  boolean hasElectionQuorum() {
    return quorum.isSafe();
  }

  int getSyncedCount() {
    return syncedCount;
  }

  /** Returns the count of synced replicas that receive heartbeats of an active sequencer. */
  int getFollowingCount() {
    return followingCount;
  }

  /** Returns whether too few replicas are synced to vote, but enough are present to elect. */
  boolean isElectionRequired() {
    return isElectionRequired;
  }
}
