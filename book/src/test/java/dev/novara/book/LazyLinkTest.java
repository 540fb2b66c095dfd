package dev.novara.book;

import static dev.novara.protocol.OrderFlags.BUY;
import static dev.novara.protocol.OrderFlags.SELL;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.EventBatch;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.StepBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The default policy, on a book whose newest asks are far and wait in the backlog. */
final class LazyLinkTest {
  private static final int NEAR_ORDER_COUNT = 4000;
  private static final int FAR_ORDER_COUNT = 2000;
  private static final int NEAR_PRICE = 100;
  private static final int FAR_PRICE = 200;
  private static final int FAR_FIRM = 1;
  private static final int TAKER_FIRM = 2;

  private final BookDriver driver = new BookDriver(50_000);
  private final OrderBook book = driver.book;

  @BeforeEach
  void createBacklog() {
    addAsks(0, NEAR_PRICE, NEAR_ORDER_COUNT);
    addAsks(FAR_FIRM, FAR_PRICE, FAR_ORDER_COUNT);
    assertThat(getBacklogCount()).isGreaterThanOrEqualTo(FAR_ORDER_COUNT);
    assertThat(
            Orders.isQueued(
                book.getRecords().getRecord(0) - Layout.STEP_RECORDS, book.findOrder(FAR_FIRM, 1)))
        .isFalse();
  }

  @AfterEach
  void closeBook() {
    driver.close();
  }

  @Test
  void takerWithinTheHorizonDoesNotNeedTheBacklog() {
    assertThat(driver.applyOrder(TAKER_FIRM, OrderType.MARKET, BUY, 0, 5).code())
        .isEqualTo(ResultCode.FILLED);
    assertThat(driver.applyOrder(TAKER_FIRM, OrderType.FOK, BUY, NEAR_PRICE, 5).code())
        .isEqualTo(ResultCode.FILLED);
    assertThat(book.getBestPrice(SELL)).isEqualTo(NEAR_PRICE);
    assertThat(book.getLinker().getDemandCount()).isZero();
  }

  @Test
  void sweepPastTheHorizonFillsTheFarOrdersByTime() {
    var steps = new StepBatch(1);
    steps.add(TAKER_FIRM, OrderType.MARKET, BUY, 1, 0, Integer.MAX_VALUE, 0);
    List<Long> makerIds = new ArrayList<>();
    book.applyInBatches(
        steps,
        new BatchListener() {
          @Override
          public void onBatch(int firstIndex, int stepCount) {}

          @Override
          public void onResume(int index) {
            EventBatch events = book.getEvents();
            for (int event = 0; event < events.getCount(); event++) {
              if (events.getKind(event) == EventBatch.TRADE
                  && events.getMakerFirm(event) == FAR_FIRM) {
                makerIds.add(events.getMakerOrderId(event));
              }
            }
          }
        });
    assertThat(makerIds).isEqualTo(LongStream.rangeClosed(1, FAR_ORDER_COUNT).boxed().toList());
  }

  @Test
  void rollbackRestoresAFarOrderThatWasCanceledBeforeTheBacklogWasLinked() {
    var steps = new StepBatch(2);
    steps.add(FAR_FIRM, OrderType.CANCEL, 0, FAR_ORDER_COUNT + 1, 0, 0, 7);
    steps.add(TAKER_FIRM, OrderType.FOK, BUY, 1, FAR_PRICE, Integer.MAX_VALUE, 0);
    book.getRecords().copyFromWords(steps.getWords(), 0, 2);
    assertThat(book.applyBatch(2, Integer.MAX_VALUE)).isEqualTo(2);
    assertThat(book.getDepth(SELL, 2).getLast().quantity()).isEqualTo(FAR_ORDER_COUNT - 1);
    book.rollback();
    assertThat(book.getDepth(SELL, 2).getLast().quantity()).isEqualTo(FAR_ORDER_COUNT);
    assertThat(book.getOpenOrders(FAR_FIRM).stream().map(RestingOrder::clientOrderId))
        .isEqualTo(LongStream.rangeClosed(1, FAR_ORDER_COUNT).boxed().toList());
  }

  @Test
  void backlogStaysEmptyAfterAStepHasNeededIt() {
    driver.applyOrder(TAKER_FIRM, OrderType.FOK, BUY, FAR_PRICE, Integer.MAX_VALUE);
    addAsks(FAR_FIRM, FAR_PRICE, FAR_ORDER_COUNT);
    assertThat(getBacklogCount()).isZero();
  }

  @Test
  void onlyFrequentMassCancelsEmptyTheBacklog() {
    driver.applyOrder(TAKER_FIRM, OrderType.MASS_CANCEL, 0, 0, 0);
    addAsks(FAR_FIRM, FAR_PRICE, FAR_ORDER_COUNT);
    assertThat(getBacklogCount()).isGreaterThan(FAR_ORDER_COUNT);
    driver.applyOrder(TAKER_FIRM, OrderType.MASS_CANCEL, 0, 0, 0);
    addAsks(FAR_FIRM, FAR_PRICE, 2 * FAR_ORDER_COUNT);
    assertThat(getBacklogCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, Matcher.WORK_BUDGET, Matcher.WORK_BUDGET + 1})
  void roundAnswersAMassCancelBeforeItScansTheBacklog(int orderCount) {
    addAsks(TAKER_FIRM, FAR_PRICE, orderCount);
    long backlogCount = getBacklogCount();
    var steps = new StepBatch(2);
    steps.add(TAKER_FIRM, OrderType.MASS_CANCEL, 0, orderCount + 1, 0, 0, 0);
    steps.add(TAKER_FIRM, OrderType.LIMIT, SELL, orderCount + 2, FAR_PRICE, 1, 0);
    assertThat(applyRound(steps)).isEqualTo(1);
    boolean isLong = orderCount > Matcher.WORK_BUDGET;
    assertThat(StepRecords.getResultCode(book.getRecords().getRecord(0)))
        .isEqualTo(isLong ? ResultCode.PENDING : ResultCode.ACCEPTED);
    assertThat(getBacklogCount()).isEqualTo(backlogCount);

    book.commit();
    while (!book.resume()) {}
    EventBatch events = book.getEvents();
    assertThat(events.getCount()).isEqualTo(orderCount + (isLong ? 1 : 0));
    for (int index = 0; index < orderCount; index++) {
      assertThat(events.getKind(index)).isEqualTo(EventBatch.CANCEL);
      assertThat(events.getMakerOrderId(index)).isEqualTo(index + 1);
    }
    assertThat(getBacklogCount()).isGreaterThan(FAR_ORDER_COUNT);
  }

