package dev.novara.gateway.session;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.time.DateTimeException;
import java.time.LocalDateTime;
import org.jspecify.annotations.Nullable;
import quickfix.UtcTimestampPrecision;
import quickfix.field.converter.UtcTimestampConverter;

/**
 * Converts FIX's UTCTimestamp. A request and its report need eight conversions, for which
 * QuickFIX/J uses the much slower {@link java.time.format.DateTimeFormatter}.
 */
public final class UtcTimestamps {
  /**
   * A 0 stands for a digit. A value ends after the seconds, or after each third digit of the rest.
   */
  private static final String PATTERN = "00000000-00:00:00.000000000000";

  private static final int SECONDS_LENGTH = 17;
  private static final int MILLIS_LENGTH = 21;
  private static final int NANOS_LENGTH = 27;
  private static final int MAX_YEAR = 9999;

  private UtcTimestamps() {}

  /** Returns null if {@code text} is malformed or out of range, or has year 0 or a leap second. */
  static @Nullable LocalDateTime parseTime(String text) {
    int length = text.length();
    if (length != SECONDS_LENGTH
        && (length < MILLIS_LENGTH || length > PATTERN.length() || length % 3 != 0)) {
      return null;
    }
    for (int index = 0; index < length; index++) {
      char value = text.charAt(index);
      if ((value >= '0' && value <= '9' ? '0' : value) != PATTERN.charAt(index)) {
        return null;
      }
    }
    int year = parseDigits(text, 0, 4);
    try {
      return year == 0
          ? null
          : LocalDateTime.of(
              year,
              parseDigits(text, 4, 6),
              parseDigits(text, 6, 8),
              parseDigits(text, 9, 11),
              parseDigits(text, 12, 14),
              parseDigits(text, 15, SECONDS_LENGTH),
              parseDigits(text, SECONDS_LENGTH + 1, NANOS_LENGTH));
    } catch (DateTimeException _) {
      return null;
    }
  }

  /** Returns {@code time} with three digits for the fraction of its second. */
  public static String formatMillis(LocalDateTime time) {
    if (time.getYear() < 1 || time.getYear() > MAX_YEAR) {
      return UtcTimestampConverter.convert(time, UtcTimestampPrecision.MILLIS);
    }
    byte[] bytes = PATTERN.getBytes(ISO_8859_1);
    writeDigits(bytes, 4, time.getYear());
    writeDigits(bytes, 6, time.getMonthValue());
    writeDigits(bytes, 8, time.getDayOfMonth());
    writeDigits(bytes, 11, time.getHour());
    writeDigits(bytes, 14, time.getMinute());
    writeDigits(bytes, SECONDS_LENGTH, time.getSecond());
    writeDigits(bytes, MILLIS_LENGTH, time.getNano() / 1_000_000);
    return new String(bytes, 0, MILLIS_LENGTH, ISO_8859_1);
  }

  /** A digit after the end of {@code text} is 0. */
  private static int parseDigits(String text, int startIndex, int endIndex) {
    int number = 0;
    for (int index = startIndex; index < endIndex; index++) {
      number = 10 * number + (index < text.length() ? text.charAt(index) - '0' : 0);
    }
    return number;
  }

  private static void writeDigits(byte[] bytes, int endIndex, int number) {
    int index = endIndex;
    for (int rest = number; rest > 0; rest /= 10) {
      bytes[--index] = (byte) ('0' + rest % 10);
    }
  }
}
