package dev.novara.book;

import static dev.novara.book.BookMemory.addToInt;
import static dev.novara.book.BookMemory.countZero;
import static dev.novara.book.BookMemory.getInt;
import static dev.novara.book.BookMemory.getUnsignedInt;
import static dev.novara.book.BookMemory.putInt;
import static dev.novara.book.BookMemory.putLong;
import static dev.novara.book.Layout.LEAF;
import static dev.novara.book.Layout.NEXT;
import static dev.novara.book.Layout.NULL;
import static dev.novara.book.Layout.OLD_MAKERS;
import static dev.novara.book.Layout.RANK;
import static dev.novara.book.Layout.TABLE;
import static dev.novara.protocol.OrderFlags.BUY;
import static dev.novara.protocol.OrderFlags.SELL;

/**
 * Loads one side's next makers while its takers reach orders of the table. Each of those would cost
 * a taker a cache miss before its response. A queue is a chain, so a <i>cursor</i> advances by one
 * node in each round of misses that the caller takes anyway. One cursor leads the takers in their
 * queue, and others walk the next leaves side by side. See journal/maker-prefetch.md.
 *
 * <p>A cursor can name a node that has been unlinked or used again. That only wastes its loads,
 * because each field that it follows always holds a reference.
 */
final class MakerPrefetcher {
  /** The takers' queue is loaded this many orders ahead. */
  private static final int MAX_LEAD_ORDERS = 16;

  /** This many leaves after the takers' are loaded, a power of two. */
  private static final int LEAD_LEAVES = 32;

  /** At most this many leaves get a cursor in one round of misses. */
  private static final int MAX_NEW_LEAVES = 6;

  /** A cursor of a later leaf ends after this many orders. */
  private static final long MAX_LEAF_ORDERS = 32;

  private final long base;
  private final long firstNode;
  private final Prefetcher prefetcher;

  /** The node of the last maker of the table, and how many of those the last batch has removed. */
  private final long field;

  // The takers' leaf, its next node to load, and how far that is ahead of them.
  private long queueLeaf;
  private long queueCursor;
  private int leadCount;

  /** The node before the cursor. It and its record are loaded. */
  private long queueNode;

  /** The rank of the last maker of the table until its leaves are selected, or -1. */
  private long takenRank;

  /** The least ranks of the takers' leaf and of the leaves after it that have got a cursor. */
  private final long[] leafRanks = new long[LEAD_LEAVES];

  private int firstLeafIndex;
  private int leafCount;

  /** Pairs of a node, and the count of the orders that its cursor may still load. */
  private final long[] leafCursors = new long[LEAD_LEAVES];

  private int cursorCount;

  MakerPrefetcher(long base, Layout layout, int side, Prefetcher prefetcher) {
    this.base = base;
    this.prefetcher = prefetcher;
    firstNode = layout.firstNode;
    field = getField(side);
  }

  /**
   * Notes that a taker has traded with or canceled {@code order}, which has {@code node} and {@code
   * rank}.
   */
  static void recordMaker(long base, long order, long node, long rank) {
    if (order >= TABLE) {
      long field = getField(rank >>> 31);
      putInt(base, field, node);
      addToInt(base, field + 4, (int) countZero(Orders.getQuantity(base, order)));
    }
  }

  /** Forgets the makers of a batch that is rolled back, or the cursor would run away. */
  static void forgetMakers(long base) {
    putLong(base, getField(BUY), 0);
    putLong(base, getField(SELL), 0);
  }

  private static long getField(long side) {
    return OLD_MAKERS + side * Long.BYTES;
  }

  void initialize() {
    queueLeaf = NULL;
    queueCursor = NULL;
    takenRank = -1;
    leafCount = 0;
    cursorCount = 0;
  }

