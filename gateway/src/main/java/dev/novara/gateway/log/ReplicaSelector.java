package dev.novara.gateway.log;

import dev.novara.client.feed.FeedClient;
import dev.novara.gateway.log.ReplicaLagMonitor.Lag;
import java.lang.System.Logger.Level;
import java.util.concurrent.TimeUnit;

/** Moves one feed from a replica that delivers, but lags, to the most advanced one. */
final class ReplicaSelector {
  static final int NO_CHANGE = -1;

  /** The complete step of a feed without records, which no change of replica delays. */
  static final long NO_POSITION = -1;

  private static final long MAX_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  /** It applies if the other replica would need a replay. */
  private static final long MAX_REPLAY_LAG_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A replica's first subscriber delays its applier, which must not cause the next change. */
  private static final long MIN_CHANGE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final System.Logger LOGGER = System.getLogger(ReplicaSelector.class.getName());

  private final ReplicaLagMonitor monitor;
  private long nextCheckNanos;

  /** The last check at which the feed was in no long step. */
  private long stepStartNanos;

  ReplicaSelector(ReplicaLagMonitor monitor, long nowNanos) {
    this.monitor = monitor;
    nextCheckNanos = nowNanos;
    stepStartNanos = nowNanos;
  }

  /** Call it after each poll of {@code client}. */
  void checkFeed(FeedClient client, long nowNanos) {
    checkReplica(client, client.getCompleteStep(), nowNanos);
  }

  /** As {@link #checkFeed}, for finality alone. A slow replica of such a feed slows admission. */
  void checkFinalityFeed(FeedClient client, long nowNanos) {
    checkReplica(client, NO_POSITION, nowNanos);
  }

  private void checkReplica(FeedClient client, long completeStep, long nowNanos) {
    int index = client.getReplicaIndex();
    if (index < 0) {
      return;
    }
    int nextIndex = selectReplica(index, completeStep, client.isInLongStep(), nowNanos);
    if (nextIndex != NO_CHANGE) {
      LOGGER.log(
          Level.INFO, "a feed moves from replica" + index + ", which lags, to replica" + nextIndex);
      client.moveToReplica(nextIndex);
    }
  }

  /** Returns the index of the replica to move to, or {@link #NO_CHANGE}. */
  int selectReplica(int index, long completeStep, boolean isInLongStep, long nowNanos) {
    if (nowNanos - nextCheckNanos < 0) {
      return NO_CHANGE;
    }
    nextCheckNanos = nowNanos + CHECK_INTERVAL_NANOS;
    stepStartNanos = isInLongStep ? stepStartNanos : nowNanos;
    Lag lag = monitor.pollLags().get(index);
    long missingSteps = completeStep == NO_POSITION ? 0 : lag.bestStep() - completeStep;
    boolean needsReplay = isInLongStep || missingSteps > monitor.getMaxLiveSteps();
    // A replay repeats the long step, so the other replica must have been three times as fast.
    long maxLagNanos =
        needsReplay
            ? Math.max(MAX_REPLAY_LAG_NANOS, (nowNanos - stepStartNanos) / 3 * 2)
            : MAX_LAG_NANOS;
    if (completeStep >= lag.targetStep() || lag.durationNanos() < maxLagNanos) {
      return NO_CHANGE;
    }
    nextCheckNanos = nowNanos + MIN_CHANGE_INTERVAL_NANOS;
    return lag.bestIndex();
  }
}
