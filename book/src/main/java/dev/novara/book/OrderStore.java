package dev.novara.book;

import static dev.novara.book.BookMemory.FREE_ORDER;
import static dev.novara.book.BookMemory.NULL;
import static dev.novara.book.BookMemory.ORDER_BUCKETS;
import static dev.novara.book.BookMemory.ORDER_COUNT;
import static dev.novara.book.BookMemory.REMOVED_HEAD;
import static dev.novara.book.BookMemory.REMOVED_TAIL;
import static dev.novara.book.BookMemory.getReference;
import static dev.novara.book.BookMemory.putReference;
import static dev.novara.book.PriceTrie.NEXT;
import static dev.novara.book.PriceTrie.PREVIOUS;
import static org.agrona.UnsafeApi.getInt;
import static org.agrona.UnsafeApi.getLong;
import static org.agrona.UnsafeApi.putInt;
import static org.agrona.UnsafeApi.putLong;

import dev.novara.protocol.Limits;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueSettings;

/**
 * The resting orders and each firm's last id. An order is in three structures: its level's queue
 * (by time), its firm's list (by id) and a hash chain (newest first). The queue and the list are
 * circular, with the level and the firm record as their sentinels.
 *
 * <pre>
 *  0  previous order of the level      24  next order in the hash chain or in a free list
 *  4  next order of the level          28  bits 0-15 firm, bit 20 side, bit 31 tombstone
 *  8  client order id                  32  previous order of the firm
 * 16  quantity                         36  next order of the firm
 * 20  level
 * </pre>
 *
 * <p>A removed order keeps its links, and its record is not reused before the next commit. Undoing
 * changes in reverse order therefore restores each order to its position.
 */
final class OrderStore {
  /** An owner has the firm and the side in the bits where a step's header has them. */
  static final long FIRM_MASK = StepBatch.packHeader(0xFFFF, 0, 0);

  static final long OWNER_MASK = StepBatch.packHeader(0xFFFF, 0, OrderFlags.SELL);

  private static final int ID = 8;
  private static final int QUANTITY = 16;
  private static final int LEVEL = 20;
  private static final int CHAIN = 24;
  private static final int OWNER = 28;
  private static final int FIRM_PREVIOUS = 32;
  private static final int FIRM_NEXT = 36;
  private static final int ORDER_BYTES = 40;

  /** A firm record holds only the last 16 bytes of an order record: its last id and two links. */
  private static final int FIRM_LAST_ID = 24;

  private static final int FIRM_BYTES = 16;
  private static final int TOMBSTONE = Integer.MIN_VALUE;

  static final int FIRM_REGION_BYTES = Limits.MAX_FIRMS * FIRM_BYTES;

  private final BucketTable buckets;
  private final int firmCount;
  private final int recordCount;
  private final int orderRegion;

  OrderStore(BookMemory.Layout layout, VenueSettings settings) {
    firmCount = settings.firmCount();
    recordCount = settings.bookCapacity() + OrderBook.MAX_STEPS_PER_ROUND;
    buckets = new BucketTable(layout, recordCount);
    orderRegion = layout.reserveRegion(recordCount, ORDER_BYTES);
  }

  /** Builds an empty store in zeroed memory. */
  void initialize(long base, long hashSeed) {
    buckets.initialize(base, ORDER_BUCKETS, hashSeed);
    clearRemovedList(base);
    putReference(base, FREE_ORDER, orderRegion);
    BookMemory.linkRecords(base, orderRegion, recordCount, ORDER_BYTES, CHAIN);
    for (int firm = 0; firm < Limits.MAX_FIRMS; firm++) {
      // No id exceeds this one, so PassiveSteps applies no step of a firm that does not exist.
      setLastId(base, firm, firm < firmCount ? 0 : Long.MAX_VALUE);
      long sentinel = getFirmSentinel(firm);
      putReference(base, sentinel + FIRM_PREVIOUS, sentinel);
      putReference(base, sentinel + FIRM_NEXT, sentinel);
    }
  }

  static int getOrderCount(long base) {
    return getInt(base + ORDER_COUNT);
  }

  static int getFirmOrderCount(long base, long firm) {
    return getInt(base + BookMemory.FIRM_ORDER_COUNTS + firm * Integer.BYTES);
  }

