package dev.novara.gateway.owner;

import dev.novara.gateway.orders.Command;
import dev.novara.gateway.orders.CommandHandler;
import dev.novara.gateway.orders.DisconnectState;
import dev.novara.gateway.orders.FinalStep;
import dev.novara.gateway.orders.FinalStep.Event;
import dev.novara.gateway.orders.Instrument;
import dev.novara.gateway.orders.LaneRequest;
import dev.novara.gateway.orders.MassStatus;
import dev.novara.gateway.orders.MassStatusRequest;
import dev.novara.gateway.orders.OpenOrderIndex;
import dev.novara.gateway.orders.Order;
import dev.novara.gateway.orders.OrderTable;
import dev.novara.gateway.orders.PendingRequests;
import dev.novara.gateway.orders.ProvisionalNotices;
import dev.novara.gateway.orders.ProvisionalNotices.ResultName;
import dev.novara.gateway.orders.Rejection;
import dev.novara.gateway.orders.Reports;
import dev.novara.gateway.orders.RequestOrigin;
import dev.novara.gateway.orders.ResultHandler;
import dev.novara.gateway.orders.TickSizes;
import dev.novara.gateway.orders.UpgradedOrders;
import dev.novara.gateway.session.FixSession;
import dev.novara.gateway.session.SessionListener;
import dev.novara.gateway.session.SessionStore;
import dev.novara.gateway.store.Store;
import dev.novara.gateway.store.Store.Counter;
import dev.novara.gateway.transport.Logon;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ResultCode;
import java.time.Duration;
import org.agrona.concurrent.EpochMicroClock;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;
import quickfix.Message;
import quickfix.field.ClOrdID;

/** Joins one firm's session, orders and notices. Its session thread alone uses it. */
public final class Firm implements SessionListener {
  public final FixSession session;
  public final SessionStore sessionStore;
  public final OrderTable orders;
  public final PendingRequests pendingRequests;
  public final ResultHandler results;
  public final DisconnectState disconnectState;
  public final UpgradedOrders upgradedOrders;
  public final TickSizes tickSizes;

  private final ProvisionalNotices notices;

  private final CommandHandler commands;
  private final MassStatus massStatus;
  private final Venue venue;
  private @Nullable Logon waitingLogon;
  private boolean areEarlierResultsReported;
  private boolean isRegistrationRequested;
  private boolean hasProvisionalResults;
  private boolean hasVenueStatus;
  private boolean reportsForeignOrders = true;

  /** The age of the command that is being executed. */
  private long commandAgeNanos;

  // The firm's position in the log.
  private final Counter appliedStep;
  private final Counter appliedPartCount;

  /** What the firm needs of its owner. */
  public interface Venue {
    /**
     * Sends it after the next commit. {@code ageNanos} is the time since the firm first sent it.
     */
    void submitRequest(LaneRequest request, long ageNanos);

    /** Runs {@code action} once the steps that the gateway has read are reported. */
    void runAfterResults(Runnable action);

    /** Runs {@code action} once a new commit is final, and the output before it is released. */
    void runAfterCommit(Runnable action);

    /** See {@link SessionListener#hasLogonSince}. */
    boolean hasLogonSince(long nanos);

    /** Returns a random id that no other owner has. */
    long getOwnerId();
  }

  /** Loads the firm from {@code store}. Its requests and reports depend on no other clock. */
  public Firm(
      Store store,
      OpenOrderIndex openOrders,
      int firm,
      Instrument instrument,
      NanoClock clock,
      EpochMicroClock utcClock,
      Venue venue) {
    this.venue = venue;
    sessionStore = new SessionStore(store);
    session = new FixSession(sessionStore, firm, instrument, clock, utcClock, this);
    orders = new OrderTable(store, openOrders);
    tickSizes = new TickSizes(store, instrument);
    pendingRequests =
        new PendingRequests(
            store,
            firm,
            orders,
            utcClock,
            request -> venue.submitRequest(request, commandAgeNanos));
    var reports =
        new Reports(
            order -> tickSizes.getInstrument(getAppliedStep(), order),
            utcClock,
            venue.getOwnerId());
    commands =
        new CommandHandler(firm, orders, pendingRequests, tickSizes, reports, session::sendReport);
    upgradedOrders = new UpgradedOrders(store, orders, sessionStore, commands::submitCancel);
    results =
        new ResultHandler(
            orders, pendingRequests, commands, upgradedOrders, reports, this::sendResultReport);
    notices = new ProvisionalNotices(store, firm, reports, session::sendReport);
    massStatus = new MassStatus(orders, reports, session::sendReport);
    disconnectState = new DisconnectState(store, pendingRequests, venue::runAfterCommit);
    appliedStep = store.loadCounter("applied_step", 0);
    appliedPartCount = store.loadCounter("applied_part_count", 0);
  }

