package dev.novara.sequencer.control;

import static dev.novara.protocol.ControlStep.BAND_INTERVAL_MILLIS;
import static dev.novara.protocol.OrderFlags.BUY;
import static dev.novara.protocol.OrderFlags.SELL;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.book.OrderBook;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueLimit;
import dev.novara.protocol.VenueSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PriceBandMoverTest {
  private final OrderBook book = new OrderBook(new VenueSettings(1, 1, 10));
  private final VenueStepSink sink = this::applyVenueStep;
  private final ControlSubmitter submitter = new ControlSubmitter(book.getControls(), sink);
  private final PriceBandMover mover = new PriceBandMover(book.getControls(), submitter);
  private long nowMillis;
  private long lastMoveMillis;

  @BeforeEach
  void upgradeLogWithOneTrade() {
    int limitCode = VenueLimit.PRICE_BAND_BPS.getCode();
    sink.requestControl(new ControlStep(ControlKind.SET_VENUE_LIMIT, 0, limitCode, 1000));
    applyLimit(BUY, 1000);
    applyLimit(SELL, 1000);
    var limits = new InitialLimits(Map.of(VenueLimit.PRICE_BAND_BPS, 7L), book.getControls(), sink);
    limits.requestMissingLimit(1);
    limits.requestMissingLimit(1);
    assertThat(limits.isComplete(1)).isTrue();
  }

  @AfterEach
  void closeBook() {
    book.close();
  }

  @Test
  void referenceReachesALoneBidByOneBandInEachInterval() {
    applyLimit(BUY, 700);
    assertThat(applyLimit(SELL, 700)).isEqualTo(ResultCode.PRICE_BAND);
    assertThat(collectMoves(60_000)).containsExactly(900, 810, 729);
    assertThat(applyLimit(SELL, 700)).isEqualTo(ResultCode.FILLED);
  }

  @Test
  void referenceStaysWithinTheSpreadAndFollowsItsNearerSide() {
    applyLimit(BUY, 1);
    applyLimit(SELL, 2000);
    assertThat(collectMoves(60_000)).isEmpty();
    assertThat(applyLimit(BUY, 1200)).isEqualTo(ResultCode.PRICE_BAND);
    applyLimit(BUY, 1100);
    assertThat(collectMoves(60_000)).containsExactly(1100);
    applyLimit(BUY, 1200);
    assertThat(collectMoves(60_000)).containsExactly(1200);
  }

  @Test
  void canceledQuoteAndNewEpochRestartTheInterval() {
    applyLimit(BUY, 1);
    assertThat(collectMoves(4000)).isEmpty();
    sink.requestControl(ControlStep.create(ControlKind.CANCEL_ALL, 0));
    assertThat(collectMoves(200)).isEmpty();
    applyLimit(BUY, 1);
    assertThat(collectMoves(4000)).isEmpty();
    mover.reset();
    assertThat(collectMoves(BAND_INTERVAL_MILLIS)).isEmpty();
    assertThat(collectMoves(300)).containsExactly(900);
  }

  @Test
  void haltStopsTheMoves() {
    applyLimit(BUY, 1);
    sink.requestControl(ControlStep.create(ControlKind.HALT, 0));
    assertThat(collectMoves(60_000)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {2000, 5050, 5095})
  void settingTheBandDiscardsTheSamples(int delayMillis) {
    applyLimit(BUY, 1);
    assertThat(collectMoves(delayMillis)).isEmpty();
    submitControl(ControlStep.createVenueLimit(VenueLimit.PRICE_BAND_BPS, 1000));
    applyLimit(BUY, 2000);
    applyLimit(SELL, 2000);
    assertThat(collectMoves(BAND_INTERVAL_MILLIS)).isEmpty();
    assertThat(book.getBandReferencePrice()).isEqualTo(2000);
  }

  @ParameterizedTest
  @ValueSource(ints = {2050, 5050})
  void haltBetweenTwoSamplesRestartsTheInterval(int delayMillis) {
    applyLimit(BUY, 1);
    assertThat(collectMoves(delayMillis)).isEmpty();
    submitControl(ControlStep.create(ControlKind.HALT, 0));
    submitControl(ControlStep.create(ControlKind.RESUME, 0));
    assertThat(collectMoves(BAND_INTERVAL_MILLIS)).isEmpty();
    assertThat(collectMoves(300)).containsExactly(900);
  }

  @Test
  void zeroIntervalStopsTheMoves() {
    sink.requestControl(new ControlStep(ControlKind.SET_PRICE_BAND, 0, 0, 1000));
    applyLimit(BUY, 1000);
    applyLimit(SELL, 1000);
    applyLimit(BUY, 1);
    assertThat(collectMoves(60_000)).isEmpty();
  }

  /** Advances the clock, checks the interval between moves, and returns their prices. */
  private List<Integer> collectMoves(long durationMillis) {
    List<Integer> prices = new ArrayList<>();
    for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; nowMillis++) {
      mover.sampleBook(book);
      submitter.poll();
      if (mover.poll(nowMillis * 1000) > 0) {
        assertThat(nowMillis - lastMoveMillis).isGreaterThanOrEqualTo(BAND_INTERVAL_MILLIS);
        lastMoveMillis = nowMillis;
        prices.add(book.getBandReferencePrice());
      }
    }
    return prices;
  }

  private void submitControl(ControlStep control) {
    assertThat(submitter.trySubmit(control, (_, _) -> {})).isTrue();
    submitter.poll();
  }

  private boolean applyVenueStep(long... words) {
    book.apply(words[0], words[1], words[2], words[3]);
    book.commit();
    return true;
  }

  private int applyLimit(int side, int price) {
    long header = StepBatch.packHeader(0, OrderType.LIMIT, side);
    int resultCode =
        book.apply(header, book.getLastOrderId(0) + 1, 0, StepBatch.packPriceQuantity(price, 1));
    book.commit();
    return resultCode;
  }
}
