package dev.novara.bench.load;

import dev.novara.client.LaneClient;
import dev.novara.client.OrderClient;
import dev.novara.protocol.StepBatch;

/** The calls in which a {@link LaneDriver} treats a lane's client and a remote one differently. */
public interface LoadClient {
  OrderClient getOrderClient();

  /** Returns the count of callbacks. */
  int poll(long nowNanos);

  /** Returns the count of first requests of {@code batch} that were staged. */
  int stageBatch(StepBatch batch, long nowNanos);

  /** Runs the staging code, and sends nothing. A remote client has no such call. */
  default void stageAndDiscardBatch(StepBatch batch, long nowNanos) {}

  /** Ends a batch, and returns the time from which its bound runs. */
  long publishNow();

  /** Returns how many batches may precede one {@link #flush}. */
  default int getMaxBatchCount() {
    return 1;
  }

  default void flush() {}

  /** A client on a lane. */
  record Local(LaneClient client) implements LoadClient {
    @Override
    public OrderClient getOrderClient() {
      return client;
    }

    @Override
    public int poll(long nowNanos) {
      return client.poll(nowNanos, LaneClient.DEFAULT_POLL_LIMIT);
    }

    @Override
    public int stageBatch(StepBatch batch, long nowNanos) {
      return client.stageBatch(batch, nowNanos);
    }

    @Override
    public void stageAndDiscardBatch(StepBatch batch, long nowNanos) {
      int unused = client.stageBatch(batch, nowNanos);
      client.discardStaged();
    }

    @Override
    public long publishNow() {
      return client.publishNow();
    }
  }
}
