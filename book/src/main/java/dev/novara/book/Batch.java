package dev.novara.book;

import static dev.novara.book.BookMemory.getLong;
import static dev.novara.book.BookMemory.getUnsignedInt;
import static dev.novara.book.BookMemory.putInt;
import static dev.novara.book.BookMemory.putLong;
import static dev.novara.book.Layout.ADD_LIST;
import static dev.novara.book.Layout.DECODED_END_STEP;
import static dev.novara.book.Layout.ITEM_BYTES;
import static dev.novara.book.Layout.NEAR_COUNT;
import static dev.novara.book.Layout.NULL;
import static dev.novara.book.Layout.ORDER_BYTES;
import static dev.novara.book.Layout.REMOVE_LIST;
import static dev.novara.book.Layout.REPLACE_BYTES;
import static dev.novara.book.Layout.TARGETS;
import static dev.novara.book.StepRecords.RECORD_BYTES;
import static dev.novara.book.StepRecords.RECORD_SHIFT;

import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;

/**
 * Applies a batch in passes. All passive orders are admitted first. Removals and <i>general
 * steps</i> follow in step order, and a general step finds only the orders of earlier steps linked.
 * The results equal those of applying one step at a time. See journal/generational-book.md.
 */
final class Batch {
  private final long base;
  private final Nursery nursery;
  private final RemovalLog removals;
  private final OrderStore store;
  private final OrderLinker linker;
  private final PassiveLimits limits;
  private final StepRules rules;
  private final Matcher matcher;
  private final Prefetcher prefetcher;

  private long endStep;

  Batch(
      long base,
      Nursery nursery,
      RemovalLog removals,
      OrderStore store,
      OrderLinker linker,
      PassiveLimits limits,
      StepRules rules,
      Matcher matcher,
      Prefetcher prefetcher) {
    this.base = base;
    this.nursery = nursery;
    this.removals = removals;
    this.store = store;
    this.linker = linker;
    this.limits = limits;
    this.rules = rules;
    this.matcher = matcher;
    this.prefetcher = prefetcher;
  }

  /** See {@link OrderBook#applyBatch}. {@code stepCount} is positive. */
  int applySteps(int stepCount, int workBudget, long firstStepNumber) {
    long base = this.base;
    boolean isControl = StepRecords.getType(getRecord(0)) == OrderType.CONTROL;
    long maxEndStep = isControl ? RECORD_BYTES : (long) stepCount * RECORD_BYTES;
    putInt(base, DECODED_END_STEP, maxEndStep);
    long sizes = BatchDecoder.runPartitionPass(base, getRecord(0), getRecord(maxEndStep));
    long decodedEndStep = getUnsignedInt(base, DECODED_END_STEP);
    endStep = decodedEndStep;
    GeneralSteps.addRecord(base, getRecord(decodedEndStep));
    long addBytes = sizes & 0xFFFF;
    nursery.reserveOrders(addBytes * (ORDER_BYTES / ITEM_BYTES));
    admitOrders(addBytes);
    findTargets(sizes >>> 16);
    copySides();
    applyInStepOrder(workBudget, firstStepNumber);
    GeneralSteps.clearSteps(base, decodedEndStep);
    return (int) (endStep >>> RECORD_SHIFT);
  }

  /** Reverts the batch, which must have a step. */
  void rollBack() {
    store.addToOrderCount(removals.revertEntries());
    discardSteps(0);
    linker.rollBack();
    MakerPrefetcher.forgetMakers(base);
  }

  /** Returns the record with {@code firm} and {@code id}, which need not be live, or NULL. */
  long findRecord(int firm, long id) {
    long key = OrderTable.computeKey(base, firm, id);
    long order = nursery.findRecord(firm, key);
    return order != NULL ? order : OrderTable.findOrder(base, firm, key);
  }

  /** Loads the nodes of the batch's old targets, which hold their prices. */
  void prefetchTargetNodes() {
    prefetcher.consumeSum(
        BatchPasses.runTargetNodePass(base, StepRecords.getRemoveItem(getRecord(endStep))));
  }

