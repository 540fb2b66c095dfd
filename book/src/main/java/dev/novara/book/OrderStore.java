package dev.novara.book;

import static dev.novara.book.BookMemory.getInt;
import static dev.novara.book.BookMemory.getLong;
import static dev.novara.book.BookMemory.putInt;
import static dev.novara.book.BookMemory.putShort;
import static dev.novara.book.Layout.ADD_LIST;
import static dev.novara.book.Layout.ORDER_BYTES;
import static dev.novara.book.Layout.OWNER;
import static dev.novara.book.Layout.QUANTITY;

/**
 * Changes single orders, and keeps the counts of the book and of each firm.
 *
 * <p>A new order of the batch is <i>passive</i> if the decoder has admitted it, and otherwise
 * <i>deferred</i> to its step, with the quantity 0. A deferred order is <i>counted</i> if no limit
 * on the count of orders can reject it. The counts then include it until its step. Once an order is
 * not counted, no later order under the same limit is, so that count is exact at its step.
 */
final class OrderStore {
  private final long base;
  private final Nursery nursery;
  private final RemovalLog removals;
  private final PassiveLimits limits;

  private int orderCount;

  OrderStore(long base, Nursery nursery, RemovalLog removals, PassiveLimits limits) {
    this.base = base;
    this.nursery = nursery;
    this.removals = removals;
    this.limits = limits;
  }

  void initialize() {
    orderCount = 0;
  }

  int getOrderCount() {
    return orderCount;
  }

  /** For orders that the caller has added or removed, and counted for their firms. */
  void addToOrderCount(int delta) {
    orderCount += delta;
  }

  /** Removes {@code quantity} from a live order that has at least as much. */
  void takeQuantity(long order, int quantity) {
    if (removals.takeQuantity(order, quantity)) {
      orderCount--;
    }
  }

  void setDayFlag(long order, int dayFlag) {
    if (Orders.getDayFlag(base, order) != dayFlag) {
      removals.invertDayFlag(order);
      BatchPasses.copyDayFlags(base, nursery.getFirstOrder(), nursery.getStepOrder());
    }
  }

  /** Makes the deferred {@code order} live. It must cross no order of an earlier step. */
  void restOrder(long order, int firm, int dayFlag, long rank, int quantity) {

    putInt(base, order + QUANTITY, quantity);
    putShort(base, order + OWNER, Orders.packOwner(firm, (int) (rank >>> 31), dayFlag));
    addToCounts(order, 1);
    if (limits.mayCross(rank)) {
      deferCrossedOrders(order, PriceTrie.invertRank(rank));
    }
    limits.extendBound(rank);
  }

  /** Defers a new order that is not linked. The counts must include it if {@code isCounted}. */
  void deferOrder(long order, boolean isCounted) {
    long record = getRecord(order);
    putInt(base, order + QUANTITY, 0);
    putInt(record, StepRecords.COUNTED_FLAG, isCounted ? 1 : 0);
    GeneralSteps.addRecord(base, record);
  }

  /** Ends the count of a new order that is not linked. Returns whether it was counted. */
  boolean withdrawOrder(long order) {
    long record = getRecord(order);
    boolean isCounted =
        (Orders.getQuantity(base, order) | getInt(record, StepRecords.COUNTED_FLAG)) != 0;
    if (isCounted) {
      addToCounts(order, -1);
      putInt(base, order + QUANTITY, 0);
      putInt(record, StepRecords.COUNTED_FLAG, 0);
    }
    return isCounted;
  }

  /** Removes a new order that has no entry in the removal log, without an entry. */
  void discardOrder(long order) {
    if (Orders.isQueued(base, order)) {
      long node = Orders.getNode(base, order);
      PriceTotals.addToNodeLeaf(
          base, node, -PriceTotals.packOrder(Orders.getQuantity(base, order)));
      OrderLinker.unlinkNode(base, order, node);
    }
    withdrawOrder(order);
  }

  void addToCounts(long order, int delta) {
    orderCount += delta;
    FirmTable.addToOrderCount(base, FirmTable.getRecord(Orders.getOwner(base, order)), delta);
  }

  /** Defers the passive orders after {@code order} that are on the side of maxRank and up to it. */
  private void deferCrossedOrders(long order, long maxRank) {
    long minRank = maxRank & PriceTrie.NO_RANK;
    long endOrder = nursery.getEndOrder();
    for (long later = order + ORDER_BYTES; later < endOrder; later += ORDER_BYTES) {
      long offset = Orders.getNurseryRank(base, later, Orders.getOwner(base, later)) - minRank;
      if (Long.compareUnsigned(offset, maxRank - minRank) <= 0
          && Orders.getQuantity(base, later) != 0) {
        deferOrder(later, true);
      }
    }
    limits.tightenBound(maxRank);
  }

  /** Returns the step's record of a new order. */
  private long getRecord(long order) {
    return getLong(base, ((order - nursery.getFirstOrder()) >>> 1) + ADD_LIST);
  }
}
