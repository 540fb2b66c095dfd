package dev.novara.consensus.election;

import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.codec.SequencerState;
import dev.novara.consensus.messages.SequencerReport;
import dev.novara.consensus.messages.SequencerReports;
import dev.novara.consensus.session.ReplicaSession;
import dev.novara.protocol.Limits;

/**
 * Decides when a standby starts an election. It needs pre-votes from an election quorum, and then
 * waits for its rank among the standbys that report. None of this affects safety.
 */
public final class Candidacy {
  private static final int RANKS_PER_TIMEOUT = 4;

  private static final int MAX_TIMEOUT_FACTOR = 64;

  private final ConsensusSettings settings;
  private final int sequencerIndex;
  private final ReplicaSession[] sessions;
  private final SequencerReports reports;
  private final SequencerReport own;
  private final ElectionQuorum preVotes = new ElectionQuorum();

  private int highestEpoch;
  private int lastOwnEpoch;
  private int replaceableEpoch;

  private boolean isBlockLost;
  private boolean hasQuorum;
  private long quorumNanos;

  /** The highest epoch at the last check of the pre-votes. */
  private int checkedEpoch;

  private long earliestNanos;
  private long backOffNanos;
  private int timeoutFactor = 1;

  public Candidacy(
      ConsensusSettings settings,
      int sequencerIndex,
      ReplicaSession[] sessions,
      SequencerReports reports,
      long nowNanos) {
    this.reports = reports;
    own = reports.getFirstReport(sequencerIndex);
    this.settings = settings;
    this.sequencerIndex = sequencerIndex;
    this.sessions = sessions;
    earliestNanos = nowNanos;
  }

  public void onStatus(ReplicaSession session) {
    highestEpoch = Math.max(highestEpoch, session.getPromisedEpoch());
  }

  /** Counts a promise to {@code epoch} as a pre-vote, because its sequencer has stopped. */
  public void setReplaceableEpoch(int epoch) {
    replaceableEpoch = epoch;
  }

  public int getReplaceableEpoch() {
    return replaceableEpoch;
  }

  public int getHighestEpoch() {
    return highestEpoch;
  }

  public boolean isPostponed(long nowNanos) {
    return nowNanos - earliestNanos < 0;
  }

  public boolean isElectionDue(long nowNanos, boolean acceptsDataLoss) {
    // The first status with a rival's epoch precedes the other statuses and that rival's report.
    // It also changes the order of turns, which could make this sequencer the first at once.
    if (hasQuorum && highestEpoch > checkedEpoch) {
      long endNanos = nowNanos + settings.electionTimeoutNanos() / RANKS_PER_TIMEOUT;
      earliestNanos = endNanos - earliestNanos > 0 ? endNanos : earliestNanos;
    }
    checkedEpoch = highestEpoch;
    preVotes.clear();
    int timedOutCount = 0;
    for (ReplicaSession session : sessions) {
      if (session.isPresent(nowNanos) && !session.isMember()) {
        preVotes.add(session);
      } else if (session.isPresent(nowNanos) && !session.isDiskFull() && hasPreVote(session)) {
        preVotes.add(session);
        timedOutCount += session.isBound() && !isReplaceable(session) ? 1 : 0;
      }
    }
    if (!hasQuorum) {
      quorumNanos = nowNanos;
    }
    // A new cluster has no leader to replace, so its first one warms up before it is a candidate.
    boolean isEarly = highestEpoch == 0 && own.getState() == SequencerState.STARTING;
    hasQuorum = preVotes.isSufficient(acceptsDataLoss) && !isEarly;
    return hasQuorum
        && !isPostponed(nowNanos)
        && nowNanos - quorumNanos
            >= computeDelayNanos(timedOutCount >= Limits.QUORUM_SIZE, nowNanos);
  }

  private boolean hasPreVote(ReplicaSession session) {
    return session.isPreVoteGiven() || isReplaceable(session);
  }

  private boolean isReplaceable(ReplicaSession session) {
    return replaceableEpoch > 0 && session.getPromisedEpoch() == replaceableEpoch;
  }

