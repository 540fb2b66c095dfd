package dev.novara.cli.servers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.novara.cli.CommandResult;
import dev.novara.cluster.config.ClusterFile;
import dev.novara.platform.process.Counters;
import dev.novara.platform.process.ProcessStat;
import dev.novara.protocol.ClusterConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.agrona.IoUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterCommandTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** Five replicas, two sequencers, two guards and the clean-up shell. */
  private static final int CHILD_COUNT = 10;

  @TempDir private Path directory;
  private Process launcher;

  @AfterEach
  void killLauncher() {
    if (launcher != null) {
      launcher.destroyForcibly();
    }
  }

  @Test
  void aPortInUseIsOneLineAndTheSameClusterStartsAndStopsAfterwards() throws Exception {
    Path file = createFormattedCluster();
    ClusterConfig config = ClusterFile.read(file);
    int port = config.replicas().get(3).port();
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      CommandResult.runNovara("cluster", "--config", file)
          .assertUserError("replica3: ", ":" + port, "in use");
    }

    Path output = startLauncher("cluster", "--config", file);
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() -> assertThat(output).content().contains("NOVARA_CONFIG"));
    List<ProcessHandle> children = launcher.children().toList();
    launcher.destroy();

    assertThat(launcher.waitFor(TIMEOUT)).isTrue();
    assertThat(launcher.exitValue()).isZero();
    assertThat(children).hasSize(CHILD_COUNT).noneMatch(ProcessHandle::isAlive);
    assertThat(config.countersDirectory().getParent()).doesNotExist();
    assertThat(config.replicas().getFirst().directory()).isNotEmptyDirectory();
  }

  @Test
  void aSignalStopsEvenAPausedSequencerAndTheReplicasInOrder() throws Exception {
    Path file = createFormattedCluster();
    Path output = startLauncher("cluster", "--config", file);
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() -> assertThat(output).content().contains("NOVARA_CONFIG"));
    CommandResult.runNovara("halt", "--config", file).assertSuccess();
    long processId =
        Counters.read(ClusterFile.read(file).getCountersPath("sequencer0")).processId();
    CommandResult.runProcess(new ProcessBuilder("sh", "-c", "kill -STOP " + processId))
        .assertSuccess();

    assertSignalStops("sequencer0", "sequencer1", "replica0", "replica4");
  }

  @Test
  void aSignalDuringTheStartStopsTheSequencersInOrder() throws Exception {
    Path file = createFormattedCluster();
    // Three empty replicas elect no sequencer, so the start never ends.
    ClusterFile.read(file)
        .replicas()
        .subList(0, 3)
        .forEach(replica -> IoUtil.delete(replica.directory().toFile(), false));
    startLauncher("cluster", "--config", file);
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () -> assertThat(getLogFile("sequencer0")).content().contains("sequencer0 started"));

    assertSignalStops("sequencer0");
  }

  private void assertSignalStops(String... names) throws InterruptedException {
    launcher.destroy();

    assertThat(launcher.waitFor(TIMEOUT)).isTrue();
    for (String name : names) {
      assertThat(getLogFile(name)).content().contains(name + " stopped");
    }
    assertThat(launcher.exitValue()).isZero();
    assertThat(directory.resolve("launcher.out")).content().doesNotContain("novara: ");
  }

  private Path getLogFile(String name) {
    return directory.resolve("data/logs/" + name + ".log");
  }

  private Path createFormattedCluster() {
    Path file = directory.resolve("cluster.toml");
    CommandResult.runNovara(
            "init", "--config", file, "--sleep", "--lanes", 1, "--book-capacity", 100)
        .assertSuccess();
    CommandResult.runNovara("format", "--config", file).assertSuccess();
    return file;
  }

  @Test
  void aKilledLauncherLeavesNothingEvenIfAChildIsPaused() throws Exception {
    Path parent = directory.resolve("temporary");
    startLauncher("cluster", "--sleep", "--lanes", 1, "--book-capacity", 100);
    List<ProcessHandle> children =
        await()
            .atMost(TIMEOUT)
            .until(() -> launcher.children().toList(), list -> list.size() == CHILD_COUNT);
    ClusterConfig config;
    try (var entries = Files.list(parent)) {
      config = ClusterFile.read(entries.findFirst().orElseThrow().resolve("cluster.toml"));
    }
    Path countersFile = config.getCountersPath("guard1");
    await().atMost(TIMEOUT).until(() -> Files.exists(countersFile));
    long guardId = Counters.read(countersFile).processId();
    CommandResult.runProcess(new ProcessBuilder("sh", "-c", "kill -STOP " + guardId))
        .assertSuccess();

    launcher.destroyForcibly();

    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () -> assertThat(children).allMatch(child -> ProcessStat.read(child.pid()).isEmpty()));
    assertThat(parent).isEmptyDirectory();
    assertThat(config.countersDirectory().getParent()).doesNotExist();
  }

  /** Returns the file that receives its output. */
  private Path startLauncher(Object... arguments) throws IOException {
    Path output = directory.resolve("launcher.out");
    var builder = new ProcessBuilder(CommandResult.createCommand(arguments));
    builder.environment().put("TMPDIR", directory.resolve("temporary").toString());
    launcher = builder.redirectErrorStream(true).redirectOutput(output.toFile()).start();
    return output;
  }
}
