package dev.novara.replica;

import dev.novara.consensus.catchup.BookSnapshot;
import dev.novara.consensus.log.LogEnd;
import dev.novara.consensus.log.LogTail;
import dev.novara.consensus.messages.ApplierReport;
import dev.novara.consensus.voter.VoterStorage;
import dev.novara.platform.thread.WakeUpSignal;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.block.LogPosition;
import dev.novara.replica.storage.ReplicaDirectory;
import dev.novara.replica.storage.log.BlockLog;
import dev.novara.replica.storage.log.LogPrefix;
import dev.novara.replica.storage.snapshot.SnapshotWriter;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The network thread's view of the replica directory. It changes only in {@link #refresh} and by
 * that thread's own calls, so the voter never sees a half-finished task.
 */
final class DiskVoterStorage implements VoterStorage {
  private final ReplicaDirectory directory;
  private final BlockLog log;
  private final LogTail tail;
  private final FlushAgent flushAgent;
  private final WakeUpSignal flushSignal;
  private final LogRewriteLock rewriteLock;

  private LogPosition flushedPosition = LogPosition.START;
  private long submittedBlockIndex;
  private int storedPromise;
  private long storedRestoreId;
  private boolean isMarkedEmpty;
  private LogEnd formerEnd = LogEnd.UNKNOWN;
  private boolean isBusy;
  private boolean isRewritingLog;
  private long maxCopiedSteps = Long.MAX_VALUE;
  private ApplierReport applierReport = ApplierReport.NONE;

  DiskVoterStorage(
      ReplicaDirectory directory,
      int tailBytes,
      FlushAgent flushAgent,
      WakeUpSignal flushSignal,
      LogRewriteLock rewriteLock) {
    this.directory = directory;
    this.flushAgent = flushAgent;
    this.flushSignal = flushSignal;
    this.rewriteLock = rewriteLock;
    log = directory.getLog();
    tail = new LogTail(tailBytes);
    loadMetadata();
    loadTail();
  }

  /** Takes in the flush thread's progress. Returns false if it has discarded damaged blocks. */
  boolean refresh() {
    if (flushAgent.isDamageReported()) {
      loadMetadata();
      loadTail();
      flushAgent.acknowledgeDamage();
      return false;
    }
    if (isBusy && !flushAgent.hasTask()) {
      loadMetadata();
      if (isRewritingLog) {
        loadTail();
      }
    }
    LogPosition position = log.getFlushedPosition();
    if (!isRewritingLog && position.blockIndex() > flushedPosition.blockIndex()) {
      flushedPosition = position;
    }
    return true;
  }

  private void loadMetadata() {
    isBusy = false;
    storedPromise = directory.getMetadata().getPromisedEpoch();
    storedRestoreId = directory.getMetadata().getRestoreId();
    isMarkedEmpty = directory.getMetadata().isEmpty();
    formerEnd = directory.getMetadata().getFormerEnd();
  }

  private void loadTail() {
    isRewritingLog = false;
    flushedPosition = log.getFlushedPosition();
    submittedBlockIndex = flushedPosition.blockIndex();
    flushAgent.setAppendedBlockIndex(submittedBlockIndex);
    tail.restartAfter(flushedPosition, log.getEpochHistory());
  }

  /** Copies as many blocks of the tail as fit into the next flush group. */
  void submitBlocks() {
    long previousIndex = submittedBlockIndex;
    while (submittedBlockIndex < tail.getLastBlockIndex()
        && submitBlock(tail.getBlocks().getBlock(submittedBlockIndex + 1))) {
      submittedBlockIndex++;
    }
    if (submittedBlockIndex != previousIndex) {
      flushAgent.onBlocksQueued();
      flushAgent.setAppendedBlockIndex(submittedBlockIndex);
      flushSignal.signal();
    }
  }

  void onVotesSent() {
    flushAgent.onVotesSent();
  }

  private boolean submitBlock(BlockHeader block) {
    try {
      return log.append(block.getBuffer(), block.getOffset(), block.getLength());
    } catch (MalformedDataException exception) {
      if (isRewritingLog || flushAgent.isDiscarding()) {
        // The log has a new end, from which a later refresh reloads the tail.
        return false;
      }
      throw new IllegalStateException(
          "block %d was damaged in memory: %s"
              .formatted(submittedBlockIndex + 1, exception.getMessage()),
          exception);
    }
  }

  @Override
  public LogTail getTail() {
    return tail;
  }

  @Override
  public boolean append(BlockHeader block) {
    return tail.append(block, flushedPosition.blockIndex(), 0);
  }

  @Override
  public LogPosition getFlushedPosition() {
    return flushedPosition;
  }

