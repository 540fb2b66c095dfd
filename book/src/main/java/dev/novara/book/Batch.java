package dev.novara.book;

import static dev.novara.book.BookMemory.getInt;
import static dev.novara.book.BookMemory.getLong;
import static dev.novara.book.BookMemory.getUnsignedInt;
import static dev.novara.book.BookMemory.getUnsignedShort;
import static dev.novara.book.BookMemory.putInt;
import static dev.novara.book.BookMemory.putLong;
import static dev.novara.book.Layout.DECODED_END_STEP;
import static dev.novara.book.Layout.GENERAL_LIST;
import static dev.novara.book.Layout.GENERAL_STEPS;
import static dev.novara.book.Layout.ITEM_BYTES;
import static dev.novara.book.Layout.NO_FIRM;
import static dev.novara.book.Layout.NULL;
import static dev.novara.book.Layout.NURSERY;
import static dev.novara.book.Layout.NURSERY_BYTES;
import static dev.novara.book.Layout.ORDER_BYTES;
import static dev.novara.book.Layout.RANK;
import static dev.novara.book.Layout.REMOVE_LIST;
import static dev.novara.book.Layout.REPLACE_LIST;
import static dev.novara.book.Layout.TARGETS;
import static dev.novara.book.Layout.TOMBSTONES;
import static dev.novara.book.Layout.UNCACHED_LIST;
import static dev.novara.book.StepRecords.RECORD_BYTES;
import static dev.novara.book.StepRecords.RECORD_SHIFT;
import static dev.novara.protocol.OrderFlags.BUY;
import static dev.novara.protocol.OrderFlags.SELL;

import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;

/**
 * Applies a batch in passes. All passive orders are queued first. Removals and <i>general steps</i>
 * follow in step order, and a general step ignores the orders of later steps. The results equal
 * those of applying one step at a time. See journal/generational-book.md.
 */
final class Batch {
  /** Room for a batch, and for the records that a wraparound skips. */
  private static final int MIN_FREE_NURSERY_BYTES = 2 * OrderBook.MAX_STEPS_PER_ROUND * ORDER_BYTES;

  /** The scan is this much further ahead, so that survivors can wait for a round of misses. */
  private static final int SCAN_LEAD_BYTES = 256 * ORDER_BYTES;

  /**
   * Commits without steps take the scan this far ahead, so that the next burst promotes nothing.
   */
  private static final int IDLE_SCAN_LEAD_BYTES = 4096 * ORDER_BYTES;

  private final long base;
  private final OrderTable table;
  private final OrderSearch search;
  private final OrderStore store;
  private final PassiveLimits limits;
  private final StepRules rules;
  private final Matcher matcher;

  // Monotonic byte positions in the nursery. The records between them are dead.
  private long allocationPosition;
  private long promotionPosition;

  // The live records from the promotion position to the scanned one, and the start of the prefetch
  // list that has their lines. That is empty once a batch has loaded them with its targets.
  private long scannedPosition;
  private long survivorBytes;
  private long survivorLineBytes;

  // The current batch.
  private long endStep;
  private long firstPosition;
  private long firstOrder;
  private long endOrder;
  private long missBytes;
  private long tombstoneBytes;
  private boolean hasLooseBounds;

  /** Keeps the compiler from removing the prefetching loads. */
  @SuppressWarnings("UnusedVariable")
  private int prefetchChecksum;

  Batch(
      long base,
      OrderTable table,
      OrderSearch search,
      OrderStore store,
      PassiveLimits limits,
      StepRules rules,
      Matcher matcher) {
    this.base = base;
    this.table = table;
    this.search = search;
    this.store = store;
    this.limits = limits;
    this.rules = rules;
    this.matcher = matcher;
  }

  static void markGeneralStep(long base, long step) {
    long word = getGeneralStepWord(step);
    putLong(base, word, getLong(base, word) | 1L << (step >>> RECORD_SHIFT));
  }

  void initialize() {
    allocationPosition = 0;
    promotionPosition = NURSERY_BYTES;
    scannedPosition = NURSERY_BYTES;
    tombstoneBytes = 0;
    missBytes = 0;
    survivorLineBytes = 0;
    survivorBytes = 0;
    endStep = 0;
  }

