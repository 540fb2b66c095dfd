package dev.novara.gateway.transport;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.novara.gateway.session.Dictionaries;
import dev.novara.gateway.session.ReceivedMessage;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.ProtocolException;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import quickfix.DataDictionary;
import quickfix.InvalidMessage;
import quickfix.Message;
import quickfix.MessageUtils;

/** Splits a stream into FIX messages of a bounded length. */
public final class MessageReader {
  static final int MAX_BODY_BYTES = 4096;

  private static final DataDictionary DICTIONARY = Dictionaries.loadWithUserTags();
  private static final char SEPARATOR = 1;
  private static final int MAX_LENGTH_DIGITS = 9;
  private static final int MAX_FIELD_BYTES = "9=123456789\u0001".length();

  /** BeginString, BodyLength and CheckSum surround the body. */
  static final int MAX_MESSAGE_BYTES = MAX_BODY_BYTES + 3 * MAX_FIELD_BYTES;

  private static final int TRAILER_BYTES = "10=000\u0001".length();

  private static final String END_OF_INPUT_TEXT = "the peer closed the connection";

  private MessageReader() {}

  /**
   * Returns the next message, or null after skipping at least one byte that is garbled.
   *
   * @param input supports {@link InputStream#mark}
   * @throws EOFException if {@code input} ends first
   */
  public static @Nullable Message readMessage(InputStream input) throws IOException {
    var text = new StringBuilder();
    input.mark(3 * MAX_FIELD_BYTES);
    int bodyBytes = tryReadBeginString(input, text) ? readBodyLength(input, text) : -1;
    if (bodyBytes < 0) {
      input.reset();
      input.skipNBytes(1);
      return null;
    }
    if (bodyBytes > MAX_BODY_BYTES) {
      throw new ProtocolException("BodyLength(9) must be at most " + MAX_BODY_BYTES);
    }
    byte[] body = new byte[bodyBytes];
    if (input.readNBytes(body, 0, bodyBytes) < bodyBytes) {
      throw new EOFException(END_OF_INPUT_TEXT);
    }
    text.ensureCapacity(text.length() + bodyBytes + TRAILER_BYTES);
    text.append(new String(body, ISO_8859_1));
    for (int count = 0; count < MAX_FIELD_BYTES && readChar(input, text) != SEPARATOR; count++) {}
    return parseMessage(text.toString());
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

  /** Reads a field such as {@code 8=FIX.4.4} or {@code 8=FIXT.1.1}. */
  private static boolean tryReadBeginString(InputStream input, StringBuilder text)
      throws IOException {
    if (!tryReadPattern(input, text, "8=FIX")) {
      return false;
    }
    char value = readChar(input, text);
    return (value == 'T' ? readChar(input, text) : value) == '.'
        && tryReadPattern(input, text, "0.0\u0001");
  }

  /** Returns the value of the field BodyLength(9), or -1 if another text follows. */
  private static int readBodyLength(InputStream input, StringBuilder text) throws IOException {
    if (!tryReadPattern(input, text, "9=0")) {
      return -1;
    }
    int startIndex = text.length() - 1;
    for (int digitCount = 1; digitCount <= MAX_LENGTH_DIGITS; digitCount++) {
      char value = readChar(input, text);
      if (!isDigit(value)) {
        return value == SEPARATOR ? Integer.parseInt(text, startIndex, text.length() - 1, 10) : -1;
      }
    }
    return -1;
  }

  /** A 0 in {@code pattern} stands for any digit. It stops at the first mismatch. */
  private static boolean tryReadPattern(InputStream input, StringBuilder text, String pattern)
      throws IOException {
    for (int index = 0; index < pattern.length(); index++) {
      char value = readChar(input, text);
      if (pattern.charAt(index) == '0' ? !isDigit(value) : value != pattern.charAt(index)) {
        return false;
      }
    }
    return true;
  }

  private static boolean isDigit(char value) {
    return value >= '0' && value <= '9';
  }

  /** Appends the next byte to {@code text}, and returns it. */
  private static char readChar(InputStream input, StringBuilder text) throws IOException {
    int value = input.read();
    if (value < 0) {
      throw new EOFException(END_OF_INPUT_TEXT);
    }
    text.append((char) value);
    return (char) value;
  }
}
