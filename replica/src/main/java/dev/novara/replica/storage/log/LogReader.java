package dev.novara.replica.storage.log;

import dev.novara.protocol.block.BlockHeader;
import dev.novara.replica.storage.disk.Disk;
import dev.novara.replica.storage.disk.DiskFailureException;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads flushed blocks in order while the log changes. One thread uses an instance. A returned
 * block is validated, and its flyweight is valid until the next call.
 */
public final class LogReader implements AutoCloseable {
  private final LogView view;
  private final Disk disk;
  private final boolean isLogRunning;
  private final SegmentReader segmentReader;
  private List<Segment> knownSegments = List.of();
  private @Nullable Segment segment;
  private @Nullable Segment lastOpenedSegment;
  private long segmentLastBlockIndex;
  private long nextBlockIndex;

  public LogReader(Disk disk, LogView view, @Nullable GroupCache cache) {
    this(disk, view, cache, false);
  }

  /** If {@code isLogRunning}, the view follows each removal, so a missing file is damage. */
  LogReader(Disk disk, LogView view, @Nullable GroupCache cache, boolean isLogRunning) {
    this.view = view;
    this.disk = disk;
    this.isLogRunning = isLogRunning;
    segmentReader = new SegmentReader(disk, cache);
    nextBlockIndex = view.getState().getFirstBlockIndex();
  }

  /**
   * Makes {@code blockIndex}, which may be beyond the end, the next block. Returns false if it was
   * archived.
   */
  public boolean seekBlock(long blockIndex) {
    if (blockIndex != nextBlockIndex) {
      nextBlockIndex = blockIndex;
      segment = null;
    }
    return !isBeforeFirstBlock();
  }

  /**
   * Makes the block that holds {@code step} the next block. Returns false if it was archived or is
   * not flushed.
   */
  public boolean seekStep(long step) {
    LogState state = view.getState();
    int segmentIndex = state.findSegmentOfStep(step);
    if (segmentIndex < 0 || step > state.flushed().lastStep()) {
      return false;
    }
    long previousBlockIndex = nextBlockIndex;
    long lastBlockIndex = state.getLastBlockIndex(segmentIndex);
    try {
      openSegment(
          state,
          segmentIndex,
          group -> group.firstStep() <= step && group.firstBlockIndex() <= lastBlockIndex);
      nextBlockIndex =
          Math.max(
              segmentReader.getNextBlockIndex(),
              state.segments().get(segmentIndex).base().blockIndex() + 1);
      for (BlockHeader block = readFlushedBlock(); block != null; block = readFlushedBlock()) {
        if (block.getLastStep() >= step) {
          return seekBlock(block.getBlockIndex());
        }
      }
    } catch (DiskFailureException exception) {
      rethrowUnlessSegmentsChanged(exception, state);
    }
    nextBlockIndex = previousBlockIndex;
    segment = null;
    return false;
  }

  public long getNextBlockIndex() {
    return nextBlockIndex;
  }

  /** Returns whether the next block precedes the log, so that only a snapshot can continue. */
  public boolean isBeforeFirstBlock() {
    return nextBlockIndex < view.getState().getFirstBlockIndex();
  }

  /**
   * Returns the next block, or null if it is not final or not stored.
   *
   * @throws LogDamageException if the block is unreadable
   */
  public @Nullable BlockHeader readFinalBlock() {
    return nextBlockIndex <= view.getFinalBlockIndex().get() ? readFlushedBlock() : null;
  }

  /**
   * As {@link #readFinalBlock}, up to the last flushed block. A truncation may later discard it.
   */
  public @Nullable BlockHeader readFlushedBlock() {
    LogState state = view.getState();
    if (nextBlockIndex > state.flushed().blockIndex()
        || nextBlockIndex < state.getFirstBlockIndex()
        || state.segments().isEmpty()) {
      return null;
    }
    try {
      return readBlock(state, locateNextBlock(state));
    } catch (DiskFailureException exception) {
      rethrowUnlessSegmentsChanged(exception, state);
      return readFlushedBlock();
    }
  }

