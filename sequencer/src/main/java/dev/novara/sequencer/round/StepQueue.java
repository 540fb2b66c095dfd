package dev.novara.sequencer.round;

import dev.novara.book.OrderBook;
import dev.novara.book.StepRecords;
import dev.novara.protocol.EventBatch;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.StepConsumer;

/**
 * Carries committed steps and their events from the round thread to the encoder thread. No step is
 * drained before all of its events, so the fills of a replicated step were always published.
 */
public final class StepQueue {
  /** Holds 1.6 ms of steps at 40M steps/s. */
  public static final int DEFAULT_CAPACITY = 1 << 16;

  /** Holds the events of a long order's smallest part. */
  public static final int MIN_CAPACITY = 64;

  private final RecordRing steps;
  private final RecordRing events;
  private final int capacity;

  /** {@code capacity}, for steps and for events, is a power of two from {@link #MIN_CAPACITY}. */
  public StepQueue(int capacity) {
    if (capacity < MIN_CAPACITY || Integer.bitCount(capacity) != 1) {
      throw new IllegalArgumentException("capacity is not a power of two from 64: " + capacity);
    }
    this.capacity = capacity;
    steps = new RecordRing(capacity, StepBatch.WORDS_PER_STEP);
    events = new RecordRing(capacity, EventBatch.WORDS_PER_EVENT);
  }

  /**
   * Appends as many steps and events to the batches as fit, and returns their total count. Publish
   * the events before the steps leave the process.
   */
  public int drain(StepBatch stepBatch, EventBatch eventBatch) {
    return drain(stepBatch, stepBatch.getCapacity() - stepBatch.getCount(), eventBatch);
  }

  /**
   * As the other form, but shows at most {@code maxStepCount} steps to {@code consumer} without a
   * copy.
   */
  public int drain(StepConsumer consumer, int maxStepCount, EventBatch eventBatch) {
    int readableStepCount = steps.getReadableCount();
    int readableEventCount = events.getReadableCount();
    int eventCount = Math.min(readableEventCount, eventBatch.getCapacity() - eventBatch.getCount());
    events.read(eventBatch.getWords(), eventBatch.getCount(), eventCount);
    eventBatch.setCount(eventBatch.getCount() + eventCount);
    if (eventCount < readableEventCount) {
      return eventCount;
    }
    int stepCount = Math.min(readableStepCount, maxStepCount);
    steps.read(consumer, stepCount);
    return eventCount + stepCount;
  }

  public boolean isEmpty() {
    return steps.getReadableCount() == 0 && events.getReadableCount() == 0;
  }

  /** Returns the most steps whose events fit when the queue is empty. */
  int getMaxRoundSteps() {
    return capacity / OrderBook.MAX_EVENTS_PER_CALL;
  }

  /** Returns how many steps fit with all their events, but no more than {@code maxCount}. */
  int getFreeStepCount(int maxCount) {
    return Math.min(
        steps.getFreeCount(maxCount),
        events.getFreeCount(maxCount * OrderBook.MAX_EVENTS_PER_CALL)
            / OrderBook.MAX_EVENTS_PER_CALL);
  }

  boolean hasCapacityForResume() {
    return events.getFreeCount(OrderBook.MAX_EVENTS_PER_CALL) == OrderBook.MAX_EVENTS_PER_CALL;
  }

  /** Appends the inputs of the first {@code count} records. */
  void writeSteps(StepRecords records, int count) {
    copySteps(records, count);
    steps.publish(count);
  }

  /** Runs the code of a round's writes, and touches their memory, but appends nothing. */
  void warmWrites(StepRecords records, int stepCount, EventBatch batch) {
    events.copy(batch.getWords(), batch.getCount());
    events.publish(0);
    copySteps(records, stepCount);
    steps.publish(0);
  }

  private void copySteps(StepRecords records, int count) {
    int index = steps.getWriteIndex();
    int firstCount = Math.min(count, capacity - index);
    records.copyToWords(0, firstCount, steps.getWords(), index);
    if (firstCount < count) {
      records.copyToWords(firstCount, count - firstCount, steps.getWords(), 0);
    }
  }

  /** Moves all of {@code batch} to the queue. */
  void writeEvents(EventBatch batch) {
    if (batch.getCount() > 0) {
      events.copy(batch.getWords(), batch.getCount());
      events.publish(batch.getCount());
      batch.setCount(0);
    }
  }
}
