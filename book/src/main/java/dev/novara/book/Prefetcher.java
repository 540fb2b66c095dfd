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
 *
 * <p>The steps that have a target but no handle are <i>lookups</i>. They are listed in the scratch
 * fields of the first records, each as the offset of its own record.
 */
final class Prefetcher {
  private static final int TARGETING_TYPES =
      1 << OrderType.CANCEL | 1 << OrderType.REDUCE | 1 << OrderType.REPLACE;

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
    long lookupEnd = resolveHandles(base, first, end);
    if (lookupEnd != first) {
      hashTargetIds(base, first, lookupEnd);
      loadBuckets(base, first, lookupEnd);
    }
    long sum = loadTargets(base, first, end);
    if (lookupEnd != first && OrderStore.getOrderCount(base) > crowdedOrderCount) {
      sum += loadSuccessors(base, first, lookupEnd);
    }
    if (isWide) {
      findLeaves(base, first, end);
      sum += loadLeaves(base, first, end);
    }
    checksum += sum;
  }

  /** Returns the end of the list of lookups. */
  private static long resolveHandles(long base, long first, long end) {

    long lookup = first;
    for (long record = first; record != end; record += RECORD_BYTES) {
      int handle = StepRecords.getHandle(record);
      StepRecords.setTarget(record, OrderStore.resolveHandle(base, handle));
      StepRecords.setScratch(lookup, record - base);
      long isTargeting = TARGETING_TYPES >>> StepBatch.unpackType(StepRecords.getHeader(record));
      lookup += (isTargeting & ((handle - 1) >>> 31)) * RECORD_BYTES;
    }
    return lookup;
  }

  private static void hashTargetIds(long base, long first, long lookupEnd) {
    for (long lookup = first; lookup != lookupEnd; lookup += RECORD_BYTES) {
      long record = base + StepRecords.getScratch(lookup);
      long firm = StepBatch.unpackFirm(StepRecords.getHeader(record));
      StepRecords.setTarget(
          record, BucketTable.getBucket(base, firm, StepRecords.getTargetId(record)));
    }
  }

  private static void loadBuckets(long base, long first, long lookupEnd) {
    for (long lookup = first; lookup != lookupEnd; lookup += RECORD_BYTES) {
      long record = base + StepRecords.getScratch(lookup);
      StepRecords.setTarget(record, getReference(base, StepRecords.getTarget(record)));
    }
  }

  private static long loadTargets(long base, long first, long end) {
    long sum = 0;
    for (long record = first; record != end; record += RECORD_BYTES) {
      sum += OrderStore.getOwner(base, StepRecords.getTarget(record));
    }
    return sum;
  }

  /** Skips the first order of each lookup's chain if it has another id. */
  private static long loadSuccessors(long base, long first, long lookupEnd) {
    long sum = 0;
    for (long lookup = first; lookup != lookupEnd; lookup += RECORD_BYTES) {
      long record = base + StepRecords.getScratch(lookup);
      long order = StepRecords.getTarget(record);
      long difference = OrderStore.getId(base, order) ^ StepRecords.getTargetId(record);
      order +=
          (OrderStore.getNextInChain(base, order) - order) & ((difference | -difference) >> 63);
      StepRecords.setTarget(record, order);
      sum += OrderStore.getOwner(base, order);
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
