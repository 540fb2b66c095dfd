package dev.novara.book;

import dev.novara.protocol.runtime.Spec;
import static dev.novara.book.BookMemory.FIRST_LINK;
import static dev.novara.book.BookMemory.FIRST_ORDER;
import static dev.novara.book.BookMemory.NULL;
import static dev.novara.book.BookMemory.getReference;
import static dev.novara.book.BookMemory.putReference;
import static dev.novara.book.OrderStore.CHAIN;
import static dev.novara.book.PriceTree.NEXT;
import static dev.novara.book.PriceTree.PREVIOUS;

import dev.novara.protocol.Limits;

/**
 * Finds orders by id and by firm. An order is in a hash chain (newest first) and in its firm's
 * circular list (by id), whose links are in an array parallel to the orders. The commit makes the
 * changes, after the responses, unless a step needs them sooner.
 */
final class OrderIndex {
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

    for (int firm = 0; firm < Limits.MAX_FIRMS; firm++) {
      long sentinel = FirmTable.getLinks(firm);
      putReference(base, sentinel + PREVIOUS, sentinel);
      putReference(base, sentinel + NEXT, sentinel);
    }
  }

  /** Returns the firm's live order with {@code id}, or NULL. */
  static long findOrder(long base, int firm, long id) {
    RoundChanges.indexAdditions(base);

    long order = getReference(base, BucketTable.getBucket(base, firm, id));
    while (order != NULL && !OrderStore.isOrder(base, order, firm, id)) {
      order = OrderStore.getNextInChain(base, order);
    }
    return order;
  }

  /** Returns the firm's live order with the least id, or NULL. */
  static long findFirstOfFirm(long base, int firm) {
    RoundChanges.indexAdditions(base);
    return findLiveOrder(base, FirmTable.getLinks(firm));
  }

  /** Returns the firm's indexed order with the greatest id, or NULL. */
  static long getLastOfFirm(long base, int firm) {
    long links = getReference(base, FirmTable.getLinks(firm) + PREVIOUS);
    return links < getReference(base, FIRST_LINK) ? NULL : getOrder(base, links);
  }

  /** Returns the next live order of the same firm, or NULL. */
  static long findNextOfFirm(long base, long order) {
    return findLiveOrder(base, getLinks(base, order));
  }

  /** A firm's orders must come by ascending id. */
  static void insertOrder(long base, long order) {
if (!Spec.on(128)) {    long bucket = getBucket(base, order);
    putReference(base, order + CHAIN, getReference(base, bucket));
    putReference(base, bucket, order);}
  if (!Spec.on(256))  appendToFirm(base, order);
  }

  static void removeOrder(long base, long order) {
if (!Spec.on(128)) {    long link = getBucket(base, order);
    while (getReference(base, link) != order) {
      link = getReference(base, link) + CHAIN;
    }
    putReference(base, link, OrderStore.getNextInChain(base, order));}
   if (!Spec.on(256)) unlinkFromFirm(base, order);
  }

  static void moveToEndOfFirm(long base, long order) {
    unlinkFromFirm(base, order);
    appendToFirm(base, order);
  }

  private static long findLiveOrder(long base, long precedingLinks) {
    long firstLink = getReference(base, FIRST_LINK);
    for (long links = getReference(base, precedingLinks + NEXT);
        links >= firstLink;
        links = getReference(base, links + NEXT)) {
      long order = getOrder(base, links);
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

  static long getBucket(long base, long order) {
    return BucketTable.getBucket(
        base, OrderStore.getFirm(base, order), OrderStore.getId(base, order));
  }

  private static long getOrder(long base, long links) {
    return getReference(base, FIRST_ORDER)
        + ((links - getReference(base, FIRST_LINK)) << LINK_SHIFT);
  }

  static long getLinks(long base, long order) {
    return getReference(base, FIRST_LINK)
        + ((order - getReference(base, FIRST_ORDER)) >> LINK_SHIFT);
  }
}
