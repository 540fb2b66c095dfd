package dev.novara.audit.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.audit.check.LogStep.Event;
import dev.novara.audit.check.LogStep.Outcome;
import dev.novara.audit.record.Entry;
import dev.novara.audit.record.Entry.Kind;
import dev.novara.audit.record.Request;
import dev.novara.audit.record.Venue;
import dev.novara.client.EventKind;
import dev.novara.client.ResponseStatus;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/**
 * Each test changes one thing in a correct history: a sell rests, a buy is BUSY, a buy trades and
 * is revoked, and a buy trades in the next epoch.
 */
@SuppressWarnings("EnumOrdinal") // Entries store ordinals.
class DoctoredRecordTest {
  private static final Venue VENUE = new Venue(1, 4, 10, 5_000, 10_000_000);
  private static final Request SELL =
      new Request(0, OrderType.LIMIT, OrderFlags.SELL, 1, 0, 100, 5);
  private static final Request BUSY_BUY =
      new Request(1, OrderType.LIMIT, OrderFlags.BUY, 2, 0, 90, 1);
  private static final Request REVOKED_BUY =
      new Request(2, OrderType.IOC, OrderFlags.BUY, 1, 0, 100, 1);
  private static final Request BUY = new Request(1, OrderType.IOC, OrderFlags.BUY, 1, 0, 101, 2);
  private static final Outcome RESTS = new Outcome(ResultCode.RESTING, 0, 0, List.of());

  private static final Entry SELL_RESPONSE =
      createResponse(0, SELL, ResponseStatus.ACCEPTED, ResultCode.RESTING, 0, 5, 1, 1);
  private static final Entry BUSY_RESPONSE =
      createResponse(1, BUSY_BUY, ResponseStatus.BUSY, 0, 0, 0, 0, 0);
  private static final Entry REVOKED_RESPONSE =
      createResponse(2, REVOKED_BUY, ResponseStatus.FILLED, ResultCode.FILLED, 1, 0, 1, 2);
  private static final Entry BUY_RESPONSE =
      createResponse(3, BUY, ResponseStatus.FILLED, ResultCode.FILLED, 2, 0, 2, 2);
  private static final Entry REVOKED_FILL = createEvent(0, EventKind.MAKER_FILL, SELL, 1, 1);
  private static final Entry MAKER_FILL = createEvent(1, EventKind.MAKER_FILL, SELL, 2, 2);
  private static final Entry TAKER_FILL = createEvent(2, EventKind.TAKER_FILL, BUY, 2, 2);
  private static final Entry SELL_FINAL = SELL_RESPONSE.copyAs(Kind.FINAL, 1_000_000);
  private static final Entry BUY_FINAL = BUY_RESPONSE.copyAs(Kind.FINAL, 1_000_000);
  private static final Entry REVOCATION = REVOKED_RESPONSE.copyAs(Kind.REVOKED, 0);
  private static final Entry FILL_REVOCATION = REVOKED_FILL.copyAs(Kind.EVENT_REVOKED, 0);

