package dev.novara.book;

import static dev.novara.book.BookMemory.addToInt;
import static dev.novara.book.BookMemory.getInt;
import static dev.novara.book.BookMemory.getUnsignedInt;
import static dev.novara.book.BookMemory.putInt;
import static dev.novara.book.BookMemory.putLong;
import static dev.novara.book.Layout.COUNTED_QUANTITY;
import static dev.novara.book.Layout.LEAF;
import static dev.novara.book.Layout.NEXT;
import static dev.novara.book.Layout.NULL;
import static dev.novara.book.Layout.OLD_MAKERS;
import static dev.novara.book.Layout.RANK;
import static dev.novara.book.Layout.TABLE;
import static dev.novara.protocol.OrderFlags.BUY;
import static dev.novara.protocol.OrderFlags.SELL;

/**
 * Lists the lines of one side's next makers for the {@link Prefetcher}, while takers reach orders of
 * the table. Such a maker costs a taker two dependent cache misses, before its response. A queue is
 * a chain, so each <i>cursor</i> advances by one node in a slice of the {@link Maintenance}. One
 * cursor leads the takers in their queue, and others walk the next leaves at the same time.
 *
 * <p>A cursor can name a node that has been freed or used again. That only wastes its loads, because
 * each field that it follows always holds a reference.
 */
final class MakerPrefetcher {
  /** The takers' queue is loaded this many orders ahead. */
  private static final int MAX_LEAD_ORDERS = Integer.getInteger("lead", 16);

  /** This many leaves after the takers' are loaded, a power of two. */
  private static final int LEAD_LEAVES = Integer.getInteger("leaves", 32);

  private static final int MAX_NEW_LEAVES = Integer.getInteger("newleaves", 6);

  /** A cursor of a later leaf ends after this many orders. */
  private static final long MAX_LEAF_ORDERS = 256;

  private final long base;
  private final long firstNode;
  private final Prefetcher prefetcher;

  /** The node of the last maker of the table, and the count of those since the last slice. */
  private final long field;

  private long queueLeaf;
  private long queueCursor;
  private int leadCount;

  // The node before the cursor, and its record, which is not loaded yet.
  private long queueNode;
  private long queueRecord;

  /** The rank and the leaf of the last maker of the table, until the next slice. */
  private long takenRank;

  private long takenLeaf;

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

  /** Notes that a taker has removed {@code order}, which has {@code node} and {@code rank}. */
  static void recordMaker(long base, long order, long node, long rank) {
    if (order >= TABLE) {
      long field = getField(rank >>> 31);
      putInt(base, field, node);
      addToInt(base, field + 4, 1);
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
    queueRecord = NULL;
    takenLeaf = NULL;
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
    takenLeaf = getUnsignedInt(base, node + LEAF);
    leadCount -= makerCount;
    // The takers can also pass the cursor if orders before it are canceled.
    if (takenLeaf != queueLeaf
        || leadCount < 0
        || getInt(base, queueNode + COUNTED_QUANTITY) == 0
        || Orders.getOrderOfNode(base, queueNode) != queueRecord) {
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
      prefetcher.consumeSum(getInt(base, queueRecord));
      moveCursor(node);
      leadCount++;
    }
  }

  private void moveCursor(long node) {
    queueNode = node;
    queueRecord = Orders.getOrderOfNode(base, node);
    queueCursor = getUnsignedInt(base, node + NEXT);
  }

  /** Follows the loads of the lines that its last call has listed. */
  void advanceLeafCursors() {
    if (cursorCount != 0) {
      listNextNodes();
    }
    if (takenLeaf != NULL) {
      selectLeaves(takenRank);
      takenLeaf = NULL;
    }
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
    putLong(prefetcher.reserveEntries(Long.BYTES), 0, next | Orders.getOrderOfNode(base, node) << 32);
    return next;
  }

  private long getLeafRank(int index) {
    return leafRanks[(firstLeafIndex + index) & (LEAD_LEAVES - 1)];
  }

  private void addLeafRank(long rank) {
    leafRanks[(firstLeafIndex + leafCount++) & (LEAD_LEAVES - 1)] = rank;
  }
}
