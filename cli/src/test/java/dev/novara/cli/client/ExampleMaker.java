package dev.novara.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.client.LaneClient;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.Limits;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.feed.OpenOrders;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.UnsafeApi;
import org.bouncycastle.crypto.Digest;

/** The example program in a process of its own, with only the client's jars. Its mid is 1000. */
final class ExampleMaker implements AutoCloseable {
  static final Path SOURCE_FILE =
      Path.of(
          System.getProperty("novara.home"),
          "examples/market-maker/src/main/java/com/example/maker/MarketMaker.java");

  private static final Duration QUERY_INTERVAL = Duration.ofMillis(50);
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final ClusterConfig config;
  private final int firm;
  private final Process process;

  ExampleMaker(ClusterConfig config, int firm, Path checkpointFile) throws IOException {
    this.config = config;
    this.firm = firm;
    String classPath =
        Stream.of(LaneClient.class, Limits.class, UnsafeApi.class, Digest.class)
            .map(type -> type.getProtectionDomain().getCodeSource().getLocation().getPath())
            .collect(Collectors.joining(File.pathSeparator));
    String feedAddresses =
        config.replicas().stream()
            .map(replica -> replica.host() + ":" + replica.feedPort())
            .collect(Collectors.joining(","));
    List<String> command =
        Stream.of(
                Path.of(System.getProperty("java.home"), "bin", "java"),
                "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
                "-cp",
                classPath,
                SOURCE_FILE,
                config.sequencers().getFirst().laneDirectory(),
                config.keyDirectory(),
                feedAddresses,
                checkpointFile,
                firm,
                1000)
            .map(String::valueOf)
            .toList();
    process = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
  }

  /** Returns whether the maker has ten final quotes, with this best ask and this total quantity. */
  boolean isQuoting(int bestAskPrice, int totalQuantity) {
    assertThat(process.isAlive()).as("the maker runs").isTrue();
    // Each query makes five handshakes, so a tight loop would take the maker's CPU time.
    LockSupport.parkNanos(QUERY_INTERVAL.toNanos());
    List<OpenOrders.Order> orders = ClusterClient.queryOrders(config, firm);
    return orders.size() == 10
        && orders.stream().mapToInt(OpenOrders.Order::quantity).sum() == totalQuantity
        && orders.stream()
                .filter(order -> order.side() == OrderFlags.SELL)
                .mapToInt(OpenOrders.Order::price)
                .min()
                .orElse(0)
            == bestAskPrice;
  }

  void waitForQuotes(int quoteCount) {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (ClusterClient.queryOrders(config, firm).size() != quoteCount) {
      assertThat(System.nanoTime() - deadlineNanos).as("time past the timeout").isNegative();
      LockSupport.parkNanos(QUERY_INTERVAL.toNanos());
    }
  }

  /** Makes it cancel its quotes and exit, and returns its last line. */
  String stop() throws IOException, InterruptedException {
    process.getOutputStream().close();
    assertThat(process.waitFor(TIMEOUT)).isTrue();
    assertThat(ClusterClient.queryOrders(config, firm)).isEmpty();
    return new String(process.getInputStream().readAllBytes(), UTF_8).lines().toList().getLast();
  }

  /** Sends SIGKILL. */
  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
