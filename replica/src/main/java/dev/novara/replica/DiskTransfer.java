package dev.novara.replica;

import dev.novara.consensus.catchup.BookSnapshot;
import dev.novara.consensus.messages.MessageWriter;
import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.replica.storage.ReplicaDirectory;
import dev.novara.replica.storage.log.LogDamageException;
import dev.novara.replica.storage.log.LogPrefix;
import dev.novara.replica.storage.log.LogReader;
import dev.novara.replica.storage.snapshot.SnapshotFile;
import java.util.List;
import org.agrona.CloseHelper;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Builds the responses to one connection's fetch requests from the disk, on the read thread. */
final class DiskTransfer implements AutoCloseable {
  private final ReplicaDirectory directory;
  private final int batchBytes;
  private final boolean isForReplica;
  private final MessageWriter response = new MessageWriter();
  private @Nullable LogReader reader;
  private int readerRewriteCount;
  private long stepBeforeResponse;
  private @Nullable SnapshotFile snapshot;
  private UnsafeBuffer prefix = new UnsafeBuffer(new byte[0]);
  private int prefixPosition;
  private boolean isLogComplete;
  private UnsafeBuffer chunk = new UnsafeBuffer(new byte[0]);

  /**
   * Opens no file yet.
   *
   * @param isForReplica whether the requester stores the log. It then gets the oldest snapshot that
   *     serves, because its log never gets blocks that were pruned, unless it prefers a snapshot
   *     for an empty log.
   */
  DiskTransfer(ReplicaDirectory directory, int batchBytes, boolean isForReplica) {
    this.isForReplica = isForReplica;
    this.directory = directory;
    this.batchBytes = batchBytes;
  }

  /** Returns the last response. The network thread reads it while no read is queued. */
  MessageWriter getResponse() {
    return response;
  }

  /** Returns the step before the blocks of the last {@link #readBlocks}, or the highest long. */
  long getStepBeforeResponse() {
    return stepBeforeResponse;
  }

  /** Opens a snapshot if one should replace the blocks from {@code firstBlockIndex} on. */
  boolean openSnapshot(long firstBlockIndex, boolean isPreferred) {
    closeSnapshot();
    // Read before the log's start, which a backfill lowers when it ends.
    isLogComplete = directory.isLogComplete();
    if (!isPreferred && firstBlockIndex >= directory.getLog().getFirstBlockIndex()) {
      return false;
    }
    List<Long> blockIndexes = directory.getSnapshots().listSnapshots();
    if (!blockIndexes.isEmpty() && blockIndexes.getFirst() >= firstBlockIndex) {
      long minBlockIndex = Math.max(firstBlockIndex, directory.getLog().getFirstBlockIndex() - 1);
      snapshot =
          isForReplica && !(isPreferred && firstBlockIndex == 1)
              ? directory.getSnapshots().openOldestFile(minBlockIndex)
              : directory.getSnapshots().openNewestFile();
    }
    if (snapshot != null && snapshot.getPrefix().position().blockIndex() < firstBlockIndex) {
      closeSnapshot();
    }
    if (snapshot == null) {
      return false;
    }
    LogPrefix snapshotPrefix = snapshot.getPrefix();
    prefix =
        new UnsafeBuffer(
            BookSnapshot.encodePrefix(snapshotPrefix.position(), snapshotPrefix.history()));
    prefixPosition = 0;
    isLogComplete &= directory.isLogComplete();
    return true;
  }

  void readSnapshotChunk(long requestId) {
    if (snapshot == null) {
      response.beginFetchResponse(requestId);
      return;
    }
    if (prefixPosition < prefix.capacity()) {
      int byteCount = Math.min(batchBytes, prefix.capacity() - prefixPosition);
      response.beginSnapshotChunk(requestId, false, isLogComplete, getFinalBlockIndex());
      response.addBytes(prefix, prefixPosition, byteCount);
      prefixPosition += byteCount;
      return;
    }
    if (chunk.capacity() == 0) {
      chunk = new UnsafeBuffer(new byte[batchBytes]);
    }
    int byteCount;
    try {
      byteCount = snapshot.read(chunk.byteArray(), 0, batchBytes);
    } catch (MalformedDataException exception) {
      System.getLogger(DiskTransfer.class.getName())
          .log(System.Logger.Level.WARNING, "aborted a transfer: " + exception.getMessage());
      directory.getSnapshots().reportDamage(snapshot.getPrefix().position().blockIndex());
      // Without the last chunk, the requester discards the others.
      closeSnapshot();
      response.beginFetchResponse(requestId);
      return;
    }
    boolean isLast = snapshot.isAtEnd();
    response.beginSnapshotChunk(requestId, isLast, isLogComplete, getFinalBlockIndex());
    response.addBytes(chunk, 0, byteCount);
    if (isLast) {
      closeSnapshot();
    }
  }

  /** Returns false if the first block is unreadable. */
  boolean readBlocks(long requestId, long firstBlockIndex, long lastBlockIndex, int rewriteCount) {
    response.beginFetchResponse(requestId);
    stepBeforeResponse = Long.MAX_VALUE;
    if (reader == null || readerRewriteCount != rewriteCount) {
      CloseHelper.close(reader);
      reader = directory.getLog().newReader();
      readerRewriteCount = rewriteCount;
    }
    try {
      if (reader.getNextBlockIndex() != firstBlockIndex && !reader.seekBlock(firstBlockIndex)) {
        return true;
      }
      while (response.getDataBytes() < batchBytes && reader.getNextBlockIndex() <= lastBlockIndex) {
        BlockHeader block = reader.readFlushedBlock();
        if (block == null) {
          return true;
        }
        stepBeforeResponse = Math.min(stepBeforeResponse, block.getFirstStep() - 1);
        response.addBlock(block);
      }
    } catch (LogDamageException exception) {
      // The reader has reported the damage to the log. The requester continues with another peer.
      close();
      return response.getDataBytes() > 0;
    }
    return true;
  }

  private long getFinalBlockIndex() {
    return Math.min(
        directory.getLog().getFinalBlockIndex(), directory.getLog().getFlushedBlockIndex());
  }

  private void closeSnapshot() {
    CloseHelper.close(snapshot);
    snapshot = null;
  }

  @Override
  public void close() {
    closeSnapshot();
    CloseHelper.close(reader);
    reader = null;
  }
}
