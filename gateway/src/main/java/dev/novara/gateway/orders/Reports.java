package dev.novara.gateway.orders;

import dev.novara.client.EventKind;
import dev.novara.client.RequestType;
import dev.novara.gateway.session.OutgoingMessage;
import dev.novara.gateway.session.UtcTimestamps;
import dev.novara.protocol.ControlKind;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.function.Function;
import org.agrona.concurrent.EpochMicroClock;
import org.jspecify.annotations.Nullable;
import quickfix.FixVersions;
import quickfix.Message;
import quickfix.field.*;

/** Creates the application messages that the gateway sends. */
public final class Reports {
  /** The ExecID of the answer to a status request, as FIX 4.4 prescribes. */
  public static final String STATUS_EXEC_ID = "0";

  private static final String NO_ORDER_ID = "NONE";
  private static final String TRADING_SESSION_ID = "1";

  private final Function<Order, Instrument> instrumentsByOrder;
  private final EpochMicroClock utcClock;
  private final String ownerName;

  /** The ExecID and the TransactTime of a report. */
  public record Stamp(String execId, long timeMicros) {}

  /** {@code ownerId} is the random id of the firm's owner. */
  public Reports(
      Function<Order, Instrument> instrumentsByOrder, EpochMicroClock utcClock, long ownerId) {
    ownerName = Long.toUnsignedString(ownerId, Character.MAX_RADIX);
    this.instrumentsByOrder = instrumentsByOrder;
    this.utcClock = utcClock;
  }

  /** Returns the stamp of a report that no step caused. */
  public Stamp createStamp(String execId) {
    return new Stamp(execId, utcClock.microTime());
  }

  /** The ExecID names the owner, because a restore or a loss of data can repeat {@code index}. */
  Stamp createGatewayStamp(String prefix, long index, int firm) {
    return createStamp(prefix + "-" + index + "-" + firm + "-" + ownerName);
  }

  Message createExecutionReport(Order order, char execType, Stamp stamp) {
    Instrument instrument = instrumentsByOrder.apply(order);
    Message report = createMessage(MsgType.EXECUTION_REPORT, order.clOrdId, order.orderId, stamp);
    if (order.isAccepted) {
      report.setString(SecondaryOrderID.FIELD, Long.toString(order.bookOrderId));
    }
    if (!order.account.isEmpty()) {
      report.setString(Account.FIELD, order.account);
    }
    report.setString(ExecID.FIELD, stamp.execId);
    report.setChar(ExecType.FIELD, execType);
    report.setChar(OrdStatus.FIELD, order.getStatus());
    report.setString(Symbol.FIELD, instrument.symbol());
    report.setChar(Side.FIELD, order.side);
    if (order.quantity != 0) {
      report.setInt(OrderQty.FIELD, order.quantity);
      report.setChar(
          OrdType.FIELD, order.type == RequestType.MARKET ? OrdType.MARKET : OrdType.LIMIT);
    }
    if (order.price != 0) {
      report.setString(Price.FIELD, instrument.formatPrice(order.price));
    }
    report.setInt(LeavesQty.FIELD, order.getLeavesQuantity());
    report.setInt(CumQty.FIELD, order.filledQuantity);
    report.setString(
        AvgPx.FIELD, instrument.formatAveragePrice(order.filledNotional, order.filledQuantity));
    return report;
  }

  /** Adds the fields of the fill {@code event} to {@code report}, and returns it. */
  Message addFill(Message report, Order order, FinalStep.Event event) {
    report.setString(LastPx.FIELD, instrumentsByOrder.apply(order).formatPrice(event.price()));
    report.setInt(LastQty.FIELD, event.quantity());
    report.setInt(
        LastLiquidityInd.FIELD,
        event.kind() == EventKind.MAKER_FILL
            ? LastLiquidityInd.ADDED_LIQUIDITY
            : LastLiquidityInd.REMOVED_LIQUIDITY);
    return report;
  }

  /** Returns the unsolicited report of an order that was canceled, expired or reduced. */
  Message createRemovalReport(Order order, CancelCause cause, Stamp stamp) {
    char execType =
        order.isExpired
            ? ExecType.EXPIRED
            : order.isCanceled ? ExecType.CANCELED : ExecType.RESTATED;
    Message report = createExecutionReport(order, execType, stamp);
    if (execType == ExecType.RESTATED) {
      report.setInt(ExecRestatementReason.FIELD, ExecRestatementReason.PARTIAL_DECLINE_OF_ORDERQTY);
    }
    report.setString(Text.FIELD, cause.getText());
    return report;
  }

  /**
   * Returns the answer to a new order that was rejected, or to a status request for no order.
   *
   * @param order the order that has the command's ClOrdID, or null
   */
  public Message createOrderReject(
      Command command, @Nullable Order order, Rejection rejection, Stamp stamp) {
    Order subject = order;
    if (subject == null) {
      subject = Order.create(0, command);
      subject.isRejected = true;
    }
    char execType =
        command.kind() == Command.Kind.STATUS ? ExecType.ORDER_STATUS : ExecType.REJECTED;
    Message report = createExecutionReport(subject, execType, stamp);
    report.setString(ClOrdID.FIELD, command.clOrdId());
    if (order == null) {
      report.setString(Symbol.FIELD, command.symbol());
    }
    report.setInt(OrdRejReason.FIELD, rejection.orderReason());
    report.setString(Text.FIELD, rejection.text());
    return report;
  }

