package dev.novara.book;

import static dev.novara.book.BookMemory.addToInt;
import static dev.novara.book.BookMemory.countZero;
import static dev.novara.book.BookMemory.getInt;
import static dev.novara.book.BookMemory.getLong;
import static dev.novara.book.BookMemory.getUnsignedInt;
import static dev.novara.book.BookMemory.putInt;
import static dev.novara.book.BookMemory.putLong;
import static dev.novara.book.Layout.DIRTY_HEAD;
import static dev.novara.book.Layout.DIRTY_RING;
import static dev.novara.book.Layout.DIRTY_TAIL;
import static dev.novara.book.Layout.FIRST_MERGE_CANDIDATE;
import static dev.novara.book.Layout.LEAF;
import static dev.novara.book.Layout.MERGE_CANDIDATE_COUNT;
import static dev.novara.book.Layout.NULL;
import static dev.novara.book.Layout.PREVIOUS;
import static dev.novara.book.Layout.QUEUED_QUANTITIES;
import static dev.novara.book.Layout.RANK;

/**
 * The quantity and the count of the queued orders under each entry of the {@link PriceTrie}. A
 * leaf's total is exact but for the tombstones of the {@link RemovalLog}. The first change of an
 * entry marks it <i>dirty</i> and queues it with its earlier total, and the parent gets the
 * difference only when the entry leaves that queue. So the changes of busy prices never reach an
 * ancestor, and a bounded flush makes all totals exact. In a wide trie a leaf would mostly leave
 * the queue after one change, so its parent gets each change at once.
 *
 * <pre>
 * bit 0  dirty    bit 1  the leaf has a single price    2-56  quantity    57-63  count modulo 128
 * </pre>
 */
final class PriceTotals {
  private static final int MAX_DIRTY_COUNT = 1024;

  private static final int RING_ITEM_BYTES = 16;

  /** A power of two that holds {@link #MAX_DIRTY_COUNT} and {@link Layout#MAX_BATCH_CHANGES}. */
  static final int RING_BYTES = 32_768 * RING_ITEM_BYTES;

  private static final int TOTAL = 8;
  private static final long DIRTY = 1;
  private static final long SINGLE_PRICE = 2;
  private static final int QUANTITY_SHIFT = 2;
  private static final int COUNT_SHIFT = 57;
  static final long ONE_ORDER = 1L << COUNT_SHIFT;

  /** Is set in the link of a merge candidate, so that the last link is not NULL. */
  private static final long CANDIDATE_BIT = 1;

  private PriceTotals() {}

  /** Returns the most dirty entries between two batches. Each can keep pages from being merged. */
  static int getMaxDirtyCount(int capacity) {
    return Math.clamp(capacity / 64, 32, MAX_DIRTY_COUNT);
  }

  static int getDirtyCount(long base) {
    return ((getInt(base, DIRTY_TAIL) - getInt(base, DIRTY_HEAD)) & (RING_BYTES - 1))
        / RING_ITEM_BYTES;
  }

  static long packQuantity(long quantity) {
    return quantity << QUANTITY_SHIFT;
  }

  static long packOrder(long quantity) {
    return ONE_ORDER + packQuantity(quantity);
  }

  static void initializeLeaf(long base, long leaf, boolean hasSinglePrice) {
    putLong(base, leaf + PREVIOUS, leaf | leaf << 32);
    putLong(base, leaf + TOTAL, hasSinglePrice ? SINGLE_PRICE : 0);
  }

  static boolean hasSinglePrice(long base, long leaf) {
    return (getLong(base, leaf + TOTAL) & SINGLE_PRICE) != 0;
  }

  static boolean isDirty(long base, long entry) {
    return (getLong(base, entry + TOTAL) & DIRTY) != 0;
  }

  /** Returns the count of the entry's orders modulo 128. */
  static int getOrderCount(long base, long entry) {
    return (int) (getLong(base, entry + TOTAL) >>> COUNT_SHIFT);
  }

  static long getQuantity(long base, long entry) {
    return (getLong(base, entry + TOTAL) & (ONE_ORDER - 1)) >>> QUANTITY_SHIFT;
  }

  /** Returns the quantity of the four entries from {@code entry} on. */
  static long sumFourQuantities(long base, long entry) {
    long field = base + entry + TOTAL;
    long sum =
        (getLong(field, 0) >>> QUANTITY_SHIFT)
            + (getLong(field, PriceTrie.ENTRY_BYTES) >>> QUANTITY_SHIFT)
            + (getLong(field, 2 * PriceTrie.ENTRY_BYTES) >>> QUANTITY_SHIFT)
            + (getLong(field, 3 * PriceTrie.ENTRY_BYTES) >>> QUANTITY_SHIFT);
    return sum & ((ONE_ORDER >>> QUANTITY_SHIFT) - 1);
  }

