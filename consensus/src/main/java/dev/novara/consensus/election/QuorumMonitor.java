package dev.novara.consensus.election;

import dev.novara.consensus.BackOffTimer;
import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.EventLog;
import dev.novara.consensus.codec.HeartbeatEncoder;
import dev.novara.consensus.codec.ReplicaState;
import dev.novara.consensus.proposer.Replicator;
import dev.novara.consensus.session.ReplicaSession;
import dev.novara.protocol.Limits;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Counts the replicas that could vote, and explains in the log why a sequencer has to wait. */
public final class QuorumMonitor {
  private static final String DATA_LOSS_ADVICE =
      " Only if the data of the empty replicas is lost for good, --accept-data-loss elects from these 5 replicas and can lose final steps.";

  /**
   * Slow flushes are tolerated for this many progress timeouts, since a failover can revoke steps.
   */
  private static final int MAX_STALL_TIMEOUTS = 8;

  private final ConsensusSettings settings;
  private final ReplicaSession[] sessions;
  private final EventLog eventLog;
  private final ElectionQuorum quorum = new ElectionQuorum();

  /** Those of {@link #quorum} whose votes arrive. */
  private final ElectionQuorum voters = new ElectionQuorum();

  private final BackOffTimer waitingTimer;
  private final BackOffTimer newCauseTimer;

  /** The replicas whose disputed or superseding steps the last message named, by bit. */
  private int loggedBlockerMask;

  private boolean hasMember;
  private int syncedCount;
  private int followingCount;
  private long electionUnneededNanos;
  private boolean isElectionRequired;
  private long unstalledNanos;
  private boolean isStalled;
  private boolean isLeading;

  public QuorumMonitor(ConsensusSettings settings, ReplicaSession[] sessions, EventLog eventLog) {
    this.settings = settings;
    this.sessions = sessions;
    this.eventLog = eventLog;
    waitingTimer = new BackOffTimer(settings.getProgressTimeoutNanos());
    newCauseTimer = new BackOffTimer(settings.getProgressTimeoutNanos());
  }

  /** {@code replicator} is null unless this sequencer leads an epoch whose start is final. */
  public void update(long nowNanos, @Nullable Replicator replicator) {
    isLeading = replicator != null;
    quorum.clear();
    voters.clear();
    followingCount = 0;
    hasMember = false;
    for (ReplicaSession session : sessions) {
      hasMember |= session.isMember();
    }
    for (ReplicaSession session : sessions) {
      if (session.isPresent(nowNanos) && !session.isDiskFull()) {
        // Before an incarnation is selected, no replica is known to be of another.
        if (hasMember) {
          quorum.add(session);
        } else {
          quorum.add(session.getState(), session.isVerified(), session.getFencingTokens());
        }
        if (replicator != null && !replicator.isVoteOverdue(session.getReplicaIndex(), nowNanos)) {
          voters.add(session);
        }
        followingCount +=
            session.getState() == ReplicaState.SYNCED && !session.isPreVoteGiven() ? 1 : 0;
      }
    }
    syncedCount = quorum.getSyncedCount();
    if (voters.getSyncedCount() >= Limits.QUORUM_SIZE || !voters.isSafe()) {
      electionUnneededNanos = nowNanos;
    }
    if (replicator == null || voters.getSyncedCount() >= Limits.QUORUM_SIZE || areAllPresent()) {
      unstalledNanos = nowNanos;
    }
    isStalled = nowNanos - unstalledNanos > MAX_STALL_TIMEOUTS * settings.getProgressTimeoutNanos();
    isElectionRequired = nowNanos - electionUnneededNanos > settings.getStatusIntervalNanos();
    // Only an operator can remove these causes, so they do not wait for the back-off.
    int blockerMask = findBlockerMask(nowNanos);
    boolean isNewCauseDue =
        newCauseTimer.isDue(!quorum.isSafe() && (blockerMask & ~loggedBlockerMask) != 0, nowNanos);
    if (waitingTimer.isDue(!quorum.isSafe(), nowNanos) || isNewCauseDue) {
      loggedBlockerMask = blockerMask;
      eventLog.log(
          "waiting because there are %s%s. Serving needs 3 synced replicas, 4 whose hosts have not rebooted since they were synced, or all 5 with at most 1 empty. Start a replica whose host or disk is lost on an empty directory.%s",
          quorum.toString(),
          describeAbsentReplicas(nowNanos),
          quorum.isSufficient(true) ? DATA_LOSS_ADVICE : "");
    }
  }

