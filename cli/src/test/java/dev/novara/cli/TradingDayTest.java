package dev.novara.cli;

import static dev.novara.cli.CommandResult.runNovara;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.cluster.config.ClusterFileWriter;
import dev.novara.cluster.config.Member;
import dev.novara.cluster.config.Role;
import dev.novara.cluster.launch.ClusterFormatter;
import dev.novara.cluster.launch.CpuLayout;
import dev.novara.cluster.launch.LocalCluster;
import dev.novara.cluster.launch.LocalClusterOptions;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.VenueSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the operations guide's trading day twice, and then its restore from the first backup. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class TradingDayTest {
  @TempDir private Path directory;
  private Path configFile;
  private ClusterConfig config;

  @Test
  void twoDaysAndARestore() throws IOException {
    configFile = directory.resolve("cluster.toml");
    config =
        new LocalClusterOptions(new VenueSettings(2, 4, 1000), CpuLayout.createSleeping())
            .createConfig(directory.resolve("data"), directory.resolve("memory"));
    ClusterFileWriter.write(configFile, config);
    ClusterFormatter.formatCluster(config);
    Path replica = config.replicas().get(2).directory();
    Path backup = directory.resolve("backup");
    Instant start = Instant.now();

    String firstDay;
    long firstClose;
    try (var _ = LocalCluster.start(configFile, directory)) {
      runCommand("order --firm 0 --side sell --price 100 --quantity 10").assertSuccess();
      runCommand("order --firm 2 --side sell --price 99 --quantity 5").assertSuccess();
      runCommand("order --firm 1 --side buy --price 99 --quantity 2").assertSuccess();
      runCommand("firm suspend --firm 2").assertSuccess();
      runCommand("order --firm 1 --side buy --price 100 --quantity 3").assertSuccess();
      firstClose = findStep(runCommand("halt").assertSuccess());
      firstDay = runCommand("trades --to " + firstClose).assertSuccess();
      assertThat(removeStepsTimesAndTradeIds(firstDay))
          .containsExactly("99,2,buy,1,1,2,1", "100,3,buy,1,2,0,1");
      archiveLog();
      assertThat(
              findStep(
                  runNovara("backup", replica, "-o", backup, "-c", configFile).assertSuccess()))
          .isEqualTo(firstClose);
    }

    try (var cluster = LocalCluster.start(configFile, directory)) {
      assertThat(runCommand("trades").assertSuccess()).isEqualTo(firstDay);
      assertRejected("order --firm 1 --side buy --price 100 --quantity 1", "halted");
      runCommand("resume").assertSuccess();
      assertRejected("order --firm 2 --side buy --price 100 --quantity 1", "firm_suspended");
      runCommand("order --firm 3 --side buy --price 100 --quantity 4").assertSuccess();
      String range =
          "--from %d --to %d"
              .formatted(firstClose + 1, findStep(runCommand("halt").assertSuccess()));
      String secondDay = runCommand("trades " + range).assertSuccess();
      assertThat(removeStepsTimesAndTradeIds(secondDay)).containsExactly("100,4,buy,3,1,0,1");
      List<Path> firstArchive = listFiles(replica.resolve("archive"));
      archiveLog();

      String bothDays = runNovara("trades", "--directory", replica).assertSuccess();
      assertThat(bothDays).isEqualTo(firstDay + secondDay.substring(secondDay.indexOf('\n') + 1));
      assertThat(bothDays.lines().skip(1).map(row -> Instant.parse(row.split(",", -1)[1])))
          .isSorted()
          .allMatch(time -> time.isAfter(start) && time.isBefore(Instant.now()));
      assertThat(runNovara("export", replica).assertSuccess())
          .contains(",halted,0,0,0,\n", ",firm_suspended,0,0,0,\n");

      for (Path file : firstArchive) {
        Files.delete(file);
      }
      runNovara("trades", "--directory", replica)
          .assertUserError("steps 1 to " + firstClose + " are missing");
      assertThat(
              runNovara("trades", "--directory", replica, "--from", firstClose + 1).assertSuccess())
          .isEqualTo(secondDay);
      runNovara("restore", backup, "-c", configFile).assertUserError("is not empty");
      cluster.kill(new Member(Role.REPLICA, 2));
      IoUtil.delete(replica.toFile(), false);
      runNovara("restore", backup, "-c", configFile, "--replica", 2)
          .assertUserError("while replica0 runs");
    }

    config.replicas().forEach(lost -> IoUtil.delete(lost.directory().toFile(), false));
    assertThat(runNovara("restore", backup, "-c", configFile).assertSuccess()).hasLineCount(6);
    try (var _ = LocalCluster.start(configFile, directory)) {
      runCommand("key confirm").assertSuccess();
      runCommand("resume").assertSuccess();
      runCommand("order --firm 3 --side buy --price 100 --quantity 20").assertSuccess();
      assertThat(
              removeStepsTimesAndTradeIds(
                  runCommand("trades --from " + (firstClose + 1)).assertSuccess()))
          .containsExactly("100,7,buy,3,1,0,1");
    }
  }

  private void archiveLog() {
    assertThat(runCommand("snapshot").assertSuccess()).hasLineCount(5);
    assertThat(runCommand("prune").assertSuccess()).doesNotContain("segments: 0");
  }

  private void assertRejected(String commandLine, String reason) {
    CommandResult result = runCommand(commandLine);
    assertThat(result.exitCode()).isOne();
    assertThat(result.output()).contains("reason=" + reason);
  }

  private CommandResult runCommand(String commandLine) {
    return runNovara(
        Stream.concat(Stream.of(commandLine.split(" ", -1)), Stream.of("-c", configFile))
            .toArray());
  }

  private static long findStep(String output) {
    Matcher matcher = Pattern.compile("step[ =](\\d+)").matcher(output);
    assertThat(matcher.find()).as("a step in %s", output).isTrue();
    return Long.parseLong(matcher.group(1));
  }

  private static List<String> removeStepsTimesAndTradeIds(String trades) {
    return trades
        .lines()
        .skip(1)
        .map(row -> row.replaceFirst(",[^,]+,,,,$", "").split(",", 3)[2])
        .toList();
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.toList();
    }
  }
}
