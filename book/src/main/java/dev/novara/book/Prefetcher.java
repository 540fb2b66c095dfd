package dev.novara.book;

import static dev.novara.book.BookMemory.getReference;
import static dev.novara.book.StepRecords.RECORD_BYTES;

import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;

/**
 * Finds the probable targets of the staged steps, and loads the cache lines that the steps will
 * use. Java has no prefetch instruction, and a load that misses blocks retirement. Each pass is
 * therefore a loop of a few instructions without data-dependent branches, so that all its misses
 * fit in the reorder buffer and overlap.
 */
final class Prefetcher {
  /** A set of types. Type 0 is the highest bit. */
  private static final int TARGETING_TYPES =
      Integer.reverse(1 << OrderType.CANCEL | 1 << OrderType.REDUCE | 1 << OrderType.REPLACE);

  /** Above one order for this many buckets, a target is often not the first of its chain. */
  private static final int CROWDED_BUCKETS_PER_ORDER = 4;

  private final long base;
  private final long crowdedOrderCount;

  /** Keeps the compiler from removing the loads. An overwritten sum would not. */
  @SuppressWarnings("UnusedVariable")
  private long checksum;

  Prefetcher(long base) {
    this.base = base;
    crowdedOrderCount = BucketTable.getBucketCount(base) / CROWDED_BUCKETS_PER_ORDER;
  }

  /** Replaces the handle of each record before {@code end} by an order, live or not, or NULL. */
  void prepareSteps(long first, long end, boolean isWide) {
    hashIds(base, first, end);
    long sum = loadTargets(base, first, end);
    if (OrderStore.getOrderCount(base) > crowdedOrderCount) {
      sum += loadSuccessors(base, first, end);
    }
    if (isWide) {
      findLeaves(base, first, end);
      sum += loadLeaves(base, first, end);
    }
    checksum += sum;
  }

  /**
   * A step without a target gets the bucket of its own id, which the commit will change. One whose
   * target has no handle gets the target NULL.
   */
  private static void hashIds(long base, long first, long end) {
    for (long record = first; record != end; record += RECORD_BYTES) {
      long header = StepRecords.getHeader(record);
      int targetMask = TARGETING_TYPES << StepBatch.unpackType(header) >> (Integer.SIZE - 1);
      int handle = StepRecords.getHandle(record);
      long id = StepRecords.selectId(record, targetMask);
      StepRecords.setScratch(record, BucketTable.getBucket(base, StepBatch.unpackFirm(header), id));
      StepRecords.setTarget(
          record, OrderStore.resolveHandle(base, handle) & ~(targetMask & ((handle - 1) >> 31)));
    }
  }

  private static long loadTargets(long base, long first, long end) {
    long sum = 0;
    for (long record = first; record != end; record += RECORD_BYTES) {
      long order = StepRecords.getTarget(record);
      order |= getReference(base, StepRecords.getScratch(record)) & ((order - 1) >> 63);
      StepRecords.setTarget(record, order);
      sum += OrderIndex.touchOrder(base, order);
    }
    return sum;
  }

  /** Skips the first order of each chain if it has another id. */
  private static long loadSuccessors(long base, long first, long end) {
    long sum = 0;
    for (long record = first; record != end; record += RECORD_BYTES) {
      long order = StepRecords.getTarget(record);
      long difference = OrderStore.getId(base, order) ^ StepRecords.getTargetId(record);
      order +=
          (OrderStore.getNextInChain(base, order) - order) & ((difference | -difference) >> 63);
      StepRecords.setTarget(record, order);
      sum += OrderIndex.touchOrder(base, order);
    }
    return sum;
  }

  /** Finds the leaf of each step's probable target, or else that of its own price. */
  private static void findLeaves(long base, long first, long end) {
    for (long record = first; record != end; record += RECORD_BYTES) {
      int targetPrice = OrderStore.getPrice(base, StepRecords.getTarget(record));
      int ownPrice = StepRecords.getPrice(record) & Integer.MAX_VALUE & ((targetPrice - 1) >> 31);
      StepRecords.setScratch(record, PriceTree.findLeaf(base, targetPrice | ownPrice));
    }
  }

  /** Also loads each leaf's newest order, to which a new order is linked. */
  private static long loadLeaves(long base, long first, long end) {
    long sum = 0;
    for (long record = first; record != end; record += RECORD_BYTES) {
      long newest = getReference(base, StepRecords.getScratch(record) + PriceTree.PREVIOUS);
      sum += PriceTree.getFirst(base, newest);
    }
    return sum;
  }
}
