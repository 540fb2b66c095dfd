package dev.novara.cli.records;

import dev.novara.protocol.StepBatch;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Locale;

/** Formats step times in ISO 8601, in UTC and with six decimals, so that they sort as text. */
final class StepTimeFormat {
  private static final DateTimeFormatter FORMATTER =
      new DateTimeFormatterBuilder().appendInstant(6).toFormatter(Locale.ROOT);

  private static final int MICROS_PER_SECOND = 1_000_000;
  private static final int FRACTION_DIGITS = 6;

  private long lastSecond = Long.MIN_VALUE;

  /** The text of that second. Each round has a time of its own, and the formatter takes 1 µs. */
  private char[] characters = new char[0];

  private long lastMicros = StepBatch.NO_TIME;
  private String lastText = "";

  /** Returns an empty string for a step without a time. */
  String formatTime(long timeMicros) {
    if (timeMicros != lastMicros) {
      lastMicros = timeMicros;
      lastText = timeMicros == StepBatch.NO_TIME ? "" : formatNewTime(timeMicros);
    }
    return lastText;
  }

  private String formatNewTime(long timeMicros) {
    long second = Math.floorDiv(timeMicros, MICROS_PER_SECOND);
    if (second != lastSecond) {
      lastSecond = second;
      characters = FORMATTER.format(Instant.ofEpochSecond(second)).toCharArray();
    }
    int fraction = Math.floorMod(timeMicros, MICROS_PER_SECOND);
    // The zone designator follows the fraction.
    for (int digit = 0; digit < FRACTION_DIGITS; digit++, fraction /= 10) {
      characters[characters.length - 2 - digit] = Character.forDigit(fraction % 10, 10);
    }
    return new String(characters);
  }
}
