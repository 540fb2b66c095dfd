package dev.novara.gateway;

import dev.novara.client.RequestType;
import dev.novara.gateway.Command.Kind;
import java.math.BigDecimal;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quickfix.FieldNotFound;
import quickfix.Message;
import quickfix.UnsupportedMessageType;
import quickfix.field.*;

/** Converts one application message, which has passed dictionary validation, to a command. */
final class CommandParser {
  private static final int MAX_ID_LENGTH = 64;
  private static final Pattern INTEGER = Pattern.compile("0*[1-9][0-9]{0,9}(\\.0*)?");

  /** Instructions that would change an order's meaning, so that they must not be ignored. */
  private static final List<Integer> UNSUPPORTED_ORDER_TAGS =
      List.of(
          MinQty.FIELD,
          MaxFloor.FIELD,
          MaxShow.FIELD,
          StopPx.FIELD,
          EffectiveTime.FIELD,
          ExpireTime.FIELD,
          ExpireDate.FIELD,
          CashOrderQty.FIELD,
          OrderPercent.FIELD,
          PegOffsetValue.FIELD,
          DiscretionInst.FIELD,
          TargetStrategy.FIELD);

  private final Message message;
  private @Nullable Rejection rejection;

  private CommandParser(Message message) {
    this.message = message;
  }

  /** Returns the command, with the first violated rule as its rejection. */
  static Command parse(Message message, String symbol)
      throws FieldNotFound, UnsupportedMessageType {
    Kind kind =
        switch (message.getHeader().getString(MsgType.FIELD)) {
          case MsgType.ORDER_SINGLE -> Kind.NEW;
          case MsgType.ORDER_CANCEL_REQUEST -> Kind.CANCEL;
          case MsgType.ORDER_CANCEL_REPLACE_REQUEST -> Kind.REPLACE;
          case MsgType.ORDER_MASS_CANCEL_REQUEST -> Kind.MASS_CANCEL;
          case MsgType.ORDER_STATUS_REQUEST -> Kind.STATUS;
          default -> throw new UnsupportedMessageType();
        };
    return new CommandParser(message).parseCommand(kind, symbol);
  }

  private Command parseCommand(Kind kind, String venueSymbol) throws FieldNotFound {
    String clOrdId = message.getString(ClOrdID.FIELD);
    String account = getText(Account.FIELD, "");
    if (clOrdId.length() > MAX_ID_LENGTH || account.length() > MAX_ID_LENGTH) {
      rejectAsUnsupported("ClOrdID(11) and Account(1) have at most 64 characters");
    }
    String symbol = getText(Symbol.FIELD, venueSymbol);
    if (!symbol.equals(venueSymbol)) {
      reject("unknown_symbol: Symbol(55) must be " + venueSymbol, OrdRejReason.UNKNOWN_SYMBOL);
    }
    char side = kind == Kind.MASS_CANCEL ? Side.BUY : message.getChar(Side.FIELD);
    if (side != Side.BUY && side != Side.SELL) {
      rejectAsUnsupported("Side(54) must be 1 or 2");
    }
    char massCancelType = getText(MassCancelRequestType.FIELD, "7").charAt(0);
    if (kind == Kind.MASS_CANCEL
        && (message.isSetField(Side.FIELD) || (massCancelType != '1' && massCancelType != '7'))) {
      rejectAsUnsupported("MassCancelRequestType(530) must be 1 or 7, without Side(54)");
    }
    boolean hasTerms = kind == Kind.NEW || kind == Kind.REPLACE;
    RequestType type = hasTerms ? parseType(kind) : RequestType.LIMIT;
    boolean hasPrice = hasTerms && type != RequestType.MARKET;
    int price = hasPrice ? parseInteger(Price.FIELD, "price: Price", OrdRejReason.OTHER) : 0;
    int quantity =
        hasTerms
            ? parseInteger(OrderQty.FIELD, "quantity: OrderQty", OrdRejReason.INCORRECT_QUANTITY)
            : 0;
    String prevention = getText(Tags.SELF_TRADE_PREVENTION, "N");
    if (!List.of("Y", "N").contains(prevention)) {
      rejectAsUnsupported("SelfTradePrevention(" + Tags.SELF_TRADE_PREVENTION + ") must be Y or N");
    }
    return new Command(
        kind,
        clOrdId,
        getText(OrigClOrdID.FIELD, ""),
        account,
        symbol,
        side,
        type,
        price,
        quantity,
        prevention.equals("Y"),
        massCancelType,
        rejection);
  }

  private RequestType parseType(Kind kind) throws FieldNotFound {
    for (int tag : UNSUPPORTED_ORDER_TAGS) {
      if (message.isSetField(tag)) {
        rejectAsUnsupported("tag " + tag);
      }
    }
    List<String> values =
        List.of(
            message.getString(OrdType.FIELD),
            getText(TimeInForce.FIELD, "0"),
            getText(ExecInst.FIELD, "none"));
    RequestType type =
        switch (String.join(" ", values)) {
          case "2 0 none", "2 1 none" -> RequestType.LIMIT;
          case "2 0 6", "2 1 6" -> RequestType.POST_ONLY;
          case "2 3 none" -> kind == Kind.NEW ? RequestType.IOC : null;
          case "2 4 none" -> kind == Kind.NEW ? RequestType.FOK : null;
          case "1 0 none", "1 1 none", "1 3 none" -> kind == Kind.NEW ? RequestType.MARKET : null;
          default -> null;
        };
    if (type == null) {
      rejectAsUnsupported(
          "OrdType(40)=%s with TimeInForce(59)=%s and ExecInst(18)=%s"
              .formatted(values.get(0), values.get(1), values.get(2)));
      return RequestType.LIMIT;
    }
    return type;
  }

  private int parseInteger(int tag, String name, int orderReason) {
    String text = getText(tag, "");
    long value = INTEGER.matcher(text).matches() ? new BigDecimal(text).longValue() : 0;
    if (value < 1 || value > Integer.MAX_VALUE) {
      reject(
          "invalid_%s(%d) must be an integer from 1 to %d".formatted(name, tag, Integer.MAX_VALUE),
          orderReason);
      return 0;
    }
    return (int) value;
  }

  private String getText(int tag, String defaultText) {
    return message.getOptionalString(tag).orElse(defaultText);
  }

  private void rejectAsUnsupported(String details) {
    reject("unsupported: " + details, OrdRejReason.UNSUPPORTED_ORDER_CHARACTERISTIC);
  }

  private void reject(String text, int orderReason) {
    if (rejection == null) {
      rejection = Rejection.create(text, orderReason);
    }
  }
}
