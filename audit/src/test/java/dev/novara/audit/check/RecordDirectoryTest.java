package dev.novara.audit.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.audit.fix.FixMessage;
import dev.novara.audit.fix.FixRecord;
import dev.novara.audit.fix.FixRecordFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** The files that {@code audit check} reads besides the lanes' records. */
class RecordDirectoryTest {
  @TempDir private Path directory;

  @Test
  void fixRecordsSurviveARoundTrip() throws IOException {
    assertThat(FixRecordFile.readRecords(directory)).isEmpty();
    var record =
        new FixRecord(
            48,
            List.of(FixMessage.parse("35=D|11=a")),
            List.of(FixMessage.parse("35=8|11=a|150=0")),
            List.of("a sequence number is reused"));

    FixRecordFile.writeRecords(directory, List.of(record));

    assertThat(FixRecordFile.readRecords(directory)).containsExactly(record);
  }

  @Test
  void recordedRestoreRemovesOnlyLaterStepsOfEarlierResults() throws IOException {
    long startNanos = System.nanoTime();
    new CommandLine(new RecordRestoreCommand()).execute("--directory=" + directory, "--step=7");
    long endNanos = System.nanoTime();
    var history = new RunHistory();

    RecordRestoreCommand.readRestores(directory, history);

    assertThat(history.isLost(8, startNanos, endNanos)).isTrue();
    assertThat(history.isLost(7, startNanos, endNanos)).isFalse();
    assertThat(history.isLost(8, endNanos, Long.MAX_VALUE)).isFalse();
  }
}
