package dev.novara.book;

import static dev.novara.book.BookMemory.FREE_NODE;
import static dev.novara.book.BookMemory.NODE_BUCKETS;
import static dev.novara.book.BookMemory.NODE_COUNT;
import static dev.novara.book.BookMemory.NULL;
import static dev.novara.book.BookMemory.PENDING_TOTALS;
import static dev.novara.book.BookMemory.RETAINED_HEAD;
import static dev.novara.book.BookMemory.RETAINED_LIMIT;
import static dev.novara.book.BookMemory.RETAINED_MASK;
import static dev.novara.book.BookMemory.RETAINED_QUEUE;
import static dev.novara.book.BookMemory.RETAINED_TAIL;
import static dev.novara.book.BookMemory.getReference;
import static dev.novara.book.BookMemory.putReference;
import static org.agrona.UnsafeApi.getInt;
import static org.agrona.UnsafeApi.getLong;
import static org.agrona.UnsafeApi.putInt;
import static org.agrona.UnsafeApi.putLong;

import org.agrona.BitUtil;

/**
 * The price levels of both sides, as a 64-way trie whose nodes are found by hashing their key (an
 * x-fast trie). Bids are always below asks, so the sides share one price axis.
 *
 * <p>A level is a leaf, at height 0, with the key {@code 2^31 + price}. The key of a parent is that
 * of its child shifted right by 6, so keys are unique over all heights, and the root's is 0.
 *
 * <pre>
 *  0  level: previous and next link of its circular order queue
 *     inner node: bitmap of the children that hold quantity
 *  8  bits 0-55 total quantity (up to MAX_SUM_HEIGHT), bits 56-63 reference count
 * 16  key
 * 20  next node in the hash chain or in the free list
 * 24  parent
 * </pre>
 *
 * <p>An inner node is referenced by its allocated children. A level that becomes empty is
 * referenced by a FIFO queue, and is freed only when it leaves that queue at a commit. So the
 * levels near the spread empty and refill without a change of structure, and a rollback finds every
 * level that it needs.
 *
 * <p>Changes to the totals from height 2 up collect in a few pending entries, one for each recently
 * used node of that height. A store whose address is the end of a long chain of loads would delay
 * the loads of the next step.
 */
final class PriceTrie {
  static final int DIGIT_BITS = 6;
  static final int DIGIT_MASK = (1 << DIGIT_BITS) - 1;

  /** The greatest height with totals. It has 128 keys, so higher totals would save little. */
  static final int MAX_SUM_HEIGHT = 4;

  static final int PREVIOUS = 0;
  static final int NEXT = 4;

  private static final int PENDING_COUNT = 8;
  private static final int PENDING_NODE = 0;
  private static final int PENDING_DELTA = 8;
  private static final int PENDING_ENTRY_BYTES = 16;

  static final int PENDING_BYTES = PENDING_COUNT * PENDING_ENTRY_BYTES;

  private static final int BITMAP = 0;
  private static final int TOTAL = 8;
  private static final int KEY = 16;
  private static final int CHAIN = 20;
  private static final int PARENT = 24;
  private static final int NODE_BYTES = 28;

  private static final int REFERENCE_BITS = 8;
  private static final long ONE_REFERENCE = 1L << (Long.SIZE - REFERENCE_BITS);
  private static final long QUANTITY_MASK = ONE_REFERENCE - 1;
  private static final int ROOT_KEY = 0;
  private static final int MAX_RETAINED_LEVELS = 1024;
  private static final int BUCKETS_PER_LEVEL = 4;
  private static final int MAX_BUCKET_COUNT = 1 << 23;

  private final BucketTable buckets;
  private final int retainedLimit;
  private final int queueLength;
  private final int queueRegion;
  private final int nodeCapacity;
  private final int nodeRegion;

  /** Reserves room for the worst case, in which no two levels share a parent. */
  PriceTrie(BookMemory.Layout layout, int orderCapacity) {
    retainedLimit = Math.min(orderCapacity, MAX_RETAINED_LEVELS);
    int levelCapacity = orderCapacity + retainedLimit + OrderBook.MAX_STEPS_PER_ROUND;
    int maxRetainedCount = Math.min(levelCapacity, retainedLimit + UndoLog.MAX_CHANGES_PER_ROUND);
    queueLength = BitUtil.findNextPositivePowerOfTwo(maxRetainedCount);
    queueRegion = layout.reserveRegion(queueLength, Integer.BYTES);
    int nodeCount = 1;
    for (long keyCount = 1L << 31; keyCount > 0; keyCount >>= DIGIT_BITS) {
      nodeCount += (int) Math.min(keyCount, levelCapacity);
    }
    nodeCapacity = nodeCount;
    buckets =
        new BucketTable(layout, Math.min(BUCKETS_PER_LEVEL * levelCapacity, MAX_BUCKET_COUNT));
    nodeRegion = layout.reserveRegion(nodeCapacity, NODE_BYTES);
  }

