package dev.novara.platform.log;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.ZoneId;
import java.util.Locale;
import java.util.logging.Formatter;
import java.util.logging.LogRecord;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Writes each log message as one line without control characters, because a message can quote a
 * peer. Each line of a stack trace is indented, so none has the form of a message.
 */
public final class LogLineFormatter extends Formatter {
  /** Format characters include those that reverse or hide text. */
  private static final Pattern CONTROL_CHARACTER =
      Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}&&[^\\t]]");

  @Override
  public String format(LogRecord record) {
    var text = new StringBuilder();
    text.append(
        String.format(
            Locale.ROOT,
            "%1$tFT%1$tT.%1$tL%1$tz %2$s ",
            record.getInstant().atZone(ZoneId.systemDefault()),
            record.getLevel().getName()));
    text.append(escapeText(String.valueOf(formatMessage(record)))).append('\n');
    if (record.getThrown() != null) {
      var trace = new StringWriter();
      record.getThrown().printStackTrace(new PrintWriter(trace));
      trace
          .toString()
          .lines()
          .forEach(line -> text.append('\t').append(escapeText(line)).append('\n'));
    }
    return text.toString();
  }

  private static String escapeText(String text) {
    return CONTROL_CHARACTER
        .matcher(text)
        .replaceAll(
            match -> Matcher.quoteReplacement("\\u%04x".formatted(match.group().codePointAt(0))));
  }
}
