package dev.novara.book;

import static dev.novara.book.BookSnapshot.ENCODED_ORDER_BYTES;
import static dev.novara.book.BookSnapshot.require;
import static dev.novara.book.Layout.FIRM_LINKS;
import static dev.novara.book.Layout.NULL;
import static dev.novara.protocol.OrderFlags.DAY;
import static dev.novara.protocol.OrderFlags.SELL;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/**
 * Loads the orders and the firms' lists of a {@link BookSnapshot} into an empty book. Each group of
 * orders takes one round of cache misses for its buckets, and one for its nodes.
 */
final class OrderLoader {
  private static final int GROUP_ORDERS = 64;
  private static final int BUFFER_BYTES = 1 << 14;

  // The fields of an encoded order, after its firm.
  private static final int FLAGS_OFFSET = 2;
  private static final int ID_OFFSET = 3;
  private static final int PRICE_OFFSET = 11;
  private static final int QUANTITY_OFFSET = 15;

  private final long base;
  private final VenueControls controls;
  private final OrderSearch search;
  private final OrderStore store;
  private final PricePages pages;
  private final PassiveLimits limits;
  private final Prefetcher prefetcher;
  private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);

  // For each order of the group.
  private final long[] keys = new long[GROUP_ORDERS];
  private final long[] orders = new long[GROUP_ORDERS];

  OrderLoader(
      long base,
      VenueControls controls,
      OrderSearch search,
      OrderStore store,
      PricePages pages,
      PassiveLimits limits) {
    this.base = base;
    this.controls = controls;
    this.search = search;
    this.store = store;
    this.pages = pages;
    this.limits = limits;
    prefetcher = new Prefetcher(base);
  }

  /** Reads ahead, so only {@link #readFirm} may continue with {@code input}. */
  void readOrders(InputStream input, int orderCount) throws IOException {
    buffer.limit(0);
    for (int index = 0; index < orderCount; index += GROUP_ORDERS) {
      int count = Math.min(GROUP_ORDERS, orderCount - index);
      fillBuffer(input, count * ENCODED_ORDER_BYTES);
      int start = buffer.position();
      listBuckets(start, count);
      addOrders(start, count);
      queueOrders(start, count);
      buffer.position(start + count * ENCODED_ORDER_BYTES);
      pages.reshapePages();
    }
  }

  /**
   * Builds the firm's list, and returns its length. Of two orders with the same id only one can be
   * listed, so the caller's count detects duplicates.
   */
  int readFirm(InputStream input, int firm) throws IOException {
    long lastId = readLong(input);
    require(lastId >= 0, "a firm's last id is negative");
    FirmTable.setLastId(base, FirmTable.getRecord(firm), lastId);
    int listedCount = 0;
    long previousId = 0;
    for (int count = GROUP_ORDERS; count == GROUP_ORDERS; listedCount += count) {
      long id;
      for (count = 0; count < GROUP_ORDERS && (id = readLong(input)) != 0; count++) {
        require(id > previousId && id <= lastId, "a firm lists an invalid id");
        listBucket(count, firm, id);
        previousId = id;
      }
      listOrders(firm, count);
    }
    return listedCount;
  }

  private void listBuckets(int start, int count) {
    for (int index = 0; index < count; index++) {
      int offset = start + index * ENCODED_ORDER_BYTES;
      int firm = buffer.getChar(offset);
      long id = buffer.getLong(offset + ID_OFFSET);
      require(controls.hasFirm(firm) && id > 0, "an order has a field out of range");
      listBucket(index, firm, id);
    }
    prefetcher.loadLines();
  }

  private void listBucket(int index, int firm, long id) {
    long key = OrderTable.computeKey(base, firm, id);
    keys[index] = key;
    prefetcher.addLine(OrderTable.getHomeBucket(base, key));
  }

  private void addOrders(int start, int count) {
    long base = this.base;
    for (int index = 0; index < count; index++) {
      int offset = start + index * ENCODED_ORDER_BYTES;
      int flags = Byte.toUnsignedInt(buffer.get(offset + FLAGS_OFFSET));
      int quantity = buffer.getInt(offset + QUANTITY_OFFSET);
      require((flags & ~DAY) <= SELL && quantity > 0, "an order has a field out of range");
      int owner = Orders.packOwner(buffer.getChar(offset), flags & SELL, flags & DAY);
      long key = keys[index];
      long order =
          OrderTable.addOrder(base, OrderTable.getHomeBucket(base, key), key, quantity, owner);
      store.addToCounts(order, 1);
      orders[index] = order;
      Prefetcher.writeNode(base, order, prefetcher.reserveEntries(Long.BYTES));
    }
    prefetcher.loadLines();
  }

  private void queueOrders(int start, int count) {
    long base = this.base;
    for (int index = 0; index < count; index++) {
      int price = buffer.getInt(start + index * ENCODED_ORDER_BYTES + PRICE_OFFSET);
      require(price > 0, "an order has a field out of range");
      long order = orders[index];
      int side = Orders.getSide(base, order);
      long rank = PriceTrie.toRank(price, side);
      require(
          !limits.mayCross(rank) || search.findBestOrder(side ^ SELL) == NULL,
          "a bid crosses an ask");
      OrderLinker.queueNode(
          base, Orders.getNode(base, order), rank, Orders.getQuantity(base, order), false);
      limits.extendBound(rank);
    }
  }

  /** Appends the orders with the first {@code count} keys to the firm's list. */
  private void listOrders(int firm, int count) {
    long base = this.base;
    prefetcher.loadLines();
    for (int index = 0; index < count; index++) {
      long order = OrderTable.findOrder(base, firm, keys[index]);
      require(order != NULL, "a firm lists an invalid id");
      orders[index] = Orders.getNode(base, order);
      prefetcher.addLine(orders[index] + FIRM_LINKS);
    }
    prefetcher.loadLines();
    for (int index = 0; index < count; index++) {
      FirmTable.appendNode(base, orders[index], FirmTable.getRecord(firm));
    }
  }

  private long readLong(InputStream input) throws IOException {
    if (buffer.remaining() < Long.BYTES) {
      fillBuffer(input, Long.BYTES);
    }
    return buffer.getLong();
  }

  private void fillBuffer(InputStream input, int minBytes) throws IOException {
    while (buffer.remaining() < minBytes) {
      int start = buffer.compact().position();
      int count = input.read(buffer.array(), start, BUFFER_BYTES - start);
      if (count < 0) {
        throw new EOFException();
      }
      buffer.position(start + count).flip();
    }
  }
}
