package dev.novara.cli.records;

import dev.novara.protocol.StepBatch;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoUnit;
import java.util.Locale;

/** Formats step times in ISO 8601, in UTC and with six decimals, so that they sort as text. */
final class StepTimeFormat {
  private static final DateTimeFormatter FORMATTER =
      new DateTimeFormatterBuilder().appendInstant(6).toFormatter(Locale.ROOT);

  private long lastMicros = StepBatch.NO_TIME;
  private String lastText = "";

  /** Returns an empty string for a step without a time. */
  String formatTime(long timeMicros) {
    if (timeMicros != lastMicros) {
      lastMicros = timeMicros;
      lastText =
          timeMicros == StepBatch.NO_TIME
              ? ""
              : FORMATTER.format(Instant.EPOCH.plus(timeMicros, ChronoUnit.MICROS));
    }
    return lastText;
  }
}
