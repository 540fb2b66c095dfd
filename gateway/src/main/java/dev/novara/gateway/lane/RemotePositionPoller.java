package dev.novara.gateway.lane;

import dev.novara.gateway.lane.LeaderLocation.RemotePosition;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Repeats the query of a {@link RemotePosition} without blocking the lane thread. */
final class RemotePositionPoller {
  static final long QUERY_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private final Supplier<Optional<RemotePosition>> query;
  private final Executor executor;
  private @Nullable CompletableFuture<Optional<RemotePosition>> pendingQuery;
  private @Nullable RemotePosition position;
  private long nextQueryNanos;

  RemotePositionPoller(Supplier<Optional<RemotePosition>> query, Executor executor, long nowNanos) {
    this.query = query;
    this.executor = executor;
    nextQueryNanos = nowNanos + QUERY_INTERVAL_NANOS;
  }

  /**
   * Returns the result with the lowest step, or null. A feed that lags never reaches the latest
   * one, and an election can discard the step of the first.
   */
  @Nullable RemotePosition pollPosition(long nowNanos) {
    if (pendingQuery != null && pendingQuery.isDone()) {
      RemotePosition result = pendingQuery.join().orElse(null);
      pendingQuery = null;
      if (result != null && (position == null || result.step() < position.step())) {
        position = result;
      }
    } else if (pendingQuery == null && nowNanos - nextQueryNanos >= 0) {
      nextQueryNanos = nowNanos + QUERY_INTERVAL_NANOS;
      pendingQuery = CompletableFuture.supplyAsync(query, executor);
    }
    return position;
  }

  /** Discards the results, which do not cover the requests that were offered after their query. */
  void discardResults() {
    pendingQuery = null;
    position = null;
  }
}
