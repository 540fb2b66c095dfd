package dev.novara.gateway.owner;

import dev.novara.gateway.cache.CacheFollower;
import dev.novara.gateway.link.FirmBinding;
import dev.novara.gateway.orders.DisconnectState;
import dev.novara.gateway.orders.OpenOrderIndex;
import dev.novara.gateway.orders.TickSizes;
import dev.novara.gateway.session.FixSession;
import dev.novara.gateway.session.LogonValidator;
import dev.novara.gateway.session.SessionStore;
import dev.novara.gateway.store.Commit;
import dev.novara.gateway.store.CommitCodec;
import dev.novara.gateway.store.Store;
import dev.novara.gateway.transport.Connection;
import dev.novara.gateway.transport.Logon;
import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.ingress.BindMode;
import dev.novara.protocol.ingress.InputAge;
import java.lang.System.Logger.Level;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quickfix.Message;

/**
 * Serves one firm from a connection until nothing of it is left to do. It binds the firm, continues
 * from the cache, and writes each change to the log. No message leaves before its commit is final,
 * so an owner can end at any moment, as in a crash.
 */
final class FirmOwner {
  /** How long the first Logon waits for a sequencer, and for the cache to catch up. */
  static final long START_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  static final String INVALID_STATE_COUNTER_NAME = "fix_invalid_states_total";

  private static final System.Logger LOGGER = System.getLogger(FirmOwner.class.getName());

  private final int firm;
  private final long writerId;
  private final SessionContext context;
  private final CacheFollower follower;
  private final CommitCodec codec;
  private final FirmBinder binder;
  private final long startNanos;

  /** The connections whose end is not committed. */
  private final List<Connection> connections = new ArrayList<>();

  /** The connections that an end of this owner must close. */
  private final Set<Connection> readingConnections = new HashSet<>();

  /** What the connections have delivered before the session could take it. */
  private final Queue<Consumer<FixSession>> waitingInput = new ArrayDeque<>();

  /** The Logons that have arrived before the first binding. */
  private final Map<Connection, Logon> firstLogons = new HashMap<>();

  /** It is filled before {@link #state} is created. */
  private OpenOrderIndex openOrders = new OpenOrderIndex();

  private @Nullable LoadedFirm state;
  private @Nullable CompletableFuture<Long> timeoutQuery;
  private boolean isRecoveryRequested;
  private boolean isRecoveryInterrupted;

  /** Whether the results of the bindings before the current one are not all reported. */
  private boolean isRecovering;

  private boolean isSessionStarted;
  private boolean isEnded;
  private long activeNanos;

  FirmOwner(int firm, SessionContext context, CacheFollower follower, CommitCodec codec) {
    this.firm = firm;
    this.context = context;
    this.follower = follower;
    this.codec = codec;
    writerId = context.idGenerator().getAsLong();
    startNanos = context.clock().nanoTime();
    activeNanos = startNanos;
    binder =
        new FirmBinder(
            firm,
            writerId,
            context.link(),
            follower,
            context.clock(),
            (id, code, step) ->
                Objects.requireNonNull(state).sender.handleResponse(id, code, step));
  }

  boolean isEnded() {
    return isEnded;
  }

  int getConnectionCount() {
    return connections.size();
  }

  boolean isAwaitingLog() {
    return binder.isAwaitingFence()
        || (binder.findBinding() != null && state != null && !state.commits.isEmpty());
  }

  /** Returns whether a short timeout, and no message, may let it continue. */
  boolean isWaitingForTime() {
    return binder.findBinding() == null || (state != null && state.sender.hasQueuedRequests());
  }

  void requestRecovery() {
    isRecoveryRequested = true;
  }

  /** Returns whether an outage has ended it before the end of a requested recovery. */
  boolean isRecoveryInterrupted() {
    return isRecoveryInterrupted;
  }

  void connect(Connection connection, Logon logon) {
    connections.add(connection);
    readingConnections.add(connection);
    if (state == null) {
      firstLogons.put(connection, logon);
    }
    passInput(session -> session.connect(connection, logon));
  }

  void addInput(Connection connection, Message message) {
    passInput(session -> session.addInput(connection, message));
  }

  void endInput(Connection connection, String reason) {
    readingConnections.remove(connection);
    firstLogons.remove(connection);
    passInput(session -> session.endInput(connection, reason));
  }

  void logOut(String reason) {
    if (isSessionStarted) {
      passInput(session -> session.logOut(reason));
    } else {
      end(reason);
    }
  }

