package dev.novara.audit.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.audit.record.Entry;
import dev.novara.audit.record.Entry.Kind;
import dev.novara.audit.record.Entry.ResumeState;
import dev.novara.audit.record.Request;
import dev.novara.audit.record.Venue;
import dev.novara.client.ResponseStatus;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * The client of the correct history dies before the outcomes of its last buy, and the next one
 * resumes from step 1. Each test changes one thing in that.
 */
class DoctoredReplayTest extends CorrectHistory {
  private static final Entry REPLAYED_SELL = createReplayed(SELL, SELL_RESPONSE);
  private static final Entry REPLAYED_BUY = createReplayed(BUY, BUY_RESPONSE);
  private static final Entry REPLAYED_FILL = MAKER_FILL.copyWithSequence(0);
  private static final Entry REPLAYED_FILL_FINAL = REPLAYED_FILL.copyAs(Kind.EVENT_FINAL, 0);
  private static final Entry RESUMED = Entry.createMarker(Kind.RESUMED, 0, 0, 1);
  private static final Entry STEPS_REVOKED = Entry.createStepsRevoked(0, 1, 2, 2);
  private static final Entry STORED_RESPONSE = createRestingResponse(BUSY_BUY, 3);
  private static final Entry SELLER_POSITION = createPosition(0, -2);
  private static final Entry SELLER_ORDER =
      new Entry(Kind.TRACKED_ORDER, 0, 0, 0, 0, OrderFlags.SELL, 1, 0, 100, 3, 0, 0, 0);

  DoctoredReplayTest() {
    Entry takerFinal = TAKER_FILL.copyAs(Kind.EVENT_FINAL, 0);
    entries.removeAll(List.of(takerFinal, BUY_FINAL));
    insertAfter(
        MAKER_FILL.copyAs(Kind.EVENT_FINAL, 0),
        RESUMED,
        Entry.createOpen(0, 0, 0, 0, false),
        REPLAYED_SELL,
        REPLAYED_BUY,
        REPLAYED_FILL,
        REPLAYED_FILL_FINAL,
        TAKER_FILL,
        takerFinal,
        SELLER_POSITION,
        createPosition(1, 2),
        SELLER_ORDER);
  }

  @Test
  void acceptsTheCorrectReplay() {
    assertThat(checkHistory()).isEmpty();
  }

  @Test
  void acceptsARevocationOfTheEarlierClientOnlyBeforeTheReplay() {
    entries.remove(REVOCATION);
    entries.add(entries.indexOf(REPLAYED_SELL), REVOCATION);
    assertThat(checkHistory()).isEmpty();
    entries.remove(REVOCATION);
    insertAfter(REPLAYED_SELL, REVOCATION);
    assertThat(checkHistory()).containsExactly(Promise.P6);
  }

  @Test
  void rejectsARevocationWithoutAnOriginalAfterAResume() {
    entries.add(entries.indexOf(REPLAYED_SELL), REVOCATION.copyWithSequence(9));
    assertThat(checkHistory()).containsExactly(Promise.P6);
  }

  @Test
  void acceptsARepeatedRevocationAfterAResumeOnlyFromAnInterruptedPoll() {
    entries.add(entries.indexOf(REPLAYED_SELL), REVOCATION);
    assertThat(checkHistory()).isEmpty();
    markLastPollComplete();
    assertThat(checkHistory()).containsExactly(Promise.P6);
  }

  @Test
  void rejectsTheRevocationOfAnUndeliveredEvent() {
    entries.add(entries.indexOf(REPLAYED_SELL), FILL_REVOCATION.copyWithSequence(3));
    assertThat(checkHistory()).containsExactly(Promise.P6);
  }

  @Test
  void acceptsAnEventBeforeItsRevocationOnlyFromAnInterruptedPoll() {
    entries.addAll(
        entries.indexOf(REPLAYED_SELL),
        List.of(REVOKED_FILL.copyWithSequence(3), FILL_REVOCATION.copyWithSequence(3)));
    assertThat(checkHistory()).isEmpty();
    markLastPollComplete();
    assertThat(checkHistory()).containsExactly(Promise.CALLBACKS);
  }

