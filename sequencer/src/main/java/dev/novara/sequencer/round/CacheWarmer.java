package dev.novara.sequencer.round;

import dev.novara.book.OrderBook;
import dev.novara.protocol.lane.LaneLayout;
import dev.novara.protocol.lane.SharedMemory;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/**
 * Keeps an idle sequencer's caches filled. After 10 ms without it, a round takes over 10 us of
 * cache and TLB misses, and loses. <i>Dry runs</i> are rounds of made-up requests that are rolled
 * back. A request that arrives during such work must still have time for its own round, so a duty
 * cycle does at most one piece of about 1.5 us. See journal/race-after-idle.md.
 */
final class CacheWarmer {
  /** The requests of one dry run. They are of different firms, unless the venue has fewer. */
  static final int REQUEST_COUNT = 2;

  private static final int INTERVAL_NANOS = 6000;

  /** A round with requests leaves the caches filled for at least this long. */
  private static final int FIRST_INTERVAL_NANOS = 30_000;

  /** The book's postponed work is done this long after the start of the last round. */
  private static final int MAINTENANCE_DELAY_NANOS = 1500;

  private final OrderBook book;
  private final IdleFlow flow;
  private final LaneSweeper sweeper;
  private final FirmGate firmGate;
  private final MemorySegment slots =
      Arena.ofAuto().allocate(REQUEST_COUNT * LaneLayout.SLOT_BYTES, LaneLayout.SLOT_BYTES);

  private final long[] requests = new long[REQUEST_COUNT];

  private long nextNanos;
  private long maintenanceNanos = Long.MAX_VALUE;

  CacheWarmer(OrderBook book, LaneSweeper sweeper, FirmGate firmGate) {
    this.book = book;
    flow = new IdleFlow(book);
    this.sweeper = sweeper;
    this.firmGate = firmGate;
  }

  /** Returns whether {@link #warmCaches} would do the book's postponed work, which takes longer. */
  boolean isMaintenanceDue(long nowNanos) {
    return nowNanos >= maintenanceNanos;
  }

  /** Uses the time after an idle decision. */
  void warmCaches(long nowNanos) {
    if (isMaintenanceDue(nowNanos)) {
      maintenanceNanos = Long.MAX_VALUE;
      // Otherwise it would prolong a later round or dry run.
      book.commit();
    } else {
      book.warmCaches();
    }
  }

  void recordRound(long startNanos, boolean isDryRun) {
    nextNanos = startNanos + (isDryRun ? INTERVAL_NANOS : FIRST_INTERVAL_NANOS);
    maintenanceNanos = isDryRun ? Long.MAX_VALUE : startNanos + MAINTENANCE_DELAY_NANOS;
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
