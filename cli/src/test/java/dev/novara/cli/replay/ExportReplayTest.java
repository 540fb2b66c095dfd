package dev.novara.cli.replay;

import static dev.novara.cli.CommandResult.runNovara;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.novara.cli.CommandResult;
import dev.novara.client.LaneClient;
import dev.novara.client.LaneListener;
import dev.novara.client.OrderRequest;
import dev.novara.client.RequestType;
import dev.novara.client.Response;
import dev.novara.client.Side;
import dev.novara.cluster.command.ControlSender;
import dev.novara.cluster.launch.CpuLayout;
import dev.novara.cluster.launch.LocalCluster;
import dev.novara.cluster.launch.LocalClusterOptions;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.VenueLimit;
import dev.novara.protocol.VenueSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Trades on a venue with capacity for two orders, and replays its export. */
class ExportReplayTest implements LaneListener {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final OrderRequest request = new OrderRequest();
  private long finalCount;

  @TempDir private Path directory;

  @Test
  void bothModesGiveTheVenuesEvents() throws IOException {
    Path export = Files.writeString(directory.resolve("export.csv"), createExport());

    CommandResult offline = runNovara("replay", export, "--offline");

    assertThat(offline.errorOutput()).isEmpty();
    assertThat(offline.assertSuccess().lines().skip(1))
        .containsExactly(
            "3,reject,0,1,,,,,quantity_limit",
            "4,rest,0,2,100,5,,,",
            "5,rest,0,3,101,5,,,",
            "6,reject,0,4,,,,,book_full",
            "7,reject,0,4,,,,,duplicate_id",
            "8,reject,0,0,,,,,invalid_id",
            "10,reject,1,1,,,,,halted",
            "12,trade,1,2,100,2,0,2,",
            "13,cancel,0,2,100,3,,,",
            "13,cancel,0,3,101,5,,,",
            "15,rest,0,1,102,1,,,");
    assertThat(runNovara("replay", export).assertSuccess()).isEqualTo(offline.output());
  }

  @Override
  public void onResponse(Response response) {}

  @Override
  public void onFinal(Response response) {
    finalCount++;
  }

  @Override
  public void onRevoked(Response response) {}

  @Override
  public void onEventGap(long firstStep, long lastStep) {}

  private String createExport() {
    var options = new LocalClusterOptions(new VenueSettings(1, 2, 2), CpuLayout.createSleeping());
    try (var cluster = LocalCluster.start(options)) {
      ClusterConfig config = cluster.getConfig();
      try (var client = LaneClient.open(config.sequencers().getFirst().laneDirectory(), 0, this);
          var operator = new ControlSender(config, (int) TIMEOUT.toSeconds())) {
        operator.sendControl(ControlStep.createVenueLimit(VenueLimit.MAX_QUANTITY, 5));
        sendOrder(client, 0, 1, Side.SELL, 100, 6);
        sendOrder(client, 0, 2, Side.SELL, 100, 5);
        sendOrder(client, 0, 3, Side.SELL, 101, 5);
        sendOrder(client, 0, 4, Side.SELL, 99, 5);
        sendOrder(client, 0, 4, Side.SELL, 99, 5);
        sendOrder(client, 0, 0, Side.SELL, 99, 5);
        operator.sendControl(ControlStep.create(ControlKind.HALT, 0));
        sendOrder(client, 1, 1, Side.BUY, 100, 2);
        operator.sendControl(ControlStep.create(ControlKind.RESUME, 0));
        sendOrder(client, 1, 2, Side.BUY, 100, 2);
        operator.sendControl(ControlStep.create(ControlKind.RESET_IDS, 0));
        operator.sendControl(
            ControlStep.createFirmLimit(1, VenueLimit.MAX_QUANTITY, VenueLimit.UNSET));
        sendOrder(client, 0, 1, Side.SELL, 102, 1);
      }
      Path replicaDirectory = config.replicas().getFirst().directory();
      return await()
          .atMost(TIMEOUT)
          .until(
              () -> runNovara("export", replicaDirectory).output(), text -> text.contains("\n15,"));
    }
  }

  /** Returns once the order is final. */
  private void sendOrder(LaneClient client, int firm, long id, Side side, int price, int quantity) {
    long expectedCount = finalCount + 1;
    request.setOrder(firm, id, RequestType.LIMIT, side, price, quantity);
    await()
        .atMost(TIMEOUT)
        .pollInSameThread()
        .pollInterval(Duration.ofMillis(1))
        .until(
            () -> {
              client.poll();
              if (finalCount < expectedCount && !client.hasOpenResults()) {
                client.offer(request);
              }
              return finalCount == expectedCount;
            });
  }
}
