package dev.novara.gateway.orders;

import dev.novara.client.RequestType;
import dev.novara.gateway.orders.Command.Kind;
import dev.novara.gateway.orders.Reports.Stamp;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quickfix.Message;
import quickfix.field.ClOrdID;
import quickfix.field.ExecType;
import quickfix.field.OrdRejReason;
import quickfix.field.OrdStatusReqID;
import quickfix.field.OrigClOrdID;
import quickfix.field.TimeInForce;

/** Turns each command of one firm into one lane request, or answers it. */
public final class CommandHandler {
  private static final String UNLINKED_ID_TEXT =
      "unlinked_cl_ord_id: its order may be open; name it by its latest ClOrdID";
  private static final String FORGOTTEN_ID_TEXT =
      "forgotten_cl_ord_id: it was not executed now, but the original may be older than the stored ClOrdIDs";
  private static final String AMBIGUOUS_ID_TEXT =
      "ambiguous_cl_ord_id: it was not executed now, and the last request with this ClOrdID precedes a sequence reset";

  private final int firm;
  private final OrderTable orders;
  private final PendingRequests pendingRequests;
  private final TickSizes tickSizes;
  private final Reports reports;
  private final Consumer<Message> reportSink;

  public CommandHandler(
      int firm,
      OrderTable orders,
      PendingRequests pendingRequests,
      TickSizes tickSizes,
      Reports reports,
      Consumer<Message> reportSink) {
    this.firm = firm;
    this.orders = orders;
    this.pendingRequests = pendingRequests;
    this.tickSizes = tickSizes;
    this.reports = reports;
    this.reportSink = reportSink;
  }

  /**
   * Rejects a possible resend whose ClOrdID a sequence reset has released, if it may be another
   * request than the one that had this ClOrdID. That one's status would be a false answer.
   */
  public boolean tryRejectAmbiguousResend(Command command, RequestOrigin origin) {
    boolean isAmbiguous =
        command.kind() != Kind.STATUS
            && command.isPossibleResend()
            && isDuplicate(command)
            && !isDuplicate(command.clOrdId(), false)
            && (orders.mayHaveLostReuse(command.clOrdId(), origin)
                || !matchesOrder(command, findOrder(command.clOrdId())));
    if (!isAmbiguous) {
      return false;
    }
    Order order = findOrder(command.clOrdId());
    if (command.kind() == Kind.NEW
        && order != null
        && order.contradicts(command, tickSizes.convertPrice(order))) {
      // It is another order, which has never arrived, so OrdStatus Rejected is true.
      Rejection rejection = Rejection.create(AMBIGUOUS_ID_TEXT, OrdRejReason.DUPLICATE_ORDER);
      sendReject(command, null, rejection, createStamp());
    } else {
      reportSink.accept(reports.createUnknownIdReject(command, AMBIGUOUS_ID_TEXT));
    }
    return true;
  }

  public void executeCommand(Command command) {
    if (mayNameUpgradedOrder(command)) {
      reportSink.accept(reports.createUnknownIdReject(command, UNLINKED_ID_TEXT));
    } else if (command.kind() == Kind.STATUS) {
      sendStatus(command);
    } else if (command.kind() != Kind.DISCONNECT_CANCEL && isDuplicate(command)) {
      answerDuplicate(command);
    } else if (command.isPossibleResend() && orders.mayBeForgottenId(command.clOrdId())) {
      reportSink.accept(reports.createUnknownIdReject(command, FORGOTTEN_ID_TEXT));
    } else {
      Order target = findTarget(command);
      orders.reuseId(command.clOrdId());
      Rejection rejection = findRejection(command, target);
      if (rejection == null) {
        submitCommand(command, target);
      } else {
        sendReject(command, target, rejection, createStamp());
      }
    }
  }

