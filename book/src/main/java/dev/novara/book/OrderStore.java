package dev.novara.book;

import static dev.novara.book.BookMemory.FIRST_ORDER;
import static dev.novara.book.BookMemory.FREE_ORDER;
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

import dev.novara.protocol.Limits;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.StepBatch;

/**
 * The resting orders. An order is in its leaf's queue (by time), and from the next commit on in two
 * indexes: its firm's list (by id) and a hash chain (newest first). The queue and the list are
 * circular, with the leaf and the firm's record as their sentinels.
 *
 * <pre>
 *  0  previous order of the leaf       24  next order in the hash chain or in the free list
 *  4  next order of the leaf           28  owner: bits 0-15 firm, bit 20 side
 *  8  client order id                  32  previous order of the firm
 * 16  price                            36  next order of the firm
 * 20  quantity
 * </pre>
 *
 * <p>A removed order stays linked as a <i>tombstone</i>, with the quantity 0, until the commit.
 */
final class OrderStore {
  /** An owner has the firm and the side in the bits where a step's header has them. */
  static final int FIRM_MASK = (int) StepBatch.packHeader(0xFFFF, 0, 0);

  static final int OWNER_MASK = (int) StepBatch.packHeader(0xFFFF, 0, OrderFlags.SELL);

  private static final int ID = 8;
  private static final int PRICE = 16;
  private static final int QUANTITY = 20;
  private static final int CHAIN = 24;
  private static final int OWNER = 28;
  private static final int FIRM_PREVIOUS = 32;
  private static final int FIRM_NEXT = 36;
  private static final int ORDER_BYTES = 40;

  private final BucketTable buckets;
  private final int recordCount;
  private final int orderRegion;

  /** The orders must be the last region, so that an offset tells an order from a sentinel. */
  OrderStore(BookMemory.Layout layout, int orderCapacity) {
    recordCount = orderCapacity + OrderBook.MAX_STEPS_PER_ROUND;
    buckets = new BucketTable(layout, recordCount);
    orderRegion = layout.reserveRegion(recordCount, ORDER_BYTES);
  }

  /** Builds an empty store in zeroed memory. */
  void initialize(long base, long hashSeed) {
    buckets.initialize(base, hashSeed);
    putReference(base, FIRST_ORDER, orderRegion);
    putReference(base, FREE_ORDER, orderRegion);
    long last = orderRegion + (recordCount - 1L) * ORDER_BYTES;
    for (long order = orderRegion; order < last; order += ORDER_BYTES) {
      putReference(base, order + CHAIN, order + ORDER_BYTES);
    }
    for (int firm = 0; firm < Limits.MAX_FIRMS; firm++) {
      long sentinel = getFirmSentinel(firm);
      putReference(base, sentinel + FIRM_PREVIOUS, sentinel);
      putReference(base, sentinel + FIRM_NEXT, sentinel);
    }
  }

