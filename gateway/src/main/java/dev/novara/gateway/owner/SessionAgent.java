package dev.novara.gateway.owner;

import dev.novara.cluster.launch.CounterNames;
import dev.novara.gateway.cache.CacheFollower;
import dev.novara.gateway.cache.LaneCache;
import dev.novara.gateway.orders.TickSizes;
import dev.novara.gateway.session.HeartbeatTimer;
import dev.novara.gateway.store.Commit;
import dev.novara.gateway.store.CommitCodec;
import dev.novara.gateway.store.Store;
import dev.novara.gateway.transport.Connection;
import dev.novara.gateway.transport.Logon;
import dev.novara.gateway.transport.SessionHandler;
import dev.novara.platform.process.Counters;
import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.ingress.GatewayFault;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.status.AtomicCounter;
import org.jspecify.annotations.Nullable;
import quickfix.Message;

/**
 * A session thread. It follows the log for some lanes, and runs the owners of their firms. The
 * {@code post} methods are for other threads.
 */
public final class SessionAgent implements Agent, SessionHandler, CacheFollower.Listener {
  private static final System.Logger LOGGER = System.getLogger(SessionAgent.class.getName());
  private static final long WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long SHORT_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long TIMER_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final int MAX_FEED_POLL_COUNT = 64;

  private final SessionContext context;
  private final CacheFollower follower;
  private final CommitCodec codec = new CommitCodec();
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final Map<Integer, FirmOwner> owners = new HashMap<>();
  private final Set<Integer> unrecoveredFirms = new HashSet<>();
  private final List<TickSizeQuery> tickSizeQueries = new ArrayList<>();
  private final AtomicCounter cycleCount;
  private final AtomicCounter connectionCount;
  private final InputShare input;
  private final AtomicCounter failedLaneCount;
  private final AtomicCounter behindLaneCount;
  private final AtomicLong timerCount = new AtomicLong();
  private final AtomicBoolean isWaiting = new AtomicBoolean();
  private Set<Integer> unimportedFirms = Set.of();
  private int reportedConnectionCount;
  private int reportedFailedLaneCount;
  private int reportedBehindLaneCount;
  private long timerNanos;
  private long waitNanos;
  private boolean isAwaitingLog;

  private record TickSizeQuery(int firm, long minStep, CompletableFuture<TickSizes> result) {}

  /** See {@link CacheFollower} for {@code acceptsDataLoss}. */
  public SessionAgent(
      SessionContext context, List<LaneCache> lanes, int laneCount, boolean acceptsDataLoss) {
    this.context = context;
    follower =
        new CacheFollower(lanes, laneCount, context.log(), context.clock(), acceptsDataLoss, this);
    Counters counters = context.counters();
    cycleCount = counters.getCounter(CounterNames.GATEWAY_CYCLES);
    connectionCount = counters.getCounter("fix_sessions");
    input = new InputShare(counters.getCounter("fix_received_messages_total"));
    failedLaneCount = counters.getCounter(GatewayFault.NO_FEED.getCounterName());
    behindLaneCount = counters.getCounter(GatewayFault.BEHIND.getCounterName());
    reportedBehindLaneCount = lanes.size();
    behindLaneCount.getAndAdd(reportedBehindLaneCount);
    var unused = counters.getCounter("fix_busy_requests_total");
    unused = counters.getCounter(FirmOwner.INVALID_STATE_COUNTER_NAME);
    timerNanos = context.clock().nanoTime();
  }

  @Override
  public void postConnect(Connection connection, Logon logon) {
    postTask(
        () -> {
          if (unimportedFirms.contains(logon.firm())) {
            LOGGER.log(
                Level.WARNING, "refused firm " + logon.firm() + ": its store is not yet imported");
            connection.discardOutput();
          } else {
            getOrCreateOwner(logon.firm()).connect(connection, logon);
          }
        });
  }

  @Override
  public void postMessage(int firm, Connection connection, Message message) {
    postToOwner(firm, owner -> owner.addInput(connection, message));
  }

  @Override
  public void postEndOfInput(int firm, Connection connection, String reason) {
    postToOwner(firm, owner -> owner.endInput(connection, reason));
  }

  /**
   * Refuses the Logons of {@code firms}, which would start new sessions, and no longer those of
   * others.
   */
  public void postUnimportedFirms(Set<Integer> firms) {
    postTask(() -> unimportedFirms = firms);
  }

  /** Completes the open requests and cancels of {@code firm} without a Logon. */
  public void postRecovery(int firm) {
    postTask(() -> getOrCreateOwner(firm).requestRecovery());
  }

  /** Finds the tick sizes of {@code firm}, once the cache has {@code minStep}, which may be -1. */
  public CompletableFuture<TickSizes> postTickSizeQuery(int firm, long minStep) {
    var query = new TickSizeQuery(firm, minStep, new CompletableFuture<>());
    postTask(() -> tickSizeQueries.add(query));
    return query.result;
  }

  @Override
  public void postShutdown() {
    postTask(() -> owners.values().forEach(owner -> owner.logOut("the gateway is stopping")));
  }

  /** See {@link CacheFollower#getFirstCatchUp}. Any thread may call it. */
  public CompletableFuture<Void> getFirstCatchUp() {
    return follower.getFirstCatchUp();
  }

