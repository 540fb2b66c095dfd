package dev.novara.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class RequestRetrierTest implements LaneListener {
  private static final Duration LONG_TIMEOUT = Duration.ofMinutes(1);

  private final ScriptedVenue venue = new ScriptedVenue(64);
  private final List<String> lines = new ArrayList<>();
  private final RequestRetrier retrier =
      new RequestRetrier(
          venue.clock, request -> lines.add("TIMEOUT " + request.getClientOrderId()));
  private final LaneClientOptions options = new LaneClientOptions().setOpenCapacity(1024);
  private final LaneClient client =
      venue.openClient(0, 0, venue.allocateState(options), this, options);
  private final OrderRequest request = new OrderRequest();
  private int busyCount;

  @AfterEach
  void closeVenue() {
    venue.close();
  }

  @Test
  void backsOffDuringAnOutageAndThenAppliesEachRequestOnceInOrder() {
    venue.setSequencerStopped(true);
    retrier.submit(createOrder(1), LONG_TIMEOUT);
    retrier.submit(createOrder(2), LONG_TIMEOUT);
    runFor(Duration.ofSeconds(5));
    assertThat(lines).isEmpty();
    // 16 attempts until the delay is 50 ms, and then one every 25 to 50 ms.
    assertThat(busyCount).isBetween(100, 220);

    venue.failOver(0, 1, 0);
    venue.setSequencerStopped(false);
    runFor(Duration.ofMillis(52));
    assertThat(lines).containsExactly("ACCEPTED 1", "ACCEPTED 2");
    assertThat(retrier.isReady()).isTrue();
  }

  @Test
  void neverSendsARequestAfterItsTimeout() {
    venue.setSequencerStopped(true);
    retrier.submit(createOrder(1), Duration.ofMillis(5));
    retrier.submit(createOrder(2), LONG_TIMEOUT);
    runFor(Duration.ofMillis(6));
    venue.setSequencerStopped(false);
    runFor(Duration.ofMillis(52));
    assertThat(lines).containsExactly("TIMEOUT 1", "ACCEPTED 2");
  }

  @Test
  void slowsDownAProgramWhoseRequestsAreAllRejected() {
    for (int tick = 0, id = 0; tick < 50_000; tick++) {
      if (retrier.isReady()) {
        retrier.submit(request.setCancel(0, ++id, 1), LONG_TIMEOUT);
      }
      runFor(Duration.ofNanos(ScriptedVenue.TICK_NANOS));
    }
    assertThat(lines).allMatch(line -> line.startsWith("REJECTED")).hasSizeBetween(20, 60);
  }

  @Test
  void cancelPassesAnOrderThatIsAlwaysBusy() {
    retrier.submit(createOrder(1), LONG_TIMEOUT);
    retrier.submit(createOrder(2).setSlackNanos(1), LONG_TIMEOUT);
    runFor(Duration.ofMillis(200));
    assertThat(lines).containsExactly("ACCEPTED 1");

    retrier.submit(request.setCancel(0, 3, 1), Duration.ofNanos(ScriptedVenue.TICK_NANOS));
    runFor(Duration.ofNanos(4 * ScriptedVenue.TICK_NANOS));
    assertThat(lines).containsExactly("ACCEPTED 1", "ACCEPTED 3", "TIMEOUT 2");
    assertThat(retrier.isIdle()).isTrue();
  }

  @Test
  void cancelsKeepTheirOrderBehindWaitingOrdersAndTheirTargets() {
    retrier.submit(createOrder(1), LONG_TIMEOUT);
    retrier.poll(client);
    retrier.submit(createOrder(2), LONG_TIMEOUT);
    retrier.submit(request.setCancel(0, 3, 2), LONG_TIMEOUT);
    retrier.submit(request.setCancel(0, 4, 1), LONG_TIMEOUT);
    retrier.submit(createOrder(5), LONG_TIMEOUT);
    venue.setSequencerStopped(true);
    runFor(Duration.ofMillis(5));
    venue.setSequencerStopped(false);
    runFor(Duration.ofMillis(120));
    assertThat(lines)
        .containsExactly("ACCEPTED 1", "ACCEPTED 2", "ACCEPTED 3", "ACCEPTED 4", "ACCEPTED 5");
  }

  @Test
  void cancelPassesMoreBusyOrdersThanTheRingHoldsAndSparesOtherFirms() {
    retrier.submit(
        request.setOrder(2, 1, RequestType.LIMIT, Side.SELL, 100, 1).setSlackNanos(1),
        LONG_TIMEOUT);
    int orderCount = 2 * ScriptedVenue.REQUEST_CAPACITY;
    for (int id = 1; id <= orderCount; id++) {
      retrier.submit(createOrder(id).setSlackNanos(1), LONG_TIMEOUT);
    }
    retrier.submit(request.setMassCancel(0, 100), LONG_TIMEOUT);
    runFor(Duration.ofMillis(1));
    assertThat(lines).startsWith("ACCEPTED 100").hasSize(1 + orderCount);
    assertThat(retrier.isIdle()).isFalse();
  }

  @Test
  void cancelPassesAnOrderThatWaitsForItsFirmsRegistration() {
    retrier.submit(createOrder(1), LONG_TIMEOUT);
    runFor(Duration.ofMillis(1));
    client.setCancelOnDisconnect(LONG_TIMEOUT, 2);
    retrier.submit(request.setOrder(2, 7, RequestType.LIMIT, Side.SELL, 100, 1), LONG_TIMEOUT);
    retrier.submit(request.setCancel(0, 2, 1), Duration.ofNanos(ScriptedVenue.TICK_NANOS));
    runFor(Duration.ofMillis(60));
    assertThat(lines).containsExactly("ACCEPTED 1", "ACCEPTED 2", "ACCEPTED 7");
  }

  @Test
  void repeatsACancelAtOnceAfterEachDelayedAttempt() {
    venue.setSequencerStopped(true);
    retrier.submit(request.setMassCancel(0, 1), LONG_TIMEOUT);
    runFor(Duration.ofMillis(200));
    Duration tick = Duration.ofNanos(ScriptedVenue.TICK_NANOS);
    for (int quietTicks = 0, lastCount = busyCount; quietTicks < 10 || busyCount == lastCount; ) {
      quietTicks = busyCount == lastCount ? quietTicks + 1 : 0;
      lastCount = busyCount;
      runFor(tick);
    }
    int delayedAttemptCount = busyCount;
    runFor(Duration.ofMillis(5));
    assertThat(busyCount).isEqualTo(delayedAttemptCount + 1);
  }

  @Override
  public void onResponse(Response response) {
    retrier.onResponse(response);
    if (response.isBusy()) {
      busyCount++;
    } else {
      lines.add(response.getStatus() + " " + response.getClientOrderId());
    }
  }

  private OrderRequest createOrder(long id) {
    return request.setOrder(0, id, RequestType.LIMIT, Side.SELL, 100, 1);
  }

  private void runFor(Duration duration) {
    for (long tick = duration.toNanos() / ScriptedVenue.TICK_NANOS; tick > 0; tick--) {
      retrier.poll(client);
      venue.tick();
      venue.finalizeAll();
      client.poll();
    }
  }
}
