package dev.novara.gateway.orders;

import dev.novara.client.EventKind;
import dev.novara.client.RejectReason;
import dev.novara.client.RequestType;
import dev.novara.gateway.orders.Command.Kind;
import dev.novara.gateway.orders.FinalStep.Event;
import dev.novara.gateway.orders.FinalStep.Result;
import dev.novara.gateway.orders.Reports.Stamp;
import dev.novara.protocol.feed.FeedRecord;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quickfix.Message;
import quickfix.field.ExecType;
import quickfix.field.OrigClOrdID;
import quickfix.field.SecondaryExecID;
import quickfix.field.TimeInForce;

/** Applies the outcomes of one firm's requests, and its events, to its orders, and reports them. */
public final class ResultHandler {
  /** The gateway does not follow another program's ids from this one on, lest its own overflow. */
  private static final long MAX_ADOPTED_ID = Long.MAX_VALUE - (1L << 50);

  private final OrderTable orders;
  private final PendingRequests pendingRequests;
  private final CommandHandler commands;
  private final UpgradedOrders upgradedOrders;
  private final Reports reports;
  private final Consumer<Message> reportSink;

  public ResultHandler(
      OrderTable orders,
      PendingRequests pendingRequests,
      CommandHandler commands,
      UpgradedOrders upgradedOrders,
      Reports reports,
      Consumer<Message> reportSink) {
    this.orders = orders;
    this.pendingRequests = pendingRequests;
    this.commands = commands;
    this.upgradedOrders = upgradedOrders;
    this.reports = reports;
    this.reportSink = reportSink;
  }

  /** Ends a request that is not in the final log, and never will be. */
  public void failRequest(LaneRequest request) {
    failRequest(request, Rejection.BUSY);
  }

  public void failRequest(LaneRequest request, Rejection rejection) {
    pendingRequests.removeRequest(request);
    rejectRequest(request, rejection, commands.createStamp());
  }

  /** Applies the result if {@code partIndex} is 0, and otherwise an event. */
  public void applyPart(FinalStep step, int partIndex) {
    Result result = step.result;
    LaneRequest request = step.request;
    // It stays pending, so that it names the cause of its events after a restart too.
    boolean isDisconnectCancel =
        request != null && request.command().kind() == Kind.DISCONNECT_CANCEL;
    boolean isLastPart = partIndex == step.getPartCount() - 1;
    if (partIndex > 0) {
      CancelCause cause = isDisconnectCancel ? CancelCause.CANCEL_ON_DISCONNECT : step.cancelCause;
      applyEvent(step, step.events.get(partIndex - 1), cause);
    }
    if (result == null) {
      return;
    }
    if (isDisconnectCancel ? isLastPart : partIndex == 0) {
      Stamp stamp = createStamp(step, 0, 'A');
      if (request == null) {
        applyForeignResult(result, stamp);
      } else {
        applyResult(step, request, result, stamp);
      }
    }
    if (isLastPart && !step.isOrderResting && result.getRejectReason() == RejectReason.NONE) {
      // Only a replacement of the gateway can have another program's step that enters an order.
      boolean isOwnStep = request != null && request.type() != RequestType.REPLACE;
      Order order = isOwnStep ? orders.findOpenOrder(result.id()) : findRestingOrder(result.id());
      if (order != null && order.isAccepted) {
        removeQuantity(
            order, order.quantity, CancelCause.UNFILLED_REMAINDER, createStamp(step, 0, 'R'));
      }
    }
  }

  /** Returns the order of {@code event} in its state before that event. */
  public Order getOrder(Event event) {
    Order order = findRestingOrder(event.bookOrderId());
    if (order == null) {
      order = Order.createForeign(event);
    }
    order.copySide(event);
    return order;
  }

  /** Another program can have used the id of a pending order, which then was never applied. */
  private @Nullable Order findRestingOrder(long bookOrderId) {
    Order order = orders.findOpenOrder(bookOrderId);
    return order != null && order.isAccepted ? order : orders.findForeignOrder(bookOrderId);
  }