  /** Follows each batch, and precedes the unlinking of its tombstones. */
  void followTakers() {
    int makerCount = getInt(base, field + 4);
    if (makerCount == 0) {
      return;
    }
    putInt(base, field + 4, 0);
    long node = getUnsignedInt(base, field);
    takenRank = getUnsignedInt(base, node + RANK);
    long takenLeaf = getUnsignedInt(base, node + LEAF);
    leadCount -= makerCount;
    // The takers can also pass the cursor if orders before it are canceled.
    if (takenLeaf != queueLeaf || leadCount < 0 || Orders.getQuantityOfNode(base, queueNode) == 0) {
      queueLeaf = takenLeaf;
      moveCursor(node);
      leadCount = 0;
    }
  }

  /**
   * Advances the cursor of the takers' queue. No branch depends on its loads, so they overlap the
   * misses that the caller takes next.
   */
  void loadNextMaker() {
    long node = queueCursor;
    if (((leadCount - MAX_LEAD_ORDERS) & (firstNode - 1 - node)) < 0) {
      prefetcher.consumeSum(Orders.getQuantityOfNode(base, node) + getInt(base, node + LEAF));
      moveCursor(node);
      leadCount++;
    }
  }

  /** Returns the last order that the cursor of the takers' queue has loaded, or NULL. */
  long getLeadOrder() {
    return queueLeaf == NULL ? NULL : Orders.getOrderOfNode(base, queueNode);
  }

  private void moveCursor(long node) {
    queueNode = node;
    queueCursor = getUnsignedInt(base, node + NEXT);
  }

  /** Lists the cursors' next lines. Those that its last call has listed must be loaded. */
  void advanceLeafCursors() {
    if (cursorCount != 0) {
      listNextNodes();
    }
    // The takers of a narrow book stay at a few long queues, and would restart the cursors often.
    if (takenRank >= 0 && PriceTrie.isWide(base)) {
      selectLeaves(takenRank);
    }
    takenRank = -1;
  }

  private void selectLeaves(long rank) {
    while (leafCount > 1 && getLeafRank(1) <= rank) {
      firstLeafIndex++;
      leafCount--;
    }
    if (leafCount <= 1 || rank < getLeafRank(0)) {
      leafCount = 0;
      addLeafRank(PriceTrie.computeFirstRank(base, PriceTrie.findLeaf(base, rank)));
    }
    if (leafCount < LEAD_LEAVES) {
      addLeafCursors();
    }
  }

  private void addLeafCursors() {
    long leaf = PriceTrie.findLeaf(base, getLeafRank(leafCount - 1));
    int count = Math.min(MAX_NEW_LEAVES, LEAD_LEAVES - Math.max(leafCount, cursorCount));
    for (; count > 0 && (leaf = PriceTrie.findNextLeaf(base, leaf)) != NULL; count--) {
      addLeafRank(PriceTrie.computeFirstRank(base, leaf));
      long node = getUnsignedInt(base, leaf + NEXT);
      prefetcher.addLine(node);
      leafCursors[cursorCount++] = node | MAX_LEAF_ORDERS << 32;
    }
  }

  private void listNextNodes() {
    int keptCount = 0;
    for (int index = 0; index < cursorCount; index++) {
      long cursor = leafCursors[index];
      long next = listNode(cursor & 0xFFFF_FFFFL);
      long remainingCount = (cursor >>> 32) - 1;
      leafCursors[keptCount] = next | remainingCount << 32;
      keptCount += (int) (((firstNode - 1 - next) & -remainingCount) >>> 63);
    }
    cursorCount = keptCount;
  }

  /** Lists the record and the successor of a loaded node, and returns that successor. */
  private long listNode(long node) {
    long next = getUnsignedInt(base, node + NEXT);
    putLong(
        prefetcher.reserveEntries(Long.BYTES), 0, next | Orders.getOrderOfNode(base, node) << 32);
    return next;
  }

  private long getLeafRank(int index) {
    return leafRanks[(firstLeafIndex + index) & (LEAD_LEAVES - 1)];
  }

  private void addLeafRank(long rank) {
    leafRanks[(firstLeafIndex + leafCount++) & (LEAD_LEAVES - 1)] = rank;
  }
}
