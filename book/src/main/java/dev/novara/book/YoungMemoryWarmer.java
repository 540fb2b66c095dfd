package dev.novara.book;

import static dev.novara.book.BookMemory.getInt;
import static dev.novara.book.BookMemory.getLong;
import static dev.novara.book.BookMemory.getUnsignedInt;
import static dev.novara.book.Layout.LEAF;
import static dev.novara.book.Layout.NEXT;
import static dev.novara.book.Layout.NULL;
import static dev.novara.book.Layout.NURSERY;
import static dev.novara.book.Layout.NURSERY_BYTES;
import static dev.novara.book.Layout.ORDER_BYTES;

/**
 * Loads, a few lines in each call, the memory that nearly every request needs: the nursery's index,
 * its newest and its next records, their prices and nodes, and the best orders. See
 * journal/race-after-idle.md.
 */
final class YoungMemoryWarmer {
  private static final int LINE_BYTES = 64;
  private static final int LINES_PER_CALL = 16;

  /** The size of the index, and of the range of records. */
  private static final int RANGE_BYTES = Short.BYTES << Layout.NURSERY_INDEX_BITS;

  private static final int FREE_RECORD_BYTES = 256 * ORDER_BYTES;

  /** A walk visits at most this many nodes of a side, from its best order on. */
  private static final int MAX_WALK_NODES = 48;

  /** Each node of a walk can be a cache miss, so a walk exceeds the last by only this many. */
  private static final int WALK_INCREMENT_NODES = 2;

  private static final int CALLS_PER_WALK = 8;

  private final long base;
  private final OrderSearch search;

  private long offset;
  private int callCount;
  private int walkNodeCount;
  private long walkedStep;

  /** Keeps the compiler from removing the loads. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchChecksum;

  YoungMemoryWarmer(long base, OrderSearch search) {
    this.base = base;
    this.search = search;
  }

  /** In some calls, loads the orders that the next takers trade with. */
  void loadBestOrders(long lastStep) {
    if (++callCount % CALLS_PER_WALK != 0) {
      return;
    }
    walkNodeCount = lastStep == walkedStep ? walkNodeCount : 0;
    walkedStep = lastStep;
    walkNodeCount = Math.min(walkNodeCount + WALK_INCREMENT_NODES, MAX_WALK_NODES);
    long order = search.findBestOrder(callCount / CALLS_PER_WALK & 1);
    if (order == NULL) {
      return;
    }
    long node = Orders.getNode(base, order);
    long leaf = getUnsignedInt(base, node + LEAF);
    long sum = 0;
    for (int count = 0; count < walkNodeCount && leaf != NULL; count++) {
      if (node == leaf) {
        leaf = PriceTrie.findNextLeaf(base, leaf);
        node = leaf;
      } else {
        sum += Orders.getQuantityOfNode(base, node);
      }
      node = getUnsignedInt(base, node + NEXT);
    }
    prefetchChecksum = sum;
  }

  /** {@code allocationPosition} is the monotonic byte position of the next nursery record. */
  void loadNextLines(long allocationPosition) {
    long sum = 0;
    for (int count = 0; count < LINES_PER_CALL; count++) {
      offset = (offset + LINE_BYTES) & (RANGE_BYTES - 1);
      long order =
          NURSERY + ((allocationPosition + FREE_RECORD_BYTES - offset) & (NURSERY_BYTES - 1));
      sum +=
          getLong(base, Layout.NURSERY_INDEX + offset)
              + getLong(base, order)
              + getInt(base, Orders.getNurseryPriceField(order))
              + getLong(base, Orders.getNode(base, order));
    }
    prefetchChecksum = sum;
  }
}
