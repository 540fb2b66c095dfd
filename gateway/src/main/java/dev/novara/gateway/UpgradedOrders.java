package dev.novara.gateway;

import dev.novara.gateway.Store.Counter;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import quickfix.Message;
import quickfix.field.OrderID;
import quickfix.field.OrigClOrdID;

/**
 * One firm's open orders from a store of format version 1, which recorded neither their TimeInForce
 * nor their earlier ClOrdIDs. They count as day orders, the default of FIX. The book does not know
 * that, so the gateway cancels them after a close.
 */
final class UpgradedOrders {
  /** How many cancels of one firm are pending at a time. */
  static final int CANCEL_WINDOW_SIZE = 64;

  private final OrderTable orders;
  private final Consumer<Order> cancelSink;
  private final Counter closeFlag;
  private final Queue<Order> uncanceledOrders = new ArrayDeque<>();
  private boolean isCanceling;

  UpgradedOrders(
      Store store,
      int firm,
      OrderTable orders,
      SessionStore sessionStore,
      Consumer<Order> cancelSink) {
    this.orders = orders;
    this.cancelSink = cancelSink;
    closeFlag = store.loadCounter(firm, "has_seen_close", 0);
    orders.getOpenOrders().stream().filter(Order::isUpgraded).forEach(uncanceledOrders::add);
    Counter linkFlag = store.loadCounter(firm, "has_linked_earlier_ids", 0);
    if (orders.hasUpgradedOrders() && linkFlag.getValue() == 0) {
      sessionStore.readReplacedReports().forEach(this::linkEarlierId);
      linkFlag.setValue(1);
    }
  }

  /** Starts the cancels. Every close in the log is later than these orders. */
  void handleClose() {
    if (orders.hasUpgradedOrders() && !isCanceling) {
      isCanceling = true;
      closeFlag.setValue(1);
      for (int index = 0; index < CANCEL_WINDOW_SIZE; index++) {
        cancelNextOrder();
      }
    }
  }

  /** Continues the cancels that an earlier process started. */
  void resumeCancels() {
    if (closeFlag.getValue() != 0) {
      handleClose();
    }
  }

  /** Repeats the cancel {@code request} if it was not applied, or a replacement changed the id. */
  void handleRejection(LaneRequest request, boolean isBusy) {
    Order order = orders.findOpenOrder(request);
    if (order != null && (isBusy || order.bookOrderId != request.bookOrderId())) {
      uncanceledOrders.add(order);
    }
    cancelNextOrder();
  }

  void cancelNextOrder() {
    for (Order order = uncanceledOrders.poll(); order != null; order = uncanceledOrders.poll()) {
      if (!order.isDone() && !order.isGoodTillCancel) {
        cancelSink.accept(order);
        return;
      }
    }
  }

  private void linkEarlierId(Message report) {
    orders.linkEarlierId(
        report.getOptionalString(OrigClOrdID.FIELD).orElseThrow(),
        Long.parseLong(report.getOptionalString(OrderID.FIELD).orElseThrow()));
  }
}