  /** See {@link OrderBook#applyBatch}. {@code stepCount} is positive. */
  int applySteps(int stepCount, int workBudget, long firstStepNumber) {
    long sizes = decodeSteps(stepCount);
    long replaceBytes = BatchDecoder.runAllocationPass(base, sizes & 0xFFFF, firstOrder);
    search.setLaterOrders(endOrder, endOrder);
    long removeBytes = sizes >>> 16 & 0xFFFF;
    BatchDecoder.runProbePass(base, removeBytes);
    missBytes = BatchDecoder.runMissPass(base, removeBytes);
    if (missBytes != 0) {
      prefetchLines(table.runMissListingPass(missBytes, survivorLineBytes));
      table.runLookupPass(missBytes);
    }
    copySides(replaceBytes);
    linkOrders();
    applyInStepOrder(workBudget, firstStepNumber);
    search.setLaterOrders(endOrder, endOrder);
    return (int) (endStep >>> RECORD_SHIFT);
  }

  /** Returns the target of a step that has removed quantity from it, until the commit. */
  long getTarget(long record) {
    return getUnsignedInt(base, StepRecords.getRemoveItem(record) + TARGETS);
  }

  long getAllocationPosition() {
    return allocationPosition;
  }

  void commit() {
    boolean isIdle = endStep == 0;
    if (!isIdle) {
      allocationPosition = firstPosition + (endOrder - firstOrder);
      endStep = 0;
      unlinkTombstones();
    }
    // A long order holds references to orders, so they stay in their records until it ends.
    if (!matcher.isPending()) {
      advanceNursery(isIdle);
    }
    if (hasLooseBounds) {
      search.tightenBounds();
      hasLooseBounds = false;
    }
    store.commit();
  }

  /** Reverts the batch, which must have a step. */
  void rollBack() {
    long newOrdersEnd = endOrder;
    discardSteps(0);
    search.setLaterOrders(endOrder, endOrder);
    store.rollBack(tombstoneBytes, newOrdersEnd);
    tombstoneBytes = 0;
  }

  private static long getGeneralStepWord(long step) {
    return (step >>> (RECORD_SHIFT + 6)) * Long.BYTES + GENERAL_STEPS;
  }

  /** Returns the sizes of the add, remove and general list, 16 bits each. */
  private long decodeSteps(int stepCount) {
    boolean isControl = StepRecords.getType(getRecord(0)) == OrderType.CONTROL;
    long maxEndStep = isControl ? RECORD_BYTES : (long) stepCount * RECORD_BYTES;
    putInt(base, DECODED_END_STEP, maxEndStep);
    long sizes = BatchDecoder.runPartitionPass(base, maxEndStep);
    endStep = getUnsignedInt(base, DECODED_END_STEP);
    putLong(getRecord(endStep), StepRecords.LIST_SIZES, sizes);
    reserveOrders((sizes & 0xFFFF) * (ORDER_BYTES / ITEM_BYTES));
    long endWord = getGeneralStepWord(endStep);
    for (long word = GENERAL_STEPS; word != endWord; word += Long.BYTES) {
      putLong(base, word, 0);
    }
    putLong(base, endWord, 1L << (endStep >>> RECORD_SHIFT));
    for (long item = 0; item != sizes >>> 32; item += ITEM_BYTES) {
      markGeneralStep(base, getLong(base, item + GENERAL_LIST));
    }
    return sizes;
  }

  /** Wraps around early if necessary, so that the batch's new orders are contiguous. */
  private void reserveOrders(long sizeBytes) {
    firstPosition = allocationPosition;
    long offset = firstPosition & (NURSERY_BYTES - 1);
    if (offset + sizeBytes > NURSERY_BYTES) {
      firstPosition += NURSERY_BYTES - offset;
      offset = 0;
    }
    firstOrder = NURSERY + offset;
    endOrder = firstOrder + sizeBytes;
    store.setFirstOrder(firstOrder);
  }

  /** Loads the lines of the prefetch list in one round of misses, and empties it. */
  private void prefetchLines(long prefetchBytes) {
    prefetchChecksum += BatchPasses.runPrefetchPass(base, prefetchBytes);
    survivorLineBytes = 0;
  }

  /**
   * Promotes the listed survivors if their lines are loaded or it is due, and lists the next.
   * Unless it is due, it scans about twice the batch's records, because all of them can be
   * survivors.
   */
  private void advanceNursery(boolean isIdle) {
    long minPosition = allocationPosition + MIN_FREE_NURSERY_BYTES;
    if (survivorLineBytes != 0 && promotionPosition >= minPosition && !isIdle) {
      return;
    }
    long maxPosition = minPosition + (isIdle ? IDLE_SCAN_LEAD_BYTES : SCAN_LEAD_BYTES);
    long maxScanBytes = isIdle ? Nursery.BLOCK_BYTES : 2 * (endOrder - firstOrder);
    do {
      if (survivorLineBytes != 0) {
        prefetchLines(survivorLineBytes);
      }
      table.runPromotionPass(survivorBytes);
      promotionPosition = scannedPosition;
      long endPosition = Math.clamp(scannedPosition + maxScanBytes, minPosition, maxPosition);
      scannedPosition =
          Math.max(scannedPosition, (endPosition + Nursery.BLOCK_BYTES - 1) & -Nursery.BLOCK_BYTES);
      survivorBytes =
          Nursery.runSurvivorPass(base, promotionPosition, scannedPosition) * ITEM_BYTES;
      survivorLineBytes = table.runSurvivorListingPass(survivorBytes);
    } while (promotionPosition < minPosition);
  }

