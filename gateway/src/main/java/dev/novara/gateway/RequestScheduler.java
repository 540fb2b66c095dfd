package dev.novara.gateway;

import dev.novara.client.BackOff;
import dev.novara.client.LaneClient;
import dev.novara.client.OfferResult;
import dev.novara.client.OrderRequest;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Offers the requests of one lane. A firm has one unanswered request at a time, so that a burst
 * does not overload a round, and so that a request can be repeated after BUSY under the same id.
 */
final class RequestScheduler {

  private final long timeoutNanos;
  private final Consumer<LaneRequest> offerSink;
  private final Consumer<LaneRequest> failureSink;
  private final Map<Integer, FirmQueue> queuesByFirm = new HashMap<>();
  private final OrderRequest orderRequest = new OrderRequest();

  private record QueuedRequest(LaneRequest request, long deadlineNanos) {}

  private static final class FirmQueue {
    final ArrayDeque<QueuedRequest> requests = new ArrayDeque<>();
    @Nullable QueuedRequest offeredRequest;
    final BackOff backOff = new BackOff();
  }

  /**
   * Creates a scheduler with no request.
   *
   * @param offerSink gets each request when it is enqueued on the lane
   * @param failureSink gets each request that was not applied within {@code timeoutNanos}
   */
  RequestScheduler(
      long timeoutNanos, Consumer<LaneRequest> offerSink, Consumer<LaneRequest> failureSink) {
    this.timeoutNanos = timeoutNanos;
    this.offerSink = offerSink;
    this.failureSink = failureSink;
  }

  void addRequest(LaneRequest request, long nowNanos) {
    queuesByFirm
        .computeIfAbsent(request.firm(), _ -> new FirmQueue())
        .requests
        .add(new QueuedRequest(request, nowNanos + timeoutNanos));
  }

  /** Offers what is due to {@code client}, or only expires requests if it is null. */
  int offerRequests(@Nullable LaneClient client) {
    if (queuesByFirm.isEmpty()) {
      return 0;
    }
    int workCount = 0;
    long nowNanos = System.nanoTime();
    for (FirmQueue queue : queuesByFirm.values()) {
      expireRequests(queue, nowNanos);
      if (client != null
          && queue.offeredRequest == null
          && !queue.requests.isEmpty()
          && queue.backOff.isDue(nowNanos)) {
        LaneRequest request = queue.requests.getFirst().request;
        if (client.offer(request.copyTo(orderRequest)) == OfferResult.ENQUEUED) {
          queue.offeredRequest = queue.requests.removeFirst();
          offerSink.accept(request);
          workCount++;
        }
      }
    }
    queuesByFirm
        .values()
        .removeIf(queue -> queue.offeredRequest == null && queue.requests.isEmpty());
    return workCount;
  }

  /** Takes the first response to the offered {@code request}. */
  void handleResponse(LaneRequest request, boolean isBusy) {
    FirmQueue queue = Objects.requireNonNull(queuesByFirm.get(request.firm()));
    if (isBusy) {
      queue.requests.addFirst(Objects.requireNonNull(queue.offeredRequest));
      queue.backOff.onFailure(System.nanoTime());
    } else {
      queue.backOff.onSuccess();
    }
    queue.offeredRequest = null;
  }

  /** Stops waiting for the responses of a client that is closed. */
  void dropOfferedRequests() {
    queuesByFirm.values().forEach(queue -> queue.offeredRequest = null);
  }

  private void expireRequests(FirmQueue queue, long nowNanos) {
    var iterator = queue.requests.iterator();
    while (iterator.hasNext()) {
      QueuedRequest queued = iterator.next();
      // A cancel on disconnect keeps its position, so that it cannot remove later orders.
      if (queued.request.command().kind() != Command.Kind.DISCONNECT_CANCEL) {
        if (nowNanos - queued.deadlineNanos < 0) {
          return;
        }
        iterator.remove();
        failureSink.accept(queued.request);
      }
    }
  }
}
