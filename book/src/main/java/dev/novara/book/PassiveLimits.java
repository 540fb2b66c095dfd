package dev.novara.book;

import static dev.novara.book.BookMemory.getInt;
import static dev.novara.book.BookMemory.getLong;
import static dev.novara.book.BookMemory.getUnsignedInt;
import static dev.novara.book.BookMemory.putInt;
import static dev.novara.book.BookMemory.putLong;
import static dev.novara.book.Layout.BOUNDS;
import static dev.novara.book.Layout.INTERVAL_BYTES;
import static dev.novara.book.Layout.SIDE_INTERVALS;
import static dev.novara.book.Layout.TAKER_INTERVAL;
import static dev.novara.book.Layout.VENUE_INTERVAL;
import static dev.novara.protocol.OrderFlags.BUY;
import static dev.novara.protocol.OrderFlags.SELL;

import dev.novara.protocol.ControlKind;
import dev.novara.protocol.Limits;

/**
 * Keeps what the decoder checks: copies of the {@link VenueControls}, and for each side the
 * interval of the prices that are <i>passive</i>. Such a price is within all limits, and not beyond
 * its side's <i>bound</i>, a rank that no order of the side precedes. So it crosses no order. A
 * control step is alone in its batch, whose commit or rollback makes the copies again.
 */
final class PassiveLimits {
  private final long base;
  private final VenueControls controls;

  /** The firms from here to below {@link #staleEnd} need a new copy. */
  private int staleStart = Limits.MAX_FIRMS;

  private int staleEnd;

  /** No order is rejected below this count of orders. */
  private int unreservedCapacity;

  // The prices that the controls admit, and the reference price from which the edges follow.
  private int minPrice;
  private int maxPrice;
  private int buyEdge;
  private int sellEdge;
  private int referencePrice;

  private long committedBounds;

  /** The bounds from which the intervals were computed. */
  private long intervalBounds;

  PassiveLimits(long base, VenueControls controls) {
    this.base = base;
    this.controls = controls;
  }

  static boolean containsPrice(long base, long interval, int price) {
    return price >= getInt(base, interval) && price <= getInt(base, interval + 4);
  }

  static void setInterval(long base, long interval, long firstPrice, long lastPrice) {
    putInt(base, interval, Math.min(firstPrice, Integer.MAX_VALUE));
    putInt(base, interval + 4, firstPrice > lastPrice ? -1 : lastPrice);
  }

  /** Returns the most aggressive price of {@code side} in the taker interval. */
  static int getTakerLimit(long base, int side) {
    return getInt(base, TAKER_INTERVAL + (long) (side ^ SELL) * Integer.BYTES);
  }

  static long getBound(long base, int side) {
    return getUnsignedInt(base, BOUNDS + (long) side * Integer.BYTES);
  }

  void initialize() {
    setBound(PriceTrie.getWorstRank(BUY));
    setBound(PriceTrie.getWorstRank(SELL));
    invalidateAll();
  }

  int getUnreservedCapacity() {
    return unreservedCapacity;
  }

  /** Returns false if no order of the other side can trade at the price of {@code rank}. */
  boolean mayCross(long rank) {
    long oppositeRank = PriceTrie.invertRank(rank);
    return getBound(base, (int) (oppositeRank >>> 31)) <= oppositeRank;
  }

  /**
   * Returns whether {@code price} is within all limits on prices, and certain to cross no order.
   */
  boolean canRest(int side, int price) {
    int edge = sellEdge + ((buyEdge - sellEdge) & (side - 1));
    long rank = PriceTrie.toRank(price, side);
    return containsPrice(base, VENUE_INTERVAL, price)
        && rank >= PriceTrie.toRank(edge, side)
        && !mayCross(rank);
  }

  /** Makes {@code price} passive for the decoder and returns true, if an order can rest at it. */
  boolean tryExtendBound(int side, int price) {
    if (!canRest(side, price)) {
      return false;
    }
    extendBound(PriceTrie.toRank(price, side));
    updateIntervals();
    return true;
  }

  void extendBound(long rank) {
    if (rank < getBound(base, (int) (rank >>> 31))) {
      setBound(rank);
    }
  }

  /** Records that the side of {@code rank} has no order up to it. */
  void tightenBound(long rank) {
    setBound(Math.min(rank + 1, PriceTrie.getWorstRank((int) (rank >>> 31))));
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

  void commit() {
    committedBounds = getLong(base, BOUNDS);
    if (staleEnd != 0 || isBandStale()) {
      copyLimits();
    } else if (committedBounds != intervalBounds) {
      updateIntervals();
    }
  }

  void rollBack() {
    putLong(base, BOUNDS, committedBounds);
    commit();
  }

  private void setBound(long rank) {
    putInt(base, BOUNDS + (rank >>> 31) * Integer.BYTES, rank);
  }

  private void updateIntervals() {
    intervalBounds = getLong(base, BOUNDS);
    long maxBid = PriceTrie.toPrice((int) getBound(base, BUY));
    long minAsk = PriceTrie.toPrice((int) getBound(base, SELL));
    long maxBuyPrice = Math.min(Math.min(maxPrice, buyEdge), Math.min(maxBid, minAsk - 1));
    long minSellPrice = Math.max(Math.max(minPrice, sellEdge), Math.max(minAsk, maxBid + 1));
    setInterval(base, SIDE_INTERVALS, minPrice, maxBuyPrice);
    setInterval(base, SIDE_INTERVALS + INTERVAL_BYTES, minSellPrice, maxPrice);
    BatchDecoder.copyIntervals(base);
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
    minPrice = controls.getPriceLimit(SELL);
    maxPrice = controls.isHalted() ? 0 : controls.getPriceLimit(BUY);
    setInterval(base, VENUE_INTERVAL, minPrice, maxPrice);
    PriceBand band = controls.getBand();
    referencePrice = band.getReferencePrice();
    buyEdge = band.getRestingEdge(BUY);
    sellEdge = band.getRestingEdge(SELL);
    int maxTakerPrice = band.isFixed() ? Math.min(maxPrice, buyEdge) : 0;
    setInterval(base, TAKER_INTERVAL, Math.max(minPrice, sellEdge), maxTakerPrice);
    updateIntervals();
    unreservedCapacity = controls.getUnreservedCapacity();
    staleStart = Limits.MAX_FIRMS;
    staleEnd = 0;
  }
}