  private void unlinkTombstones() {
    if (missBytes != 0) {
      prefetchLines(BatchPasses.runNeighborListingPass(base, missBytes));
    }
    long item = BatchPasses.runUnlinkPass(base, 0, tombstoneBytes);
    while (item != tombstoneBytes) {
      table.updateDisplacement(getUnsignedInt(base, TOMBSTONES + item), -1);
      item = BatchPasses.runUnlinkPass(base, item + ITEM_BYTES, tombstoneBytes);
    }
    tombstoneBytes = 0;
  }

  private void copySides(long replaceBytes) {
    long item = BatchPasses.runSidePass(base, 0, replaceBytes, firstOrder);
    while (item != replaceBytes) {
      long record = getRecord(getLong(base, REPLACE_LIST + item));
      long target = findTarget(record);
      putInt(base, StepRecords.getRemoveItem(record) + TARGETS, target);
      if (target == NULL) {
        putLong(base, getOrderOfStep(record) + RANK, 0);
        item += ITEM_BYTES;
      }
      item = BatchPasses.runSidePass(base, item, replaceBytes, firstOrder);
    }
  }

  private void linkOrders() {
    long freeCount = Math.max(0, limits.getUnreservedCapacity() - store.getOrderCount());
    long endCounted = Math.min(endOrder, firstOrder + freeCount * ORDER_BYTES);
    long order = firstOrder;
    while (order != endCounted) {
      long buyBound = search.getBound(BUY);
      long sellBound = search.getBound(SELL);
      int minBuyRank = getMinPassiveRank(BUY, buyBound, sellBound);
      int minSellRank = getMinPassiveRank(SELL, sellBound, buyBound);
      long stopOrder =
          BatchPasses.runAdmissionPass(base, order, endCounted, minBuyRank, minSellRank);
      store.addToOrderCount((int) (stopOrder - order) / ORDER_BYTES);
      order = stopOrder;
      if (order != endCounted) {
        classifyOrder(order);
        order += ORDER_BYTES;
      }
    }
    for (; order != endOrder; order += ORDER_BYTES) {
      store.deferOrder(order, false);
    }
    long uncachedBytes = BatchPasses.runQueuePass(base, firstOrder, endCounted);
    if (uncachedBytes != 0) {
      linkUncachedOrders(uncachedBytes);
    }
  }

  /** An order from this rank on is within the band, and neither crosses nor extends its bound. */
  private int getMinPassiveRank(int side, long bound, long oppositeBound) {
    long minRank = Math.max(bound, limits.getMinRank(side));
    return (int) Math.max(minRank, PriceTrie.invertRank(oppositeBound) + 1);
  }

  /** Links an order that only extends its side's bound, and defers any other to its step. */
  private void classifyOrder(long order) {
    long rank = search.getRank(order);
    int quantity = search.getQuantity(order);
    long firmRecord = FirmTable.getRecord(search.getFirm(order));
    boolean isCounted = FirmTable.hasOrderAllowance(base, firmRecord);
    if (!isCounted
        || rank < limits.getMinRank(search.getSide(order))
        || !PassiveLimits.admitsOrder(base, firmRecord, (int) rank, quantity)) {
      store.deferOrder(order, isCounted);
    } else if (search.mayCross(rank)) {
      store.deferOrder(order, true);
      hasLooseBounds = true;
    } else {
      search.extendBound(rank);
      BatchPasses.admitPassiveOrder(base, order, firmRecord, (int) rank);
      store.addToOrderCount(1);
    }
  }

  private void linkUncachedOrders(long endItem) {
    while (BatchPasses.runDescentPass(base, endItem)) {}
    prefetchChecksum += BatchPasses.runTailPrefetchPass(base, endItem);
    for (long item = 0; item != endItem; item += ITEM_BYTES) {
      long leaf = getUnsignedInt(base, item + UNCACHED_LIST + 4);
      store.queueOrder(getUnsignedInt(base, item + UNCACHED_LIST), leaf, leaf);
    }
  }

