package dev.novara.book;

import static dev.novara.protocol.OrderFlags.BUY;
import static dev.novara.protocol.OrderFlags.SELF_TRADE_PREVENTION;
import static dev.novara.protocol.OrderFlags.SELL;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueSettings;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/**
 * A {@code fok} that exceeds its whole side is answered from upper bounds. A large order beyond its
 * price forces the exact check, and changes no result, so two books must agree.
 */
final class CertainKillTest {
  private static final int MID_PRICE = 1 << 20;
  private static final int FOK_DISTANCE = 300_000;
  private static final int FOK_QUANTITY = 1_000_000;
  private static final int BATCH_STEPS = 24;

  /** The horizons stay at the best prices, so that most orders of a batch are not queued. */
  private static final LinkPolicy.Parameters PARAMETERS =
      new LinkPolicy.Parameters(0, 1 << 20, 1, 1, 128, 128);

  private int boundedCount;
  private int pendingCount;

  @Test
  void boundsGiveTheResultOfTheExactCheck() {
    for (int seed = 0; seed < 60; seed++) {
      compareBooks(seed);
    }
    assertThat(boundedCount).isGreaterThan(500);
    assertThat(pendingCount).isGreaterThan(500);
  }

  @Test
  void fokIsFilledByOrdersOfItsOwnBatchThatAreNotQueued() {
    try (var book = new OrderBook(new VenueSettings(1, 1, 1000), 1, PARAMETERS)) {
      var steps = new StepBatch(BATCH_STEPS);
      for (int id = 1; id <= 8; id++) {
        steps.setCount(0);
        steps.add(0, OrderType.LIMIT, SELL, id, MID_PRICE + id, 1, 0);
        book.applyAll(steps);
      }
      steps.setCount(0);
      steps.add(0, OrderType.LIMIT, SELL, 9, MID_PRICE + 1000, 92, 0);
      steps.add(0, OrderType.FOK, BUY, 10, MID_PRICE + 1000, 100, 0);
      assertThat(applyUntilLastStep(book, steps)).isEqualTo(ResultCode.FILLED);
    }
  }

  private void compareBooks(int seed) {
    var random = new SplittableRandom(seed);
    int side = seed % 2;
    int direction = side == BUY ? -1 : 1;
    int midPrice = MID_PRICE + random.nextInt(4096);
    var settings = new VenueSettings(1, 2, 10_000);
    try (var book = new OrderBook(settings, seed, PARAMETERS);
        var exactBook = new OrderBook(settings, seed, PARAMETERS)) {
      var steps = new StepBatch(BATCH_STEPS + 1);
      steps.add(1, OrderType.LIMIT, side, 1, midPrice + direction * 2 * FOK_DISTANCE, 1, 0);
      book.applyAll(steps);
      steps.setCount(0);
      steps.add(
          1, OrderType.LIMIT, side, 1, midPrice + direction * 2 * FOK_DISTANCE, FOK_QUANTITY, 0);
      exactBook.applyAll(steps);

      // The count of occupied ranges rises through the one at which the check becomes PENDING.
      for (long id = 1; id < 1200; ) {
        steps.setCount(0);
        for (int count = random.nextInt(BATCH_STEPS); count > 0; count--, id++) {
          int distance = 1 + (int) Math.pow(FOK_DISTANCE, random.nextDouble());
          if (random.nextInt(2) == 0) {
            steps.add(0, OrderType.CANCEL, 0, id, 0, 0, random.nextLong(id));
          } else {
            steps.add(0, OrderType.LIMIT, side, id, midPrice + direction * distance, 1, 0);
          }
        }
        int flags = (side ^ SELL) | (random.nextInt(4) == 0 ? SELF_TRADE_PREVENTION : 0);
        int price = midPrice + direction * FOK_DISTANCE;
        steps.add(0, OrderType.FOK, flags, id++, price, FOK_QUANTITY, 0);

        int startUnits = book.getWorkUnits();
        int resultCode = applyUntilLastStep(book, steps);
        assertThat(resultCode)
            .as("seed %d, id %d", seed, id - 1)
            .isEqualTo(applyUntilLastStep(exactBook, steps));
        boundedCount += book.getWorkUnits() - startUnits == Matcher.CERTAIN_KILL_UNITS ? 1 : 0;
        pendingCount += resultCode == ResultCode.PENDING ? 1 : 0;
      }
    }
  }

  /** Applies {@code steps} as one batch, and returns the result code of the last. */
  private static int applyUntilLastStep(OrderBook book, StepBatch steps) {
    BookBenchmark.applyRound(book, steps.getWords(), 0, steps.getCount());
    return StepRecords.getResultCode(book.getRecords().getRecord(steps.getCount() - 1));
  }
}
