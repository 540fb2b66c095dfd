package dev.novara.replica.storage.log;

import dev.novara.protocol.block.BlockHash;
import dev.novara.protocol.block.LogPosition;
import java.util.List;

/**
 * An immutable view of the flushed log.
 *
 * @param endPosition the flushed size of the last segment
 */
public record LogState(List<Segment> segments, LogPosition flushed, long endPosition) {
  /** The end of a log that no writer in this process tracks. */
  public static final LogPosition UNKNOWN_END =
      new LogPosition(Long.MAX_VALUE, Long.MAX_VALUE, 0, BlockHash.ZERO, 0);

  long getFirstBlockIndex() {
    return segments.isEmpty() ? 1 : segments.getFirst().base().blockIndex() + 1;
  }

  /** Returns the list index of the segment that holds {@code blockIndex}, or -1. */
  int findSegmentOfBlock(long blockIndex) {
    int index = segments.size() - 1;
    while (index >= 0 && segments.get(index).base().blockIndex() >= blockIndex) {
      index--;
    }
    return index;
  }

  /** Returns the list index of the segment that holds {@code step}, or -1. */
  int findSegmentOfStep(long step) {
    int index = segments.size() - 1;
    while (index >= 0 && segments.get(index).base().lastStep() >= step) {
      index--;
    }
    return index;
  }

  /** Returns the last block index of a segment, or {@code Long.MAX_VALUE} for the last segment. */
  long getLastBlockIndex(int segmentIndex) {
    return segmentIndex + 1 < segments.size()
        ? segments.get(segmentIndex + 1).base().blockIndex()
        : Long.MAX_VALUE;
  }

  /** Returns how many bytes of {@code segment} may be read. */
  long getReadLimit(Segment segment) {
    return segments.getLast().sequence() == segment.sequence() ? endPosition : Long.MAX_VALUE;
  }
}
