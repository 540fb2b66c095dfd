package dev.novara.replica.feed;

/** Receives what a book derives from one block, in the order of the feed. */
interface ResultSink {
  /**
   * Adds the first response of a step.
   *
   * @param index the position of the step in its block
   * @param removedLevel the packed side and price of the order from which the step removed
   *     quantity, or 0
   */
  void addStep(int index, int resultCode, long resultDetail, int removedLevel);

  /** Adds an event of the last step. The arguments are its words in an {@code EventBatch}. */
  void addEvent(long header, long takerOrderId, long makerOrderId, long priceQuantity);
}
