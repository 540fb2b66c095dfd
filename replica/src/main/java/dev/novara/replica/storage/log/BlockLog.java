package dev.novara.replica.storage.log;

import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.Incarnations;
import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.block.BlockValidator;
import dev.novara.protocol.block.ChainCursor;
import dev.novara.protocol.block.LogPosition;
import dev.novara.replica.storage.StorageSettings;
import dev.novara.replica.storage.disk.Disk;
import dev.novara.replica.storage.disk.DiskFailureException;
import dev.novara.replica.storage.disk.DiskFullException;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/**
 * The durable chain of blocks. One thread may {@link #append}, which does no I/O, while another one
 * flushes. Any thread may call the getters and {@link #newReader}.
 *
 * <p>A method that throws {@link DiskFullException} may be repeated. After a {@link
 * DiskFailureException}, every later write throws it again.
 */
public final class BlockLog {
  private final Disk disk;
  private final LogView view;
  private final GroupCache cache;
  private final SegmentMaintenance maintenance;
  private final boolean hasReserve;
  private final BlockValidator validator = new BlockValidator();

  // Guarded by appendLock, which is never held during I/O.
  private final Object appendLock = new Object();
  private final ChainCursor appendedCursor = new ChainCursor();
  private FlushGroup openGroup;
  private boolean isAppendSuspended;
  private volatile EpochHistory history;

  // Guarded by flushLock. The sealed group awaits its write if sealedEnd is not null.
  private final Object flushLock = new Object();
  private final SegmentWriter writer;
  private FlushGroup sealedGroup;
  private LogPrefix sealedStart;
  private @Nullable LogPrefix sealedEnd;
  private @Nullable DiskFailureException failure;
  private boolean isDiscardUnreported;

  private volatile boolean isRollRequested;

  /** The highest argument of {@link #loadFinalBlockIndex}, as far as the log still reaches it. */
  private volatile long loadedFinalBlockIndex;

  /** Continues after the recovered prefix in a new segment, which the first flush writes. */
  public BlockLog(Disk disk, LogRecovery recovery, StorageSettings settings, NanoClock clock) {
    this.disk = disk;
    SegmentChain chain = recovery.chain();
    view = new LogView(new LogState(chain.segments(), recovery.end().position(), Long.MAX_VALUE));
    cache = new GroupCache(disk, settings.cacheBytes());
    var compactor = new SegmentCompactor(disk, view, cache, settings.maxGroupBytes());
    maintenance = new SegmentMaintenance(disk, clock, view, chain.lastSequence(), compactor);
    int gapBytes = settings.getWriteGapBytes();
    hasReserve = gapBytes > 0;
    SegmentReserve reserve =
        hasReserve ? new SegmentReserve(disk, settings.maxGroupBytes(), gapBytes) : null;
    writer = new SegmentWriter(view, cache, maintenance, clock, settings.segmentBytes(), reserve);
    openGroup = new FlushGroup(disk, settings.maxGroupBytes(), gapBytes);
    sealedGroup = new FlushGroup(disk, settings.maxGroupBytes(), gapBytes);
    history = recovery.end().history();
    sealedStart = recovery.end();
    chain.unusedSequences().forEach(maintenance::scheduleDeletion);
    chain.supersededSequences().forEach(maintenance::scheduleArchival);
    long previousSequence = 0;
    if (recovery.intactCount() > 0) {
      Segment last = chain.segments().get(recovery.intactCount() - 1);
      previousSequence = last.sequence();
      // A killed process may have left its last group readable but not durable.
      try (Disk.File file = disk.open(last.getFileName(), Disk.Mode.WRITE)) {
        file.flush();
      }
    }
    scheduleRestart(recovery.end(), previousSequence, true);
    LogView.Damage damage = recovery.skippedDamage();
    if (damage != null) {
      view.reportDamage(damage, damage.blockIndex());
    }
  }

  /**
   * Validates one block and copies it into the next flush group. Returns false if the group is full
   * or a truncation is in progress: flush, then repeat.
   *
   * @throws MalformedDataException if the block is invalid or does not follow the last one
   */
  public boolean append(DirectBuffer buffer, int offset, int length) {
    synchronized (appendLock) {
      if (isAppendSuspended || !openGroup.hasCapacityFor(length)) {
        return false;
      }
      BlockHeader block = validator.validate(buffer, offset, length);
      if (block.getLength() != length || !appendedCursor.isFollowedBy(block)) {
        throw new MalformedDataException(
            "block "
                + block.getBlockIndex()
                + " of epoch "
                + block.getEpoch()
                + " and length "
                + length
                + " cannot follow "
                + appendedCursor.getPosition());
      }
      if (block.isEpochStart()) {
        history = history.withEntry(block.getEpochEntry());
      }
      openGroup.add(buffer, offset, length);
      appendedCursor.advanceTo(block);
      return true;
    }
  }

