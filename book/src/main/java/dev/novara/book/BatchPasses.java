package dev.novara.book;

import static dev.novara.book.BookMemory.getInt;
import static dev.novara.book.BookMemory.getLong;
import static dev.novara.book.BookMemory.getUnsignedInt;
import static dev.novara.book.BookMemory.getUnsignedShort;
import static dev.novara.book.BookMemory.putInt;
import static dev.novara.book.BookMemory.putLong;
import static dev.novara.book.BookMemory.putShort;
import static dev.novara.book.Layout.DAY_BIT;
import static dev.novara.book.Layout.ITEM_BYTES;
import static dev.novara.book.Layout.LEAF;
import static dev.novara.book.Layout.NO_FIRM;
import static dev.novara.book.Layout.NULL;
import static dev.novara.book.Layout.ORDER_BYTES;
import static dev.novara.book.Layout.OWNER;
import static dev.novara.book.Layout.PREFETCH_LIST;
import static dev.novara.book.Layout.PREVIOUS;
import static dev.novara.book.Layout.QUANTITY;
import static dev.novara.book.Layout.RANK;
import static dev.novara.book.Layout.REMOVE_LIST;
import static dev.novara.book.Layout.REPLACE_LIST;
import static dev.novara.book.Layout.TARGETS;
import static dev.novara.book.Layout.TARGET_FIRMS;
import static dev.novara.book.Layout.TOMBSTONES;
import static dev.novara.book.Layout.UNCACHED_LIST;

/**
 * Loops over the lists of a decoded batch. None makes a call. A pass that returns a position before
 * the end of its list leaves that element to the caller.
 */
final class BatchPasses {
  private BatchPasses() {}

  /** Loads the listed lines with few instructions, so that all misses fit in the reorder buffer. */
  static int runPrefetchPass(long base, long prefetchBytes) {
    putLong(base, prefetchBytes + PREFETCH_LIST, NULL);
    putLong(base, prefetchBytes + PREFETCH_LIST + 8, NULL);
    putLong(base, prefetchBytes + PREFETCH_LIST + 16, NULL);
    putLong(base, prefetchBytes + PREFETCH_LIST + 24, NULL);
    int sum = 0;
    long first = base + PREFETCH_LIST;
    for (long pair = first, end = first + ((prefetchBytes + 31) & -32); pair != end; pair += 32) {
      sum = loadPair(base, pair, sum);
      sum = loadPair(base, pair + 8, sum);
      sum = loadPair(base, pair + 16, sum);
      sum = loadPair(base, pair + 24, sum);
    }
    return sum;
  }

  private static int loadPair(long base, long pair, int sum) {
    sum += getInt(base, getUnsignedInt(pair, 0));
    return sum + getInt(base, getUnsignedInt(pair, 4));
  }

  /** Frees the previous batch's tombstones. It stops after one that is displaced. */
  static long runUnlinkPass(long base, long item, long endItem) {
    for (; item != endItem; item += ITEM_BYTES) {
      long order = getUnsignedInt(base, item + TOMBSTONES);
      freeOrder(base, order);
      if (OrderTable.isDisplaced(base, order)) {
        break;
      }
    }
    return item;
  }

  /** Removes an order with the quantity 0 from both lists, and hides it from lookups. */
  static void freeOrder(long base, long order) {
    FirmTable.removeLinks(base, FirmTable.getLinks(base, order));
    putShort(base, order + OWNER, NO_FIRM);
    PriceTrie.unlinkOrder(base, order);
  }

  /** Gives each replace's order the side of its target. It stops before an unresolved target. */
  static long runSidePass(long base, long item, long endItem, long firstOrder) {
    for (; item != endItem; item += ITEM_BYTES) {
      long record = StepRecords.getRecordOfStep(base, getLong(base, item + REPLACE_LIST));
      long target = getUnsignedInt(base, StepRecords.getRemoveItem(record) + TARGETS);
      if (target == NULL) {
        break;
      }
      copySide(base, target, getNewOrder(firstOrder, StepRecords.getAddItem(record)));
    }
    return item;
  }

  /** Returns the nursery record of the add list's {@code item}. */
  static long getNewOrder(long firstOrder, long item) {
    return firstOrder + item * (ORDER_BYTES / ITEM_BYTES);
  }

  /** Gives {@code buyOrder} the side and the day flag of {@code target}. */
  static void copySide(long base, long target, long buyOrder) {
    int sellMask = getInt(base, target + RANK) >> 31;
    putInt(base, buyOrder + RANK, getInt(base, buyOrder + RANK) ^ sellMask);
    long dayBit = getUnsignedShort(base, target + OWNER) & DAY_BIT;
    putShort(base, buyOrder + OWNER, getUnsignedShort(base, buyOrder + OWNER) | dayBit);
  }

