package dev.novara.replica.storage.log;

import static dev.novara.replica.storage.disk.Disk.PAGE_BYTES;
import static java.util.Objects.requireNonNull;

import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.block.LogPosition;
import dev.novara.replica.storage.disk.Disk;
import dev.novara.replica.storage.disk.DiskFullException;
import dev.novara.replica.storage.disk.FileNames;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites closed, final segments that are mostly padding (journal/segment-compaction.md). The copy
 * keeps the name, the salt and the blocks, and replaces the file atomically. A call does not touch
 * the file of a segment that was pinned, or had left the log, before the call began.
 */
final class SegmentCompactor {
  /** With these, the size of a segment without padding is rarely underestimated. */
  private static final int BYTES_PER_BLOCK = 256;

  private static final int BYTES_PER_STEP = 40;

  /** A seek reads a group from its start. */
  private static final int MAX_GROUP_BYTES = 64 << 10;

  private final Disk disk;
  private final LogView view;
  private final GroupCache cache;
  private final int groupBytes;

  /** The newest is last, and goes first, so that an old backlog delays no new segment. */
  private final Deque<Segment> candidates = new ArrayDeque<>();

  private long lastListedSequence;
  private @Nullable Copy copy;
  private volatile long pinnedSequence;

  SegmentCompactor(Disk disk, LogView view, GroupCache cache, int maxGroupBytes) {
    this.disk = disk;
    this.view = view;
    this.cache = cache;
    groupBytes = Math.min(MAX_GROUP_BYTES, maxGroupBytes);
  }

  /** Postpones the compaction of one segment, or of none if {@code sequence} is 0. Thread-safe. */
  void setPinnedSequence(long sequence) {
    pinnedSequence = sequence;
  }

  /** Examines one segment or copies one group, and returns false if there is nothing to do. */
  boolean compactPart() {
    Copy current = copy;
    try {
      if (current == null) {
        return startCopy();
      }
      if (current.segment.sequence() == pinnedSequence) {
        candidates.add(current.segment);
        deleteCopy(current);
      } else if (!current.end.equals(findFinalEnd(current.segment)) || !current.copyGroup()) {
        deleteCopy(current);
      } else if (current.isComplete()) {
        current.replaceSegment();
        close();
      }
    } catch (LogDamageException exception) {
      // The reader has reported the damage, so the flush thread will discard the segment's rest.
      deleteCopy(current);
    } catch (DiskFullException exception) {
      if (current != null) {
        candidates.add(current.segment);
      }
      deleteCopy(current);
      throw exception;
    }
    return true;
  }

  /** Rewrites the last closed segment, which must be final, without its truncated blocks. */
  void compactLastClosedSegment() {
    List<Segment> segments = view.getState().segments();
    if (segments.size() < 2) {
      return;
    }
    Segment segment = segments.get(segments.size() - 2);
    try (var reader = new SegmentReader(disk, null)) {
      LogPrefix start = requireNonNull(reader.readHead(segment.sequence())).prefix();
      copy = new Copy(segment, start, segments.getLast().base());
    }
    while (copy != null) {
      compactPart();
    }
  }

  /** Writes nothing. The next start deletes an incomplete copy. */
  void close() {
    if (copy != null) {
      copy.close();
      copy = null;
    }
  }

  private boolean startCopy() {
    listCandidates();
    Segment segment = candidates.peekLast();
    if (segment == null) {
      return false;
    }
    if (segment.sequence() == pinnedSequence) {
      candidates.addFirst(candidates.removeLast());
      return candidates.size() > 1;
    }
    LogPosition end = findFinalEnd(segment);
    LogPrefix start = end == null ? null : readStartIfSparse(segment, end);
    if (end != null && start != null) {
      copy = new Copy(segment, start, end);
    }
    candidates.removeLast();
    return true;
  }

  private void listCandidates() {
    LogState state = view.getState();
    List<Segment> segments = state.segments();
    int index = segments.size();
    while (index > 0 && segments.get(index - 1).sequence() > lastListedSequence) {
      index--;
    }
    long finalBlockIndex = view.getFinalBlockIndex().get();
    for (;
        index < segments.size() - 1 && state.getLastBlockIndex(index) <= finalBlockIndex;
        index++) {
      candidates.add(segments.get(index));
      lastListedSequence = segments.get(index).sequence();
    }
  }

