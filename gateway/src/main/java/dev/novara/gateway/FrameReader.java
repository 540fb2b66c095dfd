package dev.novara.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.ProtocolException;

/** Splits a stream into FIX 4.4 messages of a bounded length. */
final class FrameReader {
  static final int MAX_BODY_BYTES = 4096;

  private static final String PREFIX = "8=FIX.4.4\u00019=";
  private static final int MAX_LENGTH_DIGITS = 9;
  private static final int TRAILER_BYTES = "10=000\u0001".length();

  private FrameReader() {}

  /**
   * Returns the next message, whose fields and checksum are not validated yet.
   *
   * @throws EOFException if {@code input} ends first
   */
  static String readFrame(InputStream input) throws IOException {
    if (!readText(input, PREFIX.length()).equals(PREFIX)) {
      throw new ProtocolException("a message does not start with 8=FIX.4.4 and BodyLength(9)");
    }
    var frame = new StringBuilder(PREFIX);
    int bodyBytes = 0;
    for (int digitCount = 0; ; digitCount++) {
      char character = readText(input, 1).charAt(0);
      frame.append(character);
      if (character == '\u0001' && bodyBytes > 0) {
        return frame.append(readText(input, bodyBytes + TRAILER_BYTES)).toString();
      }
      bodyBytes = bodyBytes * 10 + character - '0';
      if (character < '0'
          || character > '9'
          || digitCount == MAX_LENGTH_DIGITS
          || bodyBytes > MAX_BODY_BYTES) {
        throw new ProtocolException("BodyLength(9) must be from 1 to " + MAX_BODY_BYTES);
      }
    }
  }

  private static String readText(InputStream input, int byteCount) throws IOException {
    byte[] bytes = input.readNBytes(byteCount);
    if (bytes.length < byteCount) {
      throw new EOFException("the peer closed the connection");
    }
    return new String(bytes, ISO_8859_1);
  }
}
