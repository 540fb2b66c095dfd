package dev.novara.book;

import static dev.novara.book.BookMemory.ADDITIONS;
import static dev.novara.book.BookMemory.ADDITION_END;
import static dev.novara.book.BookMemory.INDEXED_END;
import static dev.novara.book.BookMemory.REMOVALS;
import static dev.novara.book.BookMemory.REMOVAL_END;
import static dev.novara.book.BookMemory.RESHAPES;
import static dev.novara.book.BookMemory.RESHAPE_END;
import static dev.novara.book.BookMemory.getReference;
import static dev.novara.book.BookMemory.putReference;
import static org.agrona.UnsafeApi.getInt;
import static org.agrona.UnsafeApi.getLong;
import static org.agrona.UnsafeApi.putInt;
import static org.agrona.UnsafeApi.putLong;

/**
 * The changes since the last commit. A step does only what its result and the next steps need. The
 * commit does the rest from these lists, after the responses, and a rollback reverts them.
 *
 * <pre>
 * addition   int   the order; the commit indexes it by id and by firm
 * removal    long  bits 0-31 the order, with bit 0 set if it stays, bits 32-63 the quantity;
 *                  the commit unlinks and frees an order that does not stay;
 *                  the quantity 0 stands for an inverted day flag
 * reshape    int   a price whose leaf the commit splits, or whose page it caches
 * </pre>
 */
final class RoundChanges {
  static final int INT_LIST_BYTES = OrderBook.MAX_STEPS_PER_ROUND * Integer.BYTES;
  static final long ORDER_STAYS = 1;

  private RoundChanges() {}

  /** A removal is a step's last, or it removes an order that rested or that a step added. */
  static int getMaxRemovalCount(int orderCapacity) {
    int stepCount = OrderBook.MAX_STEPS_PER_ROUND;
    return Math.min(stepCount * (Matcher.WORK_BUDGET + 1), orderCapacity + 2 * stepCount);
  }

  static void recordAddition(long base, long order) {
    appendInt(base, ADDITION_END, (int) order);
  }

  static void recordReshape(long base, int price) {
    appendInt(base, RESHAPE_END, price);
  }

  static void recordRemoval(long base, long orderAndFlag, long quantity) {
    long end = getReference(base, REMOVAL_END);
    putLong(base + end, quantity << Integer.SIZE | orderAndFlag);
    putReference(base, REMOVAL_END, end + Long.BYTES);
  }

  /** Lets {@link OrderIndex} find the orders of this round by id and by firm. */
  static void indexAdditions(long base) {

    long end = getReference(base, ADDITION_END);
    for (long item = getReference(base, INDEXED_END); item != end; item += Integer.BYTES) {
      OrderIndex.insertOrder(base, getReference(base, item));
    }
    putReference(base, INDEXED_END, end);
  }

  static void commit(long base, PricePages pages) {
    indexAdditions(base);
    freeRemovedOrders(base);
    long end = getReference(base, RESHAPE_END);
    for (long item = RESHAPES; item != end; item += Integer.BYTES) {
      pages.reshapeLeaf(getInt(base + item));
    }
    clear(base);
  }

  static void rollback(long base) {
    indexAdditions(base);
    for (long item = getReference(base, REMOVAL_END); item != REMOVALS; ) {
      item -= Long.BYTES;
      long removal = getLong(base + item);
      long order = removal & (Integer.MAX_VALUE - ORDER_STAYS);
      int quantity = (int) (removal >>> Integer.SIZE);
      if (quantity == 0) {
        OrderStore.invertDayFlag(base, order);
      } else {
        OrderStore.restoreQuantity(base, order, quantity);
      }
    }
    for (long item = getReference(base, ADDITION_END); item != ADDITIONS; ) {
      item -= Integer.BYTES;
      long order = getReference(base, item);
      OrderStore.makeTombstone(base, order);
      freeTombstone(base, order);
    }
    clear(base);
  }

  static void clear(long base) {
    putReference(base, ADDITION_END, ADDITIONS);
    putReference(base, INDEXED_END, ADDITIONS);
    putReference(base, REMOVAL_END, REMOVALS);
    putReference(base, RESHAPE_END, RESHAPES);
  }

  private static void freeRemovedOrders(long base) {
    long end = getReference(base, REMOVAL_END);
    for (long item = REMOVALS; item != end; item += Long.BYTES) {
      long order = getReference(base, item);
      if ((order & ORDER_STAYS) == 0) {
        freeTombstone(base, order);
      }
    }
  }

  private static void freeTombstone(long base, long order) {
    OrderIndex.removeOrder(base, order);
    OrderStore.unlinkFromList(base, order);
    OrderStore.freeRecord(base, order);
  }

  private static void appendInt(long base, int endField, int value) {
    long end = getReference(base, endField);
    putInt(base + end, value);
    putReference(base, endField, end + Integer.BYTES);
  }
}
