package dev.novara.book;

import static dev.novara.book.BookMemory.getReference;
import static dev.novara.book.StepRecords.RECORD_BYTES;

import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;

/**
 * Hashes the ids of staged steps, and loads the cache lines that the steps will use. Java has no
 * prefetch instruction, and a load that misses blocks retirement. Each pass is therefore a loop of
 * a few instructions without data-dependent branches, so that all its misses fit in the reorder
 * buffer and overlap. A pass follows one more reference than the pass before it.
 */
final class Prefetcher {
  // Sets of types. Type 0 is the highest bit.
  private static final int TARGETING_TYPES =
      Integer.reverse(1 << OrderType.CANCEL | 1 << OrderType.REDUCE | 1 << OrderType.REPLACE);
  private static final int RESTING_TYPES =
      Integer.reverse(1 << OrderType.LIMIT | 1 << OrderType.POST_ONLY | 1 << OrderType.REPLACE);

  /** Above this many nodes, the price levels no longer stay in the cache. */
  private static final int WIDE_NODE_COUNT = 6000;

  private static final int MAX_STEP_COUNT = OrderBook.MAX_STEPS_PER_ROUND;

  private final long base;
  private final int[] offsets = new int[2 * MAX_STEP_COUNT];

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
    long sum = loadBuckets(base, first, end) + loadTargets(base, first, end);
    if (PriceTrie.getNodeCount(base) > WIDE_NODE_COUNT) {
      sum += loadLevels(first, end);
    }
    checksum += sum;
  }

  private static long loadBuckets(long base, long first, long end) {
    long sum = 0;
    for (long record = first; record != end; record += RECORD_BYTES) {
      sum += getReference(base, StepRecords.getBucket(record));
      sum += getReference(base, StepRecords.getTargetBucket(record));
    }
    return sum;
  }

  private static long loadTargets(long base, long first, long end) {
    long sum = 0;
    for (long record = first; record != end; record += RECORD_BYTES) {
      sum += OrderStore.touchOrder(base, getReference(base, StepRecords.getTargetBucket(record)));
    }
    return sum;
  }

  /** Loads the level, its parent and its last order for new orders, and the targets' levels. */
  private long loadLevels(long first, long end) {
    int count = 0;
    for (long record = first; record != end; record += RECORD_BYTES) {
      int key = PriceTrie.getLevelKey(StepRecords.getPrice(record));
      offsets[count] = (int) PriceTrie.getBucket(base, key);
      offsets[count + 1] = (int) PriceTrie.getBucket(base, key >>> PriceTrie.DIGIT_BITS);
      count += 2 & getTypeMask(RESTING_TYPES, StepRecords.getHeader(record));
    }
    for (int index = 0; index < count; index++) {
      offsets[index] = (int) getReference(base, offsets[index]);
    }
    long sum = 0;
    for (int index = 0; index < count; index++) {
      sum += PriceTrie.touchNode(base, offsets[index]);
    }
    for (long record = first; record != end; record += RECORD_BYTES) {
      long target = getReference(base, StepRecords.getTargetBucket(record));
      sum += PriceTrie.touchParent(base, OrderStore.getLevel(base, target));
    }
    for (int index = 0; index < count; index += 2) {
      sum += PriceTrie.touchLastOrder(base, offsets[index]);
    }
    return sum;
  }

  /** Returns all ones if the step's type is in the set {@code types}, or else 0. */
  private static int getTypeMask(int types, long header) {
    return types << StepBatch.unpackType(header) >> (Integer.SIZE - 1);
  }
}