  /** Another program can have entered or changed an order while it held the lane. */
  private void applyForeignResult(Result result, Stamp stamp) {
    Order order = findRestingOrder(result.targetId());
    if (order != null && result.getRemovedQuantity() > 0) {
      CancelCause cause =
          pendingRequests.isFirstOfTwo(result.id())
              ? CancelCause.INCOMPLETE_REPLACEMENT
              : CancelCause.CANCELED_BY_LANE_CLIENT;
      removeQuantity(order, result.getRemovedQuantity(), cause, stamp);
    }
    if (result.entersOrder()) {
      orders.saveOrder(Order.createForeign(result));
    }
  }

  private void applyResult(FinalStep step, LaneRequest request, Result result, Stamp stamp) {
    pendingRequests.removeRequest(request);
    Command command = request.command();
    RejectReason reason = result.getRejectReason();
    Order target = request.hasTarget() ? orders.findOpenOrder(request) : null;
    boolean isOtherTarget =
        request.hasTarget()
            && (target == null || !target.equals(findRestingOrder(result.targetId())));
    if (reason == RejectReason.DUPLICATE_ID && result.detail() < MAX_ADOPTED_ID) {
      pendingRequests.skipForeignIds(result.detail());
      rejectRequest(request, Rejection.BUSY, stamp);
    } else if (reason == RejectReason.DUPLICATE_ID && command.kind() == Kind.DISCONNECT_CANCEL) {
      // It stays pending until the venue's own cancel, which needs no id, makes it obsolete.
      rejectRequest(request, Rejection.BUSY, stamp);
    } else if (isOtherTarget
        && (reason == RejectReason.NONE
            || (reason == RejectReason.UNKNOWN_ORDER && target != null))) {
      // The step is another program's, or the request that gave the target its id was revoked.
      rejectRequest(request, Rejection.BUSY, commands.createStamp());
      applyForeignResult(result, stamp);
    } else if (reason != RejectReason.NONE) {
      rejectRequest(request, Rejection.fromReason(reason), stamp);
    } else if (command.kind() == Kind.MASS_CANCEL) {
      orders.retireId(command.clOrdId(), null);
      reportSink.accept(
          reports.createMassCancelReport(command, request.id(), step.events.size(), stamp));
    } else if (command.kind() == Kind.EXPIRY) {
      Order order = Objects.requireNonNull(orders.findOpenOrder(request));
      removeQuantity(order, order.quantity, CancelCause.END_OF_DAY, stamp);
      upgradedOrders.cancelNextOrder();
    } else if (command.kind() == Kind.DAY_FLAG) {
      upgradedOrders.handleDayFlagResult(request, null);
    } else if (command.kind() != Kind.DISCONNECT_CANCEL) {
      Order order = Objects.requireNonNull(orders.findOpenOrder(request));
      if (command.kind() == Kind.NEW) {
        order.isAccepted = true;
        saveAndReport(order, reports.createExecutionReport(order, ExecType.NEW, stamp));
      } else {
        applyChange(request, order, stamp);
      }
    }
  }

  private void applyChange(LaneRequest request, Order order, Stamp stamp) {
    Command command = request.command();
    String origClOrdId = order.clOrdId;
    orders.removeOrder(order);
    order.clOrdId = command.clOrdId();
    order.isWithdrawn = false;
    order.isReduced = false;
    if (command.kind() == Kind.CANCEL) {
      order.isCanceled = true;
    } else {
      order.account = command.account().isEmpty() ? order.account : command.account();
      order.price = command.price();
      if (order.isUpgraded() && command.timeInForce() != 0) {
        order.isGoodTillCancel = command.timeInForce() == TimeInForce.GOOD_TILL_CANCEL;
      }
      order.quantity = Math.max(command.quantity(), order.filledQuantity);
      if (!request.isCancel() && !order.isDone()) {
        order.bookOrderId = request.id();
      }
    }
    orders.retireId(origClOrdId, order);
    char execType = order.isCanceled ? ExecType.CANCELED : ExecType.REPLACED;
    Message report = reports.createExecutionReport(order, execType, stamp);
    report.setString(OrigClOrdID.FIELD, origClOrdId);
    saveAndReport(order, report);
    upgradedOrders.handleReplacementEnd(order);
  }

