package dev.novara.sequencer.replication;

import dev.novara.consensus.catchup.BookSnapshot;
import dev.novara.protocol.StepBatch;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/** Passes the decoded log from the encoder thread to the round thread, in reused entries. */
final class BookUpdateQueue {
  private static final int CAPACITY = 8;

  /** Each count has 128 bytes of padding on each side. */
  private static final int PUBLISHED_INDEX = 16;

  private static final int RELEASED_INDEX = 32;

  /** A snapshot, or the steps of a block, or the start of an epoch. */
  static final class Update {
    final StepBatch steps;
    @Nullable BookSnapshot snapshot;

    /** The epoch to serve, or 0. */
    int startedEpoch;

    /** The last step of the book after this update. */
    long lastStep;

    private Update(int maxBlockSteps) {
      steps = new StepBatch(maxBlockSteps);
    }
  }

  private final Update[] updates = new Update[CAPACITY];
  private final AtomicLongArray counts = new AtomicLongArray(RELEASED_INDEX + PUBLISHED_INDEX + 1);

  BookUpdateQueue(int maxBlockSteps) {
    Arrays.setAll(updates, _ -> new Update(maxBlockSteps));
  }

  boolean isFull() {
    return counts.getPlain(PUBLISHED_INDEX) - counts.getAcquire(RELEASED_INDEX) == CAPACITY;
  }

  /** Returns an empty entry for the producer to fill. The queue must not be full. */
  Update claimUpdate() {
    Update update = getUpdate(counts.getPlain(PUBLISHED_INDEX));
    update.steps.setCount(0);
    update.startedEpoch = 0;
    return update;
  }

  void publishUpdate() {
    counts.setRelease(PUBLISHED_INDEX, counts.getPlain(PUBLISHED_INDEX) + 1);
  }

  /** Returns the oldest entry, which is valid until {@link #releaseUpdate}, or null. */
  @Nullable Update peekUpdate() {
    long releasedCount = counts.getPlain(RELEASED_INDEX);
    return releasedCount == counts.getAcquire(PUBLISHED_INDEX) ? null : getUpdate(releasedCount);
  }

  void releaseUpdate() {
    long releasedCount = counts.getPlain(RELEASED_INDEX);
    getUpdate(releasedCount).snapshot = null;
    counts.setRelease(RELEASED_INDEX, releasedCount + 1);
  }

  private Update getUpdate(long sequenceNumber) {
    return updates[(int) (sequenceNumber % CAPACITY)];
  }
}
