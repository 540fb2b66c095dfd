package dev.novara.audit.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.audit.check.LaneChecker.Result;
import dev.novara.audit.fix.FixMessage;
import dev.novara.audit.fix.FixRecord;
import dev.novara.audit.record.Entry;
import dev.novara.audit.record.Entry.Kind;
import dev.novara.audit.record.Request;
import dev.novara.audit.record.Venue;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Firm 3 has cancel on disconnect, with a timeout of 500 ms. */
class DoctoredDisconnectTest extends CorrectHistory {
  private static final int FIRM = 3;
  private static final long MILLISECOND = 1_000_000;
  private static final Request CANCEL =
      new Request(FIRM, OrderType.DISCONNECT_CANCEL, 0, 0, 0, 0, 0);

  private final List<Entry> polls = new ArrayList<>();
  private int firstEpochHost;
  private final DisconnectTimeChecker timeChecker =
      new DisconnectTimeChecker(
          VENUE, _ -> polls, epoch -> epoch == 1 ? firstEpochHost : 0, history, findings);
  private final FixRecord session =
      new FixRecord(FIRM, new ArrayList<>(), new ArrayList<>(), List.of());

  /** The cancel is at 5,000 ms. During the gap the firm polls on the other host. */
  @ParameterizedTest
  @CsvSource({"4500, 6000, false", "4600, 6000, true", "4000, 4500, false", "1000, 2000, true"})
  void rejectsACancelWithoutARecentSilence(int gapStartMillis, int gapEndMillis, boolean isEarly) {
    for (int millis = 0; millis < 7_000; millis += 10) {
      int hostIndex = millis > gapStartMillis && millis < gapEndMillis ? 1 : 0;
      polls.add(Entry.createMarker(Kind.POLL, millis * MILLISECOND, 0, hostIndex));
    }
    timeChecker.checkStep(createRegistration(FIRM), null);
    applyRequests(0, 5_000);
    timeChecker.checkStep(new LogStep(1, 1, CANCEL, RESTS), null);
    applyRequests(5_000, 5_100);

    assertThat(findings.getBrokenPromises().contains(Promise.DISCONNECT)).isEqualTo(isEarly);
  }

  /**
   * The remote firm has a result every 100 ms, except during the gap. The cancel is at 5,000 ms.
   */
  @ParameterizedTest
  @CsvSource({"4400, 6000, false", "4700, 6000, true", "4000, 4500, false", "1000, 2000, true"})
  void rejectsACancelOfARemoteFirmWithoutARecentSilence(
      int gapStartMillis, int gapEndMillis, boolean isEarly) {
    var venue = new Venue(2, 4, 10, 5_000, 10_000_000, 0b10);
    var checker = new DisconnectTimeChecker(venue, _ -> polls, _ -> 0, history, findings);
    var ownOrder = new Request(FIRM, OrderType.LIMIT, 0, 1, 0, 90, 1);
    checker.checkStep(createRegistration(FIRM), null);
    for (int millis = 0; millis < 5_100; millis += 10) {
      if (millis == 5_000) {
        checker.checkStep(new LogStep(1, 1, CANCEL, RESTS), null);
      }
      boolean isOwn = millis % 100 == 0 && (millis <= gapStartMillis || millis >= gapEndMillis);
      Request request = isOwn ? ownOrder : SELL;
      Entry offer = Entry.createOffer(millis * MILLISECOND, 0, request);
      checker.checkStep(new LogStep(1, 1, request, RESTS), new Result(offer, offer, false));
    }

    assertThat(findings.getBrokenPromises().contains(Promise.DISCONNECT)).isEqualTo(isEarly);
  }

  /** No request is applied from 2,500 to 5,500 ms, and the firm is silent from 2,700 ms. */
  @ParameterizedTest
  @CsvSource({"3500, 5600, false", "3500, 6700, true", "3100, 5600, true"})
  void acceptsACancelThatAStallOfTheVenueHasDelayed(
      int gapEndMillis, int cancelMillis, boolean isEarly) {
    for (int millis = 0; millis < 7_000; millis += 10) {
      int hostIndex = millis > 2_700 && millis < gapEndMillis ? 1 : 0;
      polls.add(Entry.createMarker(Kind.POLL, millis * MILLISECOND, 0, hostIndex));
    }
    timeChecker.checkStep(createRegistration(FIRM), null);
    applyRequests(0, 2_500);
    applyRequests(5_500, cancelMillis);
    timeChecker.checkStep(new LogStep(1, 1, CANCEL, RESTS), null);
    applyRequests(cancelMillis, cancelMillis + 100);

    assertThat(findings.getBrokenPromises().contains(Promise.DISCONNECT)).isEqualTo(isEarly);
  }

