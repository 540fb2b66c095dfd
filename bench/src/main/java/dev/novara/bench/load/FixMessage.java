package dev.novara.bench.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;

/** The fields of one received FIX message with tags below 1,024, as ranges of a buffer. */
final class FixMessage {
  static final char SEPARATOR = 1;
  private static final int TAG_COUNT = 1024;
  private static final int CHECKSUM_TAG = 10;

  private final int[] starts = new int[TAG_COUNT];
  private final int[] ends = new int[TAG_COUNT];

  /** A field is of the current message if it has this number. */
  private final long[] parseNumbers = new long[TAG_COUNT];

  private final byte[] bytes;
  private long parseNumber;

  /** {@code bytes} is the array that the input of {@link #tryParse} wraps. */
  FixMessage(byte[] bytes) {
    this.bytes = bytes;
  }

  /** Takes the next message from {@code input}, or returns false if that is incomplete. */
  boolean tryParse(ByteBuffer input) {
    parseNumber++;
    int tag = 0;
    int start = -1;
    for (int index = input.position(); index < input.limit(); index++) {
      byte value = bytes[index];
      if (start < 0) {
        start = value == '=' ? index + 1 : -1;
        tag = value == '=' ? tag : 10 * tag + value - '0';
      } else if (value == SEPARATOR && tag == CHECKSUM_TAG) {
        input.position(index + 1);
        return true;
      } else if (value == SEPARATOR) {
        int slot = tag > 0 && tag < TAG_COUNT ? tag : 0;
        starts[slot] = start;
        ends[slot] = index;
        parseNumbers[slot] = parseNumber;
        tag = 0;
        start = -1;
      }
    }
    return false;
  }

  /** Returns the first character of the field, or 0 without it. */
  char getChar(int tag) {
    return parseNumbers[tag] == parseNumber ? (char) bytes[starts[tag]] : 0;
  }

  /** Returns the number with which the field starts, or 0. */
  long getNumber(int tag) {
    long number = 0;
    int end = parseNumbers[tag] == parseNumber ? ends[tag] : 0;
    for (int index = starts[tag]; index < end && Character.isDigit(bytes[index]); index++) {
      number = 10 * number + bytes[index] - '0';
    }
    return number;
  }

  String getText(int tag) {
    return parseNumbers[tag] == parseNumber
        ? new String(bytes, starts[tag], ends[tag] - starts[tag], ISO_8859_1)
        : "";
  }
}