  /**
   * Admits the new orders as passive. It stops before one with a rank below the minimum of its
   * side, and before one that a limit may reject.
   */
  static long runAdmissionPass(
      long base, long order, long endOrder, int minBuyRank, int minSellRank) {
    for (; order != endOrder; order += ORDER_BYTES) {
      int rank = getInt(base, order + RANK);
      int quantity = getInt(base, order + QUANTITY);
      long firmRecord = FirmTable.getRecord(getUnsignedShort(base, order + OWNER));
      if (rank < minSellRank
          || Integer.compareUnsigned(rank, minBuyRank) < 0
          || !PassiveLimits.admitsOrder(base, firmRecord, rank, quantity)
          || !FirmTable.hasOrderAllowance(base, firmRecord)) {
        break;
      }
      admitPassiveOrder(base, order, firmRecord, rank);
    }
    return order;
  }

  /** Adds the order to its firm, and notes its cached leaf or NULL for the queue pass. */
  static void admitPassiveOrder(long base, long order, long firmRecord, int rank) {
    long cached = getLong(base, PriceTrie.getCacheEntry(rank));
    long hitMask = (Integer.toUnsignedLong((int) cached ^ rank) - 1) >> 63;
    putInt(base, order + LEAF, (cached >>> 32) & hitMask);
    FirmTable.addToOrderCount(base, firmRecord, 1);
    FirmTable.appendLinks(base, FirmTable.getLinks(base, order), firmRecord);
  }

  /** Queues the passive orders whose leaf is cached, and returns the uncached list's size. */
  static long runQueuePass(long base, long order, long endOrder) {
    long uncachedBytes = 0;
    for (; order != endOrder; order += ORDER_BYTES) {
      long leaf = getUnsignedInt(base, order + LEAF);
      long quantity = getUnsignedInt(base, order + QUANTITY);
      if (leaf != NULL) {
        PriceTotals.addToTotal(base, leaf, PriceTotals.packOrder(quantity));
        PriceTrie.appendOrder(base, order, leaf);
      } else if (quantity != 0) {
        long entry = PriceTrie.getDirectoryEntry(getUnsignedInt(base, order + RANK));
        putLong(base, uncachedBytes + UNCACHED_LIST, order | entry << 32);
        uncachedBytes += ITEM_BYTES;
      }
    }
    return uncachedBytes;
  }

  /** Descends one trie level for each uncached order, and returns whether any entry changed. */
  static boolean runDescentPass(long base, long endItem) {
    long changes = 0;
    for (long item = 0; item != endItem; item += ITEM_BYTES) {
      long rank = getUnsignedInt(base, getUnsignedInt(base, item + UNCACHED_LIST) + RANK);
      long entry = getUnsignedInt(base, item + UNCACHED_LIST + 4);
      long child = PriceTrie.descendOnce(base, entry, rank);
      putInt(base, item + UNCACHED_LIST + 4, child);
      changes |= child ^ entry;
    }
    return changes != 0;
  }

  /** Loads the newest order of each uncached order's leaf. */
  static int runTailPrefetchPass(long base, long endItem) {
    int sum = 0;
    for (long item = 0; item != endItem; item += ITEM_BYTES) {
      long leaf = getUnsignedInt(base, item + UNCACHED_LIST + 4);
      sum += getInt(base, getUnsignedInt(base, leaf + PREVIOUS));
    }
    return sum;
  }

  /**
   * Turns the targets into tombstones, which it lists at their item plus {@code tombstoneOffset}.
   * It stops before a target that is not live.
   */
  static long runRemovalPass(long base, long item, long endItem, long tombstoneOffset) {
    for (; item != endItem; item += ITEM_BYTES) {
      long target = getUnsignedInt(base, item + TARGETS);
      long quantity = getUnsignedInt(base, target + QUANTITY);
      if (quantity == 0) {
        break;
      }
      putInt(base, target + QUANTITY, 0);
      putLong(base, item + tombstoneOffset + TOMBSTONES, target | quantity << 32);
      long record = StepRecords.getRecordOfStep(base, getUnsignedShort(base, item + REMOVE_LIST));
      StepRecords.setRemovedQuantity(record, (int) quantity);
      long firmRecord = FirmTable.getRecord(getUnsignedShort(base, item + TARGET_FIRMS));
      FirmTable.addToOrderCount(base, firmRecord, -1);
      long leaf = getUnsignedInt(base, target + LEAF);
      PriceTotals.addToTotal(base, leaf, -PriceTotals.packOrder(quantity));
    }
    return item;
  }
}
