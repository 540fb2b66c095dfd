package dev.novara.book;

import static dev.novara.book.BookMemory.addToInt;
import static dev.novara.book.BookMemory.getInt;
import static dev.novara.book.BookMemory.getLong;
import static dev.novara.book.BookMemory.getUnsignedInt;
import static dev.novara.book.BookMemory.getUnsignedShort;
import static dev.novara.book.BookMemory.putInt;
import static dev.novara.book.BookMemory.putLong;
import static dev.novara.book.BookMemory.putShort;
import static dev.novara.book.Layout.ADD_LIST;
import static dev.novara.book.Layout.CHAIN;
import static dev.novara.book.Layout.DAY_BIT;
import static dev.novara.book.Layout.ITEM_BYTES;
import static dev.novara.book.Layout.KEY;
import static dev.novara.book.Layout.NEXT;
import static dev.novara.book.Layout.NO_FIRM;
import static dev.novara.book.Layout.NULL;
import static dev.novara.book.Layout.ORDER_BYTES;
import static dev.novara.book.Layout.OWNER;
import static dev.novara.book.Layout.PREVIOUS;
import static dev.novara.book.Layout.QUANTITY;
import static dev.novara.book.Layout.RANK;
import static dev.novara.book.Layout.SPLIT_LIST;
import static dev.novara.book.Layout.TOMBSTONES;
import static dev.novara.book.Layout.UNDO_ENTRY_BYTES;
import static dev.novara.book.Layout.UNDO_LOG;

import dev.novara.protocol.OrderFlags;

/**
 * Changes single orders, and reverts those changes.
 *
 * <p>A new order of the batch is <i>passive</i> if the link pass has linked it, and otherwise
 * <i>deferred</i> to its step. A deferred order is <i>counted</i> if no limit on the count of
 * orders can reject it. The counts of the book and of its firm then include it until its step. Once
 * an order is not counted, no later order under the same limit is, so that count is exact at its
 * step.
 */
final class OrderStore {
  /** The NEXT field of a counted deferred order. A reference is even. */
  private static final int COUNTED = 1;

  // An entry of the undo log.
  private static final int UNDO_ORDER = UNDO_LOG;
  private static final int UNDO_QUANTITY = UNDO_LOG + 4;

  /** The order's word at CHAIN, which has its owner and its leaf. */
  private static final int UNDO_PLACEMENT = UNDO_LOG + 8;

  private final long base;
  private final OrderTable table;
  private final OrderSearch search;
  private final PricePages pages;

  private int orderCount;
  private long undoBytes;
  private long splitBytes;

  /** The first nursery record of the batch. */
  private long firstOrder;

  OrderStore(long base, OrderTable table, OrderSearch search, PricePages pages) {
    this.base = base;
    this.table = table;
    this.search = search;
    this.pages = pages;
  }

  void initialize() {
    orderCount = 0;
    undoBytes = 0;
    splitBytes = 0;
  }

  void setFirstOrder(long order) {
    firstOrder = order;
  }

  int getOrderCount() {
    return orderCount;
  }

  /** For orders that a pass has linked or removed, and counted for their firms. */
  void addToOrderCount(int delta) {
    orderCount += delta;
  }

  /** Removes up to {@code maxQuantity} from a live order, and returns that quantity. */
  int takeQuantity(long order, int maxQuantity) {
    int restingQuantity = getInt(base, order + QUANTITY);
    int quantity = Math.min(restingQuantity, maxQuantity);
    recordUndo(order, quantity);
    if (quantity == restingQuantity) {
      removeOrder(order);
    } else {
      putInt(base, order + QUANTITY, restingQuantity - quantity);
      PriceTotals.addToTotal(base, search.getLeaf(order), -PriceTotals.packQuantity(quantity));
    }
    return quantity;
  }

  /** The firm's later replaces have copied the earlier flag, so this defers its later orders. */
  void setDayFlag(long order, int dayFlag) {
    int firm = search.getFirm(order);
    recordUndo(order, 0);
    putShort(base, order + OWNER, packOwner(firm, dayFlag));
    long sentinel = FirmTable.getSentinel(FirmTable.getRecord(firm));
    while (search.isLater(getPreviousOfFirm(sentinel))) {
      deferPassiveOrder(getPreviousOfFirm(sentinel));
    }
  }

