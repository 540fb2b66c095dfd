package dev.novara.gateway.log;

import dev.novara.client.feed.FeedQueries;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.ProtocolVersions;
import dev.novara.protocol.feed.ControlState;
import dev.novara.protocol.feed.OpenOrders;
import dev.novara.protocol.feed.TickSizeHistory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.Supplier;

/** Runs blocking queries in turn on a thread of their own. One that was canceled is skipped. */
public final class ReplicaQueries {
  private final FeedQueries queries;
  private final ExecutorService executor;

  public ReplicaQueries(Supplier<FeedQueries> factory, String threadName) {
    queries = factory.get();
    executor =
        Executors.newSingleThreadExecutor(Thread.ofPlatform().name(threadName).daemon().factory());
  }

  public CompletableFuture<FinalLog.Start> findStart(long laneMask) {
    return startQuery(
        source -> {
          long finalStep = source.getFinalStep();
          long firstStep = source.getFirstRecordStep(laneMask, finalStep);
          return new FinalLog.Start(firstStep == 0 ? finalStep + 1 : firstStep, firstStep != 0);
        });
  }

  public CompletableFuture<ControlState> findControlState() {
    return startQuery(source -> source.getControlState(source.getFinalStep()));
  }

  public CompletableFuture<Long> findDisconnectTimeout(int firm) {
    return startQuery(
        source ->
            source.getControlState(source.getFinalStep()).firms().stream()
                .filter(controls -> controls.firm() == firm)
                .mapToLong(ControlState.Firm::disconnectTimeoutNanos)
                .sum());
  }

  public CompletableFuture<Long> findIncarnation() {
    return startQuery(FeedQueries::getIncarnation);
  }

  public CompletableFuture<Long> findFinalStep() {
    return startQuery(FeedQueries::getFinalStep);
  }

  public CompletableFuture<Long> findFirstOrderStep(int firm, long minStep) {
    return startQuery(source -> source.getFirstOrderStep(firm, minStep));
  }

  public CompletableFuture<OpenOrders> findOpenOrders(int firm, long afterOrderId, long minStep) {
    return startQuery(
        source -> {
          requireFinalStep(source, minStep);
          return source.getOpenOrders(firm, afterOrderId, minStep);
        });
  }

  public CompletableFuture<TickSizeHistory> findTickSizeHistory(int firm, long minStep) {
    return startQuery(
        source -> {
          requireFinalStep(source, minStep);
          // A replica of release 0.6.0 refuses the query.
          return source.getProtocolVersion() == ProtocolVersions.FIRST
              ? new TickSizeHistory(minStep, List.of())
              : source.getTickSizeHistory(firm, minStep);
        });
  }

  /** A query would wait for {@code minStep}, and so delay those of other firms. */
  private static void requireFinalStep(FeedQueries source, long minStep) {
    if (source.getFinalStep(minStep) < minStep) {
      throw new NovaraException("minStep " + minStep + " is not final");
    }
  }

  private <T> CompletableFuture<T> startQuery(Function<FeedQueries, T> query) {
    return CompletableFuture.supplyAsync(() -> query.apply(queries), executor);
  }
}
