package dev.novara.cli.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.novara.client.OrderRequest;
import dev.novara.client.RequestType;
import dev.novara.client.Side;
import dev.novara.cluster.launch.CpuLayout;
import dev.novara.cluster.launch.LocalCluster;
import dev.novara.cluster.launch.LocalClusterOptions;
import dev.novara.protocol.VenueSettings;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/** Trades as firm 0 on a thread of its own, while a test changes the cluster. */
public final class ClusterLoad implements AutoCloseable {
  private static final long REQUEST_INTERVAL_NANOS = 1_000_000;

  /** A leader that gets no CPU for this long can be replaced, which revokes its open results. */
  private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(10);

  private final CompletableFuture<ClusterClient> result;
  private volatile boolean isStopping;
  private volatile long finalCount;

  public ClusterLoad(LocalCluster cluster) {
    result =
        CompletableFuture.supplyAsync(
            () -> sendOrders(cluster), task -> Thread.ofPlatform().daemon().start(task));
    waitForProgress();
  }

  /** Returns the options of a cluster in which a loaded host causes no failover. */
  public static LocalClusterOptions createClusterOptions() {
    return new LocalClusterOptions(new VenueSettings(1, 1, 1_000), CpuLayout.createSleeping())
        .setElectionTimeoutNanos(ELECTION_TIMEOUT.toNanos());
  }

  /** Waits until the client has more final results than at the call. */
  public void waitForProgress() {
    long expectedCount = finalCount + 10;
    await()
        .atMost(Duration.ofMinutes(2))
        .until(() -> result.isDone() || finalCount >= expectedCount);
    if (result.isDone()) {
      result.join();
    }
  }

  /** Ends the load, and checks that every applied order has become final. */
  public void assertNothingIsRevoked() {
    waitForProgress();
    close();
    ClusterClient client = result.join();
    assertThat(client.revokedCount).isZero();
    assertThat(client.finalCount).isEqualTo(client.appliedCount);
    assertThat(client.gaps).isEmpty();
  }

  @Override
  public void close() {
    isStopping = true;
  }

  private ClusterClient sendOrders(LocalCluster cluster) {
    try (var client =
        new ClusterClient(
            cluster.getConfig(),
            0,
            0,
            cluster.getDirectory().resolve(LocalCluster.createUniqueName()))) {
      var request = new OrderRequest();
      for (long id = 1; !isStopping; id++) {
        client.tryRequest(request.setOrder(0, id, RequestType.IOC, Side.BUY, 100, 1));
        finalCount = client.finalCount;
        LockSupport.parkNanos(REQUEST_INTERVAL_NANOS);
      }
      client.pollUntilSettled();
      return client;
    }
  }
}
