package dev.novara.cli;

import static dev.novara.cli.CommandResult.runNovara;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.cluster.launch.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicaReplacementTest {
  @Test
  void replacementGetsEveryStepSinceTheLastPrune(@TempDir Path directory) throws IOException {
    Path file = StoredCluster.VERSION_3.unpackFiles(directory);
    Path replica = directory.resolve("data/replica2");
    try (var cluster = LocalCluster.start(file, directory)) {
      for (String command : new String[] {"halt", "snapshot", "prune", "resume", "snapshot"}) {
        runNovara(command, "-c", file).assertSuccess();
      }
      cluster.stopInOrder();
    }
    String expected = runNovara("export", replica, "--from", 18).assertSuccess();
    assertThat(expected).hasLineCount(2);
    IoUtil.delete(replica.toFile(), false);

    // After a restart, no process has the pruned blocks in memory.
    try (var cluster = LocalCluster.start(file, directory)) {
      cluster.stopInOrder();
    }

    assertThat(runNovara("export", replica, "--from", 18).assertSuccess()).isEqualTo(expected);
  }
}
