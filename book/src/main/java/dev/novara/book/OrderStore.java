package dev.novara.book;

import static dev.novara.book.BookMemory.FIRST_ORDER;
import static dev.novara.book.BookMemory.FREE_ORDER;
import static dev.novara.book.BookMemory.LAST_ORDER;
import static dev.novara.book.BookMemory.NULL;
import static dev.novara.book.BookMemory.ORDER_COUNT;
import static dev.novara.book.BookMemory.getReference;
import static dev.novara.book.BookMemory.putReference;
import static dev.novara.book.PriceTree.NEXT;
import static dev.novara.book.PriceTree.ONE_ORDER;
import static dev.novara.book.PriceTree.PREVIOUS;
import static org.agrona.UnsafeApi.getInt;
import static org.agrona.UnsafeApi.getLong;
import static org.agrona.UnsafeApi.putInt;
import static org.agrona.UnsafeApi.putLong;

import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.StepBatch;

/**
 * The resting orders. An order is in its leaf's circular queue (by time), and from the next commit
 * on in the {@link OrderIndex}. Its offset is also its <i>handle</i>.
 *
 * <pre>
 *  0  previous order of the leaf    20  quantity
 *  4  next order of the leaf        24  chain: next order of the hash bucket or of the free list
 *  8  client order id               28  owner: bits 0-15 firm, bit 20 side, bit 22 day
 * 16  price
 * </pre>
 *
 * <p>A removed order stays linked as a <i>tombstone</i>, with the quantity 0, until the commit. A
 * free record has the quantity 0 too.
 */
final class OrderStore {
  /** An owner has the firm and the side in the bits where a step's header has them. */
  static final int FIRM_MASK = (int) StepBatch.packHeader(0xFFFF, 0, 0);

  static final int OWNER_MASK = (int) StepBatch.packHeader(0xFFFF, 0, OrderFlags.SELL);
  static final int CHAIN = 24;

  private static final int ID = 8;
  private static final int PRICE = 16;
  private static final int QUANTITY = 20;
  private static final int OWNER = 28;
  private static final int ORDER_BYTES = 32;

  private final int recordCount;
  private final int orderRegion;

  /** The orders must be the last region, so that an offset tells an order from a sentinel. */
  OrderStore(BookMemory.Layout layout, int recordCount) {
    this.recordCount = recordCount;
    orderRegion = layout.reserveRegion(recordCount, ORDER_BYTES);
  }

  /** The first record stays free, for the handles that are too low. */
  static int getRecordCount(int orderCapacity) {
    return 1 + orderCapacity + OrderBook.MAX_STEPS_PER_ROUND;
  }

  /** Builds an empty store in zeroed memory. */
  void initialize(long base) {
    long last = orderRegion + (recordCount - 1L) * ORDER_BYTES;
    putReference(base, FIRST_ORDER, orderRegion);
    putReference(base, LAST_ORDER, last);
    for (long order = last; order != orderRegion; order -= ORDER_BYTES) {
      freeRecord(base, order);
    }
  }

  static int getOrderCount(long base) {
    return getInt(base + ORDER_COUNT);
  }

  /** Returns a whole record for any {@code handle}, so that no client can forge an order. */
  static long resolveHandle(long base, int handle) {
    return Math.min(
        Math.max(handle & -ORDER_BYTES, getInt(base + FIRST_ORDER)), getInt(base + LAST_ORDER));
  }

  /** Returns the record that the next {@link #addOrder} will use. */
  static long getFreeOrder(long base) {
    return getReference(base, FREE_ORDER);
  }

  static boolean isOrder(long base, long order, int firm, long id) {
    return getId(base, order) == id && getFirm(base, order) == firm && isLive(base, order);
  }

  static long getId(long base, long order) {
    return getLong(base + order + ID);
  }

  static int getPrice(long base, long order) {
    return getInt(base + order + PRICE);
  }

  static int getQuantity(long base, long order) {
    return getInt(base + order + QUANTITY);
  }

  static boolean isLive(long base, long order) {
    return getQuantity(base, order) != 0;
  }

  static int getOwner(long base, long order) {
    return getInt(base + order + OWNER);
  }

  static int unpackSide(int owner) {
    return StepBatch.unpackFlags(owner) & OrderFlags.SELL;
  }

  static int getFirm(long base, long order) {
    return StepBatch.unpackFirm(getOwner(base, order));
  }

  static int getSide(long base, long order) {
    return unpackSide(getOwner(base, order));
  }

