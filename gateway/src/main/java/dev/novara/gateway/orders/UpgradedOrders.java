package dev.novara.gateway.orders;

import dev.novara.gateway.session.SessionStore;
import dev.novara.gateway.store.Store;
import dev.novara.gateway.store.Store.Counter;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import quickfix.Message;
import quickfix.field.OrderID;
import quickfix.field.OrigClOrdID;
import quickfix.field.TimeInForce;

/**
 * One firm's open orders from a store of format version 1, which recorded neither their TimeInForce
 * nor their earlier ClOrdIDs. They count as day orders, the default of FIX. The gateway gives them
 * that flag in the book, and cancels them itself after a close that may precede it.
 */
public final class UpgradedOrders {
  /** How many cancels, and how many day flags, of one firm are pending at a time. */
  public static final int CANCEL_WINDOW_SIZE = 64;

  private final OrderTable orders;
  private final BiConsumer<Command, Order> requestSink;
  private final Counter closeFlag;
  private final Queue<Order> uncanceledOrders = new ArrayDeque<>();
  private final SequencedSet<Order> unflaggedOrders = new LinkedHashSet<>();
  private final Set<Long> flaggingOrderIds = new HashSet<>();
  private boolean isResumed;
  private boolean isCanceling;

  public UpgradedOrders(
      Store store,
      OrderTable orders,
      SessionStore sessionStore,
      BiConsumer<Command, Order> requestSink) {
    this.orders = orders;
    this.requestSink = requestSink;
    closeFlag = store.loadCounter("has_seen_close", 0);
    uncanceledOrders.addAll(orders.listUpgradedOrders());
    Counter linkFlag = store.loadCounter("has_linked_earlier_ids", 0);
    if (orders.hasUpgradedOrders() && linkFlag.getValue() == 0) {
      sessionStore.readReplacedReports().forEach(this::linkEarlierId);
      linkFlag.setValue(1);
    }
  }

  /** Starts the cancels. Every close in the log is later than these orders. */
  public void handleClose() {
    if (orders.hasUpgradedOrders()) {
      closeFlag.setValue(1);
    }
    if (closeFlag.getValue() != 0 && isResumed && !isCanceling) {
      isCanceling = true;
      for (int index = 0; index < CANCEL_WINDOW_SIZE; index++) {
        cancelNextOrder();
      }
    }
  }

  /** Continues the cancels that an earlier process started, or else sets the missing flags. */
  public void resumeRequests() {
    isResumed = true;
    if (closeFlag.getValue() != 0) {
      handleClose();
    }
    unflaggedOrders.addAll(orders.listUpgradedOrders());
    submitDayFlags();
  }

  /** Continues with {@code order}, which waited for the outcome of its replacement. */
  void handleReplacementEnd(Order order) {
    if (order.isUpgraded()) {
      unflaggedOrders.add(order);
      submitDayFlags();
      if (isCanceling) {
        uncanceledOrders.add(order);
        cancelNextOrder();
      }
    }
  }

  private void submitDayFlags() {
    while (flaggingOrderIds.size() < CANCEL_WINDOW_SIZE && !unflaggedOrders.isEmpty()) {
      Order next = unflaggedOrders.removeFirst();
      boolean needsChange =
          next.isGoodTillCancel ? next.hasDayFlag : !next.hasDayFlag && !isCanceling;
      if (needsChange && isSettled(next) && flaggingOrderIds.add(next.orderId)) {
        requestSink.accept(
            next.isGoodTillCancel ? Command.CLEAR_DAY_FLAG : Command.SET_DAY_FLAG, next);
      }
    }
  }

  /** Takes the outcome of a request for a day flag. {@code rejection} is null if it was applied. */
  void handleDayFlagResult(LaneRequest request, @Nullable Rejection rejection) {
    flaggingOrderIds.remove(request.orderId());
    Order order = orders.findOpenOrder(request);
    if (order != null && rejection == null) {
      order.hasDayFlag = request.command().timeInForce() == TimeInForce.DAY;
      orders.saveOrder(order);
    }
    if (order != null && (rejection == null || rejection.equals(Rejection.BUSY))) {
      unflaggedOrders.add(order);
    }
    submitDayFlags();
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
      if (isSettled(order) && !order.isGoodTillCancel) {
        requestSink.accept(Command.EXPIRY, order);
        return;
      }
    }
  }

  /** Returns whether {@code order} is open, and no pending replacement can set its TimeInForce. */
  private static boolean isSettled(Order order) {
    return !order.isDone() && order.replacementBookOrderId == 0;
  }

  private void linkEarlierId(Message report) {
    orders.linkEarlierId(
        report.getOptionalString(OrigClOrdID.FIELD).orElseThrow(),
        Long.parseLong(report.getOptionalString(OrderID.FIELD).orElseThrow()));
  }
}