  private void rejectRequest(LaneRequest request, Rejection rejection, Stamp stamp) {
    Command command = request.command();
    boolean isBusy = rejection.equals(Rejection.BUSY);
    Order order = orders.findOpenOrder(request);
    if (command.kind() == Kind.DISCONNECT_CANCEL) {
      if (isBusy && !pendingRequests.hasDisconnectCancel()) {
        commands.executeCommand(command);
      }
    } else if (command.kind() == Kind.EXPIRY) {
      upgradedOrders.handleRejection(request, isBusy);
    } else if (command.kind() == Kind.DAY_FLAG) {
      upgradedOrders.handleDayFlagResult(request, rejection);
    } else if (order == null) {
      Order completedOrder = orders.findCompletedOrder(request.orderId());
      Order target = completedOrder == null ? commands.findTarget(command) : completedOrder;
      Rejection reason = rejection;
      if (rejection.equals(Rejection.TOO_LATE) && (target == null || !target.isDone())) {
        // Its order got busy. The firm may have sent that again, under the same ClOrdID.
        reason = target == null ? Rejection.UNKNOWN_ORDER : Rejection.BUSY;
      }
      commands.sendReject(command, target, reason, stamp);
    } else if (command.kind() == Kind.NEW) {
      order.isRejected = true;
      if (isBusy) {
        orders.removeOrder(order);
      } else {
        orders.saveOrder(order);
      }
      commands.sendReject(command, isBusy ? null : order, rejection, stamp);

    } else {
      commands.sendReject(command, order, rejection, stamp);
      if (order.isWithdrawn || order.isReduced) {
        order.isReduced = false;
        int quantity = order.isWithdrawn ? order.quantity : 0;
        removeQuantity(order, quantity, CancelCause.INCOMPLETE_REPLACEMENT, commands.createStamp());
      }
      if (command.kind() == Kind.REPLACE) {
        upgradedOrders.handleReplacementEnd(order);
      }
    }
  }

  private void applyEvent(FinalStep step, Event event, CancelCause cause) {
    Order order = getOrder(event);
    Stamp stamp =
        createStamp(step, event.recordIndex(), event.kind() == EventKind.TAKER_FILL ? 'T' : 'M');
    if (event.kind() == EventKind.CANCEL) {
      removeQuantity(order, event.quantity(), cause, stamp);
    } else {
      order.addFill(event.price(), event.quantity());
      Message report = reports.createExecutionReport(order, ExecType.TRADE, stamp);
      report.setString(
          SecondaryExecID.FIELD,
          FeedRecord.formatRecordId(step.step, event.recordIndex(), step.timeMicros));
      saveAndReport(order, reports.addFill(report, order, event));
    }
  }

  private void removeQuantity(Order order, int quantity, CancelCause cause, Stamp stamp) {
    if (quantity < order.getLeavesQuantity()) {
      order.quantity -= quantity;
      order.isReducedByLaneClient = true;
    } else if (cause == CancelCause.END_OF_DAY) {
      order.isExpired = true;
    } else {
      order.isCanceled = true;
    }
    saveAndReport(order, reports.createRemovalReport(order, cause, stamp));
  }

  /** A record and a {@code role} in it belong to one firm, and to one of its reports. */
  private static Stamp createStamp(FinalStep step, int recordIndex, char role) {
    return new Stamp(
        FeedRecord.formatRecordId(step.step, recordIndex, step.timeMicros) + "-" + role,
        step.timeMicros);
  }

  private void saveAndReport(Order order, Message report) {
    orders.saveOrder(order);
    // The reports of a foreign order start with its first event, which supplies the side.
    if (order.side != 0) {
      reportSink.accept(report);
    }
  }
}
