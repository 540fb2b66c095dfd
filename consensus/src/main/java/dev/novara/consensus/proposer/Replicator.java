package dev.novara.consensus.proposer;

import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.codec.ReplicaState;
import dev.novara.consensus.codec.VoteDecoder;
import dev.novara.consensus.election.Election;
import dev.novara.consensus.log.BlockBuffer;
import dev.novara.consensus.log.LogTail;
import dev.novara.consensus.log.SequencerLog;
import dev.novara.consensus.messages.LogSummary;
import dev.novara.consensus.messages.MessageReader;
import dev.novara.consensus.messages.MessageWriter;
import dev.novara.consensus.session.ReplicaSession;
import dev.novara.consensus.voter.FencingTokens;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.Limits;
import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.net.Network.Connection;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Streams the log of one won epoch to the replicas, and counts their votes. */
public final class Replicator {
  private static final long MIN_CATCH_UP_BYTES_PER_SECOND = 48 << 20;

  /** A notice waits this many seal intervals for a block that can carry it. */
  private static final int NOTICE_DELAY_SEALS = 2;

  /** The state of one replica on one connection. A new connection discards all of it. */
  private static final class Stream {
    final ReplicaSession session;
    final Connection connection;

    /** The block whose flush makes an unsynced replica synced. */
    final long syncBlockIndex;

    /** Whether the replica rejoins without a current host record, and its token is not issued. */
    boolean needsNewToken;

    /** The token that it and three synced replicas must store before it becomes synced. */
    long requiredToken;

    /** Is {@link #syncBlockIndex} once the replica may become synced, and 0 before. */
    long announcedSyncIndex;

    ReplicaState state = ReplicaState.NULL_VAL;
    long flushedBlockIndex;
    long lastBlockIndex;

    /** Is 0 while the replica is not streamed to. */
    long nextBlockIndex;

    /** When the replica last voted, or had nothing to vote for. */
    long voteNanos;

    long sentNanos;
    long sentFinalBlockIndex;
    long sentSyncIndex;
    int sentCatchUpRate;
    boolean isFirstAppendSent;

    /** Whether one append is to follow the join without waiting for the first vote. */
    boolean isEarlyAppendDue;

    Stream(ReplicaSession session, Connection connection, long syncIndex, boolean isRejoining) {
      this.session = session;
      this.connection = connection;
      this.syncBlockIndex = syncIndex;
      announcedSyncIndex = isRejoining ? 0 : syncIndex;
    }

    private boolean hasVoted() {
      return state != ReplicaState.NULL_VAL;
    }
  }

  private final ConsensusSettings settings;
  private final ReplicaSession[] sessions;
  private final SequencerLog log;
  private final LogTail tail;
  private final MessageWriter writer;
  private final Election election;
  private final int epoch;
  private final long epochStartIndex;
  private final EpochHistory history;
  private final @Nullable Stream[] streams = new Stream[Limits.REPLICA_COUNT];
  private final long[] countedVotes = new long[Limits.REPLICA_COUNT];

  private long fencingToken;
  private long finalBlockIndex;
  private long finalStep;
  private long requiredBlockIndex;
  private boolean isEnding;
  private long progressNanos;
  private long rateNanos;
  private long ratePosition;
  private int catchUpBytesPerSecond = (int) MIN_CATCH_UP_BYTES_PER_SECOND;

  /** The local log is a prefix of {@code adopted}, which includes the known final position. */
  Replicator(
      ConsensusSettings settings,
      ReplicaSession[] sessions,
      SequencerLog log,
      MessageWriter writer,
      Election election,
      int epoch,
      LogSummary adopted,
      long nowNanos) {
    this.settings = settings;
    this.sessions = sessions;
    this.log = log;
    this.writer = writer;
    this.election = election;
    this.epoch = epoch;
    tail = log.getTail();
    epochStartIndex = adopted.lastBlockIndex() + 1;
    history =
        adopted
            .history()
            .withEntry(
                new EpochHistory.Entry(
                    epoch, adopted.lastStep() + 1, epochStartIndex, election.computeEpochId()));
    fencingToken = election.getFencingToken();
    finalBlockIndex = log.getFinalBlockIndex();
    finalStep = log.getFinalStep();
    progressNanos = nowNanos;
    rateNanos = nowNanos;
    ratePosition = tail.getBlocks().getEndPosition();
  }

  int getEpochId() {
    return history.entries().getLast().id();
  }

