package dev.novara.consensus.catchup;

import dev.novara.protocol.net.Network.Connection;

/**
 * Answers a replica's requests for archived files. One request of a connection is open at a time.
 */
public interface ArchiveHandler {
  /** Requests an offer of the files that hold the lowest of these blocks. */
  void onArchiveRequest(Connection connection, long firstBlockIndex, long lastBlockIndex);

  /** Requests bytes of the file with {@code fileIndex} in the connection's last offer. */
  void onFileRequest(Connection connection, int fileIndex, long position);
}
