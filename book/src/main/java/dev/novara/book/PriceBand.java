package dev.novara.book;

import static dev.novara.protocol.OrderFlags.BUY;
import static dev.novara.protocol.OrderFlags.SELL;

import dev.novara.protocol.VenueLimit;

/** The prices and checks of the band in {@code docs/matching.md}, for the book's thread only. */
final class PriceBand {
  private static final int BASIS_POINTS = 10_000;

  private final VenueControls controls;

  /** The price of the last trade since the band was set, or 0. */
  private int lastTradePrice;

  /** The center of the band. It is 0 exactly if {@link #lastTradePrice} is. */
  private int referencePrice;

  private int committedTradePrice;
  private int committedReferencePrice;

  PriceBand(VenueControls controls) {
    this.controls = controls;
  }

  int getLastTradePrice() {
    return lastTradePrice;
  }

  int getReferencePrice() {
    return referencePrice;
  }

  /** Returns whether no trade can move the band's edges, which is so if there is no band. */
  boolean isFixed() {
    return getWidthBps() <= VenueLimit.NONE || (referencePrice != 0 && controls.hasBandInterval());
  }

  void setPrices(int newTradePrice, int newReferencePrice) {
    lastTradePrice = newTradePrice;
    referencePrice = newReferencePrice;
  }

  void recordTrade(int price) {
    if (getWidthBps() > 0) {
      boolean keepsReference = referencePrice != 0 && controls.hasBandInterval();
      setPrices(price, keepsReference ? referencePrice : price);
    }
  }

  /** Moves the reference price towards {@code targetPrice}, by at most one band. */
  void moveReference(int targetPrice) {
    if (referencePrice != 0) {
      referencePrice = clampToBand(targetPrice);
    }
  }

  /** See {@link OrderBook#findBandMove}. The price of an empty side is 0. */
  int findMove(int bidPrice, int askPrice) {
    if (referencePrice == 0) {
      return 0;
    }
    int targetPrice =
        bidPrice != 0 && askPrice != 0
            ? Math.clamp(lastTradePrice, bidPrice, askPrice)
            : bidPrice == askPrice ? lastTradePrice : Math.max(bidPrice, askPrice);
    int distance = clampToBand(targetPrice) - referencePrice;
    return 2L * Math.abs(distance) > getWidth(referencePrice) ? distance : 0;
  }

  /** Returns whether it rejects an order with the limit {@code price}. */
  boolean rejectsOrder(int side, int price, int oppositePrice) {
    if (isBeyond(side, price, getRestingEdge(side))) {
      return true;
    }
    if (oppositePrice == 0 || isBeyond(side, oppositePrice, price)) {
      return false;
    }
    boolean exceedsEdge = isBeyond(side, price, getLimitPrice(side, oppositePrice));
    if (!controls.hasBandInterval()) {
      return exceedsEdge && isBeyond(side, price, getEdge(side, oppositePrice));
    }
    int makerSide = side ^ SELL;
    return exceedsEdge || isBeyond(makerSide, oppositePrice, getEdge(makerSide, referencePrice));
  }

  /**
   * Returns the most aggressive price of an order that would not trade. A quote beyond the band
   * would make it reject every order of the other side.
   */
  int getRestingEdge(int side) {
    return getEdge(side, controls.hasBandInterval() ? referencePrice : 0);
  }

  /** Returns the most aggressive price of {@code side} within the band. */
  int getLimitPrice(int side, int oppositePrice) {
    return getEdge(side, referencePrice != 0 ? referencePrice : oppositePrice);
  }

  void commit() {
    // Other threads read the adjacent controls, so a store in each round could be a cache miss.
    if (committedTradePrice != lastTradePrice || committedReferencePrice != referencePrice) {
      committedTradePrice = lastTradePrice;
      committedReferencePrice = referencePrice;
    }
  }

  void rollback() {
    setPrices(committedTradePrice, committedReferencePrice);
  }

  /** Equal prices give the hash of the releases that had only the last trade price. */
  long computeHash() {
    return (long) (referencePrice ^ lastTradePrice) << Integer.SIZE | lastTradePrice;
  }

  static int getExtremePrice(int side) {
    return side == BUY ? Integer.MAX_VALUE : 1;
  }

  /** Returns whether {@code price} is more aggressive than {@code limitPrice} on {@code side}. */
  static boolean isBeyond(int side, int price, int limitPrice) {
    return side == BUY ? price > limitPrice : price < limitPrice;
  }

  private int clampToBand(int price) {
    return Math.clamp(price, getEdge(SELL, referencePrice), getEdge(BUY, referencePrice));
  }

  /** Returns the most aggressive price within the band around {@code price}, which can be 0. */
  private int getEdge(int side, int price) {
    if (getWidthBps() <= VenueLimit.NONE || price == 0) {
      return getExtremePrice(side);
    }
    long width = getWidth(price);
    return Math.clamp(side == BUY ? price + width : price - width, 1, Integer.MAX_VALUE);
  }

  private long getWidth(int price) {
    return Math.ceilDiv(price * getWidthBps(), BASIS_POINTS);
  }

  private long getWidthBps() {
    return controls.getVenueLimit(VenueLimit.PRICE_BAND_BPS);
  }
}