  void onVote(ReplicaSession session, VoteDecoder vote, long nowNanos) {
    Stream stream = getCurrentStream(session.getReplicaIndex());
    if (stream == null || !isOfThisEpoch(vote)) {
      return;
    }
    checkVoteMatchesLog(vote);
    if (!stream.hasVoted()) {
      // The replica may have dropped an early append, so the stream starts from this vote.
      stream.nextBlockIndex = 0;
      stream.isFirstAppendSent = false;
    }
    stream.state = MessageReader.toReplicaState(vote.stateRaw());
    stream.flushedBlockIndex = vote.flushedBlockIndex();
    stream.lastBlockIndex = vote.lastBlockIndex();
    session.recordVote(vote);
    progressNanos = nowNanos;
    stream.voteNanos = nowNanos;
    advanceFinalPosition();
  }

  private boolean isOfThisEpoch(VoteDecoder vote) {
    return vote.epoch() == epoch;
  }

  /** Every block whose vote can count is in the buffer, so its hash is always compared. */
  private void checkVoteMatchesLog(VoteDecoder vote) {
    long blockIndex = vote.flushedBlockIndex();
    BlockBuffer blocks = tail.getBlocks();
    if (blocks.contains(blockIndex)
        ? blocks.getBlock(blockIndex).getHashWord(0) != vote.hashPrefix()
        : blockIndex >= epochStartIndex && blockIndex > tail.getLastBlockIndex()) {
      throw new MalformedDataException(
          "its vote for block " + blockIndex + " does not match the log of epoch " + epoch);
    }
  }

  /** Inherited blocks become final only through the epoch-start block. */
  private boolean isCounted(Stream stream) {
    return stream.state == ReplicaState.SYNCED && stream.flushedBlockIndex >= epochStartIndex;
  }

  private void advanceFinalPosition() {
    long blockIndex = findQuorumBlockIndex();
    if (blockIndex > finalBlockIndex && tail.getBlocks().contains(blockIndex)) {
      finalBlockIndex = blockIndex;
      finalStep = tail.getBlocks().getBlock(blockIndex).getLastStep();
      log.advanceFinalPosition(history, finalBlockIndex, finalStep);
    }
  }

  /** Returns the third-highest counted vote. */
  private long findQuorumBlockIndex() {
    for (int index = 0; index < countedVotes.length; index++) {
      Stream stream = getCurrentStream(index);
      long blockIndex = stream != null && isCounted(stream) ? stream.flushedBlockIndex : 0;
      int rank = index;
      for (; rank > 0 && countedVotes[rank - 1] < blockIndex; rank--) {
        countedVotes[rank] = countedVotes[rank - 1];
      }
      countedVotes[rank] = blockIndex;
    }
    return countedVotes[Limits.QUORUM_SIZE - 1];
  }

  private @Nullable Stream getCurrentStream(int replicaIndex) {
    Stream stream = streams[replicaIndex];
    return stream != null && stream.connection == stream.session.getConnection() ? stream : null;
  }

  /** Joins new connections and sends what is due. Returns the count of messages. */
  int doWork(long nowNanos) {
    measureCatchUpRate(nowNanos);
    int messageCount = 0;
    for (int index = 0; index < streams.length; index++) {
      Stream stream = getCurrentStream(index);
      Connection connection = sessions[index].getConnection();
      if (stream == null && connection != null && sessions[index].sendHistory(history, writer)) {
        Stream created = createStream(sessions[index], connection);
        created.voteNanos = nowNanos;
        streams[index] = created;
        writer
            .beginJoin()
            .epoch(epoch)
            .restoreId(election.getRestoreId())
            .electionTimeoutNanos(settings.electionTimeoutNanos());
        writer.sendTo(connection);
        messageCount++;
      } else if (stream != null && stream.hasVoted()) {
        if (stream.flushedBlockIndex == tail.getLastBlockIndex()) {
          stream.voteNanos = nowNanos;
        }
        updateRejoin(stream);
        selectSource(stream);
        messageCount += sendAppend(stream, nowNanos);
      }
      messageCount += sendEarlyAppend(getCurrentStream(index), nowNanos);
    }
    return messageCount;
  }

