package dev.novara.bench.load;

import dev.novara.client.OfferResult;
import dev.novara.client.OrderClient;
import dev.novara.client.OrderRequest;
import dev.novara.client.RemoteClient;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.ingress.IngressMessages;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Selector;

/**
 * The remote clients of one generator thread. They share a selector, so an idle one costs no system
 * call.
 */
public final class SessionGroup {
  /** A client without input still needs polls for its timers. */
  private static final long TIMER_INTERVAL_NANOS = 2_000_000;

  private final Selector selector;
  private final OrderRequest request = new OrderRequest();
  private int sessionCount;

  public SessionGroup() {
    try {
      selector = Selector.open();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** The thread must poll all sessions in turn. */
  public LoadClient addSession(RemoteClient client) {
    var session = new Session(client, sessionCount++);
    client.register(selector, session);
    return session;
  }

  private final class Session implements LoadClient {
    /** A turn over all sessions can take long, so it looks for input after this many. */
    private static final int SESSIONS_PER_SELECTION = 64;

    private final RemoteClient client;
    private final int index;
    private boolean hasInput;
    private long timerNanos;

    Session(RemoteClient client, int index) {
      this.client = client;
      this.index = index;
    }

    @Override
    public OrderClient getOrderClient() {
      return client;
    }

    @Override
    public int poll(long nowNanos) {
      if (index % SESSIONS_PER_SELECTION == 0) {
        try {
          selector.selectNow(key -> ((Session) key.attachment()).hasInput = true);
        } catch (IOException exception) {
          throw new UncheckedIOException(exception);
        }
      }
      if (!hasInput && nowNanos - timerNanos < TIMER_INTERVAL_NANOS) {
        return 0;
      }
      hasInput = false;
      timerNanos = nowNanos;
      return client.poll();
    }

    @Override
    public int stageBatch(StepBatch batch, long nowNanos) {
      long[] words = batch.getWords();
      for (int count = 0; count < batch.getCount(); count++) {
        int offset = count * StepBatch.WORDS_PER_STEP;
        request.setWords(words[offset], words[offset + 1], words[offset + 2], words[offset + 3]);
        if (client.stage(request, nowNanos) != OfferResult.ENQUEUED) {
          return count;
        }
      }
      return batch.getCount();
    }

    @Override
    public long publishNow() {
      return System.nanoTime();
    }

    @Override
    public int getMaxBatchCount() {
      return IngressMessages.MAX_OPEN_REQUESTS / Records.MAX_BATCH_SIZE;
    }

    @Override
    public void flush() {
      client.publish();
    }
  }
}
