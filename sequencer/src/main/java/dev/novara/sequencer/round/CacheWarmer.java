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
 * Keeps the code and the data of a round in the caches of an idle sequencer. After 10 ms without
 * it, a round takes over 10 us of cache and TLB misses, and loses. It alternates between a round on
 * a scratch engine, which reaches all code, and a <i>rehearsal</i>: a made-up request that the real
 * engine applies and undoes. See journal/idle-caches.md.
 */
final class CacheWarmer {
  private static final int INTERVAL_NANOS = 6000;

  /** Rehearsed orders are up to this many ticks behind the best price. */
  private static final int PRICE_RANGE = 64;

  private static final int TURNS_PER_TRADE = 7;

  private final OrderBook book;
  private final LaneSweeper sweeper;
  private final FirmGate firmGate;
  private final MemorySegment slot =
      Arena.ofAuto().allocate(LaneLayout.SLOT_BYTES, LaneLayout.SLOT_BYTES);

  private Runnable codeWarmUp = () -> {};
  private long nextNanos;
  private boolean isRehearsalNext;
  private int turn;
  private int firm;
  private int savedPermits;

  CacheWarmer(OrderBook book, LaneSweeper sweeper, FirmGate firmGate) {
    this.book = book;
    this.sweeper = sweeper;
    this.firmGate = firmGate;
  }

  void setCodeWarmUp(Runnable warmUp) {
    codeWarmUp = warmUp;
  }

  void recordUse(long nowNanos) {
    nextNanos = nowNanos + INTERVAL_NANOS;
  }

  /**
   * Returns true if it has staged a rehearsal in the sweeper. The caller then applies that request,
   * undoes it and calls {@link #endRehearsal}.
   */
  boolean warmIfDue(long nowNanos) {
    if (nowNanos < nextNanos) {
      return false;
    }
    nextNanos = nowNanos + INTERVAL_NANOS;
    isRehearsalNext = !isRehearsalNext;
    if (isRehearsalNext) {
      codeWarmUp.run();

      return false;
    }
    turn = (turn + 1) & Integer.MAX_VALUE;
    firm = turn % book.getSettings().firmCount();
    int lane = book.getSettings().getLane(firm);
    int side = (turn / PRICE_RANGE) & OrderFlags.SELL;
    int price = book.getBestPrice(side) + (2 * side - 1) * (turn % PRICE_RANGE);
    int type = turn % TURNS_PER_TRADE == 0 ? OrderType.MARKET : OrderType.LIMIT;
    LaneLayout.writeRequest(
        SharedMemory.DIRECT,
        slot.address(),
        StepBatch.packHeader(firm, type, side),
        nowNanos,
        book.getLastOrderId(firm) + 1,
        0,
        StepBatch.packPriceQuantity(Math.max(price, 1), 1),
        0);
    savedPermits = firmGate.lendPermit(firm, lane);
    sweeper.startRehearsal(lane, slot.address(), nowNanos);
    return true;
  }

  void endRehearsal() {
    sweeper.endRehearsal(book.getSettings().getLane(firm));
    firmGate.getEntries()[firm] = savedPermits;
  }
}
