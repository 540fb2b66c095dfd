package dev.novara.sequencer.ingress;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.OrderType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Firm 0 has a penalty and one resting order. */
class PenaltySchedulingTest extends RequestSchedulerFixture {
  private final FirmSession penalized = first;
  private final FirmSession other = second;
  private long restingOrderId;

  @BeforeEach
  void startPenalty() {
    for (int count = 0; count < 20; count++) {
      addOrders(penalized, 1000, LONG_SLACK_NANOS);
      runUntilAnswered(penalized);
    }
    addRequest(penalized, OrderType.LIMIT, 0, 99, 1, LONG_SLACK_NANOS);
    restingOrderId = lastOrderId;
    addRequest(penalized, OrderType.IOC, 0, 100, 20_000, LONG_SLACK_NANOS);
    runUntilAnswered(penalized);
    do {
      runCycle();
    } while (!engine.getPenalties().hasPenalty(0, clock.nanoTime()) && book.isPending());
    assertThat(engine.getPenalties().hasPenalty(0, clock.nanoTime() + 5_000_000)).isTrue();
    assertThat(book.getRestingOrderCount()).isOne();
  }

  @Test
  void cancelPassesMoreOrdersThanABatchHolds() {
    addOrders(penalized, 300, SHORT_SLACK_NANOS);
    addRequest(penalized, OrderType.CANCEL, restingOrderId, 0, 0, SHORT_SLACK_NANOS);

    runUntilAnswered(penalized);

    assertThat(book.getRestingOrderCount()).isZero();
    assertThat(counters.busyResponses.get()).isEqualTo(300);
  }

  @Test
  void cancelPassesAnExpiredOrderBehindAWaitingOne() {
    addOrders(penalized, 1, LONG_SLACK_NANOS);
    addOrders(penalized, 1, CYCLE_NANOS);
    for (int cycle = 0; cycle < 10; cycle++) {
      runCycle();
    }
    addRequest(penalized, OrderType.CANCEL, restingOrderId, 0, 0, 10 * CYCLE_NANOS);

    runUntilAnswered(penalized);

    assertThat(book.getRestingOrderCount()).isZero();
  }

  @Test
  void waitingOrdersDoNotSlowAnotherFirm() {
    addOrders(other, 1000, LONG_SLACK_NANOS);
    int expectedCycleCount = runUntilAnswered(other);
    addOrders(penalized, 1000, LONG_SLACK_NANOS);
    for (int cycle = 0; cycle < 100; cycle++) {
      runCycle();
    }

    addOrders(other, 1000, LONG_SLACK_NANOS);

    assertThat(runUntilAnswered(other)).isLessThan(2 * expectedCycleCount);
  }

  @Test
  void orderWaitsForTheEndOfThePenaltyOrOfItsSlack() {
    addOrders(penalized, 1, SHORT_SLACK_NANOS);
    addOrders(penalized, 2, LONG_SLACK_NANOS);

    runUntilAnswered(penalized);

    assertThat(counters.busyResponses.get()).isOne();
    assertThat(book.getRestingOrderCount()).isEqualTo(3);
  }
}
