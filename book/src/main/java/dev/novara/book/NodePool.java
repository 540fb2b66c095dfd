package dev.novara.book;

import static dev.novara.book.BookMemory.getUnsignedInt;
import static dev.novara.book.BookMemory.putInt;
import static dev.novara.book.Layout.FREE_NODE_TOP;
import static dev.novara.book.Layout.NODE_BYTES;
import static dev.novara.book.Layout.NURSERY_ORDERS;

/**
 * The stack of the free nodes, which lies after the nodes. The node that was freed last is used
 * first, so a new node is mostly in the cache.
 */
final class NodePool {
  private NodePool() {}

  /** Counts the live orders, the tombstones that wait, and the orders since a maintenance. */
  static long countNodes(int capacity) {
    return (long) capacity + TombstoneUnlinker.MAX_WAITING_COUNT + NURSERY_ORDERS;
  }

  static void initialize(long base, Layout layout) {
    long entry = layout.nodesEnd;
    putInt(base, FREE_NODE_TOP, entry);
    for (long node = layout.firstNode; node != layout.nodesEnd; node += NODE_BYTES) {
      putInt(base, entry, node);
      entry += Integer.BYTES;
    }
  }

  /** Returns the node that is allocated after {@code index} others, which must be below 256. */
  static long peekNode(long base, long index) {
    return getUnsignedInt(base, getUnsignedInt(base, FREE_NODE_TOP) + index * Integer.BYTES);
  }

  static long allocateNode(long base) {
    long top = getUnsignedInt(base, FREE_NODE_TOP);
    putInt(base, FREE_NODE_TOP, top + Integer.BYTES);
    return getUnsignedInt(base, top);
  }

  static void freeNode(long base, long node) {
    long top = getUnsignedInt(base, FREE_NODE_TOP) - Integer.BYTES;
    putInt(base, FREE_NODE_TOP, top);
    putInt(base, top, node);
  }
}
