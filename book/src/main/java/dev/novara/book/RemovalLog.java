package dev.novara.book;

import static dev.novara.book.BookMemory.addToInt;
import static dev.novara.book.BookMemory.getLong;
import static dev.novara.book.BookMemory.putInt;
import static dev.novara.book.BookMemory.putLong;
import static dev.novara.book.BookMemory.putShort;
import static dev.novara.book.Layout.DAY_BIT;
import static dev.novara.book.Layout.FIRM_MASK;
import static dev.novara.book.Layout.ITEM_BYTES;
import static dev.novara.book.Layout.ORDER_BYTES;
import static dev.novara.book.Layout.OWNER;
import static dev.novara.book.Layout.QUANTITY;
import static dev.novara.book.Layout.QUEUED_SHIFT;
import static dev.novara.book.Layout.REMOVALS;
import static dev.novara.book.Layout.TOMBSTONES;

/**
 * Removes quantity from orders, and logs each removal. The entries of the uncommitted batch revert
 * it. A queued order without quantity is a <i>tombstone</i>: its entry stays until {@link
 * Maintenance} unlinks its node, and so does its quantity in the total of its leaf, unless a reader
 * of totals has it subtracted earlier.
 *
 * <pre>
 * 0  the order, plus the flags below    4  the removed quantity
 * </pre>
 */
final class RemovalLog {
  /** The entry inverts the order's day flag, and has no quantity. */
  private static final int INVERTS_DAY_FLAG = 1;

  /** The tombstone's quantity is not in the total of its leaf. */
  private static final int SUBTRACTED = 2;

  private static final int TOMBSTONE = ITEM_BYTES;

  private final long base;
  private long sizeBytes;
  private long committedBytes;

  /** No tombstone of an earlier entry is in a total. */
  private long subtractedBytes;

  RemovalLog(long base) {
    this.base = base;
  }

  /**
   * Sets the quantity of a live order to 0, and writes the entry at {@code entry} + REMOVALS.
   *
   * @param flags has the flags of the order's owner field
   */
  static void removeOrder(long base, long entry, long order, int firm, int flags, int quantity) {
    putInt(base, order + QUANTITY, 0);
    putInt(entry, REMOVALS + 4, quantity);
    putInt(entry, REMOVALS, (int) order + (flags >>> QUEUED_SHIFT) * TOMBSTONE);
    FirmTable.addToOrderCount(base, FirmTable.getRecordOfFirm(firm), -1);
  }

  /** Reads the entries by fours, and so up to three beyond {@code endItem}. */
  private static long runTombstonePass(long base, long firstItem, long endItem) {
    long next = base;
    long end = base + firstItem + ((endItem - firstItem + 3 * ITEM_BYTES) & -4 * ITEM_BYTES);
    for (long item = base + firstItem; item != end; item += 4 * ITEM_BYTES) {
      next = appendIfTombstone(getLong(item, REMOVALS), next);
      next = appendIfTombstone(getLong(item, REMOVALS + ITEM_BYTES), next);
      next = appendIfTombstone(getLong(item, REMOVALS + 2 * ITEM_BYTES), next);
      next = appendIfTombstone(getLong(item, REMOVALS + 3 * ITEM_BYTES), next);
    }
    return next - base;
  }

  private static long appendIfTombstone(long entry, long next) {
    putLong(next, TOMBSTONES, entry);
    return next + (entry & TOMBSTONE);
  }

  static long getOrder(long entry) {
    return entry & (0x1_0000_0000L - ORDER_BYTES);
  }

  /** Takes the tombstone of {@code entry} out of the total of its leaf, unless it is out. */
  static void subtractTombstone(long base, long entry, long node) {
    if ((entry & SUBTRACTED) == 0) {
      PriceTotals.addToNodeLeaf(base, node, -PriceTotals.packOrder(entry >>> 32));
    }
  }