  @Test
  void rejectsASecondCancelForOneSilenceInAStall() {
    addPollsWithGap(2_700, 3_500);
    timeChecker.checkStep(createRegistration(FIRM), null);
    applyRequests(0, 2_500);
    applyRequests(5_500, 5_600);
    timeChecker.checkStep(new LogStep(1, 1, CANCEL, RESTS), null);
    timeChecker.checkStep(createRegistration(FIRM), null);
    applyRequests(5_600, 6_000);
    assertThat(findings.getBrokenPromises()).isEmpty();
    timeChecker.checkStep(new LogStep(1, 1, CANCEL, RESTS), null);
    applyRequests(6_000, 6_100);

    assertThat(findings.getBrokenPromises()).containsExactly(Promise.DISCONNECT);
  }

  /** The firm is silent from 2,700 ms, and the next epoch on the same host serves from 5,500 ms. */
  @ParameterizedTest
  @CsvSource({"3500, 5600, false", "3500, 6700, true", "3100, 5600, true"})
  void acceptsACancelThatAnEarlierSequencerOfTheHostHasDecided(
      int gapEndMillis, int cancelMillis, boolean isEarly) {
    addPollsWithGap(2_700, gapEndMillis);
    timeChecker.checkStep(createRegistration(FIRM), null);
    applyRequests(0, 2_500);
    applyRequests(2, 5_500, cancelMillis);
    timeChecker.checkStep(new LogStep(1, 2, CANCEL, RESTS), null);
    applyRequests(2, cancelMillis, cancelMillis + 100);

    assertThat(findings.getBrokenPromises().contains(Promise.DISCONNECT)).isEqualTo(isEarly);
  }

  /** Its silence on host 0 reaches the timeout at 2,680 ms, while epoch 2 leads. */
  @ParameterizedTest
  @CsvSource({"0, false", "1, true"})
  void rejectsAnEarlierDecisionIfAnotherHostLed(int secondEpochHost, boolean isEarly) {
    var checker =
        new DisconnectTimeChecker(
            VENUE, _ -> polls, epoch -> epoch == 2 ? secondEpochHost : 0, history, findings);
    addPollsWithGap(2_180, 2_800);
    checker.checkStep(createRegistration(FIRM), null);
    applyRequests(checker, 1, 0, 2_500);
    applyRequests(checker, 2, 2_600, 2_900);
    applyRequests(checker, 3, 5_500, 5_600);
    checker.checkStep(new LogStep(1, 3, CANCEL, RESTS), null);
    applyRequests(checker, 3, 5_600, 5_700);

    assertThat(findings.getBrokenPromises().contains(Promise.DISCONNECT)).isEqualTo(isEarly);
  }

  /** The firm polls on the new sequencer's host from 2,600 ms. It was never silent. */
  @Test
  void rejectsACancelOfAFirmThatMovedDuringAFailover() {
    firstEpochHost = 1;
    addPollsWithGap(-1, 2_600);
    timeChecker.checkStep(createRegistration(FIRM), null);
    applyRequests(0, 2_500);
    applyRequests(2, 5_500, 6_000);
    timeChecker.checkStep(new LogStep(1, 2, CANCEL, RESTS), null);
    applyRequests(2, 6_000, 6_100);

    assertThat(findings.getBrokenPromises()).containsExactly(Promise.DISCONNECT);
  }

  @ParameterizedTest
  @CsvSource({"1400, false", "1600, true"})
  void rejectsARegistrationLongAfterItsClientStopped(int stopMillis, boolean isLate) {
    history.clientOutages.put(
        0, List.of(new Outage(1_000 * MILLISECOND, (1_000 + stopMillis) * MILLISECOND)));
    timeChecker.checkStep(createRegistration(FIRM), null);
    applyRequests(0, 5_000);

    assertThat(findings.getBrokenPromises().contains(Promise.DISCONNECT)).isEqualTo(isLate);
  }

  @Test
  void rejectsAFixOrderWithoutARegistration() {
    var order = new Request(FIRM, OrderType.LIMIT, OrderFlags.BUY, 1, 0, 90, 1);
    checkGatewaySteps(new LogStep(1, 1, order, RESTS));
    assertThat(findings.getBrokenPromises()).containsExactly(Promise.DISCONNECT);
  }

