package dev.novara.sequencer.round;

import dev.novara.book.OrderBook;
import dev.novara.protocol.lane.LaneLayout;
import dev.novara.protocol.lane.SharedMemory;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an idle sequencer's caches filled. After 10 ms without it, a round takes over 10 us of
 * cache and TLB misses, and loses. <i>Dry runs</i> are rounds of made-up requests that are rolled
 * back, and touch the data of a round. A {@link ScratchEngine} runs all of its code. See
 * journal/race-after-idle.md.
 */
final class CacheWarmer {
  /** The requests of one dry run. They are of different firms, unless the venue has fewer. */
  static final int REQUEST_COUNT = 4;

  private static final int INTERVAL_NANOS = 6000;
  private static final int PRICE_RANGE = 64;

  /**
   * A lone request can expire behind a scratch round, and a recent step has left the same code
   * cached. So scratch rounds start only after this many dry runs without a step.
   */
  private static final int MIN_IDLE_RUNS = 16;

  private final OrderBook book;
  private final IdleFlow flow;
  private final LaneSweeper sweeper;
  private final FirmGate firmGate;
  private final MemorySegment slots =
      Arena.ofAuto().allocate(REQUEST_COUNT * LaneLayout.SLOT_BYTES, LaneLayout.SLOT_BYTES);

  private final long[] requests = new long[REQUEST_COUNT];

  private long nextNanos;
  private long lastStep;
  private int idleRunCount;
  private boolean isScratchRoundDue;
  private volatile @Nullable ScratchEngine scratchEngine;

  CacheWarmer(OrderBook book, LaneSweeper sweeper, FirmGate firmGate) {
    this.book = book;
    flow = new IdleFlow(book, PRICE_RANGE);
    this.sweeper = sweeper;
    this.firmGate = firmGate;
  }

  void setScratchEngine(ScratchEngine engine) {
    scratchEngine = engine;
  }

  /**
   * Uses the time after an idle decision. In a long pause, a scratch round follows each dry run.
   */
  void warmCaches(long nowNanos) {
    ScratchEngine engine = scratchEngine;
    if (isScratchRoundDue && engine != null) {
      isScratchRoundDue = false;
      engine.runRound(nowNanos);
    } else {
      book.warmCaches();
    }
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
    idleRunCount = book.getLastStep() == lastStep ? Math.min(idleRunCount + 1, MIN_IDLE_RUNS) : 0;
    lastStep = book.getLastStep();
    isScratchRoundDue = idleRunCount == MIN_IDLE_RUNS;
    return slots.address();
  }

  /** Fills the slot at {@code offset}, and returns its {@link RequestWord}. */
  private long writeRequest(int offset, long nowNanos) {
    flow.generateRequest();
    LaneLayout.writeRequest(
        SharedMemory.DIRECT,
        slots.address() + offset,
        flow.getHeader(),
        nowNanos,
        flow.getClientOrderId(),
        flow.getTargetOrderId(),
        flow.getPriceQuantity());
    // A permit is returned after the run, but taking new ones would raise the firm's burst.
    boolean usesPermit =
        firmGate.hasPermit(flow.getFirm())
            && offset / LaneLayout.SLOT_BYTES < book.getSettings().firmCount();
    return RequestWord.packRing(flow.getLane(), offset) | (usesPermit ? 0 : RequestWord.NO_PERMIT);
  }
}
