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
 * in its batch, whose commit or rollback makes the copies again.
 */
final class PassiveLimits {
  private final long base;
  private final VenueControls controls;

  /** The firms from here to below {@link #staleEnd} need a new copy. */
  private int staleStart = Limits.MAX_FIRMS;

  private int staleEnd;

  /** No order is rejected below this count of orders. */
  private int unreservedCapacity;

  // The least ranks that the price band admits, and the reference price from which they follow.
  private long minBuyRank;
  private long minSellRank;
  private int referencePrice;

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

  long getMinRank(int side) {
    return side == OrderFlags.BUY ? minBuyRank : minSellRank;
  }

  /** Returns whether a trade of this batch has given the band the reference that it keeps. */
  boolean isBandStale() {
    return referencePrice != controls.getBand().getReferencePrice() && controls.hasBandInterval();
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
    if (staleEnd != 0 || isBandStale()) {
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
    PriceBand band = controls.getBand();
    referencePrice = band.getReferencePrice();
    minBuyRank = PriceTrie.toRank(band.getRestingEdge(OrderFlags.BUY), OrderFlags.BUY);
    minSellRank = PriceTrie.toRank(band.getRestingEdge(OrderFlags.SELL), OrderFlags.SELL);
    unreservedCapacity = controls.getUnreservedCapacity();
    staleStart = Limits.MAX_FIRMS;
    staleEnd = 0;
  }
}