  /**
   * {@code isOnlyTimedOut} says that the active sequencer has neither resigned nor disconnected.
   */
  private long computeDelayNanos(boolean isOnlyTimedOut, long nowNanos) {
    // Without clients a takeover serves nobody, so a slow link or a busy host gets time to recover.
    long delayNanos =
        isOnlyTimedOut && own.getClientLaneMask() == 0 ? settings.getSettleNanos() : 0;
    if (!preVotes.isConclusive()) {
      delayNanos += settings.getPresenceTimeoutNanos();
    }
    if (highestEpoch == 0) {
      return delayNanos + sequencerIndex * settings.startDelayNanos();
    }
    if (replaceableEpoch > 0 && reports.findEpochOwner(replaceableEpoch) == sequencerIndex) {
      return 0;
    }
    if (backOffNanos > 0) {
      // Reports change during a lost election, so two candidates could collide again and again.
      return delayNanos
          + countTurns(reports.findEpochOwner(highestEpoch), sequencerIndex)
              * settings.electionTimeoutNanos()
              / RANKS_PER_TIMEOUT;
    }
    int ranksPerTimeout = own.canTakeOver() ? RANKS_PER_TIMEOUT : 1;
    for (int index = 0; index < reports.getCount(); index++) {
      SequencerReport other = reports.getReport(index);
      if (other.isPresent(nowNanos) && precedesOwn(other)) {
        delayNanos += settings.electionTimeoutNanos() / ranksPerTimeout;
      }
    }
    return delayNanos;
  }

  /**
   * Orders by demand, by readiness, by priority, and then in turn after the last active sequencer.
   */
  private boolean precedesOwn(SequencerReport other) {
    int lastIndex = reports.findEpochOwner(highestEpoch);
    if (other.getState() == SequencerState.ELECTING) {
      return other.getEpoch() != replaceableEpoch;
    }
    if (other.canTakeOver() && own.canTakeOver() && other.compareDemand(own) != 0) {
      return other.compareDemand(own) > 0;
    }
    if (other.getState() != own.getState()) {
      return other.canTakeOver() && own.getState() != SequencerState.READY;
    }
    int preference = other.comparePreference(own);
    return preference != 0
        ? preference > 0
        : countTurns(lastIndex, other.getSequencerIndex()) < countTurns(lastIndex, sequencerIndex);
  }

  private int countTurns(int lastIndex, int index) {
    return Math.floorMod(index - lastIndex - 1, reports.getSequencerCount());
  }

  /** Returns whether the due election can succeed only with an accepted data loss. */
  public boolean isForced(boolean acceptsDataLoss) {
    return !preVotes.isSafe() || (acceptsDataLoss && isBlockLost && preVotes.getAbsentCount() == 0);
  }

  /** Records that each replica with some block of an adopted log has failed to read it. */
  public void onBlockLost() {
    isBlockLost = true;
  }

  /** Returns an epoch above {@code minPromise} for the next election. It is never used again. */
  public int takeNextEpoch(int minPromise) {
    hasQuorum = false;
    markDisconnectedLeaders();
    lastOwnEpoch =
        ConsensusSettings.getNextEpoch(
            Math.max(minPromise, Math.max(highestEpoch, lastOwnEpoch)),
            sequencerIndex,
            reports.getSequencerCount());
    return lastOwnEpoch;
  }

  /** A leader's report outlives it, and the election overwrites the bindings that show its exit. */
  private void markDisconnectedLeaders() {
    for (int index = 0; index < reports.getCount(); index++) {
      SequencerReport other = reports.getReport(index);
      if (other.isConnectedLeader()
          && (other.getEpoch() == replaceableEpoch || !hasBoundQuorum(other.getEpoch()))) {
        other.markDisconnected();
      }
    }
  }

  private boolean hasBoundQuorum(int epoch) {
    int boundCount = 0;
    for (ReplicaSession session : sessions) {
      boundCount += session.isBound() && session.getPromisedEpoch() == epoch ? 1 : 0;
    }
    return boundCount >= Limits.QUORUM_SIZE;
  }

  /** Ends the back-off, because this or another sequencer serves. */
  public void onEpochStartFinal() {
    isBlockLost = false;
    backOffNanos = 0;
    timeoutFactor = 1;
  }

  /** Returns how long the grants, and then the epoch-start block, may make no progress. */
  public long getAttemptTimeoutNanos() {
    return timeoutFactor * settings.getProgressTimeoutNanos();
  }

  /** Doubles that timeout: each attempt needs new flushes, so a fixed one could fail for good. */
  public void onAttemptTimedOut() {
    timeoutFactor = Math.min(2 * timeoutFactor, MAX_TIMEOUT_FACTOR);
  }

  /** Postpones the next election with exponential back-off. */
  public void onFailure(long nowNanos) {
    backOffNanos =
        Math.clamp(
            2 * backOffNanos,
            settings.getStatusIntervalNanos(),
            settings.getProgressTimeoutNanos());
    postpone(nowNanos + backOffNanos);
  }

  public void postpone(long untilNanos) {
    replaceableEpoch = 0;
    earliestNanos = untilNanos;
  }
}
