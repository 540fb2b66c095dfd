package dev.novara.gateway.transport;

import dev.novara.gateway.session.Tags;
import java.net.ProtocolException;
import quickfix.FixVersions;
import quickfix.Message;
import quickfix.field.BeginString;
import quickfix.field.MsgType;
import quickfix.field.Password;
import quickfix.field.SenderCompID;
import quickfix.field.TargetCompID;

/**
 * The first message of a connection. {@code message} is without the password.
 *
 * @param acceptNanos when the connection was made, which precedes the firm's sending
 */
public record Logon(
    Message message,
    long acceptNanos,
    int firm,
    String password,
    boolean cancelsOnDisconnect,
    boolean hasProvisionalResults,
    boolean hasVenueStatus,
    boolean isDropCopy) {
  public static final String VENUE_COMP_ID = "NOVARA";
  public static final String DROP_COPY_COMP_ID = "NOVARA-COPY";
  public static final String FIRM_COMP_ID_PREFIX = "FIRM";

  public static Logon parse(Message message, long acceptNanos) throws ProtocolException {
    Message.Header header = message.getHeader();
    String targetId = header.getOptionalString(TargetCompID.FIELD).orElse("");
    String senderId = header.getOptionalString(SenderCompID.FIELD).orElse("");
    if (!header
            .getOptionalString(BeginString.FIELD)
            .orElse("")
            .equals(FixVersions.BEGINSTRING_FIX44)
        || !header.getOptionalString(MsgType.FIELD).orElse("").equals(MsgType.LOGON)
        || !(targetId.equals(VENUE_COMP_ID) || targetId.equals(DROP_COPY_COMP_ID))
        || !senderId.matches(FIRM_COMP_ID_PREFIX + "(0|[1-9][0-9]{0,3})")) {
      throw new ProtocolException(
          "the first message must be a FIX.4.4 Logon from SenderCompID(49) FIRM<n> to TargetCompID(56) "
              + VENUE_COMP_ID
              + " or "
              + DROP_COPY_COMP_ID);
    }
    String password = message.getOptionalString(Password.FIELD).orElse("");
    message.removeField(Password.FIELD);
    return new Logon(
        message,
        acceptNanos,
        Integer.parseInt(senderId.substring(FIRM_COMP_ID_PREFIX.length())),
        password,
        parseOption(message, Tags.CANCEL_ON_DISCONNECT),
        parseOption(message, Tags.PROVISIONAL_RESULTS),
        parseOption(message, Tags.VENUE_STATUS),
        targetId.equals(DROP_COPY_COMP_ID));
  }

  private static boolean parseOption(Message message, int tag) throws ProtocolException {
    return switch (message.getOptionalString(tag).orElse("N")) {
      case "Y" -> true;
      case "N" -> false;
      default -> throw new ProtocolException("tag " + tag + " must be Y or N");
    };
  }
}
