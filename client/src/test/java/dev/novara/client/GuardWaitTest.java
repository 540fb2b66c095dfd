package dev.novara.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.book.OrderBook;
import dev.novara.client.LaneFixture.Answer;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.lane.LaneSettings;
import dev.novara.protocol.lane.SharedMemory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The round thread resumes from a freeze of the host before the guards. */
class GuardWaitTest {
  private static final int FREEZE_NANOS = 30_000;
  private static final VenueSettings VENUE = new VenueSettings(1, 1, 100);

  private final OrderBook book = new OrderBook(VENUE);
  private final LaneFixture lanes =
      new LaneFixture(
          SharedMemory.DIRECT, new LaneSettings(VENUE, 1, LaneFixture.BOUND_NANOS, 10_000_000));
  private final LaneFixture.Sequencer sequencer = lanes.new Sequencer(0, book, 4096);
  private final LaneFixture.Client client = lanes.new Client(0, -1);

  @BeforeEach
  void letGuardDecide() {
    sequencer.engine.activate(1);
    lanes.expireBound();
    lanes.clock.advance(1000);
    sequencer.runDutyCycles(1);
  }

  @AfterEach
  void closeBook() {
    book.close();
  }

  @Test
  void answersRequestsInFlightAndAcceptsNoneUntilGuardResumes() {
    client.sendOrders(1);
    runSequencerAfter(FREEZE_NANOS);

    assertThat(client.poll()).map(Answer::isBusy).containsExactly(true);
    assertThat(isOrderApplied()).isFalse();
    runSequencerAfter(20_000);
    assertThat(isOrderApplied()).isFalse();
    assertThat(client.lastOrderId).as("enqueued orders").isOne();

    lanes.expireBound();
    assertThat(isOrderApplied()).isTrue();
  }

  @Test
  void deadGuardsCostOneTimeout() {
    runSequencerAfter(FREEZE_NANOS);
    runSequencerAfter(59_000);
    assertThat(isOrderApplied()).isFalse();

    runSequencerAfter(1000);
    assertThat(isOrderApplied()).isTrue();

    runSequencerAfter(FREEZE_NANOS);
    assertThat(isOrderApplied()).isTrue();
  }

  @Test
  void shortStallStartsNoWait() {
    runSequencerAfter(8000);

    assertThat(isOrderApplied()).isTrue();
  }

  private void runSequencerAfter(long nanos) {
    lanes.clock.advance(nanos);
    sequencer.runDutyCycles(2);
  }

  private boolean isOrderApplied() {
    long lastStep = book.getLastStep();
    client.sendOrders(1);
    sequencer.runDutyCycles(2);
    return book.getLastStep() > lastStep;
  }
}
