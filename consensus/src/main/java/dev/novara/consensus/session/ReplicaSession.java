package dev.novara.consensus.session;

import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.catchup.LagMonitor;
import dev.novara.consensus.codec.Flag;
import dev.novara.consensus.codec.ReplicaState;
import dev.novara.consensus.codec.ReplicaStatusDecoder;
import dev.novara.consensus.codec.VoteDecoder;
import dev.novara.consensus.log.LogEnd;
import dev.novara.consensus.messages.ApplierReport;
import dev.novara.consensus.messages.HistoryReceiver;
import dev.novara.consensus.messages.HistorySender;
import dev.novara.consensus.messages.MessageReader;
import dev.novara.consensus.messages.MessageWriter;
import dev.novara.consensus.voter.FencingTokens;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.net.Network;
import dev.novara.protocol.net.Network.Connection;
import dev.novara.protocol.net.Principal;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A connection to one replica, which is reopened when it fails, and that replica's last status. */
public final class ReplicaSession {
  /** How the replica's disk relates to the incarnation that the sequencer has selected. */
  public enum Membership {
    MEMBER,
    /** It is from before this incarnation began, so it is as good as a wiped one. */
    OBSOLETE,
    /** It has steps of a later generation, so the selected incarnation has been replaced. */
    SUPERSEDING,
    /**
     * It has steps of this generation that three others lack, and no restore id shows whether they
     * are of this restore.
     */
    DISPUTED,
    UNKNOWN
  }

  private final ConsensusSettings settings;
  private final int replicaIndex;
  private final Supplier<Connection> connector;
  private final ReachabilityProbe probe;

  private final ReplicaStatusDecoder status = new ReplicaStatusDecoder();

  private @Nullable Connection connection;
  private @Nullable HistorySender historySender;
  private HistoryReceiver historyReceiver = new HistoryReceiver();
  private String lastFailure = "no response";
  private boolean hasStatus;
  private long statusCount;
  private long lastMessageNanos;
  private long connectNanos;
  private long retryDelayNanos;
  private long minConnectTimeoutNanos;

  /**
   * By how much the replica's election timeout, and so its status interval, exceeds the own one.
   */
  private double timeoutFactor = 1;

  private EpochHistory history = EpochHistory.EMPTY;
  private ReplicaState state = ReplicaState.EMPTY;
  private int promisedEpoch;
  private long restoreId;
  private boolean isPreVoteGiven;
  private boolean isDiskFull;
  private boolean isBound;
  private boolean isConflicting;
  private boolean isVerified;
  private FencingTokens fencingTokens = FencingTokens.NONE;
  private LogEnd formerEnd = LogEnd.UNKNOWN;
  private Membership membership = Membership.UNKNOWN;
  private boolean isCountedAsEmpty;
  private long bootId;
  private long damagedBlockIndex;
  private long snapshotStep;
  private long storedFinalBlockIndex;
  private long lastBlockIndex;
  private long lastStep;
  private long finalBlockIndex;
  private long finalStep;
  private long flushedStep;
  private final ApplierReport.Copy applierReport = new ApplierReport.Copy();
  private long utcMicros;
  private long clockOffsetNanos;
  private int partialFrameBytes;
  private long frameStartNanos;

  public ReplicaSession(
      ConsensusSettings settings, int replicaIndex, Network network, long nowNanos) {
    this.settings = settings;
    this.replicaIndex = replicaIndex;
    connector =
        () ->
            network.connect(
                settings.replicaAddresses().get(replicaIndex), Principal.ofReplica(replicaIndex));
    probe = new ReachabilityProbe(connector);
    connectNanos = nowNanos;
    retryDelayNanos = settings.getHeartbeatIntervalNanos();
  }

  public void doWork(long nowNanos) {
    int previousBytes = partialFrameBytes;
    partialFrameBytes = connection == null ? 0 : connection.getPartialFrameBytes();
    if (previousBytes == 0 || partialFrameBytes < previousBytes) {
      frameStartNanos = nowNanos;
    }
    if (isReceivingFrame() && partialFrameBytes != previousBytes) {
      lastMessageNanos = nowNanos;
    }
    if (connection == null) {
      if (nowNanos - connectNanos >= 0) {
        lastMessageNanos = nowNanos;
        connection = connector.get();
        historySender = new HistorySender(connection, settings.getBatchBytes());
        historyReceiver = new HistoryReceiver();
      }
    } else if (nowNanos - lastMessageNanos > getConnectionTimeoutNanos()) {
      disconnect(nowNanos);
    } else if (probe.pollReachability(
        nowNanos - lastMessageNanos, getPresenceTimeoutNanos(), nowNanos)) {
      disconnect(nowNanos);
      connectNanos = nowNanos;
    }
  }

  /** Sets the time that a new connection has at least for its handshake and first status. */
  void setMinConnectTimeoutNanos(long timeoutNanos) {
    minConnectTimeoutNanos = timeoutNanos;
  }

