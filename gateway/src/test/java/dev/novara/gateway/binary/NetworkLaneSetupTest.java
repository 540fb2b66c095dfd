package dev.novara.gateway.binary;

import static dev.novara.cli.CommandResult.runNovara;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.novara.client.LaneClient;
import dev.novara.client.LaneClientOptions;
import dev.novara.cluster.config.ClusterFile;
import dev.novara.cluster.launch.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NetworkLaneSetupTest {
  @Test
  void clusterWithoutGatewayKeysGetsNetworkLanesThatNoLocalClientCanUse(@TempDir Path directory)
      throws IOException {
    Path file = directory.resolve("cluster.toml");
    runNovara(
            "init",
            "--sleep",
            "--lanes=2",
            "--firms=2",
            "--book-capacity=100",
            "--gateway-lanes=1",
            "-c",
            file)
        .assertSuccess();
    String text = Files.readString(file);
    Files.writeString(file, text.substring(0, text.indexOf("[[gateway]]")));
    runNovara("format", "-c", file).assertSuccess();
    Files.writeString(file, text);

    runNovara("key", "add-gateways", "-c", file).assertSuccess();

    try (var _ = LocalCluster.start(file, directory)) {
      Path laneDirectory = ClusterFile.read(file).sequencers().getFirst().laneDirectory();
      assertThatThrownBy(() -> LaneClient.open(laneDirectory, 1, _ -> {}, new LaneClientOptions()))
          .hasMessageContaining("lane 1 belongs to a gateway");
      runNovara("lane", "grant", "--lane=1", "--user=nobody", "--firms=1", "-c", file)
          .assertUserError("belongs to a gateway");
      await()
          .atMost(Duration.ofMinutes(1))
          .pollInSameThread()
          .untilAsserted(() -> runNovara("status", "-c", file).assertSuccess());
    }
  }
}