  /**
   * A later request that names {@code clOrdId} means the invalid one, unless that is a duplicate.
   */
  public void handleInvalidRequest(String clOrdId) {
    if (!isDuplicate(clOrdId, false)) {
      orders.reuseId(clOrdId);
    }
  }

  /** Returns the stamp of a report that no step caused. */
  Stamp createStamp() {
    return reports.createGatewayStamp("0", pendingRequests.takeId(), firm);
  }

  /** Returns the order that a cancel or a replacement names, by any ClOrdID of its chain. */
  @Nullable Order findTarget(Command command) {
    return command.origClOrdId().isEmpty() ? null : findOrder(command.origClOrdId());
  }

  /** Rejects {@code command}, with the state of the {@code order} that it concerns, if any. */
  void sendReject(Command command, @Nullable Order order, Rejection rejection, Stamp stamp) {
    reportSink.accept(
        switch (command.kind()) {
          case NEW, STATUS -> reports.createOrderReject(command, order, rejection, stamp);
          case CANCEL, REPLACE -> {
            if (order != null && pendingRequests.findRequest(command.clOrdId()) == null) {
              orders.addRejectedId(command.clOrdId(), order);
            }
            yield reports.createCancelReject(command, order, rejection, stamp);
          }
          case MASS_CANCEL, DISCONNECT_CANCEL ->
              reports.createMassCancelReject(command, rejection, stamp);
          case EXPIRY, DAY_FLAG ->
              throw new IllegalArgumentException(command.kind() + " has no rejection report");
        });
  }

  /**
   * Also submits a day flag. After a pending replacement, it has both ids that the order may have.
   */
  public void submitCancel(Command command, Order order) {
    long targetId =
        order.replacementBookOrderId == 0 ? order.bookOrderId : order.replacementBookOrderId;
    RequestType type = command.kind() == Kind.DAY_FLAG ? RequestType.REDUCE : RequestType.CANCEL;
    pendingRequests.submitRequest(command, order, type, targetId, 0, 0);
  }

  /** The report that linked an earlier ClOrdID to an upgraded order can have been overwritten. */
  private boolean mayNameUpgradedOrder(Command command) {
    if (!orders.hasUpgradedOrders()) {
      return false;
    }
    String clOrdId =
        switch (command.kind()) {
          case CANCEL, REPLACE -> command.origClOrdId();
          case NEW -> isDuplicate(command) ? command.clOrdId() : "";
          case STATUS -> command.clOrdId();
          default -> "";
        };
    return orders.isUnlinkedId(clOrdId) && findOrder(clOrdId) == null;
  }

  /** Returns whether {@code command} can be a request that left {@code order} with its terms. */
  private boolean matchesOrder(Command command, @Nullable Order order) {
    if (order == null) {
      return command.kind() == Kind.MASS_CANCEL;
    }
    Order target = command.kind() == Kind.NEW ? order : findTarget(command);
    return target != null
        && target.orderId == order.orderId
        && command.side() == order.side
        && (command.kind() == Kind.CANCEL
            ? order.isCanceled
            : order.hasTerms(command, tickSizes.convertPrice(order)));
  }

  private boolean isDuplicate(Command command) {
    return isDuplicate(command.clOrdId(), command.isPossibleResend());
  }

  private boolean isDuplicate(String clOrdId, boolean isPossibleResend) {
    return pendingRequests.findRequest(clOrdId) != null
        || orders.isIdUsed(clOrdId, isPossibleResend);
  }

  /** The answer has the state of the existing order, as FIX 4.4 matrices F.1.a and F.1.b say. */
  private void answerDuplicate(Command command) {
    Order order = findOrder(command.clOrdId());
    if (order != null && command.isPossibleResend()) {
      sendStatus(command);
    } else {
      Order subject = command.kind() == Kind.NEW ? order : findTarget(command);
      sendReject(command, subject, Rejection.DUPLICATE_CL_ORD_ID, createStamp());
    }
  }