  private int findBlockerMask(long nowNanos) {
    int mask = 0;
    for (ReplicaSession session : sessions) {
      if (session.isPresent(nowNanos)
          && !session.isDiskFull()
          && (session.getMembership() == ReplicaSession.Membership.SUPERSEDING
              || session.getMembership() == ReplicaSession.Membership.DISPUTED)) {
        mask |= 1 << session.getReplicaIndex();
      }
    }
    return mask;
  }

  private String describeAbsentReplicas(long nowNanos) {
    var causes = new StringJoiner("; ", " (", ")").setEmptyValue("");
    for (ReplicaSession session : sessions) {
      if (!session.isPresent(nowNanos)) {
        causes.add("replica" + session.getReplicaIndex() + ": " + session.getLastFailure());
      } else if (session.isDiskFull()) {
        causes.add("replica" + session.getReplicaIndex() + ": its disk is full");
      } else if (session.getMembership() == ReplicaSession.Membership.SUPERSEDING) {
        causes.add(
            "replica"
                + session.getReplicaIndex()
                + ": it has the steps of a later restore or forced election, up to step "
                + session.getLastStep());
      } else if (session.getMembership() == ReplicaSession.Membership.DISPUTED) {
        causes.add(
            "replica"
                + session.getReplicaIndex()
                + ": it has disputed steps after the restored ones, up to step "
                + session.getLastStep()
                + ". If they are from an earlier restore, move its directory away; otherwise stop the sequencers, empty the replicas without those steps and use --accept-data-loss");
      } else if (!session.isMember() && hasMember) {
        causes.add("replica" + session.getReplicaIndex() + ": it is of another incarnation");
      } else if (session.getState() != session.getReportedState()) {
        causes.add(
            "replica"
                + session.getReplicaIndex()
                + ": it was formatted or restored, and missed the first election");
      } else if (session.isVerified()
          && session.getFencingTokens().isOutdated(quorum.getFencingToken())) {
        causes.add(
            "replica"
                + session.getReplicaIndex()
                + ": its host record may be stale, because a replica has since rejoined without one");
      }
    }
    return causes.toString();
  }

  /** Returns whether the present replicas are an election quorum. */
  public boolean hasElectionQuorum() {
    return quorum.isSafe();
  }

  /** Returns whether the votes have stopped, and another sequencer may reach more replicas. */
  public boolean isStalled() {
    return isStalled;
  }

  /**
   * Returns the clock for a heartbeat to {@code receiver}, or the field's null value if another
   * sequencer may have later final steps, or the announcements may not reach that replica.
   */
  public long getHeartbeatClockNanos(ReplicaSession receiver, long nowNanos) {
    int recentCount = 0;
    for (ReplicaSession session : sessions) {
      recentCount += session.hasRecentMessage(nowNanos) ? 1 : 0;
    }
    return isLeading && recentCount >= Limits.QUORUM_SIZE && receiver.hasRecentMessage(nowNanos)
        ? receiver.estimateClockNanos(nowNanos)
        : HeartbeatEncoder.replicaClockNanosNullValue();
  }

  private boolean areAllPresent() {
    return quorum.getAbsentCount() == 0;
  }

  public int getSyncedCount() {
    return syncedCount;
  }

  /**
   * As {@link #getSyncedCount}. A leader omits those whose votes are overdue, as on a hung disk.
   */
  public int getVotingCount() {
    return isLeading ? voters.getSyncedCount() : syncedCount;
  }

  /** Returns the count of synced replicas that receive heartbeats of an active sequencer. */
  public int getFollowingCount() {
    return followingCount;
  }

  /** Returns whether too few replicas are synced to vote, but enough are present to elect. */
  public boolean isElectionRequired() {
    return isElectionRequired;
  }
}
