package dev.novara.book;

import static dev.novara.book.BookMemory.getLong;
import static dev.novara.book.BookMemory.getUnsignedInt;
import static dev.novara.book.BookMemory.putInt;
import static dev.novara.book.BookMemory.putLong;
import static dev.novara.book.Layout.BEST_ORDERS;
import static dev.novara.protocol.OrderFlags.BUY;
import static dev.novara.protocol.OrderFlags.SELL;

/**
 * Where the search for each side's best order starts. No live queued order of the side precedes the
 * stored rank. The stored order, unless it is NULL, is queued, has that rank, and precedes all
 * other live orders. It can be a tombstone.
 *
 * <pre>
 * 0  the order    4  the rank
 * </pre>
 */
final class BestOrders {
  private BestOrders() {}

  static long getOrder(long base, int side) {
    return getUnsignedInt(base, getField(side));
  }

  static long getRank(long base, int side) {
    return getUnsignedInt(base, getField(side) + 4);
  }

  static void setOrder(long base, long order, long rank) {
    putLong(base, getField(rank >>> 31), order | rank << 32);
  }

  /** Follows the queueing of {@code order}. Whether it is the best is unpredictable. */
  static void offerOrder(long base, long order, long rank) {
    long field = getField(rank >>> 31);
    long word = getLong(base, field);
    long betterMask = (rank - (word >>> 32)) >> 63;
    putLong(base, field, word ^ ((word ^ (order | rank << 32)) & betterMask));
  }

  /** Must precede the unlinking of tombstones, and follow the promotion of orders. */
  static void forgetDeadOrders(long base) {
    forgetIfDead(base, BUY);
    forgetIfDead(base, SELL);
  }

  /** Must follow the return of removed orders, and each change of a horizon. */
  static void forgetAll(long base) {
    putLong(base, getField(BUY), 0);
    putLong(base, getField(SELL), 0);
  }

  private static void forgetIfDead(long base, int side) {
    long order = getOrder(base, side);
    putInt(base, getField(side), order & -Orders.getQuantity(base, order) >> 31);
  }

  private static long getField(long side) {
    return BEST_ORDERS + side * Long.BYTES;
  }
}
