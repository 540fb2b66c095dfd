package dev.novara.gateway;

import dev.novara.client.ResumePoint;
import dev.novara.client.feed.FeedQueries;
import dev.novara.cluster.launch.CounterNames;
import dev.novara.gateway.lane.LaneAgent;
import dev.novara.gateway.lane.LaneHistory;
import dev.novara.gateway.lane.LaneLink;
import dev.novara.gateway.lane.UnheldLanes;
import dev.novara.gateway.orders.DisconnectState;
import dev.novara.gateway.orders.FinalStep;
import dev.novara.gateway.orders.Instrument;
import dev.novara.gateway.orders.LaneRequest;
import dev.novara.gateway.store.LogMarker;
import dev.novara.gateway.store.Store;
import dev.novara.gateway.store.Store.Table;
import dev.novara.gateway.transport.Connection;
import dev.novara.gateway.transport.Logon;
import dev.novara.platform.process.Counters;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.Limits;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.feed.ControlState;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.net.Principal;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.HighResolutionClock;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.SystemNanoClock;
import org.agrona.concurrent.status.AtomicCounter;
import org.jspecify.annotations.Nullable;
import quickfix.Message;

/**
 * The session thread, which owns the store and every firm. A transaction has a bounded share of
 * each firm's input and results, and is filled while the store flushes the one before. Its FIX
 * messages and lane requests are released only after its own flush. So whatever another process has
 * seen of the gateway is in the store. The {@code post} methods are for other threads.
 */
public final class SessionAgent implements Agent {
  private static final System.Logger LOGGER = System.getLogger(SessionAgent.class.getName());

  /** A transaction reports this many results, and more for each message, so that they keep pace. */
  private static final int MIN_RESULTS_PER_COMMIT = 64;

  private static final int RESULTS_PER_MESSAGE = 3;

  /** A lane with more unreported results leaves further ones on the replicas. */
  private static final int MAX_LANE_BACKLOG = 1 << 20;

  private static final Duration QUERY_RETRY_INTERVAL = Duration.ofMillis(500);
  private static final long MAX_QUERY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long TIMER_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Resume points alone cause a commit only this often, because its flush delays the next one. */
  private static final long RESUME_POINT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ClusterConfig config;
  private final Instrument instrument;
  private final Store store;
  private final LaneAgent lanes;
  private final UnheldLanes unheldLanes;
  private final NanoClock sessionClock;
  private final AtomicCounter cycleCount;
  private final AtomicCounter connectionCount;
  private final AtomicCounter messageCount;
  private final AtomicCounter failureCount;
  private final AtomicCounter absentFeedCount;
  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
  private final List<Runnable> cycleTasks = new ArrayList<>();
  private final List<Runnable> committedActions = new ArrayList<>();
  private final Map<Integer, Firm> firms = new HashMap<>();
  private final Map<Integer, LaneState> laneStates = new HashMap<>();

  /** The lanes whose missed steps may still expose the store as an old copy. */
  private final Set<Integer> unverifiedLanes = new HashSet<>();

  private final ResultBacklog backlog = new ResultBacklog();
  private final Set<Connection> connections = new HashSet<>();
  private long nextTimerNanos = System.nanoTime();
  private long nextResumePointNanos = System.nanoTime();
  private int resultBudget = MIN_RESULTS_PER_COMMIT;
  private boolean hasWork;

  private static final class LaneState {
    volatile CountDownLatch catchUpLatch = new CountDownLatch(1);
    final AtomicLong backlogSize = new AtomicLong();

    /** Whether the store has held the lane, or knows its firms' earlier requests. It is locked. */
    boolean isHistoryKnown;

    /** The final step of the query that set {@link #isHistoryKnown}, or 0. */
    volatile long historyStep;

    /** All steps before it are reported or in the backlog. */
    @Nullable ResumePoint endPoint;

    boolean hasAdvanced;
    boolean isRecovered;

    /** Whether the gateway has run without the lane, and has not caught up with it since. */
    boolean isReturning;

    /** Whether a lost, later state of the store may have sent the reports that are due. */
    boolean mayRepeatReports;

    /** The time in the lane's last {@link LogMarker}. */
    long markerMillis;

    /** Whether {@link #markerMillis} may precede the lane's first Logon. */
    boolean needsLogonTime;

