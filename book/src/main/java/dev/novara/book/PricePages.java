package dev.novara.book;

import static dev.novara.book.BookMemory.addToInt;
import static dev.novara.book.BookMemory.getInt;
import static dev.novara.book.BookMemory.getUnsignedInt;
import static dev.novara.book.BookMemory.putInt;
import static dev.novara.book.BookMemory.putLong;
import static dev.novara.book.Layout.DIRECTORY;
import static dev.novara.book.Layout.LEAF;
import static dev.novara.book.Layout.MAX_NARROW_LEAVES;
import static dev.novara.book.Layout.MERGE_CANDIDATE_COUNT;
import static dev.novara.book.Layout.NEXT;
import static dev.novara.book.Layout.NULL;
import static dev.novara.book.Layout.OCCUPIED_LEAF_COUNT;
import static dev.novara.book.Layout.PAGE_CACHE;
import static dev.novara.book.Layout.PAGE_CACHE_ENTRIES;
import static dev.novara.book.Layout.PAGE_HEADERS;
import static dev.novara.book.Layout.PREVIOUS;
import static dev.novara.book.Layout.RANK;
import static dev.novara.book.Layout.SPLIT_BYTES;
import static dev.novara.book.Layout.SPLIT_LIST;
import static dev.novara.book.PriceTrie.DIGIT_BITS;
import static dev.novara.book.PriceTrie.DIRECTORY_SHIFT;
import static dev.novara.book.PriceTrie.ENTRY_BYTES;
import static dev.novara.book.PriceTrie.PAGE_BYTES;

/**
 * Splits the full leaves of the {@link PriceTrie} into pages, and merges pages with few orders back
 * into leaves. Neither changes a result. Both need exact totals in the leaves, and no uncommitted
 * removal.
 *
 * <p>{@link PriceTotals} lists each page that has few orders. While most of the pool is free they
 * stay, because prices return. From a quarter of the pool on the list is drained faster than pages
 * are taken. Each page then has more than {@link #MAX_MERGED_ORDERS} or is above a dirty entry, so
 * the pool cannot run out.
 */
final class PricePages {
  /** A leaf with several prices is split when it has more orders. It bounds a search's work. */
  static final int MAX_LEAF_ORDERS = 16;

  static final int MAX_MERGED_ORDERS = 12;

  /** The merge candidates that are inspected for each page beyond {@link #spareCount}. */
  private static final int INSPECTIONS_PER_PAGE = 8;

  /** The directory, the level above it, and the two roots. */
  static final int PERMANENT_PAGE_COUNT = 256 + 16 + 2;

  /** The count of rank bits that an entry of a root spans. */
  static final int ROOT_SHIFT = 28;

  private static final long ROOTS = DIRECTORY + (256 + 16) * PAGE_BYTES;

  private final long base;
  private final Layout layout;
  private final int maxDirtyCount;

  /** No page is merged while fewer are in use. */
  private final int spareCount;

  private long unusedPage;
  private long freePage;
  private int usedCount;

  PricePages(long base, Layout layout, int capacity) {
    maxDirtyCount = PriceTotals.getMaxDirtyCount(capacity);
    this.base = base;
    this.layout = layout;
    spareCount = (int) (countPages(capacity, capacity) / 4);
  }

  /** Returns the size of the pool, which also has room for the orders of an uncommitted batch. */
  static long getMaxPageCount(int capacity) {
    return countPages(capacity, (long) capacity + OrderBook.MAX_STEPS_PER_ROUND);
  }

  /** Returns the pages that {@code orderCount} orders need in the worst spread of prices. */
  private static long countPages(int capacity, long orderCount) {
    long pageCount = 0;
    for (int shift = DIRECTORY_SHIFT;
        shift > 0 && orderCount > MAX_LEAF_ORDERS;
        shift -= DIGIT_BITS) {
      long levelCount =
          orderCount / (MAX_MERGED_ORDERS + 1) + PriceTotals.getMaxDirtyCount(capacity);
      pageCount += Math.min(levelCount, 1L << (Integer.SIZE - shift));
    }
    return pageCount;
  }

