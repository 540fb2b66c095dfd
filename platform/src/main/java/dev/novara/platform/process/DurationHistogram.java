package dev.novara.platform.process;

import java.util.Arrays;
import org.agrona.concurrent.status.AtomicCounter;

/**
 * A histogram in a process's counters. It has one counter for each bucket, labelled with the
 * bucket's inclusive upper bound in nanoseconds, and one for the sum in microseconds, because one
 * in nanoseconds would overflow within a day at full load. One thread writes it.
 */
public final class DurationHistogram {
  /** The end of a histogram's counter name. */
  public static final String NAME_SUFFIX = "_nanos_histogram";

  public static final String BUCKET_LABEL = "bucket";

  /** The value of {@link #BUCKET_LABEL} for the sum of all durations. */
  public static final String SUM = "sum";

  /** Relative to the deadline, so that one bucket ends exactly there. */
  private static final int[] BOUND_PERCENTS = {
    5, 10, 20, 30, 40, 50, 60, 80, 100, 150, 200, 500, 1000, 10_000
  };

  private final long[] upperBoundsNanos;
  private final AtomicCounter[] buckets = new AtomicCounter[BOUND_PERCENTS.length + 1];
  private final AtomicCounter sumMicros;

  /** {@code subject} is the start of the counters' name. */
  public DurationHistogram(Counters counters, String subject, long deadlineNanos) {
    upperBoundsNanos =
        Arrays.stream(BOUND_PERCENTS).mapToLong(percent -> deadlineNanos * percent / 100).toArray();
    String name = subject + NAME_SUFFIX;
    for (int index = 0; index < buckets.length; index++) {
      String label =
          index < upperBoundsNanos.length ? Long.toString(upperBoundsNanos[index]) : "Infinity";
      buckets[index] = counters.getCounter(name, BUCKET_LABEL, label);
    }
    sumMicros = counters.getCounter(name, BUCKET_LABEL, SUM);
  }

  /** Records {@code count} samples of {@code durationNanos}, without allocation. */
  public void recordDurations(long durationNanos, int count) {
    int index = Arrays.binarySearch(upperBoundsNanos, durationNanos);
    buckets[index >= 0 ? index : -index - 1].getAndAddRelease(count);
    sumMicros.getAndAddRelease(Math.max(0, durationNanos) * count / 1_000);
  }
}
