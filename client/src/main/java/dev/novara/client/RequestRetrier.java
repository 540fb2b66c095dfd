package dev.novara.client;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.SystemNanoClock;

/**
 * Sends requests in order, each until it is applied or its timeout has passed, with a {@link
 * BackOff}. One request is in flight at a time, so a retry can keep its client order id. Rejections
 * are not retried, but count for the back-off of the next request.
 *
 * <p>Call {@link #poll} in the client's duty cycle, and {@link #onResponse} from its listener.
 */
public final class RequestRetrier {
  private static final long NO_SEQUENCE = -1;

  private record Entry(OrderRequest request, long deadlineNanos) {}

  private final NanoClock clock;
  private final Consumer<OrderRequest> timeoutHandler;
  private final ArrayDeque<Entry> entries = new ArrayDeque<>();
  private final BackOff backOff = new BackOff();
  private long sentSequence = NO_SEQUENCE;

  /** {@code timeoutHandler} receives each request that timed out. It was never applied. */
  public RequestRetrier(Consumer<OrderRequest> timeoutHandler) {
    this(SystemNanoClock.INSTANCE, timeoutHandler);
  }

  RequestRetrier(NanoClock clock, Consumer<OrderRequest> timeoutHandler) {
    this.clock = clock;
    this.timeoutHandler = timeoutHandler;
  }

  /** Queues a copy of {@code request}. It is not sent later than {@code timeout} from now. */
  public void submit(OrderRequest request, Duration timeout) {
    if (!timeout.isPositive()) {
      throw new IllegalArgumentException("timeout must be positive, but is " + timeout);
    }
    entries.add(new Entry(request.copy(), clock.nanoTime() + timeout.toNanos()));
  }

  /** Returns true if every submitted request has been applied or has timed out. */
  public boolean isIdle() {
    return entries.isEmpty();
  }

  /** Returns true if a request that is submitted now would be sent by the next {@link #poll}. */
  public boolean isReady() {
    return isIdle() && backOff.isDue(clock.nanoTime());
  }

  /** Offers the oldest request to {@code client}, if it is due. */
  public void poll(LaneClient client) {
    while (sentSequence == NO_SEQUENCE && !entries.isEmpty()) {
      long nowNanos = clock.nanoTime();
      if (nowNanos - entries.getFirst().deadlineNanos > 0) {
        timeoutHandler.accept(entries.removeFirst().request);
        continue;
      }
      if (backOff.isDue(nowNanos)) {
        long sequence = client.getNextSequence();
        if (client.offer(entries.getFirst().request) == OfferResult.ENQUEUED) {
          sentSequence = sequence;
        } else {
          backOff.onFailure(nowNanos);
        }
      }
      return;
    }
  }

  /** Takes note of a first response. It ignores those to requests that it did not send. */
  public void onResponse(Response response) {
    if (response.getSequence() != sentSequence) {
      return;
    }
    sentSequence = NO_SEQUENCE;
    if (!response.isBusy()) {
      entries.removeFirst();
    }
    if (response.isBusy() || response.getStatus() == ResponseStatus.REJECTED) {
      backOff.onFailure(clock.nanoTime());
    } else {
      backOff.onSuccess();
    }
  }
}
