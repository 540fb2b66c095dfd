package dev.novara.book;

import static dev.novara.book.BookMemory.getReference;
import static dev.novara.book.StepRecords.RECORD_BYTES;
import static dev.novara.protocol.runtime.UncheckedArrays.getInt;
import static dev.novara.protocol.runtime.UncheckedArrays.putInt;

import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;

/**
 * Hashes the ids of staged steps, and loads the cache lines that the steps will use. Java has no
 * prefetch instruction, and a load that misses blocks retirement. Each pass is therefore a loop of
 * a few instructions without data-dependent branches, so that all its misses fit in the reorder
 * buffer and overlap.
 */
final class Prefetcher {
  // Sets of types. Type 0 is the highest bit.
  private static final int TARGETING_TYPES =
      Integer.reverse(1 << OrderType.CANCEL | 1 << OrderType.REDUCE | 1 << OrderType.REPLACE);
  private static final int RESTING_TYPES =
      Integer.reverse(1 << OrderType.LIMIT | 1 << OrderType.POST_ONLY | 1 << OrderType.REPLACE);

  /** Above this many nodes, the price levels no longer stay in the cache. */
  private static final int WIDE_NODE_COUNT = 6000;

  private static final int LOADED_HEIGHTS = 3;

  private final long base;

  // A step adds at most LOADED_HEIGHTS nodes and one target, so the indexes are in range.
  private final int[] nodeOffsets = new int[LOADED_HEIGHTS * OrderBook.MAX_STEPS_PER_ROUND];
  private final int[] targetOffsets = new int[OrderBook.MAX_STEPS_PER_ROUND];

  /** Keeps the compiler from removing the loads. An overwritten sum would not. */
  @SuppressWarnings("UnusedVariable")
  private long checksum;

  Prefetcher(long base) {
    this.base = base;
  }

  /**
   * Stores the buckets of the records before {@code end}. A step that adds no order, or has no
   * target, gets the null record for that bucket. Returns the first record whose firm is not below
   * {@code firmCount}, or else {@code end}.
   */
  static long hashIds(long base, long first, long end, long firmCount) {
    long record = first;
    for (; record != end; record += RECORD_BYTES) {
      long header = StepRecords.getHeader(record);
      long firm = header & OrderStore.FIRM_MASK;
      if (firm >= firmCount) {
        break;
      }
      int bucket = (int) OrderStore.getBucket(base, firm, StepRecords.getOrderId(record));
      int targetBucket = (int) OrderStore.getBucket(base, firm, StepRecords.getTargetId(record));
      StepRecords.setBucket(record, bucket & getTypeMask(RESTING_TYPES, header));
      StepRecords.setTargetBucket(record, targetBucket & getTypeMask(TARGETING_TYPES, header));
    }
    return record;
  }

  void prefetch(long first, long end) {
    checksum +=
        PriceTrie.getNodeCount(base) > WIDE_NODE_COUNT
            ? loadOrdersAndLevels(first, end)
            : loadOrders(base, first, end);
  }

  /** Loads each step's buckets, and the order that is probably its target. */
  private static long loadOrders(long base, long first, long end) {
    long sum = 0;
    for (long record = first; record != end; record += RECORD_BYTES) {
      sum += getReference(base, StepRecords.getBucket(record));
      sum += OrderStore.touchOrder(base, getReference(base, StepRecords.getTargetBucket(record)));
    }
    return sum;
  }

  /** Also loads the three lowest nodes of each new order's price, and the targets' nodes. */
  private long loadOrdersAndLevels(long first, long end) {
    int[] nodes = nodeOffsets;
    int[] targets = targetOffsets;
    long nodeCount = 0;
    long targetCount = 0;
    for (long record = first; record != end; record += RECORD_BYTES) {
      long header = StepRecords.getHeader(record);
      int key = PriceTrie.getLevelKey(StepRecords.getPrice(record));
      for (int height = 0; height < LOADED_HEIGHTS; height++) {
        int bucket = (int) PriceTrie.getBucket(base, key >>> (height * PriceTrie.DIGIT_BITS));
        putInt(nodes, nodeCount + height, bucket);
      }
      nodeCount += LOADED_HEIGHTS & getTypeMask(RESTING_TYPES, header);
      putInt(targets, targetCount, (int) StepRecords.getTargetBucket(record));
      targetCount -= getTypeMask(TARGETING_TYPES, header);
    }
    for (long index = 0; index != nodeCount; index++) {
      putInt(nodes, index, (int) getReference(base, getInt(nodes, index)));
    }
    long sum = loadOrders(base, first, end);
    for (long index = 0; index != nodeCount; index++) {
      sum += PriceTrie.touchNode(base, getInt(nodes, index));
    }
    for (long index = 0; index != targetCount; index++) {
      long target = getReference(base, getInt(targets, index));
      sum += PriceTrie.touchAncestors(base, OrderStore.getLevel(base, target));
    }
    for (long index = 0; index != nodeCount; index += LOADED_HEIGHTS) {
      sum += PriceTrie.touchLastOrder(base, getInt(nodes, index));
    }
    return sum;
  }

  /** Returns all ones if the step's type is in the set {@code types}, or else 0. */
  private static int getTypeMask(int types, long header) {
    return types << StepBatch.unpackType(header) >> (Integer.SIZE - 1);
  }
}