  /** After a {@link LogDamageException}, moves to the next block or segment that is readable. */
  public void skipDamage() {
    if (segmentReader.skipToBlock(nextBlockIndex, segmentLastBlockIndex)) {
      nextBlockIndex = segmentReader.getNextBlockIndex();
      return;
    }
    GroupHeader group = segmentReader.findLaterGroup();
    while (group != null && group.firstBlockIndex() < segmentReader.getNextBlockIndex()) {
      segmentReader.moveToGroup(group.position(), segmentReader.getNextBlockIndex());
      group = segmentReader.findLaterGroup();
    }
    if (group != null && group.firstBlockIndex() <= segmentLastBlockIndex) {
      segmentReader.moveToGroup(group.position(), group.firstBlockIndex());
      nextBlockIndex = Math.max(nextBlockIndex, group.firstBlockIndex());
    } else {
      nextBlockIndex =
          segmentLastBlockIndex == Long.MAX_VALUE ? Long.MAX_VALUE : segmentLastBlockIndex + 1;
    }
  }

  @Override
  public void close() {
    segmentReader.close();
  }

  private @Nullable BlockHeader readBlock(LogState state, Segment current) {
    segmentReader.setReadLimit(state.getReadLimit(current));
    while (true) {
      BlockHeader block = segmentReader.readBlock();
      if (block == null
          && segmentLastBlockIndex == Long.MAX_VALUE
          && state.flushed().equals(LogState.UNKNOWN_END)) {
        if (nextBlockIndex == Long.MAX_VALUE || segmentReader.findLaterGroup() == null) {
          return null;
        }
        segmentReader.discardBuffer();
        block = segmentReader.readBlock();
      }
      if (block == null && segmentReader.usesCache()) {
        // After a compaction, the file's groups are at other positions than the cached ones.
        segmentReader.openSegment(current.withoutCache());
        segmentReader.setReadLimit(state.getReadLimit(current));
        segmentReader.seekGroup(group -> group.firstBlockIndex() <= nextBlockIndex);
        continue;
      }
      if (block == null) {
        long blockIndex =
            Math.clamp(
                segmentReader.getNextBlockIndex(), current.base().blockIndex() + 1, nextBlockIndex);
        boolean isSkipped =
            segmentReader.getNextBlockIndex() < nextBlockIndex
                && segmentReader.skipToBlock(nextBlockIndex, nextBlockIndex);
        view.reportDamage(
            new LogView.Damage(current, blockIndex), isSkipped ? blockIndex : nextBlockIndex);
        if (isSkipped) {
          continue;
        }
        throw createDamageException(current, blockIndex);
      }
      if (block.getBlockIndex() == nextBlockIndex) {
        nextBlockIndex++;
        return block;
      }
    }
  }

  // The list is immutable, so its identity shows a roll, a truncation or an archival.
  @SuppressWarnings("ReferenceEquality")
  private Segment locateNextBlock(LogState state) {
    Segment current = segment;
    if (current != null
        && state.segments() == knownSegments
        && nextBlockIndex <= segmentLastBlockIndex) {
      return current;
    }
    int segmentIndex = state.findSegmentOfBlock(nextBlockIndex);
    Segment target = state.segments().get(segmentIndex);
    if (!target.equals(current)) {
      openSegment(state, segmentIndex, group -> group.firstBlockIndex() <= nextBlockIndex);
    }
    knownSegments = state.segments();
    segmentLastBlockIndex = state.getLastBlockIndex(segmentIndex);
    return target;
  }

  private void openSegment(LogState state, int segmentIndex, Predicate<GroupHeader> isCandidate) {
    Segment target = state.segments().get(segmentIndex);
    segment = null;
    knownSegments = List.of();
    lastOpenedSegment = target;
    segmentReader.openSegment(target);
    segmentReader.setReadLimit(state.getReadLimit(target));
    segmentReader.seekGroup(isCandidate);
    segment = target;
  }

  // A segment leaves the state before its file is removed, so a missing file may be only a race.
  private void rethrowUnlessSegmentsChanged(DiskFailureException exception, LogState state) {
    segment = null;
    Segment failed = lastOpenedSegment;
    boolean isDeleted = isLogRunning && failed != null && !disk.hasFile(failed.getFileName());
    if (!view.getState().segments().equals(state.segments())) {
      return;
    }
    if (failed == null || !isDeleted) {
      throw exception;
    }
    long blockIndex = failed.base().blockIndex() + 1;
    view.reportDamage(new LogView.Damage(failed, blockIndex), blockIndex);
    throw createDamageException(failed, blockIndex);
  }

  private LogDamageException createDamageException(Segment damaged, long blockIndex) {
    return new LogDamageException(
        "block %d in %s/%s is damaged or missing"
            .formatted(blockIndex, disk.getLocation(), damaged.getFileName()));
  }
}