  static long getLastId(long base, long firm) {
    return getLong(base + getFirmSentinel(firm) + FIRM_LAST_ID);
  }

  static void setLastId(long base, long firm, long id) {
    putLong(base + getFirmSentinel(firm) + FIRM_LAST_ID, id);
  }

  static long getId(long base, long order) {
    return getLong(base + order + ID);
  }

  static int getQuantity(long base, long order) {
    return getInt(base + order + QUANTITY);
  }

  static long getLevel(long base, long order) {
    return getReference(base, order + LEVEL);
  }

  static int getPrice(long base, long order) {
    return PriceTrie.getPrice(base, getLevel(base, order));
  }

  static long getOwner(long base, long order) {
    return getInt(base + order + OWNER);
  }

  static int unpackSide(long owner) {
    return StepBatch.unpackFlags(owner) & OrderFlags.SELL;
  }

  static int getFirm(long base, long order) {
    return StepBatch.unpackFirm(getOwner(base, order));
  }

  static int getSide(long base, long order) {
    return unpackSide(getOwner(base, order));
  }

  /** Returns the successor in a level's queue, which starts and ends at the level itself. */
  static long getNextInLevel(long base, long level, long orderOrLevel) {
    return skipTombstones(base, level, orderOrLevel, NEXT);
  }

  static long getFirmSentinel(long firm) {
    return firm * FIRM_BYTES + (BookMemory.FIRM_RECORDS - FIRM_LAST_ID);
  }

  /** Returns the successor in a firm's list, which starts and ends at the firm's sentinel. */
  static long getNextOfFirm(long base, long sentinel, long orderOrSentinel) {
    return skipTombstones(base, sentinel, orderOrSentinel, FIRM_NEXT);
  }

  /** Returns the offset of the hash chain link that refers to the order, or else to NULL. */
  static long findLink(long base, long bucket, long firm, long id) {
    long link = bucket;
    long order = getReference(base, link);
    while ((getId(base, order) != id || getFirm(base, order) != firm) && order != NULL) {
      link = order + CHAIN;
      order = getReference(base, link);
    }
    return link;
  }

  static long findLinkOf(long base, long order) {
    return findLink(base, getBucketOf(base, order), getFirm(base, order), getId(base, order));
  }

  /** Returns the firm's order with {@code id}, or NULL. */
  static long findOrder(long base, int firm, long id) {
    return getReference(base, findLink(base, getBucket(base, firm, id), firm, id));
  }

  /** Returns the record that the next {@link #add} will use. */
  static long getFreeOrder(long base) {
    return getReference(base, FREE_ORDER);
  }

  /**
   * Appends an order to the queue of {@code level} and to its firm's list, and returns it. The
   * caller adds its quantity to the level.
   */
  static long add(long base, long bucket, long owner, long id, long level, int quantity) {
    long order = getFreeOrder(base);
    putReference(base, FREE_ORDER, getReference(base, order + CHAIN));
    putLong(base + order + ID, id);
    putInt(base + order + QUANTITY, quantity);
    putReference(base, order + LEVEL, level);
    putInt(base + order + OWNER, (int) owner);
    addToChain(base, order, bucket);
    append(base, order, getFirmSentinel(owner & FIRM_MASK), FIRM_PREVIOUS, FIRM_NEXT);
    append(base, order, level, PREVIOUS, NEXT);
    addToOrderCount(base, order, 1);
    return order;
  }

  /** Removes {@code order}, to which the hash chain link at {@code link} refers. */
  static void remove(long base, long order, long link) {
    removeFromIndexes(base, order, link);
    PriceTrie.subtractQuantity(base, getLevel(base, order), getQuantity(base, order));
    putReference(base, getReference(base, REMOVED_TAIL) + CHAIN, order);
    putReference(base, REMOVED_TAIL, order);
    unlink(base, order, PREVIOUS, NEXT);
    unlink(base, order, FIRM_PREVIOUS, FIRM_NEXT);
  }

  /**
   * Removes {@code order} as {@link #remove} does, but leaves it in its queue and its list. The
   * caller subtracts its quantity from the level.
   */
  static void makeTombstone(long base, long order, long link) {
    toggleTombstone(base, order);
    removeFromIndexes(base, order, link);
  }

