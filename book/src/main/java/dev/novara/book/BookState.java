package dev.novara.book;

import static dev.novara.book.BookMemory.COMMITTED_RANK_BOUNDS;
import static dev.novara.book.BookMemory.NULL;
import static dev.novara.book.BookMemory.ORDER_CAPACITY;
import static dev.novara.book.BookMemory.RANK_BOUNDS;
import static dev.novara.protocol.OrderFlags.BUY;
import static dev.novara.protocol.OrderFlags.SELL;
import static org.agrona.UnsafeApi.getInt;
import static org.agrona.UnsafeApi.getLong;
import static org.agrona.UnsafeApi.putInt;
import static org.agrona.UnsafeApi.putLong;

import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueSettings;

/**
 * The two sides of the book and the changes to them, each of which can be undone until the next
 * commit. It knows no order type. An instance owns the memory.
 *
 * <p>A <i>rank</i> is a bid's price or an ask's negated price, so that a higher rank is better on
 * both sides and no comparison branches on the side. Each side has an upper bound of its ranks. A
 * removal leaves the bound as it is, and only an order that seems to cross makes it exact. The two
 * bounds never cross.
 */
final class BookState implements AutoCloseable {
  private static final int NO_BID_RANK = 0;
  private static final int NO_ASK_RANK = Integer.MIN_VALUE;

  /** The regions of a book's memory. */
  static final class Regions {
    private final BookMemory.Layout layout = new BookMemory.Layout();
    private final LevelCache levelCache;
    private final OrderStore orders;
    private final PriceTrie trie;
    private final UndoLog undoLog;

    Regions(VenueSettings settings) {
      levelCache = new LevelCache(layout, settings.bookCapacity());
      orders = new OrderStore(layout, settings);
      trie = new PriceTrie(layout, settings.bookCapacity());
      undoLog = new UndoLog(layout, settings.bookCapacity());
    }

    int getSizeBytes() {
      return layout.getSizeBytes();
    }
  }

  private final int orderCapacity;
  private final long hashSeed;
  private final Regions regions;
  private final BookMemory memory;

  BookState(VenueSettings settings, long hashSeed) {
    this.hashSeed = hashSeed;
    orderCapacity = settings.bookCapacity();
    regions = new Regions(settings);
    memory = new BookMemory(regions.getSizeBytes());
    reset();
  }

  long getBaseAddress() {
    return memory.getBaseAddress();
  }

