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

  /** Written by the server: the position of the fastest subscriber, which sets the pace. */
  volatile long readPosition;

  // Only the server's thread uses the remaining fields.
  final long startNanos;
  long sliceEndNanos;
  boolean isSliceStarted;
  boolean hasSubscriber = true;

  Replay(long firstStep, FeedRecordRing ring, long startNanos) {
    this.firstStep = firstStep;
    this.ring = ring;
    this.startNanos = startNanos;
  }
}
