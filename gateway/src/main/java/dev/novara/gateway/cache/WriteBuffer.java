package dev.novara.gateway.cache;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.novara.gateway.store.Json;
import dev.novara.gateway.store.Key;
import dev.novara.gateway.store.Store;
import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import org.agrona.collections.Hashing;
import org.jspecify.annotations.Nullable;

/**
 * The changes that a {@link CacheTable} does not have yet. Most requests and steps are deleted
 * again before they are written. A key on the disk is a 16-bit owner, a signed table code, and the
 * name.
 */
final class WriteBuffer {
  private static final byte[] DELETED = {};
  private static final int PREFIX_BYTES = Short.BYTES + 1;

  private record OwnedKey(int owner, Key key) implements Comparable<OwnedKey> {
    /** With the default, the consecutive numbers of different owners and tables collide. */
    @Override
    public int hashCode() {
      return Hashing.hash(owner << Byte.SIZE ^ key.tableCode()) ^ key.name().hashCode();
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof OwnedKey name && owner == name.owner && key.equals(name.key);
    }

    @Override
    public int compareTo(OwnedKey other) {
      return owner == other.owner ? key.compareTo(other.key) : Integer.compare(owner, other.owner);
    }
  }

  /**
   * A value that the writer's thread encodes, so that the heap has the bytes of only one at a time.
   * Its stored fields must not change.
   */
  record LargeValue(Object content) {}

  private final CacheTable table;
  private final Executor writer;

  /** A value other than a {@code byte[]} is encoded as JSON when it is written. */
  private Map<OwnedKey, Object> changes = new HashMap<>();

  /**
   * The changes of {@link #lastWrite}, until it has ended. Each is a {@code byte[]} or a {@link
   * LargeValue}.
   */
  private Map<OwnedKey, Object> writtenChanges = Map.of();

  private CompletableFuture<Void> lastWrite = CompletableFuture.completedFuture(null);

  WriteBuffer(CacheTable table, Executor writer) {
    this.table = table;
    this.writer = writer;
  }

  /** Returns whether the last write is still running. Its failure is thrown here. */
  boolean isWriting() {
    if (lastWrite.isDone()) {
      waitForWrite();
    }
    return !writtenChanges.isEmpty();
  }

  void waitForWrite() {
    lastWrite.join();
    writtenChanges = Map.of();
  }

  int getChangeCount() {
    return changes.size();
  }

  byte @Nullable [] findBytes(int owner, Key key) {
    var name = new OwnedKey(owner, key);
    byte[] bytes = (byte[]) changes.getOrDefault(name, writtenChanges.get(name));
    if (bytes == null) {
      return table.findValue(encodeKey(owner, key));
    }
    return bytes.length == 0 ? null : bytes;
  }

  <T> @Nullable T findValue(int owner, Key key, Class<T> type) {
    var name = new OwnedKey(owner, key);
    Object value = changes.getOrDefault(name, writtenChanges.get(name));
    if (value instanceof LargeValue large) {
      return type.cast(large.content);
    }
    if (type.isInstance(value)) {
      return type.cast(value);
    }
    byte[] bytes = findBytes(owner, key);
    return bytes == null ? null : Json.decodeValue(bytes, type);
  }

  SortedMap<Long, byte[]> listEntries(int owner, int tableCode) {
    return listPage(owner, tableCode, 0, Integer.MAX_VALUE).entries();
  }

