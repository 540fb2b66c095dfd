package dev.novara.gateway.lane;

import dev.novara.client.ReplicaFeed;
import java.util.function.BooleanSupplier;

/**
 * The feed of a lane client, which is not read while {@code isDeferred}. A long step laps the
 * lane's event ring, and the client's refill would compete with the gateway's own read of the step.
 */
record DeferredFeed(ReplicaFeed feed, BooleanSupplier isDeferred) implements ReplicaFeed {
  @Override
  public void subscribe(long firstStep, Handler handler) {
    feed.subscribe(firstStep, handler);
  }

  @Override
  public void subscribeToFinality(Handler handler) {
    feed.subscribeToFinality(handler);
  }

  @Override
  public void unsubscribe() {
    feed.unsubscribe();
  }

  @Override
  public void poll() {
    if (!isDeferred.getAsBoolean()) {
      feed.poll();
    }
  }

  @Override
  public void close() {
    feed.close();
  }
}
