package dev.novara.replica.storage.log;

import dev.novara.protocol.block.LogPosition;
import dev.novara.replica.storage.disk.FileNames;

/**
 * One log file. It holds the blocks after {@code base}, up to the base of the next segment; any
 * later blocks in the file were truncated.
 *
 * @param cacheAddress the {@link GroupCache} address of the file's first byte, or -1
 */
public record Segment(
    long sequence, long previousSequence, long salt, LogPosition base, long cacheAddress) {
  /**
   * A log that starts at a peer's newest snapshot does so at a multiple of this sequence. {@link
   * LogPrepender} later gives the earlier blocks the sequences below it.
   */
  static final long RESERVED_SEQUENCE_COUNT = 1L << 32;

  /** Returns whether the segment started the log, and can still get predecessors. */
  public boolean hasReservedPredecessor() {
    return previousSequence == 0 && sequence % RESERVED_SEQUENCE_COUNT == 0;
  }

  /** Returns the sequence of the predecessor, or 0. A reserved one need not exist. */
  long getLinkedSequence() {
    return hasReservedPredecessor() ? sequence - 1 : previousSequence;
  }

  Segment withoutCache() {
    return new Segment(sequence, previousSequence, salt, base, -1);
  }

  public String getFileName() {
    return FileNames.formatSegmentName(sequence);
  }
}