  /** Empties the book. It writes every page, so that later use causes no page fault. */
  void reset() {
    long base = getBaseAddress();
    memory.clear();
    regions.levelCache.initialize(base);
    regions.orders.initialize(base, hashSeed);
    regions.trie.initialize(base, hashSeed);
    regions.undoLog.initialize(base);
    UnlinkQueue.clear(base);
    putInt(base + ORDER_CAPACITY, orderCapacity);
    setRankBound(base, BUY, NO_BID_RANK);
    setRankBound(base, SELL, NO_ASK_RANK);
    commit(base);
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
  private static boolean mayCross(long base, int side, int price) {
    return getRank(side, price) + getRankBound(base, side ^ 1) >= 0;
  }

  /** Returns the best opposite level if an order at {@code price} crosses it, or else NULL. */
  static long findCrossedLevel(long base, int side, int price) {
    if (!mayCross(base, side, price)) {
      return NULL;
    }
    int makerSide = side ^ 1;
    long level = findBestLevel(base, makerSide);
    if (level == NULL) {
      setRankBound(base, makerSide, makerSide == BUY ? NO_BID_RANK : NO_ASK_RANK);
      return NULL;
    }
    setRankBound(base, makerSide, getRank(makerSide, PriceTrie.getPrice(base, level)));
    return mayCross(base, side, price) ? level : NULL;
  }

  /** Returns the best level of {@code side}, or NULL. */
  static long findBestLevel(long base, int side) {
    return findLevel(base, side, getRankBound(base, side));
  }

  /** Returns the next worse level after {@code level} on {@code side}, or NULL. */
  static long findNextLevel(long base, int side, long level) {
    return findLevel(base, side, getRank(side, PriceTrie.getPrice(base, level)) - 1);
  }

  /** Returns the order with the highest priority on {@code side}, or NULL. */
  static long findFirstOrder(long base, int side) {
    return getFirstOrder(base, findBestLevel(base, side));
  }

  /** Returns the order after {@code order} in the priority order of {@code side}, or NULL. */
  static long findNextOrder(long base, int side, long order) {
    long level = OrderStore.getLevel(base, order);
    long next = OrderStore.getNextInLevel(base, level, order);
    return next != level ? next : getFirstOrder(base, findNextLevel(base, side, level));
  }

  /** Returns the oldest order of a level with quantity, or NULL if {@code level} is NULL. */
  static long getFirstOrder(long base, long level) {
    return OrderStore.getNextInLevel(base, level, level);
  }

  /** Adds an order to a book that is not full and returns true, unless the order may cross. */
  static boolean tryAddOrder(long base, int firm, long id, int side, int price, int quantity) {
    if (mayCross(base, side, price)) {
      return false;
    }
    setRankBound(base, side, Math.max(getRankBound(base, side), getRank(side, price)));
    long level = PriceTrie.findOrCreateLevel(base, price);
    LevelCache.addLevel(base, side, price, level);
    PriceTrie.addQuantity(base, level, quantity);
    long bucket = OrderStore.getBucket(base, firm, id);
    long owner = StepBatch.packHeader(firm, 0, side);
    UndoLog.recordAdd(base, OrderStore.add(base, bucket, owner, id, level, quantity));
    return true;
  }

  /** Removes up to {@code quantity} from the order, and returns the quantity removed. */
  static int takeQuantity(long base, long order, int quantity) {
    int available = OrderStore.getQuantity(base, order);
    if (quantity >= available) {
      UndoLog.recordRemove(base, order);
      OrderStore.remove(base, order, OrderStore.findLinkOf(base, order));
      return available;
    }
    UndoLog.recordReduce(base, order, quantity);
    OrderStore.reduce(base, order, quantity);
    return quantity;
  }

  static void commit(long base) {
    UndoLog.clear(base);
    OrderStore.freeRemovedOrders(base);
    UnlinkQueue.commit(base);
    PriceTrie.releaseLevels(base);
    putLong(base + COMMITTED_RANK_BOUNDS, getLong(base + RANK_BOUNDS));
  }

  /** Reverts the first {@code stepCount} of the {@link StepRecords}, which are all that applied. */
  static void rollback(long base, int stepCount) {
    OrderStore.clearRemovedList(base);
    UnlinkQueue.rollback(base);
    for (int index = stepCount - 1; index >= 0; index--) {
      long record = StepRecords.getRecord(base, index);
      long operand = StepRecords.getUndoOperand(record);
      if (operand < 0) {
        UndoLog.undoChanges(base, -operand);
      } else if (operand != NULL) {
        OrderStore.undoAdd(base, operand);
      }
      int firm = StepBatch.unpackFirm(StepRecords.getHeader(record));
      OrderStore.setLastId(base, firm, StepRecords.getEarlierId(record));
    }
    putLong(base + RANK_BOUNDS, getLong(base + COMMITTED_RANK_BOUNDS));
    commit(base);
  }

  private static long findLevel(long base, int side, int maxRank) {
    if (maxRank == NO_BID_RANK || maxRank == NO_ASK_RANK) {
      return NULL;
    }
    return PriceTrie.findOccupiedLevel(base, Math.abs(maxRank), side == SELL);
  }

  private static int getRankBound(long base, long side) {
    return getInt(base + RANK_BOUNDS + side * Integer.BYTES);
  }

  private static void setRankBound(long base, long side, int rank) {
    putInt(base + RANK_BOUNDS + side * Integer.BYTES, rank);
  }
}
