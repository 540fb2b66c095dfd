package dev.novara.book;

/** Receives the results of {@link OrderBook#applyAll}. */
@FunctionalInterface
public interface StepListener {
  /**
   * Called once for each step, with the first response that the sequencer gave for it. The book's
   * {@link OrderBook#getEvents() events} are those of this step so far, and its result getters and
   * last step describe this step. Its orders may already reflect later steps.
   *
   * @param index the position of the step in its batch
   */
  void onStep(int index, int resultCode, long resultDetail);

  /**
   * Called after {@link #onStep} for a long order, once for each later part of its events, which
   * replaces the earlier part in {@link OrderBook#getEvents()}.
   */
  default void onResume(int index) {}
}
