package dev.novara.gateway.lane;

import dev.novara.client.BackOff;
import dev.novara.gateway.orders.Command;
import dev.novara.gateway.orders.LaneRequest;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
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

  /** A cancel waits at least this long, so that it outlasts a failover. */
  static final long MIN_CANCEL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A cancel that is long enough to cause its own revocation must not be repeated for ever. */
  static final int MAX_REVOKED_RETRY_COUNT = 2;

  /** An ended session's orders expire this long after its end, before its registration does. */
  static final long ENDED_SESSION_TIMEOUT_NANOS = LaneLink.DISCONNECT_TIMEOUT.toNanos() / 2;

  private final long timeoutNanos;
  private final Predicate<LaneRequest> lane;
  private final Consumer<LaneRequest> failureSink;
  private final Map<Integer, FirmQueue> queuesByFirm = new HashMap<>();

  /** For each firm, the last request that was answered with a step. */
  private final Map<Integer, AppliedRequest> lastAppliedByFirm = new HashMap<>();

  private record AppliedRequest(long id, int retryCount) {}

  private record QueuedRequest(LaneRequest request, long deadlineNanos) {
    QueuedRequest limitOrderDeadline(long maxDeadlineNanos) {
      return request.isCancel() || deadlineNanos - maxDeadlineNanos <= 0
          ? this
          : new QueuedRequest(request, maxDeadlineNanos);
    }
  }

  private static final class FirmQueue {
    final ArrayDeque<QueuedRequest> requests = new ArrayDeque<>();
    final BackOff backOff = new BackOff();
    @Nullable QueuedRequest offeredRequest;
    int busyCount;

    void limitOrderDeadlines(long maxDeadlineNanos) {
      for (int count = requests.size(); count > 0; count--) {
        requests.addLast(requests.removeFirst().limitOrderDeadline(maxDeadlineNanos));
      }
      if (offeredRequest != null) {
        offeredRequest = offeredRequest.limitOrderDeadline(maxDeadlineNanos);
      }
    }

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
    long freshNanos = creationNanos + Command.MAX_AGE.toNanos() - nowNanos;
    if (!request.isCancel() && freshNanos < 0) {
      failureSink.accept(request);
      return;
    }
    long deadlineNanos =
        nowNanos
            + (request.isCancel() ? getCancelTimeoutNanos() : Math.min(timeoutNanos, freshNanos));
    FirmQueue queue = queuesByFirm.computeIfAbsent(request.firm(), _ -> new FirmQueue());
    if (request.command().kind() == Command.Kind.DISCONNECT_CANCEL) {
      queue.limitOrderDeadlines(nowNanos + ENDED_SESSION_TIMEOUT_NANOS);
    }
    queue.requests.add(new QueuedRequest(request, deadlineNanos));
  }

  boolean hasRequests() {
    return !queuesByFirm.isEmpty();
  }

  /** Fails the orders of {@code firm} instead of offering them, or offering them again. */
  void expireOrders(int firm, long nowNanos) {
    FirmQueue queue = queuesByFirm.get(firm);
    if (queue != null) {
      queue.limitOrderDeadlines(nowNanos);
    }
  }

  /** Removes and returns the next request of {@code firm} if it is a cancel on disconnect. */
  @Nullable LaneRequest removeDisconnectCancel(int firm) {
    FirmQueue queue = queuesByFirm.get(firm);
    if (queue == null
        || queue.offeredRequest != null
        || queue.requests.isEmpty()
        || queue.requests.getFirst().request.command().kind() != Command.Kind.DISCONNECT_CANCEL) {
      return null;
    }
    queue.resetBackOff();
    return queue.requests.removeFirst().request;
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
      queue.busyCount++;
      // After a delay a mass cancel's code is not in the sequencer's caches, so it loses its round.
      if (!queue.offeredRequest.request.isCancel() || queue.busyCount % 2 == 0) {
        queue.backOff.onFailure(nowNanos);
      }
    } else {
      queue.resetBackOff();
      long id = queue.offeredRequest.request.id();
      AppliedRequest last = lastAppliedByFirm.get(firm);
      lastAppliedByFirm.put(
          firm, new AppliedRequest(id, last != null && last.id == id ? last.retryCount + 1 : 0));
    }
    queue.offeredRequest = null;
  }

  /** Repeats {@code request} if it is a cancel that no later request has passed, or fails it. */
  void handleRevocation(LaneRequest request, long nowNanos) {
    AppliedRequest last = lastAppliedByFirm.get(request.firm());
    FirmQueue queue = queuesByFirm.computeIfAbsent(request.firm(), _ -> new FirmQueue());
    if (request.isCancel()
        && last != null
        && last.id == request.id()
        && last.retryCount < MAX_REVOKED_RETRY_COUNT
        && queue.offeredRequest == null) {
      queue.requests.addFirst(new QueuedRequest(request, nowNanos + getCancelTimeoutNanos()));
    } else {
      failureSink.accept(request);
    }
  }

  /** Stops waiting for the responses of a client that is closed. */
  void dropOfferedRequests() {
    queuesByFirm.values().forEach(queue -> queue.offeredRequest = null);
  }

  /** A cancel has a whole timeout after that of the orders before it. */
  private long getCancelTimeoutNanos() {
    return Math.max(2 * timeoutNanos, MIN_CANCEL_TIMEOUT_NANOS);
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
