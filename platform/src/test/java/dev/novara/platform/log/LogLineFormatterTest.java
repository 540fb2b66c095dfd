package dev.novara.platform.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import org.junit.jupiter.api.Test;

final class LogLineFormatterTest {
  private static final String PEER_TEXT =
      "a\r\n2027-01-01T00:00:00.000+0000 INFO b\u001b[8m\u009b\u202e\u2028$1 \u00fc";

  private final LogLineFormatter formatter = new LogLineFormatter();

  @Test
  void aMessageAndItsParametersAreOneLineWithoutControlCharacters() {
    var record = new LogRecord(Level.WARNING, "refused {0}");
    record.setParameters(new Object[] {PEER_TEXT});
    assertThat(formatter.format(record))
        .containsPattern("^[-0-9]{10}T[:0-9]{8}\\.[0-9]{3}[-+][0-9]{4} WARNING refused a")
        .endsWith(
            "a\\u000d\\u000a2027-01-01T00:00:00.000+0000 INFO b\\u001b[8m\\u009b\\u202e\\u2028$1 \u00fc\n");
  }

  @Test
  void noLineOfAStackTraceHasTheFormOfAMessage() {
    var record = new LogRecord(Level.SEVERE, "failed");
    record.setThrown(new IllegalStateException(new IOException(PEER_TEXT)));
    assertThat(formatter.format(record).lines().skip(1))
        .isNotEmpty()
        .allMatch(line -> line.startsWith("\t") && !line.contains("\u001b"));
  }
}
