package dev.novara.cli;

import static dev.novara.cli.CommandResult.runNovara;
import static dev.novara.cli.CommandResult.runProcess;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.novara.cluster.config.ClusterFile;
import dev.novara.cluster.config.ClusterFileWriter;
import dev.novara.cluster.launch.CpuLayout;
import dev.novara.cluster.launch.LocalClusterOptions;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.VenueLimit;
import dev.novara.protocol.VenueSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SetUpCommandsTest {
  @TempDir private Path directory;

  @Test
  void invalidLimitIsReportedWithoutTheSetterMethod() {
    runNovara("set-limits", "--min-price", -5).assertUserError("novara: --min-price must be");
    runNovara("firm", "set-limits", "--firm", 1, "--max-quantity", "x")
        .assertUserError("novara: --max-quantity must be an integer");
  }

  @Test
  void formatsOneMachineAtATimeAndNeverOverwrites() {
    Path file = directory.resolve("cluster.toml");
    runNovara("init", "--config", file, "--sleep", "--lanes", 2).assertSuccess();
    ClusterConfig config = ClusterFile.read(file);
    assertThat(config.limits()).containsKeys(VenueLimit.MAX_QUANTITY, VenueLimit.PRICE_BAND_BPS);

    runNovara("format", "--config", file, "--keys", "--replica", 5)
        .assertUserError("index must be from 0 to 4, but is 5");
    runNovara("replica", "--config", file, "--index", 3)
        .assertUserError("does not exist", "novara format");
    assertThat(config.replicas().get(3).directory()).doesNotExist();
    runNovara("format", "--config", file, "--keys", "--replica", 3).assertSuccess();
    assertThat(config.replicas().get(3).directory()).isNotEmptyDirectory();

    runNovara("format", "--config", file).assertUserError("replica3 is not empty");
    runNovara("format", "--config", file, "--keys")
        .assertUserError("already holds a cluster's keys");
    assertThat(config.replicas().get(0).directory()).doesNotExist();
  }

  @Test
  void reportsInvalidArgumentsInOneLine() {
    runNovara("guard", "--index", 0, "--config", directory.resolve("absent.toml"))
        .assertUserError("absent.toml: no such file");
    runNovara("guard").assertUserError("--index", "novara guard --help");
    runNovara("export", directory, "--from", 5, "--to", 4)
        .assertUserError("--to must be 5 or more, but is 4");
  }

  @Test
  void aFileSystemTooSmallForTheLanesIsReportedAndLeftEmpty() throws IOException {
    Path mountPoint = Files.createDirectory(directory.resolve("shm"));
    String script =
        "mount -t tmpfs -o size=8m tmpfs \"$0\" || exit 99; \"$@\"; code=$?; ls -A \"$0\"; exit $code";
    List<String> command =
        new ArrayList<>(
            List.of(
                "unshare",
                "--map-root-user",
                "--mount",
                "sh",
                "-c",
                script,
                mountPoint.toString()));
    assumeTrue(
        runProcess(new ProcessBuilder(command)).exitCode() == 0, "needs a private mount namespace");
    Path file = directory.resolve("cluster.toml");
    ClusterFileWriter.write(
        file,
        new LocalClusterOptions(new VenueSettings(49, 300, 1_000), CpuLayout.createSleeping())
            .createConfig(directory, mountPoint));
    command.addAll(CommandResult.createCommand("guard", "--config", file, "--index", 0));

    CommandResult result = runProcess(new ProcessBuilder(command));

    result.assertUserError("needs", "bytes", "8388608 available");
    assertThat(result.output()).isEmpty();
  }

  @Test
  void doctorMeasuresTheHostAndLeavesNoFile() throws IOException {
    JsonNode report =
        new JsonMapper()
            .readTree(
                runNovara("doctor", "--json", "--duration-ms", 50, "--directory", directory)
                    .assertSuccess());

    assertThat(report.at("/bound_us").asLong()).isGreaterThanOrEqualTo(5);
    assertThat(report.at("/flush/max_nanos").asLong()).isPositive();
    assertThat(report.at("/core_latency_nanos")).hasSize(report.at("/allowed_cpus").size() - 1);
    assertThat(directory).isEmptyDirectory();
  }
}