  static void freeTombstone(long base, long order) {
    unlink(base, order, PREVIOUS, NEXT);
    unlink(base, order, FIRM_PREVIOUS, FIRM_NEXT);
    putReference(base, order + CHAIN, getFreeOrder(base));
    putReference(base, FREE_ORDER, order);
  }

  /** Subtracts {@code quantity}, which is less than the order's. */
  static void reduce(long base, long order, int quantity) {
    putInt(base + order + QUANTITY, getQuantity(base, order) - quantity);
    PriceTrie.subtractQuantity(base, getLevel(base, order), quantity);
  }

  static void moveToEndOfFirm(long base, long order) {
    unlink(base, order, FIRM_PREVIOUS, FIRM_NEXT);
    append(base, order, getFirmSentinel(getFirm(base, order)), FIRM_PREVIOUS, FIRM_NEXT);
  }

  /** Moves the records of the removed orders to the front of the free list. */
  static void freeRemovedOrders(long base) {
    putReference(base, getReference(base, REMOVED_TAIL) + CHAIN, getFreeOrder(base));
    putReference(base, FREE_ORDER, getReference(base, REMOVED_HEAD));
    clearRemovedList(base);
  }

  /** Must precede the undo calls of a rollback, because they overwrite this list's links. */
  static void clearRemovedList(long base) {
    // The tail of an empty list is a notional record whose link is the head field.
    putReference(base, REMOVED_TAIL, REMOVED_HEAD - CHAIN);
  }

  static void undoAdd(long base, long order) {
    // Restored tombstones of the other side can keep the level from becoming empty.
    LevelCache.removeLevel(base, getPrice(base, order));
    remove(base, order, findLinkOf(base, order));
  }

  static void undoRemove(long base, long order) {
    relink(base, order, PREVIOUS, NEXT);
    relink(base, order, FIRM_PREVIOUS, FIRM_NEXT);
    addToIndexes(base, order);
  }

  static void undoTombstone(long base, long order) {
    toggleTombstone(base, order);
    addToIndexes(base, order);
  }

  static void undoReduce(long base, long order, int quantity) {
    putInt(base + order + QUANTITY, getQuantity(base, order) + quantity);
    PriceTrie.addQuantity(base, getLevel(base, order), quantity);
  }

  /** Loads the cache lines of the order, and returns a meaningless value. */
  static int touchOrder(long base, long order) {
    return getInt(base + order + PREVIOUS) + getInt(base + order + FIRM_NEXT);
  }

  static long getBucket(long base, long firm, long id) {
    return BucketTable.getBucket(base, ORDER_BUCKETS, id, firm);
  }

  private static long getBucketOf(long base, long order) {
    return getBucket(base, getFirm(base, order), getId(base, order));
  }

  private static void addToIndexes(long base, long order) {
    addToChain(base, order, getBucketOf(base, order));
    addToOrderCount(base, order, 1);
    PriceTrie.addQuantity(base, getLevel(base, order), getQuantity(base, order));
  }

  /** Removes the order from its hash chain and the order count. */
  private static void removeFromIndexes(long base, long order, long link) {
    putReference(base, link, getReference(base, order + CHAIN));
    addToOrderCount(base, order, -1);
  }

  private static boolean isTombstone(long base, long order) {
    return (getInt(base + order + OWNER) & TOMBSTONE) != 0;
  }

  private static void toggleTombstone(long base, long order) {
    putInt(base + order + OWNER, getInt(base + order + OWNER) ^ TOMBSTONE);
  }

  private static long skipTombstones(long base, long sentinel, long start, int nextField) {
    long next = getReference(base, start + nextField);
    while (next != sentinel && isTombstone(base, next)) {
      next = getReference(base, next + nextField);
    }
    return next;
  }

  private static void addToOrderCount(long base, long order, int delta) {
    long firm = getFirm(base, order);
    putInt(
        base + BookMemory.FIRM_ORDER_COUNTS + firm * Integer.BYTES,
        getFirmOrderCount(base, firm) + delta);
    putInt(base + ORDER_COUNT, getOrderCount(base) + delta);
  }

  private static void addToChain(long base, long order, long bucket) {
    putReference(base, order + CHAIN, getReference(base, bucket));
    putReference(base, bucket, order);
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

  private static void relink(long base, long order, int previousField, int nextField) {
    putReference(base, getReference(base, order + previousField) + nextField, order);
    putReference(base, getReference(base, order + nextField) + previousField, order);
  }
}
