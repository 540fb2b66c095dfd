package dev.novara.book;

import static dev.novara.book.BookMemory.getInt;
import static dev.novara.book.BookMemory.getLong;
import static dev.novara.book.BookMemory.getUnsignedInt;
import static dev.novara.book.BookMemory.getUnsignedShort;
import static dev.novara.book.BookMemory.putLong;
import static dev.novara.book.Layout.DAY_BIT;
import static dev.novara.book.Layout.FIRM_MULTIPLIER;
import static dev.novara.book.Layout.ID_MULTIPLIER;
import static dev.novara.book.Layout.KEY;
import static dev.novara.book.Layout.LEAF;
import static dev.novara.book.Layout.NEXT;
import static dev.novara.book.Layout.NO_FIRM;
import static dev.novara.book.Layout.NULL;
import static dev.novara.book.Layout.NURSERY;
import static dev.novara.book.Layout.ORDER_BYTES;
import static dev.novara.book.Layout.OWNER;
import static dev.novara.book.Layout.PREVIOUS;
import static dev.novara.book.Layout.QUANTITY;
import static dev.novara.book.Layout.RANK;

import dev.novara.protocol.OrderFlags;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * Finds live orders by priority, by firm and by id. It changes no order. While a batch is applied,
 * the orders of its <i>later</i> steps are already linked, and every search skips them.
 */
final class OrderSearch {
  private static final long EMPTY_BUY_BOUND = Integer.MAX_VALUE;
  private static final long EMPTY_SELL_BOUND = 0xFFFF_FFFFL;

  private final long base;
  private final OrderTable table;
  private final long hashSeed;
  private final long idMultiplier;
  private final long inverseIdMultiplier;
  private final long firmMultiplier;

  // No order of a side has a rank below the side's bound.
  private long buyBound;
  private long sellBound;
  private long committedBuyBound;
  private long committedSellBound;

  /** The nursery record after the newest. */
  private long endOrder;

  /** The size of the later steps' records, which end at {@link #endOrder}. */
  private long laterBytes;

  OrderSearch(long base, OrderTable table, long hashSeed) {
    this.base = base;
    this.table = table;
    this.hashSeed = hashSeed;
    var random = new SplittableRandom(hashSeed);
    idMultiplier = Nursery.chooseIdMultiplier(random);
    firmMultiplier = random.nextLong() | 1;
    inverseIdMultiplier =
        BigInteger.valueOf(idMultiplier).modInverse(BigInteger.TWO.pow(Long.SIZE)).longValue();
  }

  /** Returns a search of a copy of the memory at {@code copyBase}. No later order may exist. */
  OrderSearch createCopy(long copyBase, OrderTable copyTable) {
    var copy = new OrderSearch(copyBase, copyTable, hashSeed);
    copy.buyBound = buyBound;
    copy.sellBound = sellBound;
    copy.endOrder = endOrder;
    return copy;
  }

  void initialize() {
    putLong(base, ID_MULTIPLIER, idMultiplier);
    putLong(base, FIRM_MULTIPLIER, firmMultiplier);
    buyBound = EMPTY_BUY_BOUND;
    sellBound = EMPTY_SELL_BOUND;
    commitBounds();
    setLaterOrders(NURSERY, NURSERY);
  }

  void setLaterOrders(long firstLaterOrder, long newEndOrder) {
    endOrder = newEndOrder;
    laterBytes = newEndOrder - firstLaterOrder;
  }

  boolean isLater(long order) {
    return Long.compareUnsigned(endOrder - 1 - order, laterBytes) < 0;
  }

  long getRank(long order) {
    return getUnsignedInt(base, order + RANK);
  }

  /** Returns 0 for NULL. */
  int getPrice(long order) {
    return order == NULL ? 0 : PriceTrie.toPrice(getInt(base, order + RANK));
  }

  int getSide(long order) {
    return getInt(base, order + RANK) >>> 31;
  }

