package dev.novara.platform.process;

import org.agrona.concurrent.status.AtomicCounter;

/** Counts the time that blocks spend in one stage of their way to finality. One thread uses it. */
public final class StageTimer {
  private final AtomicCounter count;
  private final AtomicCounter slowCount;
  private final AtomicCounter totalNanos;
  private final AtomicCounter maxNanos;
  private final long slowNanos;

  /** A duration above a quarter of {@code finalityBoundNanos} counts as slow. */
  public StageTimer(Counters counters, String stage, long finalityBoundNanos) {
    count = counters.getCounter("stage_samples_total", "stage", stage);
    slowCount = counters.getCounter("stage_slow_samples_total", "stage", stage);
    totalNanos = counters.getCounter("stage_nanos_total", "stage", stage);
    maxNanos = counters.getCounter("stage_max_nanos", "stage", stage);
    slowNanos = finalityBoundNanos / 4;
  }

  public void recordDuration(long durationNanos) {
    count.incrementRelease();
    totalNanos.getAndAddRelease(Math.max(0, durationNanos));
    maxNanos.proposeMaxRelease(durationNanos);
    if (durationNanos > slowNanos) {
      slowCount.incrementRelease();
    }
  }
}
