package dev.novara.client;

import dev.novara.client.feed.FeedException;
import dev.novara.client.feed.FeedQueries;
import dev.novara.client.recovery.Futures;
import dev.novara.client.remote.GatewayConnector;
import dev.novara.client.trading.Checkpoint;
import dev.novara.client.trading.CheckpointWriter;
import dev.novara.client.trading.HeartbeatNetwork;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.feed.OpenOrders;
import dev.novara.protocol.net.Credentials;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.net.Principal;
import dev.novara.protocol.net.TcpNetwork;
import dev.novara.protocol.net.TcpSettings;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.agrona.CloseHelper;
import org.agrona.concurrent.SystemNanoClock;
import org.jspecify.annotations.Nullable;

/**
 * An {@link OrderClient} with what every trading program needs: an {@link OrderTracker} for each
 * firm, and a {@link RequestRetrier}. One thread uses it. Unlike the bare client, it allocates.
 *
 * <p>It stores the final positions in a checkpoint file every second and at {@link #close}. The
 * next session replays the fills since then from the feed, also to its listener, and queries the
 * resting orders. So the trackers are right after a crash, a reboot or a move to another host.
 */
public final class TradingSession implements AutoCloseable {
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(10);
  private static final long QUERY_RETRY_NANOS = 100_000_000;

  private static final Executor QUERY_EXECUTOR =
      task -> Thread.ofPlatform().name("novara-order-query").daemon().start(task);

  /** What a lane's key lets a session ask the replicas. */
  private record ReplicaAccess(Credentials credentials, List<InetSocketAddress> feedAddresses) {
    /** Runs on another thread, so it has its own connections. */
    OpenOrders queryOpenOrders(int firm, long afterOrderId, long minStep) {
      try (var queries = FeedQueries.create(credentials, feedAddresses, QUERY_TIMEOUT)) {
        return queries.getOpenOrders(firm, afterOrderId, minStep);
      }
    }
  }

  private final Path checkpointFile;
  private final int[] firms;
  private final LaneTracker tracker;
  private final LaneTracker.OrderQuery orderQuery;
  private final RequestRetrier retrier;
  private final CheckpointWriter checkpointWriter;
  private final OrderClient client;

  // Both are null in a remote session.
  private final @Nullable ReplicaAccess replicas;
  private final @Nullable FeedQueries queries;

  private long nextQueryNanos = System.nanoTime();
  private Thread pollingThread = Thread.currentThread();
  private boolean isLoaded;
  private boolean isClosed;

  private TradingSession(
      Checkpoint checkpoint,
      Path checkpointFile,
      int[] firms,
      TradingListener listener,
      Function<LaneListener, OrderClient> clientFactory,
      LaneTracker.OrderQuery orderQuery,
      @Nullable ReplicaAccess replicas) {
    this.checkpointFile = checkpointFile;
    this.firms = firms;
    this.orderQuery = orderQuery;
    this.replicas = replicas;
    tracker = new LaneTracker(checkpoint, firms);
    retrier = new RequestRetrier(listener::onTimeout);
    checkpointWriter = new CheckpointWriter(checkpointFile);
    client = clientFactory.apply(new TrackingListener(tracker, retrier, listener));
    try {
      // An unusable path is reported before the first order.
      waitWithHeartbeats(
          CompletableFuture.runAsync(() -> checkpoint.write(checkpointFile), QUERY_EXECUTOR));
      queries = replicas == null ? null : createQueries(replicas);
    } catch (RuntimeException exception) {
      client.close();
      throw exception;
    }
  }