  int getQuantity(long order) {
    return getInt(base, order + QUANTITY);
  }

  long getLeaf(long order) {
    return getUnsignedInt(base, order + LEAF);
  }

  int getFirm(long order) {
    return (int) getUnsignedShort(base, order + OWNER) & NO_FIRM;
  }

  /** Returns {@link OrderFlags#DAY} or 0. */
  int getDayFlag(long order) {
    return (int) getUnsignedShort(base, order + OWNER) / DAY_BIT * OrderFlags.DAY;
  }

  long getId(long order) {
    return (getLong(base, order + KEY) - getFirm(order) * firmMultiplier) * inverseIdMultiplier;
  }

  long getBound(int side) {
    return buyBound + ((sellBound - buyBound) & -side);
  }

  /** Returns false if no order of the other side can trade at the price of {@code rank}. */
  boolean mayCross(long rank) {
    long oppositeRank = PriceTrie.invertRank(rank);
    return getBound((int) (oppositeRank >>> 31)) <= oppositeRank;
  }

  void extendBound(long rank) {
    // A sell rank exceeds every buy rank as a long, and is below every buy rank as an int.
    buyBound = Math.min(buyBound, rank);
    sellBound = Math.min((int) sellBound, (int) rank) & 0xFFFF_FFFFL;
  }

  void tightenBounds() {
    long bid = findBestOrder(OrderFlags.BUY);
    long ask = findBestOrder(OrderFlags.SELL);
    buyBound = bid == NULL ? EMPTY_BUY_BOUND : getRank(bid);
    sellBound = ask == NULL ? EMPTY_SELL_BOUND : getRank(ask);
  }

  void commitBounds() {
    committedBuyBound = buyBound;
    committedSellBound = sellBound;
  }

  void rollBackBounds() {
    buyBound = committedBuyBound;
    sellBound = committedSellBound;
  }

  /** Returns the firm's record with {@code id}, which need not be live or earlier, or NULL. */
  long findRecord(int firm, long id) {
    long key = OrderTable.computeKey(base, firm, id);
    long order = Nursery.findOrder(base, firm, key, endOrder);
    return order != NULL ? order : table.findOrder(firm, key);
  }

  /** Returns the firm's live order with {@code id}, or NULL. No later order may exist. */
  long findOrder(int firm, long id) {
    long order = findRecord(firm, id);
    return getQuantity(order) == 0 ? NULL : order;
  }

  long findBestOrder(int side) {
    return findOrderFrom(getBound(side));
  }

  /** Returns the best order of {@code side} among those of all steps, or NULL. */
  long findBestOrderWithLater(int side) {
    long savedLaterBytes = laterBytes;
    laterBytes = 0;
    long order = findBestOrder(side);
    laterBytes = savedLaterBytes;
    return order;
  }

  /** Returns the first order of the same side whose rank exceeds {@code rank}, or NULL. */
  long findOrderBehind(long rank) {
    return (int) (rank + 1) << 1 == 0 ? NULL : findOrderFrom(rank + 1);
  }

  /** Returns the successor by priority of a linked order, or NULL. */
  long findNextOrder(long order) {
    long leaf = getLeaf(order);
    long next = getUnsignedInt(base, order + NEXT);
    for (; next != leaf; next = getUnsignedInt(base, next + NEXT)) {
      if (getRank(next) == getRank(order) && isVisible(next)) {
        return next;
      }
    }
    return findOrderInLeaves(leaf, getRank(order) + 1);
  }

