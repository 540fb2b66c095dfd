package dev.novara.consensus.messages;

import dev.novara.consensus.log.LogTail;
import dev.novara.protocol.EpochHistory;

/** Identifies a whole log, since an epoch and a block index identify a block. */
public record LogSummary(EpochHistory history, long lastBlockIndex, long lastStep) {
  public static LogSummary of(LogTail tail) {
    return new LogSummary(tail.getHistory(), tail.getLastBlockIndex(), tail.getLastStep());
  }

  /** The order of adoption: by the epoch of the last block, and only then by length. */
  public boolean isAheadOf(LogSummary other) {
    int epoch = history.getLastEpoch();
    int otherEpoch = other.history.getLastEpoch();
    return epoch > otherEpoch || (epoch == otherEpoch && lastBlockIndex > other.lastBlockIndex);
  }

  public long findLastCommonBlock(EpochHistory otherHistory, long otherLastBlockIndex) {
    return history.findLastCommonBlock(lastBlockIndex, otherHistory, otherLastBlockIndex);
  }

  /** Returns whether this log has the block of {@code epoch} at {@code blockIndex}. */
  public boolean contains(long blockIndex, int epoch) {
    return blockIndex <= lastBlockIndex && history.getEpochOfBlock(blockIndex) == epoch;
  }
}