  /** Gives each item of the remove list a candidate for its target, in groups of 64. */
  private void findTargets(long removeBytes) {
    long base = this.base;
    putInt(base, REPLACE_BYTES, 0);
    for (long item = 0, endItem; item != removeBytes; item = endItem) {
      endItem = Math.min(removeBytes, item + Long.SIZE * ITEM_BYTES);
      long missBits = BatchPasses.runProbePass(base, item, endItem);
      prefetcher.consumeSum(OrderTable.runBucketPass(base, endItem - ITEM_BYTES, missBits));
      prefetcher.consumeSum(OrderTable.runLookupPass(base, endItem - ITEM_BYTES, missBits));
    }
  }

  private void admitOrders(long endItem) {
    long base = this.base;
    long firstOrder = nursery.getFirstOrder();
    long freeCount = Math.max(0, limits.getUnreservedCapacity() - store.getOrderCount());
    store.addToOrderCount((int) (endItem / ITEM_BYTES));
    putInt(base, NEAR_COUNT, 0);
    // The null record reads as a step without a type.
    putLong(base, endItem + ADD_LIST, base + NULL);
    long item = BatchDecoder.runAdmissionPass(base, 0, firstOrder);
    while (item != endItem) {
      classifyOrder(item);
      item += ITEM_BYTES;
      item =
          BatchDecoder.runAdmissionPass(base, item, firstOrder + item * (ORDER_BYTES / ITEM_BYTES));
    }
    linker.startBatch(getUnsignedInt(base, NEAR_COUNT));
    if (freeCount * ITEM_BYTES < endItem) {
      deferUncountedOrders(firstOrder + freeCount * ORDER_BYTES);
    }
  }

  /** Admits an order that only extends its side's bound, and defers any other to its step. */
  private void classifyOrder(long item) {
    long record = getLong(base, item + ADD_LIST);
    long order = getOrderOfStep(record);
    BatchDecoder.allocateOrder(base, record, order);
    long firmRecord = FirmTable.getRecord(StepRecords.getFirm(record));
    int price = StepRecords.getPrice(record);
    boolean isCounted = FirmTable.tryCountOrder(base, firmRecord);
    if (!isCounted) {
      store.addToOrderCount(-1);
    }
    if (!isCounted
        || StepRecords.getType(record) == OrderType.REPLACE
        || BatchDecoder.isGeneral(base, record)
        || !FirmTable.admitsQuantity(base, firmRecord, price, StepRecords.getQuantity(record))
        || !limits.tryExtendBound(Orders.getSide(base, order), price)) {
      store.deferOrder(order, isCounted);
    }
  }

  private void deferUncountedOrders(long firstOrder) {
    for (long order = firstOrder; order != nursery.getEndOrder(); order += ORDER_BYTES) {
      store.withdrawOrder(order);
      store.deferOrder(order, false);
    }
  }

  private void copySides() {
    long base = this.base;
    long endItem = getUnsignedInt(base, REPLACE_BYTES);
    long item = BatchPasses.runSidePass(base, 0, endItem, nursery.getFirstOrder());
    while (item != endItem) {
      classifyReplace(BatchPasses.getReplaceRecord(base, item));
      item = BatchPasses.runSidePass(base, item + ITEM_BYTES, endItem, nursery.getFirstOrder());
    }
  }

  /** A replace without a target stays passive until the removal pass rejects it. */
  private void classifyReplace(long record) {
    long target = findTarget(record);
    putInt(base, StepRecords.getRemoveItem(record) + TARGETS, target);
    long order = getOrderOfStep(record);
    if (target != NULL
        && !BatchPasses.copySide(base, record, target, order)
        && Orders.getQuantity(base, order) != 0
        && !limits.tryExtendBound(Orders.getSide(base, order), StepRecords.getPrice(record))) {
      store.deferOrder(order, true);
    }
  }

  /** Merges the remove list with the general steps, which a step can add to. */
  private void applyInStepOrder(int workBudget, long firstStepNumber) {
    int startUnits = matcher.getWorkUnits();
    long removeItem = 0;
    for (long nextStep = 0; ; ) {
      long step = GeneralSteps.findStep(base, nextStep);
      long record = getRecord(step);
      applyRemovals(removeItem, StepRecords.getRemoveItem(record));
      if (step == endStep) {
        break;
      }
      if (step != 0 && matcher.getWorkUnits() - startUnits >= workBudget--) {
        discardSteps(step);
        break;
      }
      applyGeneralStep(record, firstStepNumber + (step >>> RECORD_SHIFT));
      if (matcher.isPending() || limits.isBandStale()) {
        endBatchAtStep(step);
        break;
      }
      nextStep = step + RECORD_BYTES;
      removeItem = StepRecords.getRemoveItem(record + RECORD_BYTES);
    }
    // The record of a long order is linked only once that has ended.
    if (!matcher.isPending()) {
      nursery.setStepOrder(nursery.getEndOrder());
    }
  }

