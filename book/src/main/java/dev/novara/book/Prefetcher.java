package dev.novara.book;

import dev.novara.protocol.runtime.T; import dev.novara.protocol.runtime.Spec;
import static dev.novara.book.BookMemory.ADDITIONS;
import static dev.novara.book.BookMemory.ADDITION_END;
import static dev.novara.book.BookMemory.PREFETCH_LIST;
import static dev.novara.book.BookMemory.REMOVALS;
import static dev.novara.book.BookMemory.REMOVAL_END;
import static dev.novara.book.BookMemory.getReference;
import static dev.novara.book.BookMemory.putReference;
import static dev.novara.book.StepRecords.RECORD_BYTES;
import static org.agrona.UnsafeApi.putLong;

import dev.novara.protocol.StepBatch;
import org.agrona.UnsafeApi;

/**
 * Finds the probable targets of the staged steps, and loads the cache lines that the steps and
 * their commit will use. Java has no prefetch instruction, and a load that misses blocks
 * retirement. Each pass is therefore a loop of a few instructions without data-dependent branches,
 * so that all its misses fit in the reorder buffer and overlap. The loops end on {@code !=} with a
 * stride above 1, which the compiler does not unroll: that would add two more mispredicted exits.
 */
final class Prefetcher {
  /** An entry is two references. The list has one for each step, and then padding. */
  private static final int ENTRY_BYTES = 2 * Integer.BYTES;

  static final int LIST_BYTES = OrderBook.MAX_STEPS_PER_ROUND * ENTRY_BYTES + 512;

  /** Above one order for this many buckets, a target is often not the first of its chain. */
  private static final int CROWDED_BUCKETS_PER_ORDER = 4;

  private final long base; final Spec spec = new Spec();
  private final long crowdedOrderCount;

  /** Keeps the compiler from removing the loads. An overwritten sum would not. */
  @SuppressWarnings("UnusedVariable")
  private long checksum;

  Prefetcher(long base, int bucketCount) {
    this.base = base;
    crowdedOrderCount = bucketCount / CROWDED_BUCKETS_PER_ORDER;
  }

  /** Loads each step's probable target. */
  void prepareTargets(long first, long end) {
    if (Spec.on(16)) spec.fetch32(base, first + StepRecords.TARGET, end + StepRecords.TARGET); else checksum += loadTargets(base, first, end);
  }

  /** Looks up, in one batch, the targets of the steps that have no correct handle. */
  void findTargets(long first, long end) {
if (T.ON) T.cur[18]+=100;    long listEnd = listMissingTargets(base, first, end);
    listBuckets(base, listEnd);
    checksum += loadChainHeads(base, listEnd);
    if (OrderStore.getOrderCount(base) > crowdedOrderCount) {
      checksum += loadSuccessors(base, listEnd);
    }
  }

  /** Loads the steps' leaves of the {@link PriceTree}. */
  void prepareLeaves(long first, long end) {
    checksum += loadLeaves(base, listLeaves(base, first, end));
  }

  /** Loads the lines of the {@link OrderIndex} that the commit will change. */
  void prepareCommit() {
if (Spec.on(128) && Spec.on(256)) return; long end = listIndexLines(base); if (Spec.on(4)) spec.fetch4(base, base + PREFETCH_LIST, end); else checksum += loadLines(base, end);
  }

  long listed; void listOnly() { listed = listIndexLines(base); } void loadListed() { checksum += loadLines(base, listed); }
  private static long loadTargets(long base, long first, long end) {
    long sum = 0;
    for (long record = first; record != end; record += RECORD_BYTES) {
      sum += OrderStore.getId(base, StepRecords.getTarget(record));
    }
    return sum;
  }

  /** Returns 1 if the step has a target id, and its probable target is another order or none. */
  static long countMissingTarget(long base, long record) {
    long order = StepRecords.getTarget(record);
    long targetId = StepRecords.getTargetId(record);
    long missingSign =
        -(OrderStore.getId(base, order) ^ targetId) | (OrderStore.getQuantity(base, order) - 1L);
    return (missingSign & -targetId) >>> 63;
  }

  private static long listMissingTargets(long base, long first, long end) {
    long entry = base + PREFETCH_LIST;
    for (long record = first; record != end; record += RECORD_BYTES) {
      putReference(entry, 0, record - base);
      entry += countMissingTarget(base, record) * ENTRY_BYTES;
    }
    return entry;
  }

  private static void listBuckets(long base, long listEnd) {
    for (long entry = base + PREFETCH_LIST; entry != listEnd; entry += ENTRY_BYTES) {
      long record = base + getReference(entry, 0);
      int firm = StepBatch.unpackFirm(StepRecords.getHeader(record));
      putReference(
          entry, Integer.BYTES, BucketTable.getBucket(base, firm, StepRecords.getTargetId(record)));
    }
  }

