package dev.novara.gateway.owner;

import dev.novara.gateway.cache.FirmCache;
import dev.novara.gateway.log.FinalLog;
import dev.novara.gateway.orders.FinalStep;
import dev.novara.gateway.orders.ForeignOrderUpdate;
import dev.novara.gateway.orders.OrderReconstruction;
import dev.novara.gateway.orders.OrderTable;
import dev.novara.gateway.store.Store;
import dev.novara.gateway.store.Store.Counter;
import dev.novara.protocol.feed.OpenOrders;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/** Asks the replicas for the orders that a firm's other programs have left in the book. */
final class ForeignOrderQuery {
  private static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private record Answer(long step, long firstOrderStep, List<OpenOrders> pages) {}

  /** The rest of an answer. If its owner ends before that is stored, the next one asks again. */
  private record Update(long step, boolean hasEarlierOrders, ForeignOrderUpdate changes) {}

  private final int firm;
  private final Store store;
  private final FirmCache cache;
  private final OrderTable orders;
  private final FinalLog log;
  private final NanoClock clock;

  /** The {@link FirmCache#getForeignOrderStep} at which the stored foreign orders were complete. */
  private final Counter completeStep;

  private @Nullable CompletableFuture<Answer> query;
  private @Nullable Update update;
  private long retryNanos;

  /** The last reset of ids whose removal of the stored orders has started, and that removal. */
  private long resetStep;

  private @Nullable ForeignOrderUpdate removal;

  ForeignOrderQuery(
      int firm, Store store, FirmCache cache, OrderTable orders, FinalLog log, NanoClock clock) {
    this.firm = firm;
    this.store = store;
    this.cache = cache;
    this.orders = orders;
    this.log = log;
    this.clock = clock;
    // An imported store has recorded whether it lacks ClOrdIDs.
    completeStep =
        store.loadCounter(FirmCache.FOREIGN_ORDER_STEP_NAME, cache.getCommitCount() == 0 ? -1 : 0);
    retryNanos = clock.nanoTime();
  }

  boolean isPending() {
    return completeStep.getValue() < cache.getForeignOrderStep() && cache.getCommitCount() > 0;
  }

  /** Returns whether it has stored some pages of the orders, but not all. */
  boolean isStoring() {
    return update != null;
  }

  /**
   * Stores one page of the orders if they are known, and returns whether that was the last. The
   * firm's steps must be reported through {@link FirmCache#getForeignOrderStep}, and no further.
   */
  boolean tryComplete(long cachedStep) {
    long step = cache.getForeignOrderStep();
    if (update == null || update.step != step) {
      update = pollAnswer(step, cachedStep);
    }
    return update != null && storePage(update);
  }

  /**
   * Removes one page of the stored orders before {@code step} is reported, unless it returns true
   * because none remains. That step is a reset of ids without their events, and later orders can
   * have their ids.
   */
  boolean tryRemoveOrders(long step) {
    if (resetStep != step) {
      resetStep = step;
      removal = new ForeignOrderUpdate(store, orders, new HashMap<>());
    }
    if (removal == null) {
      return true;
    }
    if (removal.storePage()) {
      removal = null;
    }
    return false;
  }

  private @Nullable Update pollAnswer(long step, long cachedStep) {
    if (query == null && clock.nanoTime() - retryNanos >= 0) {
      query =
          log.findFirstOrderStep(firm, step)
              .thenCombine(
                  queryPages(new ArrayList<>(), 0, step),
                  (firstOrderStep, pages) -> new Answer(step, firstOrderStep, pages));
      var unused = query.whenComplete((_, _) -> log.wakeUp());
    }
    if (query == null || !query.isDone()) {
      return null;
    }
    if (query.isCompletedExceptionally() || query.resultNow().step != step) {
      query = null;
      retryNanos = clock.nanoTime() + RETRY_INTERVAL_NANOS;
      return null;
    }
    Answer answer = query.resultNow();
    if (cachedStep < answer.pages.getLast().step()) {
      return null;
    }
    query = null;
    return createUpdate(answer);
  }

  private Update createUpdate(Answer answer) {
    var reconstruction = new OrderReconstruction(answer.step, answer.pages);
    for (long index = cache.getFirstStepIndex(); index < cache.getEndStepIndex(); index++) {
      FinalStep step = cache.getStep(index);
      if (step.step > answer.step) {
        reconstruction.addStep(step);
      }
    }
    return new Update(
        answer.step,
        answer.firstOrderStep <= answer.step,
        new ForeignOrderUpdate(store, orders, reconstruction.getOrders()));
  }

  /** One commit of all orders would block the thread's other firms, here and in every gateway. */
  private boolean storePage(Update current) {
    if (!current.changes.storePage()) {
      return false;
    }
    if (completeStep.getValue() < 0 && current.hasEarlierOrders) {
      // Those orders can be of FIX sessions whose state is lost.
      orders.markForgottenIds();
    }
    completeStep.setValue(current.step);
    update = null;
    return true;
  }

  private CompletableFuture<List<OpenOrders>> queryPages(
      List<OpenOrders> pages, long afterOrderId, long minStep) {
    return log.findOpenOrders(firm, afterOrderId, minStep)
        .thenCompose(
            page -> {
              pages.add(page);
              return page.hasMore()
                  ? queryPages(pages, page.orders().getLast().clientOrderId(), page.step())
                  : CompletableFuture.completedFuture(pages);
            });
  }
}
