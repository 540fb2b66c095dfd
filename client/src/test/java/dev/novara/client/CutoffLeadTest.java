package dev.novara.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.book.OrderBook;
import dev.novara.client.LaneFixture.Answer;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.lane.DecisionReader;
import dev.novara.protocol.lane.LaneSettings;
import dev.novara.protocol.lane.SharedMemory;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The cutoff never decreases, however wrong the planner's estimate of a step's cost is. */
class CutoffLeadTest {
  private static final VenueSettings VENUE = new VenueSettings(1, 1, 1000);

  private final OrderBook book = new OrderBook(VENUE);
  private final List<Long> appliedIds = new ArrayList<>();
  private LaneFixture lanes;
  private LaneFixture.Sequencer sequencer;
  private LaneFixture.Client client;
  private long storeNanos;
  private long lastCutoffNanos;

  @AfterEach
  void closeBook() {
    book.close();
  }

  @ParameterizedTest
  @CsvSource({
    "5000, 300",
    "5000, 200000",
    "100000, 10000",
    "5000000, 6000",
    "20000000, 6000",
    "20000000, 10000",
    "20000000, 50000",
    "20000000, 500000",
    "1000000000, 6000",
    "1000000000, 500000",
    "1000000000, 20000000"
  })
  void burstAfterSlowStepsAppliesNoBusyRequest(int boundNanos, long stepNanos) {
    start(boundNanos);
    for (int round = 0; round < 400; round++) {
      runRound(6, stepNanos);
    }
    runRound(1000, 0);
    for (int round = 0; round < 20; round++) {
      runRound(3, 0);
    }

    assertAppliedRequestsAreNotBusy();
  }

  @ParameterizedTest
  @CsvSource({"5000", "500000", "20000000", "1000000000"})
  void randomCostsAndBurstsApplyNoBusyRequest(int boundNanos) {
    start(boundNanos);
    var random = new SplittableRandom(boundNanos);
    for (int phase = 0; phase < 60; phase++) {
      long stepNanos = random.nextBoolean() ? 0 : boundNanos >> random.nextInt(4, 12);
      int maxCount = 1 << random.nextInt(3, 11);
      for (int round = random.nextInt(100); round > 0; round--) {
        runRound(random.nextInt(maxCount), stepNanos);
      }
    }

    assertAppliedRequestsAreNotBusy();
  }

  /** A step takes 25 ns, or 100 times more or less while the planner learns its cost. */
  @ParameterizedTest
  @CsvSource({
    "5000, 2500, 25",
    "5000, 0, 25",
    "5000, 25, 2500",
    "20000, 2500, 25",
    "20000, 1, 100"
  })
  void admissionRecoversFromAnEstimateThatIsWrongBy100Times(
      int boundNanos, long learnedStepNanos, long stepNanos) {
    start(boundNanos);
    for (int round = 0; round < 1000; round++) {
      runRound(200, learnedStepNanos);
    }
    for (int round = 0; round < 1000; round++) {
      runRound(200, stepNanos);
    }
    int earlierCount = appliedIds.size();
    for (int round = 0; round < 100; round++) {
      runRound(200, stepNanos);
    }

    long minRoundSteps = boundNanos / 4 / stepNanos;
    assertThat(appliedIds.size() - earlierCount).isGreaterThanOrEqualTo(100 * (int) minRoundSteps);
    for (int round = 0; round < 20; round++) {
      runRound(3, 0);
    }
    assertAppliedRequestsAreNotBusy();
  }

  private void start(int boundNanos) {
    var memory =
        new SharedMemory() {
          @Override
          public void putLongRelease(long address, long value) {
            super.putLongRelease(address, value);
            if (storeNanos > 0) {
              lanes.clock.advance(storeNanos);
            }
          }
        };
    lanes = new LaneFixture(memory, new LaneSettings(VENUE, 1, boundNanos, 10_000_000));
    sequencer = lanes.new Sequencer(0, book, 1 << 18);
    client = lanes.new Client(0, -1);
    sequencer.engine.activate(1);
  }

  /** Each response costs the sequencer {@code stepNanos}. */
  private void runRound(int requestCount, long stepNanos) {
    lanes.clock.advance(200);
    sequencer.engine.doWork();
    client.poll();
    client.sendOrders(requestCount);
    client.poll();
    storeNanos = stepNanos;
    sequencer.engine.doWork();
    storeNanos = 0;
    assertCutoffAdvances();
    client.poll();
    lanes.guard.doWork();
    assertCutoffAdvances();
    appliedIds.addAll(sequencer.drainOrderIds());
  }

  private void assertCutoffAdvances() {
    long cutoffNanos = new DecisionReader(lanes.control).getCutoffNanos();
    assertThat(cutoffNanos).as("cutoff").isGreaterThanOrEqualTo(lastCutoffNanos);
    lastCutoffNanos = cutoffNanos;
  }

  private void assertAppliedRequestsAreNotBusy() {
    lanes.expireBound();
    lanes.expireBound();
    assertThat(appliedIds)
        .isNotEmpty()
        .isEqualTo(
            client.poll().stream()
                .filter(answer -> !answer.isBusy())
                .map(Answer::clientOrderId)
                .toList());
  }
}
