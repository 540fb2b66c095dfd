package dev.novara.replica.feed;

import dev.novara.protocol.block.LogPosition;

/** The snapshots of a replica's book. Any thread may call these methods, which do not block. */
public interface SnapshotSource {
  /** Asks for a snapshot at the applied step, unless one is being written. */
  void requestImmediateSnapshot();

  /** Returns the last step that the book has applied. */
  long getAppliedStep();

  /** Returns the position of the newest durable snapshot. */
  LogPosition getSnapshotPosition();
}