  /** Returns the last step of which the firm has had a report, or 0. */
  public long getAppliedStep() {
    return appliedStep.getValue();
  }

  /** Disable it for steps before which other programs' orders may have had unknown changes. */
  public void setReportsForeignOrders(boolean isEnabled) {
    reportsForeignOrders = isEnabled;
  }

  /** Returns whether {@code step}, which is not started, can concern another program's order. */
  public boolean mayHaveForeignOrder(FinalStep step) {
    return (step.result != null && step.request == null)
        || step.events.stream()
            .anyMatch(event -> pendingRequests.findOrder(event.bookOrderId()) == null);
  }

  /** Reports the next notice or part of {@code step}, and returns true if none is left. */
  public boolean continueStep(FinalStep step) {
    if (step.step < appliedStep.getValue()) {
      return true;
    }
    if (step.step > appliedStep.getValue()) {
      appliedStep.setValue(step.step);
      appliedPartCount.setValue(0);
      if (step.disconnectTimeoutNanos >= 0) {
        disconnectState.trackRegistration(step.disconnectTimeoutNanos);
      }
    }
    if (notices.closeNextNotice(new ResultName(step.epoch, step.step), true)) {
      return false;
    }
    if (appliedPartCount.getValue() < step.getPartCount()) {
      applyPart(step, (int) appliedPartCount.getAndIncrement());
    }
    return appliedPartCount.getValue() >= step.getPartCount();
  }

  /** Sends up to {@code maxCount} reports of a mass status, and returns their count. */
  public int continueMassStatus(int maxCount) {
    int count = 0;
    for (; count < maxCount && massStatus.isAnswering() && session.canSendAtOnce(); count++) {
      massStatus.sendNextReport();
    }
    return count;
  }

  /** Reports a rejection that the log holds without its firm. */
  public void rejectRequest(LaneRequest request, Rejection rejection) {
    announceResponse(request, true);
    results.failRequest(request, rejection);
  }

  /**
   * The firm may have seen reports, used ClOrdIDs and counted messages that the log has lost. If
   * the log has no state of it, it {@code mayBeNew} instead.
   */
  public void handleRestore(boolean mayBeNew) {
    sessionStore.startPossibleResends();
    sessionStore.requireReset(mayBeNew);
    pendingRequests.skipLostIds();
    orders.markForgottenIds();
  }

  /** Takes over from the previous owner, after all steps of that owner's time. */
  public void endRecovery() {
    if (sessionStore.isMarkingPossibleResends()) {
      // The failures of the pending requests, which may have had answers, are not yet reported.
      venue.runAfterResults(sessionStore::endPossibleResends);
    }
    notices.revokeOpenNotices();
    onLogout();
    upgradedOrders.resumeRequests();
  }

  /** A reset must not precede the end of an order that the venue completed before the Logon. */
  @Override
  public void prepareLogon(Logon logon) {
    waitingLogon = logon;
    areEarlierResultsReported = false;
    isRegistrationRequested = false;
    tryRequestRegistration();
    venue.runAfterResults(() -> areEarlierResultsReported |= logon.equals(waitingLogon));
  }

  @Override
  public boolean isLogonReady() {
    return tryRequestRegistration()
        && areEarlierResultsReported
        && !disconnectState.isLogonUnconfirmed();
  }

