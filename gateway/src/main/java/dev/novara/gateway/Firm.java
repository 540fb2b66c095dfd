package dev.novara.gateway;

import dev.novara.gateway.FinalStep.Event;
import dev.novara.gateway.ProvisionalNotices.ResultName;
import dev.novara.gateway.Store.Counter;
import java.util.function.Consumer;

/** Joins one firm's session, orders and notices. The session thread alone uses it. */
final class Firm implements FixSession.Listener {
  final FixSession session;
  final OrderManager manager;
  final ProvisionalNotices notices;

  private final OrderTable orders;
  private final Counter cancelOnDisconnectFlag;
  private final Consumer<Boolean> registrationSink;
  private boolean hasProvisionalResults;

  /**
   * Loads the firm from {@code store}.
   *
   * @param registrationSink is told whether the venue must cancel the orders if the gateway stops
   */
  Firm(
      Store store,
      int firm,
      String symbol,
      Consumer<LaneRequest> requestSink,
      Consumer<Boolean> registrationSink) {
    this.registrationSink = registrationSink;
    session = new FixSession(new SessionStore(store, firm), firm, symbol, this);
    orders = new OrderTable(store, firm);
    manager = new OrderManager(store, firm, symbol, orders, session::sendReport, requestSink);
    notices = new ProvisionalNotices(store, firm, symbol, session::sendReport);
    cancelOnDisconnectFlag = store.loadCounter(firm, "cancel_on_disconnect", 0);
  }

  /** Returns whether the firm's latest Logon asked for cancel on disconnect. */
  boolean cancelsOnDisconnect() {
    return cancelOnDisconnectFlag.getValue() != 0;
  }

  void announceResponse(ResultName name, LaneRequest request, boolean isRejected) {
    Order order = orders.findOpenOrder(request.bookOrderId());
    if (hasProvisionalResults && order != null && (request.isLast() || isRejected)) {
      notices.announceResponse(name, order, request, isRejected);
    }
  }

  void announceEvent(ResultName name, Event event) {
    if (hasProvisionalResults) {
      Order order = manager.findOrderOfRequest(event.bookOrderId());
      notices.announceEvent(
          name, order == null ? OrderManager.createForeignOrder(event) : order, event);
    }
  }

  void applyStep(FinalStep step) {
    notices.closeNotices(new ResultName(step.epoch, step.step), true);
    manager.applyStep(step);
  }

  @Override
  public void onLogon(Logon logon) {
    hasProvisionalResults = logon.hasProvisionalResults();
    cancelOnDisconnectFlag.setValue(logon.cancelsOnDisconnect() ? 1 : 0);
    registrationSink.accept(logon.cancelsOnDisconnect());
  }

  @Override
  public void onSequenceReset() {
    orders.releaseRetiredIds();
  }

  @Override
  public void onCommand(Command command) {
    manager.executeCommand(command);
  }

  @Override
  public void onLogout() {
    hasProvisionalResults = false;
    if (cancelsOnDisconnect()) {
      manager.executeCommand(Command.DISCONNECT_CANCEL);
    }
  }
}
