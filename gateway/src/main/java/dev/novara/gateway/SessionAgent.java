package dev.novara.gateway;

import dev.novara.client.ResumePoint;
import dev.novara.gateway.Store.Table;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.Limits;
import dev.novara.protocol.runtime.Counters;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.status.AtomicCounter;
import quickfix.Message;

/**
 * The session thread, which owns the store and every firm. A duty cycle is one transaction: it
 * processes the queued input, commits, and only then releases FIX messages and lane requests. So
 * whatever another process has seen of the gateway is in the store. The {@code post} methods are
 * for other threads.
 */
final class SessionAgent implements Agent {
  private static final int MAX_TASKS_PER_CYCLE = 1024;
  private static final long WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long TIMER_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final ClusterConfig config;
  private final ClusterConfig.Gateway gateway;
  private final Store store;
  private final LaneAgent lanes;
  private final AtomicCounter connectionCount;
  private final AtomicCounter messageCount;
  private final AtomicCounter failureCount;
  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
  private final List<Runnable> cycleTasks = new ArrayList<>();
  private final List<Runnable> committedActions = new ArrayList<>();
  private final Map<Integer, Firm> firms = new HashMap<>();
  private final Map<Integer, ResumePoint> changedResumePoints = new HashMap<>();
  private final Set<Connection> connections = new HashSet<>();
  private final Map<Integer, CountDownLatch> recoveryLatches = new ConcurrentHashMap<>();
  private long nextTimerNanos = System.nanoTime();
  private boolean hasBacklog;

  /** Loads the state of {@code store}, and adds the gateway's lanes to {@code lanes}. */
  SessionAgent(
      ClusterConfig config,
      ClusterConfig.Gateway gateway,
      Store store,
      LaneAgent lanes,
      Counters counters) {
    this.config = config;
    this.gateway = gateway;
    this.store = store;
    this.lanes = lanes;
    connectionCount = counters.getCounter("fix_sessions");
    messageCount = counters.getCounter("fix_received_messages_total");
    failureCount = counters.getCounter("fix_busy_requests_total");
    for (int lane : gateway.lanes()) {
      byte[] point = store.findValue(Table.RESUME_POINT, lane, 0L, byte[].class);
      var link =
          new LaneLink(
              config,
              gateway.laneDirectory(),
              lane,
              point == null ? null : ResumePoint.decode(point),
              this);
      lanes.addLink(lane, link);
      for (int number : store.listValues(Table.FIRM, lane, Integer.class)) {
        Firm firm = getFirm(number);
        firm.manager.getPendingRequests().forEach(link::addOpenRequest);
        link.setCancelOnDisconnect(number, firm.cancelsOnDisconnect());
        firm.onLogout();
      }
    }
  }

  /**
   * Opens the lane of {@code firm}, if this is its first logon, and waits until the lane has
   * accounted for the requests of earlier processes. Returns false after {@code timeout}.
   */
  boolean waitForLane(int firm, Duration timeout) throws InterruptedException {
    lanes.postToLane(getLane(firm), LaneLink::claimLane);
    return getRecoveryLatch(getLane(firm)).await(timeout.toNanos(), TimeUnit.NANOSECONDS);
  }

  boolean isServed(int firm) {
    return firm < Limits.MAX_FIRMS && gateway.lanes().contains(getLane(firm));
  }

  void postToFirm(int firm, Consumer<Firm> task) {
    tasks.add(() -> task.accept(getFirm(firm)));
  }

  void postConnect(Connection connection, Logon logon) {
    postToFirm(
        logon.firm(),
        firm -> {
          connections.add(connection);
          firm.session.connect(connection, logon);
        });
  }

  void postMessage(int firmNumber, Connection connection, Message message) {
    postToFirm(
        firmNumber,
        firm -> {
          messageCount.incrementRelease();
          connection.countProcessedInput();
          firm.session.receiveMessage(connection, message);
        });
  }

  void postDisconnect(int firmNumber, Connection connection, String reason) {
    postToFirm(firmNumber, firm -> firm.session.disconnect(connection, reason));
  }

  /** Reports a request that is not in the final log, and never will be. */
  void postFailure(LaneRequest request) {
    tasks.add(() -> failRequest(request));
  }

  /** Reports all final steps of {@code lane} from its previous resume point to {@code point}. */
  void postFinalSteps(int lane, List<FinalStep> steps, ResumePoint point) {
    tasks.add(
        () -> {
          steps.forEach(step -> getFirm(step.firm).applyStep(step));
          changedResumePoints.put(lane, point);
        });
  }

  /** Reports that the open notices of {@code lane}, and {@code lostRequests}, are not final. */
  void postRecovery(int lane, List<LaneRequest> lostRequests) {
    tasks.add(
        () -> {
          firms.forEach(
              (number, firm) -> {
                if (getLane(number) == lane) {
                  firm.notices.revokeAllNotices();
                }
              });
          lostRequests.forEach(this::failRequest);
          committedActions.add(getRecoveryLatch(lane)::countDown);
        });
  }

  @Override
  public int doWork() throws InterruptedException, IOException {
    Runnable firstTask = tasks.poll(hasBacklog ? 0 : WAIT_NANOS, TimeUnit.NANOSECONDS);
    if (firstTask != null) {
      cycleTasks.add(firstTask);
      tasks.drainTo(cycleTasks, MAX_TASKS_PER_CYCLE);
      cycleTasks.forEach(Runnable::run);
      cycleTasks.clear();
    }
    if (System.nanoTime() - nextTimerNanos >= 0) {
      nextTimerNanos = System.nanoTime() + TIMER_INTERVAL_NANOS;
      firms.values().forEach(firm -> firm.session.checkTimers());
    }
    hasBacklog = false;
    for (Firm firm : firms.values()) {
      hasBacklog |= firm.session.sendBacklog();
    }
    commitCycle();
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

  private void commitCycle() throws IOException {
    changedResumePoints.forEach(
        (lane, point) -> store.putValue(Table.RESUME_POINT, lane, 0L, point.encode()));
    changedResumePoints.clear();
    store.commit();
    committedActions.forEach(Runnable::run);
    committedActions.clear();
    connections.forEach(Connection::flush);
    connections.removeIf(Connection::isDisconnected);
    connectionCount.setRelease(connections.size());
  }

  private void failRequest(LaneRequest request) {
    failureCount.incrementRelease();
    getFirm(request.firm()).manager.failRequest(request);
  }

  private CountDownLatch getRecoveryLatch(int lane) {
    return recoveryLatches.computeIfAbsent(lane, _ -> new CountDownLatch(1));
  }

  private Firm getFirm(int number) {
    return firms.computeIfAbsent(number, this::loadFirm);
  }

  private Firm loadFirm(int number) {
    store.putValue(Table.FIRM, getLane(number), (long) number, number);
    return new Firm(
        store,
        number,
        gateway.symbol(),
        request -> postAfterCommit(number, link -> link.submitRequest(request)),
        isEnabled ->
            postAfterCommit(number, link -> link.setCancelOnDisconnect(number, isEnabled)));
  }

  private void postAfterCommit(int firm, Consumer<LaneLink> task) {
    committedActions.add(() -> lanes.postToLane(getLane(firm), task));
  }

  private int getLane(int firm) {
    return config.venue().getLane(firm);
  }
}
