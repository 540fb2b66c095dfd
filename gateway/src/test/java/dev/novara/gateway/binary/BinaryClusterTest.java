package dev.novara.gateway.binary;

import static dev.novara.gateway.GatewayCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.novara.client.ConnectionState;
import dev.novara.client.LaneClientOptions;
import dev.novara.client.OrderRequest;
import dev.novara.client.RemoteClient;
import dev.novara.client.RemoteConfig;
import dev.novara.client.RequestType;
import dev.novara.client.ResumePoint;
import dev.novara.client.Side;
import dev.novara.client.TradingSession;
import dev.novara.cluster.config.Member;
import dev.novara.cluster.config.Role;
import dev.novara.cluster.launch.CpuLayout;
import dev.novara.cluster.launch.LocalCluster;
import dev.novara.cluster.launch.LocalClusterOptions;
import dev.novara.gateway.GatewayCluster;
import dev.novara.gateway.binary.CallbackChecker.Entry;
import dev.novara.platform.process.Counters;
import dev.novara.protocol.VenueSettings;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Real processes: lanes 1 and 2 of 3 are network lanes, in two shards of two gateways. Each test
 * has its own firm, and leaves every process running and the book empty.
 */
final class BinaryClusterTest {
  @SuppressWarnings("NullAway.Init")
  private static GatewayCluster venue;

  private final CallbackChecker checker = new CallbackChecker();
  private long lastId;

  @BeforeAll
  static void startCluster() {
    var options =
        new LocalClusterOptions(new VenueSettings(3, 30, 100_000), CpuLayout.createSleeping())
            .setGatewayLanes(List.of(1, 2), 2)
            .setIngressThreads(2, List.of());
    venue = new GatewayCluster(LocalCluster.start(options));
  }

  @AfterAll
  static void stopCluster() {
    venue.close();
  }

  @Test
  void everyRequestHasItsLoggedOutcomeAcrossFailuresOfGatewaysAndSequencers() {
    int firm = 1;
    try (var client = RemoteClient.open(createConfig(firm), checker, new LaneClientOptions())) {
      trade(client, firm);

      Member killedGateway = getGateway(client);
      sendOrders(client, firm);
      venue.cluster.kill(killedGateway);
      trade(client, firm);
      restartGateway(killedGateway);

      Member pausedGateway = getGateway(client);
      venue.cluster.pause(pausedGateway);
      venue.cluster.getProcess(pausedGateway).waitUntilPaused();
      trade(client, firm);
      // It now passes on the requests that were answered BUSY.
      venue.cluster.resume(pausedGateway);
      trade(client, firm);

      var sequencer = new Member(Role.SEQUENCER, venue.cluster.findActiveSequencer().orElseThrow());
      sendOrders(client, firm);
      venue.cluster.kill(sequencer);
      trade(client, firm);
      venue.cluster.restart(sequencer);
    }
    venue.runCommand("firm", "cancel-all", "--firm", firm);

    List<String> loggedRequests =
        venue
            .runCommand("tail", "--from", 1, "--key-of-firm", firm, "--own")
            .lines()
            .map(line -> line.split(",", -1))
            .filter(cells -> cells[2].equals("limit"))
            .map(cells -> cells[0] + ":" + cells[4])
            .toList();
    assertThat(checker.finalRequests)
        .map(entry -> entry.step() + ":" + entry.orderId())
        .isEqualTo(loggedRequests);
    assertThat(checker.responseCount).isEqualTo(lastId);
    assertThat(checker.busyIds).isNotEmpty();
    // Each trade is with the firm itself.
    assertThat(checker.finalEvents)
        .hasSize(2 * ((int) venue.runCommand("trades", "--firm", firm).lines().count() - 1));
  }

  @Test
  void aResumeGetsTheFillsFromBeforeTheGatewaysStarted() {
    int firm = 2;
    ResumePoint point;
    try (var client = RemoteClient.open(createConfig(firm), checker, new LaneClientOptions())) {
      sellUntilFinal(client, firm);
      point = ResumePoint.decode(client.getResumePoint().encode());
    }
    buyQuantity(5);
    for (int index = 0; index < 2; index++) {
      venue.cluster.kill(new Member(Role.GATEWAY, index));
      restartGateway(new Member(Role.GATEWAY, index));
    }

    var resumed = new CallbackChecker();
    try (var client =
        RemoteClient.open(
            createConfig(firm), resumed, new LaneClientOptions().setResumePoint(point))) {
      pollUntil(client::poll, () -> client.getConnectionState() == ConnectionState.CONNECTED);
    }
    assertThat(resumed.finalEvents).map(Entry::orderId).containsExactly(lastId);
    assertThat(resumed.gaps).isEmpty();

    var fresh = new CallbackChecker();
    try (var client = RemoteClient.open(createConfig(firm), fresh, new LaneClientOptions())) {
      pollUntil(client::poll, () -> client.getConnectionState() == ConnectionState.CONNECTED);
    }
    assertThat(fresh.gaps).hasSize(1);
  }

