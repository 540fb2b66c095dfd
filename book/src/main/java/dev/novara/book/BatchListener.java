package dev.novara.book;

/** Receives the results of {@link OrderBook#applyInBatches}. */
public interface BatchListener {
  /**
   * Called before each batch is committed. Its steps are the first {@code stepCount} of the book's
   * {@link OrderBook#getRecords() records}, and the book's {@link OrderBook#getEvents() events} are
   * theirs.
   *
   * @param firstIndex the position of the batch's first step among all steps
   */
  void onBatch(int firstIndex, int stepCount);

  /**
   * Called for each later part of the events of a long order, which ends its batch.
   *
   * @param index the position of that order among all steps
   */
  void onResume(int index);
}
