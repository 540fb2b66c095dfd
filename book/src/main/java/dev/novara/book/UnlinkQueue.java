package dev.novara.book;

import static dev.novara.book.BookMemory.UNLINK_END;
import static dev.novara.book.BookMemory.UNLINK_QUEUE;
import static dev.novara.book.BookMemory.getReference;
import static dev.novara.book.BookMemory.putReference;

/**
 * The orders that the current round canceled. They stay linked into their level's queue and their
 * firm's list, as tombstones. An old order's four neighbors are rarely cached, so its unlinking
 * waits for the commit. There it follows the response, and the stores' cache misses overlap.
 */
final class UnlinkQueue {
  /** Further cancels of a round unlink at once. It bounds the tombstones that a scan can meet. */
  static final int MAX_ORDERS_PER_ROUND = 256;

  static final int REGION_BYTES = MAX_ORDERS_PER_ROUND * Integer.BYTES;

  private UnlinkQueue() {}

  static void clear(long base) {
    putReference(base, UNLINK_END, UNLINK_QUEUE);
  }

  static int getFreeCount(long base) {
    return (UNLINK_QUEUE + REGION_BYTES - (int) getReference(base, UNLINK_END)) >> 2;
  }

  static void add(long base, long order) {
    long end = getReference(base, UNLINK_END);
    putReference(base, UNLINK_END, end + Integer.BYTES);
    putReference(base, end, order);
  }

  static void commit(long base) {
    long end = getReference(base, UNLINK_END);
    for (long entry = UNLINK_QUEUE; entry != end; entry += Integer.BYTES) {
      OrderStore.freeTombstone(base, getReference(base, entry));
    }
    clear(base);
  }

  /** Precedes the undo log's changes: a tombstone was the last change to its order. */
  static void rollback(long base) {
    long end = getReference(base, UNLINK_END);
    for (long entry = UNLINK_QUEUE; entry != end; entry += Integer.BYTES) {
      OrderStore.undoTombstone(base, getReference(base, entry));
    }
    clear(base);
  }
}