  /** Returns its next commit to become final if that has these {@code records}, or null. */
  @Nullable Commit findOwnCommit(List<byte[]> records) {
    return state == null ? null : state.commits.findOldestCommit(records);
  }

  /** Takes each final commit of the firm. */
  void handleCommit(Commit commit) {
    if (isEnded) {
      return;
    }
    if (state == null) {
      // The commit can change an order that is loaded.
      openOrders = new OpenOrderIndex();
    } else if (commit.writerId() == writerId) {
      state.commits.confirmCommit();
    } else {
      end("another gateway has taken the firm over");
    }
  }

  /** Does one duty cycle, and returns whether the next one has work at once. */
  boolean poll(InputShare input) {
    String cacheFailure = follower.getFirm(firm).findFailure();
    if (cacheFailure != null) {
      endWithInvalidState(cacheFailure);
    }
    String failure = binder.findFailure();
    if (!isEnded && failure != null) {
      end(failure);
    }
    if (isEnded) {
      return false;
    }
    try {
      if (binder.isAtFence()) {
        if (state == null) {
          follower.discardAcceptedImport(firm);
          if (!openOrders.loadNextPage(follower.getFirm(firm))) {
            return true;
          }
          state = new LoadedFirm(firm, writerId, openOrders, context, follower, codec);
        }
        binder.passFence();
        state.startBinding(binder.getFenceStep(), follower.getIncarnation());
        isRecovering = true;
      }
      boolean hasWork = state != null && serveFirm(state, input);
      if (!isEnded) {
        updateBinding();
      }
      return hasWork;
    } catch (MalformedDataException exception) {
      endWithInvalidState(String.valueOf(exception.getMessage()));
      return false;
    } catch (NovaraException exception) {
      end(String.valueOf(exception.getMessage()));
      return false;
    }
  }

  /** Call it ten times a second. {@code pauseNanos} is the time in which the thread did not run. */
  void checkTimers(long pauseNanos) {
    long nowNanos = context.clock().nanoTime();
    if (state != null && isSessionStarted) {
      state.firm.session.excludePause(pauseNanos);
      callSession(state, FixSession::checkTimers);
      state.firm.disconnectState.reportLiveness(
          timeoutNanos -> context.link().markLive(firm, timeoutNanos, createSessionAge()));
    }
    boolean hasOpenConnection = readingConnections.stream().anyMatch(Connection::isOpen);
    if (hasOpenConnection || (binder.findBinding() != null && follower.isCurrent())) {
      activeNanos = nowNanos;
    }
    if (state == null && nowNanos - startNanos > START_TIMEOUT_NANOS) {
      endForOutage("no sequencer serves the gateway, or its cache is behind the log");
    } else if (state == null && !hasOpenConnection && !isRecoveryRequested) {
      end("the connection ended before the reply to its Logon");
    } else if (state != null && nowNanos - activeNanos > DisconnectState.TIMEOUT.toNanos()) {
      // The venue cancels on disconnect by itself, and the next owner finds the rest.
      endForOutage("its session has ended while the gateway could not commit");
    }
  }

  /** A session counts as polling for as long as its socket is connected, even without input. */
  private InputAge createSessionAge() {
    List<Connection> openConnections = List.copyOf(readingConnections);
    return () ->
        openConnections.stream().anyMatch(Connection::isEstablished) ? 0 : InputAge.UNKNOWN_NANOS;
  }

  void endForOutage(String reason) {
    isRecoveryInterrupted |= isRecoveryRequested && !isEnded;
    end(reason);
  }

  /** Closes the connections without their uncommitted output, and releases the firm. */
  void end(@Nullable String reason) {
    if (isEnded) {
      return;
    }
    if (reason != null) {
      LOGGER.log(Level.WARNING, "disconnecting firm " + firm + ": " + reason);
    }
    isEnded = true;
    binder.close();
    connections.forEach(Connection::discardOutput);
    if (reason != null) {
      readingConnections.forEach(Connection::discardOutput);
    }
    connections.clear();
    if (state != null) {
      state.firm.session.close();
    }
  }

  private void passInput(Consumer<FixSession> input) {
    if (state != null && isSessionStarted) {
      callSession(state, input);
    } else {
      waitingInput.add(input);
    }
  }

  private void callSession(LoadedFirm loaded, Consumer<FixSession> call) {
    try {
      call.accept(loaded.firm.session);
    } catch (MalformedDataException exception) {
      endWithInvalidState(String.valueOf(exception.getMessage()));
    }
  }