  /** Blocks until all blocks that were appended before the call are durable. */
  public void flush() {
    synchronized (flushLock) {
      writeSealedGroup();
      synchronized (appendLock) {
        if (openGroup.isEmpty()) {
          return;
        }
        FlushGroup emptyGroup = sealedGroup;
        sealedGroup = openGroup;
        openGroup = emptyGroup;
        sealedEnd = new LogPrefix(appendedCursor.getPosition(), history);
      }
      writeSealedGroup();
    }
  }

  /**
   * Flushes, then writes a group without blocks, so that recovery cannot take damage in the last
   * blocks for a torn write. Call it when the log becomes idle or the replica stops.
   */
  public void sealTail() {
    synchronized (flushLock) {
      flush();
      sealedEnd = sealedStart;
      writeSealedGroup();
    }
  }

  /** Asks the flushing thread to close the active segment, so that it can be archived. */
  public void requestRoll() {
    isRollRequested = true;
  }

  public boolean isRollRequested() {
    return isRollRequested;
  }

  /** Serves {@link #requestRoll}. The flushing thread calls it in each duty cycle. */
  public void rollIfRequested() {
    if (isRollRequested) {
      synchronized (flushLock) {
        flush();
        if (writer.isEndNewlyFinal(getFlushedBlockIndex())) {
          sealTail();
        }
        if (writer.scheduleRoll(getFlushedBlockIndex())) {
          sealTail();
        }
        isRollRequested = false;
      }
    }
  }

  /**
   * Returns whether {@link #sealTail} would store a higher final index. For the flushing thread.
   */
  public boolean hasUnrecordedFinality() {
    return getFinalBlockIndex() > writer.getRecordedFinalBlockIndex();
  }

  /** Returns the last block of the closed segments that end at or before {@code blockIndex}. */
  public long findSegmentBoundary(long blockIndex) {
    return findSegmentBase(blockIndex).blockIndex();
  }

  /** As {@link #findSegmentBoundary}, with the step of that block. */
  public LogPosition findSegmentBase(long blockIndex) {
    LogState state = view.getState();
    return state.segments().get(countArchivable(state, blockIndex)).base();
  }

  /**
   * Flushes, then durably discards the blocks after {@code lastBlockIndex}.
   *
   * @throws IllegalArgumentException if that would discard a final block
   * @throws LogDamageException if the new last block is unreadable
   */
  public void truncate(long lastBlockIndex) {
    runWithAppendSuspended(
        () -> {
          LogState state = view.getState();
          long lowestIndex = Math.max(getStoredFinalBlockIndex(), state.getFirstBlockIndex() - 1);
          if (lastBlockIndex < lowestIndex) {
            throw new IllegalArgumentException(
                "cannot truncate to block "
                    + lastBlockIndex
                    + ": block "
                    + lowestIndex
                    + " is final");
          }
          if (lastBlockIndex < state.flushed().blockIndex()) {
            Segment segment = state.segments().get(state.findSegmentOfBlock(lastBlockIndex + 1));
            discardBlocksAfter(
                new LogPrefix(readPosition(segment, lastBlockIndex), history), segment, false);
          }
        });
  }

  /** Durably replaces the whole log by one that continues after a stored snapshot's prefix. */
  public void restartAfter(LogPrefix prefix) {
    restartAfter(prefix, false);
  }

  /** With {@code isPrependable}, a {@link LogPrepender} can later add the earlier blocks. */
  public void restartAfter(LogPrefix prefix, boolean isPrependable) {
    runWithAppendSuspended(
        () -> {
          if (isPrependable) {
            writer.reserveSequences();
          }
          scheduleRestart(prefix, 0, true);
          writeSealedGroup();
          lowerFinalBlockIndex(prefix.position().blockIndex());
          loadFinalBlockIndex(prefix.position().blockIndex());
          view.clearDamage();
        });
  }

  public LogPosition getFlushedPosition() {
    return view.getState().flushed();
  }

  /** Returns the history of the appended blocks. */
  public EpochHistory getEpochHistory() {
    return history;
  }

  /** Returns the oldest block that was not archived. */
  public long getFirstBlockIndex() {
    return view.getState().getFirstBlockIndex();
  }

  /** Returns whether {@code step} precedes the log, so that only the archive can hold it. */
  public boolean isStepPruned(long step) {
    return view.getState().findSegmentOfStep(step) < 0;
  }

  public long getFlushedBlockIndex() {
    return getFlushedPosition().blockIndex();
  }

