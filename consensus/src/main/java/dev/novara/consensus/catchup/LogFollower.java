package dev.novara.consensus.catchup;

import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.EventLog;
import dev.novara.consensus.codec.FetchMode;
import dev.novara.consensus.log.LogTail;
import dev.novara.consensus.log.SequencerLog;
import dev.novara.consensus.messages.LogSummary;
import dev.novara.consensus.messages.MessageWriter;
import dev.novara.consensus.session.ReplicaSession;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.Limits;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.net.Network.Connection;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Extends a sequencer's log from the replicas: with final blocks on a standby, and with the adopted
 * log after an election. It rebuilds the log and the book if they hold revoked steps.
 */
public final class LogFollower implements LogFetcher.Listener {
  private static final int MAX_SNAPSHOT_LAG_SHIFT = 20;

  private final ConsensusSettings settings;
  private final ReplicaSession[] sessions;
  private final SequencerLog log;
  private final LogTail tail;
  private final EventLog eventLog;
  private final LogFetcher fetcher;

  /** Is null on a standby. */
  private @Nullable LogSummary adopted;

  /** Whether a candidate fetches blocks that are not known to be final. */
  private boolean isFetchingAhead;

  /** No later step is appended. */
  private long lastStep = Long.MAX_VALUE;

  /** By replica, the last block that it has answered a request for without supplying it. */
  private final long[] refusedBlockIndexes = new long[Limits.REPLICA_COUNT];

  /** The rebuilds of the book, also from nothing, since the log was last current. */
  private int snapshotCount;

  /** Whether the next request is the first one for an empty book. */
  private boolean isRebuildDue = true;

  /** Until then, a standby that rebuilds its book moves to a replica with a newer snapshot. */
  private long sourceChoiceEndNanos;

  private int sourceIndex;
  private long nextRequestNanos;
  private long progressNanos;
  private long sourceCheckNanos;
  private long responseDueNanos;
  private long expectedFinalIndex;

  // The time of the last check of the lag, and the final step and the lag at that time.
  private long lagCheckNanos;
  private long checkedFinalStep;
  private long checkedLagSteps;

  public LogFollower(
      ConsensusSettings settings,
      ReplicaSession[] sessions,
      int firstSourceIndex,
      SequencerLog log,
      MessageWriter writer,
      EventLog eventLog,
      long nowNanos) {
    this.settings = settings;
    this.sessions = sessions;
    this.log = log;
    this.eventLog = eventLog;
    tail = log.getTail();
    fetcher = new LogFetcher(settings, writer, this);
    sourceIndex = firstSourceIndex;
    nextRequestNanos = nowNanos;
    sourceCheckNanos = nowNanos;
    lagCheckNanos = nowNanos;
    sourceChoiceEndNanos = nowNanos;
  }

  public LogFetcher getFetcher() {
    return fetcher;
  }

  /** Follows {@code adoptedLog} from now on, or the final log if it is null. */
  public void setTarget(@Nullable LogSummary adoptedLog, long nowNanos) {
    adopted = adoptedLog;
    Arrays.fill(refusedBlockIndexes, 0);
    lastStep = Long.MAX_VALUE;
    isFetchingAhead = false;
    fetcher.cancel();
    nextRequestNanos = nowNanos;
    progressNanos = nowNanos;
    if (adoptedLog != null) {
      discardAfter(
          tail.findLastCommonBlock(adoptedLog.history(), adoptedLog.lastBlockIndex()),
          adoptedLog.history(),
          adoptedLog.lastStep());
    }
  }

  /** Ends the current target with the block whose last step is {@code step}. */
  public void setLastStep(long step) {
    lastStep = step;
  }

  /**
   * Also fetches the unfinalized blocks of the log's last epoch, so that the book applies them
   * during the election. The winner adopts them, because its own log takes part in the adoption.
   */
  public void startFetchingAhead(long nowNanos) {
    if (tail.getLastBlockIndex() > 0 && !fetcher.isReceivingSnapshot()) {
      setTarget(null, nowNanos);
      isFetchingAhead = true;
    }
  }

