package dev.novara.consensus.election;

import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.codec.ConfirmResponseDecoder;
import dev.novara.consensus.codec.ElectionResponseDecoder;
import dev.novara.consensus.codec.Flag;
import dev.novara.consensus.codec.ReplicaState;
import dev.novara.consensus.log.LogEnd;
import dev.novara.consensus.messages.LogSummary;
import dev.novara.consensus.messages.MessageReader;
import dev.novara.consensus.messages.MessageWriter;
import dev.novara.consensus.session.ReplicaSession;
import dev.novara.consensus.voter.FencingTokens;
import dev.novara.protocol.net.Network.Connection;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to win one epoch. It collects grants, and then has their senders confirm them: a
 * replica that lost its promise in between could otherwise complete two quorums.
 */
public final class Election {
  public enum Outcome {
    OPEN,
    WON,
    LOST,
    TIMED_OUT
  }

  /** In the order of progress. */
  private enum Stage {
    EXCLUDED,
    REQUESTED,
    GRANTED,
    CONFIRMED
  }

  private static final class Ballot {
    final ReplicaSession session;
    final @Nullable Connection connection;
    final boolean isObsolete;
    Stage stage = Stage.EXCLUDED;
    ReplicaState state;
    boolean isVerified;
    FencingTokens tokens;
    LogEnd formerEnd;
    long bootId;

    /**
     * The promise that the confirmation must show. An obsolete disk is not asked for a grant: it
     * counts as empty if it confirms that it has joined no epoch.
     */
    final int expectedPromise;

    /** Whether a grant arrived, even one that is too late to count. */
    boolean hasGranted;

    /** Until the grant, it is that of the last status. */
    LogSummary log;

    Ballot(ReplicaSession session, int epoch) {
      this.session = session;
      isObsolete = session.getMembership() == ReplicaSession.Membership.OBSOLETE;
      connection = session.isMember() || isObsolete ? session.getConnection() : null;
      state = session.getState();
      isVerified = session.isVerified();
      tokens = session.getFencingTokens();
      formerEnd = session.getFormerEnd();
      log =
          new LogSummary(session.getHistory(), session.getLastBlockIndex(), session.getLastStep());
      bootId = isObsolete ? session.getBootId() : 0;
      expectedPromise = isObsolete ? session.getPromisedEpoch() : epoch;
    }

    boolean hasNewConnection() {
      return session.isMember()
          && session.getConnection() != null
          && session.getConnection() != connection;
    }

    /** A ballot ends with its connection, because the replica may have restarted. */
    boolean hasReached(Stage minStage) {
      return stage.compareTo(minStage) >= 0 && connection == session.getConnection();
    }
  }

  private final ConsensusSettings settings;
  private final MessageWriter writer;
  private final int epoch;
  private final int replacedEpoch;
  private final long restoreId;
  private final boolean isFirstElection;
  private final boolean acceptsDataLoss;
  private final long startNanos;
  private final Ballot[] ballots;
  private final ElectionQuorum quorum = new ElectionQuorum();
  private boolean isConfirming;
  private long fencingToken;

  /**
   * Requests the grants. A replica that still receives heartbeats of {@code replacedEpoch} grants
   * all the same.
   */
  public Election(
      ConsensusSettings settings,
      ReplicaSession[] sessions,
      MessageWriter writer,
      int epoch,
      int replacedEpoch,
      long restoreId,
      boolean isFirstElection,
      boolean acceptsDataLoss,
      long nowNanos) {
    this.settings = settings;
    this.writer = writer;
    this.epoch = epoch;
    this.acceptsDataLoss = acceptsDataLoss;
    startNanos = nowNanos;
    ballots = new Ballot[sessions.length];
    this.replacedEpoch = replacedEpoch;
    this.restoreId = restoreId;
    this.isFirstElection = isFirstElection;
    for (ReplicaSession session : sessions) {
      requestGrant(session);
    }
  }

  private void requestGrant(ReplicaSession session) {
    var ballot = new Ballot(session, epoch);
    ballots[session.getReplicaIndex()] = ballot;
    if (ballot.connection != null && ballot.isObsolete) {
      ballot.stage = Stage.GRANTED;
    } else if (ballot.connection != null) {
      ballot.stage = Stage.REQUESTED;
      writer
          .beginElectionRequest()
          .epoch(epoch)
          .replacedEpoch(replacedEpoch)
          .restoreId(restoreId)
          .electionTimeoutNanos(settings.electionTimeoutNanos())
          .firstElection(MessageWriter.toFlag(isFirstElection));
      writer.sendTo(ballot.connection);
    }
  }

  /** Returns whether a member has connected that this election has not asked. */
  public boolean hasNewConnection() {
    for (Ballot ballot : ballots) {
      if (ballot.hasNewConnection()) {
        return true;
      }
    }
    return false;
  }

  public void onElectionResponse(ReplicaSession session, ElectionResponseDecoder response) {
    Ballot ballot = ballots[session.getReplicaIndex()];
    if (response.epoch() != epoch || ballot.stage != Stage.REQUESTED) {
      return;
    }
    ballot.hasGranted = response.grantedRaw() == Flag.TRUE.value();
    session.setLastBlockIndex(response.lastBlockIndex());
    if (!ballot.hasGranted || isTooLateToGrant()) {
      ballot.stage = Stage.EXCLUDED;
      return;
    }
    ballot.stage = Stage.GRANTED;
    ballot.state = MessageReader.toReplicaState(response.stateRaw());
    ballot.isVerified = response.verifiedRaw() == Flag.TRUE.value();
    ballot.tokens = session.getFencingTokens();
    ballot.formerEnd = ballot.state == ReplicaState.EMPTY ? session.getFormerEnd() : LogEnd.UNKNOWN;
    ballot.bootId = response.bootId();
    ballot.log =
        new LogSummary(session.getHistory(), response.lastBlockIndex(), response.lastStep());
  }

