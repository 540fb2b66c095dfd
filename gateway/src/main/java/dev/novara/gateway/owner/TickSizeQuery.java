package dev.novara.gateway.owner;

import dev.novara.gateway.log.FinalLog;
import dev.novara.gateway.orders.TickSizes;
import dev.novara.protocol.feed.TickSizeHistory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/**
 * Asks the replicas for the tick sizes of the orders that a firm's other programs have entered. The
 * size does not change during a binding, so each needs at most one answer.
 */
final class TickSizeQuery {
  private static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final int firm;
  private final TickSizes tickSizes;
  private final FinalLog log;
  private final NanoClock clock;
  private @Nullable CompletableFuture<TickSizeHistory> query;
  private long fenceStep;
  private long retryNanos;

  TickSizeQuery(int firm, TickSizes tickSizes, FinalLog log, NanoClock clock) {
    this.firm = firm;
    this.tickSizes = tickSizes;
    this.log = log;
    this.clock = clock;
    retryNanos = clock.nanoTime();
  }

  void startBinding(long newFenceStep) {
    fenceStep = newFenceStep;
  }

  /** Returns whether {@code tickSizes} has the sizes through the binding's fence. */
  boolean tryComplete() {
    if (query == null && !isComplete() && clock.nanoTime() - retryNanos >= 0) {
      query = log.findTickSizeHistory(firm, fenceStep);
      var unused = query.whenComplete((_, _) -> log.wakeUp());
    }
    if (query != null && query.isDone()) {
      if (query.isCompletedExceptionally()) {
        retryNanos = clock.nanoTime() + RETRY_INTERVAL_NANOS;
      } else {
        tickSizes.setHistory(query.resultNow());
      }
      query = null;
    }
    return isComplete();
  }

  private boolean isComplete() {
    return tickSizes.getHistoryStep() >= fenceStep;
  }
}
