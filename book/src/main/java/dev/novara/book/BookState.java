package dev.novara.book;

import static dev.novara.book.BookMemory.BEST_ORDERS;
import static dev.novara.book.BookMemory.COMMITTED_RANK_BOUNDS;
import static dev.novara.book.BookMemory.NULL;
import static dev.novara.book.BookMemory.ORDER_CAPACITY;
import static dev.novara.book.BookMemory.RANK_BOUNDS;
import static dev.novara.book.BookMemory.getReference;
import static dev.novara.book.BookMemory.putReference;
import static dev.novara.protocol.OrderFlags.BUY;
import static dev.novara.protocol.OrderFlags.SELL;
import static org.agrona.UnsafeApi.getInt;
import static org.agrona.UnsafeApi.getLong;
import static org.agrona.UnsafeApi.putInt;
import static org.agrona.UnsafeApi.putLong;

import dev.novara.protocol.StepBatch;

/**
 * The two sides of the book, whose changes can be undone until the next commit. It knows no order
 * type. An instance owns the memory.
 *
 * <p>A <i>rank</i> is a bid's price or an ask's negated price, so that a higher rank is better on
 * both sides and no comparison branches on the side. Each side has an upper bound of its ranks. A
 * removal leaves the bound as it is, and a search for the best order makes it exact. The two bounds
 * never cross.
 */
final class BookState implements AutoCloseable {
  private static final int NO_BID_RANK = 0;
  private static final int NO_ASK_RANK = Integer.MIN_VALUE;

  /** The cached pages are evicted in turn, so that the cache follows the prices. */
  private static final int COMMITS_PER_EVICTION = 256;

  /** The regions of a book's memory. */
  static final class Regions {
    private final BookMemory.Layout layout;
    private final PricePages pages;

    private final OrderIndex index;
    private final OrderStore orders;

    Regions(int orderCapacity) {
      layout = new BookMemory.Layout(RoundChanges.getMaxRemovalCount(orderCapacity));
      pages = new PricePages(layout, orderCapacity);

      int recordCount = OrderStore.getRecordCount(orderCapacity);
      index = new OrderIndex(layout, recordCount);
      orders = new OrderStore(layout, recordCount);
    }

    int getSizeBytes() {
      return layout.getSizeBytes();
    }
  }

  private final int orderCapacity;
  private final long hashSeed;
  private final Regions regions;
  private final PricePages pages;
  private final BookMemory memory;
  private final long base;
  private long commitCount;

  /** The content is undefined until {@link #reset}. */
  BookState(int orderCapacity, long hashSeed) {
    this.orderCapacity = orderCapacity;
    this.hashSeed = hashSeed;
    regions = new Regions(orderCapacity);
    pages = regions.pages;
    memory = new BookMemory(regions.getSizeBytes());
    base = memory.getBaseAddress();
  }

  long getBaseAddress() {
    return base;
  }

  int getPageCount() {
    return pages.getUsedCount();
  }

  /** Empties the book. It writes every page, so that later use causes no page fault. */
  void reset() {
    memory.clear();
    regions.orders.initialize(base);

    regions.index.initialize(base, hashSeed);
    pages.initialize(base);
    RoundChanges.clear(base);
    putInt(base + ORDER_CAPACITY, orderCapacity);
    setRankBound(base, BUY, NO_BID_RANK);
    setRankBound(base, SELL, NO_ASK_RANK);
    commit();
  }

  void commit() {
    RoundChanges.commit(base, pages);
    if (++commitCount % COMMITS_PER_EVICTION == 0) {
      PageCache.evictPages(base, 1L << (commitCount / COMMITS_PER_EVICTION));
    }
    putLong(base + COMMITTED_RANK_BOUNDS, getLong(base + RANK_BOUNDS));
    putLong(base + BEST_ORDERS, NULL);
  }

