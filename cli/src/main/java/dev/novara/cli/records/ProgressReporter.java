package dev.novara.cli.records;

import java.io.PrintStream;
import java.time.Duration;
import java.util.Locale;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.SystemNanoClock;

/** Prints the share and the remaining time of a long task. Any thread may call it. */
final class ProgressReporter {
  private static final long INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

  /** A task of fewer steps or bytes prints nothing, however slow its reader is. */
  private static final long MIN_TOTAL_COUNT = 50_000_000;

  private final String subject;
  private final long totalCount;
  private final NanoClock clock;
  private final PrintStream output;
  private final long startNanos;
  private long printNanos;
  private long doneCount;

  ProgressReporter(String subject, long totalCount, NanoClock clock, PrintStream output) {
    this.subject = subject;
    this.totalCount = totalCount;
    this.clock = clock;
    this.output = output;
    startNanos = clock.nanoTime();
    printNanos = startNanos;
  }

  /** Prints to standard error. {@code subject} names the whole task, as in "5 steps". */
  static ProgressReporter start(String subject, long totalCount) {
    return new ProgressReporter(subject, totalCount, SystemNanoClock.INSTANCE, System.err);
  }

  static ProgressReporter startForSteps(long firstStep, long lastStep) {
    long stepCount = lastStep - firstStep + 1;
    return start(String.format(Locale.ROOT, "%,d steps", stepCount), stepCount);
  }

  synchronized void addProgress(long count) {
    doneCount = Math.min(totalCount, doneCount + count);
    long nowNanos = clock.nanoTime();
    if (nowNanos - printNanos >= INTERVAL_NANOS && totalCount >= MIN_TOTAL_COUNT && doneCount > 0) {
      printNanos = nowNanos;
      double share = (double) doneCount / totalCount;
      var remaining = Duration.ofNanos((long) ((nowNanos - startNanos) * (1 - share) / share));
      output.printf(
          Locale.ROOT,
          "novara: %d%% of %s; about %d:%02d left%n",
          (int) (100 * share),
          subject,
          remaining.toMinutes(),
          remaining.toSecondsPart());
    }
  }
}
