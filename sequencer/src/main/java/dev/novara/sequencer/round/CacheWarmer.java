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
  /** The requests of one dry run. They are of different firms, unless the venue has fewer. */
  static final int REQUEST_COUNT = 4;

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
  private final MemorySegment slots =
      Arena.ofAuto().allocate(REQUEST_COUNT * LaneLayout.SLOT_BYTES, LaneLayout.SLOT_BYTES);

  private final long[] requests = new long[REQUEST_COUNT];

  private long nextNanos;
  private int requestIndex;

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

  /**
   * Makes the sweeper list {@link #REQUEST_COUNT} requests, and returns the address from which the
   * list measures their slots. No lane may be open.
   */
  long selectRequests(long nowNanos) {
    for (int index = 0; index < REQUEST_COUNT; index++) {
      requests[index] = writeRequest(index * LaneLayout.SLOT_BYTES, nowNanos);
    }
    sweeper.warmLanes(requests);
    return slots.address();
  }

  /** Fills the slot at {@code offset}, and returns its {@link RequestWord}. */
  private long writeRequest(int offset, long nowNanos) {
    requestIndex = (requestIndex + 1) & Integer.MAX_VALUE;
    int firmCount = book.getSettings().firmCount();
    int firm = requestIndex % firmCount;
    int lane = book.getSettings().getLane(firm);
    int side = (requestIndex / PRICE_RANGE) & OrderFlags.SELL;
    int price = book.getBestPrice(side) + (2 * side - 1) * (requestIndex % PRICE_RANGE);
    int type = TYPES[requestIndex % TYPES.length];
    LaneLayout.writeRequest(
        SharedMemory.DIRECT,
        slots.address() + offset,
        StepBatch.packHeader(firm, type, side),
        nowNanos,
        book.getLastOrderId(firm) + 1,
        type >= OrderType.CANCEL ? book.getNewestOrderId(firm) : 0,
        StepBatch.packPriceQuantity(Math.max(price, 1), 1));
    // A permit is returned after the run, but taking new ones would raise the firm's burst.
    boolean usesPermit = firmGate.hasPermit(firm) && offset / LaneLayout.SLOT_BYTES < firmCount;
    return RequestWord.packRing(lane, offset) | (usesPermit ? 0 : RequestWord.NO_PERMIT);
  }
}