  static int getOrderCount(long base) {
    return getInt(base + ORDER_COUNT);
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

  static long getFirmSentinel(long firm) {
    return FirmTable.getLinks(firm) - FIRM_PREVIOUS;
  }

  /** Returns the firm's live order with the least id, or NULL. */
  static long findFirstOfFirm(long base, int firm) {
    RoundChanges.indexAdditions(base);
    return findNextOfFirm(base, getFirmSentinel(firm));
  }

  /** Returns the next live order of the same firm, or NULL. */
  static long findNextOfFirm(long base, long orderOrSentinel) {
    long firstOrder = getReference(base, FIRST_ORDER);
    long order = getReference(base, orderOrSentinel + FIRM_NEXT);
    while (order >= firstOrder && !isLive(base, order)) {
      order = getReference(base, order + FIRM_NEXT);
    }
    return order >= firstOrder ? order : NULL;
  }

  /** Returns the firm's live order with {@code id}, or NULL. */
  static long findOrder(long base, int firm, long id) {
    RoundChanges.indexAdditions(base);
    return findInChain(base, getReference(base, BucketTable.getBucket(base, firm, id)), firm, id);
  }

  /** Searches a hash chain from {@code start} on, as {@link #findOrder} does. */
  static long findInChain(long base, long start, int firm, long id) {
    long order = start;
    while ((getId(base, order) != id || getFirm(base, order) != firm || !isLive(base, order))
        && order != NULL) {
      order = getNextInChain(base, order);
    }
    return order;
  }

  /** Appends an order to the queue of its price. */
  static void addOrder(long base, int owner, long id, long priceQuantity) {
    long order = getReference(base, FREE_ORDER);
    putReference(base, FREE_ORDER, getNextInChain(base, order));
    putLong(base + order + ID, id);
    putLong(base + order + PRICE, priceQuantity);
    putInt(base + order + OWNER, owner);
    addToOrderCounts(base, owner, 1);
    RoundChanges.recordAddition(base, order);
    long leaf = PriceTree.addOrder(base, (int) priceQuantity, (int) (priceQuantity >>> 32));
    appendToQueue(base, order, leaf);
  }

  /** Removes a live order, and returns its quantity. */
  static int removeOrder(long base, long order) {
    int quantity = getQuantity(base, order);
    RoundChanges.recordRemoval(base, order, quantity);
    makeTombstone(base, order);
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
    addToOrderCounts(base, getOwner(base, order), revivedCount);
    putInt(base + order + QUANTITY, getQuantity(base, order) + quantity);
    PriceTree.addToTotals(base, getPrice(base, order), revivedCount * ONE_ORDER + quantity);
  }

  static void makeTombstone(long base, long order) {
    long quantity = getQuantity(base, order);
    int price = getPrice(base, order);
    addToOrderCounts(base, getOwner(base, order), -1);
    putInt(base + order + QUANTITY, 0);
    PriceTree.addToTotals(base, price, -ONE_ORDER - quantity);
  }

  static void addToIndexes(long base, long order) {
    int firm = getFirm(base, order);
    long bucket = BucketTable.getBucket(base, firm, getId(base, order));
    putReference(base, order + CHAIN, getReference(base, bucket));
    putReference(base, bucket, order);
    append(base, order, getFirmSentinel(firm), FIRM_PREVIOUS, FIRM_NEXT);
  }

  /** Frees an indexed tombstone. The record that was freed last is reused first. */
  static void freeTombstone(long base, long order) {
    long link = BucketTable.getBucket(base, getFirm(base, order), getId(base, order));
    while (getReference(base, link) != order) {
      link = getReference(base, link) + CHAIN;
    }
    putReference(base, link, getNextInChain(base, order));
    putReference(base, order + CHAIN, getReference(base, FREE_ORDER));
    putReference(base, FREE_ORDER, order);
    unlink(base, order, PREVIOUS, NEXT);
    unlink(base, order, FIRM_PREVIOUS, FIRM_NEXT);
  }

  static void appendToQueue(long base, long order, long leaf) {
    append(base, order, leaf, PREVIOUS, NEXT);
  }

  static void moveToEndOfFirm(long base, long order) {
    unlink(base, order, FIRM_PREVIOUS, FIRM_NEXT);
    append(base, order, getFirmSentinel(getFirm(base, order)), FIRM_PREVIOUS, FIRM_NEXT);
  }

  /** Loads the cache lines of the order, and returns a meaningless value. */
  static int touchOrder(long base, long order) {
    return getInt(base + order + PREVIOUS) + getInt(base + order + FIRM_NEXT);
  }

  private static void addToOrderCounts(long base, int owner, int delta) {
    putInt(base + ORDER_COUNT, getOrderCount(base) + delta);
    FirmTable.addToOrderCount(FirmTable.getRecord(base, owner), delta);
  }

  private static void append(
      long base, long order, long sentinel, int previousField, int nextField) {
    long last = getReference(base, sentinel + previousField);
    putReference(base, order + previousField, last);
    putReference(base, order + nextField, sentinel);
    putReference(base, last + nextField, order);
    putReference(base, sentinel + previousField, order);
  }

  private static void unlink(long base, long order, int previousField, int nextField) {
    long previous = getReference(base, order + previousField);
    long next = getReference(base, order + nextField);
    putReference(base, previous + nextField, next);
    putReference(base, next + previousField, previous);
  }
}
