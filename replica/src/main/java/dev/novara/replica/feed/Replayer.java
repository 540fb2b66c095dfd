package dev.novara.replica.feed;

import dev.novara.platform.thread.WakeUpSignal;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.feed.FeedError;
import dev.novara.replica.storage.ReplicaDirectory;
import dev.novara.replica.storage.disk.DiskFailureException;
import dev.novara.replica.storage.log.LogDamageException;
import java.lang.System.Logger.Level;
import java.util.concurrent.Semaphore;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/**
 * Derives the records of steps that have left the live ring, from a snapshot and the log or its
 * archive, on a scratch book that is freed after a time without replays. It pauses when its ring is
 * half unread.
 */
final class Replayer implements Agent, AutoCloseable {
  private static final int MAX_RECORDS_PER_CYCLE = 8192;

  /** Creating a book touches all its memory, and replays tend to come in series. */
  private static final long BOOK_RETENTION_NANOS = 30_000_000_000L;

  private final VenueSettings venue;
  private final ReplicaDirectory directory;
  private final NanoClock clock;
  private final Semaphore archivePermit;
  private final FeedRecordRing ring;
  private final WakeUpSignal signal = new WakeUpSignal(FeedSettings.WORKER_IDLE_NANOS);
  private volatile @Nullable Replay requestedReplay;
  private @Nullable Replay currentReplay;
  private @Nullable BookFollower follower;
  private volatile boolean isReadingArchive;
  private boolean needsArchivedSnapshot;
  private long startPosition;
  private long lastActiveNanos;

  Replayer(
      int ringCapacity,
      VenueSettings venue,
      ReplicaDirectory directory,
      NanoClock clock,
      Semaphore archivePermit) {
    this.archivePermit = archivePermit;
    this.clock = clock;
    this.venue = venue;
    this.directory = directory;
    ring = new FeedRecordRing(ringCapacity);
  }

  /** Returns the idle strategy, which the server signals while a replay has a subscriber. */
  WakeUpSignal getSignal() {
    return signal;
  }

  /** For the server's thread. */
  @Nullable Replay getReplay() {
    return requestedReplay;
  }

  /** Returns whether the thread reads or closes an archived file, which can block indefinitely. */
  boolean isReadingArchive() {
    return isReadingArchive;
  }

  /** For the server's thread, which must have detached the subscribers of the previous run. */
  Replay startReplay(long firstStep, long nowNanos) {
    var replay = new Replay(firstStep, ring, nowNanos);
    requestedReplay = replay;
    return replay;
  }

  /** For the server's thread. */
  void stopReplay() {
    requestedReplay = null;
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Each run is one object.
  public int doWork() {
    Replay replay = requestedReplay;
    if (replay == null) {
      if (follower != null && clock.nanoTime() - lastActiveNanos >= BOOK_RETENTION_NANOS) {
        closeIdleFollower();
      }
      return 0;
    }
    lastActiveNanos = clock.nanoTime();
    if (replay.error != null) {
      return 0;
    }
    if (follower == null) {
      follower = new BookFollower(venue, directory, ring);
    }
    try {
      if (replay != currentReplay) {
        currentReplay = replay;
        needsArchivedSnapshot = !follower.restoreBook(replay.firstStep - 1);
      } else if (!needsArchivedSnapshot) {
        return continueReplay(replay, follower);
      }
      if (needsArchivedSnapshot) {
        if (!tryBeginArchiveRead(replay)) {
          return 0;
        }
        needsArchivedSnapshot = false;
        restoreFromArchive(replay, follower);
      }
    } catch (LogDamageException exception) {
      replay.error = FeedError.STORAGE_FAILURE;
    }
    return 1;
  }

  @Override
  public String roleName() {
    return "feed-replayer";
  }

  @Override
  public void close() {
    closeFollower();
    ring.close();
  }

  private int continueReplay(Replay replay, BookFollower source) {
    if (source.isBlockApplied()) {
      if (!(source.isBeforeFirstBlock() ? readFromArchive(replay, source) : source.readBlock())) {
        return 0;
      }
      if (source.getBlockLastStep() < replay.firstStep) {
        source.skipBlock();
        return 1;
      }
    }
    if (!replay.isDelivering) {
      // The run starts at the block's first step, and subscribers skip what precedes their own.
      ring.restart(source.getBook().getLastStep() + 1);
      startPosition = ring.getWritePosition();
      replay.isDelivering = true;
    }
    long writePosition = ring.getWritePosition();
    long limit =
        Math.min(
            Math.max(startPosition, replay.readPosition) + ring.getCapacity() / 2,
            writePosition + MAX_RECORDS_PER_CYCLE);
    if (writePosition >= limit) {
      return 0;
    }
    while (!source.isBlockApplied() && ring.getWritePosition() < limit) {
      source.recordPart();
    }
    source.publishRecords();
    return 1;
  }

  private boolean tryBeginArchiveRead(Replay replay) {
    boolean hasPermit = tryBeginArchiveAccess();
    replay.isAwaitingArchive = !hasPermit;
    return hasPermit;
  }

  /** The replayers share one permit, so a hung archive blocks at most one of them. */
  private boolean tryBeginArchiveAccess() {
    isReadingArchive = archivePermit.tryAcquire();
    return isReadingArchive;
  }

  private void endArchiveAccess() {
    isReadingArchive = false;
    archivePermit.release();
  }

  private void restoreFromArchive(Replay replay, BookFollower source) {
    try {
      source.restoreArchivedBook(replay.firstStep - 1);
    } catch (NovaraException exception) {
      reportMissingStep(replay, exception);
    } finally {
      endArchiveAccess();
    }
  }

  private boolean readFromArchive(Replay replay, BookFollower source) {
    if (!tryBeginArchiveRead(replay)) {
      return false;
    }
    try {
      return source.readArchivedBlock();
    } catch (NovaraException exception) {
      reportMissingStep(replay, exception);
      return false;
    } finally {
      endArchiveAccess();
    }
  }

  /** The replica needs nothing in its archive, so a failure there ends only the replay. */
  private void reportMissingStep(Replay replay, NovaraException cause) {
    System.getLogger(Replayer.class.getName())
        .log(
            Level.WARNING,
            "cannot replay from step " + replay.firstStep + ": " + cause.getMessage());
    if (directory.getBackfillBlockIndex() > 0) {
      replay.error = FeedError.NOT_SYNCED;
      return;
    }
    replay.error =
        cause instanceof DiskFailureException ? FeedError.ARCHIVE_UNAVAILABLE : FeedError.PRUNED;
  }

  /** The close of an archived file can block as a read does, so it waits for any other access. */
  private void closeIdleFollower() {
    if (!tryBeginArchiveAccess()) {
      return;
    }
    try {
      // The server may have assigned a replay before isReadingArchive was set.
      if (requestedReplay == null) {
        closeFollower();
      }
    } finally {
      endArchiveAccess();
    }
  }

  private void closeFollower() {
    if (follower != null) {
      follower.close();
      follower = null;
    }
  }
}
