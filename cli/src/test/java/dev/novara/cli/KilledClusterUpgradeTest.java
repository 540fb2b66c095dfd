package dev.novara.cli;

import static dev.novara.cli.CommandResult.runNovara;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.novara.client.LaneClient;
import dev.novara.client.LaneClientOptions;
import dev.novara.client.LaneListener;
import dev.novara.client.OrderEvent;
import dev.novara.client.ReplicaFeed;
import dev.novara.client.Response;
import dev.novara.client.RevokedSteps;
import dev.novara.client.feed.FeedQueries;
import dev.novara.cluster.launch.LocalCluster;
import dev.novara.platform.grant.LaneGrant;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.LaneOwner;
import dev.novara.protocol.net.Principal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.agrona.IoUtil;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Opens the files of releases that were killed with requests in flight. */
class KilledClusterUpgradeTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @EnumSource(from = "VERSION_4")
  void logKeysGrantAndClientStatesOpenWhole(StoredCluster stored) throws IOException {
    Path configFile = stored.unpackFiles(directory);
    // This module has no gateway. GatewayUpgradeTest starts it on the same files.
    Files.writeString(configFile, Files.readString(configFile).split("\\[\\[gateway]]", 2)[0]);
    try (var cluster = LocalCluster.start(configFile, directory.resolve("logs"))) {
      ClusterConfig config = cluster.getConfig();
      assertTrades(stored, runNovara("trades", "-c", configFile).assertSuccess());
      runNovara("book", "-c", configFile, "--key-of-firm", 7).assertSuccess();
      runNovara("book", "-c", configFile, "--key-of-firm", 3).assertUserError("revoked");
      LaneGrant grant = LaneGrant.read(config.keyDirectory(), 1);
      assertThat(grant.userName()).isEqualTo("nobody");
      assertThat(grant.firms()).containsExactly(1, 4, 7);
      try (FeedQueries queries =
          FeedAccess.load(config, Principal.OPERATOR, Duration.ofMinutes(1)).openQueries()) {
        await()
            .atMost(Duration.ofMinutes(1))
            .pollInSameThread()
            .until(() -> queries.getLaneOwners().get(1).nameHash() == LaneOwner.hashName("nobody"));
      }
      assertOnlyUpgradeStepsFollow(stored, configFile);
      // Each client was told of its order 1 while it polled for the response to its order 2.
      assertOutcomes(config, 0, "revoked 2");
      assertOutcomes(config, 1, "final 2", "final 3", "fill of 2");
    }
  }

  @ParameterizedTest
  @EnumSource(from = "VERSION_4")
  void archiveAndBackupRestoreWhole(StoredCluster stored) throws IOException {
    Path configFile = stored.unpackFiles(directory);
    Path replica = directory.resolve("data/replica0");
    Path archive = Files.move(replica.resolve("archive"), directory.resolve("archive"));
    IoUtil.delete(replica.toFile(), false);

    runNovara("inspect", archive).assertSuccess();
    runNovara("restore", directory.resolve("backup"), "-c", configFile, "--replica", 0)
        .assertSuccess();
    Files.move(archive, replica.resolve("archive"));

    assertTrades(stored, runNovara("trades", "--directory", replica).assertSuccess());
  }

  /** Labels need the gateway's module, and GatewayUpgradeTest compares them. */
  private static void assertTrades(StoredCluster stored, String trades) throws IOException {
    String expected = stored.readOutput("trades.csv");
    assertThat(StoredCluster.removeLabels(trades))
        .isEqualTo(
            stored == StoredCluster.VERSION_6
                ? expected.replaceAll("(,[^,\n]*){4}\n", "\n")
                : expected);
  }

  /** The upgrade logs the price band's new rule, and each sequencer logs the grant of lane 1. */
  private static void assertOnlyUpgradeStepsFollow(StoredCluster stored, Path configFile)
      throws IOException {
    String storedBook = stored.readOutput("book.txt");
    long firstStep = Long.parseLong(storedBook.split("[ ,]", 4)[2]) + 1;
    List<String> rows =
        runNovara("tail", "-c", configFile, "--from", firstStep).assertSuccess().lines().toList();
    if (stored == StoredCluster.VERSION_6) {
      // Its log already has both, so only the header is printed.
      assertThat(rows).singleElement().asString().startsWith("step,");
    } else {
      assertThat(rows.get(1)).contains("set_price_band");
      assertThat(rows.stream().skip(2)).isNotEmpty().allMatch(row -> row.contains("grant_lane"));
    }
    // The first line of each output has the final step.
    assertThat(
            runNovara("book", "-c", configFile, "--key-of-firm", 1).assertSuccess().lines().skip(1))
        .containsExactlyElementsOf(storedBook.lines().skip(1).toList());
    assertThat(runNovara("controls", "-c", configFile).assertSuccess().lines())
        .containsAll(stored.readOutput("controls.txt").lines().skip(1).toList());
  }

  private void assertOutcomes(ClusterConfig config, int lane, String... expectedOutcomes) {
    List<String> outcomes = new ArrayList<>();
    var listener =
        new LaneListener() {
          @Override
          public void onResponse(Response response) {}

          @Override
          public void onFinal(Response response) {
            outcomes.add("final " + response.getClientOrderId());
          }

          @Override
          public void onRevoked(Response response) {
            outcomes.add("revoked " + response.getClientOrderId());
          }

          /** The stored files are of another boot. Each must still give its outcomes. */
          @Override
          public void onStepsRevoked(RevokedSteps steps) {}

          @Override
          public void onEventFinal(OrderEvent event) {
            outcomes.add("fill of " + event.getQuantity());
          }
        };
    var options =
        new LaneClientOptions()
            .setStateFile(directory.resolve("lane" + lane + ".state"))
            .setFeed(ReplicaFeed.open(config.keyDirectory(), lane, config.getFeedAddresses()));
    try (var client =
        LaneClient.open(config.sequencers().getFirst().laneDirectory(), lane, listener, options)) {
      await()
          .atMost(Duration.ofSeconds(10))
          .pollInSameThread()
          .pollInterval(Duration.ofMillis(1))
          .untilAsserted(
              () -> {
                assertThat(client.poll()).isZero();
                assertThat(outcomes).containsExactlyInAnyOrder(expectedOutcomes);
                assertThat(client.hasOpenResults()).isFalse();
              });
    }
  }
}
