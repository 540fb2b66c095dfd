package dev.novara.gateway.cache;

import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A sorted map on the disk. After a crash it has a prefix of its writes, each whole or not at all.
 * One thread can read other keys during a write.
 */
public interface CacheTable {
  byte @Nullable [] findValue(byte[] key);

  /** Passes the entries whose keys start with {@code prefix} to {@code consumer}. */
  default void readEntries(byte[] prefix, BiConsumer<byte[], byte[]> consumer) {
    readEntries(prefix, prefix, Integer.MAX_VALUE, consumer);
  }

  /** As above, for at most {@code maxCount} entries from {@code firstKey} on, by ascending key. */
  void readEntries(
      byte[] prefix, byte[] firstKey, int maxCount, BiConsumer<byte[], byte[]> consumer);

  /** An empty value is a deletion. Reading an entry can encode it, so read each only once. */
  void writeEntries(List<Map.Entry<byte[], byte[]>> entries);

  /** Deletes the entries whose keys start with {@code prefix}, by ascending key. */
  void deleteEntries(byte[] prefix);

  /** Makes the writes so far survive a power loss. */
  void flushWrites();

  /** Deletes every entry. No other call may run meanwhile. */
  default void deleteAll() {
    deleteEntries(new byte[0]);
  }
}
