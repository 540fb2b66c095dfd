package dev.novara.cli.client;

import static dev.novara.cli.CommandResult.runProcess;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.novara.cli.CommandResult;
import dev.novara.cli.Main;
import dev.novara.client.LaneClient;
import dev.novara.cluster.launch.JvmRole;
import dev.novara.cluster.launch.LocalCluster;
import dev.novara.protocol.ExpectedToFail;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Runs {@link #main} in a private mount namespace, in which /dev/shm is a small tmpfs. */
final class FullLaneFileSystemTest {
  private static final int TMPFS_BYTES = 48 << 20;
  private static final List<String> NAMESPACE_COMMAND =
      List.of(
          "unshare",
          "--map-root-user",
          "--mount",
          "sh",
          "-c",
          "mount -t tmpfs -o size=" + TMPFS_BYTES + " tmpfs /dev/shm && exec \"$@\"",
          "sh");

  @Test
  void aHoleOnAFullFileSystemHarmsOnlyItsLane() {
    assertThat(runInNamespace(getClass()).assertSuccess()).isEqualTo("passed");
  }

  @Test
  @ExpectedToFail(
      value = "a tmpfs reserves no space for a file that does not exist yet",
      failure = "cannot create .*state: No space left on device")
  void aFirstClientOpensItsLaneAfterAnotherUserHasFilledTheFileSystem() {
    CommandResult result = runInNamespace(FirstClient.class);
    if (result.exitCode() != 0 && !result.errorOutput().contains("lane-1.state")) {
      throw new IllegalStateException(result.toString());
    }

    result.assertSuccess();
  }

  private static CommandResult runInNamespace(Class<?> mainClass) {
    assumeTrue(
        runProcess(new ProcessBuilder(NAMESPACE_COMMAND)).exitCode() == 0,
        "this user cannot create a mount namespace");
    List<String> command = new ArrayList<>(NAMESPACE_COMMAND);
    command.addAll(JvmRole.TOOL.createCommand(List.of(), List.of()));
    command.set(command.lastIndexOf(Main.class.getName()), mainClass.getName());
    return runProcess(new ProcessBuilder(command));
  }

  /** Opens lane 1 with the default state file, which is in the lane directory. */
  static final class FirstClient {
    static void main() {
      try (var venue = new TwoLaneCluster()) {
        Path filler = LocalCluster.SHARED_MEMORY_DIRECTORY.resolve("filler");
        assertThatThrownBy(() -> Files.write(filler, new byte[TMPFS_BYTES]))
            .isInstanceOf(IOException.class);
        Path laneDirectory = venue.cluster.getConfig().getLaneDirectories().getFirst();
        LaneClient.open(laneDirectory, 1, _ -> {}).close();
      }
    }
  }

  static void main() throws IOException {
    Path filler = LocalCluster.SHARED_MEMORY_DIRECTORY.resolve("filler");
    assertThat(Files.getFileStore(filler.getParent()).getTotalSpace()).isEqualTo(TMPFS_BYTES);
    try (var venue = new TwoLaneCluster()) {
      // Running sequencers would fill the holes before the file system is full.
      venue.sequencers.forEach(venue.cluster::pause);
      for (String extension : List.of("requests", "events")) {
        Path path = venue.getDamagedPath(extension);
        runProcess(
                new ProcessBuilder(
                    "fallocate", "--punch-hole", "--length=" + Files.size(path), path.toString()))
            .assertSuccess();
      }
      assertThatThrownBy(() -> Files.write(filler, new byte[TMPFS_BYTES]))
          .isInstanceOf(IOException.class);
      venue.sequencers.forEach(venue.cluster::resume);

      venue.assertLane0Trades();
      venue.waitUntilDetachedCountIs(2);
      venue.assertEveryProcessIsAlive();

      venue.sequencers.forEach(venue.cluster::kill);
      venue.restartSequencers();
      venue.assertLane0Trades();
      assertThatThrownBy(() -> venue.openClient(1)).hasMessageStartingWith("lane 1 is detached");

      Files.delete(filler);
      venue.waitUntilDetachedCountIs(0);
      venue.assertLane1Trades();
      venue.assertEveryProcessIsAlive();
    }
    System.out.print("passed");
  }
}
