package dev.novara.cli.client;

import static dev.novara.cli.CommandResult.runNovara;
import static dev.novara.cli.CommandResult.runProcess;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.cli.CommandResult;
import dev.novara.client.LaneClient;
import dev.novara.client.OrderRequest;
import dev.novara.client.RequestType;
import dev.novara.client.Side;
import dev.novara.cluster.config.Member;
import dev.novara.cluster.config.Role;
import dev.novara.cluster.launch.CpuLayout;
import dev.novara.cluster.launch.LocalCluster;
import dev.novara.cluster.launch.LocalClusterOptions;
import dev.novara.consensus.ConsensusSettings;
import dev.novara.platform.process.Counters;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.Limits;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.lane.EventSettings;
import dev.novara.protocol.lane.LaneDirectory;
import dev.novara.protocol.lane.LaneLayout;
import dev.novara.protocol.lane.LaneSettings;
import dev.novara.protocol.lane.SharedMemory;
import dev.novara.sequencer.round.Guard;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.concurrent.CachedNanoClock;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Client programs against one real cluster. Each test has its own lanes, and empties the book. */
final class ClientProgramsTest {
  private static final Path EXAMPLES = Path.of(System.getProperty("novara.home"), "examples");
  private static final int MAX_PAUSE_COUNT = 20;

  private static LocalCluster cluster;
  private static ClusterConfig config;

  @TempDir Path directory;
  private final OrderRequest request = new OrderRequest();