  /** Builds an empty trie in zeroed memory. */
  void initialize(long base, long hashSeed) {
    buckets.initialize(base, NODE_BUCKETS, hashSeed);
    putReference(base, RETAINED_QUEUE, queueRegion);
    putInt(base + RETAINED_MASK, queueLength - 1);
    putInt(base + RETAINED_LIMIT, retainedLimit);
    putReference(base, FREE_NODE, nodeRegion);
    BookMemory.linkRecords(base, nodeRegion, nodeCapacity, NODE_BYTES, CHAIN);
    addToTotal(base, allocateNode(base, ROOT_KEY), ONE_REFERENCE);
  }

  static int getLevelKey(int price) {
    return price | Integer.MIN_VALUE;
  }

  static int getNodeCount(long base) {
    return getInt(base + NODE_COUNT);
  }

  static int getPrice(long base, long level) {
    return getKey(base, level) & Integer.MAX_VALUE;
  }

  static long getQuantity(long base, long node) {
    return getLong(base + node + TOTAL) & QUANTITY_MASK;
  }

  static long getBitmap(long base, long node) {
    return getLong(base + node + BITMAP);
  }

  /** Returns the node with {@code key}, or NULL. */
  static long findNode(long base, int key) {
    long node = getReference(base, getBucket(base, key));
    while (getKey(base, node) != key && node != NULL) {
      node = getReference(base, node + CHAIN);
    }
    return node;
  }

  /** Returns the level of {@code price}. The caller must add quantity to it. */
  static long findOrCreateLevel(long base, int price) {
    long level = findNode(base, getLevelKey(price));
    return level != NULL ? level : createLevel(base, getLevelKey(price));
  }

  /** Returns the first level with quantity from {@code price} inclusive, or NULL. */
  static long findOccupiedLevel(long base, int price, boolean isAscending) {
    int key = getLevelKey(price);
    long candidates = getBitmap(base, findNode(base, key >>> DIGIT_BITS));
    candidates &= isAscending ? -1L << key : -1L >>> ~key;
    while (candidates == 0) {
      key >>>= DIGIT_BITS;
      if (key == ROOT_KEY) {
        return NULL;
      }
      candidates = getBitmap(base, findNode(base, key >>> DIGIT_BITS));
      candidates &= isAscending ? -2L << key : (1L << key) - 1;
    }
    key = (key & ~DIGIT_MASK) | selectDigit(candidates, isAscending);
    // Only the key of a level has the sign bit set.
    while (key > 0) {
      key = key << DIGIT_BITS | selectDigit(getBitmap(base, findNode(base, key)), isAscending);
    }
    return findNode(base, key);
  }

  /**
   * Adds {@code delta} to the level's quantity and to the totals above it, and returns true if the
   * level is then empty. The caller marks a level that became empty or occupied.
   */
  static boolean addToTotals(long base, long level, long delta) {
    long total = addToTotal(base, level, delta);
    long parent = getParent(base, level);
    addToTotal(base, parent, delta);
    long entry = getPendingEntry(base, getKey(base, level) >>> (2 * DIGIT_BITS));
    if (getReference(entry, PENDING_NODE) != getParent(base, parent)) {
      flushEntry(base, entry);
      putReference(entry, PENDING_NODE, getParent(base, parent));
    }
    putLong(entry + PENDING_DELTA, getLong(entry + PENDING_DELTA) + delta);
    return total << REFERENCE_BITS == 0;
  }

  static void addQuantity(long base, long level, long quantity) {
    if (getQuantity(base, level) == 0) {
      toggleAncestorBits(base, level);
    }
    addToTotals(base, level, quantity);
  }

  static void subtractQuantity(long base, long level, long quantity) {
    if (addToTotals(base, level, -quantity)) {
      markEmpty(base, level);
    }
  }

  static void markEmpty(long base, long level) {
    LevelCache.removeLevel(base, getPrice(base, level));
    if (getLong(base + level + TOTAL) == 0) {
      retainLevel(base, level);
    }
    toggleAncestorBits(base, level);
  }

  /** Makes the totals above height 1 exact. */
  static void flushTotals(long base) {
    for (int index = 0; index < PENDING_COUNT; index++) {
      flushEntry(base, getPendingEntry(base, index));
    }
  }

  /** Releases the oldest retained levels, about as many as emptied since the last call. */
  static void releaseLevels(long base) {
    int head = getInt(base + RETAINED_HEAD);
    int excessCount = getInt(base + RETAINED_TAIL) - head - getInt(base + RETAINED_LIMIT);
    if (excessCount <= 0) {
      return;
    }
    flushTotals(base);
    for (; excessCount > 0; excessCount--) {
      long node = getReference(base, getQueueSlot(base, head++));
      // The totals above MAX_SUM_HEIGHT hold no quantity, but a node with quantity has children.
      while (addToTotal(base, node, -ONE_REFERENCE) == 0) {
        freeNode(base, node);
        node = getParent(base, node);
      }
    }
    putInt(base + RETAINED_HEAD, head);
  }