  /**
   * Returns whether a replica has more blocks of this log's last epoch than both this log and
   * {@code granted}, and if so fetches ahead from it. It need not have granted, so the steps that a
   * partitioned sequencer sent to a minority are adopted too.
   */
  public boolean fetchLongerTail(LogSummary granted, long nowNanos) {
    int lastEpoch = tail.getHistory().getLastEpoch();
    if (!isFetchingAhead || granted.history().getLastEpoch() != lastEpoch) {
      return false;
    }
    int bestIndex = -1;
    long bestBlockIndex = Math.max(granted.lastBlockIndex(), tail.getLastBlockIndex());
    for (ReplicaSession session : sessions) {
      if (session.isPresent(nowNanos)
          && canSupply(session)
          && session.getHistory().getLastEpoch() == lastEpoch
          && session.getLastBlockIndex() > bestBlockIndex) {
        bestIndex = session.getReplicaIndex();
        bestBlockIndex = session.getLastBlockIndex();
      }
    }
    if (bestIndex >= 0 && bestIndex != sourceIndex) {
      fetcher.cancel();
      sourceIndex = bestIndex;
      nextRequestNanos = nowNanos;
    }
    return bestIndex >= 0;
  }

  public ReplicaSession getSource() {
    return sessions[sourceIndex];
  }

  /** Sends the next request to this replica, if it can supply the next block. */
  public void preferSource(int replicaIndex) {
    sourceIndex = replicaIndex;
  }

  /** Returns whether several requests in a row have brought nothing. */
  public boolean isStalled(long nowNanos) {
    if (fetcher.isReceivingSnapshot()) {
      progressNanos = fetcher.getRequestNanos();
    }
    return nowNanos - progressNanos
        > settings.getProgressTimeoutNanos() + fetcher.getTimeoutNanos();
  }

  /**
   * Returns whether all replicas are connected, and each that stores the next block has refused it.
   */
  public boolean isNextBlockLost() {
    for (ReplicaSession session : sessions) {
      if (session.getConnection() == null
          || (canSupply(session)
              && refusedBlockIndexes[session.getReplicaIndex()] != tail.getLastBlockIndex() + 1)) {
        return false;
      }
    }
    return true;
  }

  public void doWork(long nowNanos) {
    if (adopted == null) {
      long commonIndex = tail.findLastCommonBlock(log.getFinalHistory(), log.getFinalBlockIndex());
      if (commonIndex < log.getFinalBlockIndex()) {
        discardAfter(commonIndex, log.getFinalHistory(), log.getFinalStep());
      }
    }
    if (adopted == null && nowNanos - sourceChoiceEndNanos < 0) {
      selectNewestSnapshot(nowNanos);
    }
    if (fetcher.getSource() != null && !isSourceUseful(nowNanos)) {
      fetcher.cancel();
      sourceIndex = (sourceIndex + 1) % sessions.length;
    }
    // A response can be a snapshot, and the heap has no space for two of the largest.
    if (log.isLoadingSnapshot() || log.getUnofferedBytes() >= settings.tailBytes() / 4) {
      progressNanos = nowNanos;
    } else if (fetcher.getSource() == null && nowNanos - nextRequestNanos >= 0) {
      requestBlocks(nowNanos);
    }
  }

  /** The book cannot undo committed steps, so it starts again from a snapshot or from nothing. */
  private void discardAfter(long blockIndex, EpochHistory targetHistory, long targetStep) {
    if (blockIndex < tail.getLastBlockIndex()) {
      eventLog.log(
          "rebuilding the book, because blocks %d to %d were not adopted",
          blockIndex + 1, tail.getLastBlockIndex());
      fetcher.cancel();
      long lastKeptStep = Math.min(targetStep, tail.getHistory().findLastCommonStep(targetHistory));
      log.restartAfter(BookSnapshot.INITIAL);
      log.revokeStepsAfter(lastKeptStep);
      isRebuildDue = true;
    }
  }

