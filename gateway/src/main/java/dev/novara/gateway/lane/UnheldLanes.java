package dev.novara.gateway.lane;

import dev.novara.gateway.store.LogMarker;
import dev.novara.gateway.store.Store;
import dev.novara.gateway.store.Store.Table;
import dev.novara.protocol.ClusterConfig;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Exposes an old copy of a store that holds no lane, and so has no resume point from which to read
 * a {@link LogMarker}. Such a store records the venue's final step. If it may be an old copy at its
 * next start, it searches the later steps of each lane. Only the session thread uses the store.
 */
public final class UnheldLanes {
  private static final long RETRY_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** A search reads the steps of the gateway's downtime, and of at most this time before it. */
  private static final long POSITION_INTERVAL_NANOS = Duration.ofMinutes(1).toNanos();

  /** Bounds the search of a store that has never reached the replicas, and so a Logon's wait. */
  private static final long MAX_STEP_COUNT_WITHOUT_POSITION = 1 << 24;

  private final ClusterConfig config;
  private final ClusterConfig.Gateway gateway;
  private final Store store;
  private final Executor sessionThread;
  private final LeaderLocation leaders;
  private final long startMillis = System.currentTimeMillis();
  private final Map<Integer, Position> positionsByLane = new HashMap<>();
  private final Map<Integer, CountDownLatch> searchLatchesByLane = new ConcurrentHashMap<>();
  private volatile boolean needsPositions;

  /**
   * A marker after {@code step} whose time is after {@code timeMillis} is that of a later store.
   *
   * @param step -1 until the replicas have answered
   * @param needsSearch whether a start since then has lacked the proof that the store is the latest
   */
  record Position(long step, long timeMillis, boolean needsSearch) {}

  public UnheldLanes(
      ClusterConfig config, ClusterConfig.Gateway gateway, Store store, Executor sessionThread) {
    this.config = config;
    this.gateway = gateway;
    this.store = store;
    this.sessionThread = sessionThread;
    leaders = new LeaderLocation(config, gateway);
    needsPositions = holdsNoLane();
    boolean isUpgraded = isUnusedStoreOfEarlierRelease();
    for (int lane = 0; lane < config.venue().laneCount(); lane++) {
      loadPosition(lane, isUpgraded ? createUpgradePosition(lane) : findPosition(lane));
    }
  }

  public void startThreads() {
    positionsByLane.forEach(
        (lane, position) -> {
          if (position.needsSearch) {
            Thread.ofPlatform().name("fix-search").daemon().start(() -> searchLane(lane, position));
          }
        });
    Thread.ofPlatform().name("fix-position").daemon().start(this::queryPositions);
  }

  /** Any thread may call it. Returns false if the search has not ended within the timeout. */
  public boolean waitForSearch(int lane, long timeoutNanos) throws InterruptedException {
    CountDownLatch latch = searchLatchesByLane.get(lane);
    return latch == null || latch.await(timeoutNanos, TimeUnit.NANOSECONDS);
  }

  public boolean hasPendingSearch() {
    return !searchLatchesByLane.isEmpty();
  }

  /**
   * Returns the time that the first marker of the unheld {@code lane} must exceed. During a search
   * it is a stored one, which precedes the lane's first Logon in any later state of the store.
   */
  public long getInitialMarkerMillis(int lane) {
    Position position = positionsByLane.get(lane);
    long storedMillis =
        Math.max(
            position == null ? 0 : position.timeMillis,
            Objects.requireNonNullElse(findStartMillis(lane), 0L));
    return hasPendingSearch() && (position != null || storedMillis > 0)
        ? storedMillis
        : startMillis;
  }

  private boolean isUnusedStoreOfEarlierRelease() {
    return store.hasCommits()
        && IntStream.range(0, config.venue().laneCount())
            .noneMatch(lane -> holdsLane(lane) || findPosition(lane) != null);
  }

