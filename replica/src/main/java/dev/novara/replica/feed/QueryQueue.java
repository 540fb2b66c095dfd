package dev.novara.replica.feed;

import dev.novara.protocol.feed.FeedError;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.OneToOneConcurrentArrayQueue;

/** Passes queries from the server's thread to another, and limits their share of its time. */
final class QueryQueue {
  private static final int CAPACITY = 256;

  /** Queries take at most a quarter of the thread's time, however many arrive. */
  private static final int PAUSE_FACTOR = 3;

  /** A query that takes longer than a third of this has waited, for a disk or a paused host. */
  private static final long MAX_PAUSE_NANOS = 1_000_000_000;

  private final OneToOneConcurrentArrayQueue<Query> queue =
      new OneToOneConcurrentArrayQueue<>(CAPACITY);
  private final NanoClock clock;
  private long resumeNanos;

  QueryQueue(NanoClock clock) {
    this.clock = clock;
    resumeNanos = clock.nanoTime();
  }

  Query submitQuery(Query query) {
    RequestRefusedException.refuseUnless(queue.offer(query), FeedError.OVERLOADED);
    return query;
  }

  boolean isEmpty() {
    return queue.isEmpty();
  }

  /** Runs the oldest query if it is due, and returns a work count. */
  int runQuery(long appliedStep) {
    Query query = queue.peek();
    if (query == null || query.getRequiredStep() > appliedStep) {
      return 0;
    }
    long startNanos = clock.nanoTime();
    if (startNanos - resumeNanos < 0) {
      return 0;
    }
    queue.remove().computeResult();
    long endNanos = clock.nanoTime();
    long pauseNanos = Math.min(PAUSE_FACTOR * (endNanos - startNanos), MAX_PAUSE_NANOS);
    resumeNanos = endNanos + (query.isThrottled() ? pauseNanos : 0);
    return 1;
  }
}
