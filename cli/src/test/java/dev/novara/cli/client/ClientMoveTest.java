package dev.novara.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.client.OfferResult;
import dev.novara.client.OrderRequest;
import dev.novara.client.RequestType;
import dev.novara.client.Side;
import dev.novara.cluster.config.ClusterFileWriter;
import dev.novara.cluster.config.Member;
import dev.novara.cluster.config.Role;
import dev.novara.cluster.launch.ClusterFormatter;
import dev.novara.cluster.launch.CpuLayout;
import dev.novara.cluster.launch.LocalCluster;
import dev.novara.cluster.launch.LocalClusterOptions;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.VenueSettings;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two sequencers with a lane directory represent two hosts. */
final class ClientMoveTest {
  @TempDir Path directory;
  private final OrderRequest request = new OrderRequest();

  @Test
  void resolvesRequestsAndFillsOfALostHostFromTheReplicas() {
    ClusterConfig config = createConfig();
    ClusterFileWriter.write(directory.resolve("cluster.toml"), config);
    ClusterFormatter.formatCluster(config);
    try (var cluster = LocalCluster.start(directory.resolve("cluster.toml"), directory)) {
      int oldHost = cluster.findActiveSequencer().orElseThrow();
      Path makerState = directory.resolve("maker");
      long sellCount;
      try (var maker = new ClusterClient(config, oldHost, 0, makerState);
          var taker = new ClusterClient(config, oldHost, 1, directory.resolve("taker"))) {
        // The maker never polls, so it sees no response and no fill on this host.
        for (int id = 1; taker.filledQuantity == 0; id++) {
          maker.client.offer(request.setOrder(0, id, RequestType.LIMIT, Side.SELL, 100, 5));
          taker.applyRequest(request.setOrder(1, id, RequestType.MARKET, Side.BUY, 0, 3));
          taker.pollUntilSettled();
        }
        sellCount = maker.client.getUnansweredCount();
        cluster.kill(new Member(Role.SEQUENCER, oldHost));
        request.setOrder(0, 1000, RequestType.LIMIT, Side.SELL, 100, 5);
        taker.pollUntil(() -> maker.client.offer(request) == OfferResult.ENQUEUED);
        cluster.kill(new Member(Role.GUARD, oldHost));
      }

      try (var maker = new ClusterClient(config, 1 - oldHost, 0, makerState)) {
        maker.pollUntilSettled();
        assertThat(maker.appliedCount + maker.busyCount).isEqualTo(sellCount + 1);
        assertThat(maker.busyCount).isPositive();
        assertThat(maker.finalCount).isPositive().isEqualTo(maker.appliedCount);
        assertThat(maker.finalFilledQuantity).isEqualTo(3);

        maker.applyRequest(request.setMassCancel(0, 1001));
        maker.pollUntilSettled();
        assertThat(maker.finalCount).isEqualTo(maker.appliedCount);
      }
    }
  }

  private ClusterConfig createConfig() {
    ClusterConfig base =
        new LocalClusterOptions(new VenueSettings(2, 2, 1000), CpuLayout.createSleeping())
            .createConfig(directory.resolve("data"), directory.resolve("memory"));
    String host = base.sequencers().getFirst().host();
    List<Path> laneDirectories = List.of(directory.resolve("lanes0"), directory.resolve("lanes1"));
    return new ClusterConfig(
        base.venue(),
        base.limits(),
        base.boundNanos(),
        base.finalityBoundNanos(),
        base.keyDirectory(),
        base.countersDirectory(),
        base.idleMode(),
        base.electionTimeoutNanos(),
        base.snapshotIntervalSteps(),
        base.isFreezeForecastEnabled(),
        base.commitTraceDirectory(),
        base.backgroundCpus(),
        base.replicas(),
        laneDirectories.stream()
            .map(lanes -> new ClusterConfig.Sequencer(host, lanes, List.of()))
            .toList(),
        laneDirectories.stream()
            .map(lanes -> new ClusterConfig.Guard(host, lanes, base.guards().getFirst().cpu()))
            .toList(),
        List.of());
  }
}
