package dev.novara.gateway.session;

import quickfix.FieldException;
import quickfix.FieldMap;
import quickfix.Message;
import quickfix.field.MsgType;
import quickfix.field.SessionRejectReason;

/** Reads the fields of a message that QuickFIX/J may not have validated. */
public final class MessageFields {

  private MessageFields() {}

  /** Returns the MsgType, or an empty string if it is missing. */
  public static String getType(Message message) {
    return message.getHeader().getOptionalString(MsgType.FIELD).orElse("");
  }

  public static boolean isSet(FieldMap fields, int flagTag) {
    return fields.getOptionalString(flagTag).orElse("").equals("Y");
  }

  /** Returns the value of {@code tag}, or a negative number if it is missing or invalid. */
  public static int parseNumber(FieldMap fields, int tag) {
    try {
      return Integer.parseInt(fields.getOptionalString(tag).orElse("-1"));
    } catch (NumberFormatException _) {
      return -1;
    }
  }

  /** An unknown tag may be an instruction, so it gets a Reject, as FIX 4.4 test case 14a says. */
  static void checkUserDefinedTags(Message message) {
    for (var fields = message.iterator(); fields.hasNext(); ) {
      int tag = fields.next().getTag();
      if (tag >= Tags.FIRST_USER_DEFINED && tag != Tags.SELF_TRADE_PREVENTION) {
        throw new FieldException(SessionRejectReason.INVALID_TAG_NUMBER, tag);
      }
    }
  }
}
