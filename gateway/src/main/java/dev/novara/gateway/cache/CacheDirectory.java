package dev.novara.gateway.cache;

import com.sleepycat.je.CacheMode;
import com.sleepycat.je.Cursor;
import com.sleepycat.je.CursorConfig;
import com.sleepycat.je.Database;
import com.sleepycat.je.DatabaseConfig;
import com.sleepycat.je.DatabaseEntry;
import com.sleepycat.je.DatabaseException;
import com.sleepycat.je.Durability;
import com.sleepycat.je.Environment;
import com.sleepycat.je.EnvironmentConfig;
import com.sleepycat.je.EnvironmentFailureException;
import com.sleepycat.je.Get;
import com.sleepycat.je.LockMode;
import com.sleepycat.je.OperationStatus;
import com.sleepycat.je.Transaction;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.runtime.PrivateDirectories;
import dev.novara.protocol.runtime.ProcessLock;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The Berkeley DB with a table for each lane. Only {@code flushWrites} waits for a flush. */
public final class CacheDirectory implements AutoCloseable {
  private static final long MEMORY_BYTES = 128L << 20;

  /** The log cleaner holds a record's lock while it reads the disk. */
  private static final long LOCK_TIMEOUT_MINUTES = 5;

  private final ProcessLock lock;
  private final CacheDamage damage;
  private final Environment environment;
  private final List<DatabaseTable> tables = new ArrayList<>();

  /** Moves a damaged cache to {@code directory}/damaged, so that it is rebuilt from the log. */
  public CacheDirectory(Path directory) throws IOException {
    PrivateDirectories.createConfidentialDirectory(directory);
    damage = new CacheDamage(directory);
    lock = ProcessLock.acquire(directory.resolve("lock"), directory.toString());
    try {
      environment = openEnvironment(directory, damage);
    } catch (DatabaseException | IOException exception) {
      lock.close();
      throw new NovaraException(
          "cannot open " + directory + ": " + exception.getMessage(), exception);
    }
  }

  /** A cache of another cluster has other tables. */
  public CacheTable openTable(long clusterId, int lane) {
    tables.add(new DatabaseTable("v1-%016x-lane%d".formatted(clusterId, lane)));
    return tables.getLast();
  }

  @Override
  public void close() {
    try (lock;
        environment) {
      tables.forEach(table -> table.database.close());
    }
  }

  private Database openDatabase(String name) {
    var config = new DatabaseConfig().setAllowCreate(true).setTransactional(true);
    return readDatabase(() -> environment.openDatabase(null, name, config));
  }

  private static Environment openEnvironment(Path directory, CacheDamage damage)
      throws IOException {
    var config = new EnvironmentConfig().setAllowCreate(true).setTransactional(true);
    config.setCacheSize(MEMORY_BYTES).setCacheMode(CacheMode.EVICT_LN);
    config.setDurability(Durability.COMMIT_NO_SYNC);
    config.setLockTimeout(LOCK_TIMEOUT_MINUTES, TimeUnit.MINUTES);
    // Each session thread has a writer, and one table of locks would serialize them.
    config.setConfigParam(EnvironmentConfig.LOCK_N_LOCK_TABLES, "61");
    config.setConfigParam(EnvironmentConfig.STATS_COLLECT, "false");
    config.setConfigParam(EnvironmentConfig.FREE_DISK, Long.toString(64L << 20));
    config.setConfigParam(EnvironmentConfig.LOG_FLUSH_NO_SYNC_INTERVAL, "100 ms");
    config.setConfigParam(EnvironmentConfig.LOG_FLUSH_SYNC_INTERVAL, "5 s");
    // Its detector needs an inotify instance, of which a user has few.
    config.setConfigParam(EnvironmentConfig.LOG_DETECT_FILE_DELETE, "false");
    damage.tryMoveFiles();
    try {
      return new Environment(directory.toFile(), config);
    } catch (EnvironmentFailureException exception) {
      damage.recordFailure(exception);
      if (!damage.tryMoveFiles()) {
        throw exception;
      }
      return new Environment(directory.toFile(), config);
    }
  }

  private <T> T readDatabase(Supplier<T> read) {
    try {
      return read.get();
    } catch (EnvironmentFailureException exception) {
      damage.recordFailure(exception);
      throw exception;
    }
  }

  private void updateDatabase(Runnable update) {
    var unused =
        readDatabase(
            () -> {
              update.run();
              return true;
            });
  }

  private final class DatabaseTable implements CacheTable {
    private final String name;
    private Database database;

    DatabaseTable(String name) {
      this.name = name;
      database = openDatabase(name);
    }

    @Override
    public byte @Nullable [] findValue(byte[] key) {
      var value = new DatabaseEntry();
      return readDatabase(
                  () ->
                      database.get(null, new DatabaseEntry(key), value, LockMode.READ_UNCOMMITTED))
              == OperationStatus.SUCCESS
          ? value.getData()
          : null;
    }

    @Override
    public void readEntries(
        byte[] prefix, byte[] firstKey, int maxCount, BiConsumer<byte[], byte[]> consumer) {
      int count = 0;
      var key = new DatabaseEntry(firstKey);
      var value = new DatabaseEntry();
      try (Cursor cursor = database.openCursor(null, CursorConfig.READ_UNCOMMITTED)) {
        for (Get move = Get.SEARCH_GTE;
            count++ < maxCount
                && moveCursor(cursor, key, value, move)
                && hasPrefix(key.getData(), prefix);
            move = Get.NEXT) {
          consumer.accept(key.getData(), value.getData());
        }
      }
    }

    @Override
    public void writeEntries(List<Map.Entry<byte[], byte[]>> entries) {
      updateDatabase(() -> commitEntries(entries));
    }

    private void commitEntries(List<Map.Entry<byte[], byte[]>> entries) {
      Transaction transaction = environment.beginTransaction(null, null);
      try (Cursor cursor =
          database.openCursor(transaction, new CursorConfig().setNonSticky(true))) {
        for (var entry : entries) {
          var key = new DatabaseEntry(entry.getKey());
          if (entry.getValue().length > 0) {
            cursor.put(key, new DatabaseEntry(entry.getValue()));
          } else if (cursor.get(key, null, Get.SEARCH, null) != null) {
            cursor.delete();
          }
        }
      }
      transaction.commit();
    }

    @Override
    public void deleteEntries(byte[] prefix) {
      readEntries(
          prefix, (key, _) -> updateDatabase(() -> database.delete(null, new DatabaseEntry(key))));
    }

    @Override
    public void flushWrites() {
      updateDatabase(() -> environment.flushLog(true));
    }

    @Override
    public void deleteAll() {
      database.close();
      updateDatabase(() -> environment.truncateDatabase(null, name, false));
      database = openDatabase(name);
    }

    private boolean moveCursor(Cursor cursor, DatabaseEntry key, DatabaseEntry value, Get move) {
      return readDatabase(() -> cursor.get(key, value, move, null) != null);
    }

    private static boolean hasPrefix(byte[] key, byte[] prefix) {
      int index = Arrays.mismatch(key, prefix);
      return index == -1 || index == prefix.length;
    }
  }
}
