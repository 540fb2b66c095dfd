package dev.novara.book;

import dev.novara.protocol.EventBatch;
import dev.novara.protocol.StepBatch;

/**
 * Hashes the results and events of an {@link ExtremeFlow}, and the final state. It uses only what
 * the book of release 0.5.0 has, so {@link #main} also runs on that release's class path.
 */
final class ResultDigest implements StepListener {
  private static final int BATCH_COUNT = 400;
  private static final int BATCH_STEPS = 500;

  private final OrderBook book;
  private long digest;

  private ResultDigest(OrderBook book) {
    this.book = book;
  }

  /** Prints a row of {@code released-results.csv} for each seed below the argument. */
  public static void main(String[] arguments) {
    for (int seed = 0; seed < Integer.parseInt(arguments[0]); seed++) {
      System.out.println(seed + "," + computeDigest(seed));
    }
  }

  static long computeDigest(int seed) {
    // Consecutive seeds give java.util.Random similar first values.
    var flow = new ExtremeFlow(seed * 0x9E3779B97F4A7C15L);
    var steps = new StepBatch(BATCH_STEPS + 1);
    try (var book = new OrderBook(flow.getSettings())) {
      var result = new ResultDigest(book);
      for (int batchIndex = 0; batchIndex < BATCH_COUNT; batchIndex++) {
        steps.setCount(0);
        while (steps.getCount() < BATCH_STEPS) {
          flow.addSteps(steps);
        }
        book.applyAll(steps, result);
      }
      result.addWord(book.computeStateHash());
      return result.digest;
    }
  }

  @Override
  public void onStep(int index, int resultCode, long resultDetail) {
    addWord(resultCode);
    addWord(resultDetail);
    addEvents();
  }

  @Override
  public void onResume(int index) {
    addEvents();
  }

  private void addEvents() {
    EventBatch events = book.getEvents();
    for (int index = 0; index < events.getCount() * EventBatch.WORDS_PER_EVENT; index++) {
      addWord(events.getWords()[index]);
    }
  }

  private void addWord(long word) {
    digest = Long.rotateLeft((digest ^ word) * 0x9E3779B97F4A7C15L, 29);
  }
}
