package dev.novara.audit.check;

import dev.novara.audit.check.LaneChecker.Result;
import dev.novara.audit.check.LogStep.Event;
import dev.novara.audit.check.LogStep.Outcome;
import dev.novara.audit.record.Entry;
import dev.novara.audit.record.Request;
import dev.novara.audit.record.Venue;
import dev.novara.client.EventKind;
import dev.novara.client.RejectReason;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.VenueLimit;
import dev.novara.protocol.feed.FeedRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;

/**
 * Checks the final steps, in order from step 1, against the reference book and the lanes' outcomes.
 */
final class LogChecker implements Consumer<LogStep> {
  /** Classifying an unclaimed step scans its lane's record, so later ones count as P5. */
  private static final int MAX_CLASSIFIED_STEP_COUNT = 20;

  private static final EventKind[] EVENT_KINDS = EventKind.values();

  private record LaneEvent(
      EventKind kind,
      long step,
      int epoch,
      int firm,
      long orderId,
      int side,
      int price,
      int quantity,
      int restingQuantity) {}

  private final Venue venue;
  private final List<LaneChecker> lanes;
  private final Findings findings;
  private final int lastLegacyEpoch;
  private final RunHistory history;
  private final DisconnectTimeChecker disconnectTimeChecker;
  private final ReferenceBook book;
  private final PriorityQueue<LaneChecker> lanesByNextFinalStep =
      new PriorityQueue<>(Comparator.comparingLong(LogChecker::getNextFinalStep));
  private final NavigableMap<Long, Integer> epochByFirstStep = new TreeMap<>();
  private final long[] countByResultCode = new long[256];
  private final boolean permitsUnclaimedMalformedSteps;
  private final boolean permitsProbes;
  private final ControlChecker controlChecker;
  private final BandMoveChecker bandMoveChecker;
  private final RateChecker rateChecker;
  private final RegistrationChecker registrationChecker;
  private final ConfirmationChecker confirmationChecker;
  private final NavigableMap<Long, List<LaneChecker>> lanesByViewStep = new TreeMap<>();

  /** A replay omits the steps that are logged as malformed. */
  private long unresolvedRequestCount;

  private long lastStep;
  private int lastEpoch;
  private long lastTimeMicros;
  private int unclaimedStepCount;

  /** What the target of the last step had before it. */
  private int targetQuantity;

  /** {@code lanes} has every client by index, already checked unless it was truncated. */
  LogChecker(
      Venue venue,
      List<LaneChecker> lanes,
      ControlChecker controlChecker,
      IntUnaryOperator hostByEpoch,
      RunHistory history,
      Findings findings) {
    this.history = history;
    lastLegacyEpoch = history.lastLegacyEpoch;
    disconnectTimeChecker =
        new DisconnectTimeChecker(
            venue, lane -> lanes.get(lane).getEntries(), hostByEpoch, history, findings);
    this.venue = venue;
    this.lanes = lanes;
    this.findings = findings;
    this.controlChecker = controlChecker;
    bandMoveChecker = new BandMoveChecker(findings);
    rateChecker = new RateChecker(findings);
    registrationChecker = new RegistrationChecker(findings);
    confirmationChecker = new ConfirmationChecker(history, findings);
    book = new ReferenceBook(venue.bookCapacity(), venue.firmCount());
    permitsProbes = lanes.stream().anyMatch(LaneChecker::hasResumed);
    for (LaneChecker lane : lanes) {
      unresolvedRequestCount += lane.countUnresolvedRequests();
      if (lane.getDrainedStep() >= 0) {
        lanesByViewStep.computeIfAbsent(lane.getViewStep(), _ -> new ArrayList<>()).add(lane);
      }
    }
    lanesByNextFinalStep.addAll(lanes);
    // A move logs a probe, and cannot resolve malformed requests. The log does not name their lane.
    permitsUnclaimedMalformedSteps =
        lanes.stream().anyMatch(lane -> lane.hasMoved() || !lane.isChecked());
  }

  /** Returns whether the log hides the request that has {@code resultCode}. */
  static boolean isLoggedAsMalformed(int resultCode) {
    return resultCode == ResultCode.RATE_LIMIT
        || (resultCode >= ResultCode.INVALID_TYPE && resultCode <= ResultCode.INVALID_FIRM);
  }

  ReferenceBook getBook() {
    return book;
  }

