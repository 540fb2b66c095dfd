package dev.novara.book;

import static dev.novara.book.Layout.NULL;
import static dev.novara.protocol.OrderFlags.DAY;
import static dev.novara.protocol.OrderFlags.SELL;

import dev.novara.protocol.Limits;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.VenueSettings;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;

/**
 * The stored form of a book, big-endian. Equal logical states give equal bytes. It has no checksum,
 * because the file that holds it has one.
 *
 * <pre>
 * header     int magic "NVBK", int version, int lanes, int firms, int book capacity,
 *            long last step, int order count
 * controls   as {@link ControlsSnapshot} describes; absent in version 1
 * each order bids, then asks, in priority order:
 *            short firm, byte side | day flag, long id, int price, int quantity
 * each firm  by ascending number: long last id, the ids of its orders ascending, long 0
 * </pre>
 */
final class BookSnapshot {
  static final int VERSION = 4;

  static final int ENCODED_ORDER_BYTES = 19;

  private static final int MAGIC = 0x4E56424B;
  private static final int BUFFER_BYTES = 1 << 14;

  /** The buckets of this many orders are loaded in one round of cache misses. */
  private static final int BATCH_ORDERS = 64;

  private final long base;
  private final VenueSettings settings;
  private final VenueControls controls;
  private final OrderSearch search;
  private final OrderStore store;
  private final OrderLinker linker;
  private final PricePages pages;
  private final PassiveLimits limits;
  private final Prefetcher prefetcher;
  private final ByteBuffer encodedOrders = ByteBuffer.allocate(BATCH_ORDERS * ENCODED_ORDER_BYTES);
  private final long[] ids = new long[BATCH_ORDERS];

  BookSnapshot(
      long base,
      VenueSettings settings,
      VenueControls controls,
      OrderSearch search,
      OrderStore store,
      OrderLinker linker,
      PricePages pages,
      PassiveLimits limits) {
    this.base = base;
    this.settings = settings;
    this.controls = controls;
    this.search = search;
    this.store = store;
    this.linker = linker;
    this.pages = pages;
    this.limits = limits;
    prefetcher = new Prefetcher(base);
  }

  /** Writes what precedes the orders, and returns the firms for a {@link SnapshotEncoder}. */
  int[] writeHeader(long lastStep, OutputStream stream) throws IOException {
    var output = new DataOutputStream(new BufferedOutputStream(stream, BUFFER_BYTES));
    output.writeInt(MAGIC);
    output.writeInt(VERSION);
    output.writeInt(settings.laneCount());
    output.writeInt(settings.firmCount());
    output.writeInt(settings.bookCapacity());
    output.writeLong(lastStep);
    output.writeInt(store.getOrderCount());
    ControlsSnapshot.write(controls, output);
    output.flush();
    return listFirms(controls);
  }

  /** Loads the snapshot into the empty book, and returns its last step. */
  long read(InputStream stream) throws IOException {
    var input = new DataInputStream(new BufferedInputStream(stream, BUFFER_BYTES));
    try {
      int version = readFormat(input, settings);
      long lastStep = input.readLong();
      int orderCount = input.readInt();
      require(lastStep >= 0, "the last step is negative");
      require(orderCount >= 0 && orderCount <= settings.bookCapacity(), "invalid order count");
      if (version > 1) {
        ControlsSnapshot.read(controls, settings.laneCount(), version, input);
      }
      for (int index = 0; index < orderCount; index += BATCH_ORDERS) {
        readOrders(input, Math.min(BATCH_ORDERS, orderCount - index));
        pages.reshapePages();
      }
      long listedCount = 0;
      for (int firm : listFirms(controls)) {
        listedCount += readFirm(input, firm);
        if (version == 2 && FirmTable.getLastId(base, FirmTable.getRecord(firm)) == 0) {
          controls.assumeIdsWereReset(firm);
        }
      }
      require(listedCount == orderCount, "the firms' id lists omit an order");
      return lastStep;
    } catch (EOFException exception) {
      throw new NovaraException("invalid book snapshot: it is truncated", exception);
    }
  }

  private static int[] listFirms(VenueControls controls) {
    return IntStream.range(0, Limits.MAX_FIRMS).filter(controls::hasFirm).toArray();
  }

