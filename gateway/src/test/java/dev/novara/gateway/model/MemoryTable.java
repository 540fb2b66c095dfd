package dev.novara.gateway.model;

import dev.novara.gateway.cache.CacheTable;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/** A {@link CacheTable} in memory. */
public final class MemoryTable implements CacheTable {
  private final TreeMap<byte[], byte[]> entries = new TreeMap<>(Arrays::compareUnsigned);
  private MemoryTable flushedCopy;
  private int readCount;

  /** Returns the count of entries that ranges have read since the last call. */
  public int takeReadCount() {
    int count = readCount;
    readCount = 0;
    return count;
  }

  /** Returns what a power loss leaves at least. */
  public MemoryTable getFlushedCopy() {
    return flushedCopy == null ? new MemoryTable() : flushedCopy;
  }

  public MemoryTable createCopy() {
    var copy = new MemoryTable();
    copy.entries.putAll(entries);
    return copy;
  }

  public int getEntryCount() {
    return entries.size();
  }

  @Override
  public byte[] findValue(byte[] key) {
    return entries.get(key);
  }

  @Override
  public void readEntries(
      byte[] prefix, byte[] firstKey, int maxCount, BiConsumer<byte[], byte[]> consumer) {
    entries.tailMap(firstKey).entrySet().stream()
        .takeWhile(entry -> hasPrefix(entry.getKey(), prefix))
        .limit(maxCount)
        .forEach(
            entry -> {
              readCount++;
              consumer.accept(entry.getKey(), entry.getValue());
            });
  }

  @Override
  public void writeEntries(List<Map.Entry<byte[], byte[]>> changes) {
    changes.forEach(
        change ->
            entries.compute(
                change.getKey(),
                (_, _) -> change.getValue().length == 0 ? null : change.getValue()));
  }

  @Override
  public void deleteEntries(byte[] prefix) {
    entries.keySet().removeIf(key -> hasPrefix(key, prefix));
  }

  @Override
  public void flushWrites() {
    flushedCopy = createCopy();
  }

  private static boolean hasPrefix(byte[] key, byte[] prefix) {
    return key.length >= prefix.length
        && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length);
  }
}
