package dev.novara.replica.storage.log;

import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.block.ChainCursor;
import dev.novara.protocol.block.LogPosition;
import dev.novara.replica.storage.StorageSettings;
import dev.novara.replica.storage.disk.Disk;
import dev.novara.replica.storage.disk.FileNames;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/**
 * Writes the blocks before a log's first segment, its head, to temporary files, and then makes them
 * part of the log. The last file has no blocks and takes the sequence to which the head links, so
 * one rename adds them all. One thread uses an instance. After an exception, it must be closed.
 */
public final class LogPrepender implements AutoCloseable {
  /** A seek reads a group from its start, and a long flush would delay that of the log. */
  private static final int MAX_GROUP_BYTES = 256 << 10;

  private final Disk disk;
  private final BlockLog log;
  private final Segment head;
  private final EpochHistory history;
  private final int segmentBytes;
  private final FlushGroup group;
  private final ChainCursor cursor = new ChainCursor();
  private final List<Segment> segments = new ArrayList<>();
  private Disk.@Nullable File file;
  private long filePosition;
  private LogPosition groupStart;
  private boolean isLinked;

  /**
   * Creates no file yet.
   *
   * @param head a first segment of {@code log} that {@link Segment#hasReservedPredecessor}
   * @param start the end of the blocks that are not added
   */
  public LogPrepender(
      Disk disk, BlockLog log, StorageSettings settings, Segment head, LogPosition start) {
    this.disk = disk;
    this.log = log;
    this.head = head;
    history = log.getEpochHistory();
    segmentBytes = settings.segmentBytes();
    group = new FlushGroup(disk, Math.min(MAX_GROUP_BYTES, settings.maxGroupBytes()), 0);
    cursor.setPosition(start);
    groupStart = start;
  }

  public long getLastBlockIndex() {
    return cursor.getBlockIndex();
  }

  /** Returns whether the blocks reach the head. */
  public boolean isComplete() {
    return cursor.getBlockIndex() >= head.base().blockIndex();
  }

  /** Returns false unless {@code block} is the next one of the head's history. */
  public boolean appendBlock(BlockHeader block) {
    long blockIndex = block.getBlockIndex();
    if (isComplete()
        || !cursor.isFollowedBy(block)
        || history.getEpochOfBlock(blockIndex) != block.getEpoch()
        || (block.isEpochStart() && !history.containsEntry(block.getEpochEntry()))
        || (blockIndex == head.base().blockIndex() && !block.getPosition().equals(head.base()))) {
      return false;
    }
    if (!group.hasCapacityFor(block.getLength())) {
      writeGroup();
      if (filePosition >= segmentBytes) {
        closeSegment();
      }
    }
    if (file == null) {
      openSegment(getFirstSequence() + segments.size());
    }
    group.add(block.getBuffer(), block.getOffset(), block.getLength());
    cursor.advanceTo(block);
    return true;
  }

  /** Returns false while the log may still remove files of an attempt that a crash has ended. */
  public boolean canLink() {
    return isComplete()
        && !log.getMaintenance().hasCleanupTask(getFirstSequence(), head.sequence());
  }

  /** Returns the segment with which the log starts after {@link #linkSegments}. */
  public Segment getFirstSegment() {
    return segments.isEmpty() ? head : segments.getFirst();
  }

  /** Durably adds the blocks, and returns false if the log no longer starts with the head. */
  public boolean linkSegments() {
    if (!segments.isEmpty()) {
      writeGroup();
      closeSegment();
      openSegment(head.getLinkedSequence());
      writeGroup();
      closeSegment();
      segments.subList(0, segments.size() - 1).forEach(this::renameToFinalName);
      disk.syncDirectory();
      renameToFinalName(segments.getLast());
      disk.syncDirectory();
    }
    isLinked = startsWithHead(log.getView().updateState(this::prependSegments));
    return isLinked;
  }

  /** Deletes the files unless they are linked, and the link before the others. */
  @Override
  public void close() {
    group.releaseBuffer();
    CloseHelper.close(file);
    file = null;
    if (!isLinked) {
      for (Segment segment : segments.reversed()) {
        disk.delete(segment.getFileName());
        disk.delete(formatTemporaryName(segment));
      }
    }
  }

  private long getFirstSequence() {
    return head.sequence() - Segment.RESERVED_SEQUENCE_COUNT + 1;
  }

  private boolean startsWithHead(LogState state) {
    return state.segments().getFirst().equals(head);
  }

  private LogState prependSegments(LogState state) {
    return startsWithHead(state)
        ? new LogState(
            Stream.concat(segments.stream(), state.segments().stream()).toList(),
            state.flushed(),
            state.endPosition())
        : state;
  }

  private void openSegment(long sequence) {
    long previousSequence = segments.isEmpty() ? 0 : segments.getLast().sequence();
    var segment = new Segment(sequence, previousSequence, head.salt() ^ sequence, groupStart, -1);
    segments.add(segment);
    disk.delete(formatTemporaryName(segment));
    file = disk.open(formatTemporaryName(segment), Disk.Mode.CREATE);
    filePosition = 0;
  }

  /** The last group has no blocks, and records that all others are final. */
  private void closeSegment() {
    writeGroup();
    CloseHelper.close(file);
    file = null;
  }

  private void writeGroup() {
    Disk.File openFile = Objects.requireNonNull(file);
    filePosition +=
        group.write(
            openFile,
            segments.getLast(),
            filePosition,
            groupStart,
            history.getPrefix(groupStart.blockIndex()),
            groupStart.blockIndex());
    openFile.flush();
    group.clear();
    groupStart = cursor.getPosition();
  }

  private void renameToFinalName(Segment segment) {
    disk.rename(formatTemporaryName(segment), segment.getFileName());
  }

  private static String formatTemporaryName(Segment segment) {
    return segment.getFileName() + FileNames.TEMPORARY_SUFFIX;
  }
}
