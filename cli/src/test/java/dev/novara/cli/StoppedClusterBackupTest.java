package dev.novara.cli;

import static dev.novara.cli.CommandResult.runNovara;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.replica.storage.ReplicaDirectory;
import dev.novara.replica.storage.disk.FileSystemDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.agrona.IoUtil;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No replica runs, so only the directories show which steps are final. */
class StoppedClusterBackupTest {
  @TempDir private Path directory;
  private Path configFile;

  @BeforeEach
  void unpackFixture() throws IOException {
    configFile = StoredCluster.VERSION_1.unpackFiles(directory);
  }

  @Test
  void refusesOnlyTheReplicaThatMissedFinalSteps() {
    IoUtil.delete(directory.resolve("data/replica1").toFile(), false);
    runNovara("format", "--replica", 1, "-c", configFile).assertSuccess();

    assertBackupIsRefused(1, "has not caught up", "step 20");
    assertThat(runBackup(0).assertSuccess()).contains("up to step 20");
  }

  @Test
  void acceptsOneLostDirectory() {
    IoUtil.delete(directory.resolve("data/replica4").toFile(), false);

    assertThat(runBackup(0).assertSuccess()).contains("up to step 20");
  }

  @Test
  void refusesUnlessThreeDirectoriesAreIntact() throws IOException {
    IoUtil.delete(directory.resolve("data/replica4").toFile(), false);
    Files.delete(directory.resolve("data/replica3/metadata"));
    var damaged = new FileSystemDisk(directory.resolve("data/replica2"));
    damaged.listFiles().stream().filter(name -> name.endsWith(".segment")).forEach(damaged::delete);

    assertBackupIsRefused(0, "fewer than 3 replicas", "start the cluster");
  }

  private void assertBackupIsRefused(int replicaIndex, String... fragments) {
    runBackup(replicaIndex).assertUserError(fragments);
    assertThat(ReplicaDirectory.hasReplicaState(new FileSystemDisk(directory.resolve("copy"))))
        .isFalse();
  }

  private CommandResult runBackup(int replicaIndex) {
    return runNovara(
        "backup",
        directory.resolve("data/replica" + replicaIndex),
        "-o",
        directory.resolve("copy"),
        "-c",
        configFile);
  }
}
