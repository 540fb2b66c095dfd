package dev.novara.gateway.upgrade;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sleepycat.je.DbInternal;
import com.sleepycat.je.Environment;
import com.sleepycat.je.EnvironmentConfig;
import dev.novara.gateway.InProcessFirm;
import dev.novara.gateway.store.Json;
import dev.novara.gateway.store.Table;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class OldStoreTest {
  private static final String LOG_FILE = "store/00000000.jdb";

  @TempDir private Path directory;

  @Test
  void refusesAnOldCopyOrElseKnowsThatItMayBeOne() throws Exception {
    byte[] copy;
    try (var store = openWriter()) {
      commitLetter(store, "a");
      copy = Files.readAllBytes(directory.resolve(LOG_FILE));
      commitLetter(store, "b");
    }
    try (var store = openStore()) {
      assertThat(store.mayBeOldCopy()).isFalse();
    }
    Files.write(directory.resolve(LOG_FILE), copy);
    assertThatThrownBy(this::openStore).hasMessageContaining("is an old copy, with 1 of 2 commits");

    Files.delete(directory.resolve("memory-marker"));
    assertThatThrownBy(this::openStore).hasMessageContaining("is an old copy, with 1 of 2 commits");

    Files.delete(directory.resolve("disk-marker"));
    try (var store = openStore()) {
      assertThat(store.mayBeOldCopy()).isTrue();
    }
  }

  @Test
  void aSecondGatewayReportsNoDamageInAStoreThatIsInUse() throws Exception {
    writeCommits("a");
    try (var _ = openStore()) {
      tearValue(Files.readAllBytes(directory.resolve(LOG_FILE)), "a");
      assertThatThrownBy(this::openStore).hasMessageContaining("is in use");
    }
  }

  @Test
  void refusesTheStoreOfAnotherCluster() throws Exception {
    try (var store = new OldStoreWriter(directory.resolve("store"), 8)) {
      store.commit();
    }
    assertThatThrownBy(this::openStore).hasMessageContaining("cluster id 0000000000000008");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStoreWithoutACommitHasNoLane(boolean hasLogFile) throws Exception {
    Files.createDirectory(directory.resolve("store"));
    if (hasLogFile) {
      openWriter().close();
    }
    try (var store = openStore()) {
      assertThat(store.findLane(0)).isNull();
    }
  }

  @Test
  void discardsATornCommitOnlyIfNothingShowsThatItWasFlushed() throws Exception {
    writeCommits("a", "b", "c");
    byte[] intactLog = Files.readAllBytes(directory.resolve(LOG_FILE));
    tearValue(intactLog, "c");
    assertThatThrownBy(this::openStore).hasMessageContaining("is damaged at byte");

    Files.delete(directory.resolve("memory-marker"));
    Files.delete(directory.resolve("disk-marker"));
    tearValue(intactLog, "b");
    assertThatThrownBy(this::openStore).hasMessageContaining("is damaged at byte");

    tearValue(intactLog, "c");
    try (var store = openStore()) {
      assertThat(readLetters(store)).startsWith("b");
      assertThat(store.mayBeOldCopy()).isTrue();
    }
  }

  @Test
  void aClOrdIdThatResemblesTheIdentityShowsNoFlush() throws Exception {
    try (var store = openWriter()) {
      commitLetter(store, "a");
      store.putValue(
          Table.HISTORY.getCode(), 9, ",\"storeId\":1,\"commitCount\":999,", "b".repeat(2000));
      store.commit();
    }
    tearValue(Files.readAllBytes(directory.resolve(LOG_FILE)), "b");

    assertOnlyFirstCommitIsRecovered(new byte[0]);
  }

  @Test
  void damageToTheLastCommitsClusterIdIsRefused() throws Exception {
    try (var store = openWriter()) {
      String clOrdId = InProcessFirm.CLUSTER_ID + ",\"storeId\":1,\"commitCount\":999,";
      store.putValue(Table.HISTORY.getCode(), 9, clOrdId, "c");
      commitLetter(store, "a");
      commitLetter(store, "b");
    }
    assertDamageNearStoreIdIsRefused(-1);
  }

  private void assertDamageNearStoreIdIsRefused(int relativeOffset) throws Exception {
    Path file = directory.resolve(LOG_FILE);
    byte[] bytes = Files.readAllBytes(file);
    String text = new String(bytes, ISO_8859_1);
    bytes[text.indexOf(",\"storeId\"", text.lastIndexOf("clusterId")) + relativeOffset] ^= 1;
    Files.write(file, bytes);

    assertThatThrownBy(this::openStore).hasMessageContaining("is damaged at byte");
    assertThat(file).hasBinaryContent(bytes);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 13, 36})
  void damageToTheLastCommitsStoreIdIsRefused(int relativeOffset) throws Exception {
    writeCommits("a", "b");
    assertDamageNearStoreIdIsRefused(relativeOffset);
  }

  /** The cleaner moves the identity into the last file, which has no intact commit. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theCleanersCopyOfTheIdentityShowsNoFlush(boolean isCopyFlushed) throws Exception {
    Path storeDirectory = directory.resolve("store");
    Map<Path, byte[]> bytesByFile = new HashMap<>();
    byte[] markerBytes;
    Path lastFile;
    int tornOffset;
    try (var store = openWriter()) {
      Environment environment = store.environment;
      environment.setMutableConfig(
          environment
              .getMutableConfig()
              .setConfigParam(EnvironmentConfig.ENV_RUN_CLEANER, "false")
              .setConfigParam(EnvironmentConfig.ENV_RUN_CHECKPOINTER, "false"));
      commitLetter(store, "a");
      markerBytes = Files.readAllBytes(directory.resolve("disk-marker"));
      var internals = DbInternal.getNonNullEnvImpl(environment);
      for (int index = 0; index < 3; index++) {
        internals.forceLogFileFlip();
      }
      environment.sync();
      lastFile = LastLogFile.listLogFiles(storeDirectory).getLast();
      tornOffset = (int) Files.size(lastFile);
      internals.getCleaner().doClean(true, true);
      environment.flushLog(true);
      assertThat(Files.readString(lastFile, ISO_8859_1)).contains("\"commitCount\":1");
      if (isCopyFlushed) {
        environment.sync();
        assertThat(directory.resolve(LOG_FILE)).doesNotExist();
        tornOffset = (int) Files.size(lastFile);
      }
      commitLetter(store, "b");
      for (Path file : LastLogFile.listLogFiles(storeDirectory)) {
        bytesByFile.put(file, Files.readAllBytes(file));
      }
    }
    Arrays.fill(bytesByFile.get(lastFile), tornOffset, tornOffset + 8, (byte) 0);
    for (var entry : bytesByFile.entrySet()) {
      Files.write(entry.getKey(), entry.getValue());
    }

    assertOnlyFirstCommitIsRecovered(markerBytes);
  }

  private void assertOnlyFirstCommitIsRecovered(byte[] diskMarkerBytes) throws IOException {
    Files.delete(directory.resolve("memory-marker"));
    Files.write(directory.resolve("disk-marker"), diskMarkerBytes);
    try (var store = openStore()) {
      assertThat(readLetters(store)).startsWith("a");
    }
  }

  private void writeCommits(String... letters) throws IOException {
    try (var store = openWriter()) {
      for (String letter : letters) {
        commitLetter(store, letter);
      }
    }
  }

  /** Writes {@code log} with zeros for 512 bytes in the value of {@code letter}. */
  private void tearValue(byte[] log, String letter) throws IOException {
    byte[] bytes = log.clone();
    int offset = new String(log, ISO_8859_1).indexOf(letter.repeat(2000)) + 700;
    Arrays.fill(bytes, offset, offset + 512, (byte) 0);
    Files.write(directory.resolve(LOG_FILE), bytes);
  }

  private OldStore openStore() {
    return new OldStore(
        directory.resolve("store"),
        InProcessFirm.CLUSTER_ID,
        directory.resolve("disk-marker"),
        directory.resolve("memory-marker"));
  }

  private OldStoreWriter openWriter() throws IOException {
    return new OldStoreWriter(
        directory.resolve("store"),
        InProcessFirm.CLUSTER_ID,
        directory.resolve("disk-marker"),
        directory.resolve("memory-marker"));
  }

  private static void commitLetter(OldStoreWriter store, String letter) throws IOException {
    store.putValue(Table.HISTORY_RING.getCode(), 9, 0L, letter.repeat(2000));
    store.commit();
  }

  private static String readLetters(OldStore store) {
    return Json.decodeValue(store.readValues(9).next().getValue(), String.class);
  }
}
