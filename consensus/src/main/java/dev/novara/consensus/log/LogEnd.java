package dev.novara.consensus.log;

import dev.novara.protocol.block.LogPosition;

/** The epoch and the index of a log's last block. */
public record LogEnd(int epoch, long blockIndex) {
  /** It is ahead of every log. */
  public static final LogEnd UNKNOWN = new LogEnd(Integer.MAX_VALUE, Long.MAX_VALUE);

  public static LogEnd of(LogPosition position) {
    return new LogEnd(position.epoch(), position.blockIndex());
  }

  /** The order of adoption: by the epoch of the last block, and only then by length. */
  public static boolean isAhead(int epoch, long blockIndex, int otherEpoch, long otherBlockIndex) {
    return epoch > otherEpoch || (epoch == otherEpoch && blockIndex > otherBlockIndex);
  }

  public boolean isAheadOf(int otherEpoch, long otherBlockIndex) {
    return isAhead(epoch, blockIndex, otherEpoch, otherBlockIndex);
  }

  public LogEnd selectHigher(LogEnd other) {
    return isAheadOf(other.epoch, other.blockIndex) ? this : other;
  }
}
