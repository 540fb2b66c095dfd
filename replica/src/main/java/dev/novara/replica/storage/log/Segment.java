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
  Segment withoutCache() {
    return new Segment(sequence, previousSequence, salt, base, -1);
  }

  public String getFileName() {
    return FileNames.formatSegmentName(sequence);
  }
}