  /**
   * Returns a count that grows ten times a second unless the thread is blocked. Any thread may call
   * it.
   */
  public long getTimerCount() {
    return timerCount.get();
  }

  /** Ends the thread's wait. Call it after a change that the thread must see. */
  public void wakeUp() {
    if (isWaiting.get() && isWaiting.getAndSet(false)) {
      context.log().wakeUp();
    }
  }

  @Override
  public int doWork() {
    isWaiting.set(waitNanos > 0);
    int workCount = context.link().poll();
    boolean hasInput = workCount > 0 || !tasks.isEmpty();
    int feedCount = follower.poll(hasInput ? 0 : waitNanos, !owners.isEmpty(), isAwaitingLog);
    isWaiting.set(false);
    workCount += feedCount;
    // New input must not displace the results of earlier input.
    for (int count = 0;
        feedCount > 0 && input.isContended() && count < MAX_FEED_POLL_COUNT;
        count++) {
      feedCount = follower.poll(0, true, isAwaitingLog);
    }
    workCount += context.link().poll();
    for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
      task.run();
    }
    if (context.clock().nanoTime() - timerNanos >= 0) {
      checkTimers();
    }
    tickSizeQueries.removeIf(this::tryAnswerQuery);
    pollOwners();
    return workCount;
  }

  @Override
  public @Nullable Commit findOwnCommit(int firm, List<byte[]> records) {
    FirmOwner owner = owners.get(firm);
    return owner == null ? null : owner.findOwnCommit(records);
  }

  @Override
  public void onCommit(int firm, Commit commit) {
    FirmOwner owner = owners.get(firm);
    if (owner != null) {
      owner.handleCommit(commit);
    }
  }

  @Override
  public void onCachesCleared() {
    owners.values().forEach(owner -> owner.end("the venue has lost steps of its session"));
  }

  @Override
  public void onClose() {
    owners.values().forEach(owner -> owner.end(null));
    follower.close();
  }

  @Override
  public String roleName() {
    return "fix-sessions";
  }

  private void checkTimers() {
    long nowNanos = context.clock().nanoTime();
    long pauseNanos =
        nowNanos - (timerNanos - TIMER_INTERVAL_NANOS) - HeartbeatTimer.MAX_CHECK_INTERVAL_NANOS;
    timerNanos = nowNanos + TIMER_INTERVAL_NANOS;
    timerCount.incrementAndGet();
    publishLaneCounts();
    boolean hasOutage =
        follower.checkOutage(owners.keySet().stream().anyMatch(context.link()::hasSequencer));
    for (FirmOwner owner : owners.values()) {
      if (hasOutage) {
        owner.endForOutage("the gateway gets no steps from the replicas");
      } else if (!owner.isEnded()) {
        owner.checkTimers(pauseNanos);
      }
    }
    owners.forEach(
        (firm, owner) -> {
          if (owner.isRecoveryInterrupted()) {
            unrecoveredFirms.add(firm);
          }
        });
    if (!hasOutage && follower.isCurrent()) {
      unrecoveredFirms.forEach(firm -> getOrCreateOwner(firm).requestRecovery());
      unrecoveredFirms.clear();
    }
  }

  private void pollOwners() {
    waitNanos = WAIT_NANOS;
    isAwaitingLog = false;
    int count = 0;
    for (var iterator = owners.values().iterator(); iterator.hasNext(); ) {
      FirmOwner owner = iterator.next();
      boolean hasWork = owner.poll(input);
      if (owner.isEnded()) {
        iterator.remove();
        continue;
      }
      if (hasWork || owner.isWaitingForTime()) {
        waitNanos = hasWork ? 0 : Math.min(waitNanos, SHORT_WAIT_NANOS);
      }
      isAwaitingLog |= owner.isAwaitingLog();
      count += owner.getConnectionCount();
    }
    input.endCycle();
    // All session threads add to these counters.
    cycleCount.increment();
    connectionCount.getAndAdd(count - reportedConnectionCount);
    reportedConnectionCount = count;
  }

  private void publishLaneCounts() {
    failedLaneCount.getAndAdd(follower.getFailedLaneCount() - reportedFailedLaneCount);
    reportedFailedLaneCount = follower.getFailedLaneCount();
    int behindCount = follower.getBehindLaneCount();
    behindLaneCount.getAndAdd(behindCount - reportedBehindLaneCount);
    reportedBehindLaneCount = behindCount;
  }

  private boolean tryAnswerQuery(TickSizeQuery query) {
    if (follower.hasSessionsThrough(query.firm, query.minStep)) {
      try {
        query.result.complete(
            new TickSizes(new Store(follower.getFirm(query.firm)), context.instrument()));
      } catch (MalformedDataException exception) {
        query.result.completeExceptionally(exception);
      }
    }
    return query.result.isDone();
  }

  private FirmOwner getOrCreateOwner(int firm) {
    return owners.compute(
        firm,
        (_, owner) ->
            owner == null || owner.isEnded()
                ? new FirmOwner(firm, context, follower, codec)
                : owner);
  }

  private void postToOwner(int firm, Consumer<FirmOwner> task) {
    postTask(
        () -> {
          FirmOwner owner = owners.get(firm);
          if (owner != null && !owner.isEnded()) {
            task.accept(owner);
          }
        });
  }

  private void postTask(Runnable task) {
    tasks.add(task);
    wakeUp();
  }
}