  /** Returns null unless {@code segment} is in the log, closed and final. */
  private @Nullable LogPosition findFinalEnd(Segment segment) {
    List<Segment> segments = view.getState().segments();
    int index = segments.lastIndexOf(segment);
    if (index < 0 || index == segments.size() - 1) {
      return null;
    }
    LogPosition end = segments.get(index + 1).base();
    return end.blockIndex() <= view.getFinalBlockIndex().get() ? end : null;
  }

  private @Nullable LogPrefix readStartIfSparse(Segment segment, LogPosition end) {
    long excessBytes =
        -(end.blockIndex() - segment.base().blockIndex()) * BYTES_PER_BLOCK
            - (end.lastStep() - segment.base().lastStep()) * BYTES_PER_STEP
            - 2 * PAGE_BYTES;
    try (Disk.File file = disk.open(segment.getFileName(), Disk.Mode.READ);
        var reader = new SegmentReader(disk, null)) {
      excessBytes += file.getSize();
      SegmentReader.Head head = excessBytes > 0 ? reader.readHead(segment.sequence()) : null;
      return head != null
              && excessBytes > head.prefix().getEncodedLength()
              && !isCutAtDefect(reader, head, end)
          ? head.prefix()
          : null;
    }
  }

  /** The blocks behind that defect were not revoked, so the file can hold their last copies. */
  private static boolean isCutAtDefect(
      SegmentReader reader, SegmentReader.Head head, LogPosition end) {
    reader.openSegment(head.segment());
    GroupHeader lastGroup = reader.seekGroup(_ -> true);
    long storedIndex = lastGroup == null ? 0 : lastGroup.firstBlockIndex() - 1;
    return storedIndex > end.blockIndex()
        && SegmentScan.readIntactBlocks(reader, head, storedIndex).position().blockIndex()
            < storedIndex;
  }

  private void deleteCopy(@Nullable Copy current) {
    if (current != null) {
      close();
      disk.delete(current.name);
    }
  }

  private final class Copy {
    private final Segment segment;
    private final LogPrefix start;
    private final LogPosition end;
    private final String name;
    private final Disk.File file;
    private final LogReader reader;
    private final FlushGroup group;
    private LogPosition copiedEnd;
    private long position;

    Copy(Segment segment, LogPrefix start, LogPosition end) {
      this.segment = segment;
      this.start = start;
      this.end = end;
      name = segment.getFileName() + FileNames.TEMPORARY_SUFFIX;
      disk.delete(name);
      file = disk.open(name, Disk.Mode.CREATE);
      reader = new LogReader(disk, view, cache);
      reader.seekBlock(segment.base().blockIndex() + 1);
      group = new FlushGroup(disk, groupBytes, 0);
      copiedEnd = segment.base();
    }

    boolean isComplete() {
      return copiedEnd.equals(end);
    }

    /** Returns false if the log no longer has the segment's blocks. */
    boolean copyGroup() {
      LogPosition groupStart = copiedEnd;
      while (copiedEnd.blockIndex() < end.blockIndex() && !group.isFull()) {
        BlockHeader block = reader.readFinalBlock();
        if (block == null) {
          return false;
        }
        group.add(block.getBuffer(), block.getOffset(), block.getLength());
        copiedEnd = block.getPosition();
      }
      writeGroup(groupStart);
      return copiedEnd.blockIndex() < end.blockIndex() || isComplete();
    }

    /** The last group has no blocks, and records that all others are final. */
    void replaceSegment() {
      writeGroup(end);
      file.flush();
      disk.rename(name, segment.getFileName());
      disk.syncDirectory();
    }

    void close() {
      group.releaseBuffer();
      reader.close();
      file.close();
    }

    private void writeGroup(LogPosition groupStart) {
      position +=
          group.write(file, segment, position, groupStart, start.history(), end.blockIndex());
      group.clear();
    }
  }
}
