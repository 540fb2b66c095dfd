package dev.novara.gateway.link;

import dev.novara.protocol.ingress.IngressEndpoint;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Asks the replicas for their incarnation while an active sequencer is not known to have it. */
final class IncarnationMonitor {
  static final long QUERY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final IngressEndpoint endpoint;
  private final Supplier<CompletableFuture<Long>> queryStarter;
  private @Nullable CompletableFuture<Long> query;
  private long nextQueryNanos;

  IncarnationMonitor(
      IngressEndpoint endpoint, Supplier<CompletableFuture<Long>> queryStarter, long nowNanos) {
    this.endpoint = endpoint;
    this.queryStarter = queryStarter;
    nextQueryNanos = nowNanos;
  }

  /** Only the endpoint's thread may call it. A query that fails leaves the last answer in force. */
  void pollQuery(long nowNanos) {
    if (query != null && query.isDone()) {
      if (!query.isCompletedExceptionally()) {
        endpoint.setIncarnation(query.resultNow());
      }
      query = null;
      nextQueryNanos = nowNanos + QUERY_INTERVAL_NANOS;
    }
    if (query == null && nowNanos - nextQueryNanos >= 0 && endpoint.hasUnconfirmedSequencer()) {
      query = queryStarter.get();
    }
  }
}
