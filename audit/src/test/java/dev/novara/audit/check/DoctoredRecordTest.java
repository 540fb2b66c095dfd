package dev.novara.audit.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.audit.check.LogStep.Outcome;
import dev.novara.audit.record.Entry;
import dev.novara.audit.record.Entry.Kind;
import dev.novara.audit.record.Request;
import dev.novara.audit.record.Venue;
import dev.novara.client.ResponseStatus;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.VenueLimit;
import dev.novara.protocol.feed.FeedRecord;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test changes one thing in the correct history. */
class DoctoredRecordTest extends CorrectHistory {
  private static final ControlStep HALT = ControlStep.create(ControlKind.HALT, 0);
  private static final ControlStep RESUME = ControlStep.create(ControlKind.RESUME, 0);

  @Test
  void requiresTheDelayOfEachResultButTheOldestAfterARestart() {
    entries.remove(SELL_FINAL);
    Entry open = Entry.createOpen(0, 3, 0, entries.indexOf(REVOKED_FILL) + 1, false);
    Entry idlePoll = Entry.createMarker(Kind.IDLE_POLL, 20_000_000, 0, 0);
    Entry delay = REVOKED_RESPONSE.copyAs(Kind.DELAYED, 20_000_000);
    insertAfter(REVOKED_FILL, open, delay, idlePoll, SELL_FINAL);
    assertThat(checkHistory()).isEmpty();
    entries.remove(delay);
    assertThat(checkHistory()).containsExactly(Promise.P3);
  }

  @Test
  void requiresTheDelayOfTheOldestResultIfNoPollWasInterrupted() {
    entries.remove(SELL_FINAL);
    Entry open = Entry.createOpen(0, 3, 0, entries.indexOf(REVOKED_FILL) + 1, true);
    Entry idlePoll = Entry.createMarker(Kind.IDLE_POLL, 20_000_000, 0, 0);
    Entry delay = REVOKED_RESPONSE.copyAs(Kind.DELAYED, 20_000_000);
    insertAfter(REVOKED_FILL, open, delay, idlePoll, SELL_FINAL);
    assertThat(checkHistory()).containsExactly(Promise.P3);
  }

  @Test
  void acceptsTheCorrectHistory() {
    assertThat(checkHistory()).isEmpty();
  }

  @Test
  void rejectsAMissingResponse() {
    entries.remove(BUSY_RESPONSE);
    assertThat(checkHistory()).containsExactly(Promise.P1);
  }

  @Test
  void rejectsAnUnansweredLastRequest() {
    insertAfter(BUY_FINAL, Entry.createOffer(0, 4, BUSY_BUY));
    assertThat(checkHistory()).containsExactly(Promise.P1);
  }

  @Test
  void rejectsASecondResponse() {
    insertAfter(BUSY_RESPONSE, BUSY_RESPONSE);
    assertThat(checkHistory()).containsExactly(Promise.P1);
  }

  @Test
  void acceptsABusyRange() {
    replaceEntry(BUSY_RESPONSE, Entry.createBusyRange(0, 1, 1));
    assertThat(checkHistory()).isEmpty();
  }

  @Test
  void rejectsABusyRangeThatIsTooShort() {
    appendTwoOffers(Entry.createBusyRange(0, 4, 1));
    assertThat(checkHistory()).containsExactly(Promise.P1);
  }

  @Test
  void rejectsABusyRangeThatIsTooLong() {
    appendTwoOffers(Entry.createBusyRange(0, 4, 3));
    assertThat(checkHistory()).containsExactly(Promise.P1);
  }

  @Test
  void rejectsOverlappingBusyRanges() {
    appendTwoOffers(Entry.createBusyRange(0, 4, 2), Entry.createBusyRange(0, 5, 1));
    assertThat(checkHistory()).containsExactly(Promise.P1);
  }

  @Test
  void rejectsAnEmptyBusyRange() {
    insertAfter(BUY_FINAL, Entry.createBusyRange(0, 4, 0));
    assertThat(checkHistory()).containsExactly(Promise.CALLBACKS);
  }

