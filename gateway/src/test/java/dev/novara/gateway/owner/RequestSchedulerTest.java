package dev.novara.gateway.owner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.client.RequestType;
import dev.novara.gateway.InProcessFirm;
import dev.novara.gateway.orders.Command;
import dev.novara.gateway.orders.DisconnectState;
import dev.novara.gateway.orders.LaneRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class RequestSchedulerTest {
  private static final long TIMEOUT_NANOS = 100_000_000;
  private static final long POLL_NANOS = 50_000;

  private final List<LaneRequest> offeredRequests = new ArrayList<>();
  private final List<Long> appliedIds = new ArrayList<>();
  private final List<Long> failedIds = new ArrayList<>();
  private RequestScheduler scheduler = createScheduler(TIMEOUT_NANOS);
  private long nowNanos;

  @Test
  void aCancelPassesTheBusyOrdersOfAPenalizedFirm() throws Exception {
    addRequest(1, RequestType.LIMIT, nowNanos);
    addRequest(2, RequestType.REPLACE, nowNanos);
    runPenalizedLane(TIMEOUT_NANOS / 2);
    assertThat(failedIds).isEmpty();
    addRequest(3, RequestType.CANCEL, nowNanos);
    addRequest(4, RequestType.LIMIT, nowNanos);
    runPenalizedLane(POLL_NANOS);
    assertThat(appliedIds).containsExactly(3L);
    assertThat(failedIds).containsExactly(1L, 2L);
    addRequest(5, RequestType.MASS_CANCEL, nowNanos);
    runPenalizedLane(20 * POLL_NANOS);
    assertThat(appliedIds).containsExactly(3L, 5L);
    assertThat(failedIds).containsExactly(1L, 2L, 4L);
  }

  @Test
  void aBusyOrderIsRepeatedWithGrowingDelaysThatTheNextOrderDoesNotInherit() throws Exception {
    addRequest(1, RequestType.LIMIT, nowNanos);
    assertThat(runPenalizedLane(4 * POLL_NANOS)).isEqualTo(4);
    assertThat(runPenalizedLane(TIMEOUT_NANOS)).isBetween(10, 16);
    assertThat(failedIds).containsExactly(1L);
    addRequest(2, RequestType.LIMIT, nowNanos);
    assertThat(runPenalizedLane(4 * POLL_NANOS)).isEqualTo(4);
  }

  @Test
  void anOrderExpiresBehindACancelAndBehindAYoungerOrder() throws Exception {
    addRequest(1, RequestType.CANCEL, nowNanos);
    addRequest(2, RequestType.LIMIT, nowNanos);
    addRequest(3, RequestType.LIMIT, nowNanos - Command.MAX_AGE.toNanos() + POLL_NANOS);
    scheduler.offerRequests((_, _) -> false, nowNanos + POLL_NANOS);
    assertThat(failedIds).containsExactly(3L);
    scheduler.offerRequests((request, _) -> offeredRequests.add(request), nowNanos + TIMEOUT_NANOS);
    assertThat(failedIds).containsExactly(3L, 2L);
    assertThat(offeredRequests).extracting(LaneRequest::id).containsExactly(1L);
  }

  @Test
  void aCancelIsRepeatedAtOnceAfterEachDelay() throws Exception {
    addRequest(1, RequestType.MASS_CANCEL, nowNanos);
    int offerCount = 0;
    for (long lastOfferNanos = 0;
        appliedIds.isEmpty() && failedIds.isEmpty();
        nowNanos += POLL_NANOS) {
      scheduler.offerRequests((request, _) -> offeredRequests.add(request), nowNanos);
      if (offeredRequests.size() > offerCount) {
        offerCount++;
        boolean isApplied = nowNanos > TIMEOUT_NANOS && nowNanos - lastOfferNanos == POLL_NANOS;
        scheduler.handleResponse(!isApplied, nowNanos);
        lastOfferNanos = nowNanos;
        if (isApplied) {
          appliedIds.add(1L);
        }
      }
    }
    assertThat(appliedIds).containsExactly(1L);
    assertThat(offerCount).isLessThan(50);
  }

  @Test
  void aStaleOrderFailsButNoCancel() throws Exception {
    long creationNanos = nowNanos - Command.MAX_AGE.toNanos() - 1;
    addRequest(1, RequestType.LIMIT, creationNanos);
    addRequest(2, RequestType.CANCEL, creationNanos);
    assertThat(failedIds).containsExactly(1L);
    runPenalizedLane(POLL_NANOS);
    assertThat(appliedIds).containsExactly(2L);
  }

  @Test
  void anOrderThatBecomesStaleInTheQueueFails() throws Exception {
    addRequest(1, RequestType.LIMIT, nowNanos - Command.MAX_AGE.toNanos() + TIMEOUT_NANOS / 4);
    runPenalizedLane(TIMEOUT_NANOS / 2);
    assertThat(failedIds).containsExactly(1L);
  }

  @Test
  void aBatchEndsBeforeARequestWhoseTargetItEnters() throws Exception {
    LaneRequest first = addRequest(5, RequestType.LIMIT, nowNanos);
    var earlierCancel =
        new LaneRequest(first.command(), 1, 6, 4, RequestType.CANCEL, 4, 4, 0, 0, null);
    var cancel = new LaneRequest(first.command(), 1, 7, 5, RequestType.CANCEL, 5, 5, 0, 0, null);
    List.of(earlierCancel, cancel)
        .forEach(request -> scheduler.addRequest(request, nowNanos, nowNanos));
    for (boolean isBusy : List.of(true, false)) {
      scheduler.offerRequests((request, _) -> offeredRequests.add(request), nowNanos);
      scheduler.handleResponse(isBusy, nowNanos);
      scheduler.offerRequests((request, _) -> offeredRequests.add(request), nowNanos);
      scheduler.handleResponse(isBusy, nowNanos);
    }
    scheduler.offerRequests((request, _) -> offeredRequests.add(request), nowNanos);
    assertThat(offeredRequests).containsExactly(first, earlierCancel, first, earlierCancel, cancel);
    assertThat(failedIds).isEmpty();
  }

  @Test
  void aCancelOutlastsAFailover() throws Exception {
    addRequest(1, RequestType.MASS_CANCEL, nowNanos);
    nowNanos += 10 * TIMEOUT_NANOS;
    runPenalizedLane(POLL_NANOS);
    assertThat(appliedIds).containsExactly(1L);
  }

  @Test
  void aRevokedCancelIsRepeatedTwiceUnlessALaterRequestWasApplied() throws Exception {
    LaneRequest first = addRequest(1, RequestType.MASS_CANCEL, nowNanos);
    LaneRequest second = addRequest(2, RequestType.MASS_CANCEL, nowNanos);
    runPenalizedLane(2 * POLL_NANOS);
    scheduler.handleRevocation(first, nowNanos);
    for (int count = 0; count < 3; count++) {
      scheduler.handleRevocation(second, nowNanos);
      runPenalizedLane(POLL_NANOS);
    }
    assertThat(appliedIds).containsExactly(1L, 2L, 2L, 2L);
    assertThat(failedIds).containsExactly(1L, 2L);
  }

  @Test
  void aQueuedCancelOnDisconnectCanBeRemoved() {
    var cancel =
        new LaneRequest(
            Command.DISCONNECT_CANCEL, 1, 1, 0, RequestType.MASS_CANCEL, 0, 0, 0, 0, null);
    scheduler.addRequest(cancel, 5, 5);
    assertThat(scheduler.removeDisconnectCancel()).isEqualTo(cancel);
    assertThat(scheduler.removeDisconnectCancel()).isNull();
  }

  @Test
  void theOrdersOfAnEndedSessionExpireBeforeItsRegistration() throws Exception {
    scheduler = createScheduler(Command.MAX_AGE.toNanos());
    addRequest(1, RequestType.LIMIT, nowNanos);
    addRequest(2, RequestType.LIMIT, nowNanos);
    scheduler.offerRequests((request, _) -> offeredRequests.add(request), nowNanos);
    offeredRequests.clear();
    var cancel =
        new LaneRequest(
            Command.DISCONNECT_CANCEL, 1, 3, 0, RequestType.MASS_CANCEL, 0, 0, 0, 0, null);
    scheduler.addRequest(cancel, nowNanos, nowNanos);

    nowNanos += DisconnectState.TIMEOUT.toNanos();
    scheduler.handleResponse(true, nowNanos);
    scheduler.handleResponse(true, nowNanos);
    scheduler.offerRequests((request, _) -> offeredRequests.add(request), nowNanos);

    assertThat(offeredRequests).containsExactly(cancel);
    assertThat(failedIds).containsExactly(1L, 2L);
  }

  private LaneRequest addRequest(long id, RequestType type, long creationNanos) throws Exception {
    Command command = InProcessFirm.parseCommand("35=q 11=a 530=7");
    var request = new LaneRequest(command, 1, id, 0, type, 0, 0, 0, 0, null);
    scheduler.addRequest(request, creationNanos, nowNanos);
    return request;
  }

  /** The lane applies cancels, and answers all other requests BUSY. Returns the offer count. */
  private int runPenalizedLane(long durationNanos) {
    int offerCount = 0;
    for (long endNanos = nowNanos + durationNanos; nowNanos < endNanos; nowNanos += POLL_NANOS) {
      scheduler.offerRequests((request, _) -> offeredRequests.add(request), nowNanos);
      for (; !offeredRequests.isEmpty(); offerCount++) {
        LaneRequest request = offeredRequests.removeFirst();
        scheduler.handleResponse(!request.isCancel(), nowNanos);
        if (request.isCancel()) {
          appliedIds.add(request.id());
        }
      }
    }
    return offerCount;
  }

  private RequestScheduler createScheduler(long timeoutNanos) {
    return new RequestScheduler(
        timeoutNanos, new SplittableRandom(1), request -> failedIds.add(request.id()));
  }
}