  /**
   * Copies the tombstones among a chunk of the entries to their list, and returns its size. Only
   * the last chunk may have a count of entries that is no multiple of four.
   */
  long listTombstones(long firstItem, long endItem) {
    putLong(base, sizeBytes + REMOVALS, 0);
    putLong(base, sizeBytes + REMOVALS + ITEM_BYTES, 0);
    putLong(base, sizeBytes + REMOVALS + 2 * ITEM_BYTES, 0);
    return runTombstonePass(base, firstItem, endItem);
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /** For entries that {@link #removeOrder} has written. */
  void addToSize(long deltaBytes) {
    sizeBytes += deltaBytes;
  }

  /** Removes {@code quantity} from an order that has as much. Returns whether none remains. */
  boolean takeQuantity(long order, int quantity) {
    long base = this.base;
    long item = sizeBytes;
    sizeBytes = item + ITEM_BYTES;
    int remainingQuantity = Orders.getQuantity(base, order) - quantity;
    if (remainingQuantity == 0) {
      int owner = (int) Orders.getOwner(base, order);
      removeOrder(base, base + item, order, owner & FIRM_MASK, owner, quantity);
      return true;
    }
    putLong(base, item + REMOVALS, order | (long) quantity << 32);
    putInt(base, order + QUANTITY, remainingQuantity);
    addToTotalIfQueued(order, -PriceTotals.packQuantity(quantity));
    return false;
  }

  void invertDayFlag(long order) {
    putLong(base, sizeBytes + REMOVALS, order | INVERTS_DAY_FLAG);
    sizeBytes += ITEM_BYTES;
    invertDayBit(order);
  }

  /** Makes the totals of all leaves exact. */
  void subtractTombstones() {
    long base = this.base;
    for (long item = subtractedBytes, endItem = sizeBytes; item != endItem; item += ITEM_BYTES) {
      long entry = getLong(base, item + REMOVALS);
      if ((entry & TOMBSTONE) != 0) {
        subtractTombstone(base, entry, Orders.getNode(base, getOrder(entry)));
        putLong(base, item + REMOVALS, entry | SUBTRACTED);
      }
    }
    subtractedBytes = sizeBytes;
  }

  void commit() {
    committedBytes = sizeBytes;
  }

  /** Forgets the entries, which must all be committed and unlinked. */
  void clearEntries() {
    sizeBytes = 0;
    committedBytes = 0;
    subtractedBytes = 0;
  }

  /** Reverts the uncommitted entries, and returns the count of orders that are live again. */
  int revertEntries() {
    int restoredCount = 0;
    for (; sizeBytes != committedBytes; sizeBytes -= ITEM_BYTES) {
      long entry = getLong(base, sizeBytes - ITEM_BYTES + REMOVALS);
      long order = getOrder(entry);
      if ((entry & INVERTS_DAY_FLAG) != 0) {
        invertDayBit(order);
        continue;
      }
      long delta = PriceTotals.packQuantity(entry >>> 32);
      if (Orders.getQuantity(base, order) == 0) {
        FirmTable.addToOrderCount(base, FirmTable.getRecord(Orders.getOwner(base, order)), 1);
        restoredCount++;
        delta += PriceTotals.ONE_ORDER;
      }
      addToInt(base, order + QUANTITY, (int) (entry >>> 32));
      if ((entry & (TOMBSTONE | SUBTRACTED)) != TOMBSTONE) {
        addToTotalIfQueued(order, delta);
      }
    }
    subtractedBytes = Math.min(subtractedBytes, sizeBytes);
    return restoredCount;
  }

  /** Applies the entries again that {@link #revertEntries} took from a log of {@code endBytes}. */
  void replayEntries(long endBytes) {
    while (sizeBytes != endBytes) {
      long entry = getLong(base, sizeBytes + REMOVALS);
      if ((entry & INVERTS_DAY_FLAG) != 0) {
        invertDayFlag(getOrder(entry));
      } else {
        takeQuantity(getOrder(entry), (int) (entry >>> 32));
      }
    }
  }

  private void invertDayBit(long order) {
    putShort(base, order + OWNER, Orders.getOwner(base, order) ^ DAY_BIT);
  }

  private void addToTotalIfQueued(long order, long delta) {
    if (Orders.isQueued(base, order)) {
      PriceTotals.addToNodeLeaf(base, Orders.getNode(base, order), delta);
    }
  }
}