  @Override
  public @Nullable String findLogonRefusal(boolean isTimedOut) {
    String conflict = findTickSizeConflict();
    // A pending request can end the open orders.
    if (conflict != null
        && areEarlierResultsReported
        && (isTimedOut || pendingRequests.getRequests().isEmpty())) {
      return conflict;
    }
    return isTimedOut && areEarlierResultsReported && disconnectState.isLogonUnconfirmed()
        ? "cancel on disconnect (7001) cannot be changed: the venue has not confirmed it in time"
        : null;
  }

  @Override
  public boolean hasLogonSince(long nanos) {
    return venue.hasLogonSince(nanos);
  }

  @Override
  public boolean isLogonTakingEffect() {
    return disconnectState.isTurningOff();
  }

  @Override
  public boolean isCancelingEarlierOrders() {
    return pendingRequests.hasDisconnectCancel();
  }

  @Override
  public void onLogonDropped() {
    waitingLogon = null;
    disconnectState.setRequested(null);
  }

  @Override
  public void onLogon(Logon logon) {
    waitingLogon = null;
    tickSizes.applyConfiguredSize();
    hasProvisionalResults = logon.hasProvisionalResults();
    hasVenueStatus = logon.hasVenueStatus();
    disconnectState.startSession(logon.cancelsOnDisconnect());
  }

  @Override
  public void onSequenceReset() {
    orders.releaseRetiredIds();
  }

  @Override
  public void onIdReusePossible() {
    orders.markPossibleReuse();
  }

  @Override
  public void onCommand(Command command, Duration age, RequestOrigin origin) {
    commandAgeNanos = age.toNanos();
    if (!commands.tryRejectAmbiguousResend(command, origin)) {
      commands.executeCommand(command);
    }
    commandAgeNanos = 0;
  }

  @Override
  public int onMassStatusRequest(MassStatusRequest request) {
    return massStatus.startAnswer(request);
  }

  @Override
  public void onInvalidRequest(String clOrdId) {
    commands.handleInvalidRequest(clOrdId);
  }

  @Override
  public void onLogout() {
    massStatus.cancelAnswer();
    sessionStore.discardUnsentVenueStatuses();
    hasProvisionalResults = false;
    hasVenueStatus = false;
    if (disconnectState.endSession()) {
      commands.executeCommand(Command.DISCONNECT_CANCEL);
    }
  }

  /** Returns false while the tick size would refuse the Logon, which then changes nothing. */
  private boolean tryRequestRegistration() {
    if (waitingLogon == null || findTickSizeConflict() != null) {
      return false;
    }
    if (!isRegistrationRequested) {
      isRegistrationRequested = true;
      disconnectState.setRequested(waitingLogon.cancelsOnDisconnect());
    }
    return true;
  }

  private @Nullable String findTickSizeConflict() {
    return tickSizes.findConflict(!orders.getOpenOrders().isEmpty());
  }

  private void applyPart(FinalStep step, int partIndex) {
    if (partIndex > 0 && hasProvisionalResults) {
      Event event = step.events.get(partIndex - 1);
      notices.announceEvent(results.getOrder(event), event);
    } else if (partIndex == 0 && step.result != null && step.request != null) {
      announceResponse(step.request, ResultCode.isRejection(step.result.code()));
    } else if (partIndex == 0 && step.result != null && sessionStore.isMarkingPossibleResends()) {
      // It can be a request of a later copy of an imported store, with a ClOrdID.
      orders.markForgottenIds();
    }
    Message status =
        partIndex == 0 && hasVenueStatus ? Reports.createVenueStatus(step.control) : null;
    if (status != null) {
      session.sendReport(status);
    }
    results.applyPart(step, partIndex);
    if (partIndex == step.getPartCount() - 1 && step.control == ControlKind.CLOSE) {
      upgradedOrders.handleClose();
    }
  }

  private void announceResponse(LaneRequest request, boolean isRejected) {
    Order order = orders.findOpenOrder(request);
    if (hasProvisionalResults && order != null && !request.command().clOrdId().isEmpty()) {
      notices.announceResponse(order, request, isRejected);
    }
  }

  private void sendResultReport(Message report) {
    if (reportsForeignOrders || report.isSetField(ClOrdID.FIELD)) {
      session.sendReport(report);
    }
  }
}
