package dev.novara.sequencer.round;

/**
 * Closes admission while a step that is not known to be final is older than the gate allows. It
 * runs on the round thread, so it also covers a stall of the encoder or of the replication thread.
 */
final class TailAgeLimit {
  /** An age is overestimated by at most the maximum age divided by this. */
  private static final int INTERVALS_PER_MAX_AGE = 64;

  private static final int CAPACITY = 2 * INTERVALS_PER_MAX_AGE;
  private static final int INDEX_MASK = CAPACITY - 1;

  private final AdmissionGate gate;

  /** For each interval that may have an unfinalized step, its first commit time and last step. */
  private final long[] startNanos = new long[CAPACITY];

  private final long[] lastSteps = new long[CAPACITY];
  private int firstIndex;
  private int intervalCount;

  TailAgeLimit(AdmissionGate gate) {
    this.gate = gate;
  }

  void clearIntervals() {
    intervalCount = 0;
  }

  void recordCommit(long lastStep, long nowNanos) {
    int index = (firstIndex + intervalCount - 1) & INDEX_MASK;
    if (intervalCount == 0
        || (intervalCount < CAPACITY
            && nowNanos - startNanos[index] > gate.getMaxAgeNanos() / INTERVALS_PER_MAX_AGE)) {
      index = (firstIndex + intervalCount++) & INDEX_MASK;
      startNanos[index] = nowNanos;
    }
    lastSteps[index] = lastStep;
  }

  boolean isExceeded(long nowNanos) {
    long finalStep = gate.getFinalStep();
    for (; intervalCount > 0 && lastSteps[firstIndex] <= finalStep; intervalCount--) {
      firstIndex = (firstIndex + 1) & INDEX_MASK;
    }
    return intervalCount > 0 && nowNanos - startNanos[firstIndex] > gate.getMaxAgeNanos();
  }
}