  /** Confirmations apply only to the grants that preceded their request. */
  private boolean isTooLateToGrant() {
    return isConfirming;
  }

  public void onConfirmResponse(ReplicaSession session, ConfirmResponseDecoder response) {
    Ballot ballot = ballots[session.getReplicaIndex()];
    if (response.epoch() == epoch && ballot.stage == Stage.GRANTED) {
      ballot.stage = isGrantIntact(ballot, response) ? Stage.CONFIRMED : Stage.EXCLUDED;
    }
  }

  private boolean isGrantIntact(Ballot ballot, ConfirmResponseDecoder response) {
    return response.bootId() == ballot.bootId && response.promisedEpoch() == ballot.expectedPromise;
  }

  public Outcome poll(long nowNanos, long timeoutNanos) {
    for (Ballot ballot : ballots) {
      // A late replica can show that this is not the first election, or change a forced one's log.
      if (!isConfirming && !isFirstElection && !acceptsDataLoss && ballot.hasNewConnection()) {
        requestGrant(ballot.session);
      }
    }
    if (hasQuorum(Stage.CONFIRMED)) {
      return Outcome.WON;
    }
    if (!hasQuorum(isConfirming ? Stage.GRANTED : Stage.REQUESTED)) {
      return Outcome.LOST;
    }
    if (nowNanos - startNanos > timeoutNanos) {
      return Outcome.TIMED_OUT;
    }
    if (!isConfirming && hasQuorum(Stage.GRANTED) && !isAwaitingMoreLogs(nowNanos)) {
      requestConfirmations();
    }
    return Outcome.OPEN;
  }

  /** Without three synced granters, each further log covers one more hidden rollback. */
  private boolean isAwaitingMoreLogs(long nowNanos) {
    int requestedAbsentCount = countBallots(Stage.REQUESTED).getAbsentCount();
    ElectionQuorum granted = countBallots(Stage.GRANTED);
    return !granted.isConclusive()
        && granted.getAbsentCount() > requestedAbsentCount
        && nowNanos - startNanos < settings.getProgressTimeoutNanos() / 2;
  }

  private void requestConfirmations() {
    isConfirming = true;
    fencingToken = selectFencingToken();
    writer.beginConfirmRequest().epoch(epoch).fencingToken(fencingToken);
    for (Ballot ballot : ballots) {
      if (ballot.hasReached(Stage.GRANTED) && ballot.connection != null) {
        writer.sendTo(ballot.connection);
      }
    }
  }

  /** A quorum with an unsynced granter has three other members, which all store the token. */
  private long selectFencingToken() {
    long token = getGranters().getFencingToken();
    for (Ballot ballot : ballots) {
      if (isGranter(ballot.session)
          && ballot.state != ReplicaState.SYNCED
          && ballot.tokens.needsNewToken(ballot.isVerified, token)) {
        return FencingTokens.createNextToken(token, epoch);
      }
    }
    return token;
  }

  public long getRestoreId() {
    return restoreId;
  }

  /** Returns the token of the confirmation round. */
  public long getFencingToken() {
    return fencingToken;
  }

  private boolean hasQuorum(Stage minStage) {
    return countBallots(minStage).isSufficient(acceptsDataLoss);
  }

  private ElectionQuorum countBallots(Stage minStage) {
    quorum.clear();
    for (Ballot ballot : ballots) {
      if (ballot.hasReached(minStage)) {
        quorum.add(ballot.state, ballot.isVerified, ballot.tokens);
        if (!ballot.isObsolete) {
          quorum.addLog(
              ballot.log.history().getLastEpoch(), ballot.log.lastBlockIndex(), ballot.formerEnd);
        }
      }
    }
    return quorum;
  }

  /** Returns whether an election quorum has granted the epoch. */
  public boolean isConfirming() {
    return isConfirming;
  }

  /** Returns the granters' states. The result is valid until the next call on this election. */
  public ElectionQuorum getGranters() {
    return countBallots(Stage.GRANTED);
  }

  /** Returns the index of the granter with the highest log. The election must be won. */
  public int findMostAdvancedIndex() {
    int bestIndex = -1;
    for (int index = 0; index < ballots.length; index++) {
      if (isGranter(ballots[index].session)
          && (bestIndex < 0 || ballots[index].log.isAheadOf(ballots[bestIndex].log))) {
        bestIndex = index;
      }
    }
    return bestIndex;
  }

  /**
   * Returns the id of the won epoch. An epoch number is granted twice only by replicas that lost
   * their promises, and so have restarted with other random boot ids.
   */
  public int computeEpochId() {
    long hash = epoch;
    for (Ballot ballot : ballots) {
      hash = 31 * hash + ballot.bootId;
    }
    return Long.hashCode(hash);
  }

  public LogSummary findHighestLog() {
    return ballots[findMostAdvancedIndex()].log;
  }

  /** Returns whether the replica has stored the promise and reported its log on this connection. */
  public boolean hasGranted(ReplicaSession session) {
    Ballot ballot = ballots[session.getReplicaIndex()];
    return ballot.hasGranted && ballot.connection == session.getConnection();
  }

  /** Returns whether the replica's current boot granted before the confirmation round. */
  public boolean isGranter(ReplicaSession session) {
    Ballot ballot = ballots[session.getReplicaIndex()];
    return ballot.hasReached(Stage.GRANTED) && !ballot.isObsolete;
  }
}
