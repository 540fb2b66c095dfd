package dev.novara.book;

import dev.novara.protocol.runtime.T;
import static dev.novara.book.BookMemory.NULL;
import static dev.novara.book.BookMemory.TOP_PAGE;
import static dev.novara.book.BookMemory.getReference;
import static org.agrona.UnsafeApi.getInt;
import static org.agrona.UnsafeApi.getLong;
import static org.agrona.UnsafeApi.putLong;

/**
 * The orders of both sides by price, in a burst trie. Bids are always below asks, so the sides
 * share one price axis.
 *
 * <p>An entry covers the prices that agree in their bits from its <i>shift</i> up. It is a leaf,
 * which is the sentinel of a circular queue of orders by time, or it refers to a page of 64 entries
 * with a shift that is 6 less. Dense prices therefore have a directly indexed queue each, and an
 * isolated price costs no node. {@link PricePages} splits and merges the leaves.
 *
 * <pre>
 * 0  leaf: newest order
 * 4  leaf: oldest order; otherwise the negated offset of the page
 * 8  bits 0-54 total quantity, bits 55-63 count of orders modulo 512
 * </pre>
 */
final class PriceTree {
  static final int DIGIT_BITS = 6;
  static final int DIGIT_MASK = (1 << DIGIT_BITS) - 1;
  static final int TOP_SHIFT = 24;
  static final int TOP_ENTRY_COUNT = 128;
  static final int ENTRY_BYTES = 16;

  static final int PREVIOUS = 0;
  static final int NEXT = 4;
  static final int TOTAL = 8;

  /** A leaf with several prices is split when it has more orders. It bounds a search's work. */
  static final int MAX_LEAF_ORDERS = 24;

  private static final int COUNT_SHIFT = 55;

  /** Added to a quantity, it also counts one order. */
  static final long ONE_ORDER = 1L << COUNT_SHIFT;

  private PriceTree() {}

  /** Counts a new order in the totals, and returns the leaf that must queue it. */
  static long addOrder(long base, int price, long quantity) {
    return updateTotals(base, price, ONE_ORDER + quantity, true);
  }

  static void addToTotals(long base, int price, long delta) {
    updateTotals(base, price, delta, false);
  }

  /** Returns the oldest order of the first price from {@code startPrice} on, or NULL. */
  static long findOrder(long base, long startPrice, boolean isAscending) {
if (T.ON) T.cur[19]+=100;    long direction = isAscending ? 1 : -1;
    long price = startPrice;
    while (price > 0 && price <= Integer.MAX_VALUE) {
      int shift = TOP_SHIFT;
      long entry = getTopEntry((int) price);
      while (!isLeaf(base, entry) && getQuantity(base, entry) != 0) {
        shift -= DIGIT_BITS;
        entry = getChild(base, entry, (int) price, shift);
      }
      if (getQuantity(base, entry) != 0) {
        long order =
            shift == 0
                ? OrderStore.findAtPrice(base, getFirst(base, entry), (int) price)
                : findNearestOrder(base, entry, price, direction);
        if (order != NULL) {
          return order;
        }
      }
      long key = price >> shift;
      long digitMask = shift == TOP_SHIFT ? TOP_ENTRY_COUNT - 1 : DIGIT_MASK;
      long endKey = (isAscending ? key | digitMask : key & ~digitMask) + direction;
      do {
if (T.ON) T.cur[20]+=100;        key += direction;
        entry += direction * ENTRY_BYTES;
      } while (key != endKey && getQuantity(base, entry) == 0);
      price = isAscending ? key << shift : ((key + 1) << shift) - 1;
    }
    return NULL;
  }

  /**
   * Stores in {@code totals} the quantities of the keys from {@code firstKey} to {@code lastKey},
   * indexed by their last digit. A key is a price shifted right by {@code shift}, and the two keys
   * differ only in that digit. Unless {@code shift} is 0, the {@link PageCache} must be empty.
   */
  static void copyTotals(long base, int shift, int firstKey, int lastKey, long[] totals) {
    int entryShift = TOP_SHIFT;
    long entry = getTopEntry(firstKey << shift);
    while (entryShift > shift && !isLeaf(base, entry)) {
      entryShift -= DIGIT_BITS;
      entry = getChild(base, entry, firstKey << shift, entryShift);
    }
    boolean hasPage = entryShift == shift;
    for (long index = 0; index <= lastKey - firstKey; index++) {
      totals[(firstKey & DIGIT_MASK) + (int) index] =
          hasPage ? getQuantity(base, entry + index * ENTRY_BYTES) : 0;
    }
    if (hasPage) {
      return;
    }
    for (long order = getFirst(base, entry); order != entry; order = getFirst(base, order)) {
      int key = OrderStore.getPrice(base, order) >> shift;
      if (key >= firstKey && key <= lastKey) {
        totals[key & DIGIT_MASK] += OrderStore.getQuantity(base, order);
      }
    }
  }