  public long getFinalBlockIndex() {
    return view.getFinalBlockIndex().get();
  }

  /** Returns the last block that may never be truncated. Readers may not see it as final yet. */
  public long getStoredFinalBlockIndex() {
    return Math.max(getFinalBlockIndex(), loadedFinalBlockIndex);
  }

  /** Returns the bytes that this process has flushed, with headers and padding. */
  public long getWrittenBytes() {
    return cache.getEndAddress();
  }

  /**
   * Raises the final index to {@code blockIndex} or the last flushed block. Later groups store it
   * for offline readers and the next start.
   */
  public void advanceFinalBlockIndex(long blockIndex) {
    synchronized (appendLock) {
      if (!isAppendSuspended) {
        view.getFinalBlockIndex()
            .accumulateAndGet(Math.min(blockIndex, getFlushedBlockIndex()), Math::max);
      }
    }
  }

  /**
   * Raises the final index to one that a segment or a snapshot records. The blocks of an
   * incarnation without steps wait for {@link #advanceFinalBlockIndex}: they can be of an earlier
   * restore of the same backup, and an election adopts them before a quorum of this cluster has
   * them.
   */
  public void loadFinalBlockIndex(long blockIndex) {
    LogPosition end = getFlushedPosition();
    long finalIndex = Math.min(blockIndex, end.blockIndex());
    loadedFinalBlockIndex = Math.max(loadedFinalBlockIndex, finalIndex);
    for (EpochHistory.Entry entry : history.entries().reversed()) {
      if (entry.firstStep() <= end.lastStep()) {
        break;
      }
      if (entry.equals(history.findFirstEntry(Incarnations.getGeneration(entry.epoch())))) {
        finalIndex = Math.min(finalIndex, entry.firstBlockIndex() - 1);
      }
    }
    view.getFinalBlockIndex().accumulateAndGet(finalIndex, Math::max);
  }

  /** Returns a reader at the first block. */
  public LogReader newReader() {
    return new LogReader(disk, view, cache, true);
  }

  public List<Segment> getSegments() {
    return view.getState().segments();
  }

  public long getLastSequence() {
    return getSegments().getLast().sequence();
  }

  /**
   * {@code recorder} gets the sequence of each segment before its first blocks count as flushed.
   */
  public void setSegmentRecorder(LongConsumer recorder) {
    synchronized (flushLock) {
      writer.setRecorder(recorder);
    }
  }

  /** Returns what is flushed now. */
  public LogBounds getBounds() {
    LogState state = view.getState();
    return new LogBounds(
        state.getFirstBlockIndex(),
        state.segments().getLast().sequence(),
        state.flushed().blockIndex(),
        hasReserve);
  }

  public SegmentMaintenance getMaintenance() {
    return maintenance;
  }

  /** Returns the highest block that is known to be unreadable, or 0. */
  public long getDamagedBlockIndex() {
    return hasDamageReport() ? view.getHighestDamagedIndex() : 0;
  }

  /**
   * If the block is unreadable, flushes, runs {@code beforeDiscard} and truncates after the last
   * readable block of its segment before it. Earlier damage stays in the log until its repair,
   * because the blocks after that damage can be the last copies.
   */
  public boolean discardUnreadableBlock(long blockIndex, Runnable beforeDiscard) {
    runWithAppendSuspended(
        () -> {
          if (!isReadable(blockIndex)) {
            LogState state = view.getState();
            int segmentIndex = state.findSegmentOfBlock(blockIndex);
            Segment segment = state.segments().get(segmentIndex);
            long lastIndex = blockIndex - 1;
            while (lastIndex > segment.base().blockIndex() && !isReadable(lastIndex)) {
              lastIndex--;
            }
            LogPosition end = readPosition(segment, lastIndex);
            beforeDiscard.run();
            isDiscardUnreported = true;
            discardBlocksAfter(
                new LogPrefix(end, history),
                end.equals(segment.base()) ? findPredecessor(state, segmentIndex) : segment,
                true);
          }
        });
    if (isDiscardUnreported) {
      view.clearDamageAfter(getFlushedBlockIndex());
    } else if (blockIndex == getDamagedBlockIndex()) {
      // The read that reported the block was at fault.
      view.clearDamageAfter(blockIndex - 1);
    }
    return pollDiscard();
  }

  private boolean isReadable(long blockIndex) {
    try (var reader = new LogReader(disk, view, null, true)) {
      reader.seekBlock(blockIndex);
      reader.readFlushedBlock();
      return true;
    } catch (LogDamageException _) {
      return false;
    }
  }

  private static @Nullable Segment findPredecessor(LogState state, int segmentIndex) {
    return segmentIndex == 0 ? null : state.segments().get(segmentIndex - 1);
  }

