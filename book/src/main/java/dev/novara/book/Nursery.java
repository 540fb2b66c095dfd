package dev.novara.book;

import static dev.novara.book.BookMemory.countZero;
import static dev.novara.book.BookMemory.getLong;
import static dev.novara.book.BookMemory.getUnsignedInt;
import static dev.novara.book.BookMemory.getUnsignedShort;
import static dev.novara.book.BookMemory.putLong;
import static dev.novara.book.BookMemory.putShort;
import static dev.novara.book.Layout.CHAIN;
import static dev.novara.book.Layout.FIRM_MASK;
import static dev.novara.book.Layout.ITEM_BYTES;
import static dev.novara.book.Layout.KEY;
import static dev.novara.book.Layout.NULL;
import static dev.novara.book.Layout.NURSERY;
import static dev.novara.book.Layout.NURSERY_BYTES;
import static dev.novara.book.Layout.NURSERY_INDEX;
import static dev.novara.book.Layout.NURSERY_INDEX_BITS;
import static dev.novara.book.Layout.ORDER_BYTES;
import static dev.novara.book.Layout.QUANTITY;
import static dev.novara.book.Layout.QUEUED_BIT;
import static dev.novara.book.Layout.SELL_BIT;
import static dev.novara.book.Layout.SURVIVOR_LIST;
import static dev.novara.book.Layout.TABLE;

import java.util.random.RandomGenerator;

/**
 * The young generation: a ring of the newest order records, with a chained hash index from which
 * nothing is deleted. A <i>position</i> is a count of bytes that grows with each lap of the ring.
 */
final class Nursery {
  /** A scan is fastest for a multiple of this size. */
  static final int SCAN_BLOCK_BYTES = 4 * ORDER_BYTES;

  private static final int MAX_PARTIAL_QUOTIENT = 16;

  private final long base;

  /** The records before it are dead or promoted. */
  private long promotionPosition;

  /** The position of {@link #firstOrder}. */
  private long committedPosition;

  // The new orders of the uncommitted batch, which are contiguous.
  private long firstOrder;
  private long endOrder;

  /** The first record of the step that is being applied, or of a later one. */
  private long stepOrder;

  Nursery(long base) {
    this.base = base;
  }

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

  /** Returns the end of the contiguous records from {@code position} on that one scan may take. */
  static long getScanEnd(long position, long endPosition) {
    long lapEnd = (position | (NURSERY_BYTES - 1)) + 1;
    long maxEnd = position + Maintenance.CHUNK_ITEMS * ORDER_BYTES;
    return Math.min(endPosition, Math.min(lapEnd, maxEnd));
  }

  /** Lists the live orders up to a result of {@link #getScanEnd}, and returns the list's size. */
  static long runSurvivorPass(long base, long startPosition, long endPosition) {
    long count = 0;
    long order = getOrderAt(startPosition);
    long end = order + (endPosition - startPosition);
    for (; order + SCAN_BLOCK_BYTES <= end; order += SCAN_BLOCK_BYTES) {
      count = appendIfLive(base, order, 0, count);
      count = appendIfLive(base, order, ORDER_BYTES, count);
      count = appendIfLive(base, order, 2 * ORDER_BYTES, count);
      count = appendIfLive(base, order, 3 * ORDER_BYTES, count);
    }
    for (; order != end; order += ORDER_BYTES) {
      count = appendIfLive(base, order, 0, count);
    }
    return count * ITEM_BYTES;
  }

  /** Returns the position of the firm's first live order from {@code position} on, or the end. */
  static long runFirmPass(long base, long position, long endPosition, long firm) {
    for (; position != endPosition; position += ORDER_BYTES) {
      long order = getOrderAt(position);
      long firmDifference = (Orders.getOwner(base, order) ^ firm) & FIRM_MASK;
      // One branch for both conditions is rarely taken, whereas each alone is unpredictable.
      if (((firmDifference - 1) & -getUnsignedInt(base, order + QUANTITY)) < 0) {
        break;
      }
    }
    return position;
  }

  /**
   * Returns the count of the live, unqueued orders with the side of {@code sideBit} in the low 16
   * bits, and their quantity above those.
   */
  static long runUnqueuedPass(long base, long position, long endPosition, long sideBit) {
    long sum = 0;
    for (; position != endPosition; position += ORDER_BYTES) {
      long order = getOrderAt(position);
      long difference = (Orders.getOwner(base, order) & (QUEUED_BIT | SELL_BIT)) ^ sideBit;
      long quantity = getUnsignedInt(base, order + QUANTITY) & -countZero(difference);
      sum += quantity << Short.SIZE | -quantity >>> 63;
    }
    return sum;
  }

  static long getOrderAt(long position) {
    return NURSERY + (position & (NURSERY_BYTES - 1));
  }

  private static long appendIfLive(long base, long block, int offset, long count) {
    putLong(base, count * ITEM_BYTES + SURVIVOR_LIST, block + offset);
    return count + (-getUnsignedInt(base + block, offset + QUANTITY) >>> 63);
  }

  void initialize() {
    promotionPosition = 0;
    committedPosition = 0;
    reserveOrders(0);
  }

  long getFirstOrder() {
    return firstOrder;
  }

  long getEndOrder() {
    return endOrder;
  }

  long getStepOrder() {
    return stepOrder;
  }

  void setStepOrder(long order) {
    stepOrder = order;
  }

  long getCommittedPosition() {
    return committedPosition;
  }

  long getStepPosition() {
    return committedPosition + (stepOrder - firstOrder);
  }

  long getPromotionPosition() {
    return promotionPosition;
  }

  void setPromotionPosition(long position) {
    promotionPosition = position;
  }

  /** Wraps around early if necessary, so that the batch's new orders are contiguous. */
  void reserveOrders(long sizeBytes) {
    firstOrder = getOrderAt(committedPosition);
    if (firstOrder + sizeBytes > TABLE) {
      // No lookup may find the keys of the previous lap.
      for (; firstOrder != TABLE; firstOrder += ORDER_BYTES) {
        putLong(base, firstOrder + KEY, 0);
        putLong(base, firstOrder + QUANTITY, 0);
        committedPosition += ORDER_BYTES;
      }
      firstOrder = NURSERY;
    }
    endOrder = firstOrder + sizeBytes;
    stepOrder = endOrder;
  }

  /** Removes the batch's newest order from the ring and from the index. */
  void removeNewestOrder() {
    endOrder -= ORDER_BYTES;
    stepOrder = Math.min(stepOrder, endOrder);
    long indexEntry = getIndexEntry(getLong(base, endOrder + KEY));
    putShort(base, indexEntry, getUnsignedShort(base, endOrder + CHAIN));
  }

  void commit() {
    committedPosition += endOrder - firstOrder;
    firstOrder = endOrder;
  }

  /**
   * Returns the newest unpromoted record with {@code firm} and {@code key}, or NULL. If that is
   * dead, the table has no live order with them either.
   */
  long findRecord(int firm, long key) {
    long usedBytes = committedPosition + (endOrder - firstOrder) - promotionPosition;
    long indexEntry = getIndexEntry(key);
    long previousAge = -1;
    for (long order = getOrder(base, indexEntry); ; order = getOrder(base, order + CHAIN)) {
      long age = (endOrder - ORDER_BYTES - order) & (NURSERY_BYTES - 1);
      long orderKey = getLong(base, order + KEY);
      if (age <= previousAge || age >= usedBytes || getIndexEntry(orderKey) != indexEntry) {
        return NULL;
      }
      if (orderKey == key && Orders.getFirm(base, order) == firm) {
        return order;
      }
      previousAge = age;
    }
  }
}
