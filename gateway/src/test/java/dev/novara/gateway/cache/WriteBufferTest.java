package dev.novara.gateway.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.gateway.store.Key;
import dev.novara.gateway.store.Store;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class WriteBufferTest {
  private static final int TABLE_CODE = 5;

  private final Queue<Runnable> writes = new ArrayDeque<>();

  @Test
  void readsAreTheSameBeforeDuringAndAfterAWrite(@TempDir Path directory) throws IOException {
    var random = new Random(1);
    SortedMap<Long, byte[]> expectedValues = new TreeMap<>();
    try (var cache = new CacheDirectory(directory)) {
      var buffer = new WriteBuffer(cache.openTable(1, 0), writes::add);
      for (int count = 0; count < 2000; count++) {
        long number = random.nextInt(-5, 5);
        var key = new Key(TABLE_CODE, number);
        byte[] value = {(byte) count};
        // The neighbors of the firm's table must never be read.
        buffer.putValue(2, key, value);
        buffer.putValue(1, new Key(TABLE_CODE + 1, number), value);
        switch (random.nextInt(5)) {
          case 0 -> {
            buffer.deleteValue(1, key);
            expectedValues.remove(number);
          }
          case 1 -> {
            if (buffer.isWriting()) {
              writes.remove().run();
            } else {
              buffer.startWrite();
            }
          }
          default -> {
            buffer.putValue(1, key, value);
            expectedValues.put(number, value);
          }
        }
        assertThat(buffer.findBytes(1, key)).isEqualTo(expectedValues.get(number));
        assertThat(buffer.listEntries(1, TABLE_CODE)).containsExactlyEntriesOf(expectedValues);
        assertThat(joinPages(buffer, 1 + count % 3)).containsExactlyEntriesOf(expectedValues);
      }
    }
  }

  @Test
  void aLargeValueIsReadBeforeDuringAndAfterItsWrite(@TempDir Path directory) throws IOException {
    var key = new Key(TABLE_CODE, 0L);
    try (var cache = new CacheDirectory(directory)) {
      var buffer = new WriteBuffer(cache.openTable(1, 0), writes::add);
      buffer.putValue(1, key, new WriteBuffer.LargeValue("text"));
      assertThat(buffer.findValue(1, key, String.class)).isEqualTo("text");
      buffer.startWrite();
      assertThat(buffer.findValue(1, key, String.class)).isEqualTo("text");
      writes.remove().run();
      buffer.waitForWrite();
      assertThat(buffer.findValue(1, key, String.class)).isEqualTo("text");
    }
  }

  private static Map<Long, byte[]> joinPages(WriteBuffer buffer, int maxCount) {
    var entries = new TreeMap<Long, byte[]>();
    Store.Page page = null;
    do {
      page = buffer.listPage(1, TABLE_CODE, page == null ? 0 : page.nextNumber(), maxCount);
      assertThat(page.entries().keySet()).noneMatch(entries::containsKey);
      entries.putAll(page.entries());
    } while (!page.isLast());
    return entries;
  }

  @Test
  void aFailedWriteIsThrownToTheSessionThread(@TempDir Path directory) throws IOException {
    WriteBuffer buffer;
    try (var cache = new CacheDirectory(directory)) {
      buffer = new WriteBuffer(cache.openTable(1, 0), writes::add);
      buffer.putValue(1, new Key(TABLE_CODE, 0L), new byte[1]);
      buffer.startWrite();
    }
    writes.remove().run();
    assertThatThrownBy(buffer::isWriting).hasCauseInstanceOf(IllegalStateException.class);
  }
}