  /** Returns the leaf that covers {@code price}, without a data-dependent branch. */
  static long findLeaf(long base, int price) {
    long entry = getTopEntry(price);
    entry = descendIfInner(base, entry, price, 3 * DIGIT_BITS);
    entry = descendIfInner(base, entry, price, 2 * DIGIT_BITS);
    entry = descendIfInner(base, entry, price, DIGIT_BITS);
    return descendIfInner(base, entry, price, 0);
  }

  static long getTopEntry(int price) {
    return TOP_PAGE + (long) (price >>> TOP_SHIFT) * ENTRY_BYTES;
  }

  static boolean isLeaf(long base, long entry) {
    return getFirst(base, entry) >= 0;
  }

  /** Returns the entry for {@code price}, with {@code shift}, in the page of {@code parent}. */
  static long getChild(long base, long parent, int price, int shift) {
    return getDigitOffset(price, shift) - getFirst(base, parent);
  }

  /** Returns the oldest order of a leaf, or the successor of an order. */
  static long getFirst(long base, long entryOrOrder) {
    return getReference(base, entryOrOrder + NEXT);
  }

  /** Returns the count of the entry's orders modulo 512. */
  static int getOrderCount(long base, long entry) {
    return (int) (getLong(base + entry + TOTAL) >>> COUNT_SHIFT);
  }

  private static long getQuantity(long base, long entry) {
    return getLong(base + entry + TOTAL) & (ONE_ORDER - 1);
  }

  /** Changes the totals of the entries above the bottom page of {@code price}, which exists. */
  static void addAbovePage(long base, int price, long delta) {
    long link = addToEntry(base + getTopEntry(price), delta);
    for (int shift = TOP_SHIFT - DIGIT_BITS; shift > 0; shift -= DIGIT_BITS) {
      link = addToEntry(base + getDigitOffset(price, shift) - link, delta);
    }
  }

  private static long updateTotals(long base, int price, long delta, boolean isNewOrder) {
    long cacheEntry = PageCache.getEntry(base, price);
    if (PageCache.holdsPrice(cacheEntry, price)) {
      long leaf = PageCache.addToEntry(cacheEntry, delta) + getDigitOffset(price, 0);
      addToEntry(base + leaf, delta);
      return leaf;
    }
    int shift = TOP_SHIFT;
    long entry = getTopEntry(price);
    for (long link = addToEntry(base + entry, delta);
        link < 0;
        link = addToEntry(base + entry, delta)) {
      shift -= DIGIT_BITS;
      entry = getDigitOffset(price, shift) - link;
    }
    if (isNewOrder
        && (shift == 0
            ? PageCache.isFree(PageCache.getEntry(base, price))
            : getOrderCount(base, entry) > MAX_LEAF_ORDERS)) {
      RoundChanges.recordReshape(base, price);
    }
    return entry;
  }

  /** Returns the entry's {@link #NEXT} field. */
  private static long addToEntry(long address, long delta) {
    putLong(address + TOTAL, getLong(address + TOTAL) + delta);
    return getInt(address + NEXT);
  }

  private static long descendIfInner(long base, long entry, int price, int shift) {
    long link = getFirst(base, entry);
    return entry + ((getDigitOffset(price, shift) - link - entry) & (link >> 63));
  }

  private static long getDigitOffset(int price, int shift) {
    return (((long) price >>> shift) & DIGIT_MASK) * ENTRY_BYTES;
  }

  /** Searches a leaf with several prices. */
  private static long findNearestOrder(long base, long leaf, long price, long direction) {
    long nearest = NULL;
    long minDistance = Integer.MAX_VALUE + 1L;
    for (long order = getFirst(base, leaf); order != leaf; order = getFirst(base, order)) {
      long distance = (OrderStore.getPrice(base, order) - price) * direction;
      if (distance >= 0 && distance < minDistance && OrderStore.isLive(base, order)) {
        minDistance = distance;
        nearest = order;
      }
    }
    return nearest;
  }
}
