package dev.novara.cli.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.client.ConnectionState;
import dev.novara.client.LaneClientOptions;
import dev.novara.client.OrderRequest;
import dev.novara.client.RequestType;
import dev.novara.client.Side;
import dev.novara.client.TradingConfig;
import dev.novara.client.TradingListener;
import dev.novara.client.TradingSession;
import dev.novara.client.feed.HistoryDivergedException;
import dev.novara.cluster.config.ClusterFileWriter;
import dev.novara.cluster.config.Member;
import dev.novara.cluster.config.Members;
import dev.novara.cluster.config.Role;
import dev.novara.cluster.launch.ClusterFormatter;
import dev.novara.cluster.launch.CpuLayout;
import dev.novara.cluster.launch.LocalCluster;
import dev.novara.cluster.launch.LocalClusterOptions;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.lane.LaneDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * One venue of real processes through a kill of its maker, a reboot and a restore from backup. The
 * maker is firm 0, and the taker firm 1.
 */
@Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class ClientRebootTest {
  @TempDir Path directory;
  private final OrderRequest request = new OrderRequest();
  private ClusterConfig config;
  private long lastTakerId;

  @BeforeEach
  void formatCluster() {
    config =
        new LocalClusterOptions(new VenueSettings(2, 2, 1000), CpuLayout.createSleeping())
            .createConfig(directory.resolve("data"), directory.resolve("memory"));
    ClusterFileWriter.write(directory.resolve("cluster.toml"), config);
    ClusterFormatter.formatCluster(config);
  }

  @Test
  void clientsNeitherRepeatNorSkipFillsAndNoticeARestore() throws Exception {
    Path checkpointFile = directory.resolve("checkpoint");
    try (var _ = startCluster();
        var taker = new ClusterClient(config, 0, 1, new LaneClientOptions())) {
      try (var maker = new ExampleMaker(config, 0, checkpointFile)) {
        taker.pollUntil(() -> maker.isQuoting(1001, 100));
        buy(taker, 10);
        taker.pollUntil(() -> maker.isQuoting(1002, 100));
      }
      // The session ends the killed maker's cancel on disconnect.
      try (TradingSession session = openSession(checkpointFile)) {
        assertThat(session.getTracker(0).getFinalPosition()).isEqualTo(-10);
        assertThat(session.getTracker(0).getOpenOrders())
            .hasSameSizeAs(ClusterClient.queryOrders(config, 0));
        long id = session.getTracker(0).takeNextOrderId();
        session.submit(
            request.setOrder(0, id, RequestType.LIMIT, Side.SELL, 1001, 50), Duration.ofMinutes(2));
        pollUntilSettled(session);
      }
      buy(taker, 10);
    }
    copyTree(directory.resolve("data"), directory.resolve("backup"));

    long backupStep;
    CompletableFuture<ClusterClient> earlyTaker =
        CompletableFuture.supplyAsync(this::openEarlyTaker);
    try (var _ = startCluster();
        ClusterClient taker = earlyTaker.get()) {
      backupStep = taker.client.getFinalStep();
      buy(taker, 1);
      assertThat(taker.filledQuantity).isOne();
      assertThat(taker.gaps).containsExactly("1-" + backupStep);
      try (var maker = new ClusterClient(config, 0, 0, new LaneClientOptions().setResumeStep(1))) {
        maker.pollUntilSettled();
        assertThat(maker.finalFilledQuantity).isEqualTo(21);
      }
      try (TradingSession session = openSession(checkpointFile)) {
        assertThat(session.getTracker(0).getFinalPosition()).isEqualTo(-21);
        assertThat(session.getTracker(0).getOpenOrders().getLast().getQuantity()).isEqualTo(39);
      }
    }

    IoUtil.delete(directory.resolve("data").toFile(), false);
    Files.move(directory.resolve("backup"), directory.resolve("data"));
    try (var cluster = startCluster()) {
      assertDivergence(
          () -> new ClusterClient(config, 0, 1, directory.resolve("taker")), backupStep);
      assertDivergence(() -> openSession(checkpointFile), backupStep);
      Files.delete(checkpointFile);
      try (var maker = new ExampleMaker(config, 0, checkpointFile)) {
        assertThat(maker.stop()).isEqualTo("position=-20");
      }
      assertSessionOutlastsAnOutageOfItsOrderQuery(cluster, checkpointFile);
    }
  }

  private void assertSessionOutlastsAnOutageOfItsOrderQuery(
      LocalCluster cluster, Path checkpointFile) {
    try (TradingSession session = createSession(checkpointFile)) {
      while (session.getClient().getConnectionState() != ConnectionState.CONNECTED
          || session.getClient().hasOpenResults()) {
        session.getClient().poll();
        LockSupport.parkNanos(100_000);
      }
      List<Member> replicas = Members.listByRole(config, Role.REPLICA);
      replicas.forEach(cluster::kill);
      session.poll();
      assertThat(session.isReady()).isFalse();
      replicas.forEach(cluster::restart);
      pollUntilSettled(session);
      assertThat(session.getTracker(0).getFinalPosition()).isEqualTo(-20);
    }
  }

  @Test
  void exampleHasFewerThan100Lines() throws IOException {
    assertThat(Files.readAllLines(ExampleMaker.SOURCE_FILE)).hasSizeLessThan(100);
  }

  /** Closing the cluster kills its processes and deletes the lane directory. */
  private LocalCluster startCluster() {
    return LocalCluster.start(directory.resolve("cluster.toml"), directory);
  }

  /** Opens the lane as soon as it exists, which is before the sequencers have a log. */
  private ClusterClient openEarlyTaker() {
    while (Files.notExists(LaneDirectory.getControlPath(getLaneDirectory()))) {
      LockSupport.parkNanos(1_000_000);
    }
    return new ClusterClient(config, 0, 1, directory.resolve("taker"));
  }

  private TradingSession createSession(Path checkpointFile) {
    var tradingConfig =
        new TradingConfig(
            getLaneDirectory(), config.keyDirectory(), config.getFeedAddresses(), checkpointFile);
    return TradingSession.open(
        tradingConfig,
        new TradingListener() {},
        new LaneClientOptions().disableCancelOnDisconnect(0),
        0);
  }

  private TradingSession openSession(Path checkpointFile) {
    TradingSession session = createSession(checkpointFile);
    try {
      pollUntilSettled(session);
    } catch (RuntimeException exception) {
      session.close();
      throw exception;
    }
    return session;
  }

  private Path getLaneDirectory() {
    return config.sequencers().getFirst().laneDirectory();
  }

  private void buy(ClusterClient taker, int quantity) {
    taker.applyRequest(
        request.setOrder(1, ++lastTakerId, RequestType.MARKET, Side.BUY, 0, quantity));
    taker.pollUntilSettled();
  }

  private static void pollUntilSettled(TradingSession session) {
    while (!session.isSettled()) {
      if (session.poll() == 0) {
        LockSupport.parkNanos(100_000);
      }
    }
  }

  private static void assertDivergence(ThrowingCallable action, long expectedStep) {
    assertThatThrownBy(action)
        .isInstanceOfSatisfying(
            HistoryDivergedException.class,
            exception -> assertThat(exception.getLastCommonStep()).isEqualTo(expectedStep));
  }

  private static void copyTree(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(
            path, target.resolve(source.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
  }
}
