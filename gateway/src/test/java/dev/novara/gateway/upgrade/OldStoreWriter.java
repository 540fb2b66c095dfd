package dev.novara.gateway.upgrade;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.sleepycat.bind.tuple.TupleOutput;
import com.sleepycat.je.Database;
import com.sleepycat.je.DatabaseConfig;
import com.sleepycat.je.DatabaseEntry;
import com.sleepycat.je.Environment;
import com.sleepycat.je.EnvironmentConfig;
import com.sleepycat.je.Transaction;
import dev.novara.client.ResumePoint;
import dev.novara.gateway.store.Json;
import dev.novara.gateway.store.Table;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Writes a store and its two marker files as release 0.5.0 did. */
final class OldStoreWriter implements AutoCloseable {
  private static final long STORE_ID = 123_456_789;

  final Environment environment;
  private final Database database;
  private final long clusterId;
  private final List<Path> markerFiles;
  private final Map<DatabaseEntry, DatabaseEntry> changes = new HashMap<>();
  private long commitCount;

  OldStoreWriter(Path storeDirectory, long clusterId, Path... markerFiles) throws IOException {
    this.clusterId = clusterId;
    this.markerFiles = List.of(markerFiles);
    var config = new EnvironmentConfig().setAllowCreate(true).setTransactional(true);
    config.setConfigParam(EnvironmentConfig.STATS_COLLECT, "false");
    config.setConfigParam(EnvironmentConfig.FREE_DISK, "0");
    environment = new Environment(Files.createDirectories(storeDirectory).toFile(), config);
    database =
        environment.openDatabase(
            null,
            OldStore.DATABASE_NAME,
            new DatabaseConfig().setAllowCreate(true).setTransactional(true));
  }

  /** {@code name} is a {@code Long} or a {@code String}. */
  void putValue(int tableCode, int owner, Object name, Object value) {
    TupleOutput key = OldStore.createPrefix(tableCode, owner);
    key = name instanceof String text ? key.writeString(text) : key.writeLong((Long) name);
    changes.put(new DatabaseEntry(key.toByteArray()), new DatabaseEntry(Json.encodeValue(value)));
  }

  /**
   * Makes the store hold the lane of {@code firm}, and know all its steps before {@code
   * resumeStep}.
   */
  void putFirm(int lane, int firm, long resumeStep, Map<String, Long> counters) {
    putValue(OldStore.RESUME_POINT, lane, 0L, ResumePoint.ofStep(resumeStep).encode());
    putValue(OldStore.FIRM, lane, (long) firm, firm);
    putValue(Table.COUNTER.getCode(), firm, 0L, new OldStore.FirmCounters(counters));
  }

  /**
   * Stores an accepted sell order for 10 at 100. A {@code timeInForce} of 0 is that of store
   * version 1.
   */
  void putOrder(int firm, long id, String clOrdId, char timeInForce) {
    putValue(
        Table.OPEN_ORDER.getCode(),
        firm,
        id,
        Map.of(
            "orderId",
            id,
            "bookOrderId",
            id,
            "clOrdId",
            clOrdId,
            "side",
            "2",
            "timeInForce",
            timeInForce,
            "price",
            100,
            "quantity",
            10,
            "isAccepted",
            true));
  }

  void commit() throws IOException {
    putValue(
        OldStore.IDENTITY,
        0,
        0L,
        new OldStore.Identity(OldStore.LAST_VERSION, clusterId, STORE_ID, ++commitCount, false));
    Transaction transaction = environment.beginTransaction(null, null);
    changes.forEach((key, value) -> database.put(transaction, key, value));
    changes.clear();
    transaction.commitSync();
    for (Path file : markerFiles) {
      Files.write(
          file,
          ByteBuffer.allocate(3 * Long.BYTES)
              .order(LITTLE_ENDIAN)
              .putLong(3)
              .putLong(STORE_ID)
              .putLong(commitCount)
              .array());
    }
  }

  @Override
  public void close() {
    database.close();
    environment.close();
  }
}
