package dev.novara.client;

import dev.novara.client.feed.HistoryDivergedException;
import dev.novara.client.remote.GatewayConnection;
import dev.novara.client.remote.GatewayConnector;
import dev.novara.client.remote.RemoteDispatcher;
import dev.novara.client.remote.RemoteSession;
import dev.novara.client.remote.RequestRing;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.feed.FeedStep;
import java.nio.channels.Selector;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.SystemNanoClock;
import org.jspecify.annotations.Nullable;

/**
 * Sends one firm's requests through a gateway, from any machine, and reports what becomes of them
 * to a {@link LaneListener}. When a gateway or a sequencer fails, it continues through another, and
 * each request still gets exactly one first response. One thread uses it.
 *
 * <pre>{@code
 * try (RemoteClient client = RemoteClient.open(config, listener, new LaneClientOptions())) {
 *   while (client.offer(request) != OfferResult.ENQUEUED) {
 *     client.poll();
 *   }
 *   while (client.hasOpenResults()) {
 *     client.poll();
 *   }
 * }
 * }</pre>
 *
 * <p>It has no state file. A program continues after a restart with {@link #getResumePoint}.
 */
@SuppressWarnings("InvalidBlockTag") // Error Prone does not know the tag @hidden.
public final class RemoteClient implements OrderClient {
  private static final long LOGON_POLL_NANOS = 1_000_000;

  private final int firm;
  private final int openCapacity;
  private final NanoClock clock;
  private final RemoteDispatcher dispatcher;
  private final RequestRing requests;
  private final RemoteSession session;
  private @Nullable HistoryDivergedException divergence;
  private boolean isPolling;
  private boolean isClosed;

  /**
   * Takes its clock and its connections from the caller, for simulation.
   *
   * @hidden
   */
  public RemoteClient(
      RemoteConfig config,
      LaneListener listener,
      LaneClientOptions options,
      NanoClock clock,
      IntFunction<CompletableFuture<GatewayConnection>> connector) {
    this.clock = clock;
    firm = config.firm();
    openCapacity = options.openCapacity;
    checkOptions(options, firm);
    Consumer<FeedStep> foreignStepHandler =
        listener instanceof TrackingListener tracking
            ? step -> tracking.tracker().onForeignRequest(RefilledRequest.copyOf(step))
            : null;
    dispatcher = new RemoteDispatcher(listener, foreignStepHandler, options.resumePoint);
    requests = dispatcher.getRequests();
    session =
        new RemoteSession(
            firm,
            options.disconnectFirms.length == 0 ? 0 : options.disconnectTimeoutNanos,
            config.gateways().stream()
                .map(address -> address.getHostString() + ":" + address.getPort())
                .toList(),
            connector,
            dispatcher,
            clock.nanoTime());
  }

  /**
   * Blocks until a gateway has accepted the password. Poll until the client is {@link
   * ConnectionState#CONNECTED}.
   *
   * @param options its resume point, open capacity and cancel on disconnect apply. Without cancel
   *     on disconnect, it ends the registration of an earlier client.
   * @throws NovaraException if every gateway refuses the logon or cannot be reached
   */
  public static RemoteClient open(
      RemoteConfig config, LaneListener listener, LaneClientOptions options) {
    var client =
        new RemoteClient(
            config,
            listener,
            options,
            SystemNanoClock.INSTANCE,
            new GatewayConnector(config)::connect);
    try {
      while (!client.session.pollFirstLogon(System.nanoTime())) {
        LockSupport.parkNanos(LOGON_POLL_NANOS);
      }
      return client;
    } catch (RuntimeException exception) {
      client.close();
      throw exception;
    }
  }

  /**
   * Makes {@code selector} report this client's input, on a key with {@code attachment}. Call it
   * before the first poll. Timers need a poll every few milliseconds also without input.
   */
  public void register(Selector selector, Object attachment) {
    session.setSelector(selector, attachment);
  }

  @Override
  public OfferResult offer(OrderRequest request) {
    OfferResult result = stage(request, clock.nanoTime());
    publish();
    return result;
  }