    long markerNanos;

    /** Whether a request, a fill, a removal or a new lane was stored since that marker. */
    boolean hasUnmarkedEvents;
  }

  private final class FirmLane implements Firm.Lane {
    private final int firm;

    FirmLane(int firm) {
      this.firm = firm;
    }

    @Override
    public void submitRequest(LaneRequest request, long ageNanos) {
      long creationNanos = System.nanoTime() - ageNanos;
      postAfterCommit(firm, link -> link.submitRequest(request, creationNanos));
      getLaneState(getLane(firm)).hasUnmarkedEvents = true;
    }

    @Override
    public void setOptions(Firm.Options options) {
      postAfterCommit(firm, link -> link.setOptions(firm, options));
    }

    @Override
    public void runAfterResults(Runnable action) {
      if (!backlog.hasTasks(firm)) {
        action.run();
        return;
      }
      addResult(
          firm,
          getEndStep(getLane(firm)),
          0,
          _ -> {
            action.run();
            return true;
          });
    }
  }

  /** Loads the state of {@code store}, and adds the gateway's lanes to {@code lanes}. */
  SessionAgent(
      ClusterConfig config,
      ClusterConfig.Gateway gateway,
      Store store,
      LaneAgent lanes,
      Counters counters) {
    this(config, gateway, store, lanes, counters, SystemNanoClock.INSTANCE);
  }

  /** {@code sessionClock} drives the timers of the FIX sessions. */
  SessionAgent(
      ClusterConfig config,
      ClusterConfig.Gateway gateway,
      Store store,
      LaneAgent lanes,
      Counters counters,
      NanoClock sessionClock) {
    this.config = config;
    this.sessionClock = sessionClock;
    this.store = store;
    this.lanes = lanes;
    unheldLanes = new UnheldLanes(config, gateway, store, tasks::add);
    instrument = new Instrument(gateway.symbol(), gateway.currency(), gateway.tickSize());
    cycleCount = counters.getCounter(CounterNames.GATEWAY_CYCLES);
    connectionCount = counters.getCounter("fix_sessions");
    messageCount = counters.getCounter("fix_received_messages_total");
    failureCount = counters.getCounter("fix_busy_requests_total");
    absentFeedCount = counters.getCounter("fix_lanes_without_feed");
    for (int lane = 0; lane < config.venue().laneCount(); lane++) {
      if (!gateway.lanes().contains(lane) && findResumePoint(lane) != null) {
        store.putValue(Table.RELEASED_LANE, lane, 0L, true);
      }
    }
    for (int lane : gateway.lanes()) {
      ResumePoint point = findResumePoint(lane);
      var state = new LaneState();
      state.endPoint = point;
      state.isHistoryKnown = point != null;
      if (point != null && store.mayBeOldCopy()) {
        unverifiedLanes.add(lane);
      }
      if (store.mayBeOldCopy()) {
        // The markers since the release can be those of a later state of this store.
        store.deleteValue(Table.RELEASED_LANE, lane, 0L);
      }
      state.isReturning = store.findValue(Table.RELEASED_LANE, lane, 0L, Boolean.class) != null;
      state.mayRepeatReports = point != null && (store.mayBeOldCopy() || state.isReturning);
      // The markers of a lost store, or of a gateway that had the lane, are earlier than a new one.
      if (point == null) {
        state.markerMillis = unheldLanes.getInitialMarkerMillis(lane);
        state.needsLogonTime = true;
      } else {
        state.markerMillis =
            state.isReturning
                ? System.currentTimeMillis()
                : Objects.requireNonNullElse(
                    store.findValue(Table.LOG_MARKER, lane, 0L, Long.class), 0L);
      }
      store.putValue(Table.LOG_MARKER, lane, 0L, state.markerMillis);
      state.markerNanos = System.nanoTime() - (point == null ? 0 : LogMarker.INTERVAL.toNanos());
      laneStates.put(lane, state);
      List<Integer> numbers = store.listValues(Table.FIRM, lane, Integer.class);
      long reportedStep =
          numbers.stream().mapToLong(number -> getFirm(number).getAppliedStep()).max().orElse(0);
      var link =
          new LaneLink(
              config, gateway, lane, state.endPoint, reportedStep, state.markerMillis, this);
      lanes.addLink(lane, link);
      for (int number : numbers) {
        Firm firm = getFirm(number);
        firm.pendingRequests.getRequests().forEach(link::addOpenRequest);
        if (firm.notices.hasOpenNotices()) {
          link.markOpenNotices();
        }

        if (firm.mayBeRegistered()) {
          link.markRegistration(number);
        }
        if (firm.hasUpgradedRegistration()) {
          link.markUpgradedRegistration(number);
        }
        if (firm.hasNoEndRequest()) {
          link.markNoEndRequest(number);
        }
        link.restoreRegistrationStatus(number, firm.getAppliedStep(), firm.getRegistrationStatus());
        firm.onLogout();
        if (firm.orders.hasUpgradedOrders()) {
          link.watchCloses();
        }
      }
    }
  }

