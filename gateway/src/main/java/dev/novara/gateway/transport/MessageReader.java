package dev.novara.gateway.transport;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.novara.gateway.session.Dictionaries;
import dev.novara.gateway.session.ReceivedMessage;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.ProtocolException;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quickfix.DataDictionary;
import quickfix.InvalidMessage;
import quickfix.Message;
import quickfix.MessageUtils;

/** Splits a stream into FIX messages of a bounded length. */
public final class MessageReader {
  static final int MAX_BODY_BYTES = 4096;

  private static final DataDictionary DICTIONARY = Dictionaries.loadWithUserTags();
  private static final String PREFIX = "8=FIX";
  private static final Pattern BEGIN_FIELD = Pattern.compile("8=FIXT?\\.[0-9]\\.[0-9]\u0001");
  private static final Pattern LENGTH_FIELD = Pattern.compile("9=[0-9]{1,9}\u0001");
  private static final int MAX_FIELD_BYTES = "9=123456789\u0001".length();
  private static final int TRAILER_BYTES = "10=000\u0001".length();

  private MessageReader() {}

  /**
   * Returns the next message, or null after skipping at least one byte that is garbled.
   *
   * @param input supports {@link InputStream#mark}
   * @throws EOFException if {@code input} ends first
   */
  public static @Nullable Message readMessage(InputStream input) throws IOException {
    input.mark(PREFIX.length() + 2 * MAX_FIELD_BYTES);
    String beginString =
        readText(input, PREFIX.length()).equals(PREFIX) ? PREFIX + readField(input) : "";
    String lengthField = BEGIN_FIELD.matcher(beginString).matches() ? readField(input) : "";
    if (!LENGTH_FIELD.matcher(lengthField).matches()) {
      input.reset();
      input.skipNBytes(1);
      return null;
    }
    int bodyBytes = Integer.parseInt(lengthField, 2, lengthField.length() - 1, 10);
    if (bodyBytes > MAX_BODY_BYTES) {
      throw new ProtocolException("BodyLength(9) must be at most " + MAX_BODY_BYTES);
    }
    return parseMessage(beginString + lengthField + readText(input, bodyBytes) + readField(input));
  }

  /** Returns null if {@code text} has an invalid syntax, field order or CheckSum(10). */
  public static @Nullable Message parseMessage(String text) {
    try {
      boolean hasTrailer = text.startsWith("\u000110=", text.length() - TRAILER_BYTES - 1);
      if (!hasTrailer) {
        return null;
      }
      var message = new ReceivedMessage(text, DICTIONARY);
      // QuickFIX/J skips its check after an error of the structure, which gets a Reject.
      return message.getException() == null || hasValidChecksum(text) ? message : null;
    } catch (InvalidMessage | RuntimeException _) {
      // The exception's text would quote the message, which can hold a password.
      return null;
    }
  }

  private static boolean hasValidChecksum(String text) {
    return text.endsWith(String.format(Locale.ROOT, "10=%03d\u0001", MessageUtils.checksum(text)));
  }

  /** Reads up to and including the next delimiter, or else {@link #MAX_FIELD_BYTES}. */
  private static String readField(InputStream input) throws IOException {
    var field = new StringBuilder(readText(input, 1));
    while (field.length() < MAX_FIELD_BYTES && field.charAt(field.length() - 1) != '\u0001') {
      field.append(readText(input, 1));
    }
    return field.toString();
  }

  private static String readText(InputStream input, int byteCount) throws IOException {
    byte[] bytes = input.readNBytes(byteCount);
    if (bytes.length < byteCount) {
      throw new EOFException("the peer closed the connection");
    }
    return new String(bytes, ISO_8859_1);
  }
}
