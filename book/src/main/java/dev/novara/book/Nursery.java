package dev.novara.book;

import static dev.novara.book.BookMemory.countZero;
import static dev.novara.book.BookMemory.getInt;
import static dev.novara.book.BookMemory.getLong;
import static dev.novara.book.BookMemory.getUnsignedInt;
import static dev.novara.book.BookMemory.getUnsignedShort;
import static dev.novara.book.BookMemory.putInt;
import static dev.novara.book.BookMemory.putLong;
import static dev.novara.book.BookMemory.putShort;
import static dev.novara.book.Layout.CHAIN;
import static dev.novara.book.Layout.ITEM_BYTES;
import static dev.novara.book.Layout.KEY;
import static dev.novara.book.Layout.MISS_LIST;
import static dev.novara.book.Layout.NULL;
import static dev.novara.book.Layout.NURSERY;
import static dev.novara.book.Layout.NURSERY_BYTES;
import static dev.novara.book.Layout.NURSERY_INDEX;
import static dev.novara.book.Layout.NURSERY_INDEX_BITS;
import static dev.novara.book.Layout.ORDER_BYTES;
import static dev.novara.book.Layout.PREFETCH_LIST;
import static dev.novara.book.Layout.QUANTITY;
import static dev.novara.book.Layout.REMOVE_LIST;
import static dev.novara.book.Layout.SURVIVOR_LIST;
import static dev.novara.book.Layout.TARGETS;
import static dev.novara.book.Layout.TARGET_FIRMS;
import static dev.novara.book.Layout.TARGET_KEYS;

import java.util.random.RandomGenerator;

/**
 * The young generation: a ring of the newest order records, with a chained hash index from which
 * nothing is deleted. A stale index entry refers to a record with another key or without a firm.
 */
final class Nursery {
  /** The oldest records are scanned for survivors in blocks of this size. */
  static final int BLOCK_BYTES = 16 * ORDER_BYTES;

  private static final int MAX_PARTIAL_QUOTIENT = 16;

  private Nursery() {}

  /**
   * Returns a random odd multiplier whose continued fraction starts with small terms. A firm's
   * consecutive ids then spread evenly over the index, whereas one large term clusters them.
   */
  static long chooseIdMultiplier(RandomGenerator random) {
    while (true) {
      long multiplier = random.nextLong() | 1;
      long previous = 1L << 62;
      long remainder = multiplier >>> 2;
      while (remainder > 1L << 40 && previous / remainder <= MAX_PARTIAL_QUOTIENT) {
        long next = previous % remainder;
        previous = remainder;
        remainder = next;
      }
      if (previous <= (1L << 40) * MAX_PARTIAL_QUOTIENT) {
        return multiplier;
      }
    }
  }

  /** Returns the record at a monotonic byte {@code position}. */
  static long getRecord(long position) {
    return NURSERY + (position & (NURSERY_BYTES - 1));
  }

  /** Appends the lines of a block and of its firm links to the prefetch list. */
  static long listBlockLines(long base, long block, long prefetchBytes) {
    for (int line = 0; line < BLOCK_BYTES / 64; line++) {
      putInt(base, prefetchBytes + PREFETCH_LIST + line * 4L, block + line * 64L);
    }
    prefetchBytes += BLOCK_BYTES / 64 * Integer.BYTES;
    putInt(base, prefetchBytes + PREFETCH_LIST, FirmTable.getLinks(base, block));
    putInt(base, prefetchBytes + PREFETCH_LIST + 4, FirmTable.getLinks(base, block) + 64);
    return prefetchBytes + 2 * Integer.BYTES;
  }

  static long getIndexEntry(long key) {
    return (key >>> (Long.SIZE - NURSERY_INDEX_BITS)) * Short.BYTES + NURSERY_INDEX;
  }

  /** Returns the order to which the index entry or chain field at {@code offset} refers. */
  static long getOrder(long base, long offset) {
    return getUnsignedShort(base, offset) * 8 + NURSERY;
  }

