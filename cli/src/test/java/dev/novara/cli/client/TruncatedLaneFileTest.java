package dev.novara.cli.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.novara.cli.config.Member;
import dev.novara.cli.config.Members;
import dev.novara.cli.config.Role;
import dev.novara.cli.launch.CpuLayout;
import dev.novara.cli.launch.LocalCluster;
import dev.novara.cli.launch.LocalClusterOptions;
import dev.novara.client.OrderRequest;
import dev.novara.client.RequestType;
import dev.novara.client.Side;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.lane.LaneDirectory;
import dev.novara.protocol.lane.LaneFileRestorer;
import dev.novara.protocol.runtime.Counters;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The client of lane 1 truncates its files, while lane 0 trades with its resting order. */
final class TruncatedLaneFileTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final LocalCluster cluster =
      LocalCluster.start(
          new LocalClusterOptions(new VenueSettings(2, 2, 1000), CpuLayout.createSleeping()));
  private final List<Member> guards = Members.listByRole(cluster.getConfig(), Role.GUARD);
  private final OrderRequest request = new OrderRequest();

  @TempDir private Path directory;

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void otherLanesKeepTradingAndANewClientCanUseTheLane() throws IOException {
    try (var maker = openClient(1, "first")) {
      maker.applyRequest(request.setOrder(1, 1, RequestType.LIMIT, Side.SELL, 100, 10));
      maker.pollUntilSettled();
    }
    try (var taker = openClient(0, "taker")) {
      int orderId = 0;
      for (String extension : List.of("requests", "events", "requests")) {
        Files.write(getLanePath(extension), new byte[0]);
        taker.applyRequest(request.setOrder(0, ++orderId, RequestType.MARKET, Side.BUY, 0, 1));
        taker.pollUntilSettled();
      }
      assertThat(taker.finalFilledQuantity).isEqualTo(3);

      try (var maker = openClient(1, "second")) {
        maker.applyRequest(request.setOrder(1, 2, RequestType.LIMIT, Side.SELL, 99, 2));
        taker.applyRequest(request.setOrder(0, ++orderId, RequestType.MARKET, Side.BUY, 0, 5));
        maker.pollUntil(() -> maker.finalFilledQuantity >= 5);
        assertThat(maker.finalFilledQuantity).isEqualTo(5);
      }
    }
    assertThat(Members.listAll(cluster.getConfig()))
        .allMatch(member -> cluster.getProcess(member).isAlive());
    assertThat(countRestores(1)).isGreaterThanOrEqualTo(3);
    assertThat(countRestores(0)).isZero();
  }

  @Test
  void aStartingGuardRestoresShortAndLongFiles() throws IOException {
    long requestBytes = Files.size(getLanePath("requests"));
    long eventBytes = Files.size(getLanePath("events"));
    try (var client = openClient(0, "state")) {
      guards.forEach(cluster::kill);
      Files.write(getLanePath("requests"), new byte[0]);
      Files.write(getLanePath("events"), new byte[(int) eventBytes + 1]);

      cluster.restart(guards.getFirst());
      await().atMost(TIMEOUT).until(() -> countRestores(1) == 2);

      assertThat(getLanePath("requests")).hasSize(requestBytes);
      assertThat(getLanePath("events")).hasSize(eventBytes);
      client.applyRequest(request.setOrder(0, 1, RequestType.LIMIT, Side.BUY, 100, 1));
    }
    assertThat(Members.listByRole(cluster.getConfig(), Role.SEQUENCER))
        .allMatch(member -> cluster.getProcess(member).isAlive());
  }

  private ClusterClient openClient(int lane, String stateFileName) {
    return new ClusterClient(cluster.getConfig(), 0, lane, directory.resolve(stateFileName));
  }

  private Path getLanePath(String extension) {
    Path laneDirectory = cluster.getConfig().sequencers().getFirst().laneDirectory();
    return LaneDirectory.getLanePath(laneDirectory, 1, extension);
  }

  private long countRestores(int lane) {
    String name = Counters.formatName(LaneFileRestorer.RESTORES, "lane", lane);
    return guards.stream()
        .flatMap(guard -> cluster.readCounters(guard).stream())
        .mapToLong(counters -> counters.getValue(name))
        .sum();
  }
}
