package dev.novara.book;

import static dev.novara.book.BookMemory.FIRST_LINK;
import static dev.novara.book.BookMemory.FIRST_ORDER;
import static dev.novara.book.BookMemory.INSERTIONS;
import static dev.novara.book.BookMemory.INSERTION_END;
import static dev.novara.book.BookMemory.NULL;
import static dev.novara.book.BookMemory.RETIREMENTS;
import static dev.novara.book.BookMemory.RETIREMENT_END;
import static dev.novara.book.BookMemory.SINK;
import static dev.novara.book.BookMemory.getReference;
import static dev.novara.book.BookMemory.putReference;
import static dev.novara.book.OrderStore.CHAIN;
import static dev.novara.book.PriceTree.NEXT;
import static dev.novara.book.PriceTree.PREVIOUS;
import static org.agrona.UnsafeApi.getLong;
import static org.agrona.UnsafeApi.putLong;

import dev.novara.protocol.Limits;

/**
 * Finds orders by id and by firm, when no handle names them. An order that has left {@link
 * RecentOrders} is in a hash chain (newest first) and in its firm's circular list (by id). The
 * list's links are in an array parallel to the orders.
 *
 * <p>Both structures are rarely cached, so insertions and removals wait in lists until the next
 * commit, which loads all their lines together. A retired order is a tombstone until then.
 */
final class OrderIndex {
  /** Retired orders take this many records beyond the book's capacity. */
  static final int RETIREMENT_BATCH = 64;

  /** An insertion is an id, an order and a firm, so that its bucket is known without a miss. */
  private static final int INSERTION_BYTES = 16;

  private static final int INSERTION_ORDER = 8;
  private static final int INSERTION_FIRM = 12;

  static final int INSERTION_LIST_BYTES = 64 * INSERTION_BYTES;

  private static final int LINK_BYTES = 8;
  private static final int LINK_SHIFT = 2;

  private final BucketTable buckets;
  private final int linkRegion;

  OrderIndex(BookMemory.Layout layout, int recordCount) {
    buckets = new BucketTable(layout, recordCount);
    linkRegion = layout.reserveRegion(recordCount, LINK_BYTES);
  }

  /** Builds an empty index in zeroed memory. */
  void initialize(long base, long hashSeed) {
    buckets.initialize(base, hashSeed);
    putReference(base, FIRST_LINK, linkRegion);
    putReference(base, INSERTION_END, INSERTIONS);
    putReference(base, RETIREMENT_END, RETIREMENTS);
    for (int firm = 0; firm < Limits.MAX_FIRMS; firm++) {
      long sentinel = FirmTable.getLinks(firm);
      putReference(base, sentinel + PREVIOUS, sentinel);
      putReference(base, sentinel + NEXT, sentinel);
    }
  }

  /** Returns the firm's live order with {@code id}, or NULL. */
  static long findOrder(long base, int firm, long id) {
    RoundChanges.registerAdditions(base);
    if (RecentOrders.mayHoldId(base, firm, id)) {
      return RecentOrders.findOrder(base, firm, id);
    }
    insertQueued(base);
    long order = getReference(base, BucketTable.getBucket(base, firm, id));
    while (order != NULL && !OrderStore.isOrder(base, order, firm, id)) {
      order = OrderStore.getNextInChain(base, order);
    }
    return order;
  }

  /** Indexes all orders of the firm, so that its list is complete. */
  static void completeFirm(long base, int firm) {
    RoundChanges.registerAdditions(base);
    RecentOrders.releaseAll(base, firm);
  }

  /** Returns the firm's live order with the least id, or NULL. */
  static long findFirstOfFirm(long base, int firm) {
    completeFirm(base, firm);
    return findLiveOrder(base, FirmTable.getLinks(firm));
  }

  /** Returns the next live order of the same firm, whose list must be complete, or NULL. */
  static long findNextOfFirm(long base, long order) {
    return findLiveOrder(base, getLinks(base, order));
  }

  /** Queues an order, or nothing if it is NULL. A firm's orders must come by ascending id. */
  static void queueInsertion(long base, long order, int firm, long id) {
    long end = getReference(base, INSERTION_END);
    putLong(base + end, id);
    putReference(base, end + INSERTION_ORDER, order);
    putReference(base, end + INSERTION_FIRM, firm);
    // A branch for NULL would be mispredicted.
    end += (-order >> 63) & INSERTION_BYTES;
    putReference(base, INSERTION_END, end);
    if (end == INSERTIONS + INSERTION_LIST_BYTES) {
      insertQueued(base);
    }
  }

