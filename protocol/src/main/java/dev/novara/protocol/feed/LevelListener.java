package dev.novara.protocol.feed;

/** Receives the effect of feed records on the total quantities of price levels. */
@FunctionalInterface
public interface LevelListener {
  /**
   * The quantity of one level changed.
   *
   * @param side {@code OrderFlags.BUY} or {@code OrderFlags.SELL}
   * @param quantityDelta positive for quantity that rests, negative for traded or removed quantity
   */
  void onLevelChange(int side, int price, int quantityDelta);
}
