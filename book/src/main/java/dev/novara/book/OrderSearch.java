package dev.novara.book;

import static dev.novara.book.BookMemory.getInt;
import static dev.novara.book.BookMemory.getUnsignedInt;
import static dev.novara.book.Layout.FIRM_LINKS;
import static dev.novara.book.Layout.LEAF;
import static dev.novara.book.Layout.NEXT;
import static dev.novara.book.Layout.NULL;
import static dev.novara.book.Layout.PREVIOUS;
import static dev.novara.book.Layout.RANK;

/**
 * Finds the live orders that {@link OrderLinker} has linked, by priority and by firm. It changes no
 * order, and has no state outside the book's memory.
 */
final class OrderSearch {

  private final long base;

  OrderSearch(long base) {
    this.base = base;
  }

  /** {@code order} must be queued. */
  long getRank(long order) {
    return Orders.getQueuedRank(base, order);
  }

  /** {@code order} must be queued or NULL, whose price is 0. */
  int getPrice(long order) {
    return Orders.getQueuedPrice(base, order);
  }

  int getSide(long order) {
    return Orders.getSide(base, order);
  }

  int getQuantity(long order) {
    return Orders.getQuantity(base, order);
  }

  int getFirm(long order) {
    return Orders.getFirm(base, order);
  }

  int getDayFlag(long order) {
    return Orders.getDayFlag(base, order);
  }

  long getId(long order) {
    return Orders.getId(base, order);
  }

  long findBestOrder(int side) {
    return findOrderFrom(PassiveLimits.getBound(base, side));
  }

  /** Returns the first order of the same side whose rank exceeds {@code rank}, or NULL. */
  long findOrderBehind(long rank) {
    return (int) (rank + 1) << 1 == 0 ? NULL : findOrderFrom(rank + 1);
  }

  /** Returns the successor by priority of a queued order, which can be a tombstone, or NULL. */
  long findNextOrder(long order) {
    long node = Orders.getNode(base, order);
    long next = findNextAtPrice(base, node);
    return next != NULL
        ? next
        : findOrderInLeaves(
            getUnsignedInt(base, node + LEAF), getUnsignedInt(base, node + RANK) + 1);
  }

  /** Returns the next live order with the price of the queued {@code node}, or NULL. */
  static long findNextAtPrice(long base, long node) {
    long leaf = getUnsignedInt(base, node + LEAF);
    int rank = getInt(base, node + RANK);
    while ((node = getUnsignedInt(base, node + NEXT)) != leaf) {
      long order = Orders.getOrderOfNode(base, node);
      // The record is loaded first, so that its miss overlaps that of the node.
      if (Orders.getQuantity(base, order) != 0 && getInt(base, node + RANK) == rank) {
        return order;
      }
    }
    return NULL;
  }

  /** Returns the first order from {@code leaf} on with at least {@code minRank}, or NULL. */
  private long findOrderInLeaves(long leaf, long minRank) {
    long base = this.base;
    for (; leaf != NULL; leaf = PriceTrie.findNextLeaf(base, leaf)) {
      long best = NULL;
      long bestRank = Long.MAX_VALUE;
      boolean hasSinglePrice = PriceTotals.hasSinglePrice(base, leaf);
      long node = getUnsignedInt(base, leaf + NEXT);
      for (; node != leaf; node = getUnsignedInt(base, node + NEXT)) {
        long rank = getUnsignedInt(base, node + RANK);
        long order = Orders.getOrderOfNode(base, node);
        if (!hasSinglePrice) {
          long liveMask = -(long) Orders.getQuantity(base, order);
          long betterMask = ((rank - bestRank) & ~(rank - minRank) & liveMask) >> 63;
          best += (order - best) & betterMask;
          bestRank += (rank - bestRank) & betterMask;
        } else if (rank < minRank) {
          break;
        } else if (Orders.getQuantity(base, order) != 0) {
          return order;
        }
      }
      if (best != NULL) {
        return best;
      }
    }
    return NULL;
  }

  /** Returns the firm's order with the least id, or NULL. */
  long findFirstOfFirm(int firm) {
    return findInFirmList(FirmTable.getSentinel(FirmTable.getRecord(firm)), NEXT);
  }

  /** Returns the firm's order with the greatest id, or NULL. */
  long findLastOfFirm(int firm) {
    return findInFirmList(FirmTable.getSentinel(FirmTable.getRecord(firm)), PREVIOUS);
  }

  /** Returns the next order of the same firm, or NULL. {@code order} can be a tombstone. */
  long findNextOfFirm(long order) {
    return findInFirmList(Orders.getNode(base, order) + FIRM_LINKS, NEXT);
  }

  /** Returns the quantity at the price of {@code order}. */
  long sumLevel(long order) {
    long leaf = getUnsignedInt(base, Orders.getNode(base, order) + LEAF);
    if (PriceTotals.hasSinglePrice(base, leaf)) {
      return PriceTotals.getQuantity(base, leaf);
    }
    long quantity = 0;
    long node = getUnsignedInt(base, leaf + NEXT);
    for (; node != leaf; node = getUnsignedInt(base, node + NEXT)) {
      if (getUnsignedInt(base, node + RANK) == getRank(order)) {
        quantity += Orders.getQuantityOfNode(base, node);
      }
    }
    return quantity;
  }

  long findOrderFrom(long minRank) {
    return findOrderInLeaves(PriceTrie.findLeaf(base, minRank), minRank);
  }

  private long findInFirmList(long links, int direction) {
    long order;
    do {
      links = getUnsignedInt(base, links + direction);
      order = FirmTable.getOrder(base, links);
    } while (order != NULL && getQuantity(order) == 0);
    return order;
  }
}