  @Test
  void aTradingSessionRecoversItsPositionAndOrders(@TempDir Path directory) {
    int firm = 4;
    Path file = directory.resolve("checkpoint");
    try (var session =
        TradingSession.open(createConfig(firm), file, checker, new LaneClientOptions())) {
      pollUntil(session::poll, session::isReady);
      session.submit(createOrder(firm, Side.SELL), Duration.ofMinutes(1));
      pollUntil(session::poll, session::isSettled);
    }
    buyQuantity(2);

    try (var session =
        TradingSession.open(
            createConfig(firm), file, new CallbackChecker(), new LaneClientOptions())) {
      pollUntil(session::poll, session::isReady);
      assertThat(session.getTracker(firm).getFinalPosition()).isEqualTo(-2);
      assertThat(session.getTracker(firm).getOpenOrders())
          .singleElement()
          .matches(order -> order.getQuantity() == 3);
      buyQuantity(3);
      pollUntil(session::poll, () -> session.getTracker(firm).getFinalPosition() == -5);
      assertThat(session.getTracker(firm).getOpenOrders()).isEmpty();
    }
  }

  @Test
  void aClientThatStopsPollingLosesItsOrdersAndIsTold() {
    int firm = 5;
    var options = new LaneClientOptions().setCancelOnDisconnect(Duration.ofSeconds(2), firm);
    try (var client = RemoteClient.open(createConfig(firm), checker, options)) {
      sellUntilFinal(client, firm);
      waitUntil(() -> venue.countRestingOrders(firm) == 0);
      pollUntil(client::poll, () -> !checker.finalEvents.isEmpty());
      assertThat(checker.finalEvents.getFirst().orderId()).isEqualTo(lastId);
      pollUntil(client::poll, () -> client.getConnectionState() == ConnectionState.CONNECTED);
    }
  }

  @Test
  void aWrongOrRevokedPasswordIsAnError() throws IOException {
    int firm = 7;
    RemoteConfig config = createConfig(firm);
    for (int otherFirm : List.of(8, 0)) {
      var wrong =
          new RemoteConfig(
              config.gateways(), config.certificateFile(), otherFirm, config.password());
      assertThatThrownBy(() -> RemoteClient.open(wrong, checker, new LaneClientOptions()))
          .hasMessageContaining("its password is wrong");
    }
    try (var client = RemoteClient.open(config, checker, new LaneClientOptions())) {
      Files.writeString(getPasswordFile(firm), "");
      assertThatThrownBy(() -> pollUntil(client::poll, () -> false))
          .hasMessageContaining("password");
    }
  }

  @Test
  void thePythonClientTrades() throws Exception {
    venue.runCommand("order", "--side=sell", "--price=100", "--quantity=3");
    Path script = Path.of(System.getProperty("novara.home"), "examples/binary/first_order.py");
    Process process =
        new ProcessBuilder(
                "python3",
                script.toString(),
                "--config=" + venue.cluster.getConfigFile(),
                "--firm=10",
                "buy",
                "100",
                "3")
            .redirectErrorStream(true)
            .start();
    assertThat(new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
        .containsSubsequence("filled at step", "taker fill of order", "3 at 100", "final");
    assertThat(process.waitFor()).isZero();
  }

  /** Ends once an order that it has sent is final. */
  private void trade(RemoteClient client, int firm) {
    long firstId = lastId + 1;
    while (checker.finalRequests.isEmpty() || checker.finalRequests.getLast().orderId() < firstId) {
      sendOrders(client, firm);
      pollUntil(client::poll, () -> !client.hasOpenResults());
    }
  }

  private void sendOrders(RemoteClient client, int firm) {
    pollUntil(client::poll, () -> client.getFreeSlotCount() >= 20);
    for (int count = 0; count < 20; count++) {
      client.offer(createOrder(firm, count % 2 == 0 ? Side.SELL : Side.BUY));
    }
  }

  private void sellUntilFinal(RemoteClient client, int firm) {
    while (checker.finalRequests.isEmpty()) {
      pollUntil(client::poll, () -> client.getFreeSlotCount() > 0);
      client.offer(createOrder(firm, Side.SELL));
      pollUntil(client::poll, () -> !client.hasOpenResults());
    }
  }

  private OrderRequest createOrder(int firm, Side side) {
    return new OrderRequest().setOrder(firm, ++lastId, RequestType.LIMIT, side, 100, 5);
  }

  private static void buyQuantity(int quantity) {
    venue.runCommand("order", "--side=buy", "--price=100", "--quantity=" + quantity);
  }

  private static void pollUntil(Runnable poll, BooleanSupplier condition) {
    await()
        .atMost(Duration.ofMinutes(1))
        .pollInterval(Duration.ofMillis(1))
        .pollInSameThread()
        .until(
            () -> {
              poll.run();
              return condition.getAsBoolean();
            });
  }

  private static Member getGateway(RemoteClient client) {
    return new Member(Role.GATEWAY, client.getGatewayIndex());
  }

  private static void restartGateway(Member gateway) {
    venue.cluster.restart(gateway);
    waitUntil(
        () ->
            venue
                    .cluster
                    .readCounters(gateway)
                    .map(file -> file.getValue(Counters.READY))
                    .orElse(0L)
                == 1);
  }

  private static RemoteConfig createConfig(int firm) {
    return RemoteConfig.parse(
        venue.config.gateways().stream()
            .map(gateway -> gateway.host() + ":" + gateway.binaryPort())
            .collect(Collectors.joining(",")),
        venue.config.gateways().getFirst().directory().resolve("tls.crt").toString(),
        firm,
        getPasswordFile(firm).toString());
  }

  private static Path getPasswordFile(int firm) {
    return venue
        .config
        .gateways()
        .getFirst()
        .directory()
        .resolve("passwords/firm" + firm + ".password");
  }
}