  /**
   * Opens the lane of {@code firm}, if this is its first logon, and waits until the lane has read
   * the steps that it missed. Returns false after {@code timeout}.
   */
  public boolean waitForLane(int firm, Duration timeout) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!tryQueryHistory(getLane(firm), deadlineNanos)) {
      Thread.sleep(QUERY_RETRY_INTERVAL);
      if (System.nanoTime() - deadlineNanos >= 0) {
        return false;
      }
    }
    if (!unheldLanes.waitForSearch(getLane(firm), deadlineNanos - System.nanoTime())) {
      return false;
    }
    long historyStep = getLaneState(getLane(firm)).historyStep;
    lanes.postToLane(getLane(firm), link -> link.claimLane(historyStep));
    long remainingNanos = deadlineNanos - System.nanoTime();
    return getLaneState(getLane(firm)).catchUpLatch.await(remainingNanos, TimeUnit.NANOSECONDS);
  }

  /**
   * Queries which firms of {@code lane} are registered at {@code minStep} or later, and blocks for
   * that. Returns false if the query fails.
   */
  public boolean tryQueryRegistrations(int lane, long minStep) {
    try (var queries = createQueries(lane, MAX_QUERY_TIMEOUT_NANOS)) {
      queries.getControlState(minStep).firms().forEach(this::postInheritedRegistration);
      return true;
    } catch (NovaraException exception) {
      logQueryFailure(lane, exception);
      return false;
    }
  }

  public boolean isServed(int firm) {
    return firm < Limits.MAX_FIRMS && laneStates.containsKey(getLane(firm));
  }

  /** Returns whether {@code lane} must pass on no further results for now. */
  public boolean isBacklogFull(int lane) {
    return getLaneState(lane).backlogSize.get() > MAX_LANE_BACKLOG;
  }

  public void postConnect(Connection connection, Logon logon) {
    tasks.add(
        () -> {
          connections.add(connection);
          getFirm(logon.firm()).session.connect(connection, logon);
        });
  }

  public void postMessage(int firm, Connection connection, Message message) {
    tasks.add(() -> getFirm(firm).session.addInput(connection, message));
  }

  public void postEndOfInput(int firm, Connection connection, String reason) {
    tasks.add(() -> getFirm(firm).session.endInput(connection, reason));
  }

  /** Sends a Logout to every firm, and refuses further logons. */
  public void postShutdown() {
    tasks.add(() -> firms.values().forEach(firm -> firm.session.logOut("the gateway is stopping")));
  }

  /** Runs {@code action} after the firm's earlier results, and again until it returns true. */
  public void postResult(int firm, Predicate<Firm> action) {
    getLaneState(getLane(firm)).backlogSize.incrementAndGet();
    tasks.add(() -> addResult(firm, getEndStep(getLane(firm)), 1, action));
  }

  /** Reports a request that is not in the final log, and never will be. */
  public void postFailure(LaneRequest request) {
    postResult(
        request.firm(),
        firm -> {
          failureCount.incrementRelease();
          firm.results.failRequest(request);
          return true;
        });
  }

  /** Reports all final steps of {@code lane} from its previous resume point to {@code point}. */
  public void postFinalSteps(int lane, List<FinalStep> steps, ResumePoint point) {
    LaneState state = getLaneState(lane);
    steps.forEach(step -> state.backlogSize.addAndGet(step.getPartCount()));
    tasks.add(
        () -> {
          for (FinalStep step : steps) {
            addResult(
                step.firm,
                step.step,
                step.getPartCount(),
                firm -> {
                  state.hasUnmarkedEvents |= !step.events.isEmpty();
                  return firm.continueStep(step);
                });
          }
          if (state.endPoint == null) {
            // An earlier copy of the store does not hold this lane, and reads only the others'
            // markers.
            laneStates.values().forEach(other -> other.hasUnmarkedEvents |= other.endPoint != null);
          }
          state.endPoint = point;
          state.hasAdvanced = true;
        });
  }

  public void postRegistration(int firm, DisconnectState.Change change) {
    tasks.add(() -> getFirm(firm).confirmRegistration(change));
  }

  /** Calls {@link LaneLink#confirmSession} once {@code firm} has answered a new TestRequest. */
  public void postSessionCheck(int firm, long stallNumber) {
    Runnable confirmation =
        () -> lanes.postToLane(getLane(firm), link -> link.confirmSession(firm, stallNumber));
    tasks.add(() -> getFirm(firm).session.checkPeer(confirmation));
  }

  /** Reports a close that follows the steps that {@code lane} has passed on. */
  public void postClose(int lane) {
    tasks.add(
        () -> listFirms(lane).forEach(number -> getFirm(number).upgradedOrders.handleClose()));
  }

  /** Reports that {@code lane} has passed on the steps that were final when its client opened. */
  public void postCatchUp(int lane) {
    LaneState state = getLaneState(lane);
    tasks.add(
        () -> {
          saveResumePoints();

          unverifiedLanes.remove(lane);
          state.mayRepeatReports = false;
          state.isReturning = false;
          store.deleteValue(Table.RELEASED_LANE, lane, 0L);
          addResultToFirms(
              lane,
              firm -> {
                firm.endCatchUp();
                return true;
              });
          committedActions.add(state.catchUpLatch::countDown);
        });
  }

  /** Reports that {@code lane} has passed on every result of its earlier clients. */
  public void postEarlierResults(int lane) {
    tasks.add(() -> addResultToFirms(lane, Firm::continueRecovery));
  }

  /** Logs the firms of {@code lane} out. Their logons wait for its next catch-up. */
  public void postKeyRevocation(int lane) {
    tasks.add(
        () -> {
          LaneState state = getLaneState(lane);
          state.isRecovered = false;
          state.catchUpLatch = new CountDownLatch(1);
          listFirms(lane)
              .forEach(
                  number ->
                      getFirm(number).session.endSession("the key of the firm's lane was revoked"));
        });
  }

  /** Reports that a lane has lost its feed or its key, or has them again. */
  public void postFeedChange(boolean lacksFeed) {
    tasks.add(() -> absentFeedCount.getAndAddRelease(lacksFeed ? 1 : -1));
  }

  /** Reports that {@code lane} can send requests. */
  public void postRecovery(int lane) {
    tasks.add(
        () -> {
          getLaneState(lane).isRecovered = true;
          markLogIfDue(lane);
        });
  }

  @Override
  public void onStart() {
    unheldLanes.startThreads();
  }

  @Override
  public int doWork() throws InterruptedException, IOException {
    Runnable firstTask = tasks.poll(hasWork ? 0 : WAIT_NANOS, TimeUnit.NANOSECONDS);
    if (firstTask != null) {
      cycleTasks.add(firstTask);
      tasks.drainTo(cycleTasks);
      cycleTasks.forEach(Runnable::run);
      cycleTasks.clear();
    }
    int inputCount = 0;
    for (Firm firm : firms.values()) {
      inputCount += firm.session.processInput();
    }
    messageCount.getAndAddRelease(inputCount);
    resultBudget += RESULTS_PER_MESSAGE * inputCount;
    resultBudget -= backlog.runTasks(resultBudget);
    if (System.nanoTime() - nextTimerNanos >= 0) {
      nextTimerNanos = System.nanoTime() + TIMER_INTERVAL_NANOS;
      firms.values().forEach(firm -> firm.session.checkTimers());
    }
    boolean hasMoreOutput = false;
    for (Firm firm : firms.values()) {
      hasMoreOutput |= firm.session.sendBacklog();
    }
    hasWork = false;
    if (!store.isCommitting()) {
      lanes.recordSessionCycle();
      cycleCount.incrementRelease();
      startCommit();
      hasWork = hasMoreOutput || inputCount > 0 || !backlog.isEmpty();
    }
    return 1;
  }

  @Override
  public void onClose() {
    store.close();
  }

  @Override
  public String roleName() {
    return "fix-sessions";
  }

  /** A firm that had requests before this store held its lane has ClOrdIDs that the store lacks. */
  private boolean tryQueryHistory(int lane, long deadlineNanos) {
    LaneState state = getLaneState(lane);
    synchronized (state) {
      if (state.isHistoryKnown) {
        return true;
      }
      long timeoutNanos = Math.min(deadlineNanos - System.nanoTime(), MAX_QUERY_TIMEOUT_NANOS);
      if (timeoutNanos <= 0) {
        return false;
      }
      try (var queries = createQueries(lane, timeoutNanos)) {
        long step = queries.getFinalStep();
        Map<Integer, Long> firstOrderStepsByFirm = new HashMap<>();
        for (ControlState.Firm controls : queries.getControlState(step).firms()) {
          int firm = controls.firm();
          postInheritedRegistration(controls);
          long firstOrderStep = queries.getFirstOrderStep(firm, step);
          if (firstOrderStep <= step) {
            firstOrderStepsByFirm.put(firm, firstOrderStep);
            tasks.add(() -> getFirm(firm).orders.markForgottenIds());
          }
        }
        var history = LaneHistory.readHistory(config, lane, queries, firstOrderStepsByFirm, step);
        tasks.add(() -> inheritHistory(history));
        state.historyStep = history.lastStep();
        state.isHistoryKnown = true;
      } catch (NovaraException exception) {
        logQueryFailure(lane, exception);
      }
      return state.isHistoryKnown;
    }
  }

  /** One transaction holds all of it, so that no resume point precedes a part of it. */
  private void inheritHistory(LaneHistory history) {
    history
        .ordersByFirm()
        .forEach((firm, orders) -> orders.getOrders().forEach(getFirm(firm).orders::saveOrder));
    history.steps().forEach(step -> getFirm(step.firm).reportInheritedStep(step));
  }

  private FeedQueries createQueries(int lane, long timeoutNanos) {
    return FeedQueries.create(
        KeyDirectory.open(config.keyDirectory()).loadCredentials(Principal.ofLane(lane)),
        config.getFeedAddresses(),
        Duration.ofNanos(timeoutNanos));
  }

  private static void logQueryFailure(int lane, NovaraException exception) {
    LOGGER.log(
        Level.WARNING, "cannot query the firms of lane " + lane + ": " + exception.getMessage());
  }

  private void postInheritedRegistration(ControlState.Firm controls) {
    boolean isRegistered = controls.disconnectTimeoutNanos() > 0;
    tasks.add(
        () -> {
          if (isRegistered || firms.containsKey(controls.firm())) {
            getFirm(controls.firm()).setInheritedRegistration(isRegistered);
          }
        });
  }

  private void startCommit() throws IOException {
    firms.values().forEach(Firm::publishOptions);
    laneStates.forEach(
        (lane, state) -> {
          if (state.needsLogonTime && state.endPoint != null && !unheldLanes.hasPendingSearch()) {
            // Even without a marker of its own, the store must be ahead of those of an unused copy.
            advanceMarkerTime(lane);
            state.hasUnmarkedEvents |= state.isRecovered;
          }
          if (state.hasUnmarkedEvents) {
            markLogIfDue(lane);
          }
        });
    if (store.hasChanges() || System.nanoTime() - nextResumePointNanos >= 0) {
      saveResumePoints();
    }
    List<Runnable> releases = new ArrayList<>(committedActions);
    committedActions.clear();
    for (Connection connection : connections) {
      if (connection.needsFlush()) {
        releases.add(connection.prepareFlush());
      }
    }
    store.setMemoryMarkerEnabled(unverifiedLanes.isEmpty() && !unheldLanes.hasPendingSearch());
    CompletableFuture<Void> commit = store.commit(() -> releases.forEach(Runnable::run));
    // Work that had to wait for this commit needs another cycle.
    if (!commit.isDone()) {
      var unused = commit.whenComplete((_, _) -> tasks.add(() -> {}));
    }
    resultBudget = MIN_RESULTS_PER_COMMIT + backlog.getFirmCount();
    firms.values().forEach(firm -> firm.session.renewBudgets());
    connections.removeIf(Connection::isDisconnected);
    connectionCount.setRelease(connections.size());
  }

  private void saveResumePoints() {
    nextResumePointNanos = System.nanoTime() + RESUME_POINT_INTERVAL_NANOS;
    laneStates.forEach(
        (lane, state) -> {
          if (state.hasAdvanced && state.endPoint != null) {
            long step = backlog.getResumeStep(lane, state.endPoint.getStep());
            store.putValue(Table.RESUME_POINT, lane, 0L, state.endPoint.withStep(step).encode());
            state.hasAdvanced = false;
          }
        });
  }

  /** Queues {@code action}, which counts as {@code size} in its lane's backlog until it is done. */
  private void addResult(int number, long resumeStep, int size, Predicate<Firm> action) {
    Firm firm = getFirm(number);
    LaneState state = getLaneState(getLane(number));
    BooleanSupplier countedAction =
        () -> {
          boolean isDone = action.test(firm);
          if (isDone) {
            state.backlogSize.addAndGet(-size);
            state.hasAdvanced = true;
          }
          return isDone;
        };
    backlog.addTask(number, getLane(number), resumeStep, countedAction);
  }

  private void addResultToFirms(int lane, Predicate<Firm> action) {
    listFirms(lane).forEach(number -> addResult(number, getEndStep(lane), 0, action));
  }

  /** Until the lane has recovered, a new time could hide the marker of a later store. */
  private void markLogIfDue(int lane) {
    LaneState state = getLaneState(lane);
    if (state.isRecovered
        && System.nanoTime() - state.markerNanos >= LogMarker.INTERVAL.toNanos()) {
      if (!unverifiedLanes.isEmpty()) {
        // The latest store would take the marker of an old copy for that of a later one.
        state.hasUnmarkedEvents = true;
        return;
      }
      state.markerNanos = System.nanoTime();
      state.hasUnmarkedEvents = false;
      advanceMarkerTime(lane);
      long timeMillis = state.markerMillis;
      committedActions.add(() -> lanes.postToLane(lane, link -> link.scheduleMarker(timeMillis)));
    }
  }

  /**
   * A search may still expose this store, and the present time would then refuse the latest one.
   */
  private void advanceMarkerTime(int lane) {
    LaneState state = getLaneState(lane);
    state.markerMillis++;
    if (!unheldLanes.hasPendingSearch()) {
      state.markerMillis = Math.max(state.markerMillis, System.currentTimeMillis());
      state.needsLogonTime = false;
    }
    store.putValue(Table.LOG_MARKER, lane, 0L, state.markerMillis);
  }

  private @Nullable ResumePoint findResumePoint(int lane) {
    byte[] bytes = store.findValue(Table.RESUME_POINT, lane, 0L, byte[].class);
    return bytes == null ? null : ResumePoint.decode(bytes);
  }

  private long getEndStep(int lane) {
    ResumePoint point = getLaneState(lane).endPoint;
    return point == null ? Long.MAX_VALUE : point.getStep();
  }

  private List<Integer> listFirms(int lane) {
    return firms.keySet().stream().filter(number -> getLane(number) == lane).toList();
  }

  private LaneState getLaneState(int lane) {
    return Objects.requireNonNull(laneStates.get(lane));
  }

  private Firm getFirm(int number) {
    return firms.computeIfAbsent(number, this::loadFirm);
  }

  private Firm loadFirm(int number) {
    store.putValue(Table.FIRM, getLane(number), (long) number, number);
    var firm =
        new Firm(
            store,
            number,
            instrument,
            sessionClock,
            HighResolutionClock::epochMicros,
            new FirmLane(number));
    if (getLaneState(getLane(number)).mayRepeatReports) {
      firm.sessionStore.startPossibleResends();
    }
    if (getLaneState(getLane(number)).isReturning) {
      firm.skipForeignOrders();
    }
    return firm;
  }

  private void postAfterCommit(int firm, Consumer<LaneLink> task) {
    committedActions.add(() -> lanes.postToLane(getLane(firm), task));
  }

  private int getLane(int firm) {
    return config.venue().getLane(firm);
  }
}
