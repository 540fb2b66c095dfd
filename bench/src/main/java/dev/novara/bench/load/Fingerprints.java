package dev.novara.bench.load;

import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;

/**
 * 64-bit hashes of results and events, computed alike by the clients and by a replay of the log.
 */
public final class Fingerprints {
  private static final long MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;
  private static final long SIDE_MASK = StepBatch.packHeader(0, 0, OrderFlags.SELL);

  /** Stands for a result that is not compared with the log. */
  public static final long NONE = 0;

  /** An IOC order to buy at this price ends a FIX session's run, and is no part of its load. */
  public static final int FIX_PROBE_PRICE = 1;

  private Fingerprints() {}

  /**
   * Hashes what a FIX report states of an accepted request. A cancel or replace has only its
   * order's resulting id.
   */
  public static long hashFixResult(long bookOrderId, int price, int quantity) {
    return combineWords(combineWords(1, bookOrderId), StepBatch.packPriceQuantity(price, quantity));
  }

  /** Hashes a request, whose unused fields must be 0, with its first response. */
  public static long hashResult(
      long header,
      long clientOrderId,
      long targetOrderId,
      long priceQuantity,
      int resultCode,
      long detail) {
    // The log does not store the side of a request that takes it from its target.
    boolean hasTarget = StepBatch.unpackType(header) >= OrderType.CANCEL;
    long hash = combineWords((long) resultCode << 32, hasTarget ? header & ~SIDE_MASK : header);
    hash = combineWords(combineWords(hash, clientOrderId), targetOrderId);
    return combineWords(combineWords(hash, priceQuantity), detail);
  }

  /** Hashes the words of an order event. */
  public static long hashEvent(long header, long orderId, long priceQuantity) {
    return combineWords(combineWords(combineWords(0, header), orderId), priceQuantity);
  }

  /** Returns a hash that differs whenever exactly one of the arguments differs. */
  public static long combineWords(long hash, long word) {
    long product = (hash ^ word) * MULTIPLIER;
    return product ^ product >>> 29;
  }
}
