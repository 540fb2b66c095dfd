package dev.novara.consensus.log;

import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.block.ChainCursor;
import dev.novara.protocol.block.LogPosition;

/** The end of a log in memory: its position, its epoch history and its newest blocks. */
public final class LogTail {
  private final BlockBuffer blocks;
  private final ChainCursor cursor = new ChainCursor();
  private EpochHistory history = EpochHistory.EMPTY;

  public LogTail(int capacityBytes) {
    blocks = new BlockBuffer(capacityBytes);
  }

  /** Discards the buffered blocks, and continues after {@code position}. */
  public void restartAfter(LogPosition position, EpochHistory positionHistory) {
    cursor.setPosition(position);
    history = positionHistory.getPrefix(position.blockIndex());
    blocks.clear(position.blockIndex());
  }

  public boolean isFollowedBy(BlockHeader block) {
    return cursor.isFollowedBy(block);
  }

  /** Returns false if the block fits only by evicting one after {@code lastEvictableIndex}. */
  public boolean append(BlockHeader block, long lastEvictableIndex, long nowNanos) {
    if (!cursor.isFollowedBy(block)) {
      throw new IllegalStateException(
          "block " + block.getPosition() + " does not follow " + cursor.getPosition());
    }
    if (!blocks.append(block, lastEvictableIndex, nowNanos)) {
      return false;
    }
    cursor.advanceTo(block);
    if (block.isEpochStart()) {
      history = history.withEntry(block.getEpochEntry());
    }
    return true;
  }

  /** Returns the last block that this log shares with one that ends at {@code otherLastIndex}. */
  public long findLastCommonBlock(EpochHistory otherHistory, long otherLastIndex) {
    return history.findLastCommonBlock(getLastBlockIndex(), otherHistory, otherLastIndex);
  }

  public BlockBuffer getBlocks() {
    return blocks;
  }

  public EpochHistory getHistory() {
    return history;
  }

  public long getLastBlockIndex() {
    return cursor.getBlockIndex();
  }

  public long getLastStep() {
    return cursor.getLastStep();
  }

  public LogPosition getPosition() {
    return cursor.getPosition();
  }
}
