package dev.novara.book;

import static dev.novara.book.BookMemory.NULL;
import static dev.novara.book.BookMemory.TOP_PAGE;
import static dev.novara.book.BookMemory.getReference;
import static dev.novara.book.BookMemory.putReference;
import static dev.novara.book.PriceTree.DIGIT_BITS;
import static dev.novara.book.PriceTree.ENTRY_BYTES;
import static dev.novara.book.PriceTree.MAX_LEAF_ORDERS;
import static dev.novara.book.PriceTree.NEXT;
import static dev.novara.book.PriceTree.PREVIOUS;
import static dev.novara.book.PriceTree.TOP_SHIFT;
import static dev.novara.book.PriceTree.TOTAL;
import static org.agrona.UnsafeApi.getLong;
import static org.agrona.UnsafeApi.putLong;

/**
 * Splits the full leaves of the {@link PriceTree} into pages, and merges pages with few orders back
 * into leaves. Neither changes a result. Both run at a commit, when no tombstone is queued.
 */
final class PricePages {
  private static final int PAGE_ENTRY_COUNT = 1 << DIGIT_BITS;
  private static final int PAGE_BYTES = PAGE_ENTRY_COUNT * ENTRY_BYTES;

  /** More than one, so that merging outpaces splitting while the prices drift. */
  private static final int INSPECTIONS_PER_SPLIT = 2;

  private final int pageCapacity;
  private final int pageRegion;

  /** For each page, the entry that refers to it, or NULL if it is free. */
  private final int parentRegion;

  private long base;
  private long freePage;
  private int initializedCount;
  private int usedCount;
  private int inspectionIndex;

  /** Reserves room for the worst case, in which every page has just enough orders to stay. */
  PricePages(BookMemory.Layout layout, int orderCapacity) {
    int pageCount = 1;
    for (int shift = TOP_SHIFT; shift > 0; shift -= DIGIT_BITS) {
      pageCount += Math.min(orderCapacity / (MAX_LEAF_ORDERS + 1), 1 << (31 - shift));
    }
    pageCapacity = pageCount;
    parentRegion = layout.reserveRegion(pageCapacity, Integer.BYTES);
    pageRegion = layout.reserveRegion(pageCapacity, PAGE_BYTES);
  }

  /** Builds an empty tree in zeroed memory. */
  void initialize(long newBase) {
    base = newBase;
    freePage = NULL;
    initializedCount = 0;
    usedCount = 0;
    inspectionIndex = 0;
    clearEntries(TOP_PAGE, PriceTree.TOP_ENTRY_COUNT);
  }

  int getUsedCount() {
    return usedCount;
  }

  /**
   * Splits the leaf of {@code price} until its orders are few or have one price, or else caches its
   * page.
   */
  void reshapeLeaf(int price) {
    long entry = PriceTree.getTopEntry(price);
    for (int shift = TOP_SHIFT - DIGIT_BITS; shift >= 0; shift -= DIGIT_BITS) {
      if (PriceTree.isLeaf(base, entry)) {
        splitIfFull(entry, shift);
        return;
      }
      entry = PriceTree.getChild(base, entry, price, shift);
    }
    PageCache.tryAddPage(base, price, entry - (long) (price & PriceTree.DIGIT_MASK) * ENTRY_BYTES);
  }

  private void splitIfFull(long leaf, int childShift) {
    if (countOrders(leaf, MAX_LEAF_ORDERS) <= MAX_LEAF_ORDERS) {
      return;
    }
    long page = allocatePage(leaf);
    long order = PriceTree.getFirst(base, leaf);
    putReference(base, leaf + PREVIOUS, NULL);
    putReference(base, leaf + NEXT, -page);
    while (order != leaf) {
      long next = PriceTree.getFirst(base, order);
      long child = PriceTree.getChild(base, leaf, OrderStore.getPrice(base, order), childShift);
      OrderStore.appendToList(base, order, child);
      long total = getLong(base + child + TOTAL) + OrderStore.getQuantity(base, order);
      putLong(base + child + TOTAL, total + PriceTree.ONE_ORDER);
      order = next;
    }
    for (long child = page; childShift > 0 && child != page + PAGE_BYTES; child += ENTRY_BYTES) {
      splitIfFull(child, childShift - DIGIT_BITS);
    }
  }

  private long allocatePage(long parent) {
    PageCache.evictPages(base, -1);
    for (int count = 0; count < INSPECTIONS_PER_SPLIT && usedCount > 0; count++) {
      mergeNextPage(MAX_LEAF_ORDERS / 2);
    }
    while (usedCount == pageCapacity) {
      mergeNextPage(MAX_LEAF_ORDERS);
    }
    long page = freePage;
    if (page == NULL) {
      page = pageRegion + (long) initializedCount++ * PAGE_BYTES;
    } else {
      freePage = getReference(base, page);
    }
    usedCount++;
    putReference(base, parentRegion + (page - pageRegion) / PAGE_BYTES * Integer.BYTES, parent);
    clearEntries(page, PAGE_ENTRY_COUNT);
    return page;
  }

  /** Frees the next page in rotation if it has only leaves, with at most {@code maxOrderCount}. */
  private void mergeNextPage(int maxOrderCount) {
    inspectionIndex = (inspectionIndex + 1) % initializedCount;
    long parentField = parentRegion + (long) inspectionIndex * Integer.BYTES;
    long parent = getReference(base, parentField);
    long page = pageRegion + (long) inspectionIndex * PAGE_BYTES;
    if (parent == NULL
        || PriceTree.getOrderCount(base, parent) > maxOrderCount
        || !hasFewOrders(page, maxOrderCount)) {
      return;
    }
    putReference(base, parent + PREVIOUS, parent);
    putReference(base, parent + NEXT, parent);
    for (long leaf = page; leaf != page + PAGE_BYTES; leaf += ENTRY_BYTES) {
      for (long order = PriceTree.getFirst(base, leaf); order != leaf; ) {
        long next = PriceTree.getFirst(base, order);
        OrderStore.appendToList(base, order, parent);
        order = next;
      }
    }
    putReference(base, parentField, NULL);
    putReference(base, page, freePage);
    freePage = page;
    usedCount--;
  }

  /** The count in an entry can have wrapped, so this walks the queues. */
  private boolean hasFewOrders(long page, int maxOrderCount) {
    int remainingCount = maxOrderCount;
    for (long entry = page; entry != page + PAGE_BYTES; entry += ENTRY_BYTES) {
      if (!PriceTree.isLeaf(base, entry)) {
        return false;
      }
      remainingCount -= countOrders(entry, remainingCount);
      if (remainingCount < 0) {
        return false;
      }
    }
    return true;
  }

  /** Returns the length of the leaf's queue, but at most {@code limit + 1}. */
  private int countOrders(long leaf, int limit) {
    int count = 0;
    for (long order = PriceTree.getFirst(base, leaf);
        order != leaf && count <= limit;
        order = PriceTree.getFirst(base, order)) {
      count++;
    }
    return count;
  }

  private void clearEntries(long first, int count) {
    for (long entry = first; entry != first + (long) count * ENTRY_BYTES; entry += ENTRY_BYTES) {
      putReference(base, entry + PREVIOUS, entry);
      putReference(base, entry + NEXT, entry);
      putLong(base + entry + TOTAL, 0);
    }
  }
}