  /**
   * The replicas take their snapshots in turns, and a deep book replays the difference slowly. The
   * first request does not wait for all connections, so the choice is corrected afterwards.
   */
  private void selectNewestSnapshot(long nowNanos) {
    for (ReplicaSession session : sessions) {
      long expectedStep = Math.max(tail.getLastStep(), getSource().getSnapshotStep());
      if (session.getSnapshotStep() - expectedStep > settings.getSnapshotCostSteps()
          && session.isPresent(nowNanos)
          && canSupply(session)) {
        fetcher.cancel();
        sourceIndex = session.getReplicaIndex();
      }
    }
  }

  private boolean isSourceUseful(long nowNanos) {
    ReplicaSession source = sessions[sourceIndex];
    // Each chunk of a snapshot has its own timeout, which grows with the pauses of this process.
    if (source.getConnection() != fetcher.getSource()
        || (!source.isPresent(nowNanos) && !fetcher.isReceivingSnapshot())
        || !source.isMember()) {
      return false;
    }
    if (adopted != null || fetcher.isReceivingSnapshot()) {
      return !fetcher.checkTimeout(nowNanos);
    }
    if (source.getFinalBlockIndex() <= tail.getLastBlockIndex()) {
      responseDueNanos = nowNanos;
    } else if (nowNanos - responseDueNanos > settings.getSourceTimeoutNanos()
        && fetcher.checkTimeout(nowNanos)) {
      // The source reports its final block from memory, also while its reads block.
      return false;
    }
    if (source.isReceivingFrame()) {
      sourceCheckNanos = nowNanos;
    }
    if (nowNanos - sourceCheckNanos < 2 * settings.getStatusIntervalNanos()) {
      return true;
    }
    // By now the source must have reported what was final at the previous check.
    boolean isCurrent =
        Math.max(source.getFinalBlockIndex(), tail.getLastBlockIndex()) >= expectedFinalIndex;
    sourceCheckNanos = nowNanos;
    expectedFinalIndex = log.getFinalBlockIndex();
    return isCurrent;
  }

  private void requestBlocks(long nowNanos) {
    for (int count = 0; count < sessions.length; count++) {
      int index = (sourceIndex + count) % sessions.length;
      Connection connection = sessions[index].getConnection();
      if (connection != null && sessions[index].isPresent(nowNanos) && canSupply(sessions[index])) {
        sourceIndex = index;
        responseDueNanos = nowNanos;
        if (isRebuildDue) {
          isRebuildDue = false;
          sourceChoiceEndNanos = nowNanos + settings.getProgressTimeoutNanos();
        }
        long lagSteps =
            (adopted == null ? log.getFinalStep() : adopted.lastStep()) - tail.getLastStep();
        fetcher.requestBlocks(
            connection,
            tail.getLastBlockIndex() + 1,
            adopted == null && !isFetchingAhead ? FetchMode.FINAL : FetchMode.STORED,
            checkSnapshotPreferred(lagSteps),
            nowNanos);
        return;
      }
    }
  }

  /**
   * The first snapshot can be old, and a replica then takes a new one. Each further one needs twice
   * the lag, so that a standby does not load them in a row while the log grows fast.
   */
  private boolean checkSnapshotPreferred(long lagSteps) {
    if (tail.getLastBlockIndex() == 0) {
      snapshotCount = 1;
      return true;
    }
    if (lagSteps <= settings.getMaxStandbyLagSteps()) {
      snapshotCount = 0;
    }
    int shift = Math.min(snapshotCount - 1, MAX_SNAPSHOT_LAG_SHIFT);
    return lagSteps
        > (snapshotCount == 0
            ? settings.getMaxReplaySteps()
            : settings.getSnapshotCostSteps() << shift);
  }

