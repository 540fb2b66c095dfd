package dev.novara.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.book.OrderBook;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.lane.LaneSettings;
import dev.novara.protocol.lane.SharedMemory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each slack that the client accepts is enforced, under the widest bound of 1 s. */
class SlackTest {
  private static final VenueSettings VENUE = new VenueSettings(1, 1, 10);

  @ParameterizedTest
  @CsvSource({
    "2000000, 1990000, true",
    "2000000, 2000001, false",
    "2097152, 2090000, true",
    "2097152, 2097153, false",
    "2200000, 2190000, true",
    "2200000, 2200001, false",
    "4194304, 4190000, true",
    "4194304, 4194305, false",
    "250000000, 249900000, true",
    "250000000, 250000001, false",
    "2147483647, 250000000, true"
  })
  void requestIsAppliedOnlyWithinItsSlack(int slackNanos, long delayNanos, boolean isApplied) {
    var lanes =
        new LaneFixture(SharedMemory.DIRECT, new LaneSettings(VENUE, 1, 1_000_000_000, 1_000_000));
    try (var book = new OrderBook(VENUE)) {
      var sequencer = lanes.new Sequencer(0, book, 4096);
      sequencer.engine.activate(1);
      lanes.clock.advance(1000);
      var client = lanes.new Client(0, -1);

      client.send(OrderType.IOC, 0, 100, 1, slackNanos);
      lanes.clock.advance(delayNanos);
      sequencer.engine.doWork();
      lanes.expireBound();

      assertThat(client.poll()).singleElement().matches(answer -> answer.isBusy() != isApplied);
    }
  }
}
