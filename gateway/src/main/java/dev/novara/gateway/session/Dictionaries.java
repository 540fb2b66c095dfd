package dev.novara.gateway.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import quickfix.ConfigError;
import quickfix.DataDictionary;
import quickfix.field.MsgType;

/** The FIX 4.4 dictionary of QuickFIX/J, with the gateway's own tags. */
public final class Dictionaries {
  private static final String RESOURCE_NAME = "/FIX44.xml";
  private static final Map<String, List<Integer>> USER_TAGS_BY_MESSAGE_TYPE =
      Map.of(
          MsgType.LOGON,
              List.of(
                  Tags.CANCEL_ON_DISCONNECT,
                  Tags.PROVISIONAL_RESULTS,
                  Tags.VENUE_STATUS,
                  Tags.FIRST_STEP),
          MsgType.ORDER_SINGLE, List.of(Tags.SELF_TRADE_PREVENTION),
          MsgType.ORDER_CANCEL_REPLACE_REQUEST, List.of(Tags.SELF_TRADE_PREVENTION));

  private Dictionaries() {}

  /** The parser ends a repeating group only at a tag that the dictionary gives the message. */
  public static DataDictionary loadWithUserTags() {
    String xml = readXml();
    Set<Integer> tags = new HashSet<>();
    for (var entry : USER_TAGS_BY_MESSAGE_TYPE.entrySet()) {
      for (int tag : entry.getValue()) {
        xml =
            xml.replaceFirst(
                "<message [^>]*msgtype=\"" + entry.getKey() + "\"[^>]*>",
                "$0<field name=\"Tag%d\" required=\"N\"/>".formatted(tag));
        if (tags.add(tag)) {
          xml =
              xml.replace(
                  "<fields>",
                  "<fields><field number=\"%1$d\" name=\"Tag%1$d\" type=\"STRING\"/>"
                      .formatted(tag));
        }
      }
    }
    return parseXml(xml);
  }

  /** Returns the standard dictionary, with the settings of a session. */
  static DataDictionary loadForValidation() {
    DataDictionary dictionary = parseXml(readXml());
    dictionary.setCheckUserDefinedFields(false);
    return dictionary;
  }

  /** QuickFIX/J would look a plain name up in the working directory first. */
  public static String getStandardUrl() {
    return Objects.requireNonNull(DataDictionary.class.getResource(RESOURCE_NAME), RESOURCE_NAME)
        .toString();
  }

  private static String readXml() {
    try (InputStream input = DataDictionary.class.getResourceAsStream(RESOURCE_NAME)) {
      return new String(Objects.requireNonNull(input, RESOURCE_NAME).readAllBytes(), UTF_8);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static DataDictionary parseXml(String xml) {
    try {
      return new DataDictionary(new ByteArrayInputStream(xml.getBytes(UTF_8)));
    } catch (ConfigError error) {
      throw new IllegalStateException(error);
    }
  }
}
