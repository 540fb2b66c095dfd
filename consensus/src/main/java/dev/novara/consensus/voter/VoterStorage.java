package dev.novara.consensus.voter;

import dev.novara.consensus.catchup.BookSnapshot;
import dev.novara.consensus.log.LogEnd;
import dev.novara.consensus.log.LogTail;
import dev.novara.consensus.messages.ApplierReport;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.block.LogPosition;

/**
 * The durable state of a voter. No method waits for the disk: a {@code begin} method starts a task,
 * and {@link #isBusy} is true until its result is durable. One task runs at a time.
 */
public interface VoterStorage {
  /** Returns the log with its unflushed blocks. It is not current while a task changes the log. */
  LogTail getTail();

  /** Queues a block that follows the tail. Returns false if too many blocks are unflushed. */
  boolean append(BlockHeader block);

  LogPosition getFlushedPosition();

  /** Returns whether a stored snapshot has a block that {@code history} lacks. */
  boolean hasSnapshotOutside(EpochHistory history);

  /** Returns the last step of the newest stored snapshot, or 0. */
  default long getSnapshotStep() {
    return 0;
  }

  default ApplierReport getApplierReport() {
    return ApplierReport.NONE;
  }

  int getStoredPromise();

  /** Returns the {@link dev.novara.protocol.RestoreIds restore id} of the stored promise. */
  long getStoredRestoreId();

  /** Returns the durable flag of a replica that lost state and has not caught up since. */
  boolean isMarkedEmpty();

  /**
   * Returns where the log ended before damage cut it and set the empty flag. The replica has cast
   * no counted vote beyond that. It is unknown without the flag, and after any other loss.
   */
  LogEnd getFormerEnd();

  /** Returns the last block that may never be truncated. */
  long getFinalBlockIndex();

  void advanceFinalBlockIndex(long blockIndex);

  boolean isBusy();

  boolean isDiskFull();

  void beginPromise(int epoch, long restoreId);

  /** Discards the blocks after {@code lastBlockIndex}. All blocks must be flushed. */
  void beginTruncation(long lastBlockIndex);

  /** Replaces the log with a snapshot that is ahead of it. All blocks must be flushed. */
  void beginSnapshotInstall(BookSnapshot snapshot);

  /** Returns the final step above which an empty log uses {@link #beginSnapshotStart}. */
  default long getMaxCopiedSteps() {
    return Long.MAX_VALUE;
  }

  /** As {@link #beginSnapshotInstall}. The storage later fetches the blocks before the snapshot. */
  default void beginSnapshotStart(BookSnapshot snapshot) {
    throw new UnsupportedOperationException("this storage cannot backfill");
  }

  /** Returns the last of the blocks that {@link #beginSnapshotStart} has yet to fetch, or 0. */
  default long getSkippedBlockIndex() {
    return 0;
  }

  /** Also makes {@link #getFormerEnd} unknown. */
  void beginEmptyMark(boolean isEmpty);

  /** Returns the highest final block that is known to be unreadable or missing, or 0. */
  long getDamagedBlockIndex();

  /**
   * Lets the storage discard the log from its first damaged block on, so that peers replace it. If
   * {@code lostBlockIndex} is not 0, no peer can: the storage then discards only that block and the
   * later ones, and only if it is unreadable.
   *
   * @param sendNanos on this replica's clock: the sequencer sent the request at this time or later
   */
  void permitRepair(long lostBlockIndex, long sendNanos);
}