  static VenueSettings readSettings(InputStream stream) throws IOException {
    var input = new DataInputStream(stream);
    readVersion(input);
    return decodeSettings(input);
  }

  private static VenueSettings decodeSettings(DataInputStream input) throws IOException {
    return new VenueSettings(input.readInt(), input.readInt(), input.readInt());
  }

  private static int readVersion(DataInputStream input) throws IOException {
    require(input.readInt() == MAGIC, "wrong magic number");
    int version = input.readInt();
    if (version < 1 || version > VERSION) {
      throw new NovaraException(
          "book snapshot has version "
              + version
              + ", but this release reads up to version "
              + VERSION);
    }
    return version;
  }

  /** Returns the version. */
  private static int readFormat(DataInputStream input, VenueSettings settings) throws IOException {
    int version = readVersion(input);
    VenueSettings storedSettings = decodeSettings(input);
    if (!storedSettings.equals(settings)) {
      throw new NovaraException(
          "book snapshot has " + storedSettings + ", but the book has " + settings);
    }
    return version;
  }

  private void readOrders(DataInputStream input, int count) throws IOException {
    input.readFully(encodedOrders.clear().array(), 0, count * ENCODED_ORDER_BYTES);
    long prefetchBytes = 0;
    for (int offset = 0; offset < count * ENCODED_ORDER_BYTES; offset += ENCODED_ORDER_BYTES) {
      prefetchBytes =
          listBucket(
              encodedOrders.getChar(offset), encodedOrders.getLong(offset + 3), prefetchBytes);
    }
    prefetcher.runPrefetchPass(prefetchBytes);
    for (int index = 0; index < count; index++) {
      loadOrder(encodedOrders);
    }
  }

  private long listBucket(int firm, long id, long prefetchBytes) {
    long bucket = OrderTable.getHomeBucket(base, OrderTable.computeKey(base, firm, id));
    return OrderTable.listBucket(base, bucket, prefetchBytes);
  }

  private void loadOrder(ByteBuffer input) {
    int firm = input.getChar();
    int flags = Byte.toUnsignedInt(input.get());
    long id = input.getLong();
    int price = input.getInt();
    int quantity = input.getInt();
    require(
        controls.hasFirm(firm) && (flags & ~DAY) <= SELL && id > 0 && price > 0 && quantity > 0,
        "an order has a field out of range");
    long rank = PriceTrie.toRank(price, flags & SELL);
    require(
        !limits.mayCross(rank) || search.findBestOrder(~flags & SELL) == NULL,
        "a bid crosses an ask");
    long key = OrderTable.computeKey(base, firm, id);
    int owner = Orders.packOwner(firm, flags & SELL, flags & DAY);
    long order =
        OrderTable.addOrder(base, OrderTable.getHomeBucket(base, key), key, quantity, owner);
    store.addToCounts(order, 1);
    linker.queueOrder(order, rank, quantity);
    limits.extendBound(rank);
  }

  /**
   * Builds the firm's list, and returns its length. Of two orders with the same id only one can be
   * listed, so the caller's count detects duplicates.
   */
  private int readFirm(DataInputStream input, int firm) throws IOException {
    long lastId = input.readLong();
    require(lastId >= 0, "a firm's last id is negative");
    FirmTable.setLastId(base, FirmTable.getRecord(firm), lastId);
    int listedCount = 0;
    long previousId = 0;
    for (int count = BATCH_ORDERS; count == BATCH_ORDERS; listedCount += count) {
      long prefetchBytes = 0;
      for (count = 0; count < BATCH_ORDERS && (ids[count] = input.readLong()) != 0; count++) {
        prefetchBytes = listBucket(firm, ids[count], prefetchBytes);
      }
      prefetcher.runPrefetchPass(prefetchBytes);
      for (int index = 0; index < count; index++) {
        long id = ids[index];
        long order = OrderTable.findOrder(base, firm, OrderTable.computeKey(base, firm, id));
        require(order != NULL && id > previousId && id <= lastId, "a firm lists an invalid id");
        FirmTable.appendNode(base, Orders.getNode(base, order), FirmTable.getRecord(firm));
        previousId = id;
      }
    }
    return listedCount;
  }

  private static void require(boolean condition, String violation) {
    if (!condition) {
      throw new NovaraException("invalid book snapshot: " + violation);
    }
  }
}
