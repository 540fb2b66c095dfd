package dev.novara.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.novara.book.OrderBook;
import dev.novara.book.RestingOrder;
import dev.novara.book.StepListener;
import dev.novara.protocol.EventBatch;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.StepBatch;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sends one lane's flow to a real book, with two batches in flight. */
class OrderFlowTest implements StepListener {
  private static final int DEPTH = 20_000;
  private static final int BATCH_SIZE = 40;
  private static final int FIRM_COUNT = 6;

  private final Workload workload =
      Workloads.createWorkload(1, FIRM_COUNT, DEPTH, Workloads.createPhase(1, 1));
  private final OrderBook book = new OrderBook(workload.createVenueSettings());
  private final SplittableRandom random = new SplittableRandom(1);
  private final StepBatch step = new StepBatch(1);
  private final long[] appliedCountByType = new long[OrderType.MASS_CANCEL];
  private OrderFlow flow = new OrderFlow(workload, 0);
  private long answeredSequence;
  private long rejectedCount;
  private long tradeCount;

  @AfterEach
  void closeBook() {
    book.close();
  }

  @Test
  void preloadFillsTheBookAtTheMeanDistanceAndFirmShares() {
    preloadBook();

    assertThat(book.getRestingOrderCount()).isEqualTo(DEPTH);
    assertThat((double) book.getOpenOrders(0).size() / DEPTH)
        .isCloseTo(workload.computeFirmShares()[0], withinPercentage(3));
    assertThat(
            book.getOpenOrders(0).stream()
                .mapToInt(order -> Math.abs(order.price() - 100_000))
                .average()
                .orElseThrow())
        .isCloseTo(20, withinPercentage(5));
  }