  /** Reverts the first {@code stepCount} of the {@link StepRecords}, which are all that applied. */
  void rollback(int stepCount) {
    RoundChanges.rollback(base);
    for (int index = stepCount - 1; index >= 0; index--) {
      long record = StepRecords.getRecord(base, index);
      FirmTable.setLastId(
          FirmTable.getRecord(base, StepRecords.getHeader(record)),
          StepRecords.getEarlierId(record));
    }
    putLong(base + RANK_BOUNDS, getLong(base + COMMITTED_RANK_BOUNDS));
    putLong(base + BEST_ORDERS, NULL);
  }

  @Override
  public void close() {
    memory.close();
  }

  static int getRank(int side, int price) {
    return (price ^ -side) + side;
  }

  static int getFreeOrderCount(long base) {
    return getInt(base + ORDER_CAPACITY) - OrderStore.getOrderCount(base);
  }

  /** Returns false if an order on {@code side} at {@code price} certainly does not cross. */
  static boolean mayCross(long base, int side, int price) {
    return getRank(side, price) + getRankBound(base, side ^ SELL) >= 0;
  }

  /** Returns the best opposite order if an order at {@code price} crosses it, or else NULL. */
  static long findCrossedOrder(long base, int side, int price) {
    if (!mayCross(base, side, price)) {
      return NULL;
    }
    long maker = findBestOrder(base, side ^ SELL);
    return mayCross(base, side, price) ? maker : NULL;
  }

  /** Returns the order with the highest priority on {@code side}, or NULL. */
  static long findBestOrder(long base, int side) {
    int rank = getRankBound(base, side);
    if (rank == NO_BID_RANK || rank == NO_ASK_RANK) {
      return NULL;
    }
    // Continuing from the round's last result skips each tombstone of a queue only once.
    long field = BEST_ORDERS + (long) side * Integer.BYTES;
    long order = getReference(base, field);
    int price = Math.abs(rank);
    order =
        OrderStore.getPrice(base, order) == price
            ? findOrderFrom(base, side, order, price)
            : PriceTree.findOrder(base, price, side == SELL);
    putReference(base, field, order);
    int emptyRank = side == BUY ? NO_BID_RANK : NO_ASK_RANK;
    setRankBound(
        base, side, order == NULL ? emptyRank : getRank(side, OrderStore.getPrice(base, order)));
    return order;
  }

  /** Returns the order after {@code order} in the priority order of {@code side}, or NULL. */
  static long findNextOrder(long base, int side, long order) {
    return findOrderFrom(
        base, side, PriceTree.getFirst(base, order), OrderStore.getPrice(base, order));
  }

  /** Returns the first order of {@code side} at a worse price than {@code price}, or NULL. */
  static long findOrderBehind(long base, int side, int price) {
    return PriceTree.findOrder(base, price + (side == SELL ? 1L : -1L), side == SELL);
  }

  /** Makes the side's bound cover {@code price} and returns true, unless the price may cross. */
  static boolean tryExtendBound(long base, int side, int price) {
    int rank = getRank(side, price);
    if (rank > getRankBound(base, side)) {
      if (mayCross(base, side, price)) {
        return false;
      }
      setRankBound(base, side, rank);
    }
    return true;
  }

  /**
   * Adds an order to a book that is not full and returns true, unless the order may cross.
   *
   * @param flags the side and the day flag
   */
  static boolean tryAddOrder(long base, int firm, long id, int flags, int price, int quantity) {
    if (!tryExtendBound(base, flags & SELL, price)) {
      return false;
    }
    int owner = (int) StepBatch.packHeader(firm, 0, flags);
    OrderStore.addOrder(
        base,
        FirmTable.getRecord(base, firm),
        owner,
        id,
        StepBatch.packPriceQuantity(price, quantity));
    return true;
  }

  private static long findOrderFrom(long base, int side, long start, int price) {
    long order = OrderStore.findAtPrice(base, start, price);
    return order != NULL ? order : findOrderBehind(base, side, price);
  }

  private static int getRankBound(long base, long side) {
    return getInt(base + RANK_BOUNDS + side * Integer.BYTES);
  }

  private static void setRankBound(long base, long side, int rank) {
    putInt(base + RANK_BOUNDS + side * Integer.BYTES, rank);
  }
}
