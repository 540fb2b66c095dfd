package dev.novara.replica.storage.log;

import static dev.novara.replica.storage.disk.Disk.PAGE_BYTES;

import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.block.BlockValidator;
import dev.novara.replica.storage.disk.Disk;
import dev.novara.replica.storage.disk.FileNames;
import dev.novara.replica.storage.disk.FileWindow;
import dev.novara.replica.storage.disk.PageBuffer;
import dev.novara.replica.storage.disk.RecordFrame;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Parses the groups and blocks of one segment file at a time. It trusts no byte of the file. */
public final class SegmentReader implements AutoCloseable {
  /** A segment and the log prefix that its first group records. */
  public record Head(Segment segment, LogPrefix prefix) {}

  // Ends a probe of the binary search early. A probe that gives up only makes the seek longer.
  private static final int MAX_PROBE_BYTES = 2 << 20;

  private final Disk disk;
  private final @Nullable GroupCache cache;
  private final FileWindow window;
  private final BlockValidator validator = new BlockValidator();
  private final BlockHeader header = new BlockHeader();
  private Disk.@Nullable File file;
  private @Nullable Segment segment;
  private long sequence;
  private long readLimit;
  private long groupPosition;
  private long nextGroupPosition;
  private long blockPosition;
  private long blocksEndPosition;
  private long nextBlockIndex;

  public SegmentReader(Disk disk, @Nullable GroupCache cache) {
    this.disk = disk;
    this.cache = cache;
    window = new FileWindow(disk, this::readPages);
  }

  /** Moves to the start of {@code target}. */
  public void openSegment(Segment target) {
    openFile(target.sequence());
    segment = target;
    moveToGroup(0, target.base().blockIndex() + 1);
  }

  /** Opens a file whose first group may be invalid, and returns null if it is. */
  public @Nullable Head readHead(long fileSequence) {
    openFile(fileSequence);
    GroupHeader group = readGroupHeader(0);
    int offset =
        group == null || group.prefixBytes() > Objects.requireNonNull(file).getSize()
            ? -1
            : window.load(group.getBlocksEndPosition(), group.prefixBytes());
    if (group == null
        || offset < 0
        || RecordFrame.computeChecksum(window.getBytes(), offset, group.prefixBytes())
            != group.prefixChecksumOrUnfinalizedCount()) {
      return null;
    }
    try {
      LogPrefix prefix =
          LogPrefix.decode(window.getBytes(), offset, group.prefixBytes(), group.version());
      return new Head(
          new Segment(sequence, group.previousSequence(), group.salt(), prefix.position(), -1),
          prefix);
    } catch (MalformedDataException exception) {
      return null;
    }
  }

  /** Returns whether the open segment's bytes may have come from the cache. */
  boolean usesCache() {
    return cache != null && segment != null && segment.cacheAddress() >= 0;
  }

  void setReadLimit(long limit) {
    readLimit = limit;
  }

  long getNextBlockIndex() {
    return nextBlockIndex;
  }

  /** Returns null, and does not advance, at the end of the data or at a defect. */
  public @Nullable BlockHeader readBlock() {
    while (blockPosition == blocksEndPosition) {
      groupPosition = nextGroupPosition;
      GroupHeader group = readGroupHeader(groupPosition);
      if (group == null || group.firstBlockIndex() != nextBlockIndex) {
        return null;
      }
      blockPosition = groupPosition + GroupHeader.BYTES;
      blocksEndPosition = group.getBlocksEndPosition();
      nextGroupPosition = group.getNextGroupPosition();
    }
    BlockHeader block = loadBlock(blockPosition, blocksEndPosition, nextBlockIndex);
    if (block != null) {
      blockPosition += block.getLength();
      nextBlockIndex++;
    }
    return block;
  }

