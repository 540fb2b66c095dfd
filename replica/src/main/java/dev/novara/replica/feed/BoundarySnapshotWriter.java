package dev.novara.replica.feed;

import static java.util.Objects.requireNonNull;

import dev.novara.protocol.block.LogPosition;
import dev.novara.replica.storage.ReplicaDirectory;
import dev.novara.replica.storage.disk.DiskFullException;
import dev.novara.replica.storage.log.LogDamageException;
import dev.novara.replica.storage.log.LogPrefix;
import dev.novara.replica.storage.log.Segment;
import dev.novara.replica.storage.snapshot.SnapshotStore;
import dev.novara.replica.storage.snapshot.SnapshotWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Supplier;

/**
 * Writes a snapshot at the block after which a prune makes the log start. Without it, a replay of
 * the log's first steps would begin in the archive.
 */
record BoundarySnapshotWriter(
    ReplicaDirectory directory, Supplier<BookFollower> followerFactory, long maxReplaySteps) {
  /** The steps of about two segments, which take 2 s to replay. */
  static final long MAX_REPLAY_STEPS = 32_000_000;

  /**
   * Returns the last segment boundary up to {@code limit} that is near enough to the preceding
   * snapshot, and writes a snapshot there. The later segments wait for the next prune.
   */
  LogPosition prepareBoundary(LogPosition limit) {
    List<Segment> segments = directory.getLog().getSegments();
    var startSteps = new TreeSet<>(List.of(segments.getFirst().base().lastStep()));
    startSteps.addAll(directory.getSnapshots().listCandidates().listSteps((_, _) -> true));
    LogPosition boundary = segments.getFirst().base();
    for (Segment segment : segments) {
      long step = segment.base().lastStep();
      if (segment.base().blockIndex() <= limit.blockIndex()
          && step - requireNonNull(startSteps.floor(step)) <= maxReplaySteps) {
        boundary = segment.base();
      }
    }
    writeIfMissing(boundary);
    return boundary;
  }

  /** Replays from the preceding snapshot, on a scratch book. A failure does not stop the prune. */
  private void writeIfMissing(LogPosition boundary) {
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