  private long getConnectionTimeoutNanos() {
    long timeoutNanos = (long) (timeoutFactor * settings.getConnectionTimeoutNanos());
    return hasStatus ? timeoutNanos : Math.max(timeoutNanos, minConnectTimeoutNanos);
  }

  /** On a slow link, one frame can delay the statuses for many election timeouts. */
  public boolean isReceivingFrame() {
    return partialFrameBytes > 0;
  }

  /** Returns whether the frame of the last duty cycle has taken over the presence timeout. */
  public boolean isFrameSlow(long nowNanos) {
    return isReceivingFrame() && nowNanos - frameStartNanos > getPresenceTimeoutNanos();
  }

  /** Takes each connection that the network has opened, also those of other sessions. */
  public void onConnected(Connection opened) {
    probe.onConnected(opened);
  }

  /** Closes the connection, and schedules the next attempt with exponential back-off. */
  void disconnect(long nowNanos) {
    if (connection != null) {
      connection.close();
    }
    probe.cancelAttempt();
    connection = null;
    hasStatus = false;
    connectNanos = nowNanos + retryDelayNanos;
    retryDelayNanos = Math.min(2 * retryDelayNanos, settings.getPresenceTimeoutNanos());
  }

  public void onClosed(String reason, long nowNanos) {
    lastFailure = reason;
    disconnect(nowNanos);
  }

  /** Returns why the replica is absent, as far as its connections have shown. */
  public String getLastFailure() {
    return lastFailure;
  }

  /** Returns the session that uses {@code connection}, or null if that was abandoned. */
  public static @Nullable ReplicaSession find(ReplicaSession[] sessions, Connection connection) {
    for (ReplicaSession session : sessions) {
      if (session.connection == connection) {
        return session;
      }
    }
    return null;
  }

  /** Sends the writer's message to each replica that is connected. */
  public static void sendToAll(ReplicaSession[] sessions, MessageWriter writer) {
    for (ReplicaSession session : sessions) {
      Connection sessionConnection = session.getConnection();
      if (sessionConnection != null) {
        writer.sendTo(sessionConnection);
      }
    }
  }

  public void onFrame(long nowNanos) {
    lastMessageNanos = nowNanos;
  }

  public void onHistoryUpdate(MessageReader reader) {
    historyReceiver.onHistoryUpdate(reader);
  }

  /** Returns true once the replica has been sent all of {@code ownHistory} on this connection. */
  public boolean sendHistory(EpochHistory ownHistory, MessageWriter writer) {
    return hasStatus && historySender != null && historySender.sendHistory(ownHistory, writer);
  }

  public void onStatus(MessageReader reader) {
    reader.readFields(status);
    VenueSettings venue = settings.venue();
    if (status.laneCount() != venue.laneCount()
        || status.firmCount() != venue.firmCount()
        || status.bookCapacity() != venue.bookCapacity()) {
      throw new MalformedDataException(
          "it has lanes %d, firms %d and book_capacity %d, expected %d, %d and %d"
              .formatted(
                  status.laneCount(),
                  status.firmCount(),
                  status.bookCapacity(),
                  venue.laneCount(),
                  venue.firmCount(),
                  venue.bookCapacity()));
    }
    hasStatus = true;
    statusCount++;
    history = historyReceiver.getHistory();
    lastFailure = "no response";
    retryDelayNanos = settings.getHeartbeatIntervalNanos();
    state = MessageReader.toReplicaState(status.stateRaw());
    promisedEpoch = status.promisedEpoch();
    restoreId = status.restoreId();
    isPreVoteGiven = status.preVoteRaw() == Flag.TRUE.value();
    isDiskFull = status.diskFullRaw() == Flag.TRUE.value();
    isBound = status.boundRaw() == Flag.TRUE.value();
    isConflicting = status.conflictingRaw() == Flag.TRUE.value();
    isVerified = status.verifiedRaw() == Flag.TRUE.value();
    if (status.fencingToken() != fencingTokens.highest()
        || status.syncedFencingToken() != fencingTokens.synced()) {
      fencingTokens = new FencingTokens(status.fencingToken(), status.syncedFencingToken());
    }
    if (status.formerEpoch() != formerEnd.epoch()
        || status.formerBlockIndex() != formerEnd.blockIndex()) {
      formerEnd = new LogEnd(status.formerEpoch(), status.formerBlockIndex());
    }
    bootId = status.bootId();
    damagedBlockIndex = status.damagedBlockIndex();
    snapshotStep = status.snapshotStep();
    timeoutFactor =
        Math.max(1, (double) status.electionTimeoutNanos() / settings.electionTimeoutNanos());
    storedFinalBlockIndex = status.storedFinalBlockIndex();
    lastBlockIndex = status.lastBlockIndex();
    lastStep = status.lastStep();
    utcMicros = status.utcMicros();
    clockOffsetNanos = status.clockNanos() - lastMessageNanos;
    finalBlockIndex = status.finalBlockIndex();
    finalStep = status.finalStep();
  }

