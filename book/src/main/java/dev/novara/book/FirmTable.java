package dev.novara.book;

import static org.agrona.UnsafeApi.getInt;
import static org.agrona.UnsafeApi.getLong;
import static org.agrona.UnsafeApi.putInt;
import static org.agrona.UnsafeApi.putLong;

import dev.novara.protocol.Limits;

/**
 * What a passive step reads and changes of its firm, in half a cache line. A record is named by its
 * absolute address. The limits are copies from {@link VenueControls}, and 0 admits no order.
 *
 * <pre>
 *  0  last applied id                      16  greatest quantity
 *  8  greatest price times quantity        20  how many more orders may rest
 *                                          24  the links of its list in {@link OrderIndex}
 * </pre>
 */
final class FirmTable {
  private static final int MAX_NOTIONAL = 8;
  private static final int MAX_QUANTITY = 16;
  private static final int ORDER_ALLOWANCE = 20;
  private static final int LINKS = 24;
  private static final int RECORD_BYTES = 32;

  /** The records, and then for each firm the limit from which its allowance counts down. */
  static final int REGION_BYTES = Limits.MAX_FIRMS * (RECORD_BYTES + Integer.BYTES);

  private static final int ORDER_LIMITS = BookMemory.FIRM_RECORDS + Limits.MAX_FIRMS * RECORD_BYTES;

  private FirmTable() {}

  /** {@code header} is a firm's number, a step's header or an order's owner. */
  static long getRecord(long base, long header) {
    return base + getOffset(header);
  }

  /** Returns the offset of the firm's two links. */
  static long getLinks(long header) {
    return getOffset(header) + LINKS;
  }

  static long getLastId(long record) {
    return getLong(record);
  }

  static void setLastId(long record, long id) {
    putLong(record, id);
  }

  /** Returns whether no limit of the firm rejects an order. {@code price} is positive. */
  static boolean admitsOrder(long record, int price, int quantity) {
    return Integer.compareUnsigned(quantity - 1, getInt(record + MAX_QUANTITY)) < 0
        && getInt(record + ORDER_ALLOWANCE) > 0
        && (long) price * quantity <= getLong(record + MAX_NOTIONAL);
  }

  static void addToOrderCount(long record, int delta) {
    putInt(record + ORDER_ALLOWANCE, getInt(record + ORDER_ALLOWANCE) - delta);
  }

  static int getOrderCount(long base, int firm) {
    return getInt(getOrderLimitAddress(base, firm))
        - getInt(getRecord(base, firm) + ORDER_ALLOWANCE);
  }

  static void copyLimits(long base, int firm, VenueControls controls) {
    long record = getRecord(base, firm);
    int orderLimit = controls.getMaxRestingOrders(firm);
    putInt(record + ORDER_ALLOWANCE, orderLimit - getOrderCount(base, firm));
    putInt(getOrderLimitAddress(base, firm), orderLimit);
    putInt(record + MAX_QUANTITY, controls.isSuspended(firm) ? 0 : controls.getMaxQuantity(firm));
    putLong(record + MAX_NOTIONAL, controls.getMaxNotional(firm));
  }

  private static long getOrderLimitAddress(long base, int firm) {
    return base + ORDER_LIMITS + (long) firm * Integer.BYTES;
  }

  private static long getOffset(long header) {
    return (header & (Limits.MAX_FIRMS - 1)) * RECORD_BYTES + BookMemory.FIRM_RECORDS;
  }
}
