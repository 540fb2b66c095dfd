package dev.novara.book;

import static dev.novara.book.OrderBookPropertyTest.writeSnapshot;
import static dev.novara.protocol.OrderFlags.BUY;
import static dev.novara.protocol.OrderFlags.SELL;
import static dev.novara.protocol.ResultCode.FILLED;
import static dev.novara.protocol.ResultCode.PRICE_BAND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueLimit;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PriceBandTest {
  private final BookDriver driver = new BookDriver(10);
  private final OrderBook book = driver.book;

  @AfterEach
  void closeBook() {
    driver.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {OrderType.LIMIT, OrderType.IOC, OrderType.FOK, OrderType.MARKET})
  void noOrderTradesOutsideTheBand(int type) {
    setBand();
    tryTrade(1000);
    for (int side = BUY; side <= SELL; side++) {
      for (int price : new int[] {1, 900, 899, 1100, 1101, Integer.MAX_VALUE}) {
        assertThat(tryTrade(type, side, price))
            .as("side %d, price %d", side, price)
            .isEqualTo(price == 900 || price == 1100 ? FILLED : PRICE_BAND);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {BUY, SELL})
  void quoteBeyondTheBandCannotBlockTheOtherSide(int side) {
    setBand();
    tryTrade(1000);
    assertThat(driver.applyLimit(0, side, side == BUY ? 1101 : 899, 1).code())
        .isEqualTo(PRICE_BAND);
    assertThat(driver.applyLimit(1, side ^ SELL, 1000, 1).code()).isEqualTo(ResultCode.RESTING);
    assertThat(driver.applyLimit(0, side, side == BUY ? 1 : 9000, 1).code())
        .isEqualTo(ResultCode.RESTING);
  }

  @Test
  void firstTradeSetsTheBandForTheLaterOrdersOfItsBatch() {
    setBand();
    driver.applyLimit(0, SELL, 1000, 1);
    var steps = new StepBatch(2);
    steps.add(1, OrderType.MARKET, BUY, 1, 0, 1, 0);
    steps.add(1, OrderType.LIMIT, SELL, 2, 899, 1, 0);
    int[] resultCodes = new int[2];
    book.applyAll(steps, (index, code, _) -> resultCodes[index] = code);
    assertThat(resultCodes).containsExactly(FILLED, PRICE_BAND);
  }

  @Test
  void moveIsAtMostOneBand() {
    setBand();
    tryTrade(1000);
    driver.applyStep(Step.createControl(ControlKind.MOVE_PRICE_BAND, 0, 0, 1));
    assertThat(tryTrade(810)).isEqualTo(FILLED);
    assertThat(tryTrade(809)).isEqualTo(PRICE_BAND);
  }

  @Test
  void upgradeStepEndsTheOldRuleAndKeepsTheLastTrade() {
    int limitCode = VenueLimit.PRICE_BAND_BPS.getCode();
    driver.applyStep(Step.createControl(ControlKind.SET_VENUE_LIMIT, 0, limitCode, 1000));
    tryTrade(1000);
    assertThat(tryTrade(100)).isEqualTo(FILLED);
    setBand();
    assertThat(tryTrade(89)).isEqualTo(PRICE_BAND);
    setBand();
    assertThat(tryTrade(89)).isEqualTo(FILLED);
  }

  @Test
  void snapshotKeepsBothPricesAndDetectsAFlippedBit() throws IOException {
    setBand();
    tryTrade(1000);
    tryTrade(900);
    byte[] snapshot = writeSnapshot(book);
    long expectedHash = book.computeStateHash();
    for (int bit = 0; bit < snapshot.length * Byte.SIZE; bit++) {
      byte[] bytes = snapshot.clone();
      bytes[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      try {
        book.readSnapshot(new ByteArrayInputStream(bytes));
      } catch (NovaraException exception) {
        assertThat(book.getBandReferencePrice()).isZero();
      }
      assertThat(book.computeStateHash()).as("bit %d", bit).isNotEqualTo(expectedHash);
    }
    book.readSnapshot(new ByteArrayInputStream(snapshot));
    assertThat(book.getBandReferencePrice()).isEqualTo(1000);
    assertThat(book.findBandMove()).isEqualTo(-100);
  }

  private void setBand() {
    var control = ControlStep.createVenueLimit(VenueLimit.PRICE_BAND_BPS, 1000);
    driver.applyStep(Step.createControl(control.kind(), 0, control.operand(), control.value()));
  }

  private int tryTrade(int price) {
    return tryTrade(OrderType.LIMIT, SELL, price);
  }

  /** Returns the maker's rejection or the taker's result code, and leaves the book empty. */
  private int tryTrade(int type, int takerSide, int price) {
    int makerCode = driver.applyLimit(0, takerSide ^ SELL, price, 1).code();
    if (makerCode != ResultCode.RESTING) {
      return makerCode;
    }
    int resultCode = driver.applyOrder(1, type, takerSide, price, 1).code();
    driver.applyCancel(0, book.getLastOrderId(0));
    return resultCode;
  }
}
