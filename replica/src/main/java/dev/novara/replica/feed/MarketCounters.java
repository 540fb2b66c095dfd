package dev.novara.replica.feed;

import dev.novara.book.OrderBook;
import dev.novara.book.PriceLevel;
import dev.novara.platform.process.Counters;
import dev.novara.protocol.OrderFlags;
import java.util.List;
import org.agrona.concurrent.status.AtomicCounter;

/** Publishes the final trades and the depth of a replica's book. No value names a firm. */
final class MarketCounters {
  private static final long DEPTH_INTERVAL_NANOS = 1_000_000_000;
  private static final int DEPTH_LEVEL_COUNT = 10;

  private record SideCounters(
      int side, AtomicCounter bestPrice, AtomicCounter bestQuantity, AtomicCounter depthQuantity) {
    SideCounters(int side, String name, Counters counters) {
      this(
          side,
          counters.getCounter("best_price_ticks", "side", name),
          counters.getCounter("best_quantity", "side", name),
          counters.getCounter("depth_quantity", "side", name));
    }

    void publishDepth(OrderBook book) {
      List<PriceLevel> levels = book.getDepth(side, DEPTH_LEVEL_COUNT);
      bestPrice.setRelease(levels.isEmpty() ? 0 : levels.getFirst().price());
      bestQuantity.setRelease(levels.isEmpty() ? 0 : levels.getFirst().quantity());
      depthQuantity.setRelease(levels.stream().mapToLong(PriceLevel::quantity).sum());
    }
  }

  private final AtomicCounter trades;
  private final AtomicCounter tradedQuantity;
  private final AtomicCounter restingOrders;
  private final SideCounters bids;
  private final SideCounters asks;
  private long countedStep;
  private long depthStep;
  private long depthNanos;

  /** A restart applies the steps up to {@code storedStep} again, so their trades do not count. */
  MarketCounters(Counters counters, long storedStep, long nowNanos) {
    trades = counters.getCounter("trades_total");
    tradedQuantity = counters.getCounter("traded_quantity_total");
    restingOrders = counters.getCounter("resting_orders");
    bids = new SideCounters(OrderFlags.BUY, "buy", counters);
    asks = new SideCounters(OrderFlags.SELL, "sell", counters);
    countedStep = storedStep;
    depthNanos = nowNanos;
  }

  /** Counts the block that {@code follower} has just applied, unless it was counted before. */
  void countTrades(BookFollower follower) {
    if (follower.getBlockLastStep() > countedStep) {
      countedStep = follower.getBlockLastStep();
      trades.getAndAddRelease(follower.getBlockTradeCount());
      tradedQuantity.getAndAddRelease(follower.getBlockTradedQuantity());
    }
  }

  /** Reads the book at most once a second. */
  void publishDepth(OrderBook book, long nowNanos) {
    if (book.getLastStep() != depthStep && nowNanos - depthNanos >= DEPTH_INTERVAL_NANOS) {
      depthStep = book.getLastStep();
      depthNanos = nowNanos;
      restingOrders.setRelease(book.getRestingOrderCount());
      bids.publishDepth(book);
      asks.publishDepth(book);
    }
  }
}