  /** Returns the connection once the replica has sent a status on it, and otherwise null. */
  public @Nullable Connection getConnection() {
    return hasStatus ? connection : null;
  }

  /** Returns whether the replica is connected and has sent a message recently. */
  public boolean isPresent(long nowNanos) {
    return hasStatus && nowNanos - lastMessageNanos <= getPresenceTimeoutNanos();
  }

  private long getPresenceTimeoutNanos() {
    return (long) (timeoutFactor * settings.getPresenceTimeoutNanos());
  }

  /** As {@link #isPresent}, with a limit that does not grow with the election timeout. */
  public boolean hasRecentMessage(long nowNanos) {
    return isPresent(nowNanos) && nowNanos - lastMessageNanos <= LagMonitor.MAX_TIMEOUT_NANOS;
  }

  /** Returns the count of statuses on all connections so far. */
  public long getStatusCount() {
    return statusCount;
  }

  public int getReplicaIndex() {
    return replicaIndex;
  }

  public EpochHistory getHistory() {
    return history;
  }

  /** Returns the state with which the replica counts toward a quorum. */
  public ReplicaState getState() {
    return isCountedAsEmpty ? ReplicaState.EMPTY : state;
  }

  public ReplicaState getReportedState() {
    return state;
  }

  /** Returns whether the replica belongs to the incarnation that the sequencer has selected. */
  public boolean isMember() {
    return membership == Membership.MEMBER;
  }

  public Membership getMembership() {
    return membership;
  }

  /** Returns whether the restarted replica has found its disk to match its host's record. */
  public boolean isVerified() {
    return isVerified;
  }

  public FencingTokens getFencingTokens() {
    return fencingTokens;
  }

  /** As {@link dev.novara.consensus.voter.VoterStorage#getFormerEnd}, for a member. */
  public LogEnd getFormerEnd() {
    return isMember() ? formerEnd : LogEnd.UNKNOWN;
  }

  /** Returns whether the replica is empty only because of damage, and so has kept its promise. */
  public boolean hasFormerEnd() {
    return !formerEnd.equals(LogEnd.UNKNOWN);
  }

  /** Returns the highest final block that the replica cannot read, or 0. */
  public long getDamagedBlockIndex() {
    return Math.max(0, damagedBlockIndex);
  }

  /** Returns whether the replica has started from a snapshot, and still lacks earlier blocks. */
  public boolean isBackfilling() {
    return damagedBlockIndex < 0;
  }

  /** Returns the last step of the replica's newest snapshot, or 0. */
  public long getSnapshotStep() {
    return snapshotStep;
  }

  public long getBootId() {
    return bootId;
  }

  /** Unlike {@link #getFinalBlockIndex}, it includes what the replica knew before its start. */
  public long getStoredFinalBlockIndex() {
    return storedFinalBlockIndex;
  }

  public void setMembership(Membership membership, boolean isCountedAsEmpty) {
    this.membership = membership;
    this.isCountedAsEmpty = isCountedAsEmpty;
  }

  public long getLastStep() {
    return lastStep;
  }

  /** Returns the replica's time when it sent its last status. */
  public long getUtcMicros() {
    return utcMicros;
  }

  /**
   * Returns the replica's monotonic clock at {@code nowNanos}, less the delay of its last status.
   */
  public long estimateClockNanos(long nowNanos) {
    return nowNanos + clockOffsetNanos;
  }

  public int getPromisedEpoch() {
    return promisedEpoch;
  }

  public long getRestoreId() {
    return restoreId;
  }

  public boolean isPreVoteGiven() {
    return isPreVoteGiven;
  }

  public boolean isDiskFull() {
    return isDiskFull;
  }

  /** Returns whether the sequencer that holds the promise is connected and has not resigned. */
  public boolean isBound() {
    return isBound;
  }

  public boolean isConflicting() {
    return isConflicting;
  }

  public long getLastBlockIndex() {
    return lastBlockIndex;
  }

  public void setLastBlockIndex(long blockIndex) {
    lastBlockIndex = blockIndex;
  }

  public long getFinalBlockIndex() {
    return finalBlockIndex;
  }

  public long getFinalStep() {
    return finalStep;
  }

  /** Returns the epoch of the last block that the replica knows to be final, or 0. */
  public int getFinalEpoch() {
    return history.getEpochOfBlock(finalBlockIndex);
  }

  /** Returns the step of the last vote that this sequencer received. */
  public long getFlushedStep() {
    return flushedStep;
  }

  /** Returns the report of the last vote that this sequencer received. */
  public ApplierReport getApplierReport() {
    return applierReport;
  }

  public void recordVote(VoteDecoder vote) {
    flushedStep = vote.flushedStep();
    applierReport.copyFrom(vote);
  }
}