  /** A batch takes one system call and one TLS record. A poll publishes it too. */
  @Override
  public OfferResult stage(OrderRequest request, long nowNanos) {
    if (request.getFirm() != firm) {
      throw new IllegalArgumentException(
          "the request is of firm " + request.getFirm() + ", but the client of firm " + firm);
    }
    if (!session.isBound()) {
      return OfferResult.DISCONNECTED;
    }
    if (getFreeSlotCount() == 0) {
      return getUnansweredCount() == RequestRing.CAPACITY
          ? OfferResult.RING_FULL
          : OfferResult.OPEN_RESULTS_FULL;
    }
    session.stageRequest(
        request.header,
        request.clientOrderId,
        request.targetOrderId,
        request.priceQuantity,
        request.slackNanos,
        nowNanos);
    return OfferResult.ENQUEUED;
  }

  @Override
  public void publish() {
    session.flush();
  }

  /**
   * Calls the listener for what has arrived, and returns the count of callbacks. It never blocks.
   * An exception from a callback is passed on, and the next poll repeats that callback.
   *
   * @throws HistoryDivergedException if the venue has lost steps that this client knew to be final;
   *     the client then refuses requests, and can only be closed
   * @throws NovaraException if the venue refuses the firm, its password or its resume point
   */
  @Override
  public int poll() {
    if (isPolling || isClosed) {
      throw new IllegalStateException(
          isClosed ? "the client is closed" : "a callback must not call poll");
    }
    if (divergence != null) {
      throw divergence;
    }
    isPolling = true;
    try {
      long initialCallbackCount = dispatcher.getCallbackCount();
      session.poll(clock.nanoTime());
      return (int) (dispatcher.getCallbackCount() - initialCallbackCount);
    } catch (HistoryDivergedException exception) {
      session.close();
      divergence = exception.limitTo(dispatcher.getCompleteStep());
      throw divergence;
    } finally {
      isPolling = false;
    }
  }

  @Override
  public void publishHeartbeat() {
    session.sendHeartbeatIfDue(clock.nanoTime());
  }

  @Override
  public ConnectionState getConnectionState() {
    return session.getConnectionState();
  }

  /** Returns the index among {@link RemoteConfig#gateways} of the one that is in use. */
  public int getGatewayIndex() {
    return session.getGatewayIndex();
  }

  /** Returns the last failure at each gateway, or an empty string. It allocates. */
  public String getLastFailure() {
    return session.formatFailures();
  }

  @Override
  public long getNextSequence() {
    return requests.getNextSequence();
  }

  @Override
  public int getFreeSlotCount() {
    int capacity = Math.min(RequestRing.CAPACITY, openCapacity - dispatcher.getOpenResultCount());
    return session.isBound() ? capacity - getUnansweredCount() : 0;
  }

  @Override
  public int getUnansweredCount() {
    return requests.getUnansweredCount();
  }

  @Override
  public boolean hasOpenResults() {
    return dispatcher.hasOpenResults();
  }

  @Override
  public long getFinalStep() {
    return dispatcher.getCompleteStep();
  }

  @Override
  public long getDeliveredEventStep() {
    return dispatcher.getCompleteStep();
  }

  @Override
  public long getIncarnation(int epoch) {
    return dispatcher.getIncarnation(epoch);
  }

  /** A client that was opened without a resume point has one once it has been connected. */
  @Override
  public ResumePoint getResumePoint() {
    return dispatcher.getResumePoint();
  }

  /** Closes the connections. A client that resumes gets the open results as replayed steps. */
  @Override
  public void close() {
    checkClosable();
    isClosed = true;
    session.close();
  }

  void checkClosable() {
    if (isPolling) {
      throw new IllegalStateException("a callback must not call close");
    }
  }

  private static void checkOptions(LaneClientOptions options, int firm) {
    if (options.stateFile != null || options.feed != null) {
      throw new NovaraException("a remote client has no state file or feed: use a resume point");
    }
    if (IntStream.concat(
            Arrays.stream(options.disconnectFirms), Arrays.stream(options.unregisteredFirms))
        .anyMatch(other -> other != firm)) {
      throw new NovaraException("cancel on disconnect can name only the client's firm " + firm);
    }
    if (options.disconnectFirms.length > 0 && options.disconnectTimeoutNanos <= 0) {
      throw new NovaraException(
          "the disconnect timeout must be positive, but is %d ns"
              .formatted(options.disconnectTimeoutNanos));
    }
  }
}