  @Override
  public void accept(LogStep step) {
    if (step.step() != lastStep + 1 || step.epoch() < lastEpoch) {
      findings.addViolation(
          Promise.P5, step + " follows step " + lastStep + " of epoch " + lastEpoch);
    }
    if (step.timeMicros() < lastTimeMicros) {
      findings.addViolation(Promise.P5, step + " follows a step of the time " + lastTimeMicros);
    }
    lastTimeMicros = step.timeMicros();
    if (step.epoch() != lastEpoch) {
      epochByFirstStep.put(step.step(), step.epoch());
    }
    lastStep = step.step();
    lastEpoch = step.epoch();
    countByResultCode[step.outcome().resultCode()]++;
    targetQuantity = book.getRestingQuantity(step.request().firm(), step.request().targetOrderId());
    checkOutcome(step, book.apply(step.request()));
    checkClaims(step);
    step.outcome().events().forEach(event -> checkLaneEvents(step, event));
    lanesByViewStep.getOrDefault(lastStep, List.of()).forEach(this::checkViews);
  }

  /** Checks what remains after the last step. */
  void finish() {
    for (LaneChecker lane : lanes) {
      lane.finalResults.forEach(
          result ->
              findings.addViolation(Promise.P4, "the log lacks the final " + result.response()));
      lane.finalEvents.forEach(
          event -> findings.addViolation(Promise.P4, "the log lacks the final " + event));
      for (Entry revocation : lane.revocations) {
        Map.Entry<Long, Integer> epoch = epochByFirstStep.floorEntry(revocation.step());
        if (epoch != null
            && revocation.step() <= lastStep
            && epoch.getValue() == revocation.epoch()) {
          findings.addViolation(Promise.P6, "the log has the epoch and step of " + revocation);
        }
      }
    }
    for (int firm = 0; firm < venue.firmCount(); firm++) {
      if (Venue.hasCancelOnDisconnect(firm) && !book.getOpenOrders(firm).isEmpty()) {
        findings.addViolation(
            Promise.DISCONNECT, "firm " + firm + " has resting orders after its client closed");
      }
    }
    for (int lane = 0; lane < lanes.size(); lane++) {
      confirmationChecker.checkLane(lanes.get(lane).connections, venue.getFirms(lane));
    }
    history.fixPeriods.forEach(
        period -> period.records().forEach(confirmationChecker::checkLogons));
    findings.addCount("steps", lastStep);
    findings.addCount("epochs with steps", epochByFirstStep.size());
    findings.addCount("long orders", countByResultCode[ResultCode.PENDING]);
    for (int code = ResultCode.BOOK_FULL; code <= ResultCode.PRICE_BAND; code++) {
      if (code == ResultCode.BOOK_FULL || code >= ResultCode.HALTED) {
        String reason = RejectReason.fromCode(code).name().toLowerCase(Locale.ROOT);
        findings.addCount("rejected: " + reason, countByResultCode[code]);
      }
    }
    controlChecker.finish();
  }

  private void checkViews(LaneChecker lane) {
    for (FirmViews views : lane.getViews()) {
      for (int firm : venue.getFirms(lanes.indexOf(lane))) {
        findings.addCount("compared positions", 1);
        if (views.getPosition(firm) != book.getPosition(firm)
            || !views.getOpenOrders(firm).equals(book.getOpenOrders(firm))) {
          findings.addViolation(
              Promise.POSITIONS,
              "at step %d, firm %d sees %d and %.500s, but the log gives %d and %.500s"
                  .formatted(
                      lastStep,
                      firm,
                      views.getPosition(firm),
                      views.getOpenOrders(firm),
                      book.getPosition(firm),
                      book.getOpenOrders(firm)));
        }
      }
    }
  }

  private void checkOutcome(LogStep step, Outcome expected) {
    Request request = step.request();
    Outcome actual = step.outcome();
    if (actual.resultCode() == ResultCode.PENDING
        && expected.resultCode() < ResultCode.DUPLICATE_ID) {
      // The work budget decides which orders are long, and how much of them the first response has.
      int traded = (int) expected.detail();
      List<Event> events = new ArrayList<>(expected.events());
      boolean isClose =
          request.type() == OrderType.CONTROL
              && ReferenceControls.decodeControl(request).kind() == ControlKind.CLOSE;
      events.add(
          new Event(
              Event.COMPLETION,
              isClose ? FeedRecord.HIDDEN_FIRM : request.firm(),
              request.orderId(),
              0,
              0,
              0,
              traded,
              book.getRestingQuantity(request.firm(), request.orderId())));
      long detail = expected.detail() - traded + Math.min(actual.detail() & 0xFFFF_FFFFL, traded);
      expected = new Outcome(ResultCode.PENDING, detail, expected.removedPrice(), events);
    }
    if (!expected.equals(actual)) {
      findings.addViolation(
          Promise.MATCHING, "%.1500s: expected %.1500s".formatted(step, expected));
    }
  }

