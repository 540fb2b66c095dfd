package dev.novara.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.book.OrderBook;
import dev.novara.client.LaneFixture.Answer;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.lane.LaneLayout;
import dev.novara.protocol.lane.LaneSettings;
import dev.novara.protocol.lane.SharedMemory;
import org.junit.jupiter.api.Test;

/** Without an active sequencer, a client writes to the ring of seat 0. */
final class DeposedSeatTest {
  private static final VenueSettings VENUE = new VenueSettings(1, 1, 8);

  private Runnable tailLoadAction = () -> {};
  private Runnable commitAction = () -> {};
  private long tailAddress;

  private final LaneFixture lanes =
      new LaneFixture(
          new SharedMemory() {
            @Override
            public long getLong(long address) {
              runLoadAction(address);
              return super.getLong(address);
            }

            @Override
            public long getLongAcquire(long address) {
              runLoadAction(address);
              return super.getLongAcquire(address);
            }

            @Override
            public long compareAndExchange(long address, long expected, long value) {
              Runnable action = commitAction;
              commitAction = () -> {};
              action.run();
              return super.compareAndExchange(address, expected, value);
            }
          },
          new LaneSettings(VENUE, 2, LaneFixture.BOUND_NANOS, 10_000_000, 4));

  @Test
  void responseOfADeposedSeatAfterOneOfItsSuccessorIsBusy() {
    try (var firstBook = new OrderBook(VENUE);
        var secondBook = new OrderBook(VENUE)) {
      LaneFixture.Sequencer first = lanes.new Sequencer(0, firstBook, 64);
      LaneFixture.Sequencer second = lanes.new Sequencer(1, secondBook, 64);
      first.engine.activate(1);
      LaneFixture.Client client = lanes.new Client(0, -1);
      tailAddress = lanes.laneAddresses[0] + LaneLayout.getTailOffset(0);
      tailLoadAction =
          () -> {
            second.engine.activate(2);
            sendOrder(client);
            second.runDutyCycles(1);
            second.engine.deactivate();
            sendOrder(client);
            commitAction =
                () -> {
                  lanes.expireBound();
                  client.poll();
                };
          };

      first.runDutyCycles(1);

      assertThat(client.answers).extracting(Answer::epoch).containsExactly(2, 0);
      assertThat(client.answers.getLast().isBusy()).isTrue();
      assertThat(first.drainOrderIds()).isEmpty();
    }
  }

  private void sendOrder(LaneFixture.Client client) {
    lanes.clock.advance(200);
    client.poll();
    client.sendOrders(1);
  }

  private void runLoadAction(long address) {
    if (address == tailAddress) {
      Runnable action = tailLoadAction;
      tailLoadAction = () -> {};
      action.run();
    }
  }
}