  LogView getView() {
    return view;
  }

  boolean hasDamageReport() {
    return view.getDamage() != null;
  }

  /**
   * If a reader reported damage, flushes, runs {@code beforeDiscard} and truncates before the
   * damage.
   */
  public boolean discardDamagedBlocks(Runnable beforeDiscard) {
    LogView.Damage damage = view.getDamage();
    if (damage == null) {
      return false;
    }
    LogState state = view.getState();
    int segmentIndex = state.findSegmentOfBlock(damage.blockIndex());
    boolean isInLog =
        segmentIndex >= 0 && state.segments().get(segmentIndex).equals(damage.segment());
    if (isInLog) {
      runWithAppendSuspended(
          () -> {
            beforeDiscard.run();
            isDiscardUnreported = true;
            try (var reader = new SegmentReader(disk, null)) {
              SegmentReader.Head head =
                  disk.hasFile(damage.segment().getFileName())
                      ? reader.readHead(damage.segment().sequence())
                      : null;
              if (head != null) {
                discardBlocksAfter(
                    SegmentScan.readIntactBlocks(reader, head, damage.blockIndex() - 1),
                    damage.segment(),
                    true);
              } else {
                discardBlocksAfter(
                    new LogPrefix(damage.segment().base(), history),
                    findPredecessor(state, segmentIndex),
                    true);
              }
            }
          });
    }
    view.clearDamage();
    return pollDiscard();
  }

  private boolean pollDiscard() {
    boolean isDiscarded = isDiscardUnreported;
    isDiscardUnreported = false;
    return isDiscarded;
  }

  /** Archives the segments that end at or before {@code blockIndex}, and returns their count. */
  public int archiveSegments(long blockIndex) {
    LogState previous =
        view.updateState(
            state ->
                new LogState(
                    List.copyOf(
                        state
                            .segments()
                            .subList(countArchivable(state, blockIndex), state.segments().size())),
                    state.flushed(),
                    state.endPosition()));
    int count = countArchivable(previous, blockIndex);
    previous
        .segments()
        .subList(0, count)
        .forEach(segment -> maintenance.scheduleArchival(segment.sequence()));
    maintenance.completeCleanup();
    return count;
  }

  public void closeFiles() {
    writer.closeFile();
    maintenance.closeFiles();
  }

  private static int countArchivable(LogState state, long blockIndex) {
    return Math.max(0, state.findSegmentOfBlock(blockIndex + 1));
  }

  private LogPosition readPosition(Segment segment, long blockIndex) {
    if (blockIndex == segment.base().blockIndex()) {
      return segment.base();
    }
    try (LogReader reader = newReader()) {
      reader.seekBlock(blockIndex);
      return Objects.requireNonNull(reader.readFlushedBlock()).getPosition();
    }
  }

  // The blocks leave the view first: if the write fails, it is unknown whether they are stored.
  private void discardBlocksAfter(
      LogPrefix prefix, @Nullable Segment lastKept, boolean isArchiving) {
    LogPosition end = prefix.position();
    lowerFinalBlockIndex(end.blockIndex());
    view.updateState(state -> new LogState(state.segments(), end, state.endPosition()));
    scheduleRestart(prefix, lastKept == null ? 0 : lastKept.sequence(), isArchiving);
    writeSealedGroup();
  }

  private void lowerFinalBlockIndex(long blockIndex) {
    loadedFinalBlockIndex = Math.min(loadedFinalBlockIndex, blockIndex);
    view.getFinalBlockIndex().accumulateAndGet(blockIndex, Math::min);
  }

  private void scheduleRestart(LogPrefix prefix, long previousSequence, boolean isArchiving) {
    synchronized (appendLock) {
      appendedCursor.setPosition(prefix.position());
      history = prefix.history();
    }
    sealedStart = prefix;
    sealedEnd = prefix;
    writer.scheduleRestart(previousSequence, isArchiving);
  }

  private void runWithAppendSuspended(Runnable operation) {
    synchronized (flushLock) {
      setAppendSuspended(true);
      try {
        flush();
        operation.run();
      } finally {
        setAppendSuspended(false);
      }
    }
  }

  private void setAppendSuspended(boolean isSuspended) {
    synchronized (appendLock) {
      isAppendSuspended = isSuspended;
    }
  }

  private void writeSealedGroup() {
    if (failure != null) {
      throw failure;
    }
    LogPrefix end = sealedEnd;
    if (end != null) {
      try {
        writer.writeGroup(sealedGroup, sealedStart, end.position());
      } catch (DiskFailureException exception) {
        failure = exception;
        throw exception;
      }
      sealedGroup.clear();
      sealedStart = end;
      sealedEnd = null;
    }
  }
}
