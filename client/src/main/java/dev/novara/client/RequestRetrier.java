package dev.novara.client;

import dev.novara.protocol.StepBatch;
import dev.novara.protocol.lane.LaneLayout;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.function.Consumer;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.SystemNanoClock;

/**
 * Sends requests in order, each until it is applied or its timeout has passed, with a {@link
 * BackOff}. One request is in flight at a time, so a retry can keep its client order id. Rejections
 * are not retried, but count for the back-off of the next request.
 *
 * <p>A cancel, reduce or mass cancel never waits for an order. Ids must increase, so the orders
 * before it are sent at once, directly ahead of it. One that finds no slot, is refused or gets BUSY
 * while a later request of its firm is applied can no longer use its id, and times out early.
 *
 * <p>Call {@link #poll(OrderClient)} in the client's duty cycle, and {@link #onResponse} from its
 * listener.
 */
public final class RequestRetrier {
  private static final long NO_SEQUENCE = -1;

  private static final class Entry {
    final OrderRequest request;
    final long deadlineNanos;
    final boolean isCancel;
    long sentSequence = NO_SEQUENCE;
    boolean isImmediateRetry;

    Entry(OrderRequest request, long deadlineNanos) {
      this.request = request;
      this.deadlineNanos = deadlineNanos;
      isCancel = LaneLayout.isCancel(StepBatch.unpackType(request.header));
    }
  }

  private final NanoClock clock;
  private final Consumer<OrderRequest> timeoutHandler;
  private final ArrayDeque<Entry> entries = new ArrayDeque<>();

  /** The cancels among {@link #entries}. Only the first is sent, so none passes another. */
  private final ArrayDeque<Entry> cancels = new ArrayDeque<>();

  /** The entries that await a response, in the order of {@link #entries}. */
  private final ArrayDeque<Entry> sentEntries = new ArrayDeque<>();

  private final ArrayDeque<OrderRequest> timedOutRequests = new ArrayDeque<>();
  private final BackOff orderBackOff = new BackOff();
  private final BackOff cancelBackOff = new BackOff();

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
    var entry = new Entry(request.copy(), clock.nanoTime() + timeout.toNanos());
    entries.add(entry);
    if (entry.isCancel) {
      cancels.add(entry);
    }
  }

  /** Returns true if every submitted request has been applied or has timed out. */
  public boolean isIdle() {
    return entries.isEmpty() && timedOutRequests.isEmpty();
  }

  /**
   * Returns true if a request that is submitted now would be sent by the next {@link
   * #poll(OrderClient)}.
   */
  public boolean isReady() {
    long nowNanos = clock.nanoTime();
    return isIdle() && orderBackOff.isDue(nowNanos) && cancelBackOff.isDue(nowNanos);
  }

  /**
   * Offers the requests that are due to {@code client}, and reports those that have timed out. An
   * exception from the timeout handler is passed on, and the next poll repeats that call.
   */
  public void poll(OrderClient client) {
    sendDueRequests(client);
    while (!timedOutRequests.isEmpty()) {
      // The handler may submit, and may decide by isReady.
      OrderRequest request = timedOutRequests.removeFirst();
      try {
        timeoutHandler.accept(request);
      } catch (Throwable failure) {
        timedOutRequests.addFirst(request);
        throw failure;
      }
    }
  }

  /** The same as {@link #poll(OrderClient)}, for programs that were compiled against 0.5.0. */
  public void poll(LaneClient client) {
    poll((OrderClient) client);
  }

  void sendDueRequests(OrderClient client) {
    if (isIdle()) {
      return;
    }
    long nowNanos = clock.nanoTime();
    removeTimedOutEntries(entries, nowNanos);
    removeTimedOutEntries(cancels, nowNanos);
    if (!cancels.isEmpty()) {
      Entry cancel = cancels.getFirst();
      if (cancel.sentSequence == NO_SEQUENCE
          && cancelBackOff.isDue(nowNanos)
          && !sendThroughCancel(client, nowNanos)) {
        cancelBackOff.onFailure(nowNanos);
      }
    } else if (!entries.isEmpty()
        && sentEntries.isEmpty()
        && orderBackOff.isDue(nowNanos)
        && sendEntry(client, entries.getFirst()) != OfferResult.ENQUEUED) {
      orderBackOff.onFailure(nowNanos);
    }
  }

  /** Takes note of a first response. It ignores those to requests that it did not send. */
  public void onResponse(Response response) {
    if (sentEntries.isEmpty() || response.getSequence() != sentEntries.getFirst().sentSequence) {
      return;
    }
    Entry entry = sentEntries.removeFirst();
    entry.sentSequence = NO_SEQUENCE;
    if (!response.isBusy()) {
      removePassedOrders(entry);
      removeEntry(entry);
    }
    if (entry.isCancel && response.isBusy() && !entry.isImmediateRetry) {
      // After a delay, a cancel can miss its round for cold caches alone, and would each time.
      entry.isImmediateRetry = true;
    } else if (response.isBusy() || response.getStatus() == ResponseStatus.REJECTED) {
      entry.isImmediateRetry = false;
      (entry.isCancel ? cancelBackOff : orderBackOff).onFailure(clock.nanoTime());
    } else {
      cancelBackOff.onSuccess();
      if (!entry.isCancel) {
        orderBackOff.onSuccess();
      }
    }
  }

  /** Sends the orders after the last one in flight, and then the first cancel. */
  private boolean sendThroughCancel(OrderClient client, long nowNanos) {
    int remainingSentCount = sentEntries.size();
    for (Entry entry : entries) {
      if (entry.isCancel) {
        return sendEntry(client, entry) == OfferResult.ENQUEUED;
      }
      if (remainingSentCount > 0) {
        remainingSentCount -= entry.sentSequence == NO_SEQUENCE ? 0 : 1;
      } else if (nowNanos - entry.deadlineNanos <= 0
          // The last free slot is the cancel's.
          && client.getFreeSlotCount() > 1) {
        OfferResult result = sendEntry(client, entry);
        // A firm's registration for cancel on disconnect refuses only its orders.
        if (result != OfferResult.ENQUEUED && result != OfferResult.DISCONNECTED) {
          return false;
        }
      }
    }
    return false;
  }

  private OfferResult sendEntry(OrderClient client, Entry entry) {
    long sequence = client.getNextSequence();
    OfferResult result = client.offer(entry.request);
    if (result == OfferResult.ENQUEUED) {
      entry.sentSequence = sequence;
      sentEntries.add(entry);
    }
    return result;
  }

  private void removeTimedOutEntries(ArrayDeque<Entry> queue, long nowNanos) {
    while (!queue.isEmpty()
        && queue.getFirst().sentSequence == NO_SEQUENCE
        && nowNanos - queue.getFirst().deadlineNanos > 0) {
      timedOutRequests.add(queue.getFirst().request);
      removeEntry(queue.getFirst());
    }
  }

  /** Ends the earlier orders of the firm of {@code answered}. None of them is in flight. */
  @SuppressWarnings("ReferenceEquality") // Each submission is one object.
  private void removePassedOrders(Entry answered) {
    Iterator<Entry> iterator = entries.iterator();
    for (Entry entry = iterator.next(); entry != answered; entry = iterator.next()) {
      if (entry.request.getFirm() == answered.request.getFirm()) {
        timedOutRequests.add(entry.request);
        iterator.remove();
      }
    }
  }

  private void removeEntry(Entry entry) {
    entries.remove(entry);
    if (entry.isCancel) {
      cancels.remove(entry);
    }
  }
}
