package dev.novara.cli.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.novara.client.LaneClient;
import dev.novara.client.LaneClientOptions;
import dev.novara.client.OrderRequest;
import dev.novara.client.OrderTracker;
import dev.novara.client.RequestType;
import dev.novara.client.Side;
import dev.novara.client.TradingConfig;
import dev.novara.client.TradingListener;
import dev.novara.client.TradingSession;
import dev.novara.cluster.launch.CpuLayout;
import dev.novara.cluster.launch.LocalCluster;
import dev.novara.cluster.launch.LocalClusterOptions;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.VenueSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code isReady} and {@code isSettled} on one real cluster. Each test has its own lanes. */
@Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class SessionReadinessTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int OPEN_CAPACITY = 16;

  private static LocalCluster cluster;
  private static ClusterConfig config;

  @TempDir Path directory;

  @BeforeAll
  static void startCluster() {
    var venue = new VenueSettings(4, 4, 1000);
    cluster = LocalCluster.start(new LocalClusterOptions(venue, CpuLayout.createSleeping()));
    config = cluster.getConfig();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void sessionIsNotSettledBetweenTheEventsOfAFinalStep() {
    int orderCount = 3 * OPEN_CAPACITY;
    try (var session = openSession(0, new LaneClientOptions().setOpenCapacity(OPEN_CAPACITY));
        var taker = new ClusterClient(config, 0, 1, new LaneClientOptions())) {
      OrderTracker tracker = session.getTracker(0);
      while (tracker.getOpenOrders().size() < orderCount) {
        session.submit(createOrder(session, 0, 100), TIMEOUT);
        pollUntil(session, session::isSettled);
      }
      while (taker.finalCount == 0) {
        taker.applyRequest(
            new OrderRequest().setOrder(1, 1, RequestType.IOC, Side.BUY, 100, orderCount));
        taker.pollUntilSettled();
      }

      pollUntil(session, () -> tracker.getFinalPosition() != 0 && session.isSettled());

      assertThat(tracker.getFinalPosition()).isEqualTo(-orderCount);
    }
  }

  @Test
  void stalledSessionIsNotReadyUntilItIsRegisteredAgain() {
    try (var session = openSession(2, new LaneClientOptions())) {
      LaneClient client = session.getClient();
      while (session.getTracker(2).getOpenOrders().isEmpty()) {
        session.submit(createOrder(session, 2, 101), TIMEOUT);
        pollUntil(session, session::isSettled);
      }
      await().atMost(TIMEOUT).until(() -> !ClusterClient.queryOrders(config, 2).isEmpty());
      client.setCancelOnDisconnect(Duration.ofSeconds(1), 2);
      assertThat(session.isReady()).isFalse();
      pollUntil(session, session::isReady);
      await().atMost(TIMEOUT).until(() -> ClusterClient.queryOrders(config, 2).isEmpty());

      await().atMost(TIMEOUT).pollInSameThread().until(() -> !session.isReady());
      pollUntil(session, session::isReady);

      assertThat(client.isCancelOnDisconnectPending(2)).isFalse();
    }
  }

  @Test
  void sessionWithoutAFreeSlotIsNotReady() {
    try (var session = openSession(3, new LaneClientOptions().setOpenCapacity(OPEN_CAPACITY))) {
      while (session.getClient().getFreeSlotCount() > 0) {
        session.getClient().offer(createOrder(session, 3, 101));
      }

      assertThat(session.isReady()).isFalse();
      pollUntil(session, session::isSettled);
    }
  }

  private TradingSession openSession(int firm, LaneClientOptions options) {
    var tradingConfig =
        new TradingConfig(
            config.sequencers().getFirst().laneDirectory(),
            config.keyDirectory(),
            config.getFeedAddresses(),
            directory.resolve("checkpoint"));
    var session = TradingSession.open(tradingConfig, new TradingListener() {}, options, firm);
    pollUntil(session, session::isReady);
    return session;
  }

  private static OrderRequest createOrder(TradingSession session, int firm, int price) {
    long id = session.getTracker(firm).takeNextOrderId();
    return new OrderRequest().setOrder(firm, id, RequestType.LIMIT, Side.SELL, price, 1);
  }

  private static void pollUntil(TradingSession session, BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      if (session.poll() == 0) {
        LockSupport.parkNanos(100_000);
      }
    }
  }
}
