package dev.novara.replica.feed;

import dev.novara.protocol.block.LogPosition;

/** The snapshots of a replica's book. Any thread may call these methods, which do not block. */
public interface SnapshotSource {
  /** Asks for a snapshot of at least the blocks that are final now. */
  void requestSnapshot();

  /** Returns the position of the newest durable snapshot. */
  LogPosition getSnapshotPosition();
}
