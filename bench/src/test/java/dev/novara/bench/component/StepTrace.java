package dev.novara.bench.component;

import dev.novara.bench.workload.OrderFlow;
import dev.novara.bench.workload.Workload;
import dev.novara.book.OrderBook;
import dev.novara.protocol.EventBatch;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueSettings;
import java.util.List;
import java.util.SplittableRandom;

/** The applied steps of the open workload, in the order of rounds that sweep the lanes. */
public final class StepTrace {
  public static final int LANE_COUNT = 49;
  private static final int ROUND_REQUESTS = 40;
  private static final int ROUND_NANOS = 2000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final OrderFlow[] flows = new OrderFlow[LANE_COUNT];
  private final long[] sequences = new long[LANE_COUNT];
  private final StepBatch requests = new StepBatch(64);
  private final OrderBook book;
  private final StepBatch steps;

  private StepTrace(OrderBook book, int stepCount) {
    this.book = book;
    steps = new StepBatch(stepCount);
  }

  /**
   * {@code idGap} is the mean distance between a firm's ids, and {@code busyShare} the share of
   * lane batches shed.
   */
  public static StepBatch generateSteps(int stepCount, long idGap, double busyShare) {
    var phase =
        new Workload.Phase(
            1, 1, Workload.Arrivals.POISSON, Workload.Burst.NONE, Workload.Sweep.NONE);
    var workload =
        new Workload(
            "open",
            1,
            LANE_COUNT,
            300,
            1.1,
            idGap,
            new Workload.Book(100_000, 100_000, 20, 10, 500),
            new Workload.Mix(0.48, 0.42, 0.07, 0.027, 0.003, 0, 2, 0.9),
            Workload.FaultyLanes.NONE,
            List.of(phase));
    try (var book = new OrderBook(new VenueSettings(LANE_COUNT, 300, 200_000))) {
      var trace = new StepTrace(book, stepCount);
      trace.loadBook(workload);
      trace.runRounds(workload.computeLaneShares(), busyShare);
      return trace.steps;
    }
  }

  private void loadBook(Workload workload) {
    for (int lane = 0; lane < LANE_COUNT; lane++) {
      flows[lane] = new OrderFlow(workload, lane);
      while (flows[lane].getDepthDeficit() > 0) {
        flows[lane].generatePreload(requests, 1);
        applyRequest(lane, 0);
        sequences[lane]++;
      }
    }
  }

  private void runRounds(double[] laneShares, double busyShare) {
    for (long nanos = ROUND_NANOS;
        steps.getCount() < steps.getCapacity();
        nanos += ROUND_NANOS + random.nextInt(1000)) {
      for (int lane = 0; lane < LANE_COUNT; lane++) {
        int count = 0;
        for (double time = random.nextExponential();
            time < laneShares[lane] * ROUND_REQUESTS && count < ROUND_REQUESTS;
            time += random.nextExponential()) {
          count++;
        }
        flows[lane].generateRequests(requests, count, sequences[lane], sequences[lane]);
        int appliedCount =
            random.nextDouble() < busyShare
                ? 0
                : Math.min(count, steps.getCapacity() - steps.getCount());
        for (int index = 0; index < appliedCount; index++) {
          applyRequest(lane, index);
          requests.getWords()[index * StepBatch.WORDS_PER_STEP] |= StepBatch.packTimestamp(nanos);
        }
        System.arraycopy(
            requests.getWords(),
            0,
            steps.getWords(),
            steps.getCount() * StepBatch.WORDS_PER_STEP,
            appliedCount * StepBatch.WORDS_PER_STEP);
        steps.setCount(steps.getCount() + appliedCount);
        sequences[lane] += count;
      }
    }
  }

  private void applyRequest(int lane, int index) {
    long[] words = requests.getWords();
    int offset = index * StepBatch.WORDS_PER_STEP;
    int result =
        book.apply(
            words[offset],
            words[offset + StepBatch.CLIENT_ORDER_ID_WORD],
            words[offset + StepBatch.TARGET_ORDER_ID_WORD],
            words[offset + StepBatch.PRICE_QUANTITY_WORD]);
    int restingQuantity =
        result == ResultCode.RESTING ? requests.getQuantity(index) - book.getTradedQuantity() : 0;
    flows[lane].onApplied(
        sequences[lane] + index,
        words[offset],
        words[offset + StepBatch.CLIENT_ORDER_ID_WORD],
        words[offset + StepBatch.TARGET_ORDER_ID_WORD],
        restingQuantity);
    book.commit();
    reduceMakers();
    while (book.isPending()) {
      book.resume();
      reduceMakers();
    }
  }

  private void reduceMakers() {
    EventBatch events = book.getEvents();
    for (int index = 0; index < events.getCount(); index++) {
      if (events.getKind(index) == EventBatch.TRADE) {
        int firm = events.getMakerFirm(index);
        flows[firm % LANE_COUNT].reduceOrder(
            firm, events.getMakerOrderId(index), events.getQuantity(index));
      }
    }
    events.setCount(0);
  }
}
