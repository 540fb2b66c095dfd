package dev.novara.gateway.log;

import dev.novara.client.feed.FeedClient;
import dev.novara.client.feed.FeedException;
import dev.novara.client.feed.FeedListener;
import dev.novara.client.feed.HistoryDivergedException;
import dev.novara.protocol.feed.FeedRecord;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * One pass over steps that the {@link FirmIndex} lacks, which all replays at or ahead of its
 * position share. A replica derives old records from a snapshot, so a pass is expensive.
 */
final class Backfill implements AutoCloseable {
  /**
   * After it has waited this long in all for slow clients, a contended pass goes on without them.
   */
  static final long MAX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final FirmFeed feed;
  private final Int2ObjectHashMap<Replay> replaysByFirm = new Int2ObjectHashMap<>();
  private long waitNanos;

  Backfill(Function<FeedListener, FeedClient> clientFactory, long firstStep) {
    feed = new FirmFeed(clientFactory, this::addRecord);
    feed.subscribe(firstStep);
  }

  boolean isEmpty() {
    return replaysByFirm.isEmpty();
  }

  /** Adds {@code replay} if it is ahead of this pass, by at most {@code maxStepCount}. */
  boolean tryAdd(Replay replay, long maxStepCount) {
    long stepCount = replay.nextStep - feed.lastStep;
    replay.isInBackfill =
        stepCount > 0
            && stepCount <= maxStepCount
            && replaysByFirm.putIfAbsent(replay.firm, replay) == null;
    return replay.isInBackfill;
  }

  /**
   * Returns a work count.
   *
   * @param needsBackfill is false for a replay that can leave
   * @param hasWaiter whether a replay has found no pass, so that this one must not stay blocked
   */
  int poll(long elapsedNanos, Predicate<Replay> needsBackfill, boolean hasWaiter) {
    removeReplays(needsBackfill.negate());
    long blockedCount = replaysByFirm.values().stream().filter(Backfill::isBlocked).count();
    if (isEmpty() || (blockedCount == replaysByFirm.size() && !hasWaiter)) {
      return 0;
    }
    if (blockedCount > 0) {
      waitNanos += elapsedNanos;
      if (waitNanos < MAX_WAIT_NANOS) {
        return 0;
      }
      removeReplays(Backfill::isBlocked);
    }
    try {
      int workCount = feed.client.poll(0);
      for (Replay replay : replaysByFirm.values()) {
        replay.advanceTo(feed.completeStep + 1);
        if (feed.finalStep >= 0 && feed.lastStep >= replay.nextStep - 1) {
          replay.publishProgress(feed.history, feed.finalStep);
        }
      }
      return workCount;
    } catch (FeedException exception) {
      if (!exception.isKeyRevoked()) {
        // A quorum cannot read the next step, which is needed only from a firm's first order on.
        removeReplays(
            replay -> replay.nextStep <= feed.completeStep + 1 && replay.trySkipToFirstOrder());
      }
      // The steps of the other replays may exist.
      failReplays(
          feed.completeStep + 1,
          exception.isOutage() ? Replay.Status.STALLED : Replay.Status.FAILED,
          exception);
    } catch (HistoryDivergedException exception) {
      failReplays(Long.MAX_VALUE, Replay.Status.STALLED, exception);
    }
    return 1;
  }

  /** Ends the replays if no replica serves this pass, so that their clients change gateway. */
  void failIfUnserved() {
    if (feed.isUnserved()) {
      replaysByFirm.values().forEach(replay -> replay.fail(Replay.Status.STALLED, ""));
      removeReplays(_ -> true);
    }
  }

  @Override
  public void close() {
    removeReplays(_ -> true);
    feed.close();
  }

  private void failReplays(long lastStep, Replay.Status status, RuntimeException cause) {
    for (Replay replay : replaysByFirm.values()) {
      if (replay.nextStep <= lastStep) {
        replay.fail(status, String.valueOf(cause.getMessage()));
      }
    }
    removeReplays(_ -> true);
  }

  private void addRecord(int firm, FeedRecord record) {
    Replay replay = replaysByFirm.get(firm);
    if (replay != null) {
      replay.addRecord(record);
    }
  }

  private void removeReplays(Predicate<Replay> filter) {
    List<Replay> removed = replaysByFirm.values().stream().filter(filter).toList();
    for (Replay replay : removed) {
      replay.isInBackfill = false;
      replaysByFirm.remove(replay.firm);
    }
  }

  private static boolean isBlocked(Replay replay) {
    return !replay.hasCapacity();
  }
}
