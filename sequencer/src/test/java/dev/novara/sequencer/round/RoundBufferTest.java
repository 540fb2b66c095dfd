package dev.novara.sequencer.round;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.book.OrderBook;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.lane.LaneSettings;
import dev.novara.protocol.lane.SharedMemory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RoundBufferTest {
  private static final int BOUND_NANOS = 5000;
  private static final VenueSettings VENUE = new VenueSettings(1, 1, 16);

  /** The firm's first request has no permit, so the first taker takes the other path. */
  private static final int[] TYPES = {
    OrderType.IOC,
    OrderType.LIMIT,
    OrderType.CANCEL,
    OrderType.MARKET,
    OrderType.FOK,
    OrderType.LIMIT
  };

  @ParameterizedTest
  @CsvSource({
    "4, 0, 4, 2",
    "1, 5, 1, 1",
    "6, 5, 1, 1",
    "8, 5, 3, 1",
    "9, 5, 4, 2",
    "20, 5, 5, 3",
    "21, 5, 6, 3"
  })
  void admitsRequestsUntilTheirCostsFillTheCapacity(
      int capacity, int takerCost, int expectedCount, int expectedTakerCount) {
    try (var lanes = new ScratchLanes(new LaneSettings(VENUE, 1, BOUND_NANOS, 10_000_000), 0);
        var book = new OrderBook(VENUE)) {
      var sweeper = new LaneSweeper(lanes.getControl(), lanes.getLaneAddresses(), 0);
      var gate = new FirmGate(book.getControls(), sweeper.getTables(), BOUND_NANOS);
      var buffer = new RoundBuffer(SharedMemory.DIRECT, book.getRecords(), gate);
      for (int index = 0; index < TYPES.length; index++) {
        lanes.enqueue(0, 1000, StepBatch.packHeader(0, TYPES[index], 0), index + 2, 0, 0);
      }
      sweeper.readTails();
      sweeper.findOpenLanes(0, RoundPlanner.FULL_FRACTION);
      buffer.loadRequests(sweeper.getLanesAddress(), sweeper.selectRequests(TYPES.length), 0);

      assertThat(buffer.admitRequests(capacity, takerCost, 1000, 1000)).isEqualTo(expectedCount);
      assertThat(buffer.getTakerCount()).isEqualTo(expectedTakerCount);
    }
  }
}