  @Test
  void acceptsTheRepeatOfABusyRangeInParts() {
    appendTwoOffers(
        Entry.createBusyRange(0, 4, 2),
        Entry.createOpen(0, 6, 0, entries.indexOf(BUY_FINAL) + 1, false),
        Entry.createBusyRange(0, 4, 1),
        Entry.createBusyRange(0, 5, 1));
    assertThat(checkHistory()).isEmpty();
  }

  @Test
  void rejectsAnAppliedRequestOfABusyRange() {
    replaceEntry(BUSY_RESPONSE, Entry.createBusyRange(0, 1, 1));
    log.add(new LogStep(3, 2, BUSY_BUY, RESTS));
    assertThat(checkHistory()).containsExactly(Promise.P2);
  }

  @Test
  void permitsUnclaimedStepsOnlyOfATruncatedLane() {
    var venue = new Venue(2, 2, 10, 5_000, 10_000_000, 0);
    var intactLane =
        new LaneChecker(
            0, List.of(entries.getLast()), venue, history, findings, new Timings(venue));
    var truncatedLane = new LaneChecker(1, entries, venue, history, findings, new Timings(venue));
    intactLane.check();
    var logChecker =
        new LogChecker(
            venue,
            List.of(intactLane, truncatedLane),
            createControlChecker(),
            _ -> 0,
            history,
            findings);
    logChecker.accept(new LogStep(1, 1, BUSY_BUY, RESTS));
    assertThat(findings.getBrokenPromises()).isEmpty();
    logChecker.accept(new LogStep(2, 1, SELL, RESTS));
    assertThat(findings.getBrokenPromises())
        .containsExactlyInAnyOrder(Promise.P5, Promise.POSITIONS);
  }

  @Test
  void acceptsOmissionsInTheRecordOfADamagedLane() {
    entries.removeAll(List.of(SELL_RESPONSE, SELL_FINAL, REVOCATION, MAKER_FILL));
    assertThat(checkDamagedLane()).isEmpty();
  }

  @Test
  void rejectsAnAppliedBusyRequestOfADamagedLane() {
    log.add(new LogStep(3, 2, BUSY_BUY, RESTS));
    assertThat(checkDamagedLane()).containsExactly(Promise.P2);
  }

  @Test
  void acceptsAnotherLanesStepThatEqualsABusyRequestOfADamagedLane() {
    var checker = new DamagedLaneChecker(entries, _ -> false, history, findings);
    checker.accept(new LogStep(3, 2, BUSY_BUY, RESTS));
    assertThat(findings.getBrokenPromises()).isEmpty();
  }

  @Test
  void rejectsAFalseFinalResultOfADamagedLane() {
    replaceEntry(REVOCATION, REVOKED_RESPONSE.copyAs(Kind.FINAL, 0));
    assertThat(checkDamagedLane()).containsExactly(Promise.P4);
  }

  @Test
  void rejectsALostFinalResultOfADamagedLane() {
    log.removeLast();
    assertThat(checkDamagedLane()).containsExactly(Promise.P4);
  }

  private Set<Promise> checkDamagedLane() {
    var checker = new DamagedLaneChecker(entries, _ -> true, history, findings);
    log.forEach(checker);
    checker.finish();
    return findings.getBrokenPromises();
  }

  @Test
  void countsLateAnswersWithoutFailing() {
    replaceEntry(BUSY_RESPONSE, BUSY_RESPONSE.copyAs(Kind.RESPONSE, 5_100));
    replaceEntry(BUY_FINAL, BUY_FINAL.copyAs(Kind.FINAL, 10_001_000));
    assertThat(checkHistory()).isEmpty();
    var output = new ByteArrayOutputStream();
    findings.print(new PrintStream(output, true, StandardCharsets.UTF_8));
    assertThat(output.toString(StandardCharsets.UTF_8))
        .contains(
            "1 of 4 later than 5 us, maximum 5.1 us",
            "1 of 2 later than 10000 us, maximum 10001.0 us");
  }

  @Test
  void rejectsAnAppliedBusyRequest() {
    log.add(new LogStep(3, 2, BUSY_BUY, RESTS));
    assertThat(checkHistory()).containsExactly(Promise.P2);
  }

