package dev.novara.consensus.voter;

import static dev.novara.consensus.messages.MessageWriter.toFlag;

import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.EventLog;
import dev.novara.consensus.catchup.BookSnapshot;
import dev.novara.consensus.catchup.LagMonitor;
import dev.novara.consensus.codec.AppendDecoder;
import dev.novara.consensus.codec.HeartbeatDecoder;
import dev.novara.consensus.codec.ReplicaState;
import dev.novara.consensus.log.LogEnd;
import dev.novara.consensus.log.LogTail;
import dev.novara.consensus.messages.ApplierReport;
import dev.novara.consensus.messages.MessageReader;
import dev.novara.consensus.messages.MessageWriter;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.Incarnations;
import dev.novara.protocol.RestoreIds;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.block.LogPosition;
import dev.novara.protocol.net.Network.Connection;
import org.jspecify.annotations.Nullable;

/**
 * The rules of one replica: which epoch it promises, which blocks it stores and when it votes. It
 * is bound to the one connection whose sequencer holds its promise.
 */
public final class Voter {
  /** The schema version from which a sequencer relays fetch requests. */
  private static final int FIRST_RELAYING_VERSION = 10;

  private enum Phase {
    /** No connected sequencer holds the promise. */
    UNBOUND,
    /** The promise and the log are being flushed, before the grant is sent. */
    GRANTING,
    GRANTED,
    /** The promise is being flushed and a divergent suffix truncated, before the first vote. */
    JOINING,
    JOINED,
    /** The sequencer's log lacks a block that this replica knows to be final. */
    CONFLICTING
  }

  private final ConsensusSettings settings;
  private final VoterStorage storage;
  private final HostRecord hostRecord;
  private final LogTail tail;
  private final MessageWriter writer;
  private final EventLog eventLog;
  private final long bootId;
  private final LagMonitor lagMonitor;
  private final FinalPositionMonitor positionMonitor = new FinalPositionMonitor();

  private Phase phase = Phase.UNBOUND;
  private @Nullable Connection sequencer;
  private ReplicaState state;
  private int promisedEpoch;

  /**
   * The {@link RestoreIds restore id} of the promised generation. It is stored with the promise.
   */
  private long restoreId;

  private FencingTokens fencingTokens;

  /** Whether this replica is restarted, and the host record shows that its disk is current. */
  private boolean isVerified;

  /** Whether the storage still reports blocks that the running task discards. */
  private boolean isTruncating;

  /** Whether the empty flag must be stored, without a former end, before the promise. */
  private boolean isEmptyMarkDue;

  /** Whether the last sequencer that asked this replica to join is of another incarnation. */
  private boolean isOfOtherIncarnation;

  private EpochHistory sequencerHistory = EpochHistory.EMPTY;
  private long sequencerRestoreId;

  /** The longer of this replica's election timeout and that of its sequencer. */
  private long silenceLimitNanos;

  private long silenceNanos;
  private long tickNanos;
  private long syncBlockIndex;
  private int catchUpBytesPerSecond;
  private boolean isSequencerRelaying;
  private long finalBlockIndex;
  private long finalStep;
  private long announcedFinalStep;
  private long votedBlockIndex;
  private ReplicaState votedState = ReplicaState.NULL_VAL;

  Voter(
      ConsensusSettings settings,
      long bootId,
      VoterStorage storage,
      HostRecord hostRecord,
      MessageWriter writer,
      EventLog eventLog,
      long nowNanos) {
    this.settings = settings;
    this.bootId = bootId;
    this.storage = storage;
    this.hostRecord = hostRecord;
    this.writer = writer;
    this.eventLog = eventLog;
    tail = storage.getTail();
    lagMonitor =
        new LagMonitor(settings.getProgressTimeoutNanos(), settings.finalityBoundNanos(), nowNanos);
    tickNanos = nowNanos;
    silenceLimitNanos = settings.electionTimeoutNanos();
    state = getBootState();
    fencingTokens = hostRecord.getFencingTokens();
    promisedEpoch = Math.max(storage.getStoredPromise(), tail.getHistory().getLastEpoch());
    restoreId = storage.getStoredRestoreId();
    // A format or a restore replaces the directory on purpose, and its first election counts all
    // five.
    if (state == ReplicaState.RESTARTED && !Incarnations.isInitialPromise(promisedEpoch)) {
      verifyDisk();
    } else if (state == ReplicaState.EMPTY) {
      isEmptyMarkDue = hostRecord.isAheadOf(storage.getStoredPromise(), storage.getFormerEnd());
    }
    updateHostRecord();
  }