  /**
   * Release 0.4.0 stored the time of its start for each of its lanes. Any other has no position if
   * another gateway can have served it. A store without such times precedes every marker.
   */
  private @Nullable Position createUpgradePosition(int lane) {
    Long timeMillis = findStartMillis(lane);
    if (timeMillis != null) {
      return new Position(-1, timeMillis, false);
    }
    long lastStartMillis =
        IntStream.range(0, config.venue().laneCount())
            .mapToLong(other -> Objects.requireNonNullElse(findStartMillis(other), 0L))
            .max()
            .orElse(0);
    return lastStartMillis > 0 && config.gateways().size() > 1
        ? null
        : new Position(-1, lastStartMillis, false);
  }

  private @Nullable Long findStartMillis(int lane) {
    return store.findValue(Table.LOG_MARKER, lane, 0L, Long.class);
  }

  private @Nullable Position findPosition(int lane) {
    return store.findValue(Table.UNHELD_LANE, lane, 0L, Position.class);
  }

  private void loadPosition(int lane, @Nullable Position stored) {
    boolean isOwnLane = gateway.lanes().contains(lane);
    boolean needsSearch =
        isOwnLane
            && stored != null
            && (stored.needsSearch || (needsPositions && store.mayBeOldCopy()));
    // A lane of no gateway can be added later. Another gateway's markers would refuse this store.
    boolean isForeignLane =
        !isOwnLane && config.gateways().stream().anyMatch(other -> other.lanes().contains(lane));
    if (isForeignLane || !(needsPositions || needsSearch)) {
      store.deleteValue(Table.UNHELD_LANE, lane, 0L);
    } else if (stored != null && needsSearch) {
      savePosition(lane, new Position(stored.step, stored.timeMillis, true));
      searchLatchesByLane.put(lane, new CountDownLatch(1));
    } else {
      savePosition(lane, new Position(stored == null ? -1 : stored.step, startMillis, false));
    }
  }

  private void searchLane(int lane, Position position) {
    var search = new MarkerSearch(config, lane);
    while (true) {
      long finalStep = leaders.queryFinalStep(lane);
      long searchedStep =
          position.step < 0
              ? Math.max(0, finalStep - MAX_STEP_COUNT_WITHOUT_POSITION)
              : position.step;
      if (finalStep >= 0 && search.tryReadSteps(searchedStep + 1, finalStep)) {
        sessionThread.execute(
            () -> endSearch(lane, position, search.getLatestMarkerMillis(), finalStep));
        return;
      }
      LockSupport.parkNanos(RETRY_INTERVAL_NANOS);
    }
  }

  private void endSearch(int lane, Position position, long markerMillis, long finalStep) {
    new LogMarker(gateway.directory().resolve("store"), position.timeMillis)
        .checkTime(markerMillis);
    savePosition(lane, new Position(finalStep, position.timeMillis, false));
    searchLatchesByLane.remove(lane).countDown();
  }

  private void queryPositions() {
    // The lanes take turns, because the key of any may be missing.
    for (int index = 0; needsPositions; index = (index + 1) % gateway.lanes().size()) {
      long finalStep = leaders.queryFinalStep(gateway.lanes().get(index));
      sessionThread.execute(() -> advancePositions(finalStep));
      LockSupport.parkNanos(finalStep < 0 ? RETRY_INTERVAL_NANOS : POSITION_INTERVAL_NANOS);
    }
  }

  private void advancePositions(long finalStep) {
    needsPositions = holdsNoLane();
    if (needsPositions && finalStep >= 0) {
      Map.copyOf(positionsByLane)
          .forEach(
              (lane, position) -> {
                if (!position.needsSearch && position.step != finalStep) {
                  savePosition(lane, new Position(finalStep, position.timeMillis, false));
                }
              });
    }
  }

  /** Once it holds one, the first Logon of each further lane logs a marker on that one. */
  private boolean holdsNoLane() {
    return gateway.lanes().stream().noneMatch(this::holdsLane);
  }

  private boolean holdsLane(int lane) {
    return store.findValue(Table.RESUME_POINT, lane, 0L, byte[].class) != null;
  }

  private void savePosition(int lane, Position position) {
    positionsByLane.put(lane, position);
    store.putValue(Table.UNHELD_LANE, lane, 0L, position);
  }
}