  @Test
  void rejectsFinalityWithoutAQuorum() {
    outages.add(new Outage(0, 2_000_000));
    assertThat(checkHistory()).containsExactly(Promise.P3);
  }

  @Test
  void rejectsAnUnannouncedDelay() {
    insertAfter(SELL_RESPONSE, Entry.createMarker(Kind.IDLE_POLL, 10_000_001, 0, 0));
    assertThat(checkHistory()).containsExactly(Promise.P3);
  }

  @Test
  void rejectsADelayBeforeTheBound() {
    insertAfter(SELL_RESPONSE, SELL_RESPONSE.copyAs(Kind.DELAYED, 9_999_999));
    assertThat(checkHistory()).containsExactly(Promise.P3);
  }

  @Test
  void rejectsALostFinalStep() {
    log.removeLast();
    assertThat(checkHistory()).containsExactly(Promise.P4);
  }

  @Test
  void rejectsAChangedFinalStep() {
    log.set(
        1,
        new LogStep(
            2,
            2,
            new Request(1, OrderType.IOC, OrderFlags.BUY, 1, 0, 102, 2),
            createFill(BUY, 100)));
    assertThat(checkHistory()).containsExactly(Promise.P4);
  }

  @Test
  void rejectsAFinalStepOfAnotherEpoch() {
    log.set(0, new LogStep(1, 2, SELL, RESTS));
    assertThat(checkHistory()).containsExactly(Promise.P4);
  }

  @Test
  void rejectsAGapInTheLog() {
    log.add(
        new LogStep(
            4,
            2,
            new Request(
                3, OrderType.CONTROL, 0, 0, 1, ControlKind.SET_CANCEL_ON_DISCONNECT.getCode(), 0),
            new Outcome(ResultCode.ACCEPTED, 0, 0, List.of())));
    assertThat(checkHistory()).containsExactly(Promise.P5);
  }

  @Test
  void rejectsARequestThatWasSequencedTwice() {
    log.add(new LogStep(3, 2, SELL, new Outcome(ResultCode.DUPLICATE_ID, 1, 0, List.of())));
    assertThat(checkHistory()).containsExactly(Promise.P5);
  }

  @Test
  void rejectsAFeedThatDiffersOrIsAhead() {
    var reference = new LogDigest("reference", findings);
    var prefix = new LogDigest("prefix", findings);
    var different = new LogDigest("different", findings);
    log.forEach(reference);
    prefix.accept(log.getFirst());
    different.accept(new LogStep(1, 1, BUSY_BUY, RESTS));
    prefix.checkIsPrefixOf(reference, Promise.P1);
    reference.checkIsPrefixOf(prefix, Promise.P4);
    different.checkIsPrefixOf(reference, Promise.P5);
    assertThat(findings.getBrokenPromises()).containsExactlyInAnyOrder(Promise.P4, Promise.P5);
  }

  @Test
  void rejectsASilentRevocation() {
    entries.remove(REVOCATION);
    assertThat(checkHistory()).containsExactly(Promise.P6);
  }

  @Test
  void rejectsASilentRevocationOfAMakersFill() {
    entries.remove(FILL_REVOCATION);
    assertThat(checkHistory()).containsExactly(Promise.P6);
  }

  @Test
  void rejectsFinalAfterRevoked() {
    insertAfter(REVOCATION, REVOCATION.copyAs(Kind.FINAL, 0));
    assertThat(checkHistory()).containsExactly(Promise.P6);
  }

  @Test
  void rejectsTheRevocationOfAStepInTheLog() {
    replaceEntry(SELL_FINAL, SELL_FINAL.copyAs(Kind.REVOKED, 0));
    assertThat(checkHistory()).containsExactlyInAnyOrder(Promise.P6, Promise.POSITIONS);
  }

  @Test
  void rejectsARevokedRequestThatALaterEpochApplied() {
    log.add(new LogStep(3, 2, REVOKED_BUY, createFill(REVOKED_BUY, 100)));
    assertThat(checkHistory()).containsExactly(Promise.P6);
  }

  @Test
  void rejectsATradeAtTheTakersPrice() {
    log.set(1, new LogStep(2, 2, BUY, createFill(BUY, 101)));
    assertThat(checkHistory()).contains(Promise.MATCHING);
  }