  /** Requires exactly one client to have been told that this step is its final result. */
  private void checkClaims(LogStep step) {
    int claimCount = 0;
    Result result = null;
    while (getNextFinalStep(lanesByNextFinalStep.element()) <= step.step()) {
      LaneChecker lane = lanesByNextFinalStep.remove();
      result = lane.finalResults.removeFirst();
      checkClaim(step, result, lanes.indexOf(lane));
      lanesByNextFinalStep.add(lane);
      claimCount++;
    }
    Request request = step.request();
    if (request.type() != OrderType.CONTROL && step.epoch() > lastLegacyEpoch) {
      controlChecker.checkRequest(step.step());
    }
    registrationChecker.checkStep(
        step, claimCount > 0 || isOfGateway(step), step.epoch() <= lastLegacyEpoch);
    disconnectTimeChecker.checkStep(step, result);
    confirmationChecker.addStep(step, result);
    if (claimCount > 1) {
      findings.addViolation(Promise.P5, claimCount + " final results name " + step);
    } else if (request.type() == OrderType.DISCONNECT_CANCEL) {
      findings.addCount("disconnect cancels", 1);
      checkIsRegistered(step);
    } else if (request.type() == OrderType.CONTROL) {
      ControlStep control = ReferenceControls.decodeControl(request);
      if (control.kind() == ControlKind.SET_CANCEL_ON_DISCONNECT) {
        checkRegistrationStep(step, control);
      } else {
        controlChecker.checkControl(step.step(), control);
        bandMoveChecker.checkControl(step, control);
        if (control.operand() == VenueLimit.MAX_REQUEST_RATE.getCode()) {
          rateChecker.restartWindows();
        }
      }
    } else if (claimCount == 0 && requiresClaim(request)) {
      Promise promise =
          ++unclaimedStepCount > MAX_CLASSIFIED_STEP_COUNT
              ? Promise.P5
              : getLane(request.firm()).classifyUnclaimedStep(request.firm(), request.orderId());
      findings.addViolation(promise, "no client has a final result for " + step);
    }
  }

  /**
   * Each bind of a network firm logs its timeout, which is 0 if the firm has not asked for one. No
   * firm asks to end a registration, so only the cancel of its orders can do that.
   */
  private void checkRegistrationStep(LogStep step, ControlStep control) {
    int firm = control.firm();
    boolean isFixFirm = isOfGateway(step);
    if (control.value() == 0 && (isFixFirm || venue.isNetworkFirm(firm))) {
      findings.addCount("binds without a registration", 1);
    } else {
      checkIsRegistered(step);
    }
    if (control.operand() != 0 && !isFixFirm) {
      findings.addViolation(Promise.DISCONNECT, "no FIX session can have bound for " + step);
    }
    if (control.value() == 0
        && Venue.hasCancelOnDisconnect(firm)
        && (isFixFirm || getLane(firm).isChecked())
        && !book.getOpenOrders(firm).isEmpty()) {
      findings.addViolation(
          Promise.DISCONNECT, "the firm has resting orders, and did not ask for " + step);
    }
  }

  /** Garbage in a lane's session record may register any firm of that lane. */
  private void checkIsRegistered(LogStep step) {
    int firm = step.request().firm();
    if (!Venue.hasCancelOnDisconnect(firm) && (getLane(firm).isChecked() || isOfGateway(step))) {
      findings.addViolation(Promise.DISCONNECT, "the firm did not ask for " + step);
    }
  }

  private boolean isOfGateway(LogStep step) {
    return !history.fixPeriods.isEmpty()
        && step.request().firm() % venue.laneCount() == history.uncheckedLane
        && step.epoch() > history.lastLaneGatewayEpoch;
  }

  private boolean requiresClaim(Request request) {
    if (request.type() != OrderType.MALFORMED) {
      return getLane(request.firm()).isChecked();
    }
    return !permitsUnclaimedMalformedSteps
        && !(permitsProbes && request.quantity() == ResultCode.INVALID_ID)
        && --unresolvedRequestCount < 0;
  }

  private void checkClaim(LogStep step, Result result, int lane) {
    Entry response = result.response();
    Request request = step.request();
    Outcome outcome = step.outcome();
    int restingQuantity =
        outcome.resultCode() == ResultCode.RESTING
            ? book.getRestingQuantity(request.firm(), request.orderId())
            : 0;
    if (response.step() != step.step()
        || response.epoch() != step.epoch()
        || !getLoggedForm(result.offer().toRequest(), response.flags(), lane).equals(request)
        || response.flags() != outcome.resultCode()
        || response.detail() != outcome.detail()
        || response.restingQuantity() != restingQuantity) {
      findings.addViolation(Promise.P4, result + " was final, but the log has " + step);
    }
    if (request.type() != OrderType.MALFORMED && !result.isReplayed()) {
      rateChecker.checkRequest(result, getRateLimit(request));
    }
  }

