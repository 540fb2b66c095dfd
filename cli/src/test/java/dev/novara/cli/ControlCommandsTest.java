package dev.novara.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.client.ConnectionState;
import dev.novara.client.LaneClient;
import dev.novara.client.LaneClientOptions;
import dev.novara.client.LaneListener;
import dev.novara.client.OrderRequest;
import dev.novara.client.Response;
import dev.novara.client.TradingConfig;
import dev.novara.client.TradingListener;
import dev.novara.client.TradingSession;
import dev.novara.cluster.config.Member;
import dev.novara.cluster.config.Role;
import dev.novara.cluster.launch.CpuLayout;
import dev.novara.cluster.launch.LocalCluster;
import dev.novara.cluster.launch.LocalClusterOptions;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.VenueLimit;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.lane.EventFiles;
import dev.novara.protocol.lane.SessionRecord;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the operator's controls against a real cluster. Each test has its own firms. */
class ControlCommandsTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private static LocalCluster cluster;

  @TempDir private Path directory;

  @BeforeAll
  static void startCluster() {
    cluster =
        LocalCluster.start(
            new LocalClusterOptions(new VenueSettings(2, 8, 1_000), CpuLayout.createSleeping())
                .setLimits(Map.of(VenueLimit.MAX_QUANTITY, 100L, VenueLimit.MAX_PRICE, 5_000L)));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void haltAndChangedLimitSurviveAFailover() {
    assertThat(sendSell(0, 101)).contains("reason=quantity_limit");
    assertThat(sendSell(0, 5)).contains("resting=5");
    runCommand("set-limits --max-quantity 200").assertSuccess();
    assertThat(runCommand("halt").assertSuccess()).matches("Trading is halted from step \\d+\\.\n");

    var active = new Member(Role.SEQUENCER, cluster.findActiveSequencer().orElseThrow());
    cluster.kill(active);
    runCommand("firm resume --firm 0").assertSuccess();
    cluster.restart(active);

    assertThat(runCommand("status --timeout-ms 60000").output()).contains("trading is halted");
    assertThat(sendSell(0, 5)).contains("reason=halted");
    assertThat(runCommand("order --firm 0 --type cancel --target 2").assertSuccess())
        .contains("removed=5");
    runCommand("resume").assertSuccess();
    assertThat(runCommand("status --json --timeout-ms 60000").output())
        .contains("\"halted\":false");
    assertThat(sendSell(0, 200)).contains("resting=200");
    runCommand("set-limits --max-quantity 100").assertSuccess();
  }

  @Test
  void firmIsSuspendedWhileAProgramHoldsItsLane() {
    sendSell(1, 5);
    try (LaneClient _ = openClient(1, new LaneClientOptions())) {
      runCommand("firm suspend --firm 1").assertSuccess();
    }
    assertThat(countOrders(1)).isZero();
    assertThat(sendSell(1, 5)).contains("reason=firm_suspended");
    assertThat(runCommand("controls").assertSuccess()).contains("firm 1: suspended");
    assertThat(runCommand("controls --lane 0").assertSuccess())
        .containsPattern("max_price +5000")
        .doesNotContain("firm 1:");
    runCommand("firm resume --firm 1").assertSuccess();
    assertThat(sendSell(1, 5)).contains("resting=5");
    runCommand("firm cancel-all --firm 1").assertSuccess();
    assertThat(countOrders(1)).isZero();
  }

  @Test
  void addedFirmTradesWithItsOwnLimitAndRecoversFromTheHighestId() {
    runCommand("firm suspend --firm 4001").assertUserError("firm 4001 does not exist");
    assertThat(runCommand("firm add --firm 4001").assertSuccess()).contains("lane 1");
    runCommand("firm set-limits --firm 4001 --max-quantity none --max-resting-orders 1")
        .assertSuccess();
    assertThat(sendSell(4001, 500)).contains("id=1 ", "resting=500");
    assertThat(
            runCommand("order --firm 4001 --side buy --price 1 --quantity 1 --id " + Long.MAX_VALUE)
                .output())
        .contains("reason=resting_order_limit");

    runCommand("firm reset-ids --firm 4001").assertSuccess();

    assertThat(sendSell(4001, 7)).contains("id=1 ", "resting=7");
    assertThat(
            runCommand(
                    "order --firm 4001 --type replace --target 1 --price 1001 --quantity 9 --keep-quantity --post-only")
                .assertSuccess())
        .contains("resting=7");
    assertThat(runCommand("tail --from 1 --to " + readFinalStep()).assertSuccess())
        .contains(",add_firm,4001,", ",set_firm_limit max_quantity=none,4001,")
        .contains(",set_venue_limit max_price=5000,,");
  }

  @Test
  void orderCommandForAnotherFirmLeavesCancelOnDisconnectInForce() {
    sendSell(2, 5);
    var options = new LaneClientOptions().setCancelOnDisconnect(Duration.ofSeconds(2), 2);
    try (LaneClient client = openClient(0, options)) {
      waitUntil(
          () -> client.poll() >= 0 && client.getConnectionState() == ConnectionState.CONNECTED);
    }
    assertThat(sendSell(4, 5)).contains("resting=5");

    waitUntil(() -> countOrders(2) == 0);

    assertThat(countOrders(4)).isOne();
  }

  @Test
  void blockingQueryOfASessionCountsAsAPollOnlyOnItsThread() {
    ClusterConfig config = cluster.getConfig();
    Path laneDirectory = config.sequencers().getFirst().laneDirectory();
    var tradingConfig =
        new TradingConfig(
            laneDirectory,
            config.keyDirectory(),
            config.getFeedAddresses(),
            directory.resolve("checkpoint"));
    try (EventFiles files = EventFiles.openLane(laneDirectory, 1);
        TradingSession session =
            TradingSession.open(
                tradingConfig,
                new TradingListener() {},
                new LaneClientOptions().setStateFile(directory.resolve("state")),
                7)) {
      waitUntil(() -> session.poll() >= 0 && session.isSettled());
      SessionRecord record = files.getSessionRecord(1);
      long heartbeat = record.getHeartbeat();

      CompletableFuture.runAsync(session.getQueries()::getStatuses).join();
      assertThat(record.getHeartbeat()).isEqualTo(heartbeat);
      session.getQueries().getStatuses();
      assertThat(record.getHeartbeat()).isNotEqualTo(heartbeat);
      heartbeat = record.getHeartbeat();
      session.openDepthBook().close();
      assertThat(record.getHeartbeat()).isNotEqualTo(heartbeat);
    }
  }

  @Test
  void sessionReleasesItsLaneAfterARefusedCloseInACallback() {
    ClusterConfig config = cluster.getConfig();
    var tradingConfig =
        new TradingConfig(
            config.sequencers().getFirst().laneDirectory(),
            config.keyDirectory(),
            config.getFeedAddresses(),
            directory.resolve("closing-checkpoint"));
    var options = new LaneClientOptions().setStateFile(directory.resolve("closing-state"));
    List<TradingSession> sessions = new ArrayList<>();
    var listener =
        new TradingListener() {
          @Override
          public void onResponse(Response response) {
            sessions.getFirst().close();
          }
        };
    try (TradingSession session = TradingSession.open(tradingConfig, listener, options, 7)) {
      sessions.add(session);
      waitUntil(() -> session.poll() >= 0 && session.isReady());
      // Id 0 is malformed, so the request changes nothing.
      session.submit(new OrderRequest().setCancel(7, 0, 0), Duration.ofMinutes(1));
      assertThatThrownBy(() -> waitUntil(() -> session.poll() < 0))
          .hasMessage("a callback must not call close");
    }

    TradingSession.open(tradingConfig, new TradingListener() {}, options, 7).close();
  }

  /** A write to a named pipe blocks until it has a reader, as one to a slow disk does. */
  @Test
  void sessionPublishesHeartbeatsWhileItsFirstCheckpointWaitsForTheDisk() throws Exception {
    ClusterConfig config = cluster.getConfig();
    Path laneDirectory = config.sequencers().getFirst().laneDirectory();
    Path checkpoint = directory.resolve("slow-checkpoint");
    Path pipe = Path.of(checkpoint + ".tmp");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    var tradingConfig =
        new TradingConfig(
            laneDirectory, config.keyDirectory(), config.getFeedAddresses(), checkpoint);
    var options = new LaneClientOptions().setStateFile(directory.resolve("slow-state"));
    CompletableFuture<TradingSession> session =
        CompletableFuture.supplyAsync(
            () -> TradingSession.open(tradingConfig, new TradingListener() {}, options, 7));
    try (EventFiles files = EventFiles.openLane(laneDirectory, 1)) {
      SessionRecord record = files.getSessionRecord(1);
      var heartbeats = new HashSet<Long>();
      waitUntil(() -> heartbeats.add(record.getHeartbeat()) && heartbeats.size() > 50);
    } finally {
      Files.readAllBytes(pipe);
      session.join().close();
    }
  }

  @Test
  void refusesInvalidValuesBeforeItLogsAnything() {
    runCommand("firm add --firm 4096").assertUserError("--firm", "4095");
    runCommand("firm set-limits --firm 3").assertUserError("no limit is given");
    runCommand("firm set-limits --firm 3 --max-quantity 0").assertUserError("--max-quantity", "1");
    runCommand("set-limits --max-notional 1e9").assertUserError("--max-notional", "integer");
    runCommand("set-limits --min-price 5001").assertUserError("exceeds max_price 5000");
  }

  private LaneClient openClient(int lane, LaneClientOptions options) {
    var listener =
        new LaneListener() {
          @Override
          public void onResponse(Response response) {}

          @Override
          public void onEventGap(long firstStep, long lastStep) {}
        };
    return LaneClient.open(
        cluster.getConfig().sequencers().getFirst().laneDirectory(),
        lane,
        listener,
        options.setStateFile(directory.resolve("state")));
  }

  private static String sendSell(int firm, int quantity) {
    return runCommand(
            "order --side sell --price 1000 --firm %d --quantity %d".formatted(firm, quantity))
        .output();
  }

  private static long countOrders(int firm) {
    return runCommand("orders --firm " + firm).assertSuccess().lines().count() - 2;
  }

  private static String readFinalStep() {
    return runCommand("controls").assertSuccess().split("[ ,]", -1)[2];
  }

  /** Runs in this process, because the tests have about 50 commands. */
  private static CommandResult runCommand(String line) {
    List<String> arguments = new ArrayList<>(List.of(line.split(" ", -1)));
    arguments.add("--config=" + cluster.getConfigFile());
    var output = new ByteArrayOutputStream();
    var errorOutput = new StringWriter();
    PrintStream originalOutput = System.out;
    System.setOut(new PrintStream(output, true, UTF_8));
    try {
      int exitCode =
          Main.createCommandLine()
              .setErr(new PrintWriter(errorOutput, true))
              .execute(arguments.toArray(String[]::new));
      return new CommandResult(exitCode, output.toString(UTF_8), errorOutput.toString());
    } finally {
      System.setOut(originalOutput);
    }
  }

  private static void waitUntil(BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(deadlineNanos - System.nanoTime()).as("time until the timeout").isPositive();
      LockSupport.parkNanos(1_000_000);
    }
  }
}