  /**
   * Opens the lane of {@code firms}. Poll until {@link #isReady}.
   *
   * @param options the session sets their feed and resume point
   * @throws NovaraException as {@link LaneClient#open} does, or if the checkpoint is not usable
   */
  public static TradingSession open(
      TradingConfig config, TradingListener listener, LaneClientOptions options, int... firms) {
    int lane = findLane(LaneClient.readSettings(config.laneDirectory()).venue(), firms);
    Credentials credentials =
        KeyDirectory.open(config.keyDirectory()).loadCredentials(Principal.ofLane(lane));
    Checkpoint checkpoint = loadCheckpoint(config, credentials, lane, firms);
    options
        .setFeed(ReplicaFeed.open(config.keyDirectory(), lane, config.feedAddresses()))
        .setResumePoint(checkpoint.point());
    var replicas = new ReplicaAccess(credentials, config.feedAddresses());
    return new TradingSession(
        checkpoint,
        config.checkpointFile(),
        firms.clone(),
        listener,
        tracking -> LaneClient.open(config.laneDirectory(), lane, tracking, options),
        replicas::queryOpenOrders,
        replicas);
  }

  /**
   * Opens a session of the firm of {@code config} through the gateways. Poll until {@link
   * #isReady}.
   *
   * @param checkpointFile holds the position; it must be on a disk that outlives a reboot
   * @param options the session sets their resume point
   * @throws NovaraException as {@link RemoteClient#open} does, or if the checkpoint is not usable
   */
  public static TradingSession open(
      RemoteConfig config,
      Path checkpointFile,
      TradingListener listener,
      LaneClientOptions options) {
    Checkpoint checkpoint = Checkpoint.readRemote(checkpointFile, config.firm());
    options.setResumePoint(checkpoint.point());
    var connector = new GatewayConnector(config);
    return new TradingSession(
        checkpoint,
        checkpointFile,
        new int[] {config.firm()},
        listener,
        tracking -> RemoteClient.open(config, tracking, options),
        (_, afterOrderId, minStep) -> connector.queryOrders(afterOrderId, minStep),
        null);
  }

  /**
   * Calls the listener, sends what is due, and returns the count of callbacks. Another thread asks
   * the replicas for the resting orders, until they answer.
   *
   * @throws NovaraException as {@link LaneClient#poll} does, if the checkpoint cannot be written,
   *     or if the lane directory was replaced
   */
  public int poll() {
    pollingThread = Thread.currentThread();
    int callbackCount = client.poll();
    if (client.getConnectionState() == ConnectionState.DIRECTORY_REPLACED) {
      throw new NovaraException("the lane directory was replaced: open a new session");
    }
    if (!isLoaded && System.nanoTime() - nextQueryNanos >= 0) {
      loadOrders();
    }
    retrier.poll(client);
    if (checkpointWriter.isDue()) {
      checkpointWriter.startWrite(tracker.createCheckpoint(client));
    }
    return callbackCount;
  }

  /**
   * Returns true if the trackers are complete, every submitted request has ended, and the next
   * would be sent at once. A program that decides only then never queues a stale order.
   */
  public boolean isReady() {
    return isLoaded
        && !tracker.hasUnknownSide()
        && client.getConnectionState() == ConnectionState.CONNECTED
        && (client instanceof LaneClient lane
            ? lane.canOfferOrder()
            : client.getFreeSlotCount() > 0)
        && retrier.isReady();
  }

  /**
   * Returns true if the session {@link #isReady}, and every result and event is final or revoked.
   */
  public boolean isSettled() {
    // A poll takes a limited count of events, and can end them all while others of their step wait.
    return isReady()
        && !client.hasOpenResults()
        && client.getDeliveredEventStep() >= client.getFinalStep();
  }

  /**
   * Returns the tracker of {@code firm}. It is complete from the first time that the session {@link
   * #isReady}, and holds an earlier position and no orders until then.
   */
  public OrderTracker getTracker(int firm) {
    if (IntStream.of(firms).noneMatch(other -> other == firm)) {
      throw new IllegalArgumentException(
          "firm " + firm + " is not among the session's firms " + Arrays.toString(firms));
    }
    return tracker.getTracker(firm);
  }

  /** Sends a copy of {@code request} until it is applied, or for {@code timeout}. */
  public void submit(OrderRequest request, Duration timeout) {
    if (isClosed) {
      throw new IllegalStateException("the session is closed");
    }
    if (!isLoaded) {
      throw new IllegalStateException("the session has not been ready yet: poll until isReady");
    }
    getTracker(request.getFirm()).recordUsedId(request.getClientOrderId());
    retrier.submit(request, timeout);
    retrier.sendDueRequests(client);
  }

