package dev.novara.consensus.catchup;

import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.codec.FetchMode;
import dev.novara.consensus.codec.FetchResponseDecoder;
import dev.novara.consensus.codec.Flag;
import dev.novara.consensus.codec.SnapshotChunkDecoder;
import dev.novara.consensus.messages.MessageReader;
import dev.novara.consensus.messages.MessageWriter;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.block.LogPosition;
import dev.novara.protocol.net.Network.Connection;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Fetches blocks, or a snapshot in their place, from a replica. One request is open at a time. */
public final class LogFetcher {
  /** Receives the result of a request. */
  public interface Listener {
    /** Returns false if the block is unusable, which discards the rest of the response. */
    boolean onFetchedBlock(BlockHeader block, long nowNanos);

    /**
     * Returns whether to download a snapshot through {@code blockIndex} in place of blocks. Without
     * {@code isLogComplete}, its sender lacks blocks that it has not pruned. The sender's log
     * reaches at least {@code finalBlockIndex}.
     */
    boolean onSnapshotOffered(long blockIndex, boolean isLogComplete, long finalBlockIndex);

    /** Returns false if the snapshot is unusable. */
    boolean onFetchedSnapshot(BookSnapshot snapshot);

    /** Ends a request. {@code byteCount} is 0 if nothing in the response was usable. */
    void onFetchEnded(int byteCount, long nowNanos);
  }

  private static final int MAX_TIMEOUT_FACTOR = 64;

  private final long initialTimeoutNanos;
  private final MessageWriter writer;
  private final Listener listener;
  private final FetchResponseDecoder fetchResponse = new FetchResponseDecoder();
  private final SnapshotChunkDecoder snapshotChunk = new SnapshotChunkDecoder();
  private final List<byte[]> snapshotChunks = new ArrayList<>();
  private @Nullable Connection source;
  private long requestId;
  private long requestNanos;
  private long timeoutNanos;

  public LogFetcher(ConsensusSettings settings, MessageWriter writer, Listener listener) {
    initialTimeoutNanos = settings.getProgressTimeoutNanos() / 2;
    timeoutNanos = initialTimeoutNanos;
    this.writer = writer;
    this.listener = listener;
  }

  public void requestBlocks(
      Connection connection,
      long firstBlockIndex,
      FetchMode mode,
      boolean isSnapshotPreferred,
      long nowNanos) {
    cancel();
    source = connection;
    requestNanos = nowNanos;
    writer
        .beginFetchRequest()
        .requestId(++requestId)
        .firstBlockIndex(firstBlockIndex)
        .mode(mode)
        .snapshotPreferred(MessageWriter.toFlag(isSnapshotPreferred));
    writer.sendTo(connection);
  }

  public void cancel() {
    source = null;
    snapshotChunks.clear();
  }

  /** Returns the connection of the open request, or null if there is none. */
  public @Nullable Connection getSource() {
    return source;
  }

  /** Returns when the open request, or the request for its current snapshot chunk, was sent. */
  long getRequestNanos() {
    return requestNanos;
  }

  long getTimeoutNanos() {
    return timeoutNanos;
  }

  /**
   * Returns whether the open request has timed out, and doubles the timeout if so, for a slow disk
   * or link.
   */
  boolean checkTimeout(long nowNanos) {
    if (nowNanos - requestNanos <= timeoutNanos) {
      return false;
    }
    timeoutNanos = Math.min(2 * timeoutNanos, MAX_TIMEOUT_FACTOR * initialTimeoutNanos);
    return true;
  }

  boolean isReceivingSnapshot() {
    return !snapshotChunks.isEmpty();
  }

  public void onFetchResponse(Connection connection, MessageReader reader, long nowNanos) {
    if (!isOpenRequest(connection, reader.readFields(fetchResponse).requestId())) {
      return;
    }
    cancel();
    reader.beginData();
    int byteCount = 0;
    BlockHeader block = reader.readBlock();
    while (block != null && listener.onFetchedBlock(block, nowNanos)) {
      byteCount += block.getLength();
      block = reader.readBlock();
    }
    if (byteCount > 0) {
      timeoutNanos = initialTimeoutNanos;
    }
    listener.onFetchEnded(byteCount, nowNanos);
  }

  public void onSnapshotChunk(Connection connection, MessageReader reader, long nowNanos) {
    if (!isOpenRequest(connection, reader.readFields(snapshotChunk).requestId())) {
      return;
    }
    reader.beginData();
    byte[] chunk = reader.readBytes();
    if (!isReceivingSnapshot()
        && !listener.onSnapshotOffered(
            BookSnapshot.decodeBlockIndex(chunk),
            snapshotChunk.logCompleteRaw() == Flag.TRUE.value(),
            snapshotChunk.finalBlockIndex())) {
      cancel();
      listener.onFetchEnded(0, nowNanos);
      return;
    }
    snapshotChunks.add(chunk);
    if (snapshotChunk.lastRaw() == Flag.FALSE.value()) {
      requestNanos = nowNanos;
      writer.beginSnapshotRequest().requestId(requestId);
      writer.sendTo(connection);
      return;
    }
    BookSnapshot snapshot = BookSnapshot.decode(snapshotChunks);
    cancel();
    listener.onFetchEnded(listener.onFetchedSnapshot(snapshot) ? LogPosition.BYTES : 0, nowNanos);
  }

  private boolean isOpenRequest(Connection connection, long responseId) {
    return connection == source && responseId == requestId;
  }
}
