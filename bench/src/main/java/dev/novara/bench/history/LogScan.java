package dev.novara.bench.history;

import dev.novara.protocol.NovaraException;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.block.BlockValidator;
import dev.novara.protocol.block.ChainCursor;
import dev.novara.replica.storage.ReplicaDirectory;
import dev.novara.replica.storage.disk.Disk;
import dev.novara.replica.storage.log.LogReader;
import org.agrona.collections.LongArrayList;

/** Verifies the hash chain of one replica's stored log, in as many passes as the caller needs. */
final class LogScan {
  private final Disk disk;
  private final BlockValidator validator = new BlockValidator();
  private final ChainCursor cursor = new ChainCursor();

  /** The first word of the hash of each verified block, the last being the cursor's. */
  private final LongArrayList hashWords = new LongArrayList();

  private String failure = "";

  LogScan(Disk disk) {
    this.disk = disk;
  }

  /** Continues until the log reaches {@code finalStep}, or a block is absent or invalid. */
  void verifyBlocks(long finalStep) {
    failure = "";
    try (LogReader reader = ReplicaDirectory.readLog(disk)) {
      // A replica that has installed a snapshot lacks the blocks before it.
      boolean isAfterSnapshot = reader.getNextBlockIndex() > cursor.getBlockIndex() + 1;
      if (!isAfterSnapshot) {
        reader.seekBlock(cursor.getBlockIndex() + 1);
      }
      while (cursor.getLastStep() < finalStep) {
        BlockHeader block = reader.readFinalBlock();
        if (block == null || block.getLastStep() > finalStep) {
          failure =
              "it ends at step " + cursor.getLastStep() + ", but is final to step " + finalStep;
          return;
        }
        if (isAfterSnapshot) {
          hashWords.clear();
        }
        if (!(isAfterSnapshot || cursor.isFollowedBy(block)) || !validator.isHashValid(block)) {
          failure = "block " + block.getBlockIndex() + " breaks the hash chain";
          return;
        }
        isAfterSnapshot = false;
        cursor.advanceTo(block);
        hashWords.addLong(block.getHashWord(0));
      }
    } catch (NovaraException exception) {
      failure = String.valueOf(exception.getMessage());
    }
  }

  /** Returns why the last pass stopped early, or an empty string. */
  String getFailure() {
    return failure;
  }

  long getLastStep() {
    return cursor.getLastStep();
  }

  long getLastBlockIndex() {
    return cursor.getBlockIndex();
  }

  /** Returns the first block that both logs hold with different hashes, or 0. */
  long findDivergence(LogScan other) {
    long lastIndex = Math.min(getLastBlockIndex(), other.getLastBlockIndex());
    for (long index = Math.max(getFirstBlockIndex(), other.getFirstBlockIndex());
        index <= lastIndex;
        index++) {
      if (getHashWord(index) != other.getHashWord(index)) {
        return index;
      }
    }
    return 0;
  }

  private long getFirstBlockIndex() {
    return getLastBlockIndex() - hashWords.size() + 1;
  }

  private long getHashWord(long blockIndex) {
    return hashWords.getLong((int) (blockIndex - getFirstBlockIndex()));
  }
}