  public Message createCancelReject(
      Command command, @Nullable Order order, Rejection rejection, Stamp stamp) {
    long orderId = order == null ? 0 : order.orderId;
    Message report = createMessage(MsgType.ORDER_CANCEL_REJECT, command.clOrdId(), orderId, stamp);
    // It is the last accepted ClOrdID of an open order, whichever one the request named.
    report.setString(
        OrigClOrdID.FIELD, order == null || order.isDone() ? command.origClOrdId() : order.clOrdId);
    char status = order == null ? OrdStatus.REJECTED : order.getStatus();
    if (order != null && rejection.equals(Rejection.ALREADY_PENDING)) {
      status = order.hasPendingCancel ? OrdStatus.PENDING_CANCEL : OrdStatus.PENDING_REPLACE;
    }
    report.setChar(OrdStatus.FIELD, status);
    report.setChar(
        CxlRejResponseTo.FIELD,
        command.kind() == Command.Kind.CANCEL
            ? CxlRejResponseTo.ORDER_CANCEL_REQUEST
            : CxlRejResponseTo.ORDER_CANCEL_REPLACE_REQUEST);
    report.setInt(CxlRejReason.FIELD, rejection.cancelReason());
    report.setString(Text.FIELD, rejection.text());
    return report;
  }

  /** Returns a rejection that, unlike the others, states no OrdStatus. */
  Message createUnknownIdReject(Command command, String text) {
    String requestType =
        switch (command.kind()) {
          case CANCEL -> MsgType.ORDER_CANCEL_REQUEST;
          case REPLACE -> MsgType.ORDER_CANCEL_REPLACE_REQUEST;
          case MASS_CANCEL -> MsgType.ORDER_MASS_CANCEL_REQUEST;
          case STATUS -> MsgType.ORDER_STATUS_REQUEST;
          default -> MsgType.ORDER_SINGLE;
        };
    Message reject = createBusinessReject(requestType, command.clOrdId(), text);
    reject.setInt(BusinessRejectReason.FIELD, BusinessRejectReason.UNKNOWN_ID);
    return reject;
  }

  Message createBusinessReject(String requestType, String requestId, String text) {
    Message reject = createEmptyMessage(MsgType.BUSINESS_MESSAGE_REJECT);
    reject.setString(RefMsgType.FIELD, requestType);
    reject.setString(BusinessRejectRefID.FIELD, requestId);
    reject.setInt(BusinessRejectReason.FIELD, BusinessRejectReason.OTHER);
    reject.setString(Text.FIELD, text);
    return reject;
  }

  /** Returns the TradingSessionStatus of {@code control}, or null if it changes none. */
  public static @Nullable Message createVenueStatus(@Nullable ControlKind control) {
    int status =
        switch (control) {
          case HALT -> TradSesStatus.HALTED;
          case RESUME -> TradSesStatus.OPEN;
          case CLOSE -> TradSesStatus.CLOSED;
          case null, default -> 0;
        };
    if (status == 0) {
      return null;
    }
    Message message = createEmptyMessage(MsgType.TRADING_SESSION_STATUS);
    message.setString(TradingSessionID.FIELD, TRADING_SESSION_ID);
    message.setBoolean(UnsolicitedIndicator.FIELD, true);
    message.setInt(TradSesStatus.FIELD, status);
    return message;
  }

  Message createMassCancelReport(Command command, long requestId, int canceledCount, Stamp stamp) {
    Message report = createMassCancelMessage(command, requestId, command.massCancelType(), stamp);
    report.setInt(TotalAffectedOrders.FIELD, canceledCount);
    return report;
  }

  /** The usual dictionaries cannot parse the reason 99, other, so 0 stands for it too. */
  public Message createMassCancelReject(Command command, Rejection rejection, Stamp stamp) {
    Message report = createMassCancelMessage(command, 0, '0', stamp);
    report.setInt(
        MassCancelRejectReason.FIELD,
        rejection.orderReason() == OrdRejReason.UNKNOWN_SYMBOL ? 1 : 0);
    report.setString(Text.FIELD, rejection.text());
    return report;
  }

  private static Message createMassCancelMessage(
      Command command, long requestId, char response, Stamp stamp) {
    Message report =
        createMessage(MsgType.ORDER_MASS_CANCEL_REPORT, command.clOrdId(), requestId, stamp);
    report.setChar(MassCancelRequestType.FIELD, command.massCancelType());
    report.setChar(MassCancelResponse.FIELD, response);
    return report;
  }

  private static Message createEmptyMessage(String messageType) {
    var message = new OutgoingMessage();
    message.getHeader().setString(BeginString.FIELD, FixVersions.BEGINSTRING_FIX44);
    message.getHeader().setString(MsgType.FIELD, messageType);
    return message;
  }

  private static Message createMessage(
      String messageType, String clOrdId, long orderId, Stamp stamp) {
    Message message = createEmptyMessage(messageType);
    if (!clOrdId.isEmpty()) {
      message.setString(ClOrdID.FIELD, clOrdId);
    }
    message.setString(OrderID.FIELD, orderId == 0 ? NO_ORDER_ID : Long.toString(orderId));
    Instant time = Instant.EPOCH.plus(stamp.timeMicros, ChronoUnit.MICROS);
    message.setString(
        TransactTime.FIELD,
        UtcTimestamps.formatMillis(LocalDateTime.ofInstant(time, ZoneOffset.UTC)));
    return message;
  }
}