  @Test
  void rejectsTheRegistrationOfAFixFirmThatDidNotAsk() {
    checkGatewaySteps(createRegistration(2));
    assertThat(findings.getBrokenPromises()).contains(Promise.DISCONNECT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rejectsABindThatEndsTheRegistrationOfRestingOrders(boolean hasRestingOrder) {
    var order = new Request(FIRM, OrderType.LIMIT, OrderFlags.BUY, 1, 0, 90, 1);
    var cancel = new Request(FIRM, OrderType.CANCEL, 0, 2, hasRestingOrder ? 7 : 1, 0, 0);
    checkGatewaySteps(
        createRegistration(FIRM),
        new LogStep(2, 1, order, RESTS),
        new LogStep(3, 1, cancel, RESTS),
        createRegistration(FIRM, 0));

    assertThat(findings.getBrokenPromises().contains(Promise.DISCONNECT))
        .isEqualTo(hasRestingOrder);
  }

  @Test
  void acceptsTheBindOfAFixFirmWithoutARegistration() {
    checkGatewaySteps(createRegistration(2, 0));
    assertThat(findings.getBrokenPromises()).doesNotContain(Promise.DISCONNECT);
  }

  @Test
  void rejectsABindOfAFirmOfALocalLane() {
    log.add(new LogStep(3, 2, createRegistration(2, 0).request(), RESTS));
    assertThat(checkHistory()).contains(Promise.DISCONNECT);
  }

  @Test
  void rejectsABindForGatewayRecordsOfAFirmWithoutFix() {
    int code = ControlKind.SET_CANCEL_ON_DISCONNECT.getCode();
    log.add(new LogStep(3, 2, new Request(FIRM, OrderType.CONTROL, 0, 0, 0, code, 1), RESTS));
    assertThat(checkHistory()).contains(Promise.DISCONNECT);
  }

  @Test
  void acceptsACancelAfterTheEndOfAFixSession() {
    logOnAndEnterOrder("A", 0);
    session.addLogon(10, 10, FixRecord.LogonKind.PLAIN, 0);
    addCancelReport("A");
    logOnAndEnterOrder("B", 20);
    assertThat(hasSessionViolation()).isFalse();
  }

  @Test
  void rejectsAnOrderThatOutlivesItsFixSession() {
    logOnAndEnterOrder("A", 0);
    logOnAndEnterOrder("B", 20);
    assertThat(hasSessionViolation()).isTrue();
  }

  /** The session is at gateway 0, from 10 to 20 ns. */
  @ParameterizedTest
  @CsvSource({"0, 11, false", "0, 1, true", "0, 21, true", "1, 11, true"})
  void rejectsACancelWithinAFixSessionUnlessItsGatewayWasPaused(
      int gatewayIndex, long pauseNanos, boolean isViolation) {
    logOnAndEnterOrder("A", 10);
    addCancelReport("A");
    session.addLogon(20, 20, FixRecord.LogonKind.PLAIN, 0);
    setGatewayOutage(gatewayIndex, new Outage(pauseNanos, pauseNanos + 1));
    assertThat(hasSessionViolation()).isEqualTo(isViolation);
  }

  /** The session is at gateway 0. */
  @ParameterizedTest
  @CsvSource({"0, true", "1, false"})
  void rejectsARegistrationLongAfterTheGatewayOfItsSessionStopped(
      int gatewayIndex, boolean isLate) {
    session.addLogon(0, 0, FixRecord.LogonKind.PLAIN, 0);
    setGatewayOutage(gatewayIndex, new Outage(1_000 * MILLISECOND, 2_600 * MILLISECOND));
    history.addFixRecords(List.of(session), 1);
    timeChecker.checkStep(createRegistration(FIRM), null);
    applyRequests(0, 5_000);

    assertThat(findings.getBrokenPromises().contains(Promise.DISCONNECT)).isEqualTo(isLate);
  }

  private void setGatewayOutage(int gatewayIndex, Outage outage) {
    history.gatewayOutages.addAll(List.of(List.of(), List.of()));
    history.gatewayOutages.set(gatewayIndex, List.of(outage));
  }

  /** The results around its steps confine the registration to the time from 100 to 200 ns. */
  @ParameterizedTest
  @CsvSource({"10, 99, true", "10, 100, false", "200, 300, false", "201, 300, true"})
  void rejectsAConfirmationWithoutARegistration(
      long requestNanos, long confirmationNanos, boolean isViolation) {
    history.releaseStartNanos = 0;
    session.addLogon(requestNanos, confirmationNanos, FixRecord.LogonKind.PLAIN, 0);
    Entry connection = Entry.createMarker(Kind.CONNECTED, confirmationNanos, requestNanos, 0);
    var fixFindings = new Findings();

    createConfirmationChecker(findings).checkLane(List.of(connection), VENUE.getFirms(0));
    createConfirmationChecker(fixFindings).checkLogons(session);

    assertThat(findings.getBrokenPromises().contains(Promise.DISCONNECT)).isEqualTo(isViolation);
    assertThat(fixFindings.getBrokenPromises()).isEqualTo(findings.getBrokenPromises());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rejectsAConfirmationIfTheLogHasNoRegistration(boolean isLogon) {
    history.releaseStartNanos = 0;
    if (isLogon) {
      session.addLogon(0, 1, FixRecord.LogonKind.PLAIN, 0);
      history.addFixRecords(List.of(session), 1);
    } else {
      insertAfter(SELL_FINAL, Entry.createMarker(Kind.CONNECTED, 1, 0, 0));
    }
    assertThat(checkHistory()).containsExactly(Promise.DISCONNECT);
  }

  private ConfirmationChecker createConfirmationChecker(Findings checkerFindings) {
    var checker = new ConfirmationChecker(history, checkerFindings);
    Entry firstOffer = Entry.createOffer(100, 0, SELL);
    Entry lastOffer = Entry.createOffer(200, 1, SELL);
    checker.addStep(log.getFirst(), new Result(firstOffer, firstOffer, false));
    checker.addStep(createRegistration(FIRM), null);
    checker.addStep(createRegistration(FIRM, 0), null);
    checker.addStep(log.getFirst(), new Result(lastOffer, lastOffer, false));
    return checker;
  }

  private void checkGatewaySteps(LogStep... steps) {
    history.uncheckedLane = 0;
    history.addFixRecords(List.of(session), 1);
    var lane = new LaneChecker(0, List.of(), VENUE, history, findings, new Timings(VENUE));
    List.of(steps)
        .forEach(
            new LogChecker(
                VENUE, List.of(lane), createControlChecker(), _ -> 0, history, findings));
  }

  private void logOnAndEnterOrder(String id, long nowNanos) {
    session.addLogon(nowNanos, nowNanos, FixRecord.LogonKind.PLAIN, 0);
    session.requests().add(FixMessage.parse("35=D|54=1|44=100|38=1|11=" + id));
    session
        .reports()
        .add(FixMessage.parse("35=8|150=0|39=0|151=1|11=%s|37=%<s|17=%<s".formatted(id)));
  }

  private void addCancelReport(String id) {
    session
        .reports()
        .add(
            FixMessage.parse(
                "35=8|150=4|39=4|58=cancel_on_disconnect|11=%s|37=%<s|17=%<s4".formatted(id)));
  }

  private boolean hasSessionViolation() {
    history.addFixRecords(List.of(session), 1);
    // The restore omits the comparison with the book.
    history.addRestore(0, 0, 0);
    new FixChecker(session, history.fixPeriods.getFirst(), history, findings).finish(List.of());
    assertThat(findings.getBrokenPromises()).doesNotContain(Promise.FIX);
    return findings.getBrokenPromises().contains(Promise.DISCONNECT);
  }

  /** Another firm has a result every 10 ms. */
  private void addPollsWithGap(int gapStartMillis, int gapEndMillis) {
    for (int millis = 0; millis < 7_000; millis += 10) {
      int hostIndex = millis > gapStartMillis && millis < gapEndMillis ? 1 : 0;
      polls.add(Entry.createMarker(Kind.POLL, millis * MILLISECOND, 0, hostIndex));
    }
  }

  private void applyRequests(int startMillis, int endMillis) {
    applyRequests(1, startMillis, endMillis);
  }

  private void applyRequests(int epoch, int startMillis, int endMillis) {
    applyRequests(timeChecker, epoch, startMillis, endMillis);
  }

  private static void applyRequests(
      DisconnectTimeChecker checker, int epoch, int startMillis, int endMillis) {
    for (int millis = startMillis; millis < endMillis; millis += 10) {
      Entry offer = Entry.createOffer(millis * MILLISECOND, 0, SELL);
      checker.checkStep(new LogStep(1, epoch, SELL, RESTS), new Result(offer, offer, false));
    }
  }

  private static LogStep createRegistration(int firm) {
    return createRegistration(firm, 500 * MILLISECOND);
  }

  private static LogStep createRegistration(int firm, long timeoutNanos) {
    int code = ControlKind.SET_CANCEL_ON_DISCONNECT.getCode();
    return new LogStep(
        1, 1, new Request(firm, OrderType.CONTROL, 0, 0, timeoutNanos, code, 0), RESTS);
  }
}
