package dev.novara.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.client.OrderRequest;
import dev.novara.client.RequestType;
import dev.novara.client.Side;
import dev.novara.cluster.config.Member;
import dev.novara.cluster.config.Role;
import dev.novara.cluster.launch.CpuLayout;
import dev.novara.cluster.launch.LocalCluster;
import dev.novara.cluster.launch.LocalClusterOptions;
import dev.novara.protocol.Limits;
import dev.novara.protocol.VenueSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ClusterRestartTest {
  private static final int ORDER_COUNT = 30;

  private final OrderRequest request = new OrderRequest();

  @Test
  void ordersSurviveASigtermAndThenTheLossOfEveryProcessThatHoldsThem(@TempDir Path directory) {
    var options =
        new LocalClusterOptions(new VenueSettings(1, 1, 1000), CpuLayout.createSleeping())
            .setSnapshotIntervalSteps(ORDER_COUNT / 3);
    try (var cluster = LocalCluster.start(options);
        var client = new ClusterClient(cluster.getConfig(), 0, 0, directory.resolve("state"))) {
      var first = new Member(Role.SEQUENCER, cluster.findActiveSequencer().orElseThrow());
      for (int id = 1; id <= ORDER_COUNT; id++) {
        client.applyRequest(request.setOrder(0, id, RequestType.LIMIT, Side.SELL, 100, 1));
      }
      cluster.getProcess(first).terminate(Duration.ofMinutes(1));
      client.pollUntilSettled();
      assertThat(client.finalCount).isEqualTo(ORDER_COUNT);

      cluster.kill(new Member(Role.SEQUENCER, 1 - first.index()));
      IntStream.range(0, Limits.REPLICA_COUNT)
          .forEach(index -> cluster.kill(new Member(Role.REPLICA, index)));
      IntStream.range(1, Limits.REPLICA_COUNT)
          .forEach(index -> cluster.restart(new Member(Role.REPLICA, index)));
      cluster.restart(first);
      client.applyRequest(request.setOrder(0, 1000, RequestType.MARKET, Side.BUY, 0, 1000));
      client.pollUntilSettled();

      assertThat(client.revokedCount).isZero();
      // The one firm is the maker and the taker of each trade.
      assertThat(client.finalFilledQuantity).isEqualTo(2 * ORDER_COUNT);
    }
  }
}