  private void endWithInvalidState(String reason) {
    if (!isEnded) {
      context.counters().getCounter(INVALID_STATE_COUNTER_NAME).increment();
      end(reason);
    }
  }

  private boolean serveFirm(LoadedFirm loaded, InputShare input) {
    FixSession session = loaded.firm.session;
    int inputCount = session.processInput(input.getMaxCount());
    input.addMessages(inputCount);
    // Further fills must not keep the firm from a Logon at another gateway.
    boolean isNeeded = isRecovering || !connections.isEmpty() || loaded.hasOpenWork();
    boolean hasWork = (isNeeded && loaded.reportResults(inputCount) > 0) || inputCount > 0;
    FirmBinding binding = binder.findBinding();
    if (binding != null && isRecovering && loaded.isReportedThrough(binder.getFenceStep())) {
      endRecovery(loaded);
      hasWork = true;
    }
    hasWork |= session.sendBacklog();
    boolean isReady =
        binding != null && !isRecovering && !loaded.firm.disconnectState.needsChange();
    if (!isRecovering
        && loaded.firm.pendingRequests.hasDisconnectCancel()
        && loaded.firm.disconnectState.isCancelObsolete()) {
      loaded.sender.dropDisconnectCancel();
      isReady = false;
      hasWork = true;
    }
    if (binding != null && loaded.tryCommit(connections)) {
      connections.removeIf(Connection::isDisconnected);
    } else {
      hasWork = false;
    }
    if (binding != null) {
      loaded.commits.sendRecords(binding);
    }
    loaded.sender.sendRequests(isReady ? binding : null, loaded.commits::isSent);
    if (isReady && connections.isEmpty() && !loaded.hasOpenWork() && loaded.isCommitted()) {
      end(null);
    }
    return hasWork;
  }

  private void endRecovery(LoadedFirm loaded) {
    isRecovering = false;
    loaded.firm.disconnectState.confirmBinding(
        binder.getTimeoutNanos(), binder.hasChangedTimeout());
    loaded.sender.resolveOpenRequests();
    if (!isSessionStarted) {
      loaded.firm.endRecovery();
      isSessionStarted = true;
      waitingInput.forEach(input -> input.accept(loaded.firm.session));
      waitingInput.clear();
    }
  }

  /** The registration changes only from within a binding, which shows all that has preceded it. */
  private void updateBinding() {
    if (!binder.canBind()) {
      return;
    }
    if (binder.findBinding() == null) {
      long loggedNanos = findLoggedTimeoutNanos();
      if (loggedNanos >= 0) {
        startBinding(mayTakeOver() ? BindMode.TAKE_OVER : BindMode.IF_UNUSED, loggedNanos);
      }
    } else if (state != null
        && !isRecovering
        && !state.sender.hasUnansweredRequest()
        && state.firm.disconnectState.needsChange()) {
      startBinding(BindMode.CHANGE_TIMEOUT, state.firm.disconnectState.selectTimeoutNanos());
    }
  }

  private void startBinding(BindMode mode, long timeoutNanos) {
    binder.bindFirm(mode, timeoutNanos);
    if (state != null) {
      state.firm.disconnectState.startBinding();
    }
  }

  /** Only a new Logon that is valid by the cache ends a session at a silent gateway. */
  private boolean mayTakeOver() {
    if (state != null) {
      return false;
    }
    var store = new Store(follower.getFirm(firm));
    var sessionStore = new SessionStore(store);
    return firstLogons.values().stream()
            .anyMatch(logon -> LogonValidator.isValid(logon.message(), sessionStore))
        && !hasTickSizeConflict(store);
  }

  private boolean hasTickSizeConflict(Store store) {
    if (new TickSizes(store, context.instrument()).findConflict(true) == null) {
      return false;
    }
    var firstOrders = new OpenOrderIndex();
    while (!firstOrders.loadNextPage(follower.getFirm(firm)) && firstOrders.isEmpty()) {
      // All orders of that page have ended.
    }
    return !firstOrders.isEmpty();
  }

  /** Returns -1 until the replicas have told a timeout that precedes the cache's first step. */
  private long findLoggedTimeoutNanos() {
    long cachedNanos = follower.getFirm(firm).getDisconnectTimeoutNanos();
    if (cachedNanos >= 0) {
      return cachedNanos;
    }
    if (timeoutQuery == null || timeoutQuery.isCompletedExceptionally()) {
      timeoutQuery = context.log().findDisconnectTimeout(firm);
    }
    return timeoutQuery.state() == Future.State.SUCCESS ? timeoutQuery.resultNow() : -1;
  }
}
