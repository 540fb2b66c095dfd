package dev.novara.gateway.cache;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.novara.gateway.store.Json;
import dev.novara.gateway.store.Key;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The changes of a {@link CacheTable} since its last write. Most requests and steps are deleted
 * again before that. A key on the disk is a 16-bit owner, a signed table code, and the name.
 */
final class WriteBuffer {
  private static final byte[] DELETED = {};
  private static final int PREFIX_BYTES = Short.BYTES + 1;

  private record OwnedKey(int owner, Key key) {}

  private final CacheTable table;

  /** A value other than a {@code byte[]} is encoded as JSON when it is written. */
  private final Map<OwnedKey, Object> changes = new HashMap<>();

  WriteBuffer(CacheTable table) {
    this.table = table;
  }

  int getChangeCount() {
    return changes.size();
  }

  byte @Nullable [] findBytes(int owner, Key key) {
    byte[] bytes = (byte[]) changes.get(new OwnedKey(owner, key));
    if (bytes == null) {
      return table.findValue(encodeKey(owner, key));
    }
    return bytes.length == 0 ? null : bytes;
  }

  <T> @Nullable T findValue(int owner, Key key, Class<T> type) {
    Object value = changes.get(new OwnedKey(owner, key));
    if (type.isInstance(value)) {
      return type.cast(value);
    }
    byte[] bytes = findBytes(owner, key);
    return bytes == null ? null : Json.decodeValue(bytes, type);
  }

  SortedMap<Long, byte[]> listEntries(int owner, int tableCode) {
    SortedMap<Long, byte[]> entries = new TreeMap<>();
    table.readEntries(
        createKeyBuffer(owner, tableCode, 0).array(),
        (key, value) -> entries.put(ByteBuffer.wrap(key).getLong(PREFIX_BYTES), value));
    changes.forEach(
        (name, value) -> {
          if (name.owner == owner && name.key.tableCode() == tableCode) {
            entries.put((Long) name.key.name(), (byte[]) value);
          }
        });
    entries.values().removeIf(value -> value.length == 0);
    return entries;
  }

  /** An empty {@code byte[]} is a deletion. */
  void putValue(int owner, Key key, Object value) {
    changes.put(new OwnedKey(owner, key), value);
  }

  void deleteValue(int owner, Key key) {
    putValue(owner, key, DELETED);
  }

  /** It is not atomic with the other changes. The table with the lowest code goes first. */
  void deleteOwner(int owner) {
    changes.keySet().removeIf(name -> name.owner == owner);
    table.deleteEntries(ByteBuffer.allocate(Short.BYTES).putShort((short) owner).array());
  }

  void deleteAll() {
    changes.clear();
    table.deleteEntries(new byte[0]);
  }

  void writeChanges() {
    List<Map.Entry<byte[], byte[]>> entries = new ArrayList<>(changes.size());
    changes.forEach(
        (name, value) ->
            entries.add(
                Map.entry(
                    encodeKey(name.owner, name.key),
                    value instanceof byte[] bytes ? bytes : Json.encodeValue(value))));
    table.writeEntries(entries);
    changes.clear();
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
