package dev.novara.gateway;

import dev.novara.gateway.lane.RegistrationTracker;
import dev.novara.gateway.orders.CancelCause;
import dev.novara.gateway.orders.Command;
import dev.novara.gateway.orders.CommandHandler;
import dev.novara.gateway.orders.DisconnectState;
import dev.novara.gateway.orders.FinalStep;
import dev.novara.gateway.orders.FinalStep.Event;
import dev.novara.gateway.orders.Instrument;
import dev.novara.gateway.orders.LaneRequest;
import dev.novara.gateway.orders.Order;
import dev.novara.gateway.orders.OrderTable;
import dev.novara.gateway.orders.PendingRequests;
import dev.novara.gateway.orders.ProvisionalNotices;
import dev.novara.gateway.orders.ProvisionalNotices.ResultName;
import dev.novara.gateway.orders.Reports;
import dev.novara.gateway.orders.ResultHandler;
import dev.novara.gateway.orders.TickSizes;
import dev.novara.gateway.orders.UpgradedOrders;
import dev.novara.gateway.session.FixSession;
import dev.novara.gateway.session.SessionStore;
import dev.novara.gateway.store.Store;
import dev.novara.gateway.store.Store.Counter;
import dev.novara.gateway.transport.Logon;
import java.time.Duration;
import org.agrona.concurrent.EpochMicroClock;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;
import quickfix.Message;
import quickfix.field.ClOrdID;

/** Joins one firm's session, orders and notices. The session thread alone uses it. */
public final class Firm implements FixSession.Listener {
  public final FixSession session;
  public final SessionStore sessionStore;
  public final OrderTable orders;
  public final PendingRequests pendingRequests;
  public final ResultHandler results;
  public final ProvisionalNotices notices;
  public final UpgradedOrders upgradedOrders;

  private final CommandHandler commands;
  private final DisconnectState disconnectState;
  private @Nullable Options publishedOptions;
  private final Lane lane;
  private @Nullable Logon waitingLogon;
  private boolean areEarlierResultsReported;
  private boolean hasProvisionalResults;

  /** The age of the command that is being executed. */
  private long commandAgeNanos;

  /** Whether the steps that are being read are from a time in which the gateway lacked the lane. */
  private final Counter returnFlag;

  // The firm's position in the log, which can be ahead of its lane's resume point.
  private final Counter appliedStep;
  private final Counter appliedPartCount;

  /** What the lane thread must know of the firm's latest Logon. */
  public record Options(DisconnectState.Change registration, boolean hasProvisionalResults) {}

  /** The firm's lane. It gets requests and options after the next commit. */
  interface Lane {
    /** {@code ageNanos} is the time since the firm first sent it. */
    void submitRequest(LaneRequest request, long ageNanos);

    void setOptions(Options options);

    /** Runs {@code action} once the results that the lane has passed on are reported. */
    void runAfterResults(Runnable action);
  }

  /** Loads the firm from {@code store}. Its requests and reports depend on no other clock. */
  Firm(
      Store store,
      int firm,
      Instrument instrument,
      NanoClock clock,
      EpochMicroClock utcClock,
      Lane lane) {
    this.lane = lane;

    sessionStore = new SessionStore(store, firm);
    session = new FixSession(sessionStore, firm, instrument, clock, utcClock, this);
    orders = new OrderTable(store, firm);
    pendingRequests =
        new PendingRequests(
            store, firm, orders, utcClock, request -> lane.submitRequest(request, commandAgeNanos));
    var tickSizes =
        new TickSizes(
            store,
            firm,
            instrument,
            pendingRequests.getNextId(),
            !orders.getOpenOrders().isEmpty());
    var reports = new Reports(tickSizes::getInstrument, utcClock);
    commands = new CommandHandler(firm, orders, pendingRequests, reports, session::sendReport);
    upgradedOrders = new UpgradedOrders(store, firm, orders, sessionStore, commands::submitCancel);
    returnFlag = store.loadCounter(firm, "is_returning", 0);
    results =
        new ResultHandler(
            orders, pendingRequests, commands, upgradedOrders, reports, this::sendResultReport);
    notices = new ProvisionalNotices(store, firm, reports, session::sendReport);
    disconnectState = new DisconnectState(store, firm, pendingRequests);
    appliedStep = store.loadCounter(firm, "applied_step", 0);
    appliedPartCount = store.loadCounter(firm, "applied_part_count", 0);
  }

  /** Returns the last step of which the firm has had a report, or 0. */
  public long getAppliedStep() {
    return appliedStep.getValue();
  }

  /** Passes the options to the lane if they have changed. */
  public void publishOptions() {
    var options = new Options(disconnectState.updateMode(), hasProvisionalResults);
    if (!options.equals(publishedOptions)) {
      publishedOptions = options;
      lane.setOptions(options);
    }
  }

  /** Returns true if only another program can have ended the last session's registration. */
  public boolean hasNoEndRequest() {
    return disconnectState.hasNoEndRequest();
  }