  /** Reads at most {@code maxCount} entries from the table, and adds the changes in their range. */
  Store.Page listPage(int owner, int tableCode, long firstNumber, int maxCount) {
    SortedMap<Long, byte[]> entries = new TreeMap<>();
    table.readEntries(
        createKeyBuffer(owner, tableCode, 0).array(),
        encodeKey(owner, new Key(tableCode, firstNumber)),
        maxCount,
        (key, value) -> entries.put(ByteBuffer.wrap(key).getLong(PREFIX_BYTES), value));
    // The table orders the numbers as unsigned ones.
    long lastNumber =
        entries.size() < maxCount ? -1 : Collections.max(entries.keySet(), Long::compareUnsigned);
    BiConsumer<OwnedKey, Object> overwriter =
        (name, value) -> {
          if (name.owner == owner
              && name.key.tableCode() == tableCode
              && name.key.name() instanceof Long number
              && Long.compareUnsigned(number - firstNumber, lastNumber - firstNumber) <= 0) {
            entries.put(number, (byte[]) value);
          }
        };
    writtenChanges.forEach(overwriter);
    changes.forEach(overwriter);
    entries.values().removeIf(value -> value.length == 0);
    return new Store.Page(entries, lastNumber + 1);
  }

  /** An empty {@code byte[]} is a deletion. */
  void putValue(int owner, Key key, Object value) {
    changes.put(new OwnedKey(owner, key), value);
  }

  void deleteValue(int owner, Key key) {
    putValue(owner, key, DELETED);
  }

  /** Deletes a {@code key} that gets a value only once, so that the table often never has it. */
  void deleteUniqueValue(int owner, Key key) {
    changes.compute(
        new OwnedKey(owner, key),
        (_, value) -> value == null || isDeletion(value) ? DELETED : null);
  }

  /** It is not atomic with the other changes. The table with the lowest code goes first. */
  void deleteOwner(int owner) {
    waitForWrite();
    changes.keySet().removeIf(name -> name.owner == owner);
    table.deleteEntries(ByteBuffer.allocate(Short.BYTES).putShort((short) owner).array());
  }

  void deleteAll() {
    waitForWrite();
    changes.clear();
    table.deleteAll();
  }

  /** Waits for the last write, and starts the next. */
  void startWrite() {
    waitForWrite();
    Map<OwnedKey, Object> encodedChanges = changes;
    encodedChanges.replaceAll(
        (_, value) -> value instanceof LargeValue ? value : encodeValue(value));
    writtenChanges = encodedChanges;
    changes = HashMap.newHashMap(encodedChanges.size());
    lastWrite = CompletableFuture.runAsync(() -> writeChanges(encodedChanges), writer);
  }

  private static boolean isDeletion(Object value) {
    return value instanceof byte[] bytes && bytes.length == 0;
  }

  private static byte[] encodeValue(Object value) {
    return value instanceof byte[] bytes
        ? bytes
        : Json.encodeValue(value instanceof LargeValue large ? large.content : value);
  }

  private void writeChanges(Map<OwnedKey, Object> encodedChanges) {
    List<Map.Entry<byte[], Object>> entries =
        encodedChanges.entrySet().stream()
            .map(
                change ->
                    Map.entry(
                        encodeKey(change.getKey().owner, change.getKey().key), change.getValue()))
            .sorted(Map.Entry.comparingByKey(Arrays::compareUnsigned))
            .toList();
    table.writeEntries(
        new AbstractList<>() {
          @Override
          public Map.Entry<byte[], byte[]> get(int index) {
            Map.Entry<byte[], Object> entry = entries.get(index);
            return Map.entry(entry.getKey(), encodeValue(entry.getValue()));
          }

          @Override
          public int size() {
            return entries.size();
          }
        });
  }

  private static byte[] encodeKey(int owner, Key key) {
    if (key.name() instanceof String text) {
      byte[] name = text.getBytes(UTF_8);
      return createKeyBuffer(owner, key.tableCode(), name.length).put(name).array();
    }
    return createKeyBuffer(owner, key.tableCode(), Long.BYTES).putLong((Long) key.name()).array();
  }

  private static ByteBuffer createKeyBuffer(int owner, int tableCode, int nameBytes) {
    return ByteBuffer.allocate(PREFIX_BYTES + nameBytes)
        .putShort((short) owner)
        .put((byte) (tableCode - Byte.MIN_VALUE));
  }
}
