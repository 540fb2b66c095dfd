package dev.novara.gateway.log;

import dev.novara.client.feed.FeedListener;
import dev.novara.protocol.feed.OpenOrders;
import dev.novara.protocol.feed.TickSizeHistory;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The final log of some lanes, as a FIX session thread reads it. One thread uses it. */
public interface FinalLog extends AutoCloseable {
  /** Where lanes without a cache start. No earlier step has a gateway record of their firms. */
  record Start(long firstStep, boolean mayHaveRecords) {}

  CompletableFuture<Start> findStart(long laneMask);

  CompletableFuture<Long> findFinalStep();

  /** Finds the timeout of the firm's registration for cancel on disconnect, or 0. */
  CompletableFuture<Long> findDisconnectTimeout(int firm);

  /** Finds the step before which {@code firm} has had no order, among those through minStep. */
  CompletableFuture<Long> findFirstOrderStep(int firm, long minStep);

  CompletableFuture<OpenOrders> findOpenOrders(int firm, long afterOrderId, long minStep);

  /** The result covers {@code minStep}, and has no entry under protocol version 1. */
  CompletableFuture<TickSizeHistory> findTickSizeHistory(int firm, long minStep);

  /** Replaces the subscription, and forgets the history of the previous one. */
  void subscribe(long firstStep, FeedListener listener);

  /**
   * Calls the listener, and returns a work count. It also waits without a subscription.
   *
   * @throws FeedException if no replica serves the next step
   * @throws HistoryDivergedException if the venue has lost a delivered step
   */
  int poll(long waitNanos);

  /** See {@link FeedClient#leaveReplica}. */
  void leaveReplica();

  long getRoundTripNanos();

  /** See {@link FeedClient#isInLongStep}. It is false for a log that delivers each step at once. */
  default boolean isInLongStep() {
    return false;
  }

  /** Ends the current or the next wait of {@link #poll}. Any thread may call it. */
  void wakeUp();

  /** See {@link FeedClient#isCurrent}. */
  boolean isCurrent();

  /** Returns the last failure if every replica has failed since one served it, or null. */
  @Nullable String findFailure();

  /** Ends the subscription. */
  @Override
  void close();
}
