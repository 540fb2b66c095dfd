package dev.novara.gateway.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sleepycat.je.EnvironmentFailureException;
import dev.novara.protocol.NovaraException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class CacheDirectoryTest {
  private static final String FIRST_FILE = "00000000.jdb";
  private static final int VALUE_COUNT = 250;
  private static final byte[] OLD_KEY = {1};
  private static final byte[] NEW_KEY = {2};
  private static final byte[] VALUE = {3};

  @Test
  void aDeletionOfOneLaneKeepsOtherLanesAndLaterWrites(@TempDir Path directory) throws IOException {
    try (var cache = new CacheDirectory(directory.resolve("cache"))) {
      CacheTable table = cache.openTable(1, 0);
      table.writeEntries(List.of(Map.entry(OLD_KEY, VALUE)));
      cache.openTable(1, 1).writeEntries(List.of(Map.entry(OLD_KEY, VALUE)));
      table.deleteAll();
      table.writeEntries(List.of(Map.entry(NEW_KEY, VALUE)));
    }
    try (var cache = new CacheDirectory(directory.resolve("cache"))) {
      CacheTable table = cache.openTable(1, 0);
      assertThat(table.findValue(OLD_KEY)).isNull();
      assertThat(table.findValue(NEW_KEY)).isEqualTo(VALUE);
      assertThat(cache.openTable(1, 1).findValue(OLD_KEY)).isEqualTo(VALUE);
    }
  }

  @Test
  void eachDamagedCacheIsKeptInADirectoryOfItsOwn(@TempDir Path directory) throws IOException {
    for (String name : List.of("damaged", "damaged.2")) {
      fillCache(directory);
      Files.delete(directory.resolve(FIRST_FILE));
      try (var cache = new CacheDirectory(directory)) {
        readAllValues(cache);
      } catch (EnvironmentFailureException _) {
        // The start has not read that file, so the next one sets the cache aside.
      }
      try (var cache = new CacheDirectory(directory)) {
        assertThat(readAllValues(cache)).isZero();
      }
      assertThat(directory.resolve(name).resolve("00000001.jdb")).exists();
    }
    assertThat(directory.resolve("damaged/00000001.jdb")).exists();
  }

  @Test
  void aFlippedBitSetsTheCacheAsideByTheNextStart(@TempDir Path directory) throws IOException {
    fillCache(directory);
    byte[] bytes = Files.readAllBytes(directory.resolve(FIRST_FILE));
    bytes[bytes.length / 2] ^= 1;
    Files.write(directory.resolve(FIRST_FILE), bytes);
    try (var cache = new CacheDirectory(directory)) {
      readAllValues(cache);
    } catch (EnvironmentFailureException _) {
      // The start has not read that entry.
    }
    try (var cache = new CacheDirectory(directory)) {
      assertThat(readAllValues(cache)).isZero();
    }
  }

  /** Nobody can open a directory as a file, whereas root can open a file without permissions. */
  @ParameterizedTest
  @ValueSource(strings = {FIRST_FILE, "00000002.jdb"})
  void aFileThatCannotBeOpenedIsNoDamage(String name, @TempDir Path directory) throws IOException {
    fillCache(directory);
    Path file = directory.resolve(name);
    Path movedFile = Files.move(file, directory.resolve("moved"));
    Files.createDirectory(file);
    for (int startCount = 0; startCount < 2; startCount++) {
      assertThatThrownBy(
              () -> {
                try (var cache = new CacheDirectory(directory)) {
                  readAllValues(cache);
                }
              })
          .isInstanceOfAny(NovaraException.class, EnvironmentFailureException.class);
    }
    Files.delete(file);
    Files.move(movedFile, file);
    try (var cache = new CacheDirectory(directory)) {
      assertThat(readAllValues(cache)).isEqualTo(VALUE_COUNT);
    }
  }

  /** Writes three files of Berkeley DB. */
  private static void fillCache(Path directory) throws IOException {
    try (var cache = new CacheDirectory(directory)) {
      CacheTable table = cache.openTable(1, 0);
      for (int index = 0; index < VALUE_COUNT; index++) {
        table.writeEntries(List.of(Map.entry(new byte[] {(byte) index}, new byte[100_000])));
      }
    }
  }

  private static int readAllValues(CacheDirectory cache) {
    var count = new AtomicInteger();
    cache.openTable(1, 0).readEntries(new byte[0], (_, _) -> count.incrementAndGet());
    return count.get();
  }
}
