package dev.novara.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.book.OrderBook;
import dev.novara.client.LaneFixture.Answer;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.lane.LaneLayout;
import dev.novara.protocol.lane.LaneSettings;
import dev.novara.protocol.lane.SharedMemory;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Requests arrive while a round runs, which takes 700 ns and 40 ns for each step. */
final class FloodTest {
  private static final int LANE_COUNT = 8;
  private static final VenueSettings VENUE = new VenueSettings(LANE_COUNT, LANE_COUNT, 10);
  private static final int TICK_NANOS = 20;

  private final OrderBook book = new OrderBook(VENUE);
  private final LaneFixture lanes =
      new LaneFixture(
          new SlowMemory(), new LaneSettings(VENUE, 1, LaneFixture.BOUND_NANOS, 10_000_000));
  private final LaneFixture.Sequencer sequencer = lanes.new Sequencer(0, book, 1 << 14);
  private final List<LaneFixture.Client> clients =
      IntStream.range(0, LANE_COUNT).mapToObj(lane -> lanes.new Client(lane, -1)).toList();

  /** By lane, the ticks between two requests. */
  private int[] intervals = {};

  private boolean isSequencerRunning;
  private long tickCount;

  @BeforeEach
  void activateSequencer() {
    sequencer.engine.activate(1);
  }

  @AfterEach
  void closeBook() {
    book.close();
  }

  @Test
  void floodOfOneLaneCostsTheOthersNoRequest() {
    runLoad(1, 151, 157, 163, 167, 173, 179, 181);

    assertThat(clients.subList(1, LANE_COUNT))
        .allSatisfy(client -> assertThat(client.answers).isNotEmpty().noneMatch(Answer::isBusy));
    assertThat(clients.getFirst().countApplied()).isPositive();
  }

  @Test
  void overloadOfAllLanesGetsLongerRoundsThanAFlood() {
    long floodStepCount = runLoad(1, 151, 157, 163, 167, 173, 179, 181);

    assertThat(runLoad(8, 8, 8, 8, 8, 8, 8, 8)).isGreaterThan(floodStepCount * 11 / 10);
  }

  @Test
  void quietLaneLosesNoRequestInAnOverloadOfAllOthers() {
    long stepCount = runLoad(Integer.MAX_VALUE, 14, 14, 14, 14, 14, 14, 14);

    assertThat(runLoad(1511, 14, 14, 14, 14, 14, 14, 14)).isGreaterThan(stepCount * 95 / 100);
    assertThat(clients.getFirst().answers).hasSizeGreaterThan(90).noneMatch(Answer::isBusy);
  }

  @Test
  void eachStepOfAlternatingRoundsIsAnsweredOnce() {
    long stepCount = runLoad(1511, 14, 14, 14, 14, 14, 14, 14);
    long firstStep = book.getLastStep() - stepCount + 1;
    lanes.expireBound();

    assertThat(
            clients.stream()
                .flatMap(client -> client.poll().stream())
                .mapToLong(Answer::step)
                .filter(step -> step >= firstStep)
                .sorted()
                .toArray())
        .isEqualTo(LongStream.rangeClosed(firstStep, book.getLastStep()).toArray());
  }

  /** Returns the steps of the last 3 ms of a load, whose responses the clients then have. */
  private long runLoad(int... laneIntervals) {
    intervals = laneIntervals;
    runRounds(5_000_000);
    clients.forEach(client -> client.answers.clear());
    long firstStep = book.getLastStep();
    runRounds(3_000_000);
    return book.getLastStep() - firstStep;
  }

  private void runRounds(long durationNanos) {
    for (long endNanos = lanes.clock.nanoTime() + durationNanos;
        lanes.clock.nanoTime() < endNanos; ) {
      isSequencerRunning = true;
      sequencer.engine.doWork();
      isSequencerRunning = false;
      sequencer.drainOrderIds();
      clients.forEach(LaneFixture.Client::poll);
    }
  }

  private void advanceTime(int nanos) {
    isSequencerRunning = false;
    for (int count = 0; count < nanos / TICK_NANOS; count++) {
      lanes.clock.advance(TICK_NANOS);
      tickCount++;
      for (int lane = 0; lane < LANE_COUNT; lane++) {
        clients.get(lane).sendOrders(tickCount % intervals[lane] == 0 ? 1 : 0);
      }
      lanes.guard.doWork();
    }
    isSequencerRunning = true;
  }

  private final class SlowMemory extends SharedMemory {
    @Override
    public long getLong(long address) {
      long value = super.getLong(address);
      if (isSequencerRunning
          && address
              == lanes.laneAddresses[LANE_COUNT - 1] + LaneLayout.getTailOffset(LANE_COUNT - 1)) {
        advanceTime(700);
      }
      return value;
    }

    @Override
    public void putLongRelease(long address, long value) {
      super.putLongRelease(address, value);
      if (isSequencerRunning) {
        advanceTime(40);
      }
    }
  }
}