  /** Links the deferred {@code order} before the later ones, and defers those that it crosses. */
  void restOrder(long order, int firm, int dayFlag, long rank, int quantity) {
    putLong(base, order + RANK, rank | (long) quantity << 32);
    putShort(base, order + OWNER, packOwner(firm, dayFlag));
    addToCounts(order, 1);
    long nextLinks = FirmTable.getSentinel(FirmTable.getRecord(firm));
    while (search.isLater(getPreviousOfFirm(nextLinks))) {
      nextLinks = getUnsignedInt(base, nextLinks + PREVIOUS);
    }
    long previousLinks = getUnsignedInt(base, nextLinks + PREVIOUS);
    FirmTable.insertLinks(base, FirmTable.getLinks(base, order), previousLinks, nextLinks);
    long leaf = PriceTrie.findLeaf(base, rank);
    long next = leaf;
    while (search.isLater(getUnsignedInt(base, next + PREVIOUS))) {
      next = getUnsignedInt(base, next + PREVIOUS);
    }
    queueOrder(order, leaf, next);
    search.extendBound(rank);
    if (search.mayCross(rank)) {
      deferCrossedOrders(PriceTrie.invertRank(rank));
    }
  }

  /** Adds {@code order} to the queue and the total of {@code leaf}, before {@code next}. */
  void queueOrder(long order, long leaf, long next) {
    PriceTrie.insertOrder(base, order, leaf, getUnsignedInt(base, next + PREVIOUS), next);
    PriceTotals.addToTotal(base, leaf, PriceTotals.packOrder(getInt(base, order + QUANTITY)));
    long rank = getUnsignedInt(base, order + RANK);
    if (PriceTotals.hasSinglePrice(base, leaf)) {
      putLong(base, PriceTrie.getCacheEntry(rank), rank | leaf << 32);
    } else if (PriceTotals.getOrderCount(base, leaf) > pages.getMaxLeafOrders()) {
      putLong(base, SPLIT_LIST + splitBytes, rank);
      splitBytes += ITEM_BYTES;
    }
  }

  /** Defers a new order that is neither linked nor counted yet. */
  void deferOrder(long order, boolean isCounted) {
    putInt(base, order + QUANTITY, 0);
    putInt(base, order + NEXT, isCounted ? COUNTED : 0);
    if (isCounted) {
      addToCounts(order, 1);
    }
    long item = (order - firstOrder) / (ORDER_BYTES / ITEM_BYTES);
    Batch.markGeneralStep(base, getUnsignedShort(base, item + ADD_LIST));
  }

  /** Hides a deferred order and ends its count. Returns whether it was counted. */
  boolean withdrawDeferredOrder(long order) {
    boolean isCounted = getInt(base, order + NEXT) == COUNTED;
    if (isCounted) {
      addToCounts(order, -1);
      putInt(base, order + NEXT, 0);
    }
    putShort(base, order + OWNER, NO_FIRM);
    return isCounted;
  }

  /** Removes a new order in any state, without undo. */
  void discardOrder(long order) {
    if (search.getLeaf(order) == NULL) {
      withdrawDeferredOrder(order);
    } else if (getInt(base, order + QUANTITY) == 0) {
      BatchPasses.freeOrder(base, order);
    } else {
      removeOrder(order);
    }
  }

  /** Adds an order of a snapshot to the table and its queue, but not to its firm's list. */
  void loadOrder(long key, int firm, int dayFlag, long rank, int quantity) {
    long order = table.claimSlot(table.getHomeBucket(key));
    putLong(base, order + RANK, rank | (long) quantity << 32);
    putLong(base, order + KEY, key);
    putShort(base, order + OWNER, packOwner(firm, dayFlag));
    addToCounts(order, 1);
    long leaf = PriceTrie.findLeaf(base, rank);
    queueOrder(order, leaf, leaf);
    search.extendBound(rank);
  }

