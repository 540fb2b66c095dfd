package dev.novara.sequencer.round;

/** Writes to a step queue in place of the round engine. */
public final class StepQueueWriter {
  private StepQueueWriter() {}

  /** Returns false if the queue has no room for all {@code stepCount} steps. */
  public static boolean tryWrite(StepQueue queue, long[] words, int stepCount) {
    if (queue.getFreeStepCount(stepCount) < stepCount) {
      return false;
    }
    queue.writeSteps(words, stepCount);
    return true;
  }
}