  /** Returns the first order from {@code leaf} on with at least {@code minRank}, or NULL. */
  long findOrderInLeaves(long leaf, long minRank) {
    long base = this.base;
    for (; leaf != NULL; leaf = PriceTrie.findNextLeaf(base, leaf)) {
      long best = NULL;
      long bestRank = Long.MAX_VALUE;
      boolean hasSinglePrice = PriceTotals.hasSinglePrice(base, leaf);
      long order = getUnsignedInt(base, leaf + NEXT);
      for (; order != leaf; order = getUnsignedInt(base, order + NEXT)) {
        long rank = getRank(order);
        if (rank < minRank) {
          if (hasSinglePrice) {
            break;
          }
        } else if (isVisible(order)) {
          if (hasSinglePrice) {
            return order;
          }
          long betterMask = (rank - bestRank) >> 63;
          best += (order - best) & betterMask;
          bestRank += (rank - bestRank) & betterMask;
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

  /** Returns the next order of the same firm, or NULL. {@code order} may just have been removed. */
  long findNextOfFirm(long order) {
    return findInFirmList(FirmTable.getLinks(base, order), NEXT);
  }

  /**
   * Sets {@code totals}, whose length is a power of two, to the quantities of {@code side} for the
   * keys from {@code firstKey} to {@code lastKey}, modulo that length. A key is a price shifted
   * right by {@code keyShift}.
   */
  void copyTotals(int side, int keyShift, long firstKey, long lastKey, long[] totals) {
    if (keyShift > 0) {
      PriceTotals.runFlushPass(base, 0);
    }
    Arrays.fill(totals, 0);
    long lowPriceRank = PriceTrie.toRank(firstKey << keyShift, side);
    long highPriceRank = PriceTrie.toRank(((lastKey + 1) << keyShift) - 1, side);
    long minRank = Math.min(lowPriceRank, highPriceRank);
    long maxRank = Math.max(lowPriceRank, highPriceRank);
    addPageTotals(
        PricePages.getRoot(side), PricePages.ROOT_SHIFT, 0, minRank, maxRank, keyShift, totals);
    for (long order = endOrder - laterBytes; order != endOrder; order += ORDER_BYTES) {
      if (getRank(order) >= minRank && getRank(order) <= maxRank) {
        addToTotals(getRank(order), -getQuantity(order), keyShift, totals);
      }
    }
  }

  /** Returns the quantity at the price of {@code order}. No later order may exist. */
  long sumLevel(long order) {
    long leaf = getLeaf(order);
    if (PriceTotals.hasSinglePrice(base, leaf)) {
      return PriceTotals.getQuantity(base, leaf);
    }
    long quantity = 0;
    long other = getUnsignedInt(base, leaf + NEXT);
    for (; other != leaf; other = getUnsignedInt(base, other + NEXT)) {
      quantity += getRank(other) == getRank(order) ? getQuantity(other) : 0;
    }
    return quantity;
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
    for (; mask != 0; mask &= mask - 1) {
      long digit = Integer.numberOfTrailingZeros(mask);
      long entry = page + digit * PriceTrie.ENTRY_BYTES;
      long rank = pageRank + (digit << shift);
      if (shift <= keyShift) {
        addToTotals(rank, PriceTotals.getQuantity(base, entry), keyShift, totals);
      } else if (PriceTrie.isLeaf(base, entry)) {
        addLeafTotals(entry, minRank, maxRank, keyShift, totals);
      } else {
        long child = PriceTrie.getPage(base, entry);
        addPageTotals(
            child, shift - PriceTrie.DIGIT_BITS, rank, minRank, maxRank, keyShift, totals);
      }
    }
  }

  private void addLeafTotals(long leaf, long minRank, long maxRank, int keyShift, long[] totals) {
    long order = getUnsignedInt(base, leaf + NEXT);
    for (; order != leaf; order = getUnsignedInt(base, order + NEXT)) {
      if (getRank(order) >= minRank && getRank(order) <= maxRank) {
        addToTotals(getRank(order), getQuantity(order), keyShift, totals);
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
    } while (order != NULL && !isVisible(order));
    return order;
  }

  private boolean isVisible(long order) {
    return getQuantity(order) != 0 && !isLater(order);
  }
}
