package dev.novara.sequencer.round;

import dev.novara.book.OrderBook;
import dev.novara.book.StepRecords;
import dev.novara.protocol.EventBatch;
import dev.novara.protocol.VenueSettings;

/** Writes to a step queue in place of the round engine. */
public final class StepQueueWriter {
  private static final StepRecords RECORDS = new OrderBook(new VenueSettings(1, 1, 1)).getRecords();

  private StepQueueWriter() {}

  /** Returns false if the queue has no capacity for all {@code stepCount} steps. */
  public static boolean tryWrite(StepQueue queue, long[] words, int stepCount) {
    if (queue.getFreeStepCount(stepCount) < stepCount) {
      return false;
    }
    for (int first = 0; first < stepCount; first += OrderBook.MAX_STEPS_PER_ROUND) {
      int count = Math.min(stepCount - first, OrderBook.MAX_STEPS_PER_ROUND);
      RECORDS.copyFromWords(words, first, count);
      queue.writeSteps(RECORDS, count);
    }
    return true;
  }

  /** Also writes {@code events}, and leaves them in the batch. */
  public static boolean tryWrite(StepQueue queue, long[] words, int stepCount, EventBatch events) {
    if (queue.getFreeStepCount(stepCount) < stepCount) {
      return false;
    }
    int eventCount = events.getCount();
    queue.writeEvents(events);
    events.setCount(eventCount);
    return tryWrite(queue, words, stepCount);
  }
}
