package dev.novara.book;

import static dev.novara.book.BookMemory.FIRST_REGION;
import static dev.novara.book.BookMemory.LEVEL_CACHE_MASK;
import static dev.novara.book.BookMemory.NULL;
import static org.agrona.UnsafeApi.getInt;
import static org.agrona.UnsafeApi.putInt;
import static org.agrona.UnsafeApi.putLong;

import org.agrona.BitUtil;

/**
 * A direct-mapped cache of levels that hold orders of a known side. An order that finds its level
 * here has a valid price and cannot cross, and it changes no bound and no bitmap. An entry is a
 * price and its level, and a price's two sides have adjacent entries.
 */
final class LevelCache {
  private static final int MAX_PRICE_COUNT = 4096;
  private static final int ENTRY_BYTES = 8;
  private static final int LEVEL = 4;

  private final int priceCount;

  /** {@code layout} has no region yet, so that the entries are at a constant offset. */
  LevelCache(BookMemory.Layout layout, int orderCapacity) {
    priceCount = BitUtil.findNextPositivePowerOfTwo(Math.min(orderCapacity, MAX_PRICE_COUNT));
    if (layout.reserveRegion(2 * priceCount, ENTRY_BYTES) != FIRST_REGION) {
      throw new IllegalArgumentException("layout already has a region");
    }
  }

  /** Builds an empty cache in zeroed memory. */
  void initialize(long base) {
    putInt(base + LEVEL_CACHE_MASK, priceCount - 1);
  }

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
    long index = Integer.toUnsignedLong(price & getInt(base + LEVEL_CACHE_MASK));
    return base + (2 * index + side) * ENTRY_BYTES + FIRST_REGION;
  }
}
