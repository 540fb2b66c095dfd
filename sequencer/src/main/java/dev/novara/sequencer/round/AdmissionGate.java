package dev.novara.sequencer.round;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * What finality can absorb in time. The replication thread moves it. Each change costs the round
 * thread one cache miss, so change it every 10 us at most.
 */
public final class AdmissionGate {
  /** The words have 128 bytes of padding on each side. */
  private static final int LIMIT_INDEX = 16;

  private static final int FINAL_STEP_INDEX = LIMIT_INDEX + 1;
  private static final int MAX_AGE_INDEX = LIMIT_INDEX + 2;

  private final AtomicLongArray words = new AtomicLongArray(MAX_AGE_INDEX + 1 + LIMIT_INDEX);

  /** Creates a gate with a step limit of 0, and no limit on the age. */
  public AdmissionGate() {
    setWord(MAX_AGE_INDEX, Long.MAX_VALUE);
  }

  /** Sets the last step that may be admitted. */
  public void setStepLimit(long stepLimit) {
    setWord(LIMIT_INDEX, stepLimit);
  }

  /** Admits nothing while a step after {@code finalStep} is older than {@code maxAgeNanos}. */
  public void setAgeLimit(long finalStep, long maxAgeNanos) {
    setWord(FINAL_STEP_INDEX, finalStep);
    setWord(MAX_AGE_INDEX, maxAgeNanos);
  }

  public long getStepLimit() {
    return words.getAcquire(LIMIT_INDEX);
  }

  long getFinalStep() {
    return words.getAcquire(FINAL_STEP_INDEX);
  }

  long getMaxAgeNanos() {
    return words.getAcquire(MAX_AGE_INDEX);
  }

  private void setWord(int index, long value) {
    if (value != words.getPlain(index)) {
      words.setRelease(index, value);
    }
  }
}
