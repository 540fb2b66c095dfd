package dev.novara.book;

import static dev.novara.book.BookMemory.CACHED_PAGES;
import static dev.novara.book.BookMemory.PAGE_CACHE;
import static org.agrona.UnsafeApi.getInt;
import static org.agrona.UnsafeApi.getLong;
import static org.agrona.UnsafeApi.putInt;
import static org.agrona.UnsafeApi.putLong;

/**
 * A direct-mapped cache of the {@link PriceTree}'s bottom pages, whose leaves have one price each.
 * A change in a cached page skips the descent: its entry collects the change for the totals above.
 * Meanwhile those totals have one unit too many, so that a search never takes them for empty.
 *
 * <pre>
 * 0  the bitwise complement of price / 64, or 0 if the entry is free
 * 4  page
 * 8  what the totals above the page lack
 * </pre>
 */
final class PageCache {
  static final int ENTRY_COUNT = Long.SIZE;
  static final int ENTRY_BYTES = 16;

  private static final int PAGE = 4;
  private static final int DELTA = 8;

  private PageCache() {}

  /** Returns the absolute address of the entry that may hold the page of {@code price}. */
  static long getEntry(long base, long price) {
    return base + getIndex(price) * ENTRY_BYTES + PAGE_CACHE;
  }

  static boolean holdsPrice(long entry, int price) {
    return getInt(entry) == ~(price >> PriceTree.DIGIT_BITS);
  }

  static boolean isFree(long entry) {
    return getInt(entry) == 0;
  }

  /** Records {@code delta} for the totals above the entry's page, and returns the page. */
  static long addToEntry(long entry, long delta) {
    putLong(entry + DELTA, getLong(entry + DELTA) + delta);
    return getInt(entry + PAGE);
  }

  /** Caches the bottom page of {@code price}, unless its entry is in use. */
  static void tryAddPage(long base, int price, long page) {
    long entry = getEntry(base, price);
    if (isFree(entry)) {
      PriceTree.addAbovePage(base, price, 1);
      putInt(entry, ~(price >> PriceTree.DIGIT_BITS));
      putInt(entry + PAGE, (int) page);
      putLong(entry + DELTA, -1);
      putLong(base + CACHED_PAGES, getLong(base + CACHED_PAGES) | 1L << getIndex(price));
    }
  }

  /** Frees the entries with a bit in {@code indexMask}, which makes their totals exact. */
  static void evictPages(long base, long indexMask) {
    long cachedMask = getLong(base + CACHED_PAGES);
    putLong(base + CACHED_PAGES, cachedMask & ~indexMask);
    for (long mask = cachedMask & indexMask; mask != 0; mask &= mask - 1) {
      long entry = base + (long) Long.numberOfTrailingZeros(mask) * ENTRY_BYTES + PAGE_CACHE;
      PriceTree.addAbovePage(base, ~getInt(entry) << PriceTree.DIGIT_BITS, getLong(entry + DELTA));
      putInt(entry, 0);
    }
  }

  private static long getIndex(long price) {
    return (price >> PriceTree.DIGIT_BITS) & (ENTRY_COUNT - 1);
  }
}
