package dev.novara.replica.feed;

import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.Limits;
import dev.novara.protocol.block.LogPosition;
import dev.novara.replica.storage.ReplicaDirectory;
import dev.novara.replica.storage.log.BlockLog;
import dev.novara.replica.storage.log.LogDamageException;
import dev.novara.replica.storage.log.LogPrefix;
import dev.novara.replica.storage.snapshot.SnapshotWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.agrona.CloseHelper;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/**
 * Copies the book to memory at a block boundary, and passes the copy to a {@link
 * SnapshotWriteAgent}. The replicas take turns, so that a quorum never writes snapshots at the same
 * time. A snapshot by time or on request first closes the active segment, so that it covers that
 * segment.
 *
 * <p>No snapshot ends with a cancel on disconnect, because it would not tell a sequencer that its
 * next step must end the registration.
 */
final class SnapshotTaker implements AutoCloseable {
  private static final System.Logger LOGGER = System.getLogger(SnapshotTaker.class.getName());

  private final FeedSettings settings;
  private final ReplicaDirectory directory;
  private final Supplier<BookFollower> followerFactory;
  private final NanoClock clock;
  private final long offsetSteps;
  private final SnapshotWriteAgent writeAgent;
  private long dueStep;
  private long dueNanos;
  private long requiredBlockIndex;
  private boolean isAwaitingRoll;
  private volatile boolean isRequested;
  private volatile boolean isDueNow;
  private final AtomicReference<LogPosition> newestPosition =
      new AtomicReference<>(LogPosition.START);

  /** The block that the operator's request must reach even if no step follows a cancel, or 0. */
  private final AtomicLong requestedBlockIndex = new AtomicLong();

  /** Replays the log through {@link #scratchBlockIndex}, which the applier's book has passed. */
  private @Nullable BookFollower scratchFollower;

  private long scratchBlockIndex;
  private boolean isScratchRestored;

  /** The last cancel on disconnect that has deferred a snapshot. */
  private long cancelStep;

  private long cancelNanos;

  SnapshotTaker(
      FeedSettings settings,
      int replicaIndex,
      ReplicaDirectory directory,
      Supplier<BookFollower> followerFactory,
      NanoClock clock) {
    this.settings = settings;
    this.directory = directory;
    this.followerFactory = followerFactory;
    this.clock = clock;
    writeAgent = new SnapshotWriteAgent(settings.snapshotChunkIntervalNanos(), clock);
    offsetSteps = settings.snapshotIntervalSteps() / Limits.REPLICA_COUNT * replicaIndex;
    long offsetNanos = settings.snapshotIntervalNanos() / Limits.REPLICA_COUNT * replicaIndex;
    dueNanos = clock.nanoTime() + settings.snapshotIntervalNanos() - offsetNanos;
  }

  /** Asks for a snapshot of at least the blocks that are final now. Any thread may call it. */
  void requestSnapshot() {
    isRequested = true;
  }

  /** See {@link SnapshotSource#requestImmediateSnapshot}. Any thread may call it. */
  void requestImmediateSnapshot() {
    isDueNow = true;
  }

  /** See {@link Applier#requestSnapshotThrough}. Any thread may call it. */
  void requestSnapshotThrough(long blockIndex) {
    requestedBlockIndex.set(blockIndex);
    requestSnapshot();
  }

  /** Returns the position of the newest durable snapshot. Any thread may call it. */
  LogPosition getNewestPosition() {
    return Objects.requireNonNull(newestPosition.get());
  }

  /**
   * Reads the newest snapshot, and no longer counts it if it is damaged. Any thread may call it.
   */
  void verifyNewestSnapshot() {
    LogPosition expected = getNewestPosition();
    LogPosition intact = directory.getSnapshots().findNewestPrefix().position();
    if (intact.blockIndex() < expected.blockIndex()) {
      newestPosition.compareAndSet(expected, intact);
    }
  }

  SnapshotWriteAgent getWriteAgent() {
    return writeAgent;
  }

  /** Discards the snapshot in progress, and returns true once none can become durable. */
  boolean tryCancelSnapshot() {
    closeScratchFollower();
    writeAgent.cancelSnapshot();
    return writeAgent.isIdle();
  }

  /** {@link #tryCancelSnapshot} must have returned true. */
  void onRestore(LogPosition position) {
    newestPosition.set(position);
    scheduleAfter(position.lastStep());
  }

