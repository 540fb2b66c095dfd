package dev.novara.replica.feed;

import dev.novara.protocol.block.LogPosition;
import dev.novara.replica.storage.ReplicaDirectory;
import dev.novara.replica.storage.disk.DiskFullException;
import dev.novara.replica.storage.log.LogDamageException;
import dev.novara.replica.storage.log.LogPrefix;
import dev.novara.replica.storage.snapshot.SnapshotStore;
import dev.novara.replica.storage.snapshot.SnapshotWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.util.function.Supplier;

/**
 * Writes a snapshot at the block after which a prune makes the log start. Without it, a replay of
 * the log's first steps would begin in the archive.
 */
record BoundarySnapshotWriter(ReplicaDirectory directory, Supplier<BookFollower> followerFactory) {
  /** Replays from the preceding snapshot, on a scratch book. A failure does not stop the prune. */
  void writeIfMissing(LogPosition boundary) {
    SnapshotStore store = directory.getSnapshots();
    store.pinSnapshot(boundary.blockIndex());
    if (boundary.blockIndex() < directory.getLog().getFirstBlockIndex()
        || store.listSnapshots().contains(boundary.blockIndex())) {
      return;
    }
    try (BookFollower follower = followerFactory.get()) {
      if (follower.restoreBook(boundary.lastStep())) {
        while (follower.getPosition().blockIndex() < boundary.blockIndex()
            && follower.readBlock()) {
          follower.skipBlock();
        }
        // SnapshotTaker explains why no snapshot ends with a cancel on disconnect.
        if (follower.getPosition().equals(boundary) && !follower.isAtDisconnectCancel()) {
          writeSnapshot(follower, boundary);
        }
      }
    } catch (DiskFullException | LogDamageException exception) {
      System.getLogger(BoundarySnapshotWriter.class.getName())
          .log(
              Level.WARNING,
              "skipped the snapshot at step %d: %s"
                  .formatted(boundary.lastStep(), exception.getMessage()));
    }
  }

  private void writeSnapshot(BookFollower follower, LogPosition position) {
    var prefix = new LogPrefix(position, directory.getLog().getEpochHistory());
    try (SnapshotWriter writer = directory.getSnapshots().beginSnapshot(prefix)) {
      follower.getBook().writeSnapshot(writer);
      writer.writeAllChunks();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
