package dev.novara.book;

import static dev.novara.book.BookMemory.getInt;
import static dev.novara.book.BookMemory.putInt;
import static dev.novara.book.Layout.MIN_PASSIVE_PRICE;
import static dev.novara.book.Layout.PASSIVE_PRICE_COUNT;

import dev.novara.protocol.ControlKind;
import dev.novara.protocol.Limits;
import dev.novara.protocol.OrderFlags;

/**
 * Keeps the copies of the {@link VenueControls} that the link pass checks. A control step is alone
 * in its batch, whose commit or rollback makes the copies again. The price band has no copy,
 * because it rejects only orders that would trade.
 */
final class PassiveLimits {
  private final long base;
  private final VenueControls controls;

  /** The firms from here to below {@link #staleEnd} need a new copy. */
  private int staleStart = Limits.MAX_FIRMS;

  private int staleEnd;

  /** No order is rejected below this count of orders. */
  private int unreservedCapacity;

  PassiveLimits(long base, VenueControls controls) {
    this.base = base;
    this.controls = controls;
  }

  /** Returns whether an order is valid, and within all limits on its price and quantity. */
  static boolean admitsOrder(long base, long firmRecord, int rank, int quantity) {
    int price = PriceTrie.toPrice(rank);
    int priceIndex = price - getInt(base, MIN_PASSIVE_PRICE);
    return Integer.compareUnsigned(priceIndex, getInt(base, PASSIVE_PRICE_COUNT)) < 0
        && FirmTable.admitsQuantity(base, firmRecord, price, quantity);
  }

  int getUnreservedCapacity() {
    return unreservedCapacity;
  }

  void invalidate(ControlKind kind, int firm) {
    if (kind == ControlKind.SET_VENUE_LIMIT) {
      invalidateAll();
    } else {
      int index = firm & (Limits.MAX_FIRMS - 1);
      invalidateFirms(index, index + 1);
    }
  }

  void invalidateAll() {
    invalidateFirms(0, Limits.MAX_FIRMS);
  }

  void refresh() {
    if (staleEnd != 0) {
      copyLimits();
    }
  }

  private void invalidateFirms(int start, int end) {
    staleStart = Math.min(staleStart, start);
    staleEnd = Math.max(staleEnd, end);
  }

  private void copyLimits() {
    for (int firm = staleStart; firm < staleEnd; firm++) {
      if (controls.hasFirm(firm)) {
        FirmTable.copyLimits(base, firm, controls);
      }
    }
    int minPrice = controls.getPriceLimit(OrderFlags.SELL);
    int priceCount = Math.max(0, controls.getPriceLimit(OrderFlags.BUY) - minPrice + 1);
    putInt(base, MIN_PASSIVE_PRICE, minPrice);
    putInt(base, PASSIVE_PRICE_COUNT, controls.isHalted() ? 0 : priceCount);
    unreservedCapacity = controls.getUnreservedCapacity();
    staleStart = Limits.MAX_FIRMS;
    staleEnd = 0;
  }
}
