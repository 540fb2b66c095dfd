package dev.novara.gateway.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CacheDirectoryTest {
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
}
