package dev.novara.cli;

import static dev.novara.cli.CommandResult.runNovara;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.awaitility.Awaitility.await;

import dev.novara.cluster.launch.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Revokes keys that a history issued which a restore has lost, on real processes. */
class RestoredKeysTest {
  @TempDir private Path directory;
  private Path configFile;

  @Test
  void revokesKeysOfWhichNoRecordIsLeft() throws IOException {
    configFile = StoredCluster.VERSION_2.unpackFiles(directory);
    Path keys = directory.resolve("data/keys");
    Path oldPublicFile = Files.copy(keys.resolve("public.keys"), directory.resolve("old.keys"));
    restoreBackup();
    try (var _ = LocalCluster.start(configFile, directory)) {
      runCommand("set-limits --max-quantity 900 --max-notional 900000 --max-resting-orders 900")
          .assertSuccess();
      runCommand("key revoke --firm 0").assertSuccess();
      runCommand("key replace --firm 2").assertSuccess();
      runCommand("key replace --firm 3").assertSuccess();
    }
    for (String name : new String[] {"firm2.key", "firm3.key"}) {
      Files.move(keys.resolve(name), directory.resolve(name));
    }
    Path lostPublicFile = Files.move(keys.resolve("public.keys"), directory.resolve("lost.keys"));
    Files.copy(oldPublicFile, keys.resolve("public.keys"));
    // The second restore has the same generation as the history that issued the keys.
    restoreBackup();

    try (var _ = LocalCluster.start(configFile, directory)) {
      runCommand("key confirm").assertSuccess();
      runCommand("key revoke --firm 2").assertSuccess();
      runCommand("key replace --firm 3").assertSuccess();
      Path newKey = Files.move(keys.resolve("firm3.key"), directory.resolve("new.key"));
      for (int firm = 2; firm <= 3; firm++) {
        String name = "firm" + firm + ".key";
        Files.move(directory.resolve(name), keys.resolve(name));
        runCommand("book --key-of-firm " + firm).assertUserError("revoked");
      }
      Files.move(newKey, keys.resolve("firm3.key"), REPLACE_EXISTING);
      runCommand("book --key-of-firm 3").assertSuccess();

      runCommand("book --key-of-firm 0").assertSuccess();
      runCommand("key confirm " + lostPublicFile).assertSuccess();
      await()
          .atMost(Duration.ofMinutes(1))
          .pollInSameThread()
          .untilAsserted(() -> runCommand("book --key-of-firm 0").assertUserError("revoked"));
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
