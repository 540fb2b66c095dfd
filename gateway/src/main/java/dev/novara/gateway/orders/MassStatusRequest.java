package dev.novara.gateway.orders;

import dev.novara.gateway.session.ReceivedMessage;
import org.jspecify.annotations.Nullable;
import quickfix.FieldNotFound;
import quickfix.IncorrectTagValue;
import quickfix.Message;
import quickfix.field.Account;
import quickfix.field.MassStatusReqID;
import quickfix.field.Side;

/**
 * An OrderMassStatusRequest.
 *
 * @param account the Account of the selected orders, or empty for any
 * @param side their Side, or empty for any
 * @param rejection why it is invalid, or null
 */
public record MassStatusRequest(
    String id, String account, String side, @Nullable String rejection) {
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
        CommandParser.findMassStatusRejection(message, instrument));
  }

  boolean selectsOrder(Order order) {
    return (account.isEmpty() || account.equals(order.account))
        && (side.isEmpty() || side.charAt(0) == order.side);
  }
}