  @Override
  public boolean hasSnapshotOutside(EpochHistory history) {
    return isOutside(directory.getRecoveredSnapshot(), history)
        || isOutside(directory.getSnapshots().getNewestWrittenPrefix(), history);
  }

  private static boolean isOutside(LogPrefix snapshot, EpochHistory history) {
    long blockIndex = snapshot.position().blockIndex();
    return snapshot.history().findLastCommonBlock(blockIndex, history, Long.MAX_VALUE) < blockIndex;
  }

  void setApplierReport(ApplierReport report) {
    applierReport = report;
  }

  @Override
  public ApplierReport getApplierReport() {
    return applierReport;
  }

  @Override
  public long getSnapshotStep() {
    return Math.max(
        directory.getRecoveredSnapshot().position().lastStep(),
        directory.getSnapshots().getNewestWrittenPrefix().position().lastStep());
  }

  @Override
  public int getStoredPromise() {
    return storedPromise;
  }

  @Override
  public long getStoredRestoreId() {
    return storedRestoreId;
  }

  @Override
  public boolean isMarkedEmpty() {
    return isMarkedEmpty;
  }

  @Override
  public LogEnd getFormerEnd() {
    return formerEnd;
  }

  @Override
  public long getFinalBlockIndex() {
    return Math.max(log.getStoredFinalBlockIndex(), log.getFirstBlockIndex() - 1);
  }

  @Override
  public void advanceFinalBlockIndex(long blockIndex) {
    log.advanceFinalBlockIndex(Math.min(blockIndex, flushedPosition.blockIndex()));
  }

  @Override
  public boolean isBusy() {
    return isBusy;
  }

  @Override
  public boolean isDiskFull() {
    return flushAgent.isDiskFull();
  }

  @Override
  public void beginPromise(int epoch, long restoreId) {
    beginTask(
        () -> {
          directory.getMetadata().storePromise(epoch, restoreId);
          return true;
        });
  }

  @Override
  public void beginEmptyMark(boolean isEmpty) {
    beginTask(
        () -> {
          directory.getMetadata().storeEmptyFlag(isEmpty);
          return true;
        });
  }

  @Override
  public long getDamagedBlockIndex() {
    return directory.getDamagedBlockIndex();
  }

  @Override
  public void permitRepair(long lostBlockIndex, long sendNanos) {
    if (lostBlockIndex == 0) {
      flushAgent.requestRepair(sendNanos);
    } else {
      directory.abandonBlock(lostBlockIndex);
    }
    flushSignal.signal();
  }

  @Override
  public void beginTruncation(long lastBlockIndex) {
    beginRewrite(() -> rewriteLock.tryRewrite(() -> log.truncate(lastBlockIndex)));
  }

  @Override
  public void beginSnapshotInstall(BookSnapshot snapshot) {
    beginRewrite(new SnapshotInstall(snapshot, directory::restartLogAfter));
  }

  /** Call it before the network thread runs. */
  void setMaxCopiedSteps(long stepCount) {
    maxCopiedSteps = stepCount;
  }

  @Override
  public long getMaxCopiedSteps() {
    return maxCopiedSteps;
  }

  @Override
  public void beginSnapshotStart(BookSnapshot snapshot) {
    beginRewrite(new SnapshotInstall(snapshot, directory::startLogAtSnapshot));
  }

  @Override
  public long getSkippedBlockIndex() {
    return directory.getBackfillBlockIndex();
  }

  private void beginRewrite(FlushAgent.Task task) {
    isRewritingLog = true;
    flushAgent.setAppendedBlockIndex(0);
    beginTask(task);
  }

  private void beginTask(FlushAgent.Task task) {
    if (isBusy) {
      throw new IllegalStateException("a storage task is still running");
    }
    isBusy = true;
    flushAgent.submitTask(task);
    flushSignal.signal();
  }

  /** Stores the snapshot before it replaces the log, so a crash in between loses nothing. */
  private final class SnapshotInstall implements FlushAgent.Task {
    private final BookSnapshot snapshot;
    private final LogPrefix prefix;
    private final Consumer<LogPrefix> logRestart;
    private @Nullable SnapshotWriter writer;
    private boolean isStored;

    SnapshotInstall(BookSnapshot snapshot, Consumer<LogPrefix> logRestart) {
      this.snapshot = snapshot;
      this.logRestart = logRestart;
      prefix = new LogPrefix(snapshot.position(), snapshot.history());
    }

    @Override
    public boolean runPart() {
      if (writer == null) {
        writer = directory.getSnapshots().beginCopy(prefix, snapshot.chunks());
      }
      if (!isStored && writer.writeNextChunk()) {
        isStored = true;
        writer.close();
      }
      return isStored && rewriteLock.tryRewrite(() -> logRestart.accept(prefix));
    }
  }
}
