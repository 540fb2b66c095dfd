package dev.novara.sequencer.round;

import dev.novara.book.StepRecords;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** Writes to a step queue in place of the round engine. */
public final class StepQueueWriter {
  private static final MemorySegment RECORDS =
      Arena.global().allocate((long) StepQueue.DEFAULT_CAPACITY * StepRecords.RECORD_BYTES);

  private StepQueueWriter() {}

  /** Returns false if the queue has no capacity for all {@code stepCount} steps. */
  public static boolean tryWrite(StepQueue queue, long[] words, int stepCount) {
    if (queue.getFreeStepCount(stepCount) < stepCount) {
      return false;
    }
    StepRecords.copyFromWords(words, 0, stepCount, RECORDS.address());
    queue.writeSteps(RECORDS.address(), stepCount);
    return true;
  }
}