  /**
   * After a defect, moves to the first intact block of the same group whose index is from {@code
   * minIndex} to {@code maxIndex}. Returns false, and does not move, if there is none.
   */
  boolean skipToBlock(long minIndex, long maxIndex) {
    boolean hasHeader = blockPosition != blocksEndPosition;
    long startPosition = hasHeader ? blockPosition : groupPosition + GroupHeader.BYTES;
    long endPosition = hasHeader ? blocksEndPosition : findEndOfGroup();
    // A damaged length hides the next block's position, so each byte is a candidate.
    for (long position = startPosition; position < endPosition; position++) {
      int offset = window.load(position, BlockHeader.BYTES);
      if (offset < 0) {
        return false;
      }
      long highestIndex = nextBlockIndex + (position - startPosition) / BlockHeader.BYTES;
      long index = header.wrap(window.getBytes(), offset).getBlockIndex();
      if (index >= minIndex
          && index <= Math.min(maxIndex, highestIndex)
          && loadBlock(position, endPosition, index) != null) {
        blockPosition = position;
        nextBlockIndex = index;
        if (!hasHeader) {
          blocksEndPosition = findEndOfIntactBlocks(endPosition);
          nextGroupPosition = endPosition;
        }
        return true;
      }
    }
    return false;
  }

  /** Returns a position at or after the end of the current group, whose header is invalid. */
  private long findEndOfGroup() {
    GroupHeader later = findLaterGroup();
    return later == null
        ? groupPosition + PAGE_BYTES + GroupHeader.MAX_PART_BYTES
        : later.position();
  }

  private long findEndOfIntactBlocks(long endPosition) {
    long position = blockPosition;
    for (long index = nextBlockIndex; ; index++) {
      BlockHeader block = loadBlock(position, endPosition, index);
      if (block == null) {
        return position;
      }
      position += block.getLength();
    }
  }

  /** Returns null unless an intact block with {@code blockIndex} is at {@code position}. */
  private @Nullable BlockHeader loadBlock(long position, long endPosition, long blockIndex) {
    int offset = window.load(position, BlockHeader.BYTES);
    int length = offset < 0 ? 0 : header.wrap(window.getBytes(), offset).getLength();
    if (length < BlockHeader.BYTES
        || length > Math.min(BlockHeader.MAX_BLOCK_BYTES, endPosition - position)) {
      return null;
    }
    offset = window.load(position, length);
    if (offset < 0) {
      return null;
    }
    try {
      BlockHeader block = validator.validate(window.getBytes(), offset, length);
      return block.getBlockIndex() == blockIndex ? block : null;
    } catch (MalformedDataException exception) {
      return null;
    }
  }

  /**
   * Returns the log prefix before the next block, if the reader is at the start of a group that has
   * a checkpoint. {@code baseHistory} is that of the segment's base.
   */
  @Nullable LogPrefix readCheckpoint(EpochHistory baseHistory) {
    GroupHeader group =
        blockPosition == blocksEndPosition ? readGroupHeader(nextGroupPosition) : null;
    if (group == null || group.prefixBytes() > 0) {
      return null;
    }
    int paddingBytes = Math.floorMod(-group.getBlocksEndPosition(), PAGE_BYTES);
    int offset = window.load(group.getBlocksEndPosition(), paddingBytes);
    LogPrefix prefix =
        offset < 0
            ? null
            : GroupCheckpoint.decode(window.getBytes(), offset, paddingBytes, baseHistory);
    return prefix != null && prefix.position().blockIndex() == nextBlockIndex - 1 ? prefix : null;
  }

  /**
   * Moves, by binary search on the file, to the last group that {@code isCandidate} accepts, and
   * returns it. Returns null if that is the first group.
   */
  public @Nullable GroupHeader seekGroup(Predicate<GroupHeader> isCandidate) {
    GroupHeader found = null;
    long low = 0;
    long high = readLimit == Long.MAX_VALUE ? getFile().getSize() : readLimit;
    while (high - low >= 2 * PAGE_BYTES) {
      long middle = (low + high) / 2 / PAGE_BYTES * PAGE_BYTES;
      GroupHeader group = findGroup(middle, Math.min(high, middle + MAX_PROBE_BYTES));
      if (group != null && isCandidate.test(group)) {
        found = group;
        low = group.position();
        moveToGroup(low, group.firstBlockIndex());
      } else {
        high = middle;
      }
    }
    return found;
  }