  private void verifyDisk() {
    HostRecord.Finding finding = hostRecord.compareDisk(storage.getStoredPromise(), tail);
    isVerified = finding == HostRecord.Finding.VERIFIED;
    if (finding == HostRecord.Finding.ROLLED_BACK) {
      eventLog.log(
          "empty until it has caught up: the directory lacks a promise or a block that this host has stored");
      state = ReplicaState.EMPTY;
      isEmptyMarkDue = true;
    }
  }

  private void updateHostRecord() {
    isTruncating &= storage.isBusy();
    if (state == ReplicaState.EMPTY) {
      hostRecord.clearTrust();
    } else if (!isTruncating) {
      recordLogEnd(storage.getFlushedPosition().blockIndex());
    }
  }

  private void recordLogEnd(long blockIndex) {
    hostRecord.update(
        storage.getStoredPromise(),
        tail.getHistory(),
        blockIndex,
        state == ReplicaState.SYNCED || isVerified);
  }

  /** A host record is stale if the replica has run elsewhere, so none makes a replica synced. */
  private ReplicaState getBootState() {
    return storage.isMarkedEmpty() ? ReplicaState.EMPTY : ReplicaState.RESTARTED;
  }

  void onElectionRequest(
      Connection connection,
      int epoch,
      int replacedEpoch,
      long offeredRestoreId,
      boolean isFirstElection,
      long nowNanos) {
    boolean isHearingOther = sequencer != null && sequencer != connection && !isSequencerSilent();
    if (!isGrantable(epoch)
        || storage.isDiskFull()
        || (isHearingOther && promisedEpoch > replacedEpoch)) {
      sendElectionResponse(connection, epoch, false);
      return;
    }
    if (Incarnations.isInitialPromise(promisedEpoch)
        && !(isFirstElection && isOfPromisedGeneration(epoch))) {
      becomeEmpty(epoch);
    }
    bind(connection, epoch, offeredRestoreId, Phase.GRANTING, nowNanos);
  }

  private boolean isGrantable(int epoch) {
    return epoch > promisedEpoch;
  }

  void onConfirmRequest(Connection connection, int epoch) {
    writer.beginConfirmResponse().bootId(bootId).epoch(epoch).promisedEpoch(promisedEpoch);
    writer.sendTo(connection);
  }

  void onJoin(
      Connection connection,
      int epoch,
      long offeredRestoreId,
      EpochHistory history,
      long nowNanos) {
    if (isIncarnationConflict(epoch, history)
        || (!isFenced(epoch) && storage.hasSnapshotOutside(history))) {
      refuseIncarnation(connection, epoch, history);
    } else if (!isFenced(epoch)) {
      if (Incarnations.isInitialPromise(promisedEpoch)
          || !isOfPromisedGeneration(epoch)
          || (RestoreIds.areOfDifferentRestores(restoreId, offeredRestoreId)
              && !hasFirstEpoch(epoch, history))) {
        becomeEmpty(epoch);
      }
      if (sequencer != null && sequencer != connection && epoch == promisedEpoch) {
        // The sequencer has abandoned one of the two. If it uses the other, it must join again.
        sequencer.close();
      }
      bind(connection, epoch, offeredRestoreId, Phase.JOINING, nowNanos);
      sequencerHistory = history;
    }
  }

  /** That epoch names the incarnation, whatever ids a sequencer of release 0.6.0 has left. */
  private boolean hasFirstEpoch(int epoch, EpochHistory history) {
    int generation = Incarnations.getGeneration(epoch);
    EpochHistory.Entry firstEntry = tail.getHistory().findFirstEntry(generation);
    return firstEntry != null && firstEntry.equals(history.findFirstEntry(generation));
  }

  private boolean isOfPromisedGeneration(int epoch) {
    return Incarnations.getGeneration(epoch) == Incarnations.getGeneration(promisedEpoch);
  }

