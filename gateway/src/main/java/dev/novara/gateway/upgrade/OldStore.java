package dev.novara.gateway.upgrade;

import com.sleepycat.bind.tuple.TupleInput;
import com.sleepycat.bind.tuple.TupleOutput;
import com.sleepycat.je.CacheMode;
import com.sleepycat.je.Cursor;
import com.sleepycat.je.CursorConfig;
import com.sleepycat.je.Database;
import com.sleepycat.je.DatabaseConfig;
import com.sleepycat.je.DatabaseEntry;
import com.sleepycat.je.DatabaseException;
import com.sleepycat.je.Environment;
import com.sleepycat.je.EnvironmentConfig;
import com.sleepycat.je.Get;
import dev.novara.client.ResumePoint;
import dev.novara.gateway.orders.Command;
import dev.novara.gateway.orders.LaneRequest;
import dev.novara.gateway.store.Json;
import dev.novara.gateway.store.Key;
import dev.novara.gateway.store.Table;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.runtime.ProcessLock;
import dev.novara.protocol.runtime.ResourceStack;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The Berkeley DB of a release from 0.2.0 to 0.5.0, in which it changes no value. A key is a
 * table's code, an int firm or lane, and a name. The values are JSON, as those of a {@code Commit}.
 */
public final class OldStore implements AutoCloseable {
  static final String DATABASE_NAME = "gateway";

  // The tables that a firm's Store lacks.
  static final int IDENTITY = 0;
  static final int RESUME_POINT = 1;
  static final int FIRM = 2;
  static final int LOG_MARKER = 12;
  static final int RELEASED_LANE = 15;

  /** Versions 3 to 6 only added fields, tables and values to version 1. There was no version 2. */
  static final int LAST_VERSION = 6;

  private static final long CACHE_BYTES = 64L << 20;

  /** {@code storeId} is 0 in version 1. */
  record Identity(
      int version, long clusterId, long storeId, long commitCount, boolean replacesLostStore) {}

  record FirmCounters(Map<String, Long> values) {}

  /**
   * A lane that the store has held.
   *
   * @param markerMillis the time of the lane's last marker in the log
   * @param isReleased whether the gateway has since run without the lane
   */
  record Lane(
      int index,
      ResumePoint resumePoint,
      List<Integer> firms,
      long markerMillis,
      boolean isReleased) {}

  private final ResourceStack resources = new ResourceStack();
  private final Path directory;
  private final Database database;
  private final Identity identity;
  private final boolean mayBeOldCopy;

  /**
   * @param diskMarkerFile survives a reboot, but may have been restored together with the store
   * @param memoryMarkerFile is in no backup, so it can also prove that the store is the latest copy
   * @throws NovaraException if the store is in use, damaged, of another cluster or an old copy
   */
  public OldStore(Path directory, long clusterId, Path diskMarkerFile, Path memoryMarkerFile) {
    this.directory = directory;
    try {
      resources.add(ProcessLock.acquire(directory.resolve("lock"), directory.toString()));
      LastLogFile.checkDamage(directory, clusterId, diskMarkerFile, memoryMarkerFile);
      database = openDatabase();
      identity =
          Objects.requireNonNullElse(
              findValue(IDENTITY, 0, Identity.class),
              new Identity(LAST_VERSION, clusterId, 0, 0, false));
      long memoryCount = CommitMarker.readCommitCount(memoryMarkerFile, identity.storeId);
      checkIdentity(
          clusterId,
          Math.max(memoryCount, CommitMarker.readCommitCount(diskMarkerFile, identity.storeId)));
      // A crash can have come between a commit and its marker.
      mayBeOldCopy = memoryCount == 0 || memoryCount < identity.commitCount - 1;
    } catch (DatabaseException | IOException exception) {
      resources.close();
      throw new NovaraException(
          "cannot open " + directory + ": " + exception.getMessage(), exception);
    } catch (RuntimeException exception) {
      resources.close();
      throw exception;
    }
  }

  Path getDirectory() {
    return directory;
  }

  /** Returns true if nothing proves that no later state of this store has existed. */
  boolean mayBeOldCopy() {
    return mayBeOldCopy;
  }

  /** Returns null if the store has never held the lane. */
  @Nullable Lane findLane(int lane) {
    byte[] point = findValue(RESUME_POINT, lane, byte[].class);
    if (point == null) {
      return null;
    }
    return new Lane(
        lane,
        ResumePoint.decode(point),
        streamTable(FIRM, lane)
            .map(entry -> Json.decodeValue(entry.getValue(), Integer.class))
            .toList(),
        Objects.requireNonNullElse(findValue(LOG_MARKER, lane, Long.class), 0L),
        findValue(RELEASED_LANE, lane, Boolean.class) != null);
  }

  /** Returns the firm's counters, and those that stand for the properties of the whole store. */
  Map<String, Long> readCounters(int firm) {
    FirmCounters stored = findValue(Table.COUNTER.getCode(), firm, FirmCounters.class);
    Map<String, Long> counters = new HashMap<>(stored == null ? Map.of() : stored.values);
    if (identity.replacesLostStore) {
      counters.putIfAbsent("has_forgotten_ids", 1L);
    }
    if (identity.version < 5
        && (counters.getOrDefault("cancel_on_disconnect", 0L) != 0 || hasDisconnectCancel(firm))) {
      counters.putIfAbsent("has_upgraded_session", 1L);
    }
    return counters;
  }