  @Test
  void roundEndsBeforeAFarFokUntilItsCommitsHaveLinkedTheBacklog() {
    var steps = new StepBatch(2);
    steps.add(FAR_FIRM, OrderType.CANCEL, 0, FAR_ORDER_COUNT + 1, 0, 0, 1);
    steps.add(TAKER_FIRM, OrderType.FOK, BUY, 1, FAR_PRICE, Integer.MAX_VALUE, 0);
    assertThat(applyRound(steps)).isEqualTo(1);
    book.commit();

    steps.setCount(0);
    steps.add(TAKER_FIRM, OrderType.FOK, BUY, 1, FAR_PRICE, Integer.MAX_VALUE, 0);
    for (long count = getBacklogCount(); applyRound(steps) == 0; count = getBacklogCount()) {
      assertThat(count - getBacklogCount()).isBetween(1L, 200L);
    }
    assertThat(StepRecords.getResultCode(book.getRecords().getRecord(0)))
        .isEqualTo(ResultCode.ACCEPTED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"drift=1e-4", "drift=0.06,spread=15000,mid=5e6,resting=15e4,recent=0.7"})
  void horizonsMoveAheadOfADriftingPriceAndLeaveTheBacklog(String shape) {
    try (var generator = new FlowGenerator(FlowShape.parse(shape));
        var driftingBook = new OrderBook(generator.getBook().getSettings())) {
      driftingBook.applyAll(generator.generatePreload());
      StepBatch steps = generator.generateRounds(10_000);
      for (int index = 0; index < steps.getCount(); index += FlowGenerator.ROUND_STEPS) {
        BookBenchmark.applyRound(
            driftingBook, steps.getWords(), index, index + FlowGenerator.ROUND_STEPS);
      }
      assertThat(driftingBook.getLinker().getDemandCount()).isZero();
      assertThat(driftingBook.getLinker().getBacklogBytes())
          .isGreaterThan(Layout.NURSERY_BYTES / 2);
      assertThat(driftingBook.computeStateHash()).isEqualTo(generator.getBook().computeStateHash());
    }
  }

  @Test
  void thinBestLevelDoesNotMoveTheHorizonPastTheLongQueueBehindIt() {
    addAsks(0, NEAR_PRICE + 5, FAR_ORDER_COUNT);
    addAsks(0, NEAR_PRICE - 1, 1);
    // A review and an extension take many commits.
    for (int count = 0; count < 1000; count++) {
      addAsks(FAR_FIRM, FAR_PRICE, 16);
      assertThat(PriceTrie.toPrice((int) book.getLinker().getHorizon(SELL))).isEqualTo(NEAR_PRICE);
    }
  }

  @Test
  void idleCommitsEmptyTheBacklog() {
    for (int count = 0; count < NEAR_ORDER_COUNT + FAR_ORDER_COUNT; count += 16) {
      book.commit();
    }
    assertThat(getBacklogCount()).isZero();
    assertThat(book.getNewestOrderId(FAR_FIRM)).isEqualTo(FAR_ORDER_COUNT);
  }

  /** A horizon that moved ahead of the order would leave it classified as far, and unqueued. */
  @Test
  void longOrderThatRestsBeyondTheHorizonBecomesTheBestOrder() {
    var parameters = new LinkPolicy.Parameters(0, 0, 1, 64, 128, 128);
    try (var lazyBook = new OrderBook(book.getSettings(), 1, parameters)) {
      var steps = new StepBatch(NEAR_ORDER_COUNT);
      for (int index = 0; index < NEAR_ORDER_COUNT; index++) {
        steps.add(0, OrderType.LIMIT, SELL, index + 1, NEAR_PRICE + index / 100, 1, 0);
      }
      lazyBook.applyAll(steps);
      assertThat(lazyBook.getDepth(SELL, 1)).hasSize(1);
      steps.setCount(0);
      steps.add(TAKER_FIRM, OrderType.LIMIT, BUY, 1, FAR_PRICE, NEAR_ORDER_COUNT + 1, 0);
      lazyBook.applyAll(steps);
      assertThat(lazyBook.getBestPrice(BUY)).isEqualTo(FAR_PRICE);
    }
  }

  private int applyRound(StepBatch steps) {
    book.getRecords().copyFromWords(steps.getWords(), 0, steps.getCount());
    return book.applyRound(steps.getCount(), Integer.MAX_VALUE);
  }

  private long getBacklogCount() {
    return book.getLinker().getBacklogBytes() / Layout.ORDER_BYTES;
  }

  private void addAsks(int firm, int price, int count) {
    var steps = new StepBatch(count);
    for (int index = 1; index <= count; index++) {
      steps.add(firm, OrderType.LIMIT, SELL, book.getLastOrderId(firm) + index, price, 1, 0);
    }
    book.applyAll(steps);
  }
}
