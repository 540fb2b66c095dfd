package dev.novara.gateway.log;

import dev.novara.client.feed.FeedClient;
import dev.novara.client.feed.FeedListener;
import dev.novara.protocol.feed.FeedFilter;
import dev.novara.protocol.feed.OpenOrders;
import dev.novara.protocol.feed.TickSizeHistory;
import dev.novara.protocol.net.Credentials;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/** Reads the final log of the lanes in a mask from the replicas. */
public final class ReplicaLog implements FinalLog {
  private final Credentials credentials;
  private final List<InetSocketAddress> feedAddresses;
  private final long laneMask;
  private final FeedFilter filter;
  private final ReplicaQueries queries;
  private final ReplicaSelector selector;
  private volatile @Nullable FeedClient client;
  private volatile @Nullable Thread waitingThread;

  public ReplicaLog(
      Credentials credentials,
      List<InetSocketAddress> feedAddresses,
      long laneMask,
      FeedFilter filter,
      ReplicaQueries queries,
      ReplicaLagMonitor lagMonitor) {
    this.credentials = credentials;
    this.feedAddresses = feedAddresses;
    this.laneMask = laneMask;
    this.filter = filter;
    this.queries = queries;
    selector = new ReplicaSelector(lagMonitor, System.nanoTime());
  }

  @Override
  public CompletableFuture<Start> findStart(long emptyLaneMask) {
    return queries.findStart(emptyLaneMask);
  }

  @Override
  public CompletableFuture<Long> findDisconnectTimeout(int firm) {
    return queries.findDisconnectTimeout(firm);
  }

  @Override
  public CompletableFuture<Long> findFinalStep() {
    return queries.findFinalStep();
  }

  @Override
  public CompletableFuture<Long> findFirstOrderStep(int firm, long minStep) {
    return queries.findFirstOrderStep(firm, minStep);
  }

  @Override
  public CompletableFuture<OpenOrders> findOpenOrders(int firm, long afterOrderId, long minStep) {
    return queries.findOpenOrders(firm, afterOrderId, minStep);
  }

  @Override
  public CompletableFuture<TickSizeHistory> findTickSizeHistory(int firm, long minStep) {
    return queries.findTickSizeHistory(firm, minStep);
  }

  @Override
  public void subscribe(long firstStep, FeedListener listener) {
    close();
    FeedClient newClient =
        FeedClient.create(credentials, feedAddresses, listener).selectLanes(laneMask);
    // Each lane's cache checks the history against its own.
    newClient.subscribe(firstStep, filter, FeedClient.ANY_INCARNATION);
    client = newClient;
  }

  @Override
  public int poll(long waitNanos) {
    FeedClient feed = client;
    if (feed == null) {
      waitingThread = Thread.currentThread();
      LockSupport.parkNanos(waitNanos);
      return 0;
    }
    int workCount = feed.poll(waitNanos);
    selector.checkFeed(feed, System.nanoTime());
    return workCount;
  }

  @Override
  public void leaveReplica() {
    Objects.requireNonNull(client).leaveReplica();
  }

  @Override
  public long getRoundTripNanos() {
    return Objects.requireNonNull(client).getRoundTripNanos();
  }

  @Override
  public boolean isInLongStep() {
    FeedClient feed = client;
    return feed != null && feed.isInLongStep();
  }

  @Override
  public void wakeUp() {
    FeedClient feed = client;
    if (feed == null) {
      LockSupport.unpark(waitingThread);
    } else {
      feed.wakeUp();
    }
  }

  @Override
  public boolean isCurrent() {
    FeedClient feed = client;
    return feed != null && feed.isCurrent();
  }

  @Override
  public @Nullable String findFailure() {
    FeedClient feed = client;
    return feed != null && feed.getFailureCount() >= feedAddresses.size()
        ? feed.getLastFailure()
        : null;
  }

  @Override
  public void close() {
    FeedClient feed = client;
    client = null;
    CloseHelper.close(feed);
  }
}
