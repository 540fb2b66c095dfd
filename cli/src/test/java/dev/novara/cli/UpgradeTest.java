package dev.novara.cli;

import static dev.novara.cli.CommandResult.runNovara;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.novara.cli.records.InspectAndExportTest;
import dev.novara.client.LaneClient;
import dev.novara.client.LaneClientOptions;
import dev.novara.client.LaneListener;
import dev.novara.client.OrderEvent;
import dev.novara.client.ReplicaFeed;
import dev.novara.client.Response;
import dev.novara.client.RevokedSteps;
import dev.novara.cluster.launch.LocalCluster;
import dev.novara.protocol.ClusterConfig;
import dev.novara.replica.storage.ReplicaDirectory;
import dev.novara.replica.storage.StorageSettings;
import dev.novara.replica.storage.archive.ReplicaBackup;
import dev.novara.replica.storage.disk.FileSystemDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UpgradeTest {
  @Test
  void clusterOfVersion1OpensWholeAndContinues(@TempDir Path directory) throws IOException {
    Path config = StoredCluster.VERSION_1.unpackFiles(directory);
    Path certificate = directory.resolve("step4.cert");
    Path newCertificate = directory.resolve("new.cert");
    assertThat(runNovara("verify", certificate, "-c", config).assertSuccess())
        .isEqualTo(StoredCluster.VERSION_1.readOutput("verify.txt"));
    Instant start = Instant.now();

    try (var _ = LocalCluster.start(config, directory.resolve("logs"))) {
      String records = runNovara("tail", "-c", config, "--from", 1, "--to", 20).assertSuccess();
      assertThat(records.replaceAll(",(time)?\n", "\n"))
          .isEqualTo(StoredCluster.VERSION_1.readOutput("tail.csv"));
      assertThat(runNovara("book", "-c", config).assertSuccess().lines().skip(1))
          .containsExactlyElementsOf(
              StoredCluster.VERSION_1.readOutput("book.txt").lines().skip(1).toList());
      String signed =
          runNovara(
                  "certificate",
                  "--timeout-ms=60000",
                  "-c",
                  config,
                  "--lane",
                  1,
                  "--step",
                  4,
                  "-o",
                  newCertificate)
              .assertSuccess();
      assertThat(signed.lines().limit(3))
          .containsExactlyElementsOf(
              StoredCluster.VERSION_1.readOutput("verify.txt").lines().limit(3).toList());

      runNovara(
              "order", "-c", config, "--firm", 3, "--side", "buy", "--price", 110, "--quantity", 4)
          .assertSuccess();
      String trades = runNovara("trades", "-c", config).assertSuccess();
      assertThat(trades).startsWith(InspectAndExportTest.TRADES);
      List<String> cells =
          List.of(trades.substring(InspectAndExportTest.TRADES.length()).strip().split(","));
      assertThat(Instant.parse(cells.get(1))).isBetween(start, Instant.now());
      assertThat(cells.subList(2, 9))
          .containsExactly("110", "4", "buy", "3", "7", "0", "9007199254740993");
      assertThat(
              runNovara(
                      "order",
                      "-c",
                      config,
                      "--firm",
                      3,
                      "--side",
                      "buy",
                      "--price",
                      1,
                      "--quantity",
                      1_000_001)
                  .output())
          .contains("quantity_limit");
      runNovara("snapshot", "-c", config).assertSuccess();
      runNovara("prune", "-c", config).assertSuccess();
      assertThat(
              runNovara("trades", "--directory", directory.resolve("data/replica0"))
                  .assertSuccess())
          .isEqualTo(trades);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void directoryOfVersion1RestoresWholeOnceTheOperatorHasChosen(
      boolean isOpened, @TempDir Path directory) throws IOException {
    Path config = StoredCluster.VERSION_1.unpackFiles(directory);
    Path replica = directory.resolve("data/replica0");
    var disk = new FileSystemDisk(replica);
    // Only a snapshot shows that steps of version 1 are final.
    disk.listFiles().stream().filter(name -> name.endsWith(".snapshot")).forEach(disk::delete);
    if (isOpened) {
      try (var opened =
          ReplicaDirectory.open(
              disk, ReplicaBackup.readOrigin(disk).identity(), StorageSettings.SMALL, () -> 0)) {
        opened.getLog().sealTail();
      }
    }
    runNovara("trades", "--directory", replica).assertUserError("steps 1 to 20", "--to");
    assertThat(runNovara("trades", "--directory", replica, "--to", 20).assertSuccess())
        .isEqualTo(InspectAndExportTest.TRADES);
    runNovara("backup", replica, "-o", directory.resolve("copy"), "-c", config)
        .assertUserError("to 20 became final or were revoked");
    Path backup = Files.move(replica, directory.resolve("backup"));

    runNovara("restore", backup, "-c", config, "--replica", 0)
        .assertUserError("to 20 became final or were revoked", "--keep-through-step");
    Files.createDirectory(
        replica,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    // A failed restore leaves this file.
    Files.createFile(replica.resolve("lock"));
    assertThat(
            runNovara("restore", backup, "-c", config, "--replica", 0, "--keep-through-step", 20)
                .assertSuccess())
        .contains("up to step 20.");

    assertThat(runNovara("trades", "--directory", replica).assertSuccess())
        .isEqualTo(InspectAndExportTest.TRADES);
  }

  @Test
  void clusterAndClientStateOfVersion2OpenWhole(@TempDir Path directory) throws IOException {
    StoredCluster stored = StoredCluster.VERSION_2;
    Path configFile = stored.unpackFiles(directory);
    try (var cluster = LocalCluster.start(configFile, directory.resolve("logs"))) {
      assertThat(
              StoredCluster.removeTradeIds(runNovara("trades", "-c", configFile).assertSuccess()))
          .isEqualTo(stored.readOutput("trades.csv"));
      assertBookAndControls(stored, configFile, 14);
      assertThat(resumeClient(cluster.getConfig(), directory, 14))
          .containsExactlyInAnyOrder("final 13", "fill of 2 at 14");
    }
  }

  @Test
  void clusterAndClientStateOfVersion3OpenWhole(@TempDir Path directory) throws IOException {
    StoredCluster stored = StoredCluster.VERSION_3;
    Path configFile = stored.unpackFiles(directory);
    try (var cluster = LocalCluster.start(configFile, directory.resolve("logs"))) {
      assertThat(StoredCluster.removeLabels(runNovara("trades", "-c", configFile).assertSuccess()))
          .isEqualTo(stored.readOutput("trades.csv"));
      assertBookAndControls(stored, configFile, 16);
      runNovara("book", "-c", configFile, "--key-of-firm", 7).assertSuccess();
      runNovara("book", "-c", configFile, "--key-of-firm", 3).assertUserError("revoked");
      assertThat(resumeClient(cluster.getConfig(), directory, 16))
          .containsExactly("fill of 2 at 16");
    }
  }

  @Test
  void backupOfVersion3RestoresWhole(@TempDir Path directory) throws IOException {
    Path config = StoredCluster.VERSION_3.unpackFiles(directory);
    Path replica = directory.resolve("data/replica0");
    IoUtil.delete(replica.toFile(), false);

    assertThat(
            runNovara("restore", directory.resolve("backup"), "-c", config, "--replica", 0)
                .assertSuccess())
        .contains("up to step 16.");

    assertThat(
            StoredCluster.removeLabels(runNovara("trades", "--directory", replica).assertSuccess()))
        .isEqualTo(StoredCluster.VERSION_3.readOutput("trades.csv"));
  }

  /** The upgrade adds one step after {@code lastStep}, which starts the price band's new rule. */
  private static void assertBookAndControls(StoredCluster stored, Path configFile, long lastStep)
      throws IOException {
    String oldStep = "final step " + lastStep;
    String newStep = "final step " + (lastStep + 1);
    assertThat(runNovara("book", "-c", configFile, "--key-of-firm", 1).assertSuccess())
        .isEqualTo(stored.readOutput("book.txt").replace(oldStep, newStep));
    assertThat(runNovara("controls", "-c", configFile).assertSuccess().lines())
        .containsAll(stored.readOutput("controls.txt").replace(oldStep, newStep).lines().toList());
  }

  /** Returns the callbacks that the stored client of lane 0 gets up to {@code lastStep}. */
  private static List<String> resumeClient(ClusterConfig config, Path directory, long lastStep) {
    List<String> outcomes = new ArrayList<>();
    var listener =
        new LaneListener() {
          @Override
          public void onResponse(Response response) {
            outcomes.add("response " + response.getStep());
          }

          @Override
          public void onFinal(Response response) {
            outcomes.add("final " + response.getStep());
          }

          /** The stored file is of another boot, and no close has marked it. */
          @Override
          public void onStepsRevoked(RevokedSteps steps) {}

          @Override
          public void onEventFinal(OrderEvent event) {
            outcomes.add("fill of " + event.getQuantity() + " at " + event.getStep());
          }
        };
    var options =
        new LaneClientOptions()
            .setStateFile(directory.resolve("lane0.state"))
            .setFeed(ReplicaFeed.open(config.keyDirectory(), 0, config.getFeedAddresses()));
    try (var client =
        LaneClient.open(config.sequencers().getFirst().laneDirectory(), 0, listener, options)) {
      await()
          .atMost(Duration.ofMinutes(1))
          .pollInSameThread()
          .pollInterval(Duration.ofMillis(1))
          .until(
              () ->
                  client.poll() == 0
                      && client.getDeliveredEventStep() >= lastStep
                      && !client.hasOpenResults());
    }
    return outcomes;
  }
}
