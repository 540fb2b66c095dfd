package dev.novara.sequencer.round;

import dev.novara.book.OrderBook;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.lane.LaneLayout;
import dev.novara.protocol.lane.SharedMemory;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/**
 * Makes up the requests of <i>dry runs</i>: rounds that an idle sequencer applies and rolls back,
 * to keep a round's code and data in the caches. After 10 ms without them, a round takes over 10 us
 * of cache and TLB misses, and loses. See journal/idle-caches.md.
 */
final class CacheWarmer {
  private static final int INTERVAL_NANOS = 6000;

  /** The orders are up to this many ticks behind the best price. */
  private static final int PRICE_RANGE = 64;

  private static final int[] TYPES = {
    OrderType.LIMIT,
    OrderType.CANCEL,
    OrderType.LIMIT,
    OrderType.REPLACE,
    OrderType.LIMIT,
    OrderType.CANCEL,
    OrderType.MARKET
  };

  private final OrderBook book;
  private final LaneSweeper sweeper;
  private final FirmGate firmGate;
  private final MemorySegment slot =
      Arena.ofAuto().allocate(LaneLayout.SLOT_BYTES, LaneLayout.SLOT_BYTES);

  private long nextNanos;
  private int runCount;

  CacheWarmer(OrderBook book, LaneSweeper sweeper, FirmGate firmGate) {
    this.book = book;
    this.sweeper = sweeper;
    this.firmGate = firmGate;
  }

  void recordUse(long nowNanos) {
    nextNanos = nowNanos + INTERVAL_NANOS;
  }

  boolean isDue(long nowNanos) {
    return nowNanos >= nextNanos;
  }

  /** Makes the sweeper list one request, and returns its slot. No lane may be open. */
  long selectRequest(long nowNanos) {
    runCount = (runCount + 1) & Integer.MAX_VALUE;
    int firm = runCount % book.getSettings().firmCount();
    int lane = book.getSettings().getLane(firm);
    int side = (runCount / PRICE_RANGE) & OrderFlags.SELL;
    int price = book.getBestPrice(side) + (2 * side - 1) * (runCount % PRICE_RANGE);
    int type = TYPES[runCount % TYPES.length];
    LaneLayout.writeRequest(
        SharedMemory.DIRECT,
        slot.address(),
        StepBatch.packHeader(firm, type, side),
        nowNanos,
        book.getLastOrderId(firm) + 1,
        type >= OrderType.CANCEL ? book.getNewestOrderId(firm) : 0,
        StepBatch.packPriceQuantity(Math.max(price, 1), 1));
    // A permit is returned after the run, but taking new ones would raise the firm's burst.
    sweeper.warmLane(lane, firmGate.hasPermit(firm) ? 0 : RequestWord.NO_PERMIT);
    return slot.address();
  }
}
