package dev.novara.consensus.catchup;

import dev.novara.protocol.net.Network.Connection;
import org.jspecify.annotations.Nullable;

/** Answers a replica's fetch requests. A new request replaces the open one of its connection. */
public interface FetchHandler {
  /**
   * Requests blocks from {@code firstBlockIndex} on.
   *
   * @param isFinalOnly whether to send only final blocks, and to wait until there is one
   * @param isSnapshotPreferred whether to send a snapshot that covers the first block, even if the
   *     log has that block
   */
  void onFetchRequest(
      Connection connection,
      long requestId,
      long firstBlockIndex,
      boolean isFinalOnly,
      boolean isSnapshotPreferred);

  /** Requests the next chunk of the snapshot that answers {@code requestId}. */
  void onSnapshotRequest(Connection connection, long requestId);

  /** Returns null if the replica has no archive. */
  default @Nullable ArchiveHandler getArchiveHandler() {
    return null;
  }

  void onClosed(Connection connection);
}