  /** Returns the record with firm and key, or NULL. {@code end} follows the newest record. */
  static long findOrder(long base, long firm, long key, long end) {
    long indexEntry = getIndexEntry(key);
    long order = getOrder(base, indexEntry);
    long previousAge = -1;
    while (OrderTable.compareKey(base, order, firm, key) != 0) {
      long age = (end - ORDER_BYTES - order) & (NURSERY_BYTES - 1);
      if (getIndexEntry(getLong(base, order + KEY)) != indexEntry || age <= previousAge) {
        return NULL;
      }
      previousAge = age;
      order = getOrder(base, order + CHAIN);
    }
    return order;
  }

  /** Adds the records to the index. The loop is short, so that many cache misses overlap. */
  static void runIndexPass(long base, long firstOrder, long endOrder) {
    long endEntry = (endOrder - NURSERY) >>> 3;
    for (long entry = (firstOrder - NURSERY) >>> 3; entry != endEntry; entry += ORDER_BYTES / 8) {
      long indexEntry = getIndexEntry(getLong(base, entry * 8 + NURSERY + KEY));
      putShort(base, entry * 8 + NURSERY + CHAIN, getUnsignedShort(base, indexEntry));
      putShort(base, indexEntry, entry);
    }
  }

  /** Sets each target to the head of its chain, and loads that record. */
  static int runGatherPass(long base, long endItem) {
    long first = base + REMOVE_LIST;
    int sum = 0;
    for (long item = first, end = first + ((endItem + 31) & -32); item != end; item += 32) {
      sum += gatherHead(base, item) + gatherHead(base, item + 8);
      sum += gatherHead(base, item + 16) + gatherHead(base, item + 24);
    }
    return sum;
  }

  private static int gatherHead(long base, long item) {
    long entry = getUnsignedShort(base, getIndexEntry(getLong(item, TARGET_KEYS - REMOVE_LIST)));
    putInt(item, TARGETS - REMOVE_LIST, entry * 8 + NURSERY);
    return getInt(base, entry * 8 + NURSERY + KEY);
  }

  /** Lists the items whose target is not the head of its chain, and returns the list's size. */
  static long runComparePass(long base, long endItem) {
    long missCount = 0;
    for (long item = 0; item != endItem; item += ITEM_BYTES) {
      long order = getUnsignedInt(base, item + TARGETS);
      long firm = getUnsignedShort(base, item + TARGET_FIRMS);
      long key = getLong(base, item + TARGET_KEYS);
      putInt(base, missCount * ITEM_BYTES + MISS_LIST, item);
      missCount += 1 - countZero(OrderTable.compareKey(base, order, firm, key));
    }
    return missCount * ITEM_BYTES;
  }

  /** Removes {@code order}, which must be the newest, from the index. */
  static void removeNewestOrder(long base, long order) {
    long indexEntry = getIndexEntry(getLong(base, order + KEY));
    putShort(base, indexEntry, getUnsignedShort(base, order + CHAIN));
  }

  /** Appends the live orders of {@code block} to the survivor list, and returns their new count. */
  static long runSurvivorPass(long base, long block, long count) {
    for (long order = block; order != block + BLOCK_BYTES; order += 8 * ORDER_BYTES) {
      count = appendLiveOrders(base, order, count);
      count = appendLiveOrders(base, order + 4 * ORDER_BYTES, count);
    }
    return count;
  }

  private static long appendLiveOrders(long base, long order, long count) {
    count = appendIfLive(base, order, count);
    count = appendIfLive(base, order + ORDER_BYTES, count);
    count = appendIfLive(base, order + 2 * ORDER_BYTES, count);
    return appendIfLive(base, order + 3 * ORDER_BYTES, count);
  }

  private static long appendIfLive(long base, long order, long count) {
    putLong(base, count * ITEM_BYTES + SURVIVOR_LIST, order);
    return count + (-getUnsignedInt(base, order + QUANTITY) >>> 63);
  }
}
