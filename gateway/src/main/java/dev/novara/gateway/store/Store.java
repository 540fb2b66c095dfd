package dev.novara.gateway.store;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.ObjectMapper;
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
import com.sleepycat.je.Transaction;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.runtime.ProcessLock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * All durable state of a gateway, as JSON values in one Berkeley DB. The changes between two calls
 * of {@link #commit} are one transaction. One thread uses it. See journal/fix-gateway.md.
 */
public final class Store implements AutoCloseable {
  /** The first byte of a key is the table's {@code code}, and the next four are a firm or lane. */
  public enum Table {
    IDENTITY(0),
    RESUME_POINT(1),
    FIRM(2),
    COUNTER(3),
    SENT_MESSAGE(4),
    UNSENT_MESSAGE(5),
    OPEN_ORDER(6),
    PENDING_REQUEST(7),
    HISTORY(8),
    HISTORY_RING(9),
    PROVISIONAL_NOTICE(10),
    TICK_SIZE(11),
    LOG_MARKER(12),
    /** It replaces {@link #SENT_MESSAGE}, whose ring is smaller, from version 5 on. */
    RETAINED_MESSAGE(13),
    FIRM_TICK_SIZES(14),
    /** The gateway has run without the lane, so another may have served its firms. */
    RELEASED_LANE(15),
    UNHELD_LANE(16),
    /** A resting order that this store did not enter. */
    FOREIGN_ORDER(17);

    private final int code;

    Table(int code) {
      this.code = code;
    }
  }

  /** Versions 3 to 6 only add fields, tables and values to version 1. There was no version 2. */
  private static final int FORMAT_VERSION = 6;

  /** About one request. Under such a load, waking the writer costs more than the overlap gains. */
  private static final int MAX_INLINE_CHANGE_COUNT = 16;

  /** The log cleaner holds a record's lock while it reads the disk. Latches have this timeout. */
  private static final long LOCK_TIMEOUT_MINUTES = 5;

  private static final byte[] DELETED = {};
  private static final long CACHE_BYTES = 128L << 20;
  private static final ObjectMapper MAPPER =
      new ObjectMapper()
          .setVisibility(PropertyAccessor.GETTER, Visibility.NONE)
          .setVisibility(PropertyAccessor.IS_GETTER, Visibility.NONE)
          .setVisibility(PropertyAccessor.FIELD, Visibility.ANY);

  private final ProcessLock lock;
  private final StoreDirectory files;
  private final Environment environment;
  private final Database database;
  private final CommitMarker diskMarker;
  private final List<CommitMarker> markers;
  private boolean isMemoryMarkerEnabled = true;
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("fix-store").factory());
  private final boolean mayBeOldCopy;
  private final boolean precedesVersion5;
  private Identity identity;
  private final Map<Integer, FirmCounters> countersByFirm = new HashMap<>();

  /** The changes since the last commit. An empty value is a deletion. */
  private Map<Key, Optional<Object>> changes = new HashMap<>();

  /** The changes that the writer may not have stored yet. Its locks cover exactly these keys. */
  private Map<Key, byte[]> lastCommitChanges = Map.of();

  private CompletableFuture<Void> lastCommit = CompletableFuture.completedFuture(null);

  /** {@code name} is a {@code Long} or a {@code String}. */
  private record Key(Table table, int owner, Object name) {}

  private record FirmCounters(Map<String, Long> values) {}

  /** {@code storeId} is random, and 0 in version 1. {@link LastLogFile} reads it and the count. */
  private record Identity(
      int version, long clusterId, long storeId, long commitCount, boolean replacesLostStore) {}

  /** A stored number. Those of one firm share a record. */
  public final class Counter {
    private final int firm;
    private final String name;
    private final FirmCounters counters;
    private long value;

    private Counter(int firm, String name, long initialValue) {
      this.firm = firm;
      this.name = name;
      counters = countersByFirm.computeIfAbsent(firm, Store.this::loadCounters);
      value = counters.values.computeIfAbsent(name, _ -> initialValue);
    }

    public long getValue() {
      return value;
    }

    public void setValue(long value) {
      this.value = value;
      counters.values.put(name, value);
      putValue(Table.COUNTER, firm, 0L, counters);
    }

    public long getAndIncrement() {
      setValue(value + 1);
      return value - 1;
    }
  }

  /**
   * Opens the store of the cluster {@code clusterId} in {@code directory}, which exists.
   *
   * @param diskMarkerFile survives a reboot, but may be restored together with the store
   * @param memoryMarkerFile is in no backup, so it can also prove that the store is the latest copy
   * @throws NovaraException if a marker file shows that the store is an old copy
   */
  public Store(Path directory, long clusterId, Path diskMarkerFile, Path memoryMarkerFile) {
    // Beside a running gateway, the check would take a commit that is being written for damage.
    lock = ProcessLock.acquire(directory.resolve("lock"), directory.toString());
    files = new StoreDirectory(directory);
    try {
      files.prepareRecovery();
      LastLogFile.checkDamage(directory, clusterId, diskMarkerFile, memoryMarkerFile);
      environment = new Environment(directory.toFile(), createEnvironmentConfig());
    } catch (NovaraException exception) {
      lock.close();
      throw exception;
    } catch (DatabaseException | IOException exception) {
      lock.close();
      throw new NovaraException(
          "cannot open " + directory + ": " + exception.getMessage(), exception);
    }
    database =
        environment.openDatabase(
            null, "gateway", new DatabaseConfig().setAllowCreate(true).setTransactional(true));
    var memoryMarker = new CommitMarker(memoryMarkerFile);
    diskMarker = new CommitMarker(diskMarkerFile);
    markers = List.of(memoryMarker, diskMarker);
    Identity stored =
        Objects.requireNonNullElse(
            findValue(Table.IDENTITY, 0, 0L, Identity.class),
            new Identity(
                FORMAT_VERSION, clusterId, 0, 0, markers.stream().anyMatch(CommitMarker::isUsed)));
    long storeId = stored.storeId == 0 ? new SecureRandom().nextLong() : stored.storeId;
    identity =
        new Identity(
            FORMAT_VERSION, clusterId, storeId, stored.commitCount, stored.replacesLostStore);
    if (stored.version > FORMAT_VERSION || stored.clusterId != clusterId) {
      close();
      throw new NovaraException(
          "%s has format version %d and cluster id %016x, but expected up to %d and %016x"
              .formatted(directory, stored.version, stored.clusterId, FORMAT_VERSION, clusterId));
    }
    precedesVersion5 = stored.version < 5;
    long memoryCount = memoryMarker.getCommitCount(storeId);
    long markedCount = Math.max(memoryCount, diskMarker.getCommitCount(storeId));
    if (markedCount > stored.commitCount) {
      close();
      throw new NovaraException(
          "%s is an old copy, with %d of %d commits, and would repeat reports: put the latest one back, or move it away"
              .formatted(directory, stored.commitCount, markedCount));
    }
    // A crash can come between a commit and its marker.
    mayBeOldCopy = memoryCount == 0 || memoryCount < stored.commitCount - 1;
  }

  static EnvironmentConfig createEnvironmentConfig() {
    var config = new EnvironmentConfig().setAllowCreate(true).setTransactional(true);
    config.setCacheSize(CACHE_BYTES).setCacheMode(CacheMode.EVICT_LN);
    config.setConfigParam(EnvironmentConfig.STATS_COLLECT, "false");
    config.setConfigParam(EnvironmentConfig.FREE_DISK, Long.toString(64L << 20));
    // The library's threads flush one descriptor, and Linux reports a failed write to only one.
    config.setConfigParam(EnvironmentConfig.LOG_USE_ODSYNC, "true");
    return config;
  }

  /** Returns true if nothing proved at the start that no later state of this store existed. */
  public boolean mayBeOldCopy() {
    return mayBeOldCopy;
  }

  /** Returns whether release 0.4.0 or an earlier one was the last to write the store. */
  public boolean precedesVersion5() {
    return precedesVersion5;
  }

  public boolean hasCommits() {
    return findValue(Table.IDENTITY, 0, 0L, Identity.class) != null;
  }

  /** Disable it while the store may be an old copy, which that marker would declare the latest. */
  public void setMemoryMarkerEnabled(boolean isEnabled) {
    isMemoryMarkerEnabled = isEnabled;
  }

  /** Returns true if the gateway had another store before this one. */
  public boolean replacesLostStore() {
    return identity.replacesLostStore;
  }

  /** A new counter keeps its {@code initialValue} once any counter of {@code firm} is stored. */
  public Counter loadCounter(int firm, String name, long initialValue) {
    return new Counter(firm, name, initialValue);
  }

  /** Returns the value of {@code key}, which is a {@code Long} or a {@code String}, or null. */
  public <T> @Nullable T findValue(Table table, int owner, Object key, Class<T> type) {
    var storeKey = new Key(table, owner, key);
    Optional<Object> change = changes.get(storeKey);
    if (change != null) {
      return change.map(type::cast).orElse(null);
    }
    byte[] bytes = lastCommitChanges.get(storeKey);
    if (bytes != null) {
      return bytes.length == 0 ? null : decodeValue(new DatabaseEntry(bytes), type);
    }
    var value = new DatabaseEntry();
    boolean isFound = database.get(null, encodeKey(storeKey), value, Get.SEARCH, null) != null;
    return isFound ? decodeValue(value, type) : null;
  }

  /** Returns the values of {@code owner}, which this process has not changed, by ascending key. */
  public <T> List<T> listValues(Table table, int owner, Class<T> type) {
    byte[] prefix = createPrefix(table, owner).toByteArray();
    var key = new DatabaseEntry(prefix);
    var value = new DatabaseEntry();
    List<T> values = new ArrayList<>();
    try (Cursor cursor = database.openCursor(null, CursorConfig.READ_UNCOMMITTED)) {
      for (Get move = Get.SEARCH_GTE;
          cursor.get(key, value, move, null) != null
              && Arrays.mismatch(key.getData(), prefix) == prefix.length;
          move = Get.NEXT) {
        values.add(decodeValue(value, type));
      }
    }
    return values;
  }

  /** Stores {@code value} as it is at the next commit. */
  public void putValue(Table table, int owner, Object key, Object value) {
    changes.put(new Key(table, owner, key), Optional.of(value));
  }

  public void deleteValue(Table table, int owner, Object key) {
    changes.put(new Key(table, owner, key), Optional.empty());
  }

  public boolean hasChanges() {
    return !changes.isEmpty();
  }

  /** Returns whether the last commit is still being written. Its failure is thrown here. */
  public boolean isCommitting() {
    if (!lastCommit.isDone()) {
      return true;
    }
    lastCommit.join();
    return false;
  }

  /**
   * Ends the transaction after the previous commit, and writes it, unless it is small, on another
   * thread.
   *
   * @param release runs on the writing thread once the changes are flushed to the disk
   * @return completes after {@code release}, or on a failure
   */
  public CompletableFuture<Void> commit(Runnable release) throws IOException {
    lastCommit.join();
    if (changes.isEmpty()) {
      release.run();
      return lastCommit;
    }
    var newIdentity =
        new Identity(
            FORMAT_VERSION,
            identity.clusterId,
            identity.storeId,
            identity.commitCount + 1,
            identity.replacesLostStore);
    identity = newIdentity;
    putValue(Table.IDENTITY, 0, 0L, identity);
    Map<Key, byte[]> encodedChanges = HashMap.newHashMap(changes.size());
    for (var change : changes.entrySet()) {
      Optional<Object> value = change.getValue();
      encodedChanges.put(
          change.getKey(), value.isPresent() ? MAPPER.writeValueAsBytes(value.get()) : DELETED);
    }
    changes = new HashMap<>();
    lastCommitChanges = encodedChanges;
    List<CommitMarker> enabledMarkers = isMemoryMarkerEnabled ? markers : List.of(diskMarker);
    lastCommit =
        CompletableFuture.runAsync(
            () -> {
              writeChanges(encodedChanges);
              enabledMarkers.forEach(
                  marker -> marker.setCommitCount(newIdentity.storeId, newIdentity.commitCount));
              release.run();
            },
            encodedChanges.size() <= MAX_INLINE_CHANGE_COUNT ? Runnable::run : writer);
    return lastCommit;
  }

  /** Waits for the last commit, and discards the changes since. */
  @Override
  public void close() {
    writer.close();
    markers.forEach(CommitMarker::close);
    database.close();
    environment.close();
    lock.close();
  }

  private void writeChanges(Map<Key, byte[]> encodedChanges) {
    Transaction transaction = environment.beginTransaction(null, null);
    transaction.setLockTimeout(LOCK_TIMEOUT_MINUTES, TimeUnit.MINUTES);
    encodedChanges.forEach(
        (key, value) -> {
          if (value.length == 0) {
            database.delete(transaction, encodeKey(key));
          } else {
            database.put(transaction, encodeKey(key), new DatabaseEntry(value));
          }
        });
    transaction.commitSync();
    files.flushNewEntries(environment);
  }

  private FirmCounters loadCounters(int firm) {
    FirmCounters counters = findValue(Table.COUNTER, firm, 0L, FirmCounters.class);
    return counters == null ? new FirmCounters(new HashMap<>()) : counters;
  }

  private static TupleOutput createPrefix(Table table, int owner) {
    return new TupleOutput().writeUnsignedByte(table.code).writeInt(owner);
  }

  private static DatabaseEntry encodeKey(Key key) {
    TupleOutput output = createPrefix(key.table, key.owner);
    return new DatabaseEntry(
        (key.name instanceof String text
                ? output.writeString(text)
                : output.writeLong((Long) key.name))
            .toByteArray());
  }

  private static <T> T decodeValue(DatabaseEntry value, Class<T> type) {
    try {
      return MAPPER.readValue(value.getData(), type);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