  /** Steps of another incarnation may have been final there, so they are never truncated. */
  private boolean isIncarnationConflict(int epoch, EpochHistory history) {
    int generation = Incarnations.getGeneration(promisedEpoch);
    EpochHistory.Entry firstEntry = tail.getHistory().findFirstEntry(generation);
    if (isOfPromisedGeneration(epoch)
        && (firstEntry == null || firstEntry.equals(history.findFirstEntry(generation)))) {
      return false;
    }
    return Incarnations.getGeneration(epoch) < generation
        || tail.getLastStep() > tail.getHistory().findLastCommonStep(history);
  }

  private void refuseIncarnation(Connection connection, int epoch, EpochHistory history) {
    if (sequencer != null && sequencer != connection && !isSequencerSilent()) {
      return;
    }
    isOfOtherIncarnation = true;
    if (state != ReplicaState.EMPTY
        && Incarnations.getGeneration(epoch) >= Incarnations.getGeneration(promisedEpoch)) {
      changeState(ReplicaState.RESTARTED);
    }
    eventLog.log(
        "not voting in epoch %d, which is of another incarnation and shares only the steps up to"
            + " %d. %s",
        epoch, findLastCommonStep(history), describeOwnSteps(history));
  }

  private long findLastCommonStep(EpochHistory history) {
    return Math.min(tail.getLastStep(), tail.getHistory().findLastCommonStep(history));
  }

  private String describeOwnSteps(EpochHistory history) {
    long firstStep = findLastCommonStep(history) + 1;
    String steps =
        firstStep <= tail.getLastStep()
            ? "the steps %d to %d".formatted(firstStep, tail.getLastStep())
            : "the steps in its snapshots";
    return "This replica's directory may hold the only copy of %s, which may have been reported as final: keep a copy of it before you empty it"
        .formatted(steps);
  }

  private void changeState(ReplicaState nextState) {
    state = nextState;
    isVerified = false;
    onFencingToken(fencingTokens.highest());
    updateHostRecord();
  }

  /** Stores the token of any sequencer: a higher one only makes an election more cautious. */
  void onFencingToken(long token) {
    long highest = Math.max(token, fencingTokens.highest());
    long synced = state == ReplicaState.SYNCED ? highest : fencingTokens.synced();
    if (highest != fencingTokens.highest() || synced != fencingTokens.synced()) {
      fencingTokens = new FencingTokens(highest, synced);
      hostRecord.setFencingTokens(fencingTokens);
    }
  }

  /** A directory that missed the start of an incarnation may have replaced one that voted in it. */
  private void becomeEmpty(int epoch) {
    if (state != ReplicaState.EMPTY) {
      eventLog.log("empty until it has caught up: epoch %d has votes that it lacks", epoch);
    }
    changeState(ReplicaState.EMPTY);
    isEmptyMarkDue = true;
  }

  private boolean isFenced(int epoch) {
    return epoch < promisedEpoch;
  }

  void onAppend(Connection connection, AppendDecoder append, MessageReader reader) {
    if (!isBoundTo(connection, append.epoch()) || phase != Phase.JOINED) {
      return;
    }
    syncBlockIndex = append.syncBlockIndex();
    announcedFinalStep = append.finalStep();
    catchUpBytesPerSecond = append.catchUpBytesPerSecond();
    isSequencerRelaying = append.actingVersion() >= FIRST_RELAYING_VERSION;
    lagMonitor.onFinalBlockAnnounced(append.finalBlockIndex());
    positionMonitor.onFinalBlockAnnounced(append.finalBlockIndex());
    reader.beginData();
    for (BlockHeader block = reader.readBlock(); block != null; block = reader.readBlock()) {
      if (!appendBlock(block)) {
        eventLog.log("cannot append block %d; reconnecting", block.getBlockIndex());
        connection.close();
        unbind();
        return;
      }
    }
    advanceFinalPosition(append.finalBlockIndex(), append.finalStep());
  }

  /** Appends a block from the sequencer or a peer. Returns true if the log has it afterwards. */
  public boolean appendBlock(BlockHeader block) {
    if (phase != Phase.JOINED || !isInSequencerLog(block.getBlockIndex(), block.getEpoch())) {
      return false;
    }
    if (block.isEpochStart() && !sequencerHistory.containsEntry(block.getEpochEntry())) {
      return false;
    }
    return block.getBlockIndex() <= tail.getLastBlockIndex()
        || (tail.isFollowedBy(block) && storage.append(block));
  }