  /** Returns all values of the firm, which it reads as the result advances. */
  public Iterator<Map.Entry<Key, byte[]>> readValues(int firm) {
    Map<Key, byte[]> firstValues = new HashMap<>();
    readCounters(firm)
        .forEach(
            (name, value) ->
                firstValues.put(new Key(Table.COUNTER, name), Json.encodeValue(value)));
    // All firms shared that value.
    streamTable(Table.TICK_SIZE.getCode(), 0)
        .forEach(entry -> firstValues.put(entry.getKey(), entry.getValue()));
    List<Iterator<Map.Entry<Key, byte[]>>> tables = new ArrayList<>();
    tables.add(firstValues.entrySet().iterator());
    for (Table table : Table.values()) {
      if (table != Table.COUNTER && table != Table.TICK_SIZE) {
        tables.add(streamTable(table.getCode(), firm).iterator());
      }
    }
    // The iterator of a flatMap would buffer a whole table.
    return Stream.generate(() -> tables.stream().filter(Iterator::hasNext).findFirst())
        .takeWhile(Optional::isPresent)
        .map(table -> table.orElseThrow().next())
        .iterator();
  }

  @Override
  public void close() {
    resources.close();
  }

  static TupleOutput createPrefix(int tableCode, int owner) {
    return new TupleOutput().writeUnsignedByte(tableCode).writeInt(owner);
  }

  /** Only a writable environment discards a torn last commit. */
  private Database openDatabase() {
    var config = new EnvironmentConfig().setAllowCreate(true).setTransactional(true);
    config.setCacheSize(CACHE_BYTES).setCacheMode(CacheMode.EVICT_LN);
    config.setConfigParam(EnvironmentConfig.STATS_COLLECT, "false");
    config.setConfigParam(EnvironmentConfig.ENV_RUN_CLEANER, "false");
    config.setConfigParam(EnvironmentConfig.FREE_DISK, "0");
    Environment environment = resources.add(new Environment(directory.toFile(), config));
    return resources.add(
        environment.openDatabase(
            null, DATABASE_NAME, new DatabaseConfig().setAllowCreate(true).setTransactional(true)));
  }

  private void checkIdentity(long clusterId, long markedCount) {
    if (identity.version > LAST_VERSION || identity.clusterId != clusterId) {
      throw new NovaraException(
          "%s has format version %d and cluster id %016x, but expected up to %d and %016x"
              .formatted(directory, identity.version, identity.clusterId, LAST_VERSION, clusterId));
    }
    if (markedCount > identity.commitCount) {
      throw new NovaraException(
          "%s is an old copy, with %d of %d commits, and would repeat reports: put the latest one back, or move it away"
              .formatted(directory, identity.commitCount, markedCount));
    }
  }

  private boolean hasDisconnectCancel(int firm) {
    return streamTable(Table.PENDING_REQUEST.getCode(), firm)
        .map(entry -> Json.decodeValue(entry.getValue(), LaneRequest.class).command())
        .anyMatch(command -> command.kind() == Command.DISCONNECT_CANCEL.kind());
  }

  /** Returns the value of a table that has one for each owner, or null. */
  private <T> @Nullable T findValue(int tableCode, int owner, Class<T> type) {
    return streamTable(tableCode, owner)
        .findFirst()
        .map(entry -> Json.decodeValue(entry.getValue(), type))
        .orElse(null);
  }

  private Stream<Map.Entry<Key, byte[]>> streamTable(int tableCode, int owner) {
    byte[] prefix = createPrefix(tableCode, owner).toByteArray();
    return Stream.iterate(
            findEntry(prefix, prefix),
            Objects::nonNull,
            entry -> findEntry(prefix, Arrays.copyOf(entry.getKey(), entry.getKey().length + 1)))
        .map(
            entry ->
                Map.entry(decodeKey(tableCode, entry.getKey(), prefix.length), entry.getValue()));
  }

  /**
   * Returns the first entry from {@code minKey} on, or null unless its key starts with {@code
   * prefix}.
   */
  private Map.@Nullable Entry<byte[], byte[]> findEntry(byte[] prefix, byte[] minKey) {
    var key = new DatabaseEntry(minKey);
    var value = new DatabaseEntry();
    try (Cursor cursor = database.openCursor(null, CursorConfig.READ_UNCOMMITTED)) {
      return cursor.get(key, value, Get.SEARCH_GTE, null) != null
              && Arrays.mismatch(key.getData(), prefix) == prefix.length
          ? Map.entry(key.getData(), value.getData())
          : null;
    }
  }

  private static Key decodeKey(int tableCode, byte[] bytes, int nameOffset) {
    var input = new TupleInput(bytes, nameOffset, bytes.length - nameOffset);
    return new Key(
        tableCode,
        tableCode == Table.HISTORY.getCode() ? input.readString() : Long.valueOf(input.readLong()));
  }
}
