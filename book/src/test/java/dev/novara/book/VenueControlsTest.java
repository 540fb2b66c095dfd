package dev.novara.book;

import static dev.novara.protocol.OrderFlags.BUY;
import static dev.novara.protocol.OrderFlags.KEEP_QUANTITY;
import static dev.novara.protocol.OrderFlags.POST_ONLY;
import static dev.novara.protocol.OrderFlags.SELL;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.ControlKind;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.VenueLimit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class VenueControlsTest {
  private static final int CAPACITY = 160;

  private final BookDriver driver = new BookDriver(CAPACITY);
  private final OrderBook book = driver.book;

  @AfterEach
  void closeBook() {
    driver.close();
  }

  @Test
  void postOnlyReplaceThatWouldTradeLeavesItsTarget() {
    driver.applyLimit(0, BUY, 99, 5);
    driver.applyOrder(1, OrderType.POST_ONLY, SELL, 101, 5);
    assertThat(driver.applyStep(new Step(1, OrderType.REPLACE, POST_ONLY, 2, 99, 5, 1)).code())
        .isEqualTo(ResultCode.WOULD_CROSS);
    assertThat(book.getOpenOrders(1)).containsExactly(new RestingOrder(1, 1, SELL, 101, 5));
    driver.applyStep(new Step(1, OrderType.REPLACE, POST_ONLY, 3, 100, 5, 1));
    assertThat(book.getOpenOrders(1)).containsExactly(new RestingOrder(1, 3, SELL, 100, 5));
  }

  @Test
  void keepQuantityDoesNotReopenAFill() {
    driver.applyLimit(0, BUY, 99, 100);
    driver.applyLimit(1, SELL, 99, 30);
    driver.applyStep(new Step(0, OrderType.REPLACE, KEEP_QUANTITY, 2, 98, 100, 1));
    assertThat(book.getOpenOrders(0)).containsExactly(new RestingOrder(0, 2, BUY, 98, 70));
    driver.applyStep(new Step(0, OrderType.REPLACE, KEEP_QUANTITY, 3, 98, 60, 2));
    assertThat(book.getOpenOrders(0)).containsExactly(new RestingOrder(0, 3, BUY, 98, 60));
  }

  @Test
  void haltRejectsOrdersAndAppliesCancels() {
    driver.applyLimit(0, BUY, 99, 5);
    applyControl(ControlKind.HALT, 0);
    assertThat(driver.applyLimit(1, SELL, 99, 5).code()).isEqualTo(ResultCode.HALTED);
    assertThat(driver.applyCancel(0, 1).code()).isEqualTo(ResultCode.ACCEPTED);
    applyControl(ControlKind.RESUME, 0);
    assertThat(driver.applyLimit(1, SELL, 99, 5).code()).isEqualTo(ResultCode.RESTING);
  }

  @Test
  void resetOfIdsRecoversAFirmThatUsedTheHighestId() {
    driver.applyLimit(0, BUY, 99, 5);
    driver.applyStep(Step.createLimit(0, Long.MAX_VALUE, BUY, 0, 5));
    applyControl(ControlKind.RESET_IDS, 0);
    assertThat(book.getOpenOrders(0)).isEmpty();
    assertThat(driver.applyStep(Step.createLimit(0, 1, BUY, 99, 5)).code())
        .isEqualTo(ResultCode.RESTING);
  }

  @Test
  void firmTradesOnlyOnceItIsAdded() {
    assertThat(driver.applyLimit(4095, BUY, 99, 5).code()).isEqualTo(ResultCode.INVALID_FIRM);
    applyControl(ControlKind.ADD_FIRM, 4095);
    assertThat(driver.applyLimit(4095, BUY, 99, 5).code()).isEqualTo(ResultCode.RESTING);
    applyControl(ControlKind.ADD_FIRM, 4095);
    assertThat(book.getLastOrderId(4095)).isEqualTo(1);
  }

  @Test
  void bandStopsASweepAndFollowsTheQuotes() {
    setVenueLimit(VenueLimit.PRICE_BAND_BPS, 1000);
    for (int price : new int[] {100, 90, 50, 1}) {
      driver.applyLimit(0, BUY, price, 1);
    }
    assertThat(driver.applyLimit(1, SELL, 89, 9).code()).isEqualTo(ResultCode.PRICE_BAND);
    assertThat(driver.applyOrder(1, OrderType.MARKET, SELL, 0, Integer.MAX_VALUE).detail())
        .isEqualTo(2);
    assertThat(driver.applyOrder(1, OrderType.MARKET, SELL, 0, 1).code())
        .isEqualTo(ResultCode.PRICE_BAND);
    assertThat(driver.applyLimit(1, SELL, 50, 1).code()).isEqualTo(ResultCode.FILLED);
  }

  @Test
  void everyFirmCanRestItsShareAfterOneFirmFillsTheBook() {
    setVenueLimit(VenueLimit.BOOK_RESERVE_PERCENT, 20);
    for (int index = 0; index < CAPACITY; index++) {
      driver.applyLimit(0, SELL, 200, 1);
    }
    assertThat(book.getRestingOrderCount()).isEqualTo(CAPACITY - 7 * 4);
    for (int firm = 1; firm < BookDriver.FIRM_COUNT; firm++) {
      for (int index = 0; index < 4; index++) {
        assertThat(driver.applyLimit(firm, BUY, 100, 1).code()).isEqualTo(ResultCode.RESTING);
        // Its remainder would take the capacity of the order that it trades with.
        assertThat(driver.applyLimit(0, SELL, 100, 2).code()).isEqualTo(ResultCode.BOOK_FULL);
      }
    }
    assertThat(book.getRestingOrderCount()).isEqualTo(CAPACITY);
  }

  @Test
  void onlyACommitPublishesTheOutcomeOfAControl() {
    Step halt = Step.createControl(ControlKind.HALT, 0, 0, 0);
    halt.applyTo(book);
    book.rollback();
    assertThat(book.getControls().getCommittedControlStep()).isZero();
    driver.applyLimit(0, BUY, 99, 5);
    applyControl(ControlKind.SUSPEND_FIRM, 99);
    assertThat(book.getControls().getCommittedControlStep()).isEqualTo(2);
    assertThat(book.getControls().getCommittedControlResult()).isEqualTo(ResultCode.INVALID_FIRM);
  }

  private void applyControl(ControlKind kind, int firm) {
    driver.applyStep(Step.createControl(kind, firm, 0, 0));
  }

  private void setVenueLimit(VenueLimit limit, long value) {
    driver.applyStep(Step.createControl(ControlKind.SET_VENUE_LIMIT, 0, limit.getCode(), value));
  }
}
