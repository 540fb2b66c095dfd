package dev.novara.book;

import static dev.novara.book.BookMemory.getInt;
import static dev.novara.book.BookMemory.getUnsignedInt;
import static dev.novara.book.Layout.FIRM_LINKS;
import static dev.novara.book.Layout.LEAF;
import static dev.novara.book.Layout.NEXT;
import static dev.novara.book.Layout.NULL;
import static dev.novara.book.Layout.PREVIOUS;
import static dev.novara.book.Layout.RANK;

import java.util.Arrays;

/**
 * Finds the live orders that {@link OrderLinker} has linked, by priority and by firm. It changes no
 * order, and has no state outside the book's memory.
 */
final class OrderSearch {
  private static final int MAX_ENTRIES_WITHOUT_FLUSH = 48;

  private final long base;

  // For addPageTotals: the greatest span of an inner entry whose total it uses, and its budget.
  private int innerTotalShift;
  private int remainingEntryCount;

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
    long base = this.base;
    long node = Orders.getNode(base, order);
    long leaf = getUnsignedInt(base, node + LEAF);
    long rank = getUnsignedInt(base, node + RANK);
    while ((node = getUnsignedInt(base, node + NEXT)) != leaf) {
      if (getUnsignedInt(base, node + RANK) == rank && Orders.getQuantityOfNode(base, node) != 0) {
        return Orders.getOrderOfNode(base, node);
      }
    }
    return findOrderInLeaves(leaf, rank + 1);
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

  /**
   * Sets {@code totals}, whose length is a power of two, to the quantities of {@code side} for the
   * keys from {@code firstKey} to {@code lastKey}, modulo that length. A key is a price shifted
   * right by {@code keyShift}.
   */
  void copyTotals(int side, int keyShift, long firstKey, long lastKey, long[] totals) {
    long lowPriceRank = PriceTrie.toRank(firstKey << keyShift, side);
    long highPriceRank = PriceTrie.toRank(((lastKey + 1) << keyShift) - 1, side);
    long minRank = Math.min(lowPriceRank, highPriceRank);
    long maxRank = Math.max(lowPriceRank, highPriceRank);
    // Leaves are exact, so a range with few of them needs no flush of the inner entries' totals.
    long root = PricePages.getRoot(side);
    innerTotalShift = 0;
    remainingEntryCount = keyShift == 0 ? Integer.MAX_VALUE : MAX_ENTRIES_WITHOUT_FLUSH;
    Arrays.fill(totals, 0);
    addPageTotals(root, PricePages.ROOT_SHIFT, 0, minRank, maxRank, keyShift, totals);
    if (remainingEntryCount < 0) {
      PriceTotals.runFlushPass(base, 0);
      innerTotalShift = keyShift;
      remainingEntryCount = Integer.MAX_VALUE;
      Arrays.fill(totals, 0);
      addPageTotals(root, PricePages.ROOT_SHIFT, 0, minRank, maxRank, keyShift, totals);
    }
  }

  /** Returns the quantity at the price of {@code order}. */
  long sumLevel(long order) {
    long leaf = getUnsignedInt(base, Orders.getNode(base, order) + LEAF);
    if (PriceTotals.hasSinglePrice(base, leaf)) {
      return PriceTotals.getQuantity(base, leaf);
    }
    long[] total = new long[1];
    addLeafTotals(leaf, getRank(order), getRank(order), 0, total);
    return total[0];
  }

  /** Each entry of {@code page} spans {@code shift} bits, and its first starts at pageRank. */
  private void addPageTotals(
      long page,
      int shift,
      long pageRank,
      long minRank,
      long maxRank,
      int keyShift,
      long[] totals) {
    int firstDigit = (int) (Math.max(0, minRank - pageRank) >>> shift);
    int lastDigit = (int) Math.min(15, (maxRank - pageRank) >>> shift);
    int mask =
        getInt(base, PriceTrie.getHeader(base, page)) & -1 << firstDigit & ~(-2 << lastDigit);
    for (; mask != 0 && --remainingEntryCount >= 0; mask &= mask - 1) {
      long digit = Integer.numberOfTrailingZeros(mask);
      long entry = page + digit * PriceTrie.ENTRY_BYTES;
      long rank = pageRank + (digit << shift);
      boolean isLeaf = PriceTrie.isLeaf(base, entry);
      if (shift <= (isLeaf ? keyShift : innerTotalShift)) {
        addToTotals(rank, PriceTotals.getQuantity(base, entry), keyShift, totals);
      } else if (isLeaf) {
        addLeafTotals(entry, minRank, maxRank, keyShift, totals);
      } else {
        long child = PriceTrie.getPage(base, entry);
        addPageTotals(
            child, shift - PriceTrie.DIGIT_BITS, rank, minRank, maxRank, keyShift, totals);
      }
    }
  }

  private void addLeafTotals(long leaf, long minRank, long maxRank, int keyShift, long[] totals) {
    long node = getUnsignedInt(base, leaf + NEXT);
    for (; node != leaf; node = getUnsignedInt(base, node + NEXT)) {
      long rank = getUnsignedInt(base, node + RANK);
      if (rank >= minRank && rank <= maxRank) {
        addToTotals(rank, Orders.getQuantityOfNode(base, node), keyShift, totals);
      }
    }
  }

  private static void addToTotals(long rank, long quantity, int keyShift, long[] totals) {
    totals[(PriceTrie.toPrice((int) rank) >> keyShift) & (totals.length - 1)] += quantity;
  }

  private long findOrderFrom(long minRank) {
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
