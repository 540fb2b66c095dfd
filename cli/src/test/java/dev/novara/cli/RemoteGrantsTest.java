package dev.novara.cli;

import static dev.novara.cli.CommandResult.runNovara;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.cluster.launch.CpuLayout;
import dev.novara.cluster.launch.LocalCluster;
import dev.novara.cluster.launch.LocalClusterOptions;
import dev.novara.protocol.VenueSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Commands on two sequencer hosts that share no file. Each test has its own lane. */
class RemoteGrantsTest {
  /** The commands only compare this documentation address with the local ones. */
  private static final String REMOTE_HOST = "192.0.2.1";

  private static LocalCluster cluster;
  private static Path firstHost;
  private static Path secondHost;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        LocalCluster.start(
            new LocalClusterOptions(new VenueSettings(2, 2, 1_000), CpuLayout.createSleeping()));
    firstHost = createHostFiles("first");
    secondHost = createHostFiles("second");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void firmOfALaneThatOneHostHasGrantedIsAddedOnlyIfTheGrantNamesIt() {
    runCommand(firstHost, "lane grant --lane=0 --user=nobody --firms=0").assertSuccess();

    runCommand(secondHost, "firm add --firm=2")
        .assertUserError("lane 0 may be granted on " + REMOTE_HOST);
    runCommand(firstHost, "firm add --firm=2 --checked-hosts=" + REMOTE_HOST)
        .assertUserError("nobody could act as it");
    runCommand(firstHost, "firm resume --firm=2").assertUserError("does not exist");

    runCommand(firstHost, "lane grant --lane=0 --user=nobody --firms=0,2").assertSuccess();
    runCommand(firstHost, "firm add --firm=2").assertSuccess();
  }

  @Test
  void firmOfAnUngrantedLaneIsAddedByTheLastHost() {
    runCommand(firstHost, "firm add --firm=3").assertUserError("--checked-hosts 127.0.0.1");
    runCommand(firstHost, "firm add --firm=3 --checked-hosts=127.0.0.1")
        .assertUserError("not added yet");
    runCommand(firstHost, "lane grant --lane=1 --user=nobody --firms=1")
        .assertUserError("firm add --firm 3");

    runCommand(secondHost, "firm add --firm=3 --checked-hosts=" + REMOTE_HOST).assertSuccess();

    assertThat(runCommand(firstHost, "firm add --firm=3").assertSuccess()).contains("firm3.key");
  }

  /** Returns a cluster file in which sequencer 0 is remote, and the lane directory is unshared. */
  private static Path createHostFiles(String name) throws IOException {
    Path file = HostFiles.copyKeyDirectory(cluster.getConfigFile(), cluster.getDirectory(), name);
    return Files.writeString(
        file,
        Files.readString(file)
            .replaceFirst("(\\[\\[sequencer]]\\s+host = )\\S+", "$1\"" + REMOTE_HOST + "\"")
            .replaceFirst("(\\[\\[guard]]\\s+host = )\\S+", "$1\"" + REMOTE_HOST + "\"")
            .replaceAll("(lane_directory = \".*)\"", "$1-" + name + "\""));
  }

  private static CommandResult runCommand(Path hostFile, String commandLine) {
    return runNovara(
        Stream.concat(Stream.of(commandLine.split(" ", -1)), Stream.of("-c", hostFile)).toArray());
  }
}
