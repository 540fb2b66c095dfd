package dev.novara.book;

import static dev.novara.book.BookMemory.addToInt;
import static dev.novara.book.BookMemory.getInt;
import static dev.novara.book.BookMemory.getLong;
import static dev.novara.book.BookMemory.getUnsignedInt;
import static dev.novara.book.BookMemory.putInt;
import static dev.novara.book.BookMemory.putLong;
import static dev.novara.book.Layout.FIRMS;
import static dev.novara.book.Layout.FIRM_LINKS;
import static dev.novara.book.Layout.FIRM_MASK;
import static dev.novara.book.Layout.NULL;
import static dev.novara.book.Layout.NURSERY;
import static dev.novara.book.Layout.PREVIOUS;

import dev.novara.protocol.Limits;

/**
 * What a passive step reads and changes of its firm, in half a cache line. The limits are copies
 * from {@link VenueControls}. The nodes of a firm's orders are in a circular list by id.
 *
 * <pre>
 *  0  last applied id                      16  greatest quantity; 0 admits no order
 *  8  greatest price times quantity        20  how many more orders may rest
 *                                          24  the sentinel links of its list
 * </pre>
 */
final class FirmTable {
  /** The last id of a firm that does not exist, so that the check of the id rejects its steps. */
  private static final long ABSENT_FIRM_ID = Long.MAX_VALUE;

  private static final int MAX_NOTIONAL = 8;
  private static final int MAX_QUANTITY = 16;
  private static final int ORDER_ALLOWANCE = 20;
  private static final int SENTINEL = 24;
  private static final int RECORD_BYTES = 32;

  /** The record, and in a separate array the limit from which the allowance counts down. */
  static final int BYTES_PER_FIRM = RECORD_BYTES + Integer.BYTES;

  private static final int ORDER_LIMITS = FIRMS + Limits.MAX_FIRMS * RECORD_BYTES;

  private FirmTable() {}

  /** Gives every firm an empty list. Those from {@code firmCount} on are absent. */
  static void initialize(long base, int firmCount) {
    for (int firm = 0; firm < Limits.MAX_FIRMS; firm++) {
      long sentinel = getSentinel(getRecord(firm));
      putLong(base, sentinel, sentinel | sentinel << 32);
      setLastId(base, getRecord(firm), firm < firmCount ? 0 : ABSENT_FIRM_ID);
    }
  }

  /** {@code owner} is a firm's number, a step's header or an order's owner. */
  static long getRecord(long owner) {
    return getRecordOfFirm(owner & FIRM_MASK);
  }

  /** {@code firm} must be below {@link Limits#MAX_FIRMS}. */
  static long getRecordOfFirm(long firm) {
    return firm * RECORD_BYTES + FIRMS;
  }

  static long getLastId(long base, long record) {
    return getLong(base, record);
  }

  static void setLastId(long base, long record, long id) {
    putLong(base, record, id);
  }

  /** Returns whether {@code quantity} is positive and within both limits of the firm. */
  static boolean admitsQuantity(long base, long record, int price, int quantity) {
    return quantity > 0
        && quantity <= getInt(base, record + MAX_QUANTITY)
        && (long) price * quantity <= getLong(base, record + MAX_NOTIONAL);
  }

  /** Counts one more order, unless the firm has as many as its limit. */
  static boolean tryCountOrder(long base, long record) {
    int allowance = getInt(base, record + ORDER_ALLOWANCE);
    if (allowance <= 0) {
      return false;
    }
    putInt(base, record + ORDER_ALLOWANCE, allowance - 1);
    return true;
  }

  static void addToOrderCount(long base, long record, int delta) {
    addToInt(base, record + ORDER_ALLOWANCE, -delta);
  }

  static int getOrderCount(long base, int firm) {
    return getInt(base, getOrderLimit(firm)) - getInt(base, getRecord(firm) + ORDER_ALLOWANCE);
  }

  static void copyLimits(long base, int firm, VenueControls controls) {
    long record = getRecord(firm);
    int orderLimit = controls.getMaxRestingOrders(firm);
    int maxQuantity = controls.isSuspended(firm) ? 0 : controls.getMaxQuantity(firm);
    putInt(base, record + ORDER_ALLOWANCE, orderLimit - getOrderCount(base, firm));
    putInt(base, getOrderLimit(firm), orderLimit);
    putInt(base, record + MAX_QUANTITY, maxQuantity);
    putLong(base, record + MAX_NOTIONAL, controls.getMaxNotional(firm));
  }

  static long getSentinel(long record) {
    return record + SENTINEL;
  }

  /** Returns the order of {@code links}, or NULL for a sentinel. */
  static long getOrder(long base, long links) {
    return links < NURSERY ? NULL : Orders.getOrderOfNode(base, links - FIRM_LINKS);
  }

  static void appendNode(long base, long node, long record) {
    long sentinel = getSentinel(record);
    Orders.insertLinks(
        base, node + FIRM_LINKS, getUnsignedInt(base, sentinel + PREVIOUS), sentinel);
  }

  private static long getOrderLimit(int firm) {
    return ORDER_LIMITS + (long) firm * Integer.BYTES;
  }
}