  /**
   * A replica that did not grant this election becomes synced through a block that was not sent to
   * any replica before it joined: the quorum of that block shows that the epoch is still current.
   */
  private Stream createStream(ReplicaSession session, Connection connection) {
    boolean isGranter = election.isGranter(session);
    long syncBlockIndex =
        isGranter ? epochStartIndex : Math.max(epochStartIndex, tail.getLastBlockIndex() + 1);
    if (!isGranter && session.getState() != ReplicaState.SYNCED) {
      requiredBlockIndex = syncBlockIndex;
    }
    var stream = new Stream(session, connection, syncBlockIndex, !isGranter);
    stream.needsNewToken =
        !isGranter
            && session.getState() != ReplicaState.SYNCED
            && session.getFencingTokens().needsNewToken(session.isVerified(), fencingToken);
    if (election.hasGranted(session)) {
      long lastIndex = session.getLastBlockIndex();
      stream.flushedBlockIndex = lastIndex;
      stream.lastBlockIndex = lastIndex;
      stream.isEarlyAppendDue =
          history.findLastCommonBlock(epochStartIndex - 1, session.getHistory(), lastIndex)
              == lastIndex;
    }
    return stream;
  }

  /** Saves a round trip with a granter that has nothing to truncate. */
  private int sendEarlyAppend(@Nullable Stream stream, long nowNanos) {
    if (stream == null
        || !stream.isEarlyAppendDue
        || stream.hasVoted()
        || tail.getLastBlockIndex() < epochStartIndex) {
      return 0;
    }
    stream.isEarlyAppendDue = false;
    selectSource(stream);
    return hasSendableBlocks(stream) ? sendAppend(stream, nowNanos) : 0;
  }

  /**
   * A new token outdates the records of all replicas that are not synced, so it is issued only once
   * the sync block is final, when there are at most two.
   */
  private void updateRejoin(Stream stream) {
    fencingToken = Math.max(fencingToken, stream.session.getFencingTokens().highest());
    if (stream.announcedSyncIndex > 0 || finalBlockIndex < stream.syncBlockIndex) {
      return;
    }
    if (stream.needsNewToken) {
      stream.needsNewToken = false;
      fencingToken = FencingTokens.createNextToken(fencingToken, epoch);
      stream.requiredToken = fencingToken;
    }
    int holderCount = 0;
    for (int index = 0; index < streams.length; index++) {
      Stream other = getCurrentStream(index);
      holderCount +=
          other != null && isCounted(other) && hasToken(other, stream.requiredToken) ? 1 : 0;
    }
    if (stream.requiredToken == 0
        || (holderCount >= Limits.QUORUM_SIZE && hasToken(stream, stream.requiredToken))) {
      stream.announcedSyncIndex = stream.syncBlockIndex;
    }
  }

  /** A replica that has promised a later epoch may have granted it before it got the token. */
  private boolean hasToken(Stream stream, long token) {
    return stream.session.getPromisedEpoch() == epoch
        && stream.session.getFencingTokens().highest() >= token;
  }

  long getFencingToken() {
    return fencingToken;
  }

  /** Leaves a replica that is far behind the final position to its peers, with hysteresis. */
  private void selectSource(Stream stream) {
    BlockBuffer blocks = tail.getBlocks();
    long lagBytes =
        blocks.getBytesAfter(stream.flushedBlockIndex) - blocks.getBytesAfter(finalBlockIndex);
    if (stream.flushedBlockIndex + 1 < blocks.getFirstIndex()
        || lagBytes > 2L * settings.getMaxInFlightBytes()) {
      stream.nextBlockIndex = 0;
    } else if (stream.nextBlockIndex == 0 && lagBytes <= settings.getMaxInFlightBytes()) {
      stream.nextBlockIndex = stream.lastBlockIndex + 1;
    } else if (stream.nextBlockIndex > 0 && stream.nextBlockIndex <= stream.flushedBlockIndex) {
      // The replica went on fetching from a peer, and the skipped blocks may have been evicted.
      stream.nextBlockIndex = stream.lastBlockIndex + 1;
    }
  }

  private int sendAppend(Stream stream, long nowNanos) {
    boolean hasBlocks = hasSendableBlocks(stream);
    int catchUpRate = stream.nextBlockIndex == 0 ? catchUpBytesPerSecond : 0;
    if (!hasBlocks && !isEnding && !isNoticeDue(stream, catchUpRate, nowNanos)) {
      return 0;
    }
    writer
        .beginAppend()
        .finalBlockIndex(finalBlockIndex)
        .finalStep(finalStep)
        .syncBlockIndex(stream.announcedSyncIndex)
        .epoch(epoch)
        .catchUpBytesPerSecond(catchUpRate);
    if (hasBlocks) {
      stream.nextBlockIndex =
          writer.addBlocks(
              tail.getBlocks(),
              stream.nextBlockIndex,
              tail.getLastBlockIndex(),
              settings.getBatchBytes());
    }
    writer.sendTo(stream.connection);
    stream.sentNanos = nowNanos;
    stream.sentFinalBlockIndex = finalBlockIndex;
    stream.sentSyncIndex = stream.announcedSyncIndex;
    stream.sentCatchUpRate = catchUpRate;
    stream.isFirstAppendSent = true;
    return 1;
  }