  /**
   * Returns the first valid group after the current one. It proves that the current one was
   * flushed.
   */
  @Nullable GroupHeader findLaterGroup() {
    return findGroup(groupPosition + PAGE_BYTES, Long.MAX_VALUE);
  }

  /** Moves to {@link #findLaterGroup}, and returns false if there is none. */
  boolean skipToLaterGroup() {
    GroupHeader group = findLaterGroup();
    if (group != null) {
      moveToGroup(group.position(), group.firstBlockIndex());
    }
    return group != null;
  }

  /** Opens a file, and returns its last valid group header, or null if it has none. */
  public @Nullable GroupHeader findLastGroup(long fileSequence) {
    Head head = readHead(fileSequence);
    if (head != null) {
      openSegment(head.segment());
      seekGroup(_ -> true);
    }
    while (skipToLaterGroup()) {
      // A defect can end the binary search early.
    }
    return readGroupHeader(groupPosition);
  }

  long getFileSize() {
    return getFile().getSize();
  }

  /** Returns whether the file has only zeros from the current group on. */
  boolean isRemainderZero() {
    for (long position = groupPosition; ; position += PAGE_BYTES) {
      int offset = window.load(position, PAGE_BYTES);
      if (offset < 0) {
        return true;
      }
      for (int index = 0; index < PAGE_BYTES; index += Long.BYTES) {
        if (window.getBytes().getLong(offset + index) != 0) {
          return false;
        }
      }
    }
  }

  public void moveToGroup(long position, long firstBlockIndex) {
    groupPosition = position;
    nextGroupPosition = position;
    blockPosition = position;
    blocksEndPosition = position;
    nextBlockIndex = firstBlockIndex;
  }

  /** Forgets buffered bytes, because another process may have written since. */
  void discardBuffer() {
    window.discard();
  }

  @Override
  public void close() {
    window.close();
    closeFile();
  }

  private void closeFile() {
    if (file != null) {
      file.close();
      file = null;
    }
  }

  private void openFile(long fileSequence) {
    closeFile();
    window.discard();
    segment = null;
    sequence = fileSequence;
    readLimit = Long.MAX_VALUE;
    moveToGroup(0, 0);
  }

  private @Nullable GroupHeader findGroup(long fromPosition, long toPosition) {
    for (long position = fromPosition;
        position < toPosition && window.load(position, PAGE_BYTES) >= 0;
        position += PAGE_BYTES) {
      GroupHeader group = readGroupHeader(position);
      if (group != null) {
        return group;
      }
    }
    return null;
  }

  private @Nullable GroupHeader readGroupHeader(long position) {
    int offset = window.load(position, PAGE_BYTES);
    GroupHeader group =
        offset < 0 ? null : GroupHeader.decode(window.getBytes(), offset, sequence, position);
    return group != null && (segment == null || segment.salt() == group.salt()) ? group : null;
  }

  private int readPages(PageBuffer buffer, long position, int maxLength) {
    int length = Math.clamp(readLimit - position, 0, maxLength);
    buffer.ensureCapacity(length);
    boolean isCached =
        cache != null
            && segment != null
            && segment.cacheAddress() >= 0
            && cache.copyTo(buffer.getBytes(), segment.cacheAddress() + position, length);
    return isCached || length == 0 ? length : buffer.read(getFile(), position, length);
  }

  private Disk.File getFile() {
    if (file == null) {
      file = disk.open(FileNames.formatSegmentName(sequence), Disk.Mode.READ);
    }
    return file;
  }
}
