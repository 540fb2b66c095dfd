package dev.novara.protocol;

/** Receives steps in the layout of {@link StepBatch}. */
public interface StepConsumer {
  /** The caller may overwrite {@code words} after the call. */
  void appendSteps(long[] words, int fromIndex, int stepCount);
}
