package dev.novara.gateway.log;

import dev.novara.client.feed.FeedClient;
import dev.novara.client.feed.FeedException;
import dev.novara.client.feed.FeedListener;
import dev.novara.client.feed.HistoryDivergedException;
import dev.novara.protocol.feed.FeedFilter;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/**
 * Follows the final log while the gateway has clients, and serves their replays: recent steps from
 * a {@link FirmIndex}, and older ones from a {@link Backfill}. It stores nothing.
 *
 * <p>Without clients it follows only finality. Any subscription of a gateway makes admission limit
 * the appliers' lag, for which the first bind or Logon would wait.
 */
public final class LogFollower implements Agent {
  /** Finds the step before which a firm has had no order, among those through {@code minStep}. */
  public interface FirstOrderQuery {
    CompletableFuture<Long> findFirstOrderStep(int firm, long minStep);
  }

  /** A replay that has awaited its fence this long without any progress ends. */
  static final long STALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A replica writes its records only while it has a subscriber. */
  static final long IDLE_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);

  private static final System.Logger LOGGER = System.getLogger(LogFollower.class.getName());
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private static final long IDLE_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** The replicas refuse a revoked key at once, and each attempt costs them a handshake. */
  private static final long MIN_OPEN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Each makes a replica replay the log. */
  private static final int MAX_BACKFILL_COUNT = 4;

  /** A replay that is further ahead of every pass gets its own, if one is free. */
  private static final long MAX_SHARED_STEP_COUNT = 10_000_000;

  private final Function<FeedListener, FeedClient> clientFactory;
  private final FirstOrderQuery query;
  private final BooleanSupplier hasClients;
  private final NanoClock clock;
  private final Queue<Replay> newReplays = new ConcurrentLinkedQueue<>();
  private final List<Replay> replays = new ArrayList<>();
  private final List<Backfill> backfills = new ArrayList<>();
  private final FeedStallDetector stallDetector = new FeedStallDetector();
  private final ReplicaSelector selector;
  private @Nullable FirmFeed feed;

  /** It is null until there is a client, and {@link #feed} has learned the final step. */
  private @Nullable FirmIndex index;

  private long cycleNanos;
  private long nextOpenNanos;
  private long lastClientNanos;
  private long lastProgressNanos;

  public LogFollower(
      Function<FeedListener, FeedClient> clientFactory,
      FirstOrderQuery query,
      BooleanSupplier hasClients,
      ReplicaLagMonitor lagMonitor,
      NanoClock clock) {
    this.clientFactory = clientFactory;
    this.query = query;
    this.hasClients = hasClients;
    this.clock = clock;
    cycleNanos = clock.nanoTime();
    nextOpenNanos = cycleNanos;
    selector = new ReplicaSelector(lagMonitor, cycleNanos);
  }

  /** Any thread may call it. */
  public void startReplay(Replay replay) {
    newReplays.add(replay);
  }

  @Override
  public String roleName() {
    return "log-follower";
  }

  @Override
  public int doWork() {
    long nowNanos = clock.nanoTime();
    long elapsedNanos = nowNanos - cycleNanos;
    cycleNanos = nowNanos;
    for (Replay replay = newReplays.poll(); replay != null; replay = newReplays.poll()) {
      replays.add(replay);
    }
    replays.removeIf(Replay::isEnded);
    replays.forEach(Replay::applyExtension);
    boolean needsRecords = hasClients.getAsBoolean();
    if (needsRecords) {
      lastClientNanos = nowNanos;
    } else if (index != null && nowNanos - lastClientNanos > IDLE_TIMEOUT_NANOS) {
      onClose();
    }
    if (feed == null && nowNanos - nextOpenNanos < 0) {
      return 0;
    }
    FirmFeed current = feed == null ? openFeed() : feed;
    feed = current;
    try {
      if (index == null && !needsRecords) {
        current.client.poll(IDLE_POLL_NANOS);
        selector.checkFinalityFeed(current.client, nowNanos);
        lastProgressNanos = nowNanos;
        return 0;
      }
      int workCount = pollFeed(current, nowNanos);
      FirmIndex currentIndex = index;
      if (currentIndex != null) {
        replays.forEach(replay -> advanceReplay(replay, current, currentIndex));
        workCount += pollBackfills(current, currentIndex, elapsedNanos);
      }
      return workCount;
    } catch (FeedException | HistoryDivergedException exception) {
      LOGGER.log(Level.WARNING, "following the log from its end again: " + exception.getMessage());
      replays.forEach(replay -> replay.fail(Replay.Status.STALLED, ""));
      onClose();
      return 1;
    }
  }

  @Override
  public void onClose() {
    backfills.forEach(Backfill::close);
    backfills.clear();
    if (feed != null) {
      feed.close();
    }
    feed = null;
    index = null;
  }

  private FirmFeed openFeed() {
    nextOpenNanos = cycleNanos + MIN_OPEN_INTERVAL_NANOS;
    var newFeed =
        new FirmFeed(
            clientFactory,
            (firm, record) -> {
              if (index != null) {
                index.addRecord(firm, record);
              }
            });
    newFeed.client.subscribe(1, FeedFilter.FINALITY_ONLY, FeedClient.ANY_INCARNATION);
    return newFeed;
  }

  private int pollFeed(FirmFeed current, long nowNanos) {
    long previousStep = current.lastStep;
    int workCount = current.client.poll(replays.isEmpty() ? POLL_NANOS : 0);
    if (index == null && current.finalStep >= 0) {
      index = new FirmIndex(current.finalStep + 1);
      current.subscribe(current.finalStep + 1);
    }
    boolean isBehind = false;
    for (Replay replay : replays) {
      isBehind |= replay.fenceStep > current.completeStep;
    }
    isBehind &= !current.client.isInLongStep();
    if (stallDetector.isStalled(
        isBehind,
        current.finalStep > current.completeStep,
        current.lastStep,
        current.client.getRoundTripNanos(),
        nowNanos)) {
      current.client.leaveReplica();
    }
    if (index != null) {
      selector.checkFeed(current.client, nowNanos);
    }
    if (!isBehind || current.lastStep != previousStep) {
      lastProgressNanos = nowNanos;
    } else if (nowNanos - lastProgressNanos > STALL_TIMEOUT_NANOS) {
      replays.stream()
          .filter(replay -> replay.fenceStep > current.completeStep)
          .forEach(replay -> replay.fail(Replay.Status.STALLED, ""));
    }
    return workCount;
  }

  private void advanceReplay(Replay replay, FirmFeed current, FirmIndex currentIndex) {
    if (replay.isEnded() || replay.isInBackfill) {
      return;
    }
    if (needsBackfill(replay, currentIndex)) {
      // A pass takes only a replay that has capacity.
      publishIfFull(replay, current);
      pollFirstOrderStep(replay);
      return;
    }
    if (replay.nextStep <= replay.fenceStep && currentIndex.copyRecords(replay)) {
      replay.advanceTo(current.completeStep + 1);
    }
    if (replay.nextStep <= replay.fenceStep || current.finalStep < replay.fenceStep) {
      publishIfFull(replay, current);
    } else if (current.history.getEpochOfStep(replay.fenceStep) == replay.fenceEpoch) {
      replay.complete(current.history);
    } else {
      // The replica is of another incarnation than the sequencer.
      replay.fail(Replay.Status.STALLED, "");
      current.client.leaveReplica();
    }
  }

  private static void publishIfFull(Replay replay, FirmFeed current) {
    if (current.finalStep >= replay.nextStep - 1 && !replay.hasCapacity()) {
      replay.publishProgress(current.history, current.finalStep);
    }
  }

  private static boolean needsBackfill(Replay replay, FirmIndex currentIndex) {
    return !replay.isEnded()
        && replay.nextStep <= replay.fenceStep
        && !currentIndex.coversReplay(replay);
  }

  private void pollFirstOrderStep(Replay replay) {
    if (replay.firstOrderStepQuery == null) {
      replay.firstOrderStepQuery = query.findFirstOrderStep(replay.firm, replay.fenceStep);
    }
    if (replay.firstOrderStepQuery.isCompletedExceptionally()) {
      replay.fail(Replay.Status.STALLED, "");
    } else if (replay.firstOrderStepQuery.isDone() && !replay.isFirstOrderStepKnown) {
      replay.setFirstOrderStep(Math.max(1, replay.firstOrderStepQuery.resultNow()));
    }
  }

  private int pollBackfills(FirmFeed current, FirmIndex currentIndex, long elapsedNanos) {
    if (replays.isEmpty() && backfills.isEmpty()) {
      return 0;
    }
    List<Replay> waiters =
        replays.stream()
            .filter(replay -> replay.isFirstOrderStepKnown && !replay.isInBackfill)
            .filter(replay -> replay.hasCapacity() && needsBackfill(replay, currentIndex))
            .sorted(Comparator.comparingLong(replay -> replay.nextStep))
            .toList();
    waiters.forEach(this::assignBackfill);
    boolean hasWaiter = waiters.stream().anyMatch(replay -> !replay.isInBackfill);
    int workCount = 0;
    for (Backfill backfill : List.copyOf(backfills)) {
      workCount +=
          backfill.poll(elapsedNanos, replay -> needsBackfill(replay, currentIndex), hasWaiter);
      // While the live feed is served, a pass's failures are refusals, which end it by themselves.
      if (current.isUnserved()) {
        backfill.failIfUnserved();
      }
      if (backfill.isEmpty()) {
        backfill.close();
        backfills.remove(backfill);
      }
    }
    return workCount;
  }

  private void assignBackfill(Replay replay) {
    boolean hasFreePass = backfills.size() < MAX_BACKFILL_COUNT;
    for (Backfill backfill : backfills) {
      if (backfill.tryAdd(replay, hasFreePass ? MAX_SHARED_STEP_COUNT : Long.MAX_VALUE)) {
        return;
      }
    }
    if (hasFreePass) {
      backfills.add(new Backfill(clientFactory, replay.nextStep));
      backfills.getLast().tryAdd(replay, 1);
    }
  }
}
