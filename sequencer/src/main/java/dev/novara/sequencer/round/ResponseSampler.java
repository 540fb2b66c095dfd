package dev.novara.sequencer.round;

import dev.novara.platform.process.DurationHistogram;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Passes about one response time in each millisecond from the round thread to the thread that keeps
 * the histogram. A sample stands for all responses since the previous one. It is due after a count
 * of responses, and not after a time, which would prefer the rounds that follow a pause.
 */
public final class ResponseSampler {
  private static final long TARGET_INTERVAL_NANOS = 1_000_000;

  /** Ends a count that was chosen for a load that has passed. */
  private static final long MAX_INTERVAL_NANOS = 10 * TARGET_INTERVAL_NANOS;

  private static final int CAPACITY = 1024;

  /**
   * A weight in the high half and a latency in the low half. A reader that falls behind loses the
   * oldest.
   */
  private final AtomicLongArray samples = new AtomicLongArray(CAPACITY);

  private final AtomicInteger publishedCount = new AtomicInteger();
  private int writeCount;
  private int pendingCount;
  private int dueCount = 1;
  private long sampleNanos;

  /** Counts the responses of a won round, and returns the index of the one to measure, or -1. */
  int selectResponse(int responseCount, long nowNanos) {
    pendingCount += responseCount;
    return (pendingCount < dueCount && nowNanos - sampleNanos < MAX_INTERVAL_NANOS)
            || responseCount == 0
        ? -1
        : Math.floorMod((writeCount * 0x9E3779B9) >>> 8, responseCount);
  }

  /** A client writes the timestamp of a request, so {@code latencyNanos} can have any value. */
  void addSample(long latencyNanos, long nowNanos) {
    samples.setRelease(
        writeCount++ & (CAPACITY - 1),
        (long) pendingCount << Integer.SIZE | Math.clamp(latencyNanos, 0, Integer.MAX_VALUE));
    publishedCount.setRelease(writeCount);
    dueCount =
        Math.clamp(
            pendingCount * TARGET_INTERVAL_NANOS / Math.max(1, nowNanos - sampleNanos),
            1,
            2 * pendingCount);
    pendingCount = 0;
    sampleNanos = nowNanos;
  }

  /** Returns the task with which one other thread moves the new samples to {@code histogram}. */
  public Runnable createReader(DurationHistogram histogram) {
    return new Runnable() {
      private int readCount;

      @Override
      public void run() {
        int endCount = publishedCount.getAcquire();
        for (readCount = endCount - Math.min(endCount - readCount, CAPACITY);
            readCount != endCount;
            readCount++) {
          long sample = samples.get(readCount & (CAPACITY - 1));
          histogram.recordDurations(sample & Integer.MAX_VALUE, (int) (sample >>> Integer.SIZE));
        }
      }
    };
  }
}
