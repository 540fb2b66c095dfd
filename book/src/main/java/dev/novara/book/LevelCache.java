package dev.novara.book;

import static dev.novara.book.BookMemory.LEVEL_CACHE;
import static dev.novara.book.BookMemory.NULL;
import static org.agrona.UnsafeApi.getInt;
import static org.agrona.UnsafeApi.putInt;
import static org.agrona.UnsafeApi.putLong;

/**
 * A direct-mapped cache of levels that hold orders of a known side. An order that finds its level
 * here has a valid price and cannot cross, and it changes no bound and no bitmap. An entry is a
 * price and its level, and a price's two sides have adjacent entries.
 */
final class LevelCache {
  private static final int PRICE_COUNT = 4096;
  private static final int ENTRY_BYTES = 8;
  private static final int LEVEL = 4;

  static final int REGION_BYTES = 2 * PRICE_COUNT * ENTRY_BYTES;

  private LevelCache() {}

  /** Returns the level of {@code price} if it is cached for {@code side}, or else NULL. */
  static long findLevel(long base, long side, int price) {
    long entry = getEntry(base, side, price);
    return getInt(entry) == price ? getInt(entry + LEVEL) : NULL;
  }

  /** The level must hold an order of {@code side}. */
  static void addLevel(long base, long side, int price, long level) {
    long entry = getEntry(base, side, price);
    putInt(entry, price);
    putInt(entry + LEVEL, (int) level);
  }

  static void removeLevel(long base, int price) {
    long entry = getEntry(base, 0, price);
    putLong(entry, 0);
    putLong(entry + ENTRY_BYTES, 0);
  }

  private static long getEntry(long base, long side, int price) {
    return base + (2L * (price & (PRICE_COUNT - 1)) + side) * ENTRY_BYTES + LEVEL_CACHE;
  }
}
