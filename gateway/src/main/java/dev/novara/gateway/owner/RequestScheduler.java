package dev.novara.gateway.owner;

import dev.novara.client.BackOff;
import dev.novara.gateway.orders.Command;
import dev.novara.gateway.orders.DisconnectState;
import dev.novara.gateway.orders.LaneRequest;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Queues one firm's requests, and offers them in batches. A batch follows the responses to the last
 * one, so that a request can be repeated after BUSY under the same id. Batches that are all BUSY
 * are repeated with growing delays.
 */
final class RequestScheduler {
  static final int MAX_BATCH_SIZE = 64;

  /** After this many batches in a row that were all BUSY, orders give way to a waiting cancel. */
  static final int MAX_BUSY_COUNT_BEFORE_CANCEL = 2;

  /** A cancel waits at least this long, so that it outlasts a failover. */
  static final long MIN_CANCEL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A cancel that is long enough to cause its own revocation must not be repeated for ever. */
  static final int MAX_REVOKED_RETRY_COUNT = 2;

  /** An ended session's orders expire this long after its end, before its registration does. */
  static final long ENDED_SESSION_TIMEOUT_NANOS = DisconnectState.TIMEOUT.toNanos() / 2;

  private final long timeoutNanos;
  private final Consumer<LaneRequest> failureSink;
  private final ArrayDeque<QueuedRequest> requests = new ArrayDeque<>();
  private final ArrayDeque<QueuedRequest> offeredRequests = new ArrayDeque<>();

  /** The requests of the batch that got BUSY, and that no later one has passed. */
  private final ArrayDeque<QueuedRequest> busyRequests = new ArrayDeque<>();

  private final BackOff backOff = new BackOff();
  private final RandomGenerator random;

  /** No deadline of {@link #requests} precedes it. They are in no order. */
  private long minDeadlineNanos;

  private boolean isBatchApplied;
  private int busyCount;

  // The last request that was answered with a step, and how often it was revoked before.
  private long lastAppliedId;
  private int retryCount;

  @FunctionalInterface
  interface Sender {
    /** {@code staleNanos} is when an order becomes stale. Returns whether it was sent. */
    boolean trySend(LaneRequest request, long staleNanos);
  }

  private record QueuedRequest(LaneRequest request, long deadlineNanos, long staleNanos) {
    QueuedRequest limitOrderDeadline(long maxDeadlineNanos) {
      return request.isCancel() || deadlineNanos - maxDeadlineNanos <= 0
          ? this
          : new QueuedRequest(request, maxDeadlineNanos, staleNanos);
    }

    boolean isDisconnectCancel() {
      return request.command().kind() == Command.Kind.DISCONNECT_CANCEL;
    }
  }

  /** {@code failureSink} gets each request that was not applied within {@code timeoutNanos}. */
  RequestScheduler(long timeoutNanos, RandomGenerator random, Consumer<LaneRequest> failureSink) {
    this.random = random;
    this.timeoutNanos = timeoutNanos;
    this.failureSink = failureSink;
  }

  /** Queues {@code request}, unless it is an order that is stale by now. */
  void addRequest(LaneRequest request, long creationNanos, long nowNanos) {
    long freshNanos = creationNanos + Command.MAX_AGE.toNanos() - nowNanos;
    if (!request.isCancel() && freshNanos < 0) {
      failureSink.accept(request);
      return;
    }
    long waitNanos =
        request.isCancel() ? getCancelTimeoutNanos() : Math.min(timeoutNanos, freshNanos);
    var queued = new QueuedRequest(request, nowNanos + waitNanos, nowNanos + freshNanos);
    if (queued.isDisconnectCancel()) {
      limitOrderDeadlines(nowNanos + ENDED_SESSION_TIMEOUT_NANOS);
    }
    trackDeadline(queued);
    requests.add(queued);
  }

  boolean hasQueuedRequests() {
    return !requests.isEmpty();
  }

  /** Returns the oldest unanswered request, or null. */
  @Nullable LaneRequest findOfferedRequest() {
    return offeredRequests.isEmpty() ? null : offeredRequests.getFirst().request;
  }

  /**
   * Removes and returns a queued cancel on disconnect, and fails the orders before it. It waits for
   * the responses to the offered requests.
   */
  @Nullable LaneRequest removeDisconnectCancel() {
    if (!offeredRequests.isEmpty()
        || requests.stream().noneMatch(QueuedRequest::isDisconnectCancel)) {
      return null;
    }
    for (var iterator = requests.iterator(); ; ) {
      QueuedRequest queued = iterator.next();
      if (queued.isDisconnectCancel()) {
        iterator.remove();
        return queued.request;
      } else if (!queued.request.isCancel()) {
        iterator.remove();
        failureSink.accept(queued.request);
      }
    }
  }