  /** Does one bounded part of the work. {@code follower} must be at the end of a block. */
  int doWork(BookFollower follower) {
    try {
      if (!writeAgent.isIdle()) {
        return 0;
      }
      long damagedIndex = directory.pollDamagedSnapshotIndex();
      if (damagedIndex > 0 && damagedIndex == getNewestPosition().blockIndex()) {
        newestPosition.set(LogPosition.START);
        isDueNow = true;
      }
      if (scratchFollower != null) {
        if (follower.isAtDisconnectCancel()) {
          return continueReplay(scratchFollower);
        }
        closeScratchFollower();
      }
      if (follower.getBlockLastStep() < dueStep && !isDueNow && !isDueAfterRoll(follower)) {
        return 0;
      }
      if (follower.isAtDisconnectCancel()) {
        return startReplayIfStalled(follower.getPosition());
      }
      return beginSnapshot(follower);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  public void close() {
    closeScratchFollower();
    writeAgent.close();
  }

  private int beginSnapshot(BookFollower source) throws IOException {
    LogPosition writerPosition = source.getPosition();
    EpochHistory history = directory.getLog().getEpochHistory();
    if (history.getEpochOfBlock(writerPosition.blockIndex()) != writerPosition.epoch()) {
      // Damage cut the log back to before this epoch, and the repair is not complete.
      return 0;
    }
    isAwaitingRoll &=
        writerPosition.blockIndex()
            < Math.min(requiredBlockIndex, directory.getLog().getFinalBlockIndex());
    scheduleAfter(writerPosition.lastStep());
    isDueNow = false;
    if (writerPosition.blockIndex() == getNewestPosition().blockIndex()) {
      return 0;
    }
    SnapshotWriter writer =
        directory.getSnapshots().beginSnapshot(new LogPrefix(writerPosition, history));
    writeAgent.submitSnapshot(
        source.getBook().beginSnapshot(writer),
        writer,
        () -> recordDurableSnapshot(writerPosition));
    return 1;
  }

  /** Runs on the thread of {@link #writeAgent}. */
  private void recordDurableSnapshot(LogPosition position) {
    newestPosition.set(position);
    isDueNow = false;
  }

  /** A running sequencer logs the next step at once, which saves the memory of a scratch book. */
  private int startReplayIfStalled(LogPosition cancelPosition) {
    if (cancelPosition.lastStep() != cancelStep) {
      cancelStep = cancelPosition.lastStep();
      cancelNanos = clock.nanoTime();
    }
    long blockIndex = requestedBlockIndex.get();
    if (clock.nanoTime() - cancelNanos < settings.heartbeatIntervalNanos()
        || blockIndex <= getNewestPosition().blockIndex()
        || blockIndex >= cancelPosition.blockIndex()
        || !requestedBlockIndex.compareAndSet(blockIndex, 0)) {
      return 0;
    }
    scratchBlockIndex = blockIndex;
    scratchFollower = followerFactory.get();
    isScratchRestored = false;
    return 1;
  }

  private int continueReplay(BookFollower scratch) throws IOException {
    try {
      if (!isScratchRestored) {
        isScratchRestored = true;
        return scratch.restoreBook(Long.MAX_VALUE)
            ? 1
            : abortReplay("no intact snapshot reaches the log's first block");
      }
      if (scratch.getPosition().blockIndex() < scratchBlockIndex) {
        if (!scratch.readBlock()) {
          return abortReplay("the log lacks the block after " + scratch.getPosition());
        }
        scratch.skipBlock();
        return 1;
      }
    } catch (LogDamageException exception) {
      return abortReplay(String.valueOf(exception.getMessage()));
    }
    if (!scratch.isAtDisconnectCancel()) {
      beginSnapshot(scratch);
    }
    closeScratchFollower();
    return 1;
  }

  private int abortReplay(String reason) {
    LOGGER.log(
        Level.WARNING,
        "skipped a snapshot before the cancel on disconnect at step " + cancelStep + ": " + reason);
    closeScratchFollower();
    return 1;
  }

  private void closeScratchFollower() {
    CloseHelper.close(scratchFollower);
    scratchFollower = null;
  }

  private boolean isDueAfterRoll(BookFollower follower) {
    BlockLog log = directory.getLog();
    long overdueNanos = clock.nanoTime() - dueNanos;
    if (isRequested || overdueNanos >= 0) {
      // Whole intervals keep the replicas' turns apart.
      long intervalNanos = settings.snapshotIntervalNanos();
      dueNanos += overdueNanos < 0 ? 0 : (overdueNanos / intervalNanos + 1) * intervalNanos;
      boolean hasNewSteps = follower.getBlockLastStep() > getNewestPosition().lastStep();
      if (isRequested || hasNewSteps) {
        isRequested = false;
        isAwaitingRoll = true;
        requiredBlockIndex = log.getFinalBlockIndex();
        log.requestRoll();
      }
    }
    if (!isAwaitingRoll || log.isRollRequested()) {
      return false;
    }
    long boundary =
        Math.max(requiredBlockIndex, log.findSegmentBoundary(log.getFlushedBlockIndex()));
    return follower.getPosition().blockIndex() >= Math.min(boundary, log.getFinalBlockIndex());
  }

  private void scheduleAfter(long step) {
    long intervalSteps = settings.snapshotIntervalSteps();
    dueStep = step + intervalSteps - Math.floorMod(step + offsetSteps, intervalSteps);
  }
}