  private boolean hasSendableBlocks(Stream stream) {
    BlockBuffer blocks = tail.getBlocks();
    return blocks.contains(stream.nextBlockIndex)
        && blocks.getBytesAfter(stream.flushedBlockIndex)
                - blocks.getBytesAfter(stream.nextBlockIndex - 1)
            < settings.getMaxInFlightBytes()
        && stream.connection.getQueuedBytes() < settings.getBatchBytes();
  }

  /** Under load the notices travel with the blocks, and cost no message of their own. */
  private boolean isNoticeDue(Stream stream, int catchUpRate, long nowNanos) {
    if (!stream.isFirstAppendSent) {
      return true;
    }
    return (stream.sentFinalBlockIndex != finalBlockIndex
            || stream.sentSyncIndex != stream.announcedSyncIndex
            || stream.sentCatchUpRate != catchUpRate)
        && nowNanos - stream.sentNanos >= NOTICE_DELAY_SEALS * settings.sealNanos()
        && stream.connection.getQueuedBytes() == 0;
  }

  /** Catch-up outpaces the live rate by a margin, and is unlimited while finality waits for it. */
  private void measureCatchUpRate(long nowNanos) {
    long elapsedNanos = nowNanos - rateNanos;
    if (elapsedNanos < settings.electionTimeoutNanos()) {
      return;
    }
    long position = tail.getBlocks().getEndPosition();
    long liveRate = TimeUnit.SECONDS.toNanos(position - ratePosition) / elapsedNanos;
    rateNanos = nowNanos;
    ratePosition = position;
    int streamedCount = 0;
    for (int index = 0; index < streams.length; index++) {
      Stream stream = getCurrentStream(index);
      if (stream != null
          && stream.nextBlockIndex > 0
          && isCounted(stream)
          && stream.session.isPresent(nowNanos)) {
        streamedCount++;
      }
    }
    long rate =
        streamedCount < Limits.QUORUM_SIZE
            ? Integer.MAX_VALUE
            : MIN_CATCH_UP_BYTES_PER_SECOND + 2 * liveRate;
    catchUpBytesPerSecond = (int) Math.min(rate, Integer.MAX_VALUE);
  }

  /** Sends the final position without the usual delay, because no later message will carry it. */
  void sendLastNotices(long nowNanos) {
    isEnding = true;
    for (int index = 0; index < streams.length; index++) {
      Stream stream = getCurrentStream(index);
      if (stream != null && stream.hasVoted()) {
        sendAppend(stream, nowNanos);
      }
    }
  }

  /** Returns whether a rejoining replica waits for a block that the log does not have yet. */
  boolean isBlockRequired() {
    return requiredBlockIndex > tail.getLastBlockIndex();
  }

  /**
   * Returns whether the replica has owed a vote for the progress timeout, as with a blocked flush.
   */
  public boolean isVoteOverdue(int replicaIndex, long nowNanos) {
    Stream stream = getCurrentStream(replicaIndex);
    return stream != null && nowNanos - stream.voteNanos > settings.getProgressTimeoutNanos();
  }

  /** Returns whether the replica has a counted vote for {@code blockIndex} or a later block. */
  public boolean hasVotedFor(int replicaIndex, long blockIndex) {
    Stream stream = getCurrentStream(replicaIndex);
    return stream != null && isCounted(stream) && stream.flushedBlockIndex >= blockIndex;
  }

  /** Returns whether a quorum has answered the join. */
  boolean isQuorumJoined() {
    int joinedCount = 0;
    for (int index = 0; index < streams.length; index++) {
      Stream stream = getCurrentStream(index);
      joinedCount += stream != null && stream.hasVoted() ? 1 : 0;
    }
    return joinedCount >= Limits.QUORUM_SIZE;
  }

  boolean hasNewConnection() {
    return election.hasNewConnection();
  }

  boolean isEpochStartFinal() {
    return finalBlockIndex >= epochStartIndex;
  }

  long getFinalBlockIndex() {
    return finalBlockIndex;
  }

  /** Returns the last block that need not stay in memory: peers can supply inherited blocks. */
  long getLastEvictableIndex() {
    return Math.max(finalBlockIndex, epochStartIndex - 1);
  }

  /** Returns the time of the last vote. */
  long getProgressNanos() {
    return progressNanos;
  }
}