  /** Returns the client, to offer requests without retries. The trackers follow those too. */
  public OrderClient getOrderClient() {
    return client;
  }

  /** Returns {@link #getOrderClient} of a session on a lane. A remote session has none. */
  public LaneClient getClient() {
    return requireLane(client instanceof LaneClient lane ? lane : null);
  }

  /**
   * Returns the blocking queries of the replicas, for example for a certificate. While the polling
   * thread waits in one, or in {@link #openDepthBook}, it counts as polling for cancel on
   * disconnect.
   */
  public FeedQueries getQueries() {
    return requireLane(queries);
  }

  /** Loads a depth book with the lane's key. The caller polls and closes it. */
  public DepthBook openDepthBook() {
    ReplicaAccess access = requireLane(replicas);
    return waitWithHeartbeats(
        CompletableFuture.supplyAsync(
            () -> DepthBook.open(access.credentials, access.feedAddresses, QUERY_TIMEOUT),
            QUERY_EXECUTOR));
  }

  /** Writes the checkpoint, and releases the lane. */
  @Override
  public void close() {
    if (client instanceof LaneClient lane) {
      lane.checkClosable();
    } else if (client instanceof RemoteClient remote) {
      remote.checkClosable();
    }
    if (!isClosed) {
      isClosed = true;
      AutoCloseable lastCheckpoint = () -> tracker.createCheckpoint(client).write(checkpointFile);
      CloseHelper.closeAll(checkpointWriter::finishWrite, lastCheckpoint, queries, client);
    }
  }

  private <T> T waitWithHeartbeats(CompletableFuture<T> task) {
    do {
      publishHeartbeat();
      LockSupport.parkNanos(HeartbeatNetwork.INTERVAL_NANOS);
    } while (!task.isDone());
    return Futures.joinUnwrapped(task);
  }

  /** Another thread's query must not hide that the polling thread has stalled. */
  private void publishHeartbeat() {
    if (Thread.currentThread().equals(pollingThread)) {
      client.publishHeartbeat();
    }
  }

  private void loadOrders() {
    try {
      tracker.loadOrdersIfDue(client, orderQuery, QUERY_EXECUTOR);
      isLoaded = tracker.isLoaded(client);
    } catch (FeedException exception) {
      if (!exception.isOutage()) {
        throw exception;
      }
      nextQueryNanos = System.nanoTime() + QUERY_RETRY_NANOS;
    }
  }

  private FeedQueries createQueries(ReplicaAccess access) {
    var network =
        new HeartbeatNetwork(
            new TcpNetwork(access.credentials, TcpSettings.FEED_CLIENT), this::publishHeartbeat);
    return new FeedQueries(network, SystemNanoClock.INSTANCE, access.feedAddresses, QUERY_TIMEOUT);
  }

  private static <T> T requireLane(@Nullable T value) {
    if (value == null) {
      throw new IllegalStateException("a remote session has neither a lane nor its key");
    }
    return value;
  }

  private static Checkpoint loadCheckpoint(
      TradingConfig config, Credentials credentials, int lane, int[] firms) {
    Checkpoint stored = Checkpoint.read(config.checkpointFile(), lane);
    long minStep = stored.point().getStep() - 1;
    try (var queries = FeedQueries.create(credentials, config.feedAddresses(), QUERY_TIMEOUT)) {
      return stored.includeFirms(firms, firm -> queries.getFirstOrderStep(firm, minStep));
    } catch (FeedException exception) {
      if (!stored.isEmpty()) {
        throw exception;
      }
      // A session may open while the replicas start. A replay from step 1 is right for any firm.
      return stored;
    }
  }

  private static int findLane(VenueSettings venue, int[] firms) {
    int[] lanes = IntStream.of(firms).map(venue::getLane).distinct().toArray();
    if (lanes.length != 1 || IntStream.of(firms).anyMatch(firm -> firm < 0)) {
      throw new NovaraException(
          "a session needs firms of exactly one lane, but has " + Arrays.toString(firms));
    }
    return lanes[0];
  }
}