  boolean hasUpgradedRegistration() {
    return disconnectState.hasUpgradedRegistration();
  }

  boolean mayBeRegistered() {
    return disconnectState.mayBeRegistered();
  }

  RegistrationTracker.Status getRegistrationStatus() {
    return disconnectState.getStatus();
  }

  /** Records whether the firm was registered before this store held its lane. */
  void setInheritedRegistration(boolean isInherited) {
    disconnectState.setInherited(isInherited);
  }

  public void confirmRegistration(DisconnectState.Change change) {
    disconnectState.confirmChange(change);
  }

  public void announceResponse(ResultName name, LaneRequest request, boolean isRejected) {
    Order order = orders.findOpenOrder(request);
    if (hasProvisionalResults && order != null && !request.command().clOrdId().isEmpty()) {
      notices.announceResponse(name, order, request, isRejected);
    }
  }

  public void announceEvent(ResultName name, Event event) {
    if (hasProvisionalResults) {
      Order order = pendingRequests.findOrder(event.bookOrderId());
      notices.announceEvent(name, order == null ? Order.createForeign(event) : order, event);
    }
  }

  /** Reports the next notice or part of {@code step}, and returns true if none is left. */
  boolean continueStep(FinalStep step) {
    if (step.step < appliedStep.getValue()) {
      return true;
    }

    if (step.step > appliedStep.getValue()) {
      appliedStep.setValue(step.step);
      appliedPartCount.setValue(0);
      if (step.registrationStatus != null) {
        disconnectState.setStatus(step.registrationStatus);
      }
      if (step.disconnectTimeoutNanos == 0
          || step.cancelCause == CancelCause.CANCEL_ON_DISCONNECT) {
        disconnectState.setInherited(false);
      }
    }
    if (notices.closeNextNotice(new ResultName(step.epoch, step.step), true)) {
      return false;
    }
    if (appliedPartCount.getValue() < step.getPartCount()) {
      if (appliedPartCount.getValue() == 0
          && step.result != null
          && step.request == null
          && sessionStore.isMarkingPossibleResends()) {
        // It can be a request of a later store or of another gateway, with a ClOrdID.
        orders.markForgottenIds();
      }
      results.applyPart(step, (int) appliedPartCount.getAndIncrement());
    }
    return appliedPartCount.getValue() >= step.getPartCount();
  }

  /** Reports a step from before this store held the lane. Another store may have reported it. */
  void reportInheritedStep(FinalStep step) {
    sessionStore.startPossibleResends();
    for (int partIndex = 0; partIndex < step.getPartCount(); partIndex++) {
      results.applyPart(step, partIndex);
    }
    sessionStore.endPossibleResends();
  }

  /** Until {@link #endCatchUp}, reports only the orders that were entered through this gateway. */
  void skipForeignOrders() {
    returnFlag.setValue(1);
  }

  /** Records that all steps which were final at the start are reported. */
  void endCatchUp() {
    sessionStore.endPossibleResends();
    if (returnFlag.getValue() != 0) {
      returnFlag.setValue(0);
    }
  }

  /** Revokes a notice that an earlier lane client left open, and returns true if none is left. */
  public boolean continueRecovery() {
    if (notices.revokeNextNotice()) {
      return false;
    }
    upgradedOrders.resumeRequests();
    return true;
  }

  /** A reset must not precede the end of an order that the venue completed before the Logon. */
  @Override
  public void prepareLogon(Logon logon) {
    waitingLogon = logon;
    areEarlierResultsReported = false;
    disconnectState.setRequested(logon.cancelsOnDisconnect());
    lane.runAfterResults(() -> areEarlierResultsReported |= logon.equals(waitingLogon));
  }

  @Override
  public boolean isLogonReady() {
    return areEarlierResultsReported && !disconnectState.isLogonUnconfirmed();
  }

  @Override
  public @Nullable String findLogonRefusal() {
    return areEarlierResultsReported && disconnectState.isLogonUnconfirmed()
        ? "cancel on disconnect (7001) cannot be changed: no sequencer serves the gateway's host"
        : null;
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
    hasProvisionalResults = logon.hasProvisionalResults();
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
  public void onCommand(Command command, Duration age, boolean precedesReset) {
    commandAgeNanos = age.toNanos();
    // The lane must know of a change before it gets the request.
    publishOptions();
    if (!commands.tryRejectAmbiguousResend(command, precedesReset)) {
      commands.executeCommand(command);
    }
  }

  @Override
  public void onInvalidRequest(String clOrdId) {
    commands.handleInvalidRequest(clOrdId);
  }

  @Override
  public void onLogout() {
    hasProvisionalResults = false;
    if (disconnectState.endSession()) {
      commands.executeCommand(Command.DISCONNECT_CANCEL);
    }
  }

  private void sendResultReport(Message report) {
    if (returnFlag.getValue() == 0 || report.isSetField(ClOrdID.FIELD)) {
      session.sendReport(report);
    }
  }
}