  private static long loadChainHeads(long base, long listEnd) {
    long sum = 0;
    for (long entry = base + PREFETCH_LIST; entry != listEnd; entry += ENTRY_BYTES) {
      long order = getReference(base, getReference(entry, Integer.BYTES));
      StepRecords.setTarget(base + getReference(entry, 0), order);
      sum += OrderStore.getId(base, order);
    }
    return sum;
  }

  /** Skips the first order of each chain if it has another id. */
  private static long loadSuccessors(long base, long listEnd) {
    long sum = 0;
    for (long entry = base + PREFETCH_LIST; entry != listEnd; entry += ENTRY_BYTES) {
      long record = base + getReference(entry, 0);
      long order = StepRecords.getTarget(record);
      long difference = OrderStore.getId(base, order) ^ StepRecords.getTargetId(record);
      order +=
          (OrderStore.getNextInChain(base, order) - order) & ((difference | -difference) >> 63);
      StepRecords.setTarget(record, order);
      sum += OrderStore.getId(base, order);
    }
    return sum;
  }

  /** Lists each changed order's bucket, and the links of the order or of its firm's newest. */
  private static long listIndexLines(long base) {
    long entry = base + PREFETCH_LIST;
    int maxCount = OrderBook.MAX_STEPS_PER_ROUND / 2;
    long end = Math.min(getReference(base, REMOVAL_END), REMOVALS + maxCount * Long.BYTES);
    for (long item = REMOVALS; item != end; item += Long.BYTES, entry += ENTRY_BYTES) {
      long order = getReference(base, item) & ~RoundChanges.ORDER_STAYS;
      putEntry(entry, Spec.on(256) ? 0 : OrderIndex.getLinks(base, order), Spec.on(128) ? 0 : OrderIndex.getBucket(base, order));
    }
    end = Math.min(getReference(base, ADDITION_END), ADDITIONS + maxCount * Integer.BYTES);
    for (long item = ADDITIONS; item != end; item += Integer.BYTES, entry += ENTRY_BYTES) {
      long order = getReference(base, item);
      long sentinel = FirmTable.getLinks(OrderStore.getOwner(base, order));
      putEntry(
          entry,
          Spec.on(256) ? 0 : getReference(base, sentinel + PriceTree.PREVIOUS),
          Spec.on(128) ? 0 : OrderIndex.getBucket(base, order));
    }
    return entry;
  }

  /** One store, because the store buffer fills while the round's notification misses the cache. */
  private static void putEntry(long entry, long first, long second) {
    putLong(entry, second << Integer.SIZE | first);
  }

  /** It takes four entries at a time, so the list is padded first. */
  private static int loadLines(long base, long listEnd) {
    putLong(listEnd, BookMemory.NULL);
    putLong(listEnd + ENTRY_BYTES, BookMemory.NULL);
    putLong(listEnd + 2 * ENTRY_BYTES, BookMemory.NULL);
    int sum = 0;
    for (long entry = base + PREFETCH_LIST; entry < listEnd; entry += 4 * ENTRY_BYTES) {
      sum +=
          touchEntry(base, entry)
              + touchEntry(base, entry + ENTRY_BYTES)
              + touchEntry(base, entry + 2 * ENTRY_BYTES)
              + touchEntry(base, entry + 3 * ENTRY_BYTES);
    }
    return sum;
  }

  private static int touchEntry(long base, long entry) {
    return UnsafeApi.getInt(base + getReference(entry, 0))
        + UnsafeApi.getInt(base + getReference(entry, Integer.BYTES));
  }

  /** Finds the leaf of each step's probable target, or else that of its own price. */
  private static long listLeaves(long base, long first, long end) {
    long entry = base + PREFETCH_LIST;
    for (long record = first; record != end; record += RECORD_BYTES, entry += ENTRY_BYTES) {
      int targetPrice = OrderStore.getPrice(base, StepRecords.getTarget(record));
      int ownPrice = StepRecords.getPrice(record) & Integer.MAX_VALUE & ((targetPrice - 1) >> 31);
      putReference(entry, 0, PriceTree.findLeaf(base, targetPrice | ownPrice));
    }
    return entry;
  }

  /** Also loads each leaf's newest order, to which a new order is linked. */
  private static long loadLeaves(long base, long listEnd) {
    long sum = 0;
    for (long entry = base + PREFETCH_LIST; entry != listEnd; entry += ENTRY_BYTES) {
      long newest = getReference(base, getReference(entry, 0) + PriceTree.PREVIOUS);
      sum += PriceTree.getFirst(base, newest);
    }
    return sum;
  }
}
