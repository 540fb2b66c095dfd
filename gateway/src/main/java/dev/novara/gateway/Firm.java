package dev.novara.gateway;

import dev.novara.gateway.FinalStep.Event;
import dev.novara.gateway.ProvisionalNotices.ResultName;
import dev.novara.gateway.Store.Counter;
import java.util.function.Consumer;
import org.agrona.concurrent.NanoClock;

/** Joins one firm's session, orders and notices. The session thread alone uses it. */
final class Firm implements FixSession.Listener {
  final FixSession session;
  final SessionStore sessionStore;
  final OrderTable orders;
  final PendingRequests pendingRequests;
  final ResultHandler results;
  final ProvisionalNotices notices;
  final UpgradedOrders upgradedOrders;

  private final CommandHandler commands;
  private final Counter cancelOnDisconnectFlag;
  private final Consumer<Options> optionSink;
  private boolean hasProvisionalResults;

  // The firm's position in the log, which can be ahead of its lane's resume point.
  private final Counter appliedStep;
  private final Counter appliedPartCount;

  /** What the lane thread must know of the firm's latest Logon. */
  record Options(boolean cancelsOnDisconnect, boolean hasProvisionalResults) {}

  /** Loads the firm from {@code store}. */
  Firm(
      Store store,
      int firm,
      Instrument instrument,
      NanoClock clock,
      Consumer<LaneRequest> requestSink,
      Consumer<Options> optionSink) {
    this.optionSink = optionSink;

    sessionStore = new SessionStore(store, firm);
    session = new FixSession(sessionStore, firm, instrument, clock, this);
    orders = new OrderTable(store, firm);
    pendingRequests = new PendingRequests(store, firm, orders, requestSink);
    var tickSizes =
        new TickSizes(
            store,
            firm,
            instrument,
            pendingRequests.getNextId(),
            !orders.getOpenOrders().isEmpty());
    var reports = new Reports(tickSizes::getInstrument);
    commands = new CommandHandler(firm, orders, pendingRequests, reports, session::sendReport);
    upgradedOrders =
        new UpgradedOrders(
            store,
            firm,
            orders,
            sessionStore,
            order -> commands.submitCancel(Command.EXPIRY, order));
    results =
        new ResultHandler(
            orders, pendingRequests, commands, upgradedOrders, reports, session::sendReport);
    notices = new ProvisionalNotices(store, firm, reports, session::sendReport);
    cancelOnDisconnectFlag = store.loadCounter(firm, "cancel_on_disconnect", 0);
    appliedStep = store.loadCounter(firm, "applied_step", 0);
    appliedPartCount = store.loadCounter(firm, "applied_part_count", 0);
  }

  /** Returns the last step of which the firm has had a report, or 0. */
  long getAppliedStep() {
    return appliedStep.getValue();
  }

  Options getOptions() {
    return new Options(cancelOnDisconnectFlag.getValue() != 0, hasProvisionalResults);
  }

  void announceResponse(ResultName name, LaneRequest request, boolean isRejected) {
    Order order = orders.findOpenOrder(request);
    if (hasProvisionalResults && order != null && request.command().kind() != Command.Kind.EXPIRY) {
      notices.announceResponse(name, order, request, isRejected);
    }
  }

  void announceEvent(ResultName name, Event event) {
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
    }
    if (notices.closeNextNotice(new ResultName(step.epoch, step.step), true)) {
      return false;
    }
    if (appliedPartCount.getValue() < step.getPartCount()) {
      results.applyPart(step, (int) appliedPartCount.getAndIncrement());
    }
    return appliedPartCount.getValue() >= step.getPartCount();
  }

  /** Revokes a notice that an earlier lane client left open, and returns true if none is left. */
  boolean continueRecovery() {
    if (notices.revokeNextNotice()) {
      return false;
    }
    upgradedOrders.resumeCancels();
    return true;
  }

  @Override
  public void onLogon(Logon logon) {
    hasProvisionalResults = logon.hasProvisionalResults();
    cancelOnDisconnectFlag.setValue(logon.cancelsOnDisconnect() ? 1 : 0);
    optionSink.accept(getOptions());
  }

  @Override
  public void onSequenceReset() {
    orders.releaseRetiredIds();
  }

  @Override
  public void onCommand(Command command) {
    commands.executeCommand(command);
  }

  @Override
  public void onInvalidRequest(String clOrdId) {
    commands.handleInvalidRequest(clOrdId);
  }

  @Override
  public void onLogout() {
    hasProvisionalResults = false;
    optionSink.accept(getOptions());
    if (getOptions().cancelsOnDisconnect) {
      commands.executeCommand(Command.DISCONNECT_CANCEL);
    }
  }
}
