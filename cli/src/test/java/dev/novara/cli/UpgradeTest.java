package dev.novara.cli;

import static dev.novara.cli.CommandResult.runNovara;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.cluster.launch.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UpgradeTest {
  @Test
  void clusterOfVersion1OpensWholeAndContinues(@TempDir Path directory) throws IOException {
    Path config = Version1Cluster.unpackFiles(directory);
    Path certificate = directory.resolve("step4.cert");
    Path newCertificate = directory.resolve("new.cert");
    assertThat(runNovara("verify", certificate, "-c", config).assertSuccess())
        .isEqualTo(Version1Cluster.readOutput("verify.txt"));
    Instant start = Instant.now();

    try (var _ = LocalCluster.start(config, directory.resolve("logs"))) {
      String records = runNovara("tail", "-c", config, "--from", 1, "--to", 20).assertSuccess();
      assertThat(records.replaceAll(",(time)?\n", "\n"))
          .isEqualTo(Version1Cluster.readOutput("tail.csv"));
      assertThat(runNovara("book", "-c", config).assertSuccess().lines().skip(1))
          .containsExactlyElementsOf(
              Version1Cluster.readOutput("book.txt").lines().skip(1).toList());
      String signed =
          runNovara("certificate", "-c", config, "--lane", 1, "--step", 4, "-o", newCertificate)
              .assertSuccess();
      assertThat(signed.lines().limit(3))
          .containsExactlyElementsOf(
              Version1Cluster.readOutput("verify.txt").lines().limit(3).toList());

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
      runNovara("snapshot", "-c", config).assertSuccess();
      runNovara("prune", "-c", config).assertSuccess();
      assertThat(
              runNovara("trades", "--directory", directory.resolve("data/replica0"))
                  .assertSuccess())
          .isEqualTo(trades);
    }
  }
}
