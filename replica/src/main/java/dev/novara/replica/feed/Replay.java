package dev.novara.replica.feed;

import dev.novara.protocol.feed.FeedError;
import org.jspecify.annotations.Nullable;

/** One run of a {@link Replayer}, and what its thread and the server's thread tell each other. */
final class Replay {
  final long firstStep;
  final FeedRecordRing ring;

  /** Written by the replayer, once the ring holds this run. */
  volatile boolean isDelivering;

  /** Written by the replayer. */
  volatile @Nullable FeedError error;

  /** Written by the replayer, while its read of the archive waits for another replayer's. */
  volatile boolean isAwaitingArchive;

  /** Written by the server: the position that sets the pace. */
  volatile long readPosition;

  // Only the server's thread uses the remaining fields.
  final long startNanos;
  long startUpNanos;
  boolean isSliceStarted;
  boolean hasSubscriber = true;

  /** Whether a subscriber no longer waits for the records before its position to pass. */
  boolean hasReachedSubscriber;

  /** The position of the fastest subscriber so far. */
  long maxPosition;

  /** The position of the slowest subscriber that holds the replay in this duty cycle. */
  long holdPosition = Long.MAX_VALUE;

  Replay(long firstStep, FeedRecordRing ring, long startNanos) {
    this.firstStep = firstStep;
    this.ring = ring;
    this.startNanos = startNanos;
  }
}
