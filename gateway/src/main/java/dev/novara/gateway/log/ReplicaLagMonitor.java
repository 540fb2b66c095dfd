package dev.novara.gateway.log;

import dev.novara.client.feed.FeedQueries;
import dev.novara.client.feed.FeedQueries.StatusResult;
import dev.novara.platform.thread.AgentThreads;
import dev.novara.platform.thread.CpuAffinity;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.Limits;
import dev.novara.protocol.feed.ReplicaState;
import dev.novara.protocol.feed.ReplicaStatus;
import dev.novara.protocol.net.Credentials;
import dev.novara.replica.feed.FeedSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.SleepingIdleStrategy;
import org.agrona.concurrent.SystemNanoClock;
import org.jspecify.annotations.Nullable;

/**
 * Compares the replicas' applied steps while any {@link ReplicaSelector} is in use. A lag is the
 * time from one replica's report of a step to a later request that another answers without it.
 * Neither a slow link nor a pause of this thread can therefore show one.
 */
public final class ReplicaLagMonitor implements Agent {
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final Duration STATUS_TIMEOUT = Duration.ofMillis(300);

  /**
   * A replica lacked {@code targetStep} for {@code durationNanos}, in which the one with {@code
   * bestIndex} has reached {@code bestStep}.
   */
  record Lag(long targetStep, long durationNanos, int bestIndex, long bestStep) {
    static final Lag NONE = new Lag(0, 0, 0, 0);
  }

  private final Supplier<List<StatusResult>> statusQuery;
  private final long maxLiveSteps;
  private final NanoClock clock;
  private final long[] targetSteps = new long[Limits.REPLICA_COUNT];
  private final long[] targetNanos = new long[Limits.REPLICA_COUNT];
  private volatile List<Lag> lags = Collections.nCopies(Limits.REPLICA_COUNT, Lag.NONE);
  private volatile boolean isInUse;
  private Runnable closeAction = () -> {};

  /** A replica serves its last {@code maxLiveSteps} without a replay. */
  public ReplicaLagMonitor(
      Supplier<List<StatusResult>> statusQuery, long maxLiveSteps, NanoClock clock) {
    this.statusQuery = statusQuery;
    this.maxLiveSteps = maxLiveSteps;
    this.clock = clock;
  }

  public static ReplicaLagMonitor start(
      ClusterConfig config, Credentials credentials, AgentThreads threads) {
    var queries = FeedQueries.create(credentials, config.getFeedAddresses(), STATUS_TIMEOUT);
    var settings = FeedSettings.createDefault(config.snapshotIntervalSteps(), config.idleMode());
    // Events take the other half of the ring.
    var monitor =
        new ReplicaLagMonitor(
            queries::getStatuses, settings.liveRingCapacity() / 2, SystemNanoClock.INSTANCE);
    monitor.closeAction = queries::close;
    threads.start(monitor, new SleepingIdleStrategy(INTERVAL_NANOS), CpuAffinity.UNPINNED);
    return monitor;
  }

  @Override
  public String roleName() {
    return "replica-lag";
  }

  /** Runs one round of queries. It returns 0, so that the thread sleeps after each. */
  @Override
  public int doWork() {
    if (!isInUse) {
      return 0;
    }
    isInUse = false;
    long requestNanos = clock.nanoTime();
    List<StatusResult> results = statusQuery.get();
    List<Lag> newLags = new ArrayList<>();
    for (StatusResult result : results) {
      newLags.add(updateLag(result, results, requestNanos));
    }
    lags = newLags;
    return 0;
  }

  @Override
  public void onClose() {
    closeAction.run();
  }

  long getMaxLiveSteps() {
    return maxLiveSteps;
  }

  /** Asks for another round, and returns the result of the last one, by replica index. */
  List<Lag> pollLags() {
    isInUse = true;
    return lags;
  }

  private Lag updateLag(StatusResult result, List<StatusResult> results, long requestNanos) {
    int index = result.replicaIndex();
    ReplicaStatus status = result.status();
    if (status == null) {
      return Lag.NONE;
    }
    int bestIndex = index;
    long bestStep = status.appliedStep();
    for (StatusResult other : results) {
      long step = getServedStep(other.status(), status.promisedEpoch());
      if (step > bestStep) {
        bestIndex = other.replicaIndex();
        bestStep = step;
      }
    }
    if (status.appliedStep() < targetSteps[index] && bestStep >= targetSteps[index]) {
      return new Lag(targetSteps[index], requestNanos - targetNanos[index], bestIndex, bestStep);
    }
    targetSteps[index] = bestStep;
    targetNanos[index] = clock.nanoTime();
    return Lag.NONE;
  }

  /** The steps of another epoch may be of an abandoned history. */
  private static long getServedStep(@Nullable ReplicaStatus status, int epoch) {
    return status != null
            && status.state() == ReplicaState.SYNCED
            && status.hasSequencer()
            && status.promisedEpoch() == epoch
        ? status.appliedStep()
        : 0;
  }
}
