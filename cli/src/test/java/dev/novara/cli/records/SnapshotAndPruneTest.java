package dev.novara.cli.records;

import static dev.novara.cli.CommandResult.runNovara;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.cli.StoredCluster;
import dev.novara.cluster.config.Members;
import dev.novara.cluster.config.Role;
import dev.novara.cluster.launch.LocalCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class SnapshotAndPruneTest {
  @TempDir private Path directory;

  /** The queries of the paused replica take longer than {@code --timeout-ms}. */
  @Test
  void pausedReplicaFailsNoSnapshotOfTheOthers() throws IOException {
    Path file = StoredCluster.VERSION_3.unpackFiles(directory);
    try (var cluster = LocalCluster.start(file, directory)) {
      runNovara("snapshot", "-c", file).assertSuccess();
      cluster.pause(Members.getMember(cluster.getConfig(), Role.REPLICA, 4));

      assertThat(runNovara("snapshot", "--timeout-ms", 4000, "-c", file).assertSuccess())
          .hasLineCount(4);
    }
  }

  /** A full disk has no block for a new directory. */
  @Test
  void firstPruneCreatesNoDirectory() throws IOException {
    Path file = StoredCluster.VERSION_3.unpackFiles(directory);
    Path replica = directory.resolve("data/replica0");
    try (var _ = LocalCluster.start(file, directory)) {
      runNovara("snapshot", "-c", file).assertSuccess();
      assertThat(replica.resolve("archive")).doesNotExist();
      List<Object> expectedInodes = listSubdirectoryInodes(replica);

      runNovara("prune", "-c", file).assertSuccess();

      assertThat(replica.resolve("archive")).isNotEmptyDirectory();
      assertThat(listSubdirectoryInodes(replica)).isEqualTo(expectedInodes);
    }
  }

  /** Later snapshots can replace the one from which a replacement would have started. */
  @Test
  void archiveReachesASnapshotThatIsTakenDuringThePrune() throws IOException {
    Path file = StoredCluster.VERSION_3.unpackFiles(directory);
    Path replica = directory.resolve("data/replica0");
    PrintStream standardOutput = System.out;
    try (var cluster = LocalCluster.start(file, directory)) {
      runNovara("snapshot", "-c", file).assertSuccess();
      // The command prints its first line after it has read the statuses.
      System.setOut(
          new PrintStream(
              new OutputStream() {
                private boolean hasOutput;

                @Override
                public void write(int value) {
                  if (!hasOutput) {
                    hasOutput = true;
                    for (String command : List.of("halt", "snapshot", "resume", "snapshot")) {
                      runNovara(command, "-c", file).assertSuccess();
                    }
                  }
                }
              },
              true,
              UTF_8));
      assertThat(CommandLine.populateCommand(new PruneCommand(), "-c", file.toString()).call())
          .isZero();
      cluster.stopInOrder();
    } finally {
      System.setOut(standardOutput);
    }

    assertThat(runNovara("export", replica.resolve("archive")).assertSuccess())
        .isEqualTo(runNovara("export", replica).assertSuccess());
  }

  private static List<Object> listSubdirectoryInodes(Path parent) throws IOException {
    var inodes = new ArrayList<Object>();
    try (Stream<Path> paths = Files.list(parent)) {
      for (Path path : paths.filter(Files::isDirectory).toList()) {
        inodes.add(Files.getAttribute(path, "unix:ino"));
      }
    }
    return inodes;
  }
}
