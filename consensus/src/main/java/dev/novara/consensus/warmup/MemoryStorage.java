package dev.novara.consensus.warmup;

import dev.novara.consensus.catchup.BookSnapshot;
import dev.novara.consensus.catchup.FetchHandler;
import dev.novara.consensus.log.LogEnd;
import dev.novara.consensus.log.LogTail;
import dev.novara.consensus.messages.MessageWriter;
import dev.novara.consensus.voter.VoterStorage;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.block.LogPosition;
import dev.novara.protocol.net.Network.Connection;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** A replica's storage without a disk or snapshots. Writes become durable in {@link #flush}. */
class MemoryStorage implements VoterStorage, FetchHandler {
  private static final int FETCH_BLOCK_COUNT = 8;

  private final LogTail tail;
  private final List<BlockHeader> blocks = new ArrayList<>();
  private final MessageWriter writer = new MessageWriter();
  private LogPosition flushedPosition = LogPosition.START;
  private long finalBlockIndex;
  private int promise;
  private long restoreId;
  private boolean isMarkedEmpty;
  private LogEnd formerEnd = LogEnd.UNKNOWN;
  private @Nullable Runnable task;

  MemoryStorage(int tailBytes, boolean isMarkedEmpty) {
    tail = new LogTail(tailBytes);
    this.isMarkedEmpty = isMarkedEmpty;
  }

  void flush() {
    flushedPosition = tail.getPosition();
    if (task != null) {
      task.run();
      task = null;
    }
  }

  /** Returns what a restart after a power loss would find. */
  MemoryStorage copyDurableState(int tailBytes) {
    var copy = new MemoryStorage(tailBytes, isMarkedEmpty);
    blocks.subList(0, (int) flushedPosition.blockIndex()).forEach(copy::append);
    copy.promise = promise;
    copy.formerEnd = formerEnd;
    copy.restoreId = restoreId;
    copy.finalBlockIndex = finalBlockIndex;
    copy.flush();
    return copy;
  }

  /** Does what a start does that finds damage after {@code lastBlockIndex}. */
  void discardDamagedBlocks(long lastBlockIndex) {
    formerEnd = LogEnd.of(flushedPosition);
    isMarkedEmpty = true;
    finalBlockIndex = Math.min(finalBlockIndex, lastBlockIndex);
    beginTruncation(lastBlockIndex);
    flush();
  }

  @Override
  public LogEnd getFormerEnd() {
    return formerEnd;
  }

  @Override
  public LogTail getTail() {
    return tail;
  }

  @Override
  public boolean append(BlockHeader block) {
    var copy = new UnsafeBuffer(new byte[block.getLength()]);
    copy.putBytes(0, block.getBuffer(), block.getOffset(), block.getLength());
    blocks.add(new BlockHeader().wrap(copy, 0));
    return tail.append(block, Long.MAX_VALUE, 0);
  }

  @Override
  public LogPosition getFlushedPosition() {
    return flushedPosition;
  }

  @Override
  public boolean hasSnapshotOutside(EpochHistory history) {
    return false;
  }

  @Override
  public int getStoredPromise() {
    return promise;
  }

  @Override
  public long getStoredRestoreId() {
    return restoreId;
  }

  @Override
  public boolean isMarkedEmpty() {
    return isMarkedEmpty;
  }

  @Override
  public long getFinalBlockIndex() {
    return finalBlockIndex;
  }

  @Override
  public void advanceFinalBlockIndex(long blockIndex) {
    finalBlockIndex = Math.max(finalBlockIndex, Math.min(blockIndex, flushedPosition.blockIndex()));
  }

  @Override
  public boolean isBusy() {
    return task != null;
  }

  @Override
  public boolean isDiskFull() {
    return false;
  }

  @Override
  public void beginPromise(int epoch, long newRestoreId) {
    task =
        () -> {
          promise = epoch;
          restoreId = newRestoreId;
        };
  }

  @Override
  public void beginTruncation(long lastBlockIndex) {
    task =
        () -> {
          blocks.subList((int) lastBlockIndex, blocks.size()).clear();
          EpochHistory history = tail.getHistory();
          flushedPosition = blocks.isEmpty() ? LogPosition.START : blocks.getLast().getPosition();
          tail.restartAfter(flushedPosition, history);
        };
  }

  @Override
  public void beginSnapshotInstall(BookSnapshot snapshot) {
    throw new IllegalStateException("no replica in memory has a snapshot to send");
  }

  @Override
  public void beginEmptyMark(boolean isEmpty) {
    task =
        () -> {
          isMarkedEmpty = isEmpty;
          formerEnd = LogEnd.UNKNOWN;
        };
  }

  @Override
  public long getDamagedBlockIndex() {
    return 0;
  }

  @Override
  public void permitRepair(long lostBlockIndex, long sendNanos) {
    // Blocks in memory are never damaged.
  }

  /** Answers at once, even if no requested block is final yet. */
  @Override
  public void onFetchRequest(
      Connection connection,
      long requestId,
      long firstBlockIndex,
      boolean isFinalOnly,
      boolean isSnapshotPreferred) {
    writer.beginFetchResponse(requestId);
    long lastIndex =
        Math.min(
            isFinalOnly ? finalBlockIndex : blocks.size(), firstBlockIndex - 1 + FETCH_BLOCK_COUNT);
    for (long index = firstBlockIndex; index <= lastIndex; index++) {
      writer.addBlock(blocks.get((int) index - 1));
    }
    writer.sendTo(connection);
  }

  @Override
  public void onSnapshotRequest(Connection connection, long requestId) {
    writer.beginFetchResponse(requestId);
    writer.sendTo(connection);
  }

  @Override
  public void onClosed(Connection connection) {
    // No request stays open.
  }
}