  @Test
  void withoutSheddingTheAppliedMixIsTheWorkloads() {
    preloadBook();
    offerRequests(1, 1);

    double total = (double) Arrays.stream(appliedCountByType).sum();
    assertThat((double) appliedCountByType[OrderType.LIMIT] / total).isCloseTo(0.48, within(0.01));
    assertThat((double) appliedCountByType[OrderType.CANCEL] / total).isCloseTo(0.42, within(0.01));
    assertThat((double) appliedCountByType[OrderType.REPLACE] / total)
        .isCloseTo(0.07, within(0.005));
    long aggressiveCount = appliedCountByType[OrderType.IOC] + appliedCountByType[OrderType.MARKET];
    assertThat((double) aggressiveCount / total).isCloseTo(0.03, within(0.003));
    // Each aggressive order removes two makers on average, and fills part of one more.
    assertThat((double) tradeCount / (double) aggressiveCount).isCloseTo(3, withinPercentage(10));
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "0.2, 0.2", "0.1, 1", "1, 0.3"})
  void depthHoldsAndFewRequestsAreRejectedUnderShedding(
      double orderAdmission, double cancelAdmission) {
    preloadBook();
    offerRequests(orderAdmission, cancelAdmission);

    assertThat(book.getRestingOrderCount())
        .isCloseTo(DEPTH, withinPercentage(12))
        .isEqualTo(DEPTH - flow.getDepthDeficit());
    assertThat((double) rejectedCount / (double) Arrays.stream(appliedCountByType).sum())
        .isLessThan(0.02);
  }

  @Test
  void aNewFlowContinuesFromTheBooksOrdersAndIds() {
    preloadBook();
    offerRequests(1, 1);
    flow = new OrderFlow(workload, 0);
    for (int firm = 0; firm < FIRM_COUNT; firm++) {
      flow.continueIds(firm, book.getLastOrderId(firm));
      for (RestingOrder order : book.getOpenOrders(firm)) {
        flow.addLiveOrder(
            firm, order.clientOrderId(), order.side(), order.quantity(), answeredSequence - 1);
      }
    }
    offerRequests(1, 1);

    assertThat(book.getRestingOrderCount()).isCloseTo(DEPTH, withinPercentage(5));
    assertThat((double) rejectedCount / (double) Arrays.stream(appliedCountByType).sum())
        .isLessThan(0.02);
  }

  @Test
  void depthHoldsUnderAFastDrift() {
    var driftingBook = new Workload.Book(100_000, DEPTH, 20, 20_000, 500);
    flow =
        new OrderFlow(
            new Workload(
                "drift",
                1,
                1,
                FIRM_COUNT,
                1.1,
                1,
                driftingBook,
                workload.mix(),
                workload.faultyLanes(),
                workload.phases()),
            0);
    preloadBook();
    offerRequests(1, 1);

    assertThat(book.getRestingOrderCount()).isCloseTo(DEPTH, withinPercentage(15));
  }

  @Test
  void aSweepConsumesAboutItsMakerCount() {
    preloadBook();
    var batch = new StepBatch(1);
    flow.generateSweep(batch, 6000);
    answerBatch(batch, 1, 1);

    assertThat(tradeCount).isCloseTo(6000, withinPercentage(5));
  }

  @Test
  void sparseIdsAscendWithTheMeanGap() {
    var sparse =
        new Workload(
            "sparse",
            1,
            1,
            1,
            0,
            1000,
            workload.book(),
            workload.mix(),
            workload.faultyLanes(),
            workload.phases());
    flow = new OrderFlow(sparse, 0);
    var batch = new StepBatch(1);
    long[] ids =
        IntStream.range(0, 10_000)
            .mapToLong(
                _ -> {
                  flow.generatePreload(batch, 1);
                  return batch.getClientOrderId(0);
                })
            .toArray();

    assertThat(ids).isSorted().doesNotHaveDuplicates();
    assertThat(ids[ids.length - 1]).isCloseTo(10_000_000, withinPercentage(3));
  }

  @Override
  public void onStep(int index, int resultCode, long resultDetail) {
    appliedCountByType[step.getType(0)]++;
    rejectedCount += ResultCode.isRejection(resultCode) ? 1 : 0;
    int restingQuantity =
        resultCode == ResultCode.RESTING ? step.getQuantity(0) - (int) resultDetail : 0;
    flow.onApplied(
        answeredSequence,
        step.getWords()[0],
        step.getClientOrderId(0),
        step.getTargetOrderId(0),
        restingQuantity);
    onResume(index);
  }

  @Override
  public void onResume(int index) {
    EventBatch events = book.getEvents();
    for (int event = 0; event < events.getCount(); event++) {
      if (events.getKind(event) == EventBatch.TRADE) {
        tradeCount++;
        flow.reduceOrder(
            events.getMakerFirm(event), events.getMakerOrderId(event), events.getQuantity(event));
      }
    }
  }

  private void preloadBook() {
    var batch = new StepBatch(BATCH_SIZE);
    while (flow.getDepthDeficit() > 0) {
      flow.generatePreload(batch, Math.min(BATCH_SIZE, flow.getDepthDeficit()));
      answerBatch(batch, 1, 1);
    }
    Arrays.fill(appliedCountByType, 0);
  }

  private void offerRequests(double orderAdmission, double cancelAdmission) {
    var inFlight = new ArrayDeque<StepBatch>();
    for (int round = 0; round < 10_000; round++) {
      flow.setElapsedNanos(round * 100_000L);
      var batch = new StepBatch(BATCH_SIZE);
      flow.generateRequests(
          batch,
          BATCH_SIZE,
          answeredSequence,
          answeredSequence + (long) inFlight.size() * BATCH_SIZE);
      inFlight.add(batch);
      if (inFlight.size() == 2) {
        answerBatch(inFlight.remove(), orderAdmission, cancelAdmission);
      }
    }
    answerBatch(inFlight.remove(), orderAdmission, cancelAdmission);
  }

  private void answerBatch(StepBatch batch, double orderAdmission, double cancelAdmission) {
    for (int index = 0; index < batch.getCount(); index++, answeredSequence++) {
      if (random.nextDouble()
          < (batch.getType(index) == OrderType.CANCEL ? cancelAdmission : orderAdmission)) {
        System.arraycopy(
            batch.getWords(),
            index * StepBatch.WORDS_PER_STEP,
            step.getWords(),
            0,
            StepBatch.WORDS_PER_STEP);
        step.setCount(1);
        book.applyAll(step, this);
      }
    }
  }
}