  static long getRoot(int side) {
    return ROOTS + (long) side * PAGE_BYTES;
  }

  /** Builds an empty trie in zeroed memory. */
  void initialize() {
    putInt(base, PAGE_HEADERS, layout.pagesEnd);
    putInt(base, MAX_NARROW_LEAVES, 2L * maxDirtyCount);
    unusedPage = layout.firstDynamicPage;
    freePage = NULL;
    usedCount = 0;
    long middleLevel = DIRECTORY + 256 * PAGE_BYTES;
    for (long leaf = DIRECTORY; leaf != middleLevel; leaf += ENTRY_BYTES) {
      PriceTotals.initializeLeaf(base, leaf, false);
    }
    for (long index = 0; index < 256; index++) {
      long parent = middleLevel + index * ENTRY_BYTES;
      PriceTrie.attachPage(base, parent, ROOT_SHIFT - DIGIT_BITS, DIRECTORY + index * PAGE_BYTES);
    }
    for (int index = 0; index < 16; index++) {
      long parent = getRoot(index / 8) + (long) index * ENTRY_BYTES;
      PriceTrie.attachPage(base, parent, ROOT_SHIFT, middleLevel + (long) index * PAGE_BYTES);
    }
    for (long index = 0; index < PAGE_CACHE_ENTRIES; index++) {
      putLong(base, PAGE_CACHE + index * Long.BYTES, PriceTrie.NO_RANK);
    }
  }

  /** Returns the end of the pages that have ever been in use. */
  long getTouchedEnd() {
    return unusedPage;
  }

  int getUsedCount() {
    return usedCount;
  }

  /** Caches {@code leaf}, or lists it for a split, after it has got an order with {@code rank}. */
  static void recordAppend(long base, long leaf, long rank) {
    if (PriceTotals.hasSinglePrice(base, leaf)) {
      PriceTrie.cachePage(base, leaf, rank);
    } else if (PriceTotals.getOrderCount(base, leaf) > MAX_LEAF_ORDERS) {
      putInt(base, SPLIT_LIST + getUnsignedInt(base, SPLIT_BYTES), rank);
      addToInt(base, SPLIT_BYTES, Integer.BYTES);
    }
  }

  /** Splits the listed leaves, and bounds the dirty entries and the merge candidates. */
  void reshapePages() {
    PriceTotals.runFlushPass(base, maxDirtyCount);
    reclaimPages();
    for (long offset = 0; offset != getInt(base, SPLIT_BYTES); offset += Integer.BYTES) {
      splitLeaves(getUnsignedInt(base, SPLIT_LIST + offset));
      reclaimPages();
    }
    putInt(base, SPLIT_BYTES, 0);
  }

  private void reclaimPages() {
    while (getInt(base, MERGE_CANDIDATE_COUNT)
        > Math.max(0, spareCount + INSPECTIONS_PER_PAGE * (spareCount - usedCount))) {
      long entry = PriceTotals.pollMergeCandidate(base);
      // A dirty entry is offered again when it is flushed.
      if (!PriceTotals.isDirty(base, entry) && canMergePage(PriceTrie.getPage(base, entry))) {
        mergePage(entry);
        PriceTotals.offerMergeCandidate(base, PriceTrie.getParent(base, entry));
      }
    }
  }

  /** Splits the leaf of {@code rank} until each part has few orders or one price. */
  private void splitLeaves(long rank) {
    long entry = PriceTrie.getDirectoryEntry(rank);
    int shift = DIRECTORY_SHIFT;
    for (; !PriceTrie.isLeaf(base, entry); shift -= DIGIT_BITS) {
      entry = PriceTrie.descendOnce(base, entry, rank);
    }
    splitIfFull(entry, shift);
  }

