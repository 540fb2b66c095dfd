package dev.novara.book;

import static dev.novara.book.Matcher.WORK_BUDGET;
import static dev.novara.protocol.OrderFlags.BUY;
import static dev.novara.protocol.OrderFlags.SELF_TRADE_PREVENTION;
import static dev.novara.protocol.OrderFlags.SELL;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.Limits;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.StepBatch;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.agrona.collections.Long2LongCounterMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Inputs that make a simpler book quadratic. The tests count calls, nodes and chain lengths. */
class OrderBookShapeTest {
  private static final int ORDER_COUNT = 60_000;
  private static final int MAX_PRICE = Integer.MAX_VALUE;

  /** Ten inner nodes of 64 totals each, at 6 totals per unit of work. */
  private static final int MAX_FILL_CHECK_CALLS = 10;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 64, 4096, 35_000})
  void sweepTakesOneCallPerWorkBudget(int priceStride) {
    try (BookDriver driver = createAsks(priceStride)) {
      Step sweep = driver.createStep(1, OrderType.MARKET, BUY, 0, ORDER_COUNT);
      assertThat(driver.countCalls(sweep)).isEqualTo(ORDER_COUNT / WORK_BUDGET);
      assertThat(driver.book.getRestingOrderCount()).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 63, 4097, 35_000})
  void unfillableFokTakesConstantWorkAndChangesNothing(int priceStride) {
    try (BookDriver driver = createAsks(priceStride)) {
      for (int index = 0; index < ORDER_COUNT; index += 997) {
        int price = 1 + index * priceStride;
        int available = priceStride == 0 ? ORDER_COUNT : index + 1;
        Step fok = driver.createStep(1, OrderType.FOK, BUY, price, available + 1);
        assertThat(driver.countCalls(fok)).isLessThanOrEqualTo(MAX_FILL_CHECK_CALLS);
      }
      assertThat(driver.book.getRestingOrderCount()).isEqualTo(ORDER_COUNT);
      assertThat(driver.applyOrder(1, OrderType.FOK, BUY, MAX_PRICE, ORDER_COUNT).code())
          .isEqualTo(ResultCode.FILLED);
    }
  }

  @Test
  void fokWithSelfTradePreventionScansTheShorterList() {
    int flags = BUY | SELF_TRADE_PREVENTION;
    try (BookDriver driver = createAsks(0)) {
      driver.applyLimit(1, SELL, 1, 1);
      Step behindManyOthers = driver.createStep(1, OrderType.FOK, flags, 1, ORDER_COUNT + 1);
      assertThat(driver.countCalls(behindManyOthers)).isEqualTo(1);
      assertThat(driver.book.getRestingOrderCount()).isEqualTo(ORDER_COUNT + 1);
    }
    try (var driver = new BookDriver(2 * ORDER_COUNT)) {
      for (int index = 0; index < ORDER_COUNT; index++) {
        driver.applyLimit(0, SELL, 9, 1);
      }
      driver.applyLimit(1, SELL, 5, 1);
      assertThat(driver.countCalls(driver.createStep(0, OrderType.FOK, flags, 9, 1))).isEqualTo(1);
      assertThat(driver.book.getOpenOrders(1)).isEmpty();
    }
  }

  @Test
  void massCancelVisitsOnlyTheFirmsOrders() {
    try (BookDriver driver = createAsks(1)) {
      for (int index = 0; index < 3 * WORK_BUDGET; index++) {
        driver.applyLimit(1, SELL, 1 + 1000 * index, 1);
      }
      assertThat(driver.countCalls(driver.createStep(1, OrderType.MASS_CANCEL, 0, 0, 0)))
          .isEqualTo(3);
      assertThat(driver.book.getRestingOrderCount()).isEqualTo(ORDER_COUNT);
      assertThat(driver.countCalls(driver.createStep(0, OrderType.DISCONNECT_CANCEL, 0, 0, 0)))
          .isEqualTo(ORDER_COUNT / WORK_BUDGET);
      assertThat(driver.book.getRestingOrderCount()).isZero();
      assertThat(driver.book.getLastOrderId(0)).isEqualTo(ORDER_COUNT);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 64, 4096, 1 << 18})
  void trendingPricesFreeTheirPages(int priceStride) {
    int clusterSize = PricePages.MAX_LEAF_ORDERS + 1;
    try (var driver = new BookDriver(100)) {
      for (int index = 0; index < 4000; index++) {
        for (int count = 0; count < clusterSize; count++) {
          driver.applyLimit(0, SELL, 1 + index * priceStride, 1);
        }
        // A commit without steps runs the maintenance, which splits the cluster's leaf.
        driver.book.commit();
        driver.applyLimit(1, BUY, 1 + index * priceStride, clusterSize);
      }
      driver.book.commit();
      assertThat(driver.book.getRestingOrderCount()).isZero();
      assertThat(driver.book.getPageCount()).isBetween(1, 100);
      assertThat(driver.book.getOccupiedLeafCount()).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 10, 200})
  void warmingTheCachesChangesNothing(int orderCount) {
    try (var driver = new BookDriver(200)) {
      for (int index = 0; index < orderCount; index++) {
        driver.applyLimit(0, SELL, 1 + index / 3 * 4099, 1);
      }
      long hash = driver.book.computeStateHash();

      for (int count = 0; count < 1000; count++) {
        driver.book.warmCaches();
      }

      assertThat(driver.book.computeStateHash()).isEqualTo(hash);
    }
  }

  /** Each cluster needs a page at every height, and leaves too many orders for a merge. */
  @Test
  void pagePoolHoldsTheWorstSpreadOfPrices() {
    int clusterSize = PricePages.MAX_LEAF_ORDERS + 1;
    int keptCount = PricePages.MAX_MERGED_ORDERS + 1;
    int clusterCount = 2000;
    try (var driver = new BookDriver(clusterCount * keptCount + clusterSize)) {
      for (int cluster = 0; cluster < clusterCount; cluster++) {
        for (int index = 0; index < clusterSize; index++) {
          driver.applyLimit(0, SELL, (cluster << 20) + 1 + index % 3, 1);
        }
        long lastId = driver.book.getLastOrderId(0);
        for (int index = keptCount; index < clusterSize; index++) {
          driver.applyCancel(0, lastId--);
        }
      }
      List<RestingOrder> byPriority = new ArrayList<>(driver.book.getOpenOrders(0));
      byPriority.sort(Comparator.comparingInt(RestingOrder::price));
      assertThat(byPriority).hasSize(clusterCount * keptCount);
      for (RestingOrder order : byPriority) {
        driver.applyOrder(1, OrderType.MARKET, BUY, 0, 1);
        assertThat(driver.book.findOrder(0, order.clientOrderId())).isZero();
      }
    }
  }

  @Test
  void roundOfCancelsRollsBack() {
    int cancelCount = OrderBook.MAX_STEPS_PER_ROUND;
    try (BookDriver driver = createAsks(0)) {
      var cancels = new StepBatch(cancelCount);
      for (int targetId = 1; targetId <= cancelCount; targetId++) {
        cancels.add(0, OrderType.CANCEL, 0, ORDER_COUNT + targetId, 0, 0, targetId);
      }
      long hash = driver.book.computeStateHash();
      driver.book.getRecords().copyFromWords(cancels.getWords(), 0, cancelCount);
      driver.book.applyBatch(cancelCount, Integer.MAX_VALUE);
      assertThat(driver.book.getRestingOrderCount()).isEqualTo(ORDER_COUNT - cancelCount);
      driver.book.rollback();
      assertThat(driver.book.computeStateHash()).isEqualTo(hash);
    }
  }

  @Test
  void fullBookOfIsolatedPricesSurvivesTheLongestRounds() {
    int capacity = 40_000;
    int priceStride = 20_000;
    try (var driver = new BookDriver(capacity)) {
      OrderBook book = driver.book;
      for (int index = 0; index < capacity; index++) {
        driver.applyLimit(0, SELL, 1 + index * priceStride, 1);
      }
      long hash = book.computeStateHash();
      int count = OrderBook.MAX_STEPS_PER_ROUND;
      var steps = new StepBatch(2 * count);
      for (int index = 0; index < count; index++) {
        int price = 1 + (capacity + index) * priceStride;
        steps.add(0, OrderType.REPLACE, 0, capacity + index + 1, price, 1, index + 1);
      }
      for (int index = 0; index < count; index++) {
        steps.add(1, OrderType.MARKET, BUY, index + 1, 0, WORK_BUDGET, 0);
      }
      book.getRecords().copyFromWords(steps.getWords(), 0, count);
      assertThat(book.applyBatch(count, Integer.MAX_VALUE)).isEqualTo(count);
      book.rollback();
      book.getRecords().copyFromWords(steps.getWords(), count, count);
      book.applyBatch(count, Integer.MAX_VALUE);
      assertThat(book.getEvents().getCount())
          .isEqualTo(OrderBook.MAX_STEPS_PER_ROUND * WORK_BUDGET);
      book.rollback();
      assertThat(book.getEvents().getCount()).isZero();
      assertThat(book.computeStateHash()).isEqualTo(hash);
    }
  }

  @Test
  void stridedKeysKeepHashChainsShort() {
    long multiplier = Nursery.chooseIdMultiplier(new SplittableRandom(1));
    long bucketCount = OrderTable.countBuckets(2 * ORDER_COUNT);
    for (long stride :
        LongStream.concat(
                LongStream.range(0, 47).map(bitIndex -> 1L << bitIndex),
                LongStream.of(3, 49, 300, 1000, 46_368, 1_000_000, 1_000_000_000, 4_807_526_976L))
            .toArray()) {
      assertThat(computeMeanProbes(index -> Nursery.getIndexEntry(index * stride * multiplier)))
          .as("nursery, id stride %d", stride)
          .isLessThan(10);
      assertThat(
              computeMeanProbes(
                  index -> OrderTable.computeHomeBucket(index * stride * multiplier, bucketCount)))
          .as("table, id stride %d", stride)
          .isLessThan(2);
    }
  }

  @Test
  void probeCountDetectsAHashThatMasksTheKey() {
    assertThat(computeMeanProbes(index -> (index * 4096) & 0x1FFFF)).isGreaterThan(100);
  }

  @Test
  void largestBooksFitTheirMemoryLimits() {
    for (int capacity : new int[] {1_000_000, 10_000_000, Limits.MAX_BOOK_CAPACITY}) {
      assertThat(new Layout(capacity).sizeBytes).isLessThan(170L * capacity);
    }
    assertThat(new Layout(100).sizeBytes).isLessThan(3 << 20);
  }

  /** Returns the mean position of a key in its chain, given the bucket of each key's index. */
  private static double computeMeanProbes(LongUnaryOperator bucketFunction) {
    var chainLengths = new Long2LongCounterMap(0);
    return LongStream.rangeClosed(1, ORDER_COUNT)
        .map(index -> chainLengths.incrementAndGet(bucketFunction.applyAsLong(index)))
        .average()
        .orElseThrow();
  }

  /** Returns a book in which firm 0 offers one unit at each of {@code 1 + index * priceStride}. */
  private static BookDriver createAsks(int priceStride) {
    var driver = new BookDriver(2 * ORDER_COUNT);
    for (int index = 0; index < ORDER_COUNT; index++) {
      driver.applyLimit(0, SELL, 1 + index * priceStride, 1);
    }
    return driver;
  }
}
