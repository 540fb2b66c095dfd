package dev.novara.gateway;

import dev.novara.client.EventKind;
import dev.novara.client.RequestType;
import org.jspecify.annotations.Nullable;
import quickfix.FixVersions;
import quickfix.Message;
import quickfix.field.*;

/** Creates the application messages that the gateway sends. */
final class Reports {
  private static final String NO_ORDER_ID = "NONE";

  private Reports() {}

  static Message createExecutionReport(Order order, String symbol, char execType, String execId) {
    Message report = createMessage(MsgType.EXECUTION_REPORT, order.clOrdId);
    report.setString(OrderID.FIELD, formatOrderId(order.orderId));
    if (order.isAccepted) {
      report.setString(SecondaryOrderID.FIELD, formatOrderId(order.bookOrderId));
    }
    if (!order.account.isEmpty()) {
      report.setString(Account.FIELD, order.account);
    }
    report.setString(ExecID.FIELD, execId);
    report.setChar(ExecType.FIELD, execType);
    report.setChar(OrdStatus.FIELD, order.getStatus());
    report.setString(Symbol.FIELD, symbol);
    report.setChar(Side.FIELD, order.side);
    if (order.quantity != 0) {
      report.setInt(OrderQty.FIELD, order.quantity);
      report.setChar(
          OrdType.FIELD, order.type == RequestType.MARKET ? OrdType.MARKET : OrdType.LIMIT);
    }
    if (order.price != 0) {
      report.setInt(Price.FIELD, order.price);
    }
    report.setInt(LeavesQty.FIELD, order.getLeavesQuantity());
    report.setInt(CumQty.FIELD, order.filledQuantity);
    report.setString(AvgPx.FIELD, order.formatAveragePrice());
    return report;
  }

  /** Adds the fields of {@code event}, if it is a fill, to {@code report}, and returns it. */
  static Message addEvent(Message report, FinalStep.Event event) {
    if (event.kind() != EventKind.CANCEL) {
      report.setInt(LastPx.FIELD, event.price());
      report.setInt(LastQty.FIELD, event.quantity());
      report.setInt(
          LastLiquidityInd.FIELD,
          event.kind() == EventKind.MAKER_FILL
              ? LastLiquidityInd.ADDED_LIQUIDITY
              : LastLiquidityInd.REMOVED_LIQUIDITY);
    }
    return report;
  }

  /** Returns the answer to a new order that was rejected, or to a status request for no order. */
  static Message createOrderReject(
      Command command, long orderId, String execId, Rejection rejection) {
    Order order = Order.create(orderId, command);
    order.isRejected = true;
    char execType =
        command.kind() == Command.Kind.STATUS ? ExecType.ORDER_STATUS : ExecType.REJECTED;
    Message report = createExecutionReport(order, command.symbol(), execType, execId);
    report.setInt(OrdRejReason.FIELD, rejection.orderReason());
    report.setString(Text.FIELD, rejection.text());
    return report;
  }

  static Message createCancelReject(Command command, @Nullable Order order, Rejection rejection) {
    Message report = createMessage(MsgType.ORDER_CANCEL_REJECT, command.clOrdId());
    report.setString(OrigClOrdID.FIELD, command.origClOrdId());
    report.setString(OrderID.FIELD, formatOrderId(order == null ? 0 : order.orderId));
    report.setChar(OrdStatus.FIELD, order == null ? OrdStatus.REJECTED : order.getStatus());
    report.setChar(
        CxlRejResponseTo.FIELD,
        command.kind() == Command.Kind.CANCEL
            ? CxlRejResponseTo.ORDER_CANCEL_REQUEST
            : CxlRejResponseTo.ORDER_CANCEL_REPLACE_REQUEST);
    report.setInt(CxlRejReason.FIELD, rejection.cancelReason());
    report.setString(Text.FIELD, rejection.text());
    return report;
  }

  static Message createMassCancelReport(Command command, long requestId, int canceledCount) {
    Message report = createMassCancelMessage(command, requestId, command.massCancelType());
    report.setInt(TotalAffectedOrders.FIELD, canceledCount);
    return report;
  }

  /** It omits MassCancelRejectReason, whose value 99 the usual dictionaries cannot parse. */
  static Message createMassCancelReject(Command command, Rejection rejection) {
    Message report = createMassCancelMessage(command, 0, '0');
    report.setString(Text.FIELD, rejection.text());
    return report;
  }

  private static Message createMassCancelMessage(Command command, long requestId, char response) {
    Message report = createMessage(MsgType.ORDER_MASS_CANCEL_REPORT, command.clOrdId());
    report.setString(OrderID.FIELD, formatOrderId(requestId));
    report.setChar(MassCancelRequestType.FIELD, command.massCancelType());
    report.setChar(MassCancelResponse.FIELD, response);
    return report;
  }

  private static Message createMessage(String messageType, String clOrdId) {
    var message = new Message();
    message.getHeader().setString(BeginString.FIELD, FixVersions.BEGINSTRING_FIX44);
    message.getHeader().setString(MsgType.FIELD, messageType);
    if (!clOrdId.isEmpty()) {
      message.setString(ClOrdID.FIELD, clOrdId);
    }
    return message;
  }

  private static String formatOrderId(long orderId) {
    return orderId == 0 ? NO_ORDER_ID : Long.toString(orderId);
  }
}