  /** Loads the cache lines of the node, and returns a meaningless value. */
  static long touchNode(long base, long node) {
    return getBitmap(base, node) + getParent(base, node);
  }

  /** Loads the cache lines of the level and its two nearest ancestors, as {@link #touchNode}. */
  static long touchAncestors(long base, long level) {
    long parent = getParent(base, level);
    return getBitmap(base, level)
        + getBitmap(base, parent)
        + touchNode(base, getParent(base, parent));
  }

  /** If the node is a level, loads the start of its last order. Returns a meaningless value. */
  static long touchLastOrder(long base, long node) {
    long levelMask = getKey(base, node) >> 31;
    return getReference(base, (getReference(base, node + PREVIOUS) & levelMask) + NEXT);
  }

  private static void retainLevel(long base, long level) {
    int tail = getInt(base + RETAINED_TAIL);
    putReference(base, getQueueSlot(base, tail), level);
    putInt(base + RETAINED_TAIL, tail + 1);
    addToTotal(base, level, ONE_REFERENCE);
  }

  private static long getQueueSlot(long base, int position) {
    long index = position & getInt(base + RETAINED_MASK);
    return getReference(base, RETAINED_QUEUE) + index * Integer.BYTES;
  }

  private static int selectDigit(long bitmap, boolean isAscending) {
    return isAscending
        ? Long.numberOfTrailingZeros(bitmap)
        : DIGIT_MASK - Long.numberOfLeadingZeros(bitmap);
  }

  private static long getPendingEntry(long base, int key) {
    return base + (long) (key & (PENDING_COUNT - 1)) * PENDING_ENTRY_BYTES + PENDING_TOTALS;
  }

  /** Updates heights 2 to {@link #MAX_SUM_HEIGHT}. An entry of a freed node has a delta of 0. */
  private static void flushEntry(long base, long entry) {
    long delta = getLong(entry + PENDING_DELTA);
    putLong(entry + PENDING_DELTA, 0);
    long node = getReference(entry, PENDING_NODE);
    addToTotal(base, node, delta);
    node = getParent(base, node);
    addToTotal(base, node, delta);
    addToTotal(base, getParent(base, node), delta);
  }

  /** Propagates a change between empty and occupied from {@code node} upward. */
  private static void toggleAncestorBits(long base, long node) {
    for (long parent = getParent(base, node); parent != NULL; parent = getParent(base, parent)) {
      long bit = 1L << getKey(base, node);
      long bitmap = getBitmap(base, parent);
      putLong(base + parent + BITMAP, bitmap ^ bit);
      if ((bitmap & ~bit) != 0) {
        return;
      }
      node = parent;
    }
  }

  /** Allocates the level and each missing ancestor. */
  private static long createLevel(long base, int key) {
    long level = allocateNode(base, key);
    putReference(base, level + PREVIOUS, level);
    putReference(base, level + NEXT, level);
    for (long node = level; ; ) {
      int parentKey = getKey(base, node) >>> DIGIT_BITS;
      long parent = findNode(base, parentKey);
      if (parent != NULL) {
        setParent(base, node, parent);
        return level;
      }
      parent = allocateNode(base, parentKey);
      setParent(base, node, parent);
      node = parent;
    }
  }

  private static void setParent(long base, long node, long parent) {
    putReference(base, node + PARENT, parent);
    addToTotal(base, parent, ONE_REFERENCE);
  }

  private static long allocateNode(long base, int key) {
    long node = getReference(base, FREE_NODE);
    if (node == NULL) {
      throw new IllegalStateException("all price trie nodes are in use");
    }
    putReference(base, FREE_NODE, getReference(base, node + CHAIN));
    long bucket = getBucket(base, key);
    putLong(base + node + BITMAP, 0);
    putInt(base + node + KEY, key);
    putReference(base, node + CHAIN, getReference(base, bucket));
    putReference(base, bucket, node);
    putInt(base + NODE_COUNT, getNodeCount(base) + 1);
    return node;
  }

  private static void freeNode(long base, long node) {
    long link = getBucket(base, getKey(base, node));
    while (getReference(base, link) != node) {
      link = getReference(base, link) + CHAIN;
    }
    putReference(base, link, getReference(base, node + CHAIN));
    putReference(base, node + CHAIN, getReference(base, FREE_NODE));
    putReference(base, FREE_NODE, node);
    putInt(base + NODE_COUNT, getNodeCount(base) - 1);
  }

  private static long addToTotal(long base, long node, long delta) {
    long total = getLong(base + node + TOTAL) + delta;
    putLong(base + node + TOTAL, total);
    return total;
  }

  static long getBucket(long base, int key) {
    return BucketTable.getBucket(base, NODE_BUCKETS, key, 0);
  }

  private static int getKey(long base, long node) {
    return getInt(base + node + KEY);
  }

  private static long getParent(long base, long node) {
    return getReference(base, node + PARENT);
  }
}