  /** Starts to replace the log with a peer's snapshot, and returns false if that is not useful. */
  public boolean installSnapshot(BookSnapshot snapshot, boolean needsBackfill) {
    LogPosition position = snapshot.position();
    if (phase != Phase.JOINED
        || !isLogDurable()
        || position.blockIndex() <= tail.getLastBlockIndex()
        || snapshot
                .history()
                .findLastCommonBlock(position.blockIndex(), sequencerHistory, Long.MAX_VALUE)
            < position.blockIndex()) {
      return false;
    }
    eventLog.log("installing a peer's snapshot at step %d", position.lastStep());
    if (needsBackfill) {
      storage.beginSnapshotStart(snapshot);
    } else {
      storage.beginSnapshotInstall(snapshot);
    }
    phase = Phase.JOINING;
    return true;
  }

  /** One sequencer writes an epoch, so an epoch and a block index identify a block. */
  private boolean isInSequencerLog(long blockIndex, int epoch) {
    return sequencerHistory.getEpochOfBlock(blockIndex) == epoch;
  }

  /** A sequencer sends heartbeats by its own timeout, which differs during a rolling change. */
  void onSequencerTimeout(Connection connection, long timeoutNanos) {
    if (connection == sequencer) {
      silenceLimitNanos = Math.max(settings.electionTimeoutNanos(), timeoutNanos);
    }
  }

  void onHeartbeat(Connection connection, int epoch, long replicaClockNanos, long nowNanos) {
    if (isBoundTo(connection, epoch)) {
      boolean hasClock = replicaClockNanos != HeartbeatDecoder.replicaClockNanosNullValue();
      lagMonitor.onRoundTripMeasured(hasClock ? nowNanos - replicaClockNanos : 0);
      if (hasClock && !lagMonitor.isStreamDelayed()) {
        positionMonitor.onConfirmation(nowNanos);
      }
      silenceNanos = 0;
      tickNanos = nowNanos;
    }
  }

  void onResign(Connection connection, int epoch) {
    if (isBoundTo(connection, epoch)) {
      eventLog.log("the sequencer of epoch %d resigned", epoch);
      unbind();
    }
  }

  void onClosed(Connection connection) {
    if (connection == sequencer) {
      eventLog.log("the connection to the sequencer of epoch %d closed", promisedEpoch);
      unbind();
    }
  }

  void onHandoverRequest(int targetIndex) {
    if (sequencer != null) {
      writer.beginHandoverRequest().epoch(promisedEpoch).targetIndex(targetIndex);
      writer.sendTo(sequencer);
    }
  }

  /** Continues as an empty replica, after the storage has discarded damaged blocks. */
  void onLogDamaged() {
    changeState(ReplicaState.EMPTY);
    finalBlockIndex = 0;
    finalStep = 0;
    unbind();
  }

  void doWork(long nowNanos) {
    // A stall of this process, or of its host, is no evidence against the sequencer.
    silenceNanos += Math.min(nowNanos - tickNanos, settings.getStatusIntervalNanos());
    tickNanos = nowNanos;
    positionMonitor.expireConfirmation(nowNanos);
    lagMonitor.update(storage.getFlushedPosition().blockIndex(), nowNanos);
    updateHostRecord();
    storage.advanceFinalBlockIndex(finalBlockIndex);
    Connection connection = sequencer;
    if (!storage.isBusy()) {
      isEmptyMarkDue &= !storage.isMarkedEmpty() || !storage.getFormerEnd().equals(LogEnd.UNKNOWN);
      if (isEmptyMarkDue) {
        storage.beginEmptyMark(true);
      } else if (connection != null && !isPromiseDurable()) {
        storage.beginPromise(promisedEpoch, restoreId);
      }
    }
    if (phase == Phase.JOINING && isPromiseDurable() && isLogDurable()) {
      truncateDivergentSuffix();
    }
    if (phase == Phase.JOINED && connection != null) {
      updateState();
      sendVote(connection);
    }
  }

  /** Returns whether a grant is ready. Its receiver must have the current epoch history. */
  boolean isGrantReady() {
    return phase == Phase.GRANTING && isPromiseDurable() && isLogDurable();
  }

  void sendGrant() {
    if (sequencer != null) {
      phase = Phase.GRANTED;
      sendElectionResponse(sequencer, promisedEpoch, true);
    }
  }

