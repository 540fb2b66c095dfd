package dev.novara.sequencer.round;

import dev.novara.book.OrderBook;
import dev.novara.protocol.EventBatch;
import dev.novara.protocol.StepBatch;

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
    int readableStepCount = steps.getReadableCount();
    int readableEventCount = events.getReadableCount();
    int eventCount = Math.min(readableEventCount, eventBatch.getCapacity() - eventBatch.getCount());
    events.read(eventBatch.getWords(), eventBatch.getCount(), eventCount);
    eventBatch.setCount(eventBatch.getCount() + eventCount);
    if (eventCount < readableEventCount) {
      return eventCount;
    }
    int stepCount = Math.min(readableStepCount, stepBatch.getCapacity() - stepBatch.getCount());
    steps.read(stepBatch.getWords(), stepBatch.getCount(), stepCount);
    stepBatch.setCount(stepBatch.getCount() + stepCount);
    return eventCount + stepCount;
  }

  public boolean isEmpty() {
    return steps.getReadableCount() == 0 && events.getReadableCount() == 0;
  }

  int getCapacity() {
    return capacity;
  }

  /** Returns how many steps fit with all their events, but no more than either argument. */
  int getStepAllowance(int maxCount, long grantedCount) {
    int freeCount =
        Math.min(
            getFreeStepCount(maxCount),
            getFreeEventCount(maxCount * OrderBook.MAX_EVENTS_PER_CALL)
                / OrderBook.MAX_EVENTS_PER_CALL);
    return Math.clamp(grantedCount, 0, freeCount);
  }

  int getFreeStepCount(int requiredCount) {
    return steps.getFreeCount(requiredCount);
  }

  int getFreeEventCount(int requiredCount) {
    return events.getFreeCount(requiredCount);
  }

  void writeSteps(long[] words, int count) {
    steps.write(words, count);
  }

  /** Moves all of {@code batch} to the queue. */
  void writeEvents(EventBatch batch) {
    writeEvents(batch.getWords(), batch.getCount());
    batch.setCount(0);
  }

  void writeEvents(long[] words, int count) {
    if (count > 0) {
      events.write(words, count);
    }
  }
}
