package dev.novara.gateway;

import static dev.novara.gateway.GatewayCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.cluster.launch.ClusterFormatter;
import dev.novara.gateway.lane.LaneAgent;
import dev.novara.gateway.store.Store;
import dev.novara.platform.process.Counters;
import dev.novara.protocol.ClusterConfig;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The timeouts of a Logon that waits for its lane. */
final class FirstLogonTest {
  /** A missing key delays the lane, as an overloaded host does. */
  @Test
  void theWaitForTheLaneDoesNotCountAsTheFirmsTimeToLogOn() throws Exception {
    try (var venue = new GatewayCluster();
        var client = venue.createClient(2);
        var silentClient = venue.createClient(1);
        var executor = Executors.newSingleThreadExecutor()) {
      Path keyFile = venue.config.keyDirectory().resolve("lane2.key");
      Path movedFile = Files.move(keyFile, keyFile.resolveSibling("moved"));
      var logon = executor.submit(() -> client.logOn(""));
      waitUntil(() -> venue.readGatewayLog().contains("cannot query the firms of lane 2"));
      silentClient.connect().assertDisconnected();
      Files.move(movedFile, keyFile);
      logon.get().exchange("35=H 11=a 54=1", "150=I");
    }
  }

  /** A lane's Logons take turns to query, so a Logon can reach its turn with no time left. */
  @Test
  void aLogonWithNoRemainingTimeStartsNoQuery(@TempDir Path directory) throws Exception {
    ClusterConfig config = GatewayCluster.createOptions().createConfig(directory, directory);
    ClusterFormatter.formatCluster(config);
    Path storeDirectory = Files.createDirectory(directory.resolve("store"));
    try (var replica = ServerSocketChannel.open().bind(config.getFeedAddresses().getFirst());
        var store =
            new Store(
                storeDirectory,
                1,
                directory.resolve("disk-marker"),
                directory.resolve("memory-marker"))) {
      replica.configureBlocking(false);
      var sessions =
          new SessionAgent(
              config,
              config.gateways().getFirst(),
              store,
              new LaneAgent(),
              Counters.createInMemory());

      assertThat(sessions.waitForLane(1, Duration.ZERO)).isFalse();
      assertThat(replica.accept()).isNull();
    }
  }
}