  @Test
  void acceptsAFirstResponseAfterAResumeOnlyFromAnInterruptedPoll() {
    addStoredResponses(STORED_RESPONSE);
    assertThat(checkHistory()).isEmpty();
    markLastPollComplete();
    assertThat(checkHistory()).containsExactly(Promise.CALLBACKS);
  }

  @Test
  void rejectsAStoredResponseWithAnotherPrice() {
    var request = new Request(BUSY_BUY.firm(), OrderType.LIMIT, 0, BUSY_BUY.orderId(), 0, 91, 1);
    addStoredResponses(createRestingResponse(request, 3));
    assertThat(checkHistory()).containsExactly(Promise.CALLBACKS);
  }

  @Test
  void rejectsTwoStoredResponsesToOneRequest() {
    addStoredResponses(STORED_RESPONSE, createRestingResponse(BUSY_BUY, 4));
    assertThat(checkHistory()).containsExactly(Promise.CALLBACKS);
  }

  @Test
  void rejectsASecondDeliveryByTheResumedClient() {
    entries.remove(REVOCATION);
    entries.addAll(entries.indexOf(REPLAYED_SELL), List.of(REVOKED_RESPONSE, REVOCATION));
    entries.set(entries.indexOf(RESUMED) + 1, Entry.createOpen(0, 4, 0, 0, false));
    assertThat(checkHistory()).isEmpty();
    entries.add(entries.indexOf(REVOCATION), REVOKED_RESPONSE);
    assertThat(checkHistory()).containsExactly(Promise.CALLBACKS);
  }

  @Test
  void rejectsAFinalRejectionWithTheStepOfAnotherResult() {
    Entry rejection =
        createResponse(4, BUSY_BUY, ResponseStatus.REJECTED, ResultCode.RATE_LIMIT, 0, 0, 1, 1);
    addStoredResponses(rejection);
    replaceEntry(rejection.copyAs(Kind.REVOKED, 0), rejection.copyAs(Kind.FINAL, 0));
    assertThat(checkHistory()).containsExactly(Promise.P5);
  }

  @Test
  void rejectsTheRevocationOfAStoredEventThatTheLogHas() {
    Entry fill = MAKER_FILL.copyWithSequence(3);
    entries.addAll(
        entries.indexOf(REPLAYED_SELL), List.of(fill, fill.copyAs(Kind.EVENT_REVOKED, 0)));
    assertThat(checkHistory()).containsExactly(Promise.P6);
  }

  @Test
  void rejectsARevocationOfTheEarlierClientByARemoteClient() {
    entries.remove(REVOCATION);
    entries.add(entries.indexOf(REPLAYED_SELL), REVOCATION);
    var remoteVenue = new Venue(1, 4, 10, 5_000, 10_000_000, 1);
    new LaneChecker(0, entries, remoteVenue, history, findings, new Timings(VENUE)).check();
    assertThat(findings.getBrokenPromises()).containsExactly(Promise.P6);
  }

  @Test
  void rejectsARevocationOfTheEarlierClientAfterTheRecovery() {
    entries.remove(REVOCATION);
    entries.addAll(
        entries.indexOf(REPLAYED_SELL),
        List.of(Entry.createMarker(Kind.CONNECTED, 0, 0, 0), REVOCATION));
    assertThat(checkHistory()).containsExactly(Promise.P6);
  }

  @Test
  void acceptsARevokedRangeInsteadOfARevocationOnlyIfTheStateIsLost() {
    entries.remove(REVOCATION);
    insertAfter(REPLAYED_SELL, STEPS_REVOKED);
    Entry lost = Entry.createResumed(0, 1, ResumeState.LOST);
    replaceEntry(RESUMED, lost);
    assertThat(checkHistory()).isEmpty();
    replaceEntry(lost, Entry.createResumed(0, 1, ResumeState.KEPT));
    assertThat(checkHistory()).containsExactly(Promise.P6);
  }