  @Test
  void rejectsAMissingFill() {
    entries.removeIf(MAKER_FILL::hasSameContent);
    assertThat(checkHistory()).contains(Promise.CALLBACKS);
  }

  @Test
  void rejectsFinalBeforeTheFillsOfItsStep() {
    entries.remove(BUY_FINAL);
    insertAfter(BUY_RESPONSE, BUY_FINAL);
    assertThat(checkHistory()).containsExactly(Promise.CALLBACKS);
  }

  @Test
  void rejectsAFillBeforeTheResponseOfItsOrder() {
    Collections.swap(entries, entries.indexOf(REVOKED_FILL), entries.indexOf(SELL_RESPONSE) - 1);
    assertThat(checkHistory()).contains(Promise.CALLBACKS);
  }

  @Test
  void rejectsARevocationAfterAnEventOfTheNextEpoch() {
    entries.remove(FILL_REVOCATION);
    insertAfter(MAKER_FILL, FILL_REVOCATION);
    assertThat(checkHistory()).containsExactly(Promise.CALLBACKS);
  }

  @Test
  void acceptsTheRepeatOfACrashedPollAndAnOfferThatWasNeverSent() {
    insertAfter(
        SELL_FINAL,
        Entry.createOffer(0, 1, BUY),
        Entry.createOpen(0, 1, 0, entries.indexOf(SELL_FINAL), false),
        SELL_FINAL);
    assertThat(checkHistory()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void requiresAResponseOnlyToASentOfferIfTheSequenceNumbersSkip(boolean wasSent) {
    long nextSequence = (1L << 36) + (wasSent ? 6 : 5);
    appendTwoOffers(
        Entry.createBusyRange(0, 4, 1),
        Entry.createOpen(0, nextSequence, 0, entries.indexOf(BUY_FINAL) + 1, false));
    assertThat(checkHistory()).containsExactlyElementsOf(wasSent ? List.of(Promise.P1) : List.of());
  }

  @Test
  void rejectsTheRepeatOfACompletePoll() {
    insertAfter(
        SELL_FINAL, Entry.createOpen(0, 1, 0, entries.indexOf(SELL_FINAL) + 1, false), SELL_FINAL);
    assertThat(checkHistory()).containsExactly(Promise.P6);
  }

  @Test
  void rejectsACancelOnDisconnectThatWasNotRequested() {
    log.add(
        new LogStep(
            3,
            2,
            new Request(1, OrderType.DISCONNECT_CANCEL, 0, 0, 0, 0, 0),
            new Outcome(ResultCode.ACCEPTED, 0, 0, List.of())));
    assertThat(checkHistory()).containsExactly(Promise.DISCONNECT);
  }

  @Test
  void rejectsAnOrderThatOutlivesItsRegisteredClient() {
    appendControls(new ControlStep(ControlKind.SET_CANCEL_ON_DISCONNECT, 3, 0, 1));
    var order = new Request(3, OrderType.LIMIT, OrderFlags.BUY, 1, 0, 90, 1);
    Entry response =
        createResponse(4, order, ResponseStatus.ACCEPTED, ResultCode.RESTING, 0, 1, 2, 4);
    insertAfter(
        BUY_FINAL, Entry.createOffer(0, 4, order), response, response.copyAs(Kind.FINAL, 0));
    log.add(new LogStep(4, 2, order, RESTS));
    assertThat(checkHistory()).containsExactly(Promise.DISCONNECT);
  }

  @ParameterizedTest
  @ValueSource(ints = {OrderType.LIMIT, OrderType.DISCONNECT_CANCEL})
  void rejectsAnOrderOrACancelAfterTheEndOfItsRegistration(int type) {
    var checker = new RegistrationChecker(findings);
    var step = new LogStep(9, 2, new Request(3, type, 0, 1, 0, 90, 1), RESTS);
    appendControls(
        new ControlStep(ControlKind.SET_CANCEL_ON_DISCONNECT, 3, 0, 1),
        new ControlStep(ControlKind.SET_CANCEL_ON_DISCONNECT, 3, 0, 0));
    checker.checkStep(log.get(log.size() - 2), false, false);
    checker.checkStep(step, true, false);
    assertThat(findings.getBrokenPromises()).isEmpty();
    checker.checkStep(log.getLast(), false, false);
    checker.checkStep(step, true, false);
    assertThat(findings.getBrokenPromises()).containsExactly(Promise.DISCONNECT);
  }

  @Test
  void rejectsAClientThatDidNotDrain() {
    entries.removeLast();
    assertThat(checkHistory()).containsExactly(Promise.RECOVERY);
  }

  @Test
  void acceptsARepeatedControl() {
    confirmedControls.addAll(List.of(HALT, RESUME));
    appendControls(HALT, HALT, RESUME);
    assertThat(checkHistory()).isEmpty();
  }

  @Test
  void rejectsAControlThatIsRepeatedAfterTheNext() {
    confirmedControls.addAll(List.of(HALT, RESUME));
    appendControls(HALT, RESUME, HALT);
    assertThat(checkHistory()).containsExactly(Promise.CONTROLS);
  }

  @Test
  void rejectsALostControl() {
    confirmedControls.add(HALT);
    assertThat(checkHistory()).containsExactly(Promise.CONTROLS);
  }

  @Test
  void rejectsARequestBeforeTheInitialLimits() {
    initialLimits.put(VenueLimit.MAX_QUANTITY, 10L);
    appendControls(ControlStep.createVenueLimit(VenueLimit.MAX_QUANTITY, 10));
    assertThat(checkHistory()).containsExactly(Promise.CONTROLS);
  }

  @Test
  void rejectsRequestsAboveTheRateLimit() {
    var checker = new RateChecker(findings);
    var result = new LaneChecker.Result(Entry.createOffer(1_000, 0, SELL), SELL_RESPONSE, false);
    checker.checkRequest(result, 2);
    checker.checkRequest(result, 2);
    assertThat(findings.getBrokenPromises()).isEmpty();
    checker.checkRequest(result, 2);
    assertThat(findings.getBrokenPromises()).containsExactly(Promise.CONTROLS);
  }

  @Test
  void rejectsAnOrderThatRestsDuringAHalt() {
    confirmedControls.add(HALT);
    appendControls(HALT);
    log.add(new LogStep(4, 2, BUSY_BUY, RESTS));
    assertThat(checkHistory()).contains(Promise.MATCHING);
  }

  @Test
  void rejectsAFeedThatNamesAnotherFirmOrItsOrder() {
    int hidden = FeedRecord.HIDDEN_FIRM;
    var blank = new Request(hidden, 0, 0, 0, 0, 0, 0);
    var rests = new Request(hidden, OrderType.LIMIT, 0, 0, 0, 90, 1);
    assertThat(isAnonymous(rests, RESTS)).isTrue();
    assertThat(isAnonymous(BUSY_BUY, RESTS)).isFalse();
    assertThat(isAnonymous(new Request(hidden, OrderType.LIMIT, 0, 7, 0, 90, 1), RESTS)).isFalse();
    assertThat(isAnonymous(rests, new Outcome(ResultCode.HALTED, 0, 0, List.of()))).isFalse();
    assertThat(isAnonymous(blank, new Outcome(0, 0, 0, createFill(blank, 100).events()))).isTrue();
    assertThat(isAnonymous(blank, new Outcome(0, 0, 0, createFill(BUY, 100).events()))).isFalse();
  }

  private static boolean isAnonymous(Request request, Outcome outcome) {
    var stepFindings = new Findings();
    new AnonymityChecker(0, stepFindings).accept(new LogStep(1, 1, request, outcome));
    return stepFindings.getBrokenPromises().isEmpty();
  }

  private void appendControls(ControlStep... controls) {
    for (ControlStep control : controls) {
      var request =
          new Request(
              control.firm(),
              OrderType.CONTROL,
              0,
              0,
              control.value(),
              control.kind().getCode(),
              control.operand());
      log.add(
          new LogStep(
              log.size() + 1, 2, request, new Outcome(ResultCode.ACCEPTED, 0, 0, List.of())));
    }
  }
}
