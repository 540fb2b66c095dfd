package dev.novara.book;

import static dev.novara.protocol.OrderFlags.BUY;
import static dev.novara.protocol.OrderFlags.SELL;
import static dev.novara.protocol.runtime.AllocationAssertions.assertSteadyStateAllocatesNothing;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.novara.protocol.Limits;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueSettings;
import java.io.OutputStream;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class OrderBookTest {
  private static final int CAPACITY = 100;
  private static final int MAX = Integer.MAX_VALUE;

  private final BookDriver driver = new BookDriver(CAPACITY);
  private final OrderBook book = driver.book;

  @AfterEach
  void closeBook() {
    driver.close();
  }

  @Test
  void crossingDuplicateDoesNotTrade() {
    driver.applyLimit(0, SELL, 10, 5);
    driver.applyStep(Step.createLimit(1, Long.MAX_VALUE, BUY, 9, 5));
    assertThat(driver.applyStep(Step.createLimit(1, 7, BUY, 10, 5)))
        .isEqualTo(new StepResult(ResultCode.DUPLICATE_ID, Long.MAX_VALUE, 0, List.of()));
    assertThat(book.getDepth(SELL, 9)).containsExactly(new PriceLevel(10, 5));
  }

  @Test
  void firmsWithTheSameIdCancelOnlyTheirOwnOrder() {
    driver.applyLimit(0, SELL, 10, 5);
    driver.applyLimit(1, SELL, 11, 6);
    assertThat(driver.applyCancel(2, 1).code()).isEqualTo(ResultCode.UNKNOWN_ORDER);
    assertThat(driver.applyCancel(1, 1).removedPrice()).isEqualTo(11);
    assertThat(book.getOpenOrders(0)).containsExactly(new RestingOrder(0, 1, SELL, 10, 5));
  }

  /** There are more firms than buckets, so other firms' lookups meet the order in its chain. */
  @Test
  void noOtherFirmCanCancelAnOrder() {
    try (var crowdedBook = new OrderBook(new VenueSettings(1, Limits.MAX_FIRMS, 10), 1)) {
      for (int firm = 0; firm < Limits.MAX_FIRMS; firm++) {
        if (firm < 10) {
          Step.createLimit(firm, 1, SELL, 10, 1).applyTo(crowdedBook);
        } else {
          assertThat(Step.createCancel(firm, 2, 1).applyTo(crowdedBook))
              .isEqualTo(ResultCode.UNKNOWN_ORDER);
        }
        crowdedBook.commit();
      }
    }
  }

  @Test
  void filledOrdersAreUnknownAndFreeTheirRecords() {
    for (int index = 0; index < 100 * CAPACITY; index++) {
      assertThat(driver.applyLimit(0, SELL, 10, 5).code()).isEqualTo(ResultCode.RESTING);
      assertThat(driver.applyLimit(1, BUY, 10, 5).code()).isEqualTo(ResultCode.FILLED);
    }
    assertThat(book.getRestingOrderCount()).isZero();
    assertThat(driver.applyCancel(0, book.getLastOrderId(0)).code())
        .isEqualTo(ResultCode.UNKNOWN_ORDER);
  }

  @Test
  void fullBookRejectsOnlyOrdersThatWouldAddToIt() {
    addAsks(CAPACITY);
    assertThat(driver.applyLimit(1, BUY, 9, 1).code()).isEqualTo(ResultCode.BOOK_FULL);
    assertThat(driver.applyOrder(1, OrderType.IOC, BUY, 9, 1).code())
        .isEqualTo(ResultCode.ACCEPTED);
    assertThat(driver.applyStep(new Step(0, OrderType.REPLACE, 0, 500, 7, 1, 1)).code())
        .isEqualTo(ResultCode.RESTING);
    assertThat(driver.applyLimit(1, BUY, 7, 3).code()).isEqualTo(ResultCode.RESTING);
    assertThat(book.getRestingOrderCount()).isEqualTo(CAPACITY);
  }

  @Test
  void extremePricesAndQuantitiesDoNotOverflow() {
    for (int index = 0; index < 3; index++) {
      driver.applyLimit(0, SELL, MAX, MAX);
      driver.applyLimit(0, BUY, 1, MAX);
    }
    assertThat(book.getDepth(SELL, 9)).containsExactly(new PriceLevel(MAX, 3L * MAX));
    assertThat(driver.applyOrder(1, OrderType.FOK, BUY, MAX, MAX).code())
        .isEqualTo(ResultCode.FILLED);
    assertThat(driver.applyOrder(1, OrderType.MARKET, SELL, -1, MAX).detail()).isEqualTo(MAX);
    assertThat(book.getDepth(BUY, 9)).containsExactly(new PriceLevel(1, 2L * MAX));
  }

  @Test
  void openOrdersArePagedFromRestingAndRemovedIds() {
    addAsks(6);
    driver.applyCancel(0, 3);
    assertThat(book.getOpenOrders(0, 1, 2))
        .map(RestingOrder::clientOrderId)
        .containsExactly(2L, 4L);
    assertThat(book.getOpenOrders(0, 3, 9))
        .map(RestingOrder::clientOrderId)
        .containsExactly(4L, 5L, 6L);
  }

  @Test
  void longOrderExcludesOtherStepsAndSurvivesARollbackOnceCommitted() {
    addAsks(CAPACITY);
    Step sweep = driver.createStep(1, OrderType.MARKET, BUY, 0, CAPACITY);
    assertThat(sweep.applyTo(book)).isEqualTo(ResultCode.PENDING);
    assertThatIllegalStateException().isThrownBy(book::resume).withMessageContaining("commit");
    book.commit();
    assertThatIllegalStateException()
        .isThrownBy(() -> sweep.applyTo(book))
        .withMessageContaining("pending");
    assertThatIllegalStateException()
        .isThrownBy(() -> book.writeSnapshot(OutputStream.nullOutputStream()));
    do {
      book.rollback();
    } while (!book.resume());
    assertThat(book.getRestingOrderCount()).isZero();
    assertThat(book.getEvents().getCount()).isEqualTo(CAPACITY + 1);
  }

  @Test
  void overlongRoundIsRefused() {
    assertThatIllegalStateException()
        .isThrownBy(() -> book.applyBatch(OrderBook.MAX_STEPS_PER_ROUND + 1, MAX))
        .withMessageContaining("round");
  }

  @Test
  void spentWorkBudgetEndsTheBatchBeforeTheNextTaker() {
    addAsks(50);
    var steps = new StepBatch(6);
    for (int id = 1; id <= 6; id += 2) {
      steps.add(1, OrderType.MARKET, BUY, id, 0, 10, 0);
      steps.add(1, OrderType.LIMIT, BUY, id + 1, 1, 1, 0);
    }
    book.getRecords().copyFromWords(steps.getWords(), 0, 6);
    assertThat(book.applyBatch(6, 0)).isEqualTo(2);
    book.rollback();
    assertThat(book.applyBatch(6, 12)).isEqualTo(4);
    assertThat(book.getLastOrderId(1)).isEqualTo(4);
    assertThat(book.getRestingOrderCount()).isEqualTo(50 - 20 + 2);
  }

  /** The work budget counts the steps that leave the fast passes. */
  @Test
  void rejectedRequestsLeaveOtherFirmsStepsPassive() {
    driver.applyLimit(0, SELL, 10, 1);
    var steps = new StepBatch(40);
    steps.add(1, OrderType.POST_ONLY, BUY, 1, MAX, 1, 0);
    steps.add(1, OrderType.LIMIT, BUY, 1, MAX, 1, 0);
    steps.add(1, OrderType.LIMIT, BUY, 2, MAX, -1, 0);
    steps.add(0, OrderType.MALFORMED, 0, 9, 0, ResultCode.RATE_LIMIT, 0);
    for (int id = 1; steps.getCount() < 40; id += 2) {
      steps.add(2, OrderType.LIMIT, SELL, id, 10 + id, 1, 0);
      steps.add(2, OrderType.CANCEL, 0, id + 1, 0, 0, id);
    }
    book.getRecords().copyFromWords(steps.getWords(), 0, 40);
    assertThat(book.applyBatch(40, 3)).isEqualTo(40);
  }

  @Test
  void firmBeyondTheLimitIsRejectedAndChangesNoOtherFirm() {
    for (int firm : new int[] {Limits.MAX_FIRMS, 0xFFFF}) {
      assertThat(Step.createLimit(firm, 1, BUY, 100, 1).applyTo(book))
          .isEqualTo(ResultCode.INVALID_FIRM);
    }
    assertThat(book.getLastOrderId(0)).isZero();
    assertThat(book.getRestingOrderCount()).isZero();
  }

  @Test
  void batchOfAnyWordsRollsBack() {
    try (var generator = new FlowGenerator(FlowShape.parse("resting=1e4,mid=1e9,spread=1e7"))) {
      generator.generatePreload();
      OrderBook wideBook = generator.getBook();
      long hash = wideBook.computeStateHash();
      long[] words = new SplittableRandom(1).longs(400_000).toArray();
      for (int step = 0; step < 90_000; step += 1000) {
        wideBook.getRecords().copyFromWords(words, step, 1000);
        wideBook.applyBatch(1000, MAX);
        wideBook.rollback();
      }
      assertThat(wideBook.computeStateHash()).isEqualTo(hash);
    }
  }

  @Test
  void servingAllocatesNothing() {
    for (int seed = 0; seed < 5; seed++) {
      var reference = new ReferenceBook(400);
      var generator = new RandomSteps(new SplittableRandom(seed), reference);
      var steps = new StepBatch(4000);
      while (steps.getCount() < steps.getCapacity()) {
        Step step = generator.createStep();
        reference.apply(step);
        step.addTo(steps);
      }
      try (var servingBook =
          new OrderBook(
              new VenueSettings(ReferenceControls.LANE_COUNT, RandomSteps.FIRM_COUNT, 400))) {
        assertSteadyStateAllocatesNothing(
            servingBook::reset, () -> applyWithRollbacks(servingBook, steps));
        assertThat(servingBook.getRestingOrderCount()).isEqualTo(reference.getOrders().size());
      }
    }
  }

  private static void applyWithRollbacks(OrderBook book, StepBatch steps) {
    long[] words = steps.getWords();
    for (int index = 0; index < steps.getCount(); index += FlowGenerator.ROUND_STEPS) {
      int offset = index * StepBatch.WORDS_PER_STEP;
      book.apply(
          words[offset],
          words[offset + StepBatch.CLIENT_ORDER_ID_WORD],
          words[offset + StepBatch.TARGET_ORDER_ID_WORD],
          words[offset + StepBatch.PRICE_QUANTITY_WORD]);
      book.rollback();
      BookBenchmark.applyRound(book, words, index, index + FlowGenerator.ROUND_STEPS);
    }
  }

  private void addAsks(int count) {
    for (int index = 0; index < count; index++) {
      driver.applyLimit(0, SELL, 10 + index, 1);
    }
  }
}
