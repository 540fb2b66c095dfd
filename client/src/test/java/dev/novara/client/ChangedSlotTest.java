package dev.novara.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.book.OrderBook;
import dev.novara.client.LaneFixture.Answer;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.lane.LaneLayout;
import dev.novara.protocol.lane.LaneSettings;
import dev.novara.protocol.lane.SharedMemory;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One stray store into a slot never gives a wrong response, and never changes what is applied. */
class ChangedSlotTest {
  private static final VenueSettings VENUE = new VenueSettings(1, 2, 10);
  private static final SharedMemory MEMORY = SharedMemory.DIRECT;
  private static final Answer FILL = new Answer(2, OrderType.LIMIT, ResultCode.FILLED, 2, 2, 5);

  /** Each single bit flip, and some plausible values. */
  private static final List<LongUnaryOperator> CHANGES =
      Stream.concat(
              IntStream.range(0, Long.SIZE)
                  .<LongUnaryOperator>mapToObj(bit -> word -> word ^ 1L << bit),
              LongStream.of(0, 1, 2, 5000, -1, Long.MIN_VALUE)
                  .<LongUnaryOperator>mapToObj(value -> _ -> value))
          .toList();

  @ParameterizedTest
  @CsvSource({"40, false", "48, false", "56, false", "40, true", "48, true", "56, true"})
  void changedResponseIsDeliveredUnchangedOrNotAtAll(int offset, boolean hasEpochEnded) {
    for (LongUnaryOperator change : CHANGES) {
      try (var venue = new Venue()) {
        long slot = venue.sendBuyOrder();
        venue.runRound();
        if (hasEpochEnded) {
          venue.sequencer.engine.deactivate();
        }
        MEMORY.putLong(slot + offset, change.applyAsLong(MEMORY.getLong(slot + offset)));
        venue.lanes.expireBound();

        try {
          assertThat(venue.client.poll().getLast()).isEqualTo(FILL);
        } catch (NovaraException exception) {
          assertThat(exception).hasMessageContaining("request file was damaged");
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "-1, false", "5000, false", "2, true", "-1, true"})
  void erasedResponseBesideAnyStepWordIsNotBusy(long stepWord, boolean isRestarted) {
    try (var venue = new Venue()) {
      long slot = venue.sendBuyOrder();
      venue.runRound();
      MEMORY.putLong(slot + LaneLayout.RESPONSE_OFFSET, 0);
      MEMORY.putLong(slot + LaneLayout.STEP_OFFSET, stepWord);
      venue.lanes.expireBound();
      LaneFixture.Client client = isRestarted ? venue.lanes.new Client(0, 1) : venue.client;

      assertThatThrownBy(client::poll).hasMessageContaining("request file was damaged");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 8, 16, 24, 32})
  void changedRequestIsNotApplied(int offset) {
    for (LongUnaryOperator change : CHANGES) {
      try (var venue = new Venue()) {
        long slot = venue.sendBuyOrder();
        long word = MEMORY.getLong(slot + offset);
        MEMORY.putLong(slot + offset, change.applyAsLong(word));
        venue.runRound();

        assertThat(venue.book.getLastStep()).isEqualTo(change.applyAsLong(word) == word ? 2 : 1);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "8, 0",
    "24, 0",
    "8, 5000",
    "16, 5000",
    "24, 5000",
    "24, 21474836485000",
    "24, -1",
    "32, 9223372036854775807",
    "48, 0"
  })
  void requestWhoseChecksumIsOverwrittenTooIsNotApplied(int startOffset, long value) {
    try (var venue = new Venue()) {
      long slot = venue.sendBuyOrder();
      for (int offset = startOffset; offset < LaneLayout.SLOT_BYTES; offset += Long.BYTES) {
        // The cutoff would reject an overwritten timestamp before the checksum is compared.
        if (offset != LaneLayout.TIMESTAMP_OFFSET || offset == startOffset) {
          MEMORY.putLong(slot + offset, value);
        }
      }
      venue.runRound();

      assertThat(venue.book.getLastStep()).isOne();
    }
  }

  @Test
  void requestWithANewTimestampKeepsAValidChecksum() {
    try (var venue = new Venue()) {
      venue.client.channel.stage(
          venue.lanes.clock.nanoTime(),
          StepBatch.packHeader(0, OrderType.LIMIT, OrderFlags.BUY),
          2,
          0,
          StepBatch.packPriceQuantity(100, 5),
          0);
      venue.lanes.clock.advance(300);
      venue.client.channel.publishNow(venue.lanes.clock);
      venue.runRound();

      assertThat(venue.client.poll().getLast()).isEqualTo(FILL);
    }
  }

  /** A sequencer of epoch 2, whose first step was a sell order. */
  private static final class Venue implements AutoCloseable {
    final OrderBook book = new OrderBook(VENUE);
    final LaneFixture lanes =
        new LaneFixture(MEMORY, new LaneSettings(VENUE, 1, LaneFixture.BOUND_NANOS, 10_000_000));
    final LaneFixture.Sequencer sequencer = lanes.new Sequencer(0, book, 4096);
    final LaneFixture.Client client;

    Venue() {
      sequencer.engine.activate(2);
      lanes.clock.advance(200);
      client = lanes.new Client(0, -1);
      client.send(OrderType.LIMIT, OrderFlags.SELL, 100, 5, 0);
      runRound();
      assertThat(client.countApplied()).isOne();
    }

    /** Returns the order's slot. */
    long sendBuyOrder() {
      client.send(OrderType.LIMIT, OrderFlags.BUY, 100, 5, 0);
      return client.channel.getSlotAddress(1);
    }

    void runRound() {
      sequencer.engine.doWork();
      lanes.clock.advance(200);
    }

    @Override
    public void close() {
      book.close();
    }
  }
}
