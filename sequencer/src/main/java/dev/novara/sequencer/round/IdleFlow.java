package dev.novara.sequencer.round;

import dev.novara.book.OrderBook;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import java.util.SplittableRandom;

/**
 * Makes up the requests with which an idle sequencer keeps its caches filled. Their firms take
 * turns, and their prices and targets are those that real requests to the same book probably have.
 */
final class IdleFlow {
  /** A passive order is less than this many ticks behind the best price. */
  private static final int PRICE_RANGE = 64;

  /** An order improves the best price, and a taker passes it, by up to this many ticks. */
  private static final int AGGRESSIVE_TICKS = 2;

  /** One in this many limit orders and replaces crosses the spread. */
  private static final int ORDERS_PER_CROSSING = 4;

  /** A target's id is less than this below that of the firm's newest order. */
  private static final int TARGET_RANGE = 8;

  /** A taker of this quantity cannot become a long order. */
  private static final int MAX_QUANTITY = 8;

  private static final int[] TYPES = {
    OrderType.LIMIT, OrderType.CANCEL, OrderType.LIMIT, OrderType.REPLACE, OrderType.IOC,
    OrderType.LIMIT, OrderType.CANCEL, OrderType.LIMIT, OrderType.CANCEL, OrderType.IOC,
    OrderType.LIMIT, OrderType.CANCEL, OrderType.LIMIT, OrderType.CANCEL, OrderType.MARKET,
    OrderType.LIMIT
  };

  private final OrderBook book;
  private final SplittableRandom random = new SplittableRandom(1);
  private int firm;
  private long header;
  private long targetOrderId;
  private long priceQuantity;

  IdleFlow(OrderBook book) {
    this.book = book;
  }

  /** Replaces the request that the getters describe. */
  void generateRequest() {
    firm = (firm + 1) % book.getSettings().firmCount();
    int type = TYPES[random.nextInt(TYPES.length)];
    int side = random.nextInt(OrderFlags.SELL + 1);
    int direction = 2 * side - 1;
    boolean isCrossing = type == OrderType.IOC || random.nextInt(ORDERS_PER_CROSSING) == 0;
    long price =
        isCrossing
            ? (long) book.getBestPrice(side ^ OrderFlags.SELL) - (long) direction * AGGRESSIVE_TICKS
            : book.getBestPrice(side)
                + (long) direction * (random.nextInt(PRICE_RANGE) - AGGRESSIVE_TICKS);
    header = StepBatch.packHeader(firm, type, side);
    long targetDistance = (long) random.nextInt(2) * random.nextInt(TARGET_RANGE);
    targetOrderId =
        type >= OrderType.CANCEL ? Math.max(book.getNewestOrderId(firm) - targetDistance, 1) : 0;
    priceQuantity =
        StepBatch.packPriceQuantity(
            Math.clamp(price, 1, Integer.MAX_VALUE), 1 + random.nextInt(MAX_QUANTITY));
  }

  int getFirm() {
    return firm;
  }

  int getLane() {
    return book.getSettings().getLane(firm);
  }

  long getHeader() {
    return header;
  }

  long getClientOrderId() {
    return book.getLastOrderId(firm) + 1;
  }

  long getTargetOrderId() {
    return targetOrderId;
  }

  long getPriceQuantity() {
    return priceQuantity;
  }
}