  private final List<Entry> entries =
      new ArrayList<>(
          List.of(
              Entry.createOpen(0, 0, 0, 0),
              Entry.createOffer(0, 0, SELL),
              SELL_RESPONSE,
              SELL_FINAL,
              Entry.createOffer(0, 1, BUSY_BUY),
              Entry.createOffer(0, 2, REVOKED_BUY),
              BUSY_RESPONSE,
              REVOKED_RESPONSE,
              REVOKED_FILL,
              REVOCATION,
              FILL_REVOCATION,
              Entry.createOffer(0, 3, BUY),
              BUY_RESPONSE,
              MAKER_FILL,
              TAKER_FILL,
              MAKER_FILL.copyAs(Kind.EVENT_FINAL, 0),
              TAKER_FILL.copyAs(Kind.EVENT_FINAL, 0),
              BUY_FINAL,
              Entry.createMarker(Kind.DRAINED, 0, 0, 2)));
  private final List<LogStep> log =
      new ArrayList<>(
          List.of(new LogStep(1, 1, SELL, RESTS), new LogStep(2, 2, BUY, createFill(BUY, 100))));
  private final List<Outage> outages = new ArrayList<>();
  private final Findings findings = new Findings();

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
        Entry.createOpen(0, 6, 0, entries.indexOf(BUY_FINAL) + 1),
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
    var venue = new Venue(2, 2, 10, 5_000, 10_000_000);
    var intactLane =
        new LaneChecker(
            0, List.of(entries.getLast()), venue, outages, findings, new Timings(venue));
    var truncatedLane = new LaneChecker(1, entries, venue, outages, findings, new Timings(venue));
    intactLane.check();
    var logChecker = new LogChecker(venue, List.of(intactLane, truncatedLane), findings);
    logChecker.accept(new LogStep(1, 1, BUSY_BUY, RESTS));
    assertThat(findings.getBrokenPromises()).isEmpty();
    logChecker.accept(new LogStep(2, 1, SELL, RESTS));
    assertThat(findings.getBrokenPromises()).containsExactly(Promise.P5);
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
            new Request(3, OrderType.DISCONNECT_CANCEL, 0, 0, 0, 0, 0),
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
    assertThat(checkHistory()).containsExactly(Promise.P6);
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
        Entry.createOpen(0, 1, 0, entries.indexOf(SELL_FINAL)),
        SELL_FINAL);
    assertThat(checkHistory()).isEmpty();
  }

  @Test
  void rejectsTheRepeatOfACompletePoll() {
    insertAfter(SELL_FINAL, Entry.createOpen(0, 1, 0, entries.indexOf(SELL_FINAL) + 1), SELL_FINAL);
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
    var order = new Request(3, OrderType.LIMIT, OrderFlags.BUY, 1, 0, 90, 1);
    Entry response =
        createResponse(4, order, ResponseStatus.ACCEPTED, ResultCode.RESTING, 0, 1, 2, 3);
    insertAfter(
        BUY_FINAL, Entry.createOffer(0, 4, order), response, response.copyAs(Kind.FINAL, 0));
    log.add(new LogStep(3, 2, order, RESTS));
    assertThat(checkHistory()).containsExactly(Promise.DISCONNECT);
  }

  @Test
  void rejectsAClientThatDidNotDrain() {
    entries.removeLast();
    assertThat(checkHistory()).containsExactly(Promise.RECOVERY);
  }

  private Set<Promise> checkHistory() {
    var timings = new Timings(VENUE);
    var lane = new LaneChecker(0, entries, VENUE, outages, findings, timings);
    lane.check();
    timings.report(findings);
    var logChecker = new LogChecker(VENUE, List.of(lane), findings);
    log.forEach(logChecker);
    logChecker.finish();
    return findings.getBrokenPromises();
  }

  private void insertAfter(Entry predecessor, Entry... insertions) {
    entries.addAll(entries.indexOf(predecessor) + 1, List.of(insertions));
  }

  /** Appends the offers with sequence numbers 4 and 5, and then {@code callbacks}. */
  private void appendTwoOffers(Entry... callbacks) {
    insertAfter(BUY_FINAL, callbacks);
    insertAfter(BUY_FINAL, Entry.createOffer(0, 4, BUSY_BUY), Entry.createOffer(0, 5, BUSY_BUY));
  }

  private void replaceEntry(Entry original, Entry replacement) {
    entries.set(entries.indexOf(original), replacement);
  }

  private static Outcome createFill(Request taker, int price) {
    var trade =
        new Event(
            Event.TRADE,
            taker.firm(),
            taker.orderId(),
            0,
            1,
            OrderFlags.SELL,
            price,
            taker.quantity());
    return new Outcome(ResultCode.FILLED, taker.quantity(), 0, List.of(trade));
  }

  private static Entry createResponse(
      long sequence,
      Request request,
      ResponseStatus status,
      int resultCode,
      int tradedQuantity,
      int restingQuantity,
      int epoch,
      long step) {
    return new Entry(
        Kind.RESPONSE,
        1_000,
        sequence,
        request.firm(),
        status.ordinal(),
        resultCode,
        request.orderId(),
        tradedQuantity,
        request.price(),
        request.quantity(),
        restingQuantity,
        epoch,
        step);
  }

  private static Entry createEvent(
      long sequence, EventKind kind, Request order, int quantity, int epoch) {
    return new Entry(
        Kind.EVENT,
        2_000,
        sequence,
        order.firm(),
        kind.ordinal(),
        order.flags(),
        order.orderId(),
        0,
        100,
        quantity,
        0,
        epoch,
        2);
  }
}
