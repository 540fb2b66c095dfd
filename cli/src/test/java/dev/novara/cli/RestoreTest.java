package dev.novara.cli;

import static dev.novara.cli.CommandResult.runNovara;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.novara.cluster.config.Member;
import dev.novara.cluster.config.Members;
import dev.novara.cluster.config.Role;
import dev.novara.cluster.launch.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Restores a backup of release 0.2.0 on real processes. */
class RestoreTest {
  @TempDir private Path directory;
  private Path configFile;

  @Test
  void restoreKeepsKeyRevocationsAndRefusesAnOldDisk() throws IOException {
    configFile = StoredCluster.VERSION_2.unpackFiles(directory);
    Path firmKey = directory.resolve("data/keys/firm3.key");
    try (var _ = LocalCluster.start(configFile, directory)) {
      runCommand("key revoke --firm 0").assertSuccess();
      runCommand("order --firm 1 --side buy --price 101 --quantity 1").assertSuccess();
      runCommand("key replace --firm 3").assertSuccess();
    }
    for (int index = 0; index < 5; index++) {
      Files.move(directory.resolve("data/replica" + index), directory.resolve("old" + index));
    }
    assertThat(runNovara("restore", directory.resolve("backup"), "-c", configFile).assertSuccess())
        .contains("up to step 14.")
        .hasLineCount(6);

    try (var cluster = LocalCluster.start(configFile, directory)) {
      runCommand("key confirm").assertSuccess();
      runCommand("book --key-of-firm 0").assertUserError("revoked");
      runCommand("book --key-of-firm 3").assertSuccess();
      Path previousKey = Files.copy(firmKey, directory.resolve("previous.key"));
      runCommand("key replace --firm 3").assertSuccess();
      runCommand("book --key-of-firm 3").assertSuccess();
      Files.copy(previousKey, firmKey, StandardCopyOption.REPLACE_EXISTING);
      runCommand("book --key-of-firm 3").assertUserError("revoked");
      runCommand("order --firm 3 --side buy --price 101 --quantity 5").assertSuccess();
      String trades = runCommand("trades").assertSuccess();
      assertThat(StoredCluster.removeTradeIds(trades))
          .startsWith(StoredCluster.VERSION_2.readOutput("trades.csv"))
          .endsWith(",101,5,buy,3,3,0,50\n")
          .hasLineCount(5);

      List<Member> members =
          Stream.of(Role.REPLICA, Role.SEQUENCER)
              .flatMap(role -> Members.listByRole(cluster.getConfig(), role).stream())
              .toList();
      members.forEach(cluster::kill);
      IoUtil.delete(directory.resolve("data/replica2").toFile(), false);
      Files.move(directory.resolve("old2"), directory.resolve("data/replica2"));
      members.forEach(cluster::restart);

      await()
          .atMost(Duration.ofMinutes(1))
          .pollInSameThread()
          .untilAsserted(
              () ->
                  assertThat(runCommand("status").output())
                      .startsWith("DEGRADED")
                      .contains("replica2 does not vote"));
      assertThat(runCommand("trades").assertSuccess()).isEqualTo(trades);
    }
  }

  @Test
  void outdatedPublicKeysNeverReviveARevokedKey() throws IOException {
    configFile = StoredCluster.VERSION_2.unpackFiles(directory);
    Path publicKeys = directory.resolve("data/keys/public.keys");
    Path oldCopy = directory.resolve("old.keys");
    Path newCopy = directory.resolve("new.keys");
    restoreBackup();
    try (var _ = LocalCluster.start(configFile, directory)) {
      // Release 0.2.0 left the replacement of this key only in its key file.
      assertThat(runCommand("key confirm").assertSuccess()).contains("firm1", "Confirmed 1 ");
      runCommand("book --key-of-firm 0").assertSuccess();
      Files.copy(publicKeys, oldCopy);
      runCommand("key revoke --firm 0").assertSuccess();
      runCommand("key replace --lane 1").assertSuccess();
      runCommand("key revoke --firm 2").assertSuccess();
    }
    // The second restore has the same generation, and a file that was confirmed for the first.
    Files.move(publicKeys, newCopy);
    Files.copy(oldCopy, publicKeys);
    restoreBackup();

    try (var _ = LocalCluster.start(configFile, directory)) {
      runCommand("book --key-of-firm 0 --timeout-ms 1000").assertUserError("novara key confirm");
      assertThat(runCommand("status --timeout-ms 60000").output()).contains("novara key confirm");
      runCommand("book").assertSuccess();

      assertThat(runCommand("key confirm " + newCopy).assertSuccess())
          .contains("lane1", "firm0", "firm2", "Confirmed 4 revocations");
      runCommand("book --key-of-firm 0").assertUserError("revoked");
      runCommand("book --key-of-firm 1").assertSuccess();
      runCommand("book --lane 1").assertSuccess();
    }
  }

  private void restoreBackup() {
    for (int index = 0; index < 5; index++) {
      IoUtil.delete(directory.resolve("data/replica" + index).toFile(), false);
    }
    runNovara("restore", directory.resolve("backup"), "-c", configFile).assertSuccess();
  }

  private CommandResult runCommand(String commandLine) {
    return runNovara(
        Stream.concat(Stream.of(commandLine.split(" ", -1)), Stream.of("-c", configFile))
            .toArray());
  }
}