  private void sendStatus(Command command) {
    String clOrdId = command.clOrdId();
    Order order = findOrder(clOrdId);
    Stamp stamp = reports.createStamp(Reports.STATUS_EXEC_ID);
    Message report;
    if (order == null) {
      Rejection rejection =
          Objects.requireNonNullElse(command.rejection(), Rejection.UNKNOWN_ORDER);
      report = reports.createOrderReject(command, null, rejection, stamp);
    } else {
      report = reports.createExecutionReport(order, ExecType.ORDER_STATUS, stamp);
      if (!clOrdId.equals(order.clOrdId)) {
        boolean isEarlierId = orders.isIdUsed(clOrdId, true);
        report.setString(ClOrdID.FIELD, isEarlierId ? order.clOrdId : clOrdId);
        report.setString(OrigClOrdID.FIELD, isEarlierId ? clOrdId : order.clOrdId);
      }
    }
    if (command.statusRequestId() != null) {
      report.setString(OrdStatusReqID.FIELD, command.statusRequestId());
    }
    reportSink.accept(report);
  }

  private @Nullable Order findOrder(String clOrdId) {
    LaneRequest request = pendingRequests.findRequest(clOrdId);
    if (request == null) {
      return orders.findOrder(clOrdId);
    }
    Order order = orders.findOpenOrder(request);
    if (order == null) {
      order = orders.findCompletedOrder(request.orderId());
    }
    return order == null ? orders.findOrder(request.command().origClOrdId()) : order;
  }

  private @Nullable Rejection findRejection(Command command, @Nullable Order target) {
    if (command.kind() == Kind.DISCONNECT_CANCEL || command.rejection() != null) {
      return command.rejection();
    }
    boolean isReplacement = command.kind() == Kind.REPLACE;
    if (isReplacement || command.kind() == Kind.CANCEL) {
      if (target == null) {
        return Rejection.UNKNOWN_ORDER;
      } else if (target.isDone()) {
        return Rejection.TOO_LATE;
      } else if (target.hasPendingCancel || (isReplacement && target.replacementBookOrderId != 0)) {
        return Rejection.ALREADY_PENDING;
      } else if (target.side != command.side()) {
        return Rejection.WRONG_SIDE;
      } else if (command.timeInForce() != 0 && !target.permitsTimeInForce(command.timeInForce())) {
        return Rejection.WRONG_TIME_IN_FORCE;
      }
    }
    return pendingRequests.hasCapacity(command.kind()) ? null : Rejection.BUSY;
  }

  private void submitCommand(Command command, @Nullable Order target) {
    switch (command.kind()) {
      case NEW -> {
        Order order = Order.create(pendingRequests.takeRequestId(), command);
        orders.saveOrder(order);
        pendingRequests.submitRequest(
            command, order, order.type, order.bookOrderId, order.price, order.quantity);
      }
      case CANCEL -> submitCancel(command, Objects.requireNonNull(target));
      case REPLACE -> submitReplacement(command, Objects.requireNonNull(target));
      default -> pendingRequests.submitRequest(command, null, RequestType.MASS_CANCEL, 0, 0, 0);
    }
  }

  /** The request holds the change of the total, which a concurrent fill does not affect. */
  private void submitReplacement(Command command, Order order) {
    if (order.isUpgraded()
        && !order.isGoodTillCancel
        && command.timeInForce() == TimeInForce.GOOD_TILL_CANCEL) {
      // A close could come between the report and a later request.
      submitCancel(Command.CLEAR_DAY_FLAG, order);
    }
    int change = command.quantity() - order.quantity;
    if (change < 0 && command.price() == order.price) {
      pendingRequests.submitRequest(
          command, order, RequestType.REDUCE, order.bookOrderId, 0, -change);
    } else {
      pendingRequests.submitRequest(
          command, order, RequestType.REPLACE, order.bookOrderId, command.price(), change);
    }
  }
}
