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
    return new Session(client);
  }

  /** Returns the handle of one more session, which is the attachment of its selection keys. */
  Member addMember() {
    return new Member(sessionCount++);
  }

  final class Member {
    /** A turn over all sessions can take long, so it looks for input after this many. */
    private static final int SESSIONS_PER_SELECTION = 64;

    private final int index;
    private boolean hasInput;
    private long timerNanos;

    private Member(int index) {
      this.index = index;
    }

    Selector getSelector() {
      return selector;
    }

    /** Returns whether the session has input or must check its timers. */
    boolean takePoll(long nowNanos) {
      if (index % SESSIONS_PER_SELECTION == 0) {
        try {
          selector.selectNow(key -> ((Member) key.attachment()).hasInput = true);
        } catch (IOException exception) {
          throw new UncheckedIOException(exception);
        }
      }
      if (!hasInput && nowNanos - timerNanos < TIMER_INTERVAL_NANOS) {
        return false;
      }
      hasInput = false;
      timerNanos = nowNanos;
      return true;
    }
  }

  private final class Session implements LoadClient {
    private final RemoteClient client;
    private final Member member = addMember();

    Session(RemoteClient client) {
      this.client = client;
      client.register(selector, member);
    }

    @Override
    public OrderClient getOrderClient() {
      return client;
    }

    @Override
    public int poll(long nowNanos) {
      return member.takePoll(nowNanos) ? client.poll() : 0;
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