  @Test
  void rejectsAnInheritedResultThatNoRangeIncludes() {
    entries.remove(REVOCATION);
    insertAfter(REPLAYED_SELL, Entry.createStepsRevoked(0, 1, 3, 2));
    replaceEntry(RESUMED, Entry.createResumed(0, 1, ResumeState.LOST));
    assertThat(checkHistory()).containsExactly(Promise.P6);
  }

  @Test
  void rejectsTheReplayOfAnEpochBeforeTheRevokedStepsOfTheLast() {
    insertAfter(REPLAYED_BUY, STEPS_REVOKED);
    replaceEntry(RESUMED, Entry.createResumed(0, 1, ResumeState.LOST));
    assertThat(checkHistory()).containsExactly(Promise.CALLBACKS);
  }

  @Test
  void rejectsTheRevocationOfAnOpenResultThatTheLogHas() {
    entries.add(entries.indexOf(REPLAYED_SELL), BUY_FINAL.copyAs(Kind.REVOKED, 0));
    assertThat(checkHistory()).containsExactly(Promise.P6);
  }

  @Test
  void rejectsAFillFromBeforeTheResumeStep() {
    replaceEntry(RESUMED, Entry.createMarker(Kind.RESUMED, 0, 0, 3));
    entries.remove(REPLAYED_SELL);
    assertThat(checkHistory()).contains(Promise.P4, Promise.POSITIONS);
  }

  @Test
  void rejectsAReplayWithoutAFill() {
    entries.removeAll(List.of(REPLAYED_FILL, REPLAYED_FILL_FINAL));
    assertThat(checkHistory()).contains(Promise.P4, Promise.POSITIONS);
  }

  @Test
  void rejectsAReplayWithoutAnOpenResult() {
    entries.remove(REPLAYED_BUY);
    assertThat(checkHistory()).containsExactly(Promise.P5);
  }

  @Test
  void rejectsTheReplayOfABusyRequest() {
    insertAfter(REPLAYED_BUY, createReplayed(BUSY_BUY, SELL_RESPONSE));
    assertThat(checkHistory()).containsExactly(Promise.P2);
  }

  @Test
  void rejectsAWrongTrackedPosition() {
    insertAfter(SELLER_POSITION, createPosition(0, -4));
    assertThat(checkHistory()).containsExactly(Promise.POSITIONS);
  }

  @Test
  void rejectsAMissingTrackedOrder() {
    entries.remove(SELLER_ORDER);
    assertThat(checkHistory()).containsExactly(Promise.POSITIONS);
  }

  private void markLastPollComplete() {
    int resumeIndex = entries.indexOf(RESUMED);
    long sequence = entries.get(resumeIndex + 1).sequence();
    entries.set(resumeIndex + 1, Entry.createOpen(0, sequence, 0, resumeIndex, true));
  }

  /**
   * The first client leaves request 4 unanswered. The next one delivers and revokes each response.
   */
  private void addStoredResponses(Entry... responses) {
    entries.add(entries.indexOf(RESUMED), Entry.createOffer(0, 4, BUSY_BUY));
    entries.set(entries.indexOf(RESUMED) + 1, Entry.createOpen(0, 5, 0, 0, false));
    for (Entry response : responses) {
      entries.addAll(
          entries.indexOf(REPLAYED_SELL), List.of(response, response.copyAs(Kind.REVOKED, 0)));
    }
  }

  private static Entry createRestingResponse(Request request, long step) {
    return createResponse(4, request, ResponseStatus.ACCEPTED, ResultCode.RESTING, 0, 1, 2, step);
  }

  private static Entry createPosition(int firm, long position) {
    return new Entry(Kind.TRACKED_POSITION, 0, 0, firm, 0, 0, 0, position, 0, 0, 0, 0, 0);
  }

  private static Entry createReplayed(Request request, Entry response) {
    return new Entry(
        Kind.REPLAYED,
        0,
        response.detail(),
        request.firm(),
        request.type() | response.flags() << Byte.SIZE,
        request.flags(),
        request.orderId(),
        0,
        request.price(),
        request.quantity(),
        response.restingQuantity(),
        response.epoch(),
        response.step());
  }
}