  /** Merges the remove list and the general steps. A general step can add later ones. */
  private void applyInStepOrder(int workBudget, long firstStepNumber) {
    int startUnits = matcher.getWorkUnits();
    long removeItem = 0;
    for (long step = findGeneralStep(0); ; step = findGeneralStep(step + RECORD_BYTES)) {
      long record = getRecord(step);
      applyRemovals(removeItem, StepRecords.getRemoveItem(record));
      if (step == endStep) {
        return;
      }
      if (step != 0 && matcher.getWorkUnits() - startUnits >= workBudget--) {
        discardSteps(step);
        return;
      }
      applyGeneralStep(record, firstStepNumber + (step >>> RECORD_SHIFT));
      if (matcher.isPending() || limits.isBandStale()) {
        discardSteps(step + RECORD_BYTES);
        return;
      }
      removeItem = StepRecords.getRemoveItem(record + RECORD_BYTES);
    }
  }

  private long findGeneralStep(long firstStep) {
    long word = getGeneralStepWord(firstStep);
    long bits = getLong(base, word) & -1L << (firstStep >>> RECORD_SHIFT);
    while (bits == 0) {
      word += Long.BYTES;
      bits = getLong(base, word);
    }
    return ((word - GENERAL_STEPS) * Byte.SIZE + Long.numberOfTrailingZeros(bits)) * RECORD_BYTES;
  }

  private void applyRemovals(long item, long endItem) {
    while (item != endItem) {
      long stopItem = BatchPasses.runRemovalPass(base, item, endItem, tombstoneBytes - item);
      tombstoneBytes += stopItem - item;
      store.addToOrderCount((int) (item - stopItem) / ITEM_BYTES);
      item = stopItem;
      if (item != endItem && !tryResolveRemoval(item)) {
        item += ITEM_BYTES;
      }
    }
  }

  /** Returns whether the item's target is live. Otherwise it rejects the cancel or replace. */
  private boolean tryResolveRemoval(long item) {
    long record = getRecord(getUnsignedShort(base, item + REMOVE_LIST));
    if (resolveTarget(record, item) != NULL) {
      return true;
    }
    StepRecords.setResultCode(record, ResultCode.UNKNOWN_ORDER);
    if (StepRecords.getType(record) == OrderType.REPLACE) {
      store.discardOrder(getOrderOfStep(record));
    }
    return false;
  }

  private void applyGeneralStep(long record, long stepNumber) {
    long order = getOrderOfStep(record);
    long laterOrder = getOrderOfStep(record + RECORD_BYTES);
    search.setLaterOrders(laterOrder, endOrder);
    long removeItem = StepRecords.getRemoveItem(record);
    long target = NULL;
    if (removeItem != StepRecords.getRemoveItem(record + RECORD_BYTES)) {
      target = resolveTarget(record, removeItem);
    } else if (StepRecords.getType(record) == OrderType.AMEND) {
      // Its id is rejected, but the logged step depends on its target.
      target = selectIfLive(findTarget(record));
    }
    boolean isCounted = order != laterOrder && store.withdrawDeferredOrder(order);
    rules.applyStep(record, stepNumber, target, order, isCounted);
  }

  /** Returns the step's target if it is live, and otherwise NULL. */
  private long resolveTarget(long record, long item) {
    if (getInt(base, item + TARGETS) == NULL) {
      putInt(base, item + TARGETS, findTarget(record));
    }
    return selectIfLive(getUnsignedInt(base, item + TARGETS));
  }

  private long selectIfLive(long order) {
    return search.getQuantity(order) == 0 ? NULL : order;
  }

  /** Returns the record of an earlier step that the step names, which can be dead, or NULL. */
  private long findTarget(long record) {
    long targetId = StepRecords.getTargetId(record);
    int firm = StepRecords.getFirm(record);
    return targetId > StepRecords.getEarlierId(record) || firm >= NO_FIRM
        ? NULL
        : search.findRecord(firm, targetId);
  }

  /** Reverts the ids and the new orders of the steps from {@code firstStep} on. */
  private void discardSteps(long firstStep) {
    for (long newEnd = getOrderOfStep(getRecord(firstStep)); endOrder != newEnd; ) {
      endOrder -= ORDER_BYTES;
      store.discardOrder(endOrder);
      Nursery.removeNewestOrder(base, endOrder);
    }
    while (endStep != firstStep) {
      endStep -= RECORD_BYTES;
      long record = getRecord(endStep);
      long firmRecord = FirmTable.getRecord(StepRecords.getFirm(record));
      FirmTable.setLastId(base, firmRecord, StepRecords.getEarlierId(record));
    }
  }

  private long getRecord(long step) {
    return StepRecords.getRecordOfStep(base, step);
  }

  /** Returns the first nursery record that the step or a later one allocates. */
  private long getOrderOfStep(long record) {
    return BatchPasses.getNewOrder(firstOrder, StepRecords.getAddItem(record));
  }
}