  private boolean isPromiseDurable() {
    return storage.getStoredPromise() >= promisedEpoch && storage.getStoredRestoreId() == restoreId;
  }

  private boolean isLogDurable() {
    return !storage.isBusy()
        && storage.getFlushedPosition().blockIndex() == tail.getLastBlockIndex();
  }

  private void truncateDivergentSuffix() {
    long commonIndex = findLastCommonBlock();
    if (commonIndex < getStoredFinalBlockIndex()) {
      phase = Phase.CONFLICTING;
      eventLog.log(
          "not voting in epoch %d, whose log lacks the final block %d of this replica. %s",
          promisedEpoch, commonIndex + 1, describeOwnSteps(sequencerHistory));
    } else if (commonIndex < tail.getLastBlockIndex()) {
      eventLog.log(
          "truncating blocks %d to %d, which epoch %d did not adopt",
          commonIndex + 1, tail.getLastBlockIndex(), promisedEpoch);
      if (state != ReplicaState.EMPTY) {
        recordLogEnd(commonIndex);
      }
      isTruncating = true;
      storage.beginTruncation(commonIndex);
    } else if (RestoreIds.areOfDifferentRestores(restoreId, sequencerRestoreId)) {
      // The log has no block of the other restore any more. The join continues after the flush.
      restoreId = sequencerRestoreId;
    } else {
      phase = Phase.JOINED;
      votedState = ReplicaState.NULL_VAL;
      eventLog.log("joined epoch %d as %s at block %d", promisedEpoch, state, commonIndex);
    }
  }

  private long findLastCommonBlock() {
    return tail.findLastCommonBlock(sequencerHistory, Long.MAX_VALUE);
  }

  private void updateState() {
    if (state == ReplicaState.SYNCED || !hasCaughtUp() || storage.isBusy()) {
      return;
    }
    if (storage.isMarkedEmpty()) {
      storage.beginEmptyMark(false);
    } else {
      changeState(ReplicaState.SYNCED);
      eventLog.log("synced in epoch %d at block %d", promisedEpoch, syncBlockIndex);
    }
  }

  /** Only the sequencer decides which block proves that this boot has caught up. */
  private boolean hasCaughtUp() {
    return syncBlockIndex > 0 && storage.getFlushedPosition().blockIndex() >= syncBlockIndex;
  }

  private LogPosition getVotePosition() {
    return storage.getFlushedPosition();
  }

  private void sendVote(Connection connection) {
    LogPosition position = getVotePosition();
    if (position.blockIndex() == votedBlockIndex && state == votedState) {
      return;
    }
    votedBlockIndex = position.blockIndex();
    votedState = state;
    ApplierReport applier = storage.getApplierReport();
    writer
        .beginVote()
        .appliedStep(applier.getAppliedStep())
        .appliedStepsPerSecond(applier.getStepsPerSecond())
        .gatewaySubscribed(MessageWriter.toFlag(applier.hasGateway()))
        .flushedBlockIndex(position.blockIndex())
        .flushedStep(position.lastStep())
        .hashPrefix(position.hash().word0())
        .lastBlockIndex(tail.getLastBlockIndex())
        .epoch(promisedEpoch)
        .state(state);
    writer.sendTo(connection);
  }

  private void advanceFinalPosition(long announcedBlockIndex, long announcedStep) {
    long blockIndex = Math.min(announcedBlockIndex, tail.getLastBlockIndex());
    if (blockIndex > finalBlockIndex) {
      finalBlockIndex = blockIndex;
      finalStep = Math.min(announcedStep, tail.getLastStep());
    }
  }

  private void sendElectionResponse(Connection connection, int epoch, boolean isGranted) {
    writer
        .beginElectionResponse()
        .bootId(bootId)
        .lastBlockIndex(tail.getLastBlockIndex())
        .lastStep(tail.getLastStep())
        .epoch(epoch)
        .state(state)
        .granted(toFlag(isGranted))
        .verified(toFlag(isVerified));
    writer.sendTo(connection);
  }

