package dev.novara.book;

import static dev.novara.book.BookMemory.getInt;
import static dev.novara.book.BookMemory.getUnsignedInt;
import static dev.novara.book.Layout.NEXT;
import static dev.novara.book.Layout.NODE_BYTES;
import static dev.novara.book.Layout.NULL;
import static dev.novara.book.Layout.NURSERY;
import static dev.novara.book.Layout.RANK;
import static dev.novara.book.Layout.TABLE;

import java.util.Arrays;

/**
 * Loads the orders that takers will reach next, while they consume old orders quickly, as a sweep
 * or a moving price does. A queue is a chain of dependent cache misses, so it follows the queues of
 * several leaves at once. It changes nothing, and a stale cursor only loads a useless line.
 */
final class MakerPrefetcher {
  private static final int CURSOR_COUNT = 16;

  /** Fewer fills of old orders in one commit do not predict more. */
  private static final int MIN_FILL_COUNT = 4;

  /** It loads twice as many orders as were filled, until it is this many ahead. */
  private static final int MAX_LEAD_COUNT = 8192;

  private static final int MAX_ROUNDS_PER_COMMIT = 2;

  private final long base;
  private final Prefetcher prefetcher;

  /** Nodes. A lesser reference marks a cursor that has reached the end of its queue. */
  private final long[] cursors = new long[CURSOR_COUNT];

  /** A rank of the last leaf that has had a cursor. */
  private long frontierRank;

  private int leadCount;
  private int fillCount;
  private long makerRank;

  MakerPrefetcher(long base, Prefetcher prefetcher) {
    this.base = base;
    this.prefetcher = prefetcher;
  }

  void recordFill(long maker, long rank) {
    fillCount += (int) ((TABLE - 1 - maker) >>> 63);
    makerRank = rank;
  }

  /** Follows each commit. */
  void prefetchIfDue() {
    if (fillCount >= MIN_FILL_COUNT) {
      prefetchMakers();
    }
    fillCount = 0;
  }

  private void prefetchMakers() {
    leadCount = Math.max(0, leadCount - fillCount);
    if (frontierRank <= makerRank || (frontierRank ^ makerRank) >>> 31 != 0 || leadCount == 0) {
      frontierRank = makerRank;
      leadCount = 0;
      Arrays.fill(cursors, NULL);
    }
    int roundCount = Math.min(MAX_ROUNDS_PER_COMMIT, Math.ceilDiv(2 * fillCount, CURSOR_COUNT));
    for (; roundCount > 0 && leadCount < MAX_LEAD_COUNT && tryFillCursors(); roundCount--) {
      prefetcher.consumeSum(runCursorPass(base, cursors));
      leadCount += CURSOR_COUNT;
    }
  }

  /** Gives each cursor at its end the next leaf. Returns false if the side has too few. */
  private boolean tryFillCursors() {
    long firstNode = Orders.getNode(base, NURSERY);
    long leaf = NULL;
    for (int index = 0; index < CURSOR_COUNT; index++) {
      if (cursors[index] < firstNode) {
        leaf =
            PriceTrie.findNextLeaf(
                base, leaf == NULL ? PriceTrie.findLeaf(base, frontierRank) : leaf);
        if (leaf == NULL) {
          return false;
        }
        cursors[index] = getUnsignedInt(base, leaf + NEXT);
        frontierRank = getUnsignedInt(base, cursors[index] + RANK);
      }
    }
    return true;
  }

  private static int runCursorPass(long base, long[] cursors) {
    int sum = 0;
    for (int index = 0; index < CURSOR_COUNT; index++) {
      long node = cursors[index];
      sum += Orders.getQuantityOfNode(base, node) + getInt(base, node + NODE_BYTES - Integer.BYTES);
      cursors[index] = getUnsignedInt(base, node + NEXT);
    }
    return sum;
  }
}
