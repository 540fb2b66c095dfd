package dev.novara.book;

import static dev.novara.book.BookMemory.getLong;
import static dev.novara.book.BookMemory.getUnsignedInt;
import static dev.novara.book.BookMemory.getUnsignedShort;
import static dev.novara.book.BookMemory.putLong;
import static dev.novara.book.BookMemory.putShort;
import static dev.novara.book.Layout.CHAIN;
import static dev.novara.book.Layout.ITEM_BYTES;
import static dev.novara.book.Layout.KEY;
import static dev.novara.book.Layout.NULL;
import static dev.novara.book.Layout.NURSERY;
import static dev.novara.book.Layout.NURSERY_BYTES;
import static dev.novara.book.Layout.NURSERY_INDEX;
import static dev.novara.book.Layout.NURSERY_INDEX_BITS;
import static dev.novara.book.Layout.ORDER_BYTES;
import static dev.novara.book.Layout.QUANTITY;
import static dev.novara.book.Layout.SURVIVOR_LIST;

import java.util.random.RandomGenerator;

/**
 * The young generation: a ring of the newest order records, with a chained hash index from which
 * nothing is deleted. A stale index entry refers to a record with another key or without a firm.
 */
final class Nursery {
  /** The oldest records are scanned for survivors in blocks of this size. */
  static final int BLOCK_BYTES = 8 * ORDER_BYTES;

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

  /** Removes {@code order}, which must be the newest, from the index. */
  static void removeNewestOrder(long base, long order) {
    long indexEntry = getIndexEntry(getLong(base, order + KEY));
    putShort(base, indexEntry, getUnsignedShort(base, order + CHAIN));
  }

  /** Lists the live orders between two monotonic byte positions, and returns their count. */
  static long runSurvivorPass(long base, long startPosition, long endPosition) {
    long count = 0;
    for (long position = startPosition; position != endPosition; position += BLOCK_BYTES) {
      long order = NURSERY + (position & (NURSERY_BYTES - 1));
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