  private void splitIfFull(long leaf, int shift) {
    if (shift == 0 || countOrders(leaf, MAX_LEAF_ORDERS) <= MAX_LEAF_ORDERS) {
      return;
    }
    long page = allocatePage();
    for (long child = page; child != page + PAGE_BYTES; child += ENTRY_BYTES) {
      PriceTotals.initializeLeaf(base, child, shift == DIGIT_BITS);
    }
    long node = getUnsignedInt(base, leaf + NEXT);
    while (node != leaf) {
      long next = getUnsignedInt(base, node + NEXT);
      long digit = (getUnsignedInt(base, node + RANK) >>> (shift - DIGIT_BITS)) & 15;
      long child = page + digit * ENTRY_BYTES;
      PriceTrie.appendNode(base, node, child);
      if (Orders.getQuantityOfNode(base, node) != 0) {
        PriceTotals.addMovedOrder(base, child, Orders.getQuantityOfNode(base, node));
      }
      node = next;
    }
    // The parent is set last, so that the appends leave the ancestors' masks unchanged.
    PriceTrie.attachPage(base, leaf, shift, page);
    PriceTrie.markSplit(base, leaf);
    addToInt(base, OCCUPIED_LEAF_COUNT, -1);
    PriceTotals.offerMergeCandidate(base, leaf);
    for (long child = page; child != page + PAGE_BYTES; child += ENTRY_BYTES) {
      splitIfFull(child, shift - DIGIT_BITS);
    }
  }

  private long allocatePage() {
    long page = freePage;
    if (page != NULL) {
      freePage = getUnsignedInt(base, page);
    } else if (unusedPage != layout.pagesEnd) {
      page = unusedPage;
      unusedPage += PAGE_BYTES;
    } else {
      throw new IllegalStateException("all " + usedCount + " price pages are in use");
    }
    usedCount++;
    return page;
  }

  /** A dirty child or one with a page offers the parent again, when it is flushed or merged. */
  private boolean canMergePage(long page) {
    for (long child = page; child != page + PAGE_BYTES; child += ENTRY_BYTES) {
      if (PriceTotals.isDirty(base, child) || !PriceTrie.isLeaf(base, child)) {
        return false;
      }
    }
    // The count in a total can have wrapped, so this walks the queues.
    int remainingCount = MAX_MERGED_ORDERS;
    int mask = getInt(base, PriceTrie.getHeader(base, page));
    for (; mask != 0 && remainingCount >= 0; mask &= mask - 1) {
      long child = page + (long) Integer.numberOfTrailingZeros(mask) * ENTRY_BYTES;
      remainingCount -= countOrders(child, remainingCount);
    }
    return remainingCount >= 0;
  }

  private void mergePage(long parent) {
    long page = PriceTrie.getPage(base, parent);
    if (PriceTrie.getShift(base, parent) == DIGIT_BITS) {
      putLong(
          base,
          PriceTrie.getCacheEntry(PriceTrie.computeFirstRank(base, parent)),
          PriceTrie.NO_RANK);
    }
    long last = parent;
    for (long child = page; child != page + PAGE_BYTES; child += ENTRY_BYTES) {
      for (long node = getUnsignedInt(base, child + NEXT); node != child; ) {
        putInt(base, last + NEXT, node);
        putInt(base, node + PREVIOUS, last);
        putInt(base, node + LEAF, parent);
        last = node;
        node = getUnsignedInt(base, node + NEXT);
      }
    }
    putInt(base, last + NEXT, parent);
    putInt(base, parent + PREVIOUS, last);
    int childCount = Integer.bitCount(getInt(base, PriceTrie.getHeader(base, page)));
    addToInt(base, OCCUPIED_LEAF_COUNT, Integer.signum(childCount) - childCount);
    putLong(base, PriceTrie.getHeader(base, page), 0);
    putInt(base, page, freePage);
    freePage = page;
    usedCount--;
  }

  /** Returns the count of the leaf's live orders, but at most {@code limit + 1}. */
  private int countOrders(long leaf, int limit) {
    int count = 0;
    long node = getUnsignedInt(base, leaf + NEXT);
    for (; node != leaf && count <= limit; node = getUnsignedInt(base, node + NEXT)) {
      count += Integer.signum(Orders.getQuantityOfNode(base, node));
    }
    return count;
  }
}
