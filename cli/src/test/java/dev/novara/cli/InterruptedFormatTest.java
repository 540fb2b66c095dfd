package dev.novara.cli;

import static dev.novara.cli.CommandResult.runNovara;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.cluster.config.ClusterFile;
import dev.novara.cluster.launch.ClusterFormatter;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.net.Principal;
import dev.novara.protocol.runtime.PrivateDirectories;
import dev.novara.replica.storage.archive.ReplicaBackup;
import dev.novara.replica.storage.disk.FileSystemDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.agrona.IoUtil;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A failure leaves the files that a kill at the same operation leaves. */
class InterruptedFormatTest {
  @TempDir private Path directory;
  private Path file;
  private ClusterConfig config;

  @BeforeEach
  void createClusterFile() {
    file = directory.resolve("cluster.toml");
    runNovara("init", "-c", file, "--sleep", "--lanes", 2, "--firms", 4).assertSuccess();
    config = ClusterFile.read(file);
  }

  @Test
  void formatThatFailedAtAKeyOrAReplicaCanBeRepeated() throws IOException {
    // No file can be written in the place of a directory that has an entry.
    for (String name : new String[] {"replica0/lock", "replica3/lock"}) {
      Path obstacle = directory.resolve("data/" + name);
      PrivateDirectories.createDirectories(obstacle.getParent());
      Files.createDirectories(obstacle.resolve("entry"));
      assertThatThrownBy(() -> ClusterFormatter.formatCluster(config))
          .isInstanceOf(NovaraException.class);
      IoUtil.delete(obstacle.toFile(), false);

      assertThat(ClusterFormatter.isNewCluster(config)).isTrue();
      ClusterFormatter.formatCluster(config);

      assertIsWhole();
      IoUtil.delete(directory.resolve("data").toFile(), false);
    }
  }

  @Test
  void formatThatWasKilledAmongThePrivateKeysCanBeRepeated() throws IOException {
    PrivateDirectories.createDirectories(config.keyDirectory());
    for (String name : new String[] {"format.partial", "operator.key"}) {
      Files.createFile(config.keyDirectory().resolve(name));
    }

    ClusterFormatter.formatCluster(config);

    assertIsWhole();
  }

  @Test
  void formatOfOneReplicaCanBeRepeatedBeforeAndAfterItsRename() throws IOException {
    ClusterFormatter.createKeys(config);
    Path replica = config.replicas().getFirst().directory();
    PrivateDirectories.createDirectories(replica);
    Files.createFile(replica.resolve("metadata.partial"));

    runNovara("format", "-c", file, "--replica", 0).assertSuccess();
    runNovara("format", "-c", file, "--replica", 0).assertSuccess();

    assertThat(replica.toFile().list()).containsExactlyInAnyOrder("lock", "metadata");
  }

  @Test
  void privateKeysWithoutTheirPublicFileAreNeverOverwritten() throws IOException {
    ClusterFormatter.createKeys(config);
    Path key = config.keyDirectory().resolve("operator.key");
    String expected = Files.readString(key);
    Files.delete(config.keyDirectory().resolve(KeyDirectory.PUBLIC_FILE_NAME));

    for (int count = 0; count < 2; count++) {
      assertThatThrownBy(() -> ClusterFormatter.createKeys(config))
          .isInstanceOf(NovaraException.class);
    }
    assertThat(key).hasContent(expected);
  }

  private void assertIsWhole() {
    KeyDirectory keys = KeyDirectory.open(config.keyDirectory());
    keys.loadCredentials(Principal.ofLane(1));
    keys.loadCredentials(Principal.ofFirm(3));
    assertThat(config.replicas())
        .allMatch(
            replica ->
                ReplicaBackup.readOrigin(new FileSystemDisk(replica.directory()))
                        .identity()
                        .clusterId()
                    == keys.getClusterId());
    assertThat(ClusterFormatter.isNewCluster(config)).isFalse();
  }
}