  /** Fails what has expired. It then offers the next batch. */
  void offerRequests(Sender sender, long nowNanos) {
    expireRequests(nowNanos);
    if (!offeredRequests.isEmpty()) {
      return;
    }
    failOrdersBeforeCancel();
    if (requests.isEmpty()) {
      resetBackOff();
    } else if (!backOff.isDue(nowNanos)) {
      return;
    }
    isBatchApplied = false;
    while (!requests.isEmpty()
        && offeredRequests.size() < MAX_BATCH_SIZE
        && isTargetKnown(requests.getFirst().request)
        && sender.trySend(requests.getFirst().request, requests.getFirst().staleNanos)) {
      offeredRequests.add(requests.removeFirst());
    }
  }

  /** Takes the first response to the oldest unanswered request. */
  void handleResponse(boolean isBusy, long nowNanos) {
    QueuedRequest answered = offeredRequests.removeFirst();
    if (isBusy) {
      busyRequests.add(answered);
    } else {
      // Ids must increase.
      busyRequests.forEach(passed -> failureSink.accept(passed.request));
      busyRequests.clear();
      isBatchApplied = true;
      resetBackOff();
      retryCount = answered.request.id() == lastAppliedId ? retryCount + 1 : 0;
      lastAppliedId = answered.request.id();
    }
    if (offeredRequests.isEmpty()) {
      busyRequests.reversed().forEach(this::requeueRequest);
      busyRequests.clear();
      if (!isBatchApplied) {
        postponeBatch(nowNanos);
      }
    }
  }

  /** Makes the next batch due at once. */
  void resetBackOff() {
    backOff.onSuccess();
    busyCount = 0;
  }

  private void postponeBatch(long nowNanos) {
    busyCount++;
    // After a delay a mass cancel's code is not in the sequencer's caches, so it loses its round.
    if (!requests.getFirst().request.isCancel() || busyCount % 2 == 0) {
      backOff.onFailure(nowNanos, random);
    }
  }

  /** Repeats {@code request} if it is a cancel that no later request has passed, or fails it. */
  void handleRevocation(LaneRequest request, long nowNanos) {
    if (request.isCancel()
        && request.id() == lastAppliedId
        && retryCount < MAX_REVOKED_RETRY_COUNT
        && offeredRequests.isEmpty()) {
      requeueRequest(new QueuedRequest(request, nowNanos + getCancelTimeoutNanos(), nowNanos));
    } else {
      failureSink.accept(request);
    }
  }

  /** A cancel has a whole timeout after that of the orders before it. */
  private long getCancelTimeoutNanos() {
    return Math.max(2 * timeoutNanos, MIN_CANCEL_TIMEOUT_NANOS);
  }

  /** The id of a target depends on the outcome of the request that enters or replaces it. */
  private boolean isTargetKnown(LaneRequest request) {
    return offeredRequests.isEmpty()
        || !request.hasTarget()
        || request.bookOrderId() < offeredRequests.getFirst().request.id();
  }

  private void limitOrderDeadlines(long maxDeadlineNanos) {
    for (ArrayDeque<QueuedRequest> queue : List.of(requests, offeredRequests, busyRequests)) {
      for (int count = queue.size(); count > 0; count--) {
        queue.addLast(queue.removeFirst().limitOrderDeadline(maxDeadlineNanos));
      }
    }
    requests.forEach(this::trackDeadline);
  }

  /** Ids must increase, so the orders that a cancel passes cannot be applied afterwards. */
  private void failOrdersBeforeCancel() {
    if (busyCount >= MAX_BUSY_COUNT_BEFORE_CANCEL
        && requests.stream().anyMatch(queued -> queued.request.isCancel())
        && !requests.getFirst().request.isCancel()) {
      while (!requests.getFirst().request.isCancel()) {
        failureSink.accept(requests.removeFirst().request);
      }
      resetBackOff();
    }
  }

  private void requeueRequest(QueuedRequest queued) {
    trackDeadline(queued);
    requests.addFirst(queued);
  }

  private void trackDeadline(QueuedRequest queued) {
    if (requests.isEmpty() || queued.deadlineNanos - minDeadlineNanos < 0) {
      minDeadlineNanos = queued.deadlineNanos;
    }
  }

  /** It precedes each offer, so no request is offered after its deadline. */
  private void expireRequests(long nowNanos) {
    if (requests.isEmpty() || nowNanos - minDeadlineNanos < 0) {
      return;
    }
    minDeadlineNanos = nowNanos + getCancelTimeoutNanos();
    for (int count = requests.size(); count > 0; count--) {
      QueuedRequest queued = requests.removeFirst();
      if (queued.isDisconnectCancel()) {
        // It keeps its position, so that it cannot remove later orders.
        requests.add(queued);
      } else if (nowNanos - queued.deadlineNanos < 0) {
        trackDeadline(queued);
        requests.add(queued);
      } else {
        failureSink.accept(queued.request);
      }
    }
  }
}
