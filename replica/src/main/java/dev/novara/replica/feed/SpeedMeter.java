package dev.novara.replica.feed;

/** Measures the steps for each second of work. One thread records, and any thread reads. */
final class SpeedMeter {
  /** A sample spans several time slices, so that it includes the waits for a CPU. */
  private static final long SAMPLE_NANOS = 50_000_000;

  /** The fixed costs of smaller blocks would hide the speed under load. */
  private static final int MIN_BLOCK_STEPS = 256;

  private long sampleSteps;
  private long sampleNanos;
  private volatile long stepsPerSecond;

  void recordBlock(int stepCount, long durationNanos) {
    if (stepCount < MIN_BLOCK_STEPS) {
      return;
    }
    sampleSteps += stepCount;
    sampleNanos += durationNanos;
    if (sampleNanos >= SAMPLE_NANOS) {
      sampleSteps /= 2;
      sampleNanos /= 2;
    }
    if (sampleNanos > 0) {
      stepsPerSecond = (long) (1e9 * sampleSteps / sampleNanos);
    }
  }

  /** Returns 0 before the first large block. */
  long getStepsPerSecond() {
    return stepsPerSecond;
  }
}