  private void bind(
      Connection connection, int epoch, long offeredRestoreId, Phase nextPhase, long nowNanos) {
    unbind();
    sequencerRestoreId = offeredRestoreId;
    if (!isOfPromisedGeneration(epoch)) {
      restoreId = offeredRestoreId;
    } else if (!RestoreIds.areOfDifferentRestores(restoreId, offeredRestoreId)) {
      restoreId = RestoreIds.fillEntries(offeredRestoreId, restoreId);
    }
    sequencer = connection;
    promisedEpoch = epoch;
    isOfOtherIncarnation = false;
    phase = nextPhase;
    silenceNanos = 0;
    tickNanos = nowNanos;
  }

  private void unbind() {
    sequencer = null;
    phase = Phase.UNBOUND;
    positionMonitor.onSequencerChanged();
    silenceLimitNanos = settings.electionTimeoutNanos();
    silenceNanos = silenceLimitNanos;
    syncBlockIndex = 0;
    catchUpBytesPerSecond = 0;
  }

  private boolean isBoundTo(Connection connection, int epoch) {
    return connection == sequencer && epoch == promisedEpoch;
  }

  private boolean isSequencerSilent() {
    return silenceNanos >= silenceLimitNanos;
  }

  /** Returns whether this replica receives no heartbeats and could store a promise. */
  boolean isPreVoteGiven() {
    return isSequencerSilent() && !storage.isDiskFull();
  }

  /** Returns whether the log of the sequencer lacks a block that is or may have been final. */
  boolean isConflicting() {
    return phase == Phase.CONFLICTING || isOfOtherIncarnation;
  }

  /** Returns whether this replica votes for a sequencer whose heartbeats it receives. */
  public boolean hasSequencer() {
    return phase == Phase.JOINED && !isSequencerSilent();
  }

  /** As {@link #hasSequencer}, if a heartbeat of the last 0.5 s confirms the final position. */
  public boolean hasRecentHeartbeat() {
    return hasSequencer()
        && positionMonitor.isCurrent(
            Math.min(finalBlockIndex, storage.getFlushedPosition().blockIndex()));
  }

  /** Returns when {@link #hasRecentHeartbeat} ends without another heartbeat. */
  public long getHeartbeatExpiryNanos() {
    return positionMonitor.getExpiryNanos();
  }

  /** Returns whether this replica stays far behind the final position, or learns of it late. */
  public boolean isLagging() {
    return lagMonitor.isLagging() && hasSequencer();
  }

  /** Returns the rate at which to fetch blocks from peers, or 0 while none should be fetched. */
  public int getCatchUpBytesPerSecond() {
    return phase == Phase.JOINED ? catchUpBytesPerSecond : 0;
  }

  /** As {@link dev.novara.consensus.catchup.CatchUpTarget#getRelay}. */
  @Nullable Connection getRelay() {
    return isSequencerRelaying && getCatchUpBytesPerSecond() > 0 ? sequencer : null;
  }

  /** Returns whether this replica votes for {@code connection} and receives its heartbeats. */
  boolean isFollowing(Connection connection) {
    return connection == sequencer && hasSequencer();
  }

  /** Returns the connection of the sequencer that holds the promise, or null. */
  @Nullable Connection getSequencerConnection() {
    return sequencer;
  }

  public boolean isVerified() {
    return isVerified;
  }

  /** Returns the last block that this or an earlier process of the replica knew to be final. */
  long getStoredFinalBlockIndex() {
    return Math.max(finalBlockIndex, storage.getFinalBlockIndex());
  }

  /** Returns the sequencer's final step, which can be beyond this log. */
  long getAnnouncedFinalStep() {
    return announcedFinalStep;
  }

  /** As {@link VoterStorage#getFormerEnd}. An unused directory may have replaced one that voted. */
  LogEnd getFormerEnd() {
    return state != ReplicaState.EMPTY
            || isEmptyMarkDue
            || Incarnations.isInitialPromise(promisedEpoch)
        ? LogEnd.UNKNOWN
        : storage.getFormerEnd();
  }

  FencingTokens getFencingTokens() {
    return fencingTokens;
  }

  long getRestoreId() {
    return restoreId;
  }

  long getBootId() {
    return bootId;
  }

  public ReplicaState getState() {
    return state;
  }

  public int getPromisedEpoch() {
    return promisedEpoch;
  }

  /** Returns the last block of this log that is known to be final. It may be unflushed here. */
  public long getFinalBlockIndex() {
    return finalBlockIndex;
  }

  public long getFinalStep() {
    return finalStep;
  }
}