  @BeforeAll
  static void startCluster() {
    var venue = new VenueSettings(9, 9, 1000);
    cluster = LocalCluster.start(new LocalClusterOptions(venue, CpuLayout.createSleeping()));
    config = cluster.getConfig();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void orderCommandPrintsTheResponseTheFillsAndFinality() {
    assertThat(selectLines(runOrder("--side sell --price 100 --quantity 5").assertSuccess()))
        .containsExactly("ACCEPTED id=1 traded=0 resting=5 removed=0", "FINAL");
    assertThat(selectLines(runOrder("--firm 1 --type market --side buy --quantity 5").output()))
        .containsExactly(
            "FILLED id=1 traded=5 resting=0 removed=0",
            "TAKER_FILL firm=1 id=1 side=buy price=100 quantity=5",
            "FINAL");
    CommandResult rejection = runOrder("--type cancel --target 1");
    assertThat(selectLines(rejection.output()))
        .containsExactly("REJECTED id=2 reason=unknown_order", "FINAL");
    assertThat(rejection.exitCode()).isOne();
    runOrder("--side buy --quantity 1").assertUserError("--type limit needs --price");
  }

  @Test
  void clientInCReportsADamagedSlotInsteadOfBusy() throws Exception {
    Path lanes = directory.resolve("lanes");
    var settings = new LaneSettings(new VenueSettings(1, 1, 16), 1, 1_000_000_000, 10_000_000, 16);
    LaneDirectory.prepare(lanes, settings);
    var builder = new ProcessBuilder(compileCClient(), lanes.toString(), "0", "1", "buy", "1", "1");
    CompletableFuture<CommandResult> result =
        CompletableFuture.supplyAsync(() -> runProcess(builder));
    try (LaneDirectory responder = LaneDirectory.openAsResponder(lanes)) {
      long lane = responder.mapLane(0);
      var clock = new CachedNanoClock();
      clock.update(System.nanoTime());
      var guard = new Guard(responder.getControl(), 0, clock, Counters.createInMemory(), null);
      // The cutoff is recent enough for an offer, and too old to answer it.
      while (SharedMemory.DIRECT.getLongAcquire(lane) == 0 && !result.isDone()) {
        guard.doWork();
        Thread.sleep(1);
        clock.update(System.nanoTime() - 500_000_000);
      }
      long slot = lane + LaneLayout.getRingOffset(settings, 0);
      SharedMemory.DIRECT.putLong(slot + LaneLayout.STEP_OFFSET, 0);
      while (!result.isDone()) {
        clock.update(System.nanoTime());
        guard.doWork();
      }
    }
    assertThat(result.get().errorOutput()).contains("the request file was damaged");
  }

  private String compileCClient() {
    String program = directory.resolve("order").toString();
    String source = EXAMPLES.resolve("c-client/order.c").toString();
    runProcess(
            new ProcessBuilder(
                "cc",
                "-std=c11",
                "-O2",
                "-Wall",
                "-Werror=implicit-function-declaration",
                "-o",
                program,
                source))
        .assertSuccess();
    return program;
  }

  @Test
  void clientInCTradesAndRespectsTheLaneLock() {
    String program = compileCClient();
    String lanes = getLaneDirectory().toString();
    try (ClusterClient maker = openClient(2)) {
      maker.applyRequest(request.setOrder(2, 1, RequestType.LIMIT, Side.SELL, 100, 4));

      CommandResult trade =
          runProcess(new ProcessBuilder(program, lanes, "3", "1", "buy", "101", "4"));
      assertThat(trade.assertSuccess().lines())
          .containsExactly("FILLED traded=4", "TAKER_FILL id=1 price=100 quantity=4", "FINAL");
      maker.pollUntil(() -> maker.finalFilledQuantity == 4);

      CommandResult repeat =
          runProcess(new ProcessBuilder(program, lanes, "3", "1", "buy", "1", "1"));
      assertThat(repeat.output().lines()).containsExactly("REJECTED code=8", "FINAL");
      CommandResult second =
          runProcess(new ProcessBuilder(program, lanes, "2", "2", "buy", "1", "1"));
      assertThat(second.errorOutput()).contains("the lane has another client");
    }
  }

  @Test
  void restartedClientRefillsItsLappedRingFromTheReplicas() {
    int fillCount = EventSettings.DEFAULT_RING_CAPACITY + 1000;
    try (ClusterClient maker = openClient(4)) {
      maker.applyRequest(request.setOrder(4, 1, RequestType.LIMIT, Side.SELL, 100, fillCount));
    }
    try (ClusterClient taker = openClient(5)) {
      taker.pollUntil(
          () -> {
            LaneClient client = taker.client;
            long nowNanos = System.nanoTime();
            for (int count = client.getFreeSlotCount(); count > 0; count--) {
              long id = client.getNextSequence() + 1;
              client.stage(request.setOrder(5, id, RequestType.IOC, Side.BUY, 100, 1), nowNanos);
            }
            client.publish();
            return taker.filledQuantity == fillCount;
          });
      taker.pollUntilSettled();
      try (ClusterClient maker = openClient(4)) {
        maker.pollUntil(() -> maker.client.getDeliveredEventStep() >= taker.client.getFinalStep());
        maker.pollUntilSettled();
        assertThat(maker.finalFilledQuantity).isEqualTo(taker.finalFilledQuantity);
      }
    }
  }

  @Test
  void marketMakerExcludesARevokedFillFromItsPosition() throws Exception {
    try (var maker = new ExampleMaker(config, 6, directory.resolve("checkpoint"));
        ClusterClient taker = openClient(7)) {
      taker.pollUntil(() -> maker.isQuoting(1001, 100));
      taker.applyRequest(request.setOrder(7, 1, RequestType.MARKET, Side.BUY, 0, 3));
      taker.pollUntilSettled();

      List<Member> replicas =
          IntStream.range(0, Limits.REPLICA_COUNT)
              .mapToObj(index -> new Member(Role.REPLICA, index))
              .toList();
      long nextOrderId = tradeWithoutReplicas(taker, replicas);
      long initialRevokedCount = taker.revokedCount;
      int sequencerIndex =
          ConsensusSettings.getEpochOwner(taker.lastEpoch, config.sequencers().size());
      taker.pollUntil(() -> taker.filledQuantity == 7);
      cluster.kill(new Member(Role.SEQUENCER, sequencerIndex));
      replicas.forEach(cluster::kill);
      replicas.forEach(cluster::restart);
      taker.pollUntilSettled();
      assertThat(taker.revokedCount - initialRevokedCount).isOne();

      // Position -10 moves the quotes by one tick.
      taker.applyRequest(request.setOrder(7, nextOrderId, RequestType.MARKET, Side.BUY, 0, 7));
      taker.pollUntil(() -> maker.isQuoting(1002, 100));
      assertThat(maker.stop()).isEqualTo("position=-10");
    }
  }

  /** The limit rejects each ask, and the maker's second quote is one. */
  @Test
  void marketMakerContinuesAfterARejectedQuote() throws Exception {
    String command = "firm set-limits --firm 8 --max-notional 10000 --timeout 60 --config";
    runNovara(
            Stream.concat(Stream.of(command.split(" ")), Stream.of(cluster.getConfigFile()))
                .toArray())
        .assertSuccess();
    try (var maker = new ExampleMaker(config, 8, directory.resolve("checkpoint"))) {
      maker.waitForQuotes(5);
      assertThat(maker.stop()).isEqualTo("position=0");
    }
  }

  /**
   * Buys 4 while {@code replicas} are paused, and returns the next order id. The sequencer admits
   * requests only for a short time without a quorum, so after a BUSY it gets the quorum back.
   */
  private long tradeWithoutReplicas(ClusterClient taker, List<Member> replicas) {
    for (long orderId = 2; orderId < 2 + 2 * MAX_PAUSE_COUNT; orderId += 2) {
      replicas.forEach(cluster::pause);
      if (taker.tryRequest(request.setOrder(7, orderId, RequestType.MARKET, Side.BUY, 0, 4))) {
        return orderId + 1;
      }
      replicas.forEach(cluster::resume);
      taker.applyRequest(request.setCancel(7, orderId + 1, 1));
      taker.pollUntilSettled();
    }
    throw new AssertionError("the order was BUSY in each of " + MAX_PAUSE_COUNT + " pauses");
  }

  private ClusterClient openClient(int lane) {
    return new ClusterClient(config, 0, lane, directory.resolve("state-" + lane));
  }

  private static Path getLaneDirectory() {
    return config.sequencers().getFirst().laneDirectory();
  }

  private static CommandResult runOrder(String options) {
    return runNovara(
        Stream.concat(
                Stream.of("order", "--timeout-ms", 60_000, "--config", cluster.getConfigFile()),
                Stream.of(options.split(" ")))
            .toArray());
  }

  /** Drops what depends on timing and on the other tests. */
  private static List<String> selectLines(String output) {
    return output
        .lines()
        .filter(line -> !line.equals("FINALITY_DELAYED"))
        .map(line -> line.replaceFirst(" epoch=\\d+ step=\\d+$", ""))
        .toList();
  }
}