  /** Loads the cache lines of the queued insertions and removals. See {@link Prefetcher}. */
  static void loadQueued(long base) {
    long sum = 0;
    for (long item = INSERTIONS, end = getReference(base, INSERTION_END);
        item != end;
        item += INSERTION_BYTES) {
      long order = getReference(base, item + INSERTION_ORDER);
      sum += getReference(base, getInsertionBucket(base, item));
      sum += OrderStore.getOwner(base, order) + getReference(base, getLinks(base, order));
    }
    for (long item = RETIREMENTS, end = getReference(base, RETIREMENT_END);
        item != end;
        item += Integer.BYTES) {
      long order = getReference(base, item);
      sum += getReference(base, getBucket(base, order)) + getReference(base, getLinks(base, order));
    }
    putReference(base, SINK, getReference(base, SINK) + sum);
  }

  static void insertQueued(long base) {
    if (getReference(base, INSERTION_END) != INSERTIONS) {
      loadQueued(base);
      applyQueued(base);
    }
  }

  /** Makes the queued insertions, and frees the retired orders. */
  static void applyQueued(long base) {
    for (long item = INSERTIONS, end = getReference(base, INSERTION_END);
        item != end;
        item += INSERTION_BYTES) {
      long order = getReference(base, item + INSERTION_ORDER);
      long bucket = getInsertionBucket(base, item);
      putReference(base, order + CHAIN, getReference(base, bucket));
      putReference(base, bucket, order);
      appendToFirm(base, order);
    }
    putReference(base, INSERTION_END, INSERTIONS);
    for (long item = RETIREMENTS, end = getReference(base, RETIREMENT_END);
        item != end;
        item += Integer.BYTES) {
      freeRetired(base, getReference(base, item));
    }
    putReference(base, RETIREMENT_END, RETIREMENTS);
  }

  /** Takes an indexed tombstone that is in no queue, and frees it later. */
  static void retireOrder(long base, long order) {
    long end = getReference(base, RETIREMENT_END);
    putReference(base, end, order);
    putReference(base, RETIREMENT_END, end + Integer.BYTES);
    if (end == RETIREMENTS + (RETIREMENT_BATCH - 1) * Integer.BYTES) {
      loadQueued(base);
      applyQueued(base);
    }
  }

  static void moveToEndOfFirm(long base, long order) {
    unlinkFromFirm(base, order);
    appendToFirm(base, order);
  }

  private static void freeRetired(long base, long order) {
    long link = getBucket(base, order);
    while (getReference(base, link) != order) {
      link = getReference(base, link) + CHAIN;
    }
    putReference(base, link, OrderStore.getNextInChain(base, order));
    unlinkFromFirm(base, order);
    OrderStore.freeRecord(base, order);
  }

  private static long getInsertionBucket(long base, long item) {
    return BucketTable.getBucket(
        base, getReference(base, item + INSERTION_FIRM), getLong(base + item));
  }

  private static long findLiveOrder(long base, long precedingLinks) {
    long firstLink = getReference(base, FIRST_LINK);
    for (long links = getReference(base, precedingLinks + NEXT);
        links >= firstLink;
        links = getReference(base, links + NEXT)) {
      long order = getReference(base, FIRST_ORDER) + ((links - firstLink) << LINK_SHIFT);
      if (OrderStore.isLive(base, order)) {
        return order;
      }
    }
    return NULL;
  }

  private static void appendToFirm(long base, long order) {
    long sentinel = FirmTable.getLinks(OrderStore.getOwner(base, order));
    OrderStore.appendToList(base, getLinks(base, order), sentinel);
  }

  private static void unlinkFromFirm(long base, long order) {
    OrderStore.unlinkFromList(base, getLinks(base, order));
  }

  private static long getBucket(long base, long order) {
    return BucketTable.getBucket(
        base, OrderStore.getFirm(base, order), OrderStore.getId(base, order));
  }

  private static long getLinks(long base, long order) {
    return getReference(base, FIRST_LINK)
        + ((order - getReference(base, FIRST_ORDER)) >> LINK_SHIFT);
  }
}