  private Request getLoggedForm(Request request, int resultCode, int lane) {
    int code;
    // Amends and day orders are malformed before release 0.3.0.
    boolean isUpgraded = lastEpoch > lastLegacyEpoch;
    boolean isAmend = isUpgraded && request.type() == OrderType.AMEND;
    if (!isAmend && (request.type() < OrderType.LIMIT || request.type() > OrderType.MASS_CANCEL)) {
      code = ResultCode.INVALID_TYPE;
    } else if ((request.flags() & ~OrderFlags.getValidFlags(request.type())) != 0
        || (!isUpgraded && OrderFlags.isDayOrder(request.type(), request.flags()))) {
      code = ResultCode.INVALID_FLAGS;
    } else if (request.orderId() < 1) {
      code = ResultCode.INVALID_ID;
    } else if (request.firm() >= venue.firmCount()
        || venue.getClientIndex(request.firm()) != lane) {
      code = ResultCode.INVALID_FIRM;
    } else if (resultCode == ResultCode.RATE_LIMIT && getRateLimit(request) != VenueLimit.NONE) {
      // Whether the rate was exceeded depends on revoked requests too, which the log lacks.
      code = resultCode;
    } else {
      return isAmend ? resolveAmend(request) : request;
    }
    return new Request(0, OrderType.MALFORMED, 0, 0, 0, 0, code);
  }

  private Request resolveAmend(Request amend) {
    long quantity = targetQuantity == 0 ? 1 : (long) targetQuantity + amend.quantity();
    return quantity > 0
        ? new Request(
            amend.firm(),
            OrderType.REPLACE,
            amend.flags(),
            amend.orderId(),
            amend.targetOrderId(),
            amend.price(),
            (int) quantity)
        : new Request(
            amend.firm(), OrderType.CANCEL, 0, amend.orderId(), amend.targetOrderId(), 0, 0);
  }

  private long getRateLimit(Request request) {
    return switch (request.type()) {
      case OrderType.CANCEL, OrderType.REDUCE, OrderType.MASS_CANCEL -> VenueLimit.NONE;
      default -> book.getControls().getLimit(request.firm(), VenueLimit.MAX_REQUEST_RATE);
    };
  }

  private void checkLaneEvents(LogStep step, Event event) {
    if (event.kind() == Event.COMPLETION && event.takerFirm() == FeedRecord.HIDDEN_FIRM) {
      return;
    }
    if (event.kind() == Event.COMPLETION) {
      checkLaneEvent(
          new LaneEvent(
              EventKind.COMPLETE,
              step.step(),
              step.epoch(),
              event.takerFirm(),
              event.takerOrderId(),
              0,
              0,
              event.price(),
              event.quantity()));
      return;
    }
    boolean isTrade = event.kind() == Event.TRADE;
    checkLaneEvent(
        new LaneEvent(
            isTrade ? EventKind.MAKER_FILL : EventKind.CANCEL,
            step.step(),
            step.epoch(),
            event.makerFirm(),
            event.makerOrderId(),
            event.makerSide(),
            event.price(),
            event.quantity(),
            0));
    if (isTrade) {
      checkLaneEvent(
          new LaneEvent(
              EventKind.TAKER_FILL,
              step.step(),
              step.epoch(),
              event.takerFirm(),
              event.takerOrderId(),
              1 - event.makerSide(),
              event.price(),
              event.quantity(),
              0));
    }
  }

  private void checkLaneEvent(LaneEvent expected) {
    LaneChecker lane = getLane(expected.firm());
    while (!lane.finalEvents.isEmpty() && lane.finalEvents.getFirst().step() < expected.step()) {
      findings.addViolation(
          Promise.P4, "the log lacks the final " + lane.finalEvents.removeFirst());
    }
    if (lane.finalEvents.isEmpty() || lane.finalEvents.getFirst().step() > expected.step()) {
      if (expected.step() <= lane.getDrainedStep() || !lane.finalEvents.isEmpty()) {
        findings.addViolation(Promise.CALLBACKS, "its client has no final " + expected);
      }
      return;
    }
    Entry entry = lane.finalEvents.removeFirst();
    EventKind kind = EVENT_KINDS[entry.type()];
    var actual =
        new LaneEvent(
            kind,
            entry.step(),
            entry.epoch(),
            entry.firm(),
            entry.orderId(),
            kind == EventKind.COMPLETE ? 0 : entry.flags(),
            entry.price(),
            entry.quantity(),
            entry.restingQuantity());
    if (!actual.equals(expected)) {
      findings.addViolation(Promise.P4, actual + " was final, but the log gives " + expected);
    }
  }

  private LaneChecker getLane(int firm) {
    return lanes.get(venue.getClientIndex(firm));
  }

  private static long getNextFinalStep(LaneChecker lane) {
    return lane.finalResults.isEmpty()
        ? Long.MAX_VALUE
        : lane.finalResults.getFirst().response().step();
  }
}