  /** Returns the quantity of all leaves of {@code side}, which needs no flush. */
  static long getSideQuantity(long base, int side) {
    return getQuantity(base, QUEUED_QUANTITIES - TOTAL + (long) side * Long.BYTES);
  }

  /**
   * {@code leaf} covers {@code rank}.
   *
   * @param isNear whether the leaf will probably change again soon
   */
  static void addToLeaf(long base, long leaf, long rank, long delta, boolean isNear) {
    long sideTotal = QUEUED_QUANTITIES + (rank >>> 31) * Long.BYTES;
    putLong(base, sideTotal, getLong(base, sideTotal) + delta);
    long entry = leaf;
    long total = getLong(base, entry + TOTAL);
    if ((total & DIRTY) == 0 && !isNear && PriceTrie.isWide(base)) {
      putLong(base, leaf + TOTAL, total + delta);
      entry = PriceTrie.getParent(base, leaf);
      total = getLong(base, entry + TOTAL);
    }
    if ((total & DIRTY) == 0) {
      total |= DIRTY;
      long tail = getUnsignedInt(base, DIRTY_TAIL);
      putLong(base, tail + DIRTY_RING, entry);
      putLong(base, tail + DIRTY_RING + 8, total);
      putInt(base, DIRTY_TAIL, (tail + RING_ITEM_BYTES) & (RING_BYTES - 1));
    }
    putLong(base, entry + TOTAL, total + delta);
  }

  static void addToNodeLeaf(long base, long node, long delta) {
    addToLeaf(
        base, getUnsignedInt(base, node + LEAF), getUnsignedInt(base, node + RANK), delta, false);
  }

  /** Adds an order that the total of the leaf's parent already has. */
  static void addMovedOrder(long base, long leaf, int quantity) {
    putLong(base, leaf + TOTAL, getLong(base, leaf + TOTAL) + packOrder(quantity));
  }

  /** Passes the changes of the oldest dirty entries to their parents, until few enough remain. */
  static void runFlushPass(long base, int maxDirtyCount) {
    long head = getUnsignedInt(base, DIRTY_HEAD);
    long tail = getUnsignedInt(base, DIRTY_TAIL);
    long maxBytes = (long) maxDirtyCount * RING_ITEM_BYTES;
    while (((tail - head) & (RING_BYTES - 1)) > maxBytes) {
      long entry = getLong(base, head + DIRTY_RING);
      long total = getLong(base, entry + TOTAL);
      long delta = total - getLong(base, head + DIRTY_RING + 8);
      head = (head + RING_ITEM_BYTES) & (RING_BYTES - 1);
      putLong(base, entry + TOTAL, total - DIRTY);
      long parent = PriceTrie.getParent(base, entry);
      if (parent != NULL) {
        // Whether the parent becomes dirty is unpredictable, so this has no branch.
        long parentTotal = getLong(base, parent + TOTAL);
        long newDirtyBit = ~(parentTotal | countZero(delta)) & DIRTY;
        putLong(base, tail + DIRTY_RING, parent);
        putLong(base, tail + DIRTY_RING + 8, parentTotal | DIRTY);
        tail = (tail + newDirtyBit * RING_ITEM_BYTES) & (RING_BYTES - 1);
        putLong(base, parent + TOTAL, parentTotal + newDirtyBit + delta);
        offerMergeCandidate(base, parent);
      }
      if (!PriceTrie.isLeaf(base, entry)) {
        offerMergeCandidate(base, entry);
      }
    }
    putInt(base, DIRTY_HEAD, head);
    putInt(base, DIRTY_TAIL, tail);
  }

  /** Lists the inner {@code entry} once, if its page is not permanent and may have few orders. */
  static void offerMergeCandidate(long base, long entry) {
    // One branch for both conditions is rarely taken, whereas each alone is unpredictable.
    long excessCount = (long) getOrderCount(base, entry) - PricePages.MAX_MERGED_ORDERS - 1;
    if ((excessCount & (getUnsignedInt(base, entry + PREVIOUS) - 1)) < 0
        && PriceTrie.getShift(base, entry) <= PriceTrie.DIRECTORY_SHIFT) {
      addToInt(base, MERGE_CANDIDATE_COUNT, 1);
      putInt(base, entry + PREVIOUS, getInt(base, FIRST_MERGE_CANDIDATE) | CANDIDATE_BIT);
      putInt(base, FIRST_MERGE_CANDIDATE, entry);
    }
  }

  /** Removes an entry from the list of merge candidates, which must have one, and returns it. */
  static long pollMergeCandidate(long base) {
    long entry = getUnsignedInt(base, FIRST_MERGE_CANDIDATE);
    putInt(base, FIRST_MERGE_CANDIDATE, getInt(base, entry + PREVIOUS) - CANDIDATE_BIT);
    putInt(base, entry + PREVIOUS, NULL);
    addToInt(base, MERGE_CANDIDATE_COUNT, -1);
    return entry;
  }
}
