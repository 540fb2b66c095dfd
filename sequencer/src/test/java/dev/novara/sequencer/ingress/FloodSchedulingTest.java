package dev.novara.sequencer.ingress;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.OrderType;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A pass over the flooding firms takes about 80 cycles. Firm 0 has resting orders. */
class FloodSchedulingTest extends RequestSchedulerFixture {
  private static final int SLACK_NANOS = 30 * CYCLE_NANOS;
  private static final int RESTING_COUNT = 10;
  private static final int FLOOD_COUNT = 500;

  private final List<FirmSession> floodingSessions =
      IntStream.range(2, 150).mapToObj(FirmSession::new).toList();
  private long firstRestingId;

  @BeforeEach
  void startFlood() {
    firstRestingId = lastOrderId + 1;
    addOrders(first, RESTING_COUNT, LONG_SLACK_NANOS);
    runUntilAnswered(first);
    for (FirmSession session : floodingSessions) {
      session.state = FirmSession.State.BOUND;
      addOrders(session, FLOOD_COUNT, LONG_SLACK_NANOS);
    }
    runCycle();
  }

  @Test
  void aQuietFirmGetsNoBusy() {
    for (int count = 0; count < 10; count++) {
      addOrders(second, 2, SLACK_NANOS);
      runUntilAnswered(second);
    }

    assertThat(counters.busyResponses.get()).isZero();
    assertThat(floodingSessions).allMatch(session -> session.queue.getCount() > 0);
  }

  @Test
  void theCancelsOfAFloodingFirmOutlastItsOrders() {
    int ordersPerCancel = 20;
    for (int index = 0; index < RESTING_COUNT; index++) {
      addOrders(first, ordersPerCancel, SLACK_NANOS);
      addRequest(first, OrderType.CANCEL, firstRestingId + index, 0, 0, SLACK_NANOS);
    }

    runUntilAnswered(first);

    assertThat(counters.busyResponses.get()).isEqualTo((long) RESTING_COUNT * ordersPerCancel);
    floodingSessions.forEach(this::runUntilAnswered);
    assertThat(book.getRestingOrderCount()).isEqualTo(floodingSessions.size() * FLOOD_COUNT);
  }
}