  /** Discards the steps after {@code step}, and that one too if it was refused. */
  private void endBatchAtStep(long step) {
    discardSteps(matcher.tryClearRefusal() ? step : step + RECORD_BYTES);
    // The firm's count now includes no later step.
    if (matcher.isAwaitingScan()
        && FirmTable.getOrderCount(base, StepRecords.getFirm(getRecord(step)))
            <= Matcher.WORK_BUDGET) {
      StepRecords.setResultCode(getRecord(step), ResultCode.ACCEPTED);
    }
  }

  private void applyRemovals(long item, long endItem) {
    while (item != endItem) {
      long stopItem = BatchPasses.runRemovalPass(base, item, endItem, removals.getSizeBytes());
      removals.addToSize(stopItem - item);
      store.addToOrderCount((int) (item - stopItem) >> 3);
      item = stopItem;
      if (item != endItem && !tryResolveRemoval(item)) {
        item += ITEM_BYTES;
      }
    }
  }

  /** Returns whether the item's target is live. Otherwise it rejects the cancel or replace. */
  private boolean tryResolveRemoval(long item) {
    long record = getLong(base, item + REMOVE_LIST);
    if (resolveTarget(record) != NULL) {
      return true;
    }
    StepRecords.setResultCode(record, ResultCode.UNKNOWN_ORDER);
    if (StepRecords.getType(record) == OrderType.REPLACE) {
      store.withdrawOrder(getOrderOfStep(record));
    }
    return false;
  }

  private void applyGeneralStep(long record, long stepNumber) {
    long order = getOrderOfStep(record);
    nursery.setStepOrder(order);
    boolean hasOrder = order != getOrderOfStep(record + RECORD_BYTES);
    boolean isCounted = hasOrder && store.withdrawOrder(order);
    boolean isApplied =
        (hasOrder && !isCounted)
            ? rules.tryRestOrder(record, order)
            : rules.tryApplyTaker(record, stepNumber, order);
    if (!isApplied) {
      applyAnyStep(record, stepNumber, order, isCounted);
    }
  }

  private void applyAnyStep(long record, long stepNumber, long order, boolean isCounted) {
    long target = NULL;
    if (StepRecords.getRemoveItem(record) != StepRecords.getRemoveItem(record + RECORD_BYTES)) {
      target = resolveTarget(record);
    } else if (StepRecords.getType(record) == OrderType.AMEND) {
      // Its id is rejected, but the logged step depends on its target.
      target = selectIfLive(findTarget(record));
    }

    rules.applyStep(record, stepNumber, target, order, isCounted);
  }

  /** Returns the target of a step of the remove list if it is live, and otherwise NULL. */
  private long resolveTarget(long record) {
    long target = BatchPasses.getTarget(base, record);
    if (!Orders.isLiveOrderOf(base, target, StepRecords.getFirm(record))) {
      target = selectIfLive(findTarget(record));
      putInt(base, StepRecords.getRemoveItem(record) + TARGETS, target);
    }
    return target;
  }

  private long selectIfLive(long order) {
    return Orders.getQuantity(base, order) == 0 ? NULL : order;
  }

  /** Returns the record of an earlier step that the step names, which can be dead, or NULL. */
  private long findTarget(long record) {
    long targetId = StepRecords.getTargetId(record);
    return targetId > StepRecords.getEarlierId(record)
        ? NULL
        : findRecord(StepRecords.getFirm(record), targetId);
  }

  /** Reverts the ids and the new orders of the steps from {@code firstStep} on. */
  private void discardSteps(long firstStep) {
    for (long newEnd = getOrderOfStep(getRecord(firstStep)); nursery.getEndOrder() != newEnd; ) {
      store.discardOrder(nursery.getEndOrder() - ORDER_BYTES);
      nursery.removeNewestOrder();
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

  private long getOrderOfStep(long record) {
    return BatchPasses.getNewOrder(nursery.getFirstOrder(), record);
  }
}
