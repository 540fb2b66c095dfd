package dev.novara.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.gateway.session.Dictionaries;
import dev.novara.gateway.transport.MessageReader;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import quickfix.ConfigError;
import quickfix.DataDictionary;
import quickfix.FieldMap;
import quickfix.Message;
import quickfix.UtcTimestampPrecision;
import quickfix.field.MsgType;
import quickfix.field.SendingTime;
import quickfix.field.TransactTime;
import quickfix.field.converter.UtcTimestampConverter;

/** Creates and compares messages that are written as {@code tag=value} pairs between spaces. */
public final class FixMessages {
  public static final DataDictionary DICTIONARY = loadStandardDictionary();

  /** It accepts user-defined fields. */
  public static final DataDictionary LENIENT_DICTIONARY = new DataDictionary(DICTIONARY);

  static {
    LENIENT_DICTIONARY.setCheckUserDefinedFields(false);
  }

  private FixMessages() {}

  /** Returns a message with {@code fields}, and with the fields that its type always needs. */
  public static Message createMessage(String fields) {
    var message = new Message();
    var now = LocalDateTime.now(ZoneOffset.UTC);
    message.getHeader().setUtcTimeStamp(SendingTime.FIELD, now, true);
    String defaults =
        switch (fields.split(" ", 2)[0]) {
          case "35=D", "35=G" -> "55=NOVARA 40=2 ";
          case "35=F", "35=H" -> "55=NOVARA ";
          default -> "";
        };
    if (fields.matches("35=[DFGq] .*")) {
      message.setUtcTimeStamp(TransactTime.FIELD, now);
    }
    for (String field : ("8=FIX.4.4 56=NOVARA " + defaults + fields).split(" ", -1)) {
      String[] parts = field.split("=", 2);
      int tag = Integer.parseInt(parts[0]);
      selectFields(message, tag).setString(tag, parts[1]);
    }
    return message;
  }

  /** Returns a message as the gateway reads it. */
  public static Message createReceivedMessage(String fields) {
    return MessageReader.parseMessage(createMessage(fields).toString());
  }

  /** Returns the time {@code seconds} from now as a FIX timestamp. */
  public static String formatTime(int seconds) {
    return UtcTimestampConverter.convert(
        LocalDateTime.now(ZoneOffset.UTC).plusSeconds(seconds), UtcTimestampPrecision.MILLIS);
  }

  /** Returns the value of {@code tag}, or an empty string. */
  public static String getValue(Message message, int tag) {
    return selectFields(message, tag).getOptionalString(tag).orElse("");
  }

  static String getType(Message message) {
    return getValue(message, MsgType.FIELD);
  }

  /** Asserts each pair of {@code expectedFields}. A Text is compared up to its colon. */
  public static Message assertFields(Message message, String expectedFields) {
    for (String field : expectedFields.split(" ", -1)) {
      String[] parts = field.split("=", 2);
      assertThat(getValue(message, Integer.parseInt(parts[0])).split(":", -1)[0])
          .as("tag %s of %s", parts[0], message.toString().replace('\u0001', ' '))
          .isEqualTo(parts[1]);
    }
    return message;
  }

  private static DataDictionary loadStandardDictionary() {
    try {
      return new DataDictionary(Dictionaries.getStandardUrl());
    } catch (ConfigError error) {
      throw new IllegalStateException(error);
    }
  }

  private static FieldMap selectFields(Message message, int tag) {
    return DICTIONARY.isHeaderField(tag) ? message.getHeader() : message;
  }
}
