package dev.novara.audit.check;

import dev.novara.audit.check.LogStep.Event;
import dev.novara.audit.check.LogStep.Outcome;
import dev.novara.audit.record.Entry;
import dev.novara.audit.record.Entry.Kind;
import dev.novara.audit.record.Request;
import dev.novara.audit.record.Venue;
import dev.novara.client.EventKind;
import dev.novara.client.ResponseStatus;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.TickSizeCodes;
import dev.novara.protocol.VenueLimit;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A history for tests to change: a sell rests, a buy is BUSY, a buy trades and is revoked, and a
 * buy trades in the next epoch.
 */
@SuppressWarnings("EnumOrdinal") // Entries store ordinals.
abstract class CorrectHistory {
  static final Venue VENUE = new Venue(1, 4, 10, 5_000, 10_000_000, 0);
  static final long TICK_SIZE_CODE = TickSizeCodes.encodeSize(BigDecimal.ONE);
  static final Request SELL = new Request(0, OrderType.LIMIT, OrderFlags.SELL, 1, 0, 100, 5);
  static final Request BUSY_BUY = new Request(1, OrderType.LIMIT, OrderFlags.BUY, 2, 0, 90, 1);
  static final Request REVOKED_BUY = new Request(2, OrderType.IOC, OrderFlags.BUY, 1, 0, 100, 1);
  static final Request BUY = new Request(1, OrderType.IOC, OrderFlags.BUY, 1, 0, 101, 2);
  static final Outcome RESTS = new Outcome(ResultCode.RESTING, 0, 0, List.of());

  static final Entry SELL_RESPONSE =
      createResponse(0, SELL, ResponseStatus.ACCEPTED, ResultCode.RESTING, 0, 5, 1, 1);
  static final Entry BUSY_RESPONSE =
      createResponse(1, BUSY_BUY, ResponseStatus.BUSY, 0, 0, 0, 0, 0);
  static final Entry REVOKED_RESPONSE =
      createResponse(2, REVOKED_BUY, ResponseStatus.FILLED, ResultCode.FILLED, 1, 0, 1, 2);
  static final Entry BUY_RESPONSE =
      createResponse(3, BUY, ResponseStatus.FILLED, ResultCode.FILLED, 2, 0, 2, 2);
  static final Entry REVOKED_FILL = createEvent(0, EventKind.MAKER_FILL, SELL, 1, 1);
  static final Entry MAKER_FILL = createEvent(1, EventKind.MAKER_FILL, SELL, 2, 2);
  static final Entry TAKER_FILL = createEvent(2, EventKind.TAKER_FILL, BUY, 2, 2);
  static final Entry SELL_FINAL = SELL_RESPONSE.copyAs(Kind.FINAL, 1_000_000);
  static final Entry BUY_FINAL = BUY_RESPONSE.copyAs(Kind.FINAL, 1_000_000);
  static final Entry REVOCATION = REVOKED_RESPONSE.copyAs(Kind.REVOKED, 0);
  static final Entry FILL_REVOCATION = REVOKED_FILL.copyAs(Kind.EVENT_REVOKED, 0);

  final List<Entry> entries =
      new ArrayList<>(
          List.of(
              Entry.createOpen(0, 0, 0, 0, false),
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
  final List<LogStep> log =
      new ArrayList<>(
          List.of(new LogStep(1, 1, SELL, RESTS), new LogStep(2, 2, BUY, createFill(BUY, 100))));
  final RunHistory history = new RunHistory();
  final List<Outage> outages = history.outages;
  final Map<VenueLimit, Long> initialLimits = new EnumMap<>(VenueLimit.class);
  final List<ControlStep> confirmedControls = new ArrayList<>();
  final Findings findings = new Findings();

  Set<Promise> checkHistory() {
    var timings = new Timings(VENUE);
    var lane = new LaneChecker(0, entries, VENUE, history, findings, timings);
    lane.check();
    timings.report(findings);
    var logChecker =
        new LogChecker(VENUE, List.of(lane), createControlChecker(), _ -> 0, history, findings);
    log.forEach(logChecker);
    logChecker.finish();
    return findings.getBrokenPromises();
  }

  ControlChecker createControlChecker() {
    return new ControlChecker(initialLimits, confirmedControls, Set.of(TICK_SIZE_CODE), findings);
  }

  void insertAfter(Entry predecessor, Entry... insertions) {
    entries.addAll(entries.indexOf(predecessor) + 1, List.of(insertions));
  }

  /** Appends the offers with sequence numbers 4 and 5, and then {@code callbacks}. */
  void appendTwoOffers(Entry... callbacks) {
    insertAfter(BUY_FINAL, callbacks);
    insertAfter(BUY_FINAL, Entry.createOffer(0, 4, BUSY_BUY), Entry.createOffer(0, 5, BUSY_BUY));
  }

  void replaceEntry(Entry original, Entry replacement) {
    entries.set(entries.indexOf(original), replacement);
  }

  static Outcome createFill(Request taker, int price) {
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

  static Entry createResponse(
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

  static Entry createEvent(long sequence, EventKind kind, Request order, int quantity, int epoch) {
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
