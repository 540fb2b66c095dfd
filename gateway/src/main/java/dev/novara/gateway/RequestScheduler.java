package dev.novara.gateway;

import dev.novara.client.BackOff;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Offers the requests of one lane. A firm has one unanswered request at a time, so that a burst
 * does not overload a round, and so that a request can be repeated after BUSY under the same id.
 */
final class RequestScheduler {
  /** After this many BUSY answers in a row, about 0.3 ms, orders give way to a waiting cancel. */
  static final int MAX_BUSY_COUNT_BEFORE_CANCEL = 8;

  private final long timeoutNanos;
  private final Predicate<LaneRequest> lane;
  private final Consumer<LaneRequest> failureSink;
  private final Map<Integer, FirmQueue> queuesByFirm = new HashMap<>();

  private record QueuedRequest(LaneRequest request, long deadlineNanos) {}

  private static final class FirmQueue {
    final ArrayDeque<QueuedRequest> requests = new ArrayDeque<>();
    final BackOff backOff = new BackOff();
    @Nullable QueuedRequest offeredRequest;
    int busyCount;

    void resetBackOff() {
      backOff.onSuccess();
      busyCount = 0;
    }
  }

  /**
   * Creates a scheduler with no request.
   *
   * @param lane offers a request, and returns whether it was enqueued
   * @param failureSink gets each request that was not applied within {@code timeoutNanos}
   */
  RequestScheduler(
      long timeoutNanos, Predicate<LaneRequest> lane, Consumer<LaneRequest> failureSink) {
    this.timeoutNanos = timeoutNanos;
    this.lane = lane;
    this.failureSink = failureSink;
  }

  /** Queues {@code request}, unless it is an order that became stale while it was being stored. */
  void addRequest(LaneRequest request, long creationNanos, long nowNanos) {
    if (!request.isCancel() && nowNanos - creationNanos > Command.MAX_AGE.toNanos()) {
      failureSink.accept(request);
      return;
    }
    // A cancel has a whole timeout after that of the orders before it.
    long deadlineNanos = nowNanos + (request.isCancel() ? 2 : 1) * timeoutNanos;
    queuesByFirm
        .computeIfAbsent(request.firm(), _ -> new FirmQueue())
        .requests
        .add(new QueuedRequest(request, deadlineNanos));
  }

  /** Offers what is due, and returns the count of enqueued requests. */
  int offerRequests(long nowNanos) {
    if (queuesByFirm.isEmpty()) {
      return 0;
    }
    int workCount = 0;
    for (FirmQueue queue : queuesByFirm.values()) {
      expireRequests(queue, nowNanos);
      if (queue.offeredRequest == null) {
        failOrdersBeforeCancel(queue);
        if (!queue.requests.isEmpty()
            && queue.backOff.isDue(nowNanos)
            && lane.test(queue.requests.getFirst().request)) {
          queue.offeredRequest = queue.requests.removeFirst();
          workCount++;
        }
      }
    }
    queuesByFirm
        .values()
        .removeIf(queue -> queue.offeredRequest == null && queue.requests.isEmpty());
    return workCount;
  }

  /** Takes the first response to the offered request of {@code firm}, if it has one. */
  void handleResponse(int firm, boolean isBusy, long nowNanos) {
    FirmQueue queue = queuesByFirm.get(firm);
    if (queue == null || queue.offeredRequest == null) {
      return;
    }
    if (isBusy) {
      queue.requests.addFirst(queue.offeredRequest);
      queue.backOff.onFailure(nowNanos);
      queue.busyCount++;
    } else {
      queue.resetBackOff();
    }
    queue.offeredRequest = null;
  }

  /** Stops waiting for the responses of a client that is closed. */
  void dropOfferedRequests() {
    queuesByFirm.values().forEach(queue -> queue.offeredRequest = null);
  }

  /** Ids must increase, so the orders that a cancel passes cannot be applied afterwards. */
  private void failOrdersBeforeCancel(FirmQueue queue) {
    if (queue.busyCount >= MAX_BUSY_COUNT_BEFORE_CANCEL
        && queue.requests.stream().anyMatch(queued -> queued.request.isCancel())
        && !queue.requests.getFirst().request.isCancel()) {
      while (!queue.requests.getFirst().request.isCancel()) {
        failureSink.accept(queue.requests.removeFirst().request);
      }
      queue.resetBackOff();
    }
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
        if (queue.busyCount > 0
            && !queue.requests.isEmpty()
            && queue.requests.getFirst().request.isCancel()) {
          queue.resetBackOff();
        }
      }
    }
  }
}
