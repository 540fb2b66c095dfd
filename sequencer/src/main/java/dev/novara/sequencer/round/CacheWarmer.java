package dev.novara.sequencer.round;

import dev.novara.book.OrderBook;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;

/**
 * Keeps the code and the data of a round in the caches of an idle sequencer. After 10 ms without
 * it, a round takes over 10 us of cache and TLB misses, and loses. See journal/idle-caches.md.
 */
final class CacheWarmer {
  private static final int INTERVAL_NANOS = 20000;

  private final OrderBook book;
  private final LaneSweeper sweeper;

  private Runnable codeWarmUp = () -> {};
  private long nextNanos;
  private int count;

  CacheWarmer(OrderBook book, LaneSweeper sweeper) {
    this.book = book;
    this.sweeper = sweeper;
  }

  void setCodeWarmUp(Runnable warmUp) {
    codeWarmUp = warmUp;
  }

  void recordUse(long nowNanos) {
    nextNanos = nowNanos + INTERVAL_NANOS;
  }

  /** Does one of two short parts, because a request that arrives meanwhile waits for it. */
  void warmIfDue(long nowNanos) {
    if (nowNanos < nextNanos) {
      return;
    }
    nextNanos = nowNanos + INTERVAL_NANOS / 2;
    count = (count + 1) & Integer.MAX_VALUE;
    if ((count & 1) == 0) {
      codeWarmUp.run();
    } else {
      warmData(count >> 1);
    }
  }

  /** Applies and undoes a trade of the next firm in turn, and loads the next lane's slot. */
  private void warmData(int turn) {
    int firm = turn % book.getSettings().firmCount();
    book.apply(
        StepBatch.packHeader(firm, OrderType.MARKET, turn & OrderFlags.SELL),
        book.getLastOrderId(firm) + 1,
        0,
        StepBatch.packPriceQuantity(0, 1));
    book.rollback();
    sweeper.loadLastSlot(turn % book.getSettings().laneCount());
  }
}
