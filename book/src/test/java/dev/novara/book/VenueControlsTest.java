package dev.novara.book;

import static dev.novara.protocol.OrderFlags.BUY;
import static dev.novara.protocol.OrderFlags.KEEP_QUANTITY;
import static dev.novara.protocol.OrderFlags.POST_ONLY;
import static dev.novara.protocol.OrderFlags.SELL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.ExpectedToFail;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ProtocolVersions;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueLimit;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
  void onlyAMarkedStepOfAnUnsupportedVersionStopsTheBook() {
    int version = ProtocolVersions.SUPPORTED.max();
    assertThat(
            driver
                .applyStep(Step.createControl(ControlKind.START_VERSION, 0, version + 1, 0))
                .code())
        .isEqualTo(ResultCode.INVALID_QUANTITY);
    assertThat(
            driver
                .applyStep(
                    Step.createControl(
                        ControlKind.START_VERSION, 0, version, ControlStep.VERSION_MARKER))
                .code())
        .isEqualTo(ResultCode.ACCEPTED);
    assertThat(book.getControls().getProtocolVersion()).isEqualTo(version);
    assertThatThrownBy(
            () ->
                driver.applyStep(
                    Step.createControl(
                        ControlKind.START_VERSION, 0, version + 1, ControlStep.VERSION_MARKER)))
        .hasMessageContaining("install the newer release");
  }

  @Test
  void aSnapshotHasTheVersionBeforeAnyWordThatAnOlderReleaseWouldReject() throws IOException {
    driver.applyStep(
        Step.createControl(ControlKind.START_VERSION, 0, 2, ControlStep.VERSION_MARKER));
    var output = new ByteArrayOutputStream();

    ControlsSnapshot.write(book.getControls(), new DataOutputStream(output));

    assertThat(ByteBuffer.wrap(output.toByteArray()).getInt())
        .isEqualTo(VenueControls.PROTOCOL_VERSION);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void firmWithoutRecordsIsKnownUnlessItsLaneHadRecordsInVersion1(boolean isUpgraded)
      throws IOException {
    Step versionStart =
        Step.createControl(ControlKind.START_VERSION, 0, 2, ControlStep.VERSION_MARKER);
    Step fence =
        Step.createControl(ControlKind.SET_CANCEL_ON_DISCONNECT, 0, ControlStep.WRITES_RECORDS, 0);
    driver.applyStep(isUpgraded ? fence : versionStart);
    driver.applyStep(isUpgraded ? versionStart : fence);
    var snapshot = new ByteArrayOutputStream();
    book.writeSnapshot(snapshot);
    book.readSnapshot(new ByteArrayInputStream(snapshot.toByteArray()));

    int otherFirm = book.getSettings().laneCount();
    assertThat(book.getControls().getFirstRecordStepOfFirm(0)).isEqualTo(isUpgraded ? 1 : 2);
    assertThat(book.getControls().getFirstRecordStepOfFirm(otherFirm))
        .isEqualTo(isUpgraded ? 1 : 0);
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
  void amendChangesWhatStillRestsInOneStep() {
    driver.applyLimit(0, BUY, 99, 100);
    driver.applyLimit(1, SELL, 99, 30);
    assertThat(applyAmend(2, 98, -20, 1))
        .isEqualTo(new Step(0, OrderType.REPLACE, 0, 2, 98, 50, 1));
    assertThat(applyAmend(3, 97, 15, 2)).isEqualTo(new Step(0, OrderType.REPLACE, 0, 3, 97, 65, 2));
    applyAmend(4, 97, Integer.MAX_VALUE, 3);
    applyAmend(5, 97, -70, 2);
    applyControl(ControlKind.HALT, 0);
    applyAmend(6, 96, 1, 3);
    applyAmend(7, 96, -1, 3);
    assertThat(book.getOpenOrders(0)).containsExactly(new RestingOrder(0, 3, BUY, 97, 65));
    assertThat(applyAmend(8, 96, -65, 3)).isEqualTo(Step.createCancel(0, 8, 3));
    assertThat(book.getOpenOrders(0)).isEmpty();
  }

  @Test
  void closeExpiresDayOrdersAndTheirReplacementsAndHalts() {
    driver.applyLimit(2, BUY | OrderFlags.DAY, 99, 5);
    driver.applyLimit(2, BUY, 99, 6);
    driver.applyLimit(1, SELL | OrderFlags.DAY, 101, 7);
    driver.applyStep(new Step(1, OrderType.REPLACE, 0, 2, 102, 7, 1));
    assertThat(driver.applyStep(Step.createControl(ControlKind.CLOSE, 0, 0, 0)).events())
        .extracting(StepResult.Event::maker)
        .containsExactly(new RestingOrder(1, 2, SELL, 102, 7), new RestingOrder(2, 1, BUY, 99, 5));
    assertThat(book.getOpenOrders(2)).containsExactly(new RestingOrder(2, 2, BUY, 99, 6));
    assertThat(driver.applyLimit(1, SELL, 99, 5).code()).isEqualTo(ResultCode.HALTED);
  }

  @Test
  void aReduceThatKeepsTheQuantitySetsTheDayFlagAndKeepsThePriority() {
    int setFlags = OrderFlags.KEEP_QUANTITY | OrderFlags.DAY;
    driver.applyLimit(0, BUY, 99, 5);
    driver.applyLimit(0, BUY | OrderFlags.DAY, 99, 6);
    driver.applyLimit(0, BUY, 99, 7);
    driver.applyStep(new Step(0, OrderType.REDUCE, setFlags, 4, 0, 0, 1));
    driver.applyStep(new Step(0, OrderType.REDUCE, OrderFlags.KEEP_QUANTITY, 5, 0, 0, 2));
    assertThat(driver.applyStep(new Step(0, OrderType.REDUCE, setFlags, 6, 0, 1, 3)).code())
        .isEqualTo(ResultCode.INVALID_QUANTITY);
    new Step(0, OrderType.REDUCE, setFlags, 7, 0, 0, 3).applyTo(book);
    book.rollback();
    driver.applyLimit(1, SELL, 99, 1);

    driver.applyStep(Step.createControl(ControlKind.CLOSE, 0, 0, 0));
    assertThat(book.getOpenOrders(0))
        .containsExactly(new RestingOrder(0, 2, BUY, 99, 6), new RestingOrder(0, 3, BUY, 99, 7));
  }

  /** Applies an amend of firm 0, and returns the step that the log gets. */
  private Step applyAmend(long id, int price, int quantityChange, long targetId) {
    driver.applyStep(new Step(0, OrderType.AMEND, 0, id, price, quantityChange, targetId));
    var log = new StepBatch(1);
    book.getRecords().copyToWords(0, 1, log.getWords(), 0);
    return new Step(
        log.getFirm(0),
        log.getType(0),
        log.getFlags(0),
        log.getClientOrderId(0),
        log.getPrice(0),
        log.getQuantity(0),
        log.getTargetOrderId(0));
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
  @ExpectedToFail(value = "a resent request equals a new one", failure = "expected: 8 but was: 2")
  void requestThatIsResentAfterAResetOfIdsIsNotAppliedAgain() {
    Step order = Step.createLimit(0, 1, BUY, 99, 5);
    driver.applyStep(order);
    applyControl(ControlKind.RESET_IDS, 0);

    assertThat(driver.applyStep(order).code()).isEqualTo(ResultCode.DUPLICATE_ID);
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