  private boolean canSupply(ReplicaSession session) {
    long lastIndex = tail.getLastBlockIndex();
    if (!session.isMember()) {
      return false;
    }
    if (adopted != null) {
      return adopted.findLastCommonBlock(session.getHistory(), session.getLastBlockIndex())
          > lastIndex;
    }
    return session.getFinalEpoch() == log.getFinalHistory().getLastEpoch()
        && Math.max(session.getFinalBlockIndex(), lastIndex) >= expectedFinalIndex;
  }

  @Override
  public boolean onFetchedBlock(BlockHeader block, long nowNanos) {
    if ((adopted != null && !adopted.contains(block.getBlockIndex(), block.getEpoch()))
        || (isFetchingAhead && block.isEpochStart() && !isFinal(block))
        || !tail.isFollowedBy(block)
        || isBeyondLastStep(block)
        || !log.appendUnapplied(block, nowNanos)) {
      return false;
    }
    if (adopted == null && !isFetchingAhead) {
      log.advanceFinalPosition(tail.getHistory(), tail.getLastBlockIndex(), tail.getLastStep());
    }
    return true;
  }

  private boolean isBeyondLastStep(BlockHeader block) {
    if (tail.getLastStep() < lastStep && block.getLastStep() > lastStep) {
      throw new NovaraException(
          "--keep-through-step is %d, but steps %d to %d are one block, which became final as a whole or not at all: choose %d or %d"
              .formatted(
                  lastStep,
                  block.getFirstStep(),
                  block.getLastStep(),
                  tail.getLastStep(),
                  block.getLastStep()));
    }
    return tail.getLastStep() >= lastStep;
  }

  private boolean isFinal(BlockHeader block) {
    return block.getBlockIndex() <= log.getFinalBlockIndex()
        && log.getFinalHistory().getEpochOfBlock(block.getBlockIndex()) == block.getEpoch();
  }

  @Override
  public boolean onSnapshotOffered(long blockIndex, boolean isLogComplete, long finalBlockIndex) {
    return true;
  }

  @Override
  public boolean onFetchedSnapshot(BookSnapshot snapshot) {
    long blockIndex = snapshot.position().blockIndex();
    if (blockIndex <= tail.getLastBlockIndex()
        || (adopted != null && !adopted.contains(blockIndex, snapshot.position().epoch()))) {
      return false;
    }
    eventLog.log(
        "loading the snapshot at step %d from replica %d",
        snapshot.position().lastStep(), sourceIndex);
    snapshotCount++;
    log.restartAfter(snapshot);
    return true;
  }

  @Override
  public void onFetchEnded(int byteCount, long nowNanos) {
    if (byteCount > 0) {
      progressNanos = nowNanos;
      refusedBlockIndexes[sourceIndex] = 0;
      if (checkLagGrowth(nowNanos) || getSource().isFrameSlow(nowNanos)) {
        sourceIndex = (sourceIndex + 1) % sessions.length;
      }
    } else {
      refusedBlockIndexes[sourceIndex] = tail.getLastBlockIndex() + 1;
      sourceIndex = (sourceIndex + 1) % sessions.length;
      nextRequestNanos = nowNanos + settings.getHeartbeatIntervalNanos() / 4;
    }
  }

  /**
   * Returns whether a standby lacks what was final at the last check, and is now further behind. On
   * a saturated link, the source's own status is too late to show that.
   */
  private boolean checkLagGrowth(long nowNanos) {
    if (adopted != null
        || isFetchingAhead
        || nowNanos - lagCheckNanos < 2 * settings.getStatusIntervalNanos()) {
      return false;
    }
    long lagSteps = log.getFinalStep() - tail.getLastStep();
    boolean hasGrown = tail.getLastStep() < checkedFinalStep && lagSteps > checkedLagSteps;
    lagCheckNanos = nowNanos;
    checkedFinalStep = log.getFinalStep();
    checkedLagSteps = lagSteps;
    return hasGrown;
  }
}
