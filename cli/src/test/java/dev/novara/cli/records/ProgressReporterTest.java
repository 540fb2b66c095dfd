package dev.novara.cli.records;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import org.agrona.concurrent.CachedNanoClock;
import org.junit.jupiter.api.Test;

final class ProgressReporterTest {
  @Test
  void printsTheShareAndTheRemainingTimeEveryTenSeconds() {
    var clock = new CachedNanoClock();
    var bytes = new ByteArrayOutputStream();
    var progress = new ProgressReporter("a day", 1_600_000_000, clock, new PrintStream(bytes));

    for (int second = 1; second <= 25; second++) {
      clock.advance(1_000_000_000);
      progress.addProgress(10_000_000);
    }

    assertThat(bytes.toString(StandardCharsets.UTF_8).lines())
        .containsExactly(
            "novara: 6% of a day; about 2:30 left", "novara: 12% of a day; about 2:20 left");
  }
}