  /** Returns {@link OrderFlags#DAY} or 0. A replace copies it with the owner. */
  static int getDayFlag(long base, long order) {
    return StepBatch.unpackFlags(getOwner(base, order)) & OrderFlags.DAY;
  }

  static void invertDayFlag(long base, long order) {
    putInt(
        base + order + OWNER,
        getOwner(base, order) ^ (int) StepBatch.packHeader(0, 0, OrderFlags.DAY));
  }

  static long getNextInChain(long base, long order) {
    return getReference(base, order + CHAIN);
  }

  /** Returns the first live order at {@code price} in a queue from {@code start} on, or NULL. */
  static long findAtPrice(long base, long start, int price) {
    long firstOrder = getReference(base, FIRST_ORDER);
    for (long order = start; order >= firstOrder; order = getReference(base, order + NEXT)) {
      if (isLive(base, order) && getPrice(base, order) == price) {
        return order;
      }
    }
    return NULL;
  }

  /** Appends an order to the queue of its price, and returns it. */
  static long addOrder(long base, long firmRecord, int owner, long id, long priceQuantity) {
    long order = getFreeOrder(base);
    putReference(base, FREE_ORDER, getNextInChain(base, order));
    putLong(base + order + ID, id);
    putLong(base + order + PRICE, priceQuantity);
    putInt(base + order + OWNER, owner);
    addToOrderCounts(base, firmRecord, 1);
    RoundChanges.recordAddition(base, order);
    appendToList(
        base, order, PriceTree.addOrder(base, (int) priceQuantity, priceQuantity >>> Integer.SIZE));
    return order;
  }

  /** Removes a live order, and returns its quantity. */
  static int removeOrder(long base, long order) {
    return removeOrder(base, order, getFirmRecord(base, order));
  }

  static int removeOrder(long base, long order, long firmRecord) {
    int quantity = getQuantity(base, order);
    RoundChanges.recordRemoval(base, order, quantity);
    makeTombstone(base, order, firmRecord, quantity);
    return quantity;
  }

  /** Removes up to {@code quantity} from a live order, and returns the quantity removed. */
  static int takeQuantity(long base, long order, int quantity) {
    int available = getQuantity(base, order);
    if (quantity >= available) {
      return removeOrder(base, order);
    }
    RoundChanges.recordRemoval(base, order | RoundChanges.ORDER_STAYS, quantity);
    putInt(base + order + QUANTITY, available - quantity);
    PriceTree.addToTotals(base, getPrice(base, order), -quantity);
    return quantity;
  }

  static void restoreQuantity(long base, long order, int quantity) {
    int revivedCount = isLive(base, order) ? 0 : 1;
    addToOrderCounts(base, getFirmRecord(base, order), revivedCount);
    putInt(base + order + QUANTITY, getQuantity(base, order) + quantity);
    PriceTree.addToTotals(base, getPrice(base, order), revivedCount * ONE_ORDER + quantity);
  }

  static void makeTombstone(long base, long order) {
    makeTombstone(base, order, getFirmRecord(base, order), getQuantity(base, order));
  }

  /** The record that was freed last is reused first, while it is cached. */
  static void freeRecord(long base, long order) {
    putReference(base, order + CHAIN, getFreeOrder(base));
    putReference(base, FREE_ORDER, order);
  }

  /** {@code node} and {@code sentinel} start with the two links of a circular list. */
  static void appendToList(long base, long node, long sentinel) {
    long last = getReference(base, sentinel + PREVIOUS);
    putReference(base, node + PREVIOUS, last);
    putReference(base, node + NEXT, sentinel);
    putReference(base, last + NEXT, node);
    putReference(base, sentinel + PREVIOUS, node);
  }

  static void unlinkFromList(long base, long node) {
    long previous = getReference(base, node + PREVIOUS);
    long next = getReference(base, node + NEXT);
    putReference(base, previous + NEXT, next);
    putReference(base, next + PREVIOUS, previous);
  }

  private static void makeTombstone(long base, long order, long firmRecord, long quantity) {
    addToOrderCounts(base, firmRecord, -1);
    putInt(base + order + QUANTITY, 0);
    PriceTree.addToTotals(base, getPrice(base, order), -ONE_ORDER - quantity);
  }

  private static long getFirmRecord(long base, long order) {
    return FirmTable.getRecord(base, getOwner(base, order));
  }

  private static void addToOrderCounts(long base, long firmRecord, int delta) {
    putInt(base + ORDER_COUNT, getOrderCount(base) + delta);
    FirmTable.addToOrderCount(firmRecord, delta);
  }
}
