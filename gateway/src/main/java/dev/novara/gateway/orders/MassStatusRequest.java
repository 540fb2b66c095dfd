package dev.novara.gateway.orders;

import dev.novara.gateway.session.ReceivedMessage;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quickfix.FieldNotFound;
import quickfix.IncorrectTagValue;
import quickfix.Message;
import quickfix.field.Account;
import quickfix.field.MassStatusReqID;
import quickfix.field.MassStatusReqType;
import quickfix.field.NoPartyIDs;
import quickfix.field.SecurityID;
import quickfix.field.Side;
import quickfix.field.Symbol;
import quickfix.field.TradingSessionID;
import quickfix.field.TradingSessionSubID;
import quickfix.field.UnderlyingSymbol;

/**
 * An OrderMassStatusRequest.
 *
 * @param account the Account of the selected orders, or empty for any
 * @param side their Side, or empty for any
 * @param rejection why it is invalid, or null
 */
public record MassStatusRequest(
    String id, String account, String side, @Nullable String rejection) {
  private static final List<Integer> UNSUPPORTED_TAGS =
      List.of(
          NoPartyIDs.FIELD,
          TradingSessionID.FIELD,
          TradingSessionSubID.FIELD,
          UnderlyingSymbol.FIELD);

  public static MassStatusRequest parse(Message message, Instrument instrument)
      throws FieldNotFound, IncorrectTagValue {
    if (message instanceof ReceivedMessage received) {
      received.checkNoFieldIsLost();
    }
    String id = message.getString(MassStatusReqID.FIELD);
    if (id.length() > CommandParser.MAX_ECHOED_LENGTH) {
      throw new IncorrectTagValue(MassStatusReqID.FIELD);
    }
    return new MassStatusRequest(
        id,
        message.getOptionalString(Account.FIELD).orElse(""),
        message.getOptionalString(Side.FIELD).orElse(""),
        findRejection(message, instrument.symbol()));
  }

  boolean selectsOrder(Order order) {
    return (account.isEmpty() || account.equals(order.account))
        && (side.isEmpty() || side.charAt(0) == order.side);
  }

  private static @Nullable String findRejection(Message message, String symbol)
      throws FieldNotFound {
    int type = message.getInt(MassStatusReqType.FIELD);
    if (type != 1 && type != 7) {
      return "unsupported: MassStatusReqType(585) must be 1 or 7";
    }
    for (int tag : List.of(Symbol.FIELD, SecurityID.FIELD)) {
      if (!message.getOptionalString(tag).orElse(symbol).equals(symbol)) {
        return "unknown_symbol: tag " + tag + " must be " + symbol;
      }
    }
    return UNSUPPORTED_TAGS.stream()
        .filter(message::isSetField)
        .map(tag -> "unsupported: tag " + tag)
        .findFirst()
        .orElse(null);
  }
}
