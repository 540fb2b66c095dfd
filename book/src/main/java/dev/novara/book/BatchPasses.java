package dev.novara.book;

import static dev.novara.book.BookMemory.countZero;
import static dev.novara.book.BookMemory.getInt;
import static dev.novara.book.BookMemory.getLong;
import static dev.novara.book.BookMemory.getUnsignedByte;
import static dev.novara.book.BookMemory.getUnsignedInt;
import static dev.novara.book.BookMemory.getUnsignedShort;
import static dev.novara.book.BookMemory.putInt;
import static dev.novara.book.BookMemory.putLong;
import static dev.novara.book.BookMemory.putShort;
import static dev.novara.book.Layout.DAY_BIT;
import static dev.novara.book.Layout.FIRM_MASK;
import static dev.novara.book.Layout.FIRM_MULTIPLIER;
import static dev.novara.book.Layout.ID_MULTIPLIER;
import static dev.novara.book.Layout.INTERVAL_BYTES;
import static dev.novara.book.Layout.ITEM_BYTES;
import static dev.novara.book.Layout.KEY;
import static dev.novara.book.Layout.NULL;
import static dev.novara.book.Layout.ORDER_BYTES;
import static dev.novara.book.Layout.OWNER;
import static dev.novara.book.Layout.RANK;
import static dev.novara.book.Layout.REMOVE_LIST;
import static dev.novara.book.Layout.REPLACE_BYTES;
import static dev.novara.book.Layout.REPLACE_LIST;
import static dev.novara.book.Layout.SELL_BIT;
import static dev.novara.book.Layout.SIDE_INTERVALS;
import static dev.novara.book.Layout.SIDE_SHIFT;
import static dev.novara.book.Layout.TABLE;
import static dev.novara.book.Layout.TARGETS;
import static dev.novara.book.Layout.TARGET_KEYS;

import dev.novara.protocol.OrderType;

/**
 * Loops over the lists of a decoded batch. None makes a call. A pass that returns an item before
 * the end of its list leaves that element to the caller.
 */
final class BatchPasses {
  private BatchPasses() {}

  /**
   * Sets each of up to 64 targets to the head of its nursery chain, and lists the replaces. No
   * address of a store depends on a load from the nursery, so those of all items overlap.
   *
   * @return a bit for each item whose head has another key. Bit 0 is the last item's.
   */
  static long runProbePass(long base, long firstItem, long endItem) {
    long idMultiplier = getLong(base, ID_MULTIPLIER);
    long firmMultiplier = getLong(base, FIRM_MULTIPLIER);
    long replaceItem = base + getUnsignedInt(base, REPLACE_BYTES);
    long hitBits = -1;
    for (long item = base + firstItem; item != base + endItem; item += ITEM_BYTES) {
      long record = getLong(item, REMOVE_LIST);
      putLong(replaceItem, REPLACE_LIST, record);
      // REPLACE equals ITEM_BYTES. Of the remove list's other types, only AMEND has that bit.
      replaceItem += getUnsignedByte(record, StepRecords.OPERATION) & OrderType.REPLACE;
      long targetId = StepRecords.getTargetId(record);
      // Ids increase, so such a target can only be an order of this or a later step.
      if (targetId >= StepRecords.getOrderId(record)) {
        targetId = 0;
      }
      long key = targetId * idMultiplier + getUnsignedShort(record, 0) * firmMultiplier;
      long order = Nursery.getOrder(base, Nursery.getIndexEntry(key));
      putLong(item, TARGET_KEYS, key);
      putLong(item, TARGETS, order);
      hitBits = hitBits * 2 + countZero(getLong(base, order + KEY) ^ key);
    }
    putInt(base, REPLACE_BYTES, replaceItem - base);
    return ~hitBits;
  }

  /** Loads the node of each target in the table, and returns the sum of the loads. */
  static int runTargetNodePass(long base, long endItem) {
    int sum = 0;
    for (long item = 0; item != endItem; item += ITEM_BYTES) {
      long target = Math.max(getUnsignedInt(base, item + TARGETS), TABLE);
      sum += getInt(base, Orders.getNode(base, target) + RANK);
    }
    return sum;
  }

  /**
   * Gives each replace's order the side of its target. It stops before a target that is not live,
   * and at an order whose price is not passive on that side.
   */
  static long runSidePass(long base, long item, long endItem, long firstOrder) {
    for (; item != endItem; item += ITEM_BYTES) {
      long record = getReplaceRecord(base, item);
      long target = getTarget(base, record);
      if (!Orders.isLiveOrderOf(base, target, StepRecords.getFirm(record))
          || !copySide(base, record, target, getNewOrder(firstOrder, record))) {
        break;
      }
    }
    return item;
  }

  /**
   * Gives the {@code order} of a replace the side and the day flag of {@code target}, and returns
   * whether its price is passive on that side.
   */
  static boolean copySide(long base, long record, long target, long order) {
    long owner = Orders.getOwner(base, target) & (FIRM_MASK | SELL_BIT | DAY_BIT);
    long side = owner >>> SIDE_SHIFT & 1;
    int price = StepRecords.getPrice(record);
    putShort(base, order + OWNER, owner);
    return PassiveLimits.containsPrice(base, SIDE_INTERVALS + side * INTERVAL_BYTES, price);
  }

  /** Copies the targets' day flags again, for the replaces with an order from {@code minOrder}. */
  static void copyDayFlags(long base, long firstOrder, long minOrder) {
    for (long item = 0; item != getInt(base, REPLACE_BYTES); item += ITEM_BYTES) {
      long record = getReplaceRecord(base, item);
      long order = getNewOrder(firstOrder, record);
      if (order >= minOrder && getTarget(base, record) != NULL) {
        copySide(base, record, getTarget(base, record), order);
      }
    }
  }

  /**
   * Removes the targets, and logs them from {@code logItem} on. It stops before a target that is
   * not live.
   */
  static long runRemovalPass(long base, long firstItem, long endItem, long logItem) {
    long item = base + firstItem;
    long entry = base + logItem;
    for (; item != base + endItem; item += ITEM_BYTES, entry += ITEM_BYTES) {
      long target = getUnsignedInt(item, TARGETS);
      int quantity = Orders.getQuantity(base, target);
      if (quantity == 0) {
        break;
      }
      long record = getLong(item, REMOVE_LIST);
      int firm = StepRecords.getFirm(record);
      int flags = (int) Orders.getOwner(base, target) ^ firm;
      if ((flags & FIRM_MASK) != 0) {
        break;
      }
      StepRecords.setRemovedQuantity(record, quantity);
      RemovalLog.removeOrder(base, entry, target, firm, flags, quantity);
    }
    return item - base;
  }

  static long getReplaceRecord(long base, long item) {
    return getLong(base, item + REPLACE_LIST);
  }

  /** Returns the candidate for the target of a step of the remove list. */
  static long getTarget(long base, long record) {
    return getUnsignedInt(base, StepRecords.getRemoveItem(record) + TARGETS);
  }

  /** Returns the first nursery record that the step of {@code record} or a later one allocates. */
  static long getNewOrder(long firstOrder, long record) {
    return firstOrder + StepRecords.getAddItem(record) * (ORDER_BYTES / ITEM_BYTES);
  }
}