  void commit() {
    undoBytes = 0;
    pages.reclaimPages();
    for (long item = 0; item != splitBytes; item += ITEM_BYTES) {
      pages.splitLeaves(getLong(base, SPLIT_LIST + item));
    }
    splitBytes = 0;
    search.commitBounds();
  }

  /** Restores the orders of earlier batches. The new orders must have been discarded. */
  void rollBack(long tombstoneBytes, long endOrder) {
    for (long item = 0; item != tombstoneBytes; item += ITEM_BYTES) {
      long order = getUnsignedInt(base, item + TOMBSTONES);
      if (order < firstOrder || order >= endOrder) {
        restoreQuantity(order, getInt(base, item + TOMBSTONES + 4));
      }
    }
    for (long entry = undoBytes - UNDO_ENTRY_BYTES; entry >= 0; entry -= UNDO_ENTRY_BYTES) {
      long order = getUnsignedInt(base, entry + UNDO_ORDER);
      if (order < firstOrder || order >= endOrder) {
        putShort(base, order + OWNER, getUnsignedShort(base, entry + UNDO_PLACEMENT + 2));
        if (search.getLeaf(order) == NULL) {
          relinkOrder(order, getUnsignedInt(base, entry + UNDO_PLACEMENT + 4));
        }
        restoreQuantity(order, getInt(base, entry + UNDO_QUANTITY));
      }
    }
    splitBytes = 0;
    search.rollBackBounds();
    commit();
  }

  private void recordUndo(long order, long quantity) {
    putLong(base, undoBytes + UNDO_ORDER, order | quantity << 32);
    putLong(base, undoBytes + UNDO_PLACEMENT, getLong(base, order + CHAIN));
    undoBytes += UNDO_ENTRY_BYTES;
  }

  private void removeOrder(long order) {
    long delta = -PriceTotals.packOrder(getInt(base, order + QUANTITY));
    PriceTotals.addToTotal(base, search.getLeaf(order), delta);
    putInt(base, order + QUANTITY, 0);
    addToCounts(order, -1);
    BatchPasses.freeOrder(base, order);
    if (OrderTable.isDisplaced(base, order)) {
      table.updateDisplacement(order, -1);
    }
  }

  /** Its predecessors are older orders or sentinels, and are restored by now. */
  private void relinkOrder(long order, long leaf) {
    long previous = getUnsignedInt(base, order + PREVIOUS);
    PriceTrie.insertOrder(base, order, leaf, previous, getUnsignedInt(base, previous + NEXT));
    long links = FirmTable.getLinks(base, order);
    long previousLinks = getUnsignedInt(base, links + PREVIOUS);
    FirmTable.insertLinks(base, links, previousLinks, getUnsignedInt(base, previousLinks + NEXT));
    table.updateDisplacement(order, 1);
  }

  private void restoreQuantity(long order, int quantity) {
    long delta = PriceTotals.packQuantity(quantity);
    if (getInt(base, order + QUANTITY) == 0) {
      addToCounts(order, 1);
      delta += PriceTotals.ONE_ORDER;
    }
    addToInt(base, order + QUANTITY, quantity);
    PriceTotals.addToTotal(base, search.getLeaf(order), delta);
  }

  /** Defers the later orders up to {@code maxRank}. No earlier order is left in that range. */
  private void deferCrossedOrders(long maxRank) {
    while (true) {
      long order = search.findBestOrderWithLater((int) (maxRank >>> 31));
      if (order == NULL || search.getRank(order) > maxRank) {
        return;
      }
      deferPassiveOrder(order);
    }
  }

  private void deferPassiveOrder(long order) {
    long owner = getUnsignedShort(base, order + OWNER);
    removeOrder(order);
    putShort(base, order + OWNER, owner);
    deferOrder(order, true);
  }

  private void addToCounts(long order, int delta) {
    orderCount += delta;
    FirmTable.addToOrderCount(
        base, FirmTable.getRecord(getUnsignedShort(base, order + OWNER)), delta);
  }

  private long getPreviousOfFirm(long links) {
    return FirmTable.getOrder(base, getUnsignedInt(base, links + PREVIOUS));
  }

  private static int packOwner(int firm, int dayFlag) {
    return firm | dayFlag * (DAY_BIT / OrderFlags.DAY);
  }
}
