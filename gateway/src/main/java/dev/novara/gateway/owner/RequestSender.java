package dev.novara.gateway.owner;

import dev.novara.client.RejectReason;
import dev.novara.gateway.link.FirmBinding;
import dev.novara.gateway.orders.LaneRequest;
import dev.novara.gateway.orders.Rejection;
import dev.novara.gateway.orders.UnappliedIds;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.ingress.IngressMessages;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/** Sends one firm's requests through its bindings, and finds those that get no step. */
final class RequestSender {
  private static final int BUSY_TIMEOUT_FINALITY_BOUNDS = 10;
  private static final byte[] NO_RECORD = {};

  interface Listener {
    /** {@code request} is not in the final log, and never will be. */
    void onFailure(LaneRequest request);

    /** The log holds the rejection at {@code step} without its firm, so no feed supplies it. */
    void onAnonymousRejection(LaneRequest request, Rejection rejection, long step);

    /** The session's cancel {@code request} will not be sent. */
    void onCancelDropped(LaneRequest request);
  }

  private final NanoClock clock;
  private final Listener listener;

  /** It exceeds the default slack of an order, so that no later order passes a cancel. */
  private final int cancelSlackNanos;

  private final RequestScheduler scheduler;
  private final UnappliedIds unappliedIds = new UnappliedIds();

  /** The requests that may have been applied, and whose step has not been reported. */
  private final Map<Long, LaneRequest> openRequests = new LinkedHashMap<>();

  RequestSender(
      long finalityBoundNanos, NanoClock clock, RandomGenerator random, Listener listener) {
    this.clock = clock;
    this.listener = listener;
    cancelSlackNanos = Math.clamp(finalityBoundNanos, 1, Integer.MAX_VALUE);
    scheduler =
        new RequestScheduler(
            BUSY_TIMEOUT_FINALITY_BOUNDS * finalityBoundNanos, random, this::failRequest);
  }

  /** Adds a request that an earlier owner may have sent. */
  void addOpenRequest(LaneRequest request) {
    openRequests.put(request.id(), request);
  }

  void submitRequest(LaneRequest request, long ageNanos) {
    scheduler.addRequest(request, clock.nanoTime() - ageNanos, clock.nanoTime());
  }

  boolean hasQueuedRequests() {
    return scheduler.hasQueuedRequests();
  }

  boolean hasUnansweredRequest() {
    return scheduler.findOfferedRequest() != null;
  }

  /**
   * Fails the requests that have waited too long, and sends others if {@code binding} is not null.
   */
  void sendRequests(@Nullable FirmBinding binding, Predicate<LaneRequest> isCommitted) {
    scheduler.offerRequests(
        (request, staleNanos) ->
            binding != null && isCommitted.test(request) && trySend(binding, request, staleNanos),
        clock.nanoTime());
  }

  /** Without the registration, nothing would cancel the orders of the ended session. */
  void dropDisconnectCancel() {
    LaneRequest cancel = scheduler.removeDisconnectCancel();
    if (cancel != null) {
      listener.onCancelDropped(cancel);
    }
  }

  /**
   * Takes the first response to the oldest unanswered request. A {@code resultCode} of 0 is BUSY.
   */
  void handleResponse(long id, int resultCode, long step) {
    scheduler.handleResponse(resultCode == 0, clock.nanoTime());
    LaneRequest request = openRequests.get(id);
    if (request == null) {
      return;
    }
    if (ResultCode.isRejection(resultCode)) {
      unappliedIds.addRequest(request);
    }
    if (resultCode == 0) {
      openRequests.remove(id);
    } else if (ResultCode.isLoggedWithoutFirm(resultCode)) {
      openRequests.remove(id);
      Rejection rejection = Rejection.fromReason(RejectReason.fromCode(resultCode));
      listener.onAnonymousRejection(request, rejection, step);
    }
  }

  /** Takes the final step of {@code request}, which can precede its response. */
  void handleStep(LaneRequest request, int resultCode) {
    openRequests.remove(request.id());
    if (ResultCode.isRejection(resultCode)) {
      unappliedIds.addRequest(request);
    }
  }

  /** Repeats or fails what earlier bindings have sent. Their steps must all be reported. */
  void resolveOpenRequests() {
    for (LaneRequest request; (request = scheduler.findOfferedRequest()) != null; ) {
      scheduler.handleResponse(openRequests.remove(request.id()) != null, clock.nanoTime());
    }
    scheduler.resetBackOff();
    openRequests.values().forEach(open -> scheduler.handleRevocation(open, clock.nanoTime()));
    openRequests.clear();
  }

  private boolean trySend(FirmBinding binding, LaneRequest request, long staleNanos) {
    if (!binding.hasCapacity()) {
      return false;
    }
    long targetId = request.selectTargetId(unappliedIds::containsId);
    binding.sendRequest(
        NO_RECORD,
        IngressMessages.packRequestHeader(
            request.getHeader(), request.isCancel() ? cancelSlackNanos : 0),
        request.id(),
        targetId,
        StepBatch.packPriceQuantity(request.price(), request.quantity()),
        request.isCancel() ? FirmBinding.NO_DEADLINE : staleNanos);
    addOpenRequest(request);
    return true;
  }

  private void failRequest(LaneRequest request) {
    unappliedIds.addRequest(request);
    listener.onFailure(request);
  }
}
