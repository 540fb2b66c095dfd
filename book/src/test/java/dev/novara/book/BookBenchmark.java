package dev.novara.book;

import static dev.novara.book.FlowGenerator.ROUND_STEPS;

import dev.novara.protocol.StepBatch;
import java.util.Arrays;
import java.util.Locale;

/**
 * Times the book as the sequencer calls it: a batch of 40 steps with undo, commit. Each argument is
 * a {@link FlowShape}. A book's cost depends on its history, so each run replays one long flow that
 * was generated beforehand, and must end in the generator's state. The first run is a warm-up.
 */
public final class BookBenchmark {
  private static final int RUN_COUNT = 4;
  private static final int WARM_UP_CHUNK_COUNT = 10_000;
  private static final int SLICE_COUNT = 50;
  private static final int CHUNKS_PER_SLICE = 600;
  private static final int ROUNDS_PER_CHUNK = 5;
  private static final int CHUNK_STEPS = ROUNDS_PER_CHUNK * ROUND_STEPS;

  private BookBenchmark() {}

  public static void main(String[] arguments) {
    warmUp();
    for (String argument : arguments) {
      try (var generator = new FlowGenerator(FlowShape.parse(argument))) {
        StepBatch preload = generator.generatePreload();
        StepBatch steps =
            generator.generateRounds(SLICE_COUNT * CHUNKS_PER_SLICE * ROUNDS_PER_CHUNK);
        long expectedHash = generator.getBook().computeStateHash();
        var line = new StringBuilder(String.format(Locale.ROOT, "%-44s", argument));
        for (int run = 0; run < RUN_COUNT; run++) {
          try (var book = new OrderBook(generator.getBook().getSettings())) {
            book.applyAll(preload);
            String figures = measureRun(book, steps);
            if (book.computeStateHash() != expectedHash) {
              throw new IllegalStateException("the state hash differs from the generator's");
            }
            line.append(run == 0 ? "" : figures);
          }
        }
        System.out.println(line + " ns/step, mean (best slice)");
      }
    }
  }

  /** Compiles the book on a mixed flow, as the sequencer does. A preload has no cancels. */
  private static void warmUp() {
    try (var generator = new FlowGenerator(FlowShape.parse("resting=1000"));
        var book = new OrderBook(generator.getBook().getSettings())) {
      book.applyAll(generator.generatePreload());
      for (int index = 0; index < WARM_UP_CHUNK_COUNT; index++) {
        measureChunk(book, generator.generateRounds(ROUNDS_PER_CHUNK).getWords());
      }
    }
  }

  /** Applies the steps from {@code startIndex} to {@code endIndex - 1} as one round. */
  static void applyRound(OrderBook book, long[] words, int startIndex, int endIndex) {
    while (startIndex < endIndex) {
      int count = endIndex - startIndex;
      book.getRecords().copyFromWords(words, startIndex, count);
      startIndex += book.applyBatch(count, Integer.MAX_VALUE);
      book.commit();
      if (book.isPending()) {
        completeLongOrder(book);
      }
      book.getEvents().setCount(0);
    }
  }

  private static void completeLongOrder(OrderBook book) {
    do {
      book.getEvents().setCount(0);
    } while (!book.resume());
  }

  private static long measureChunk(OrderBook book, long[] words) {
    long startNanos = System.nanoTime();
    for (int startIndex = 0; startIndex < CHUNK_STEPS; startIndex += ROUND_STEPS) {
      applyRound(book, words, startIndex, startIndex + ROUND_STEPS);
    }
    return System.nanoTime() - startNanos;
  }

  private static String measureRun(OrderBook book, StepBatch steps) {
    long[] chunk = new long[CHUNK_STEPS * StepBatch.WORDS_PER_STEP];
    double[] nanosPerStep = new double[SLICE_COUNT];
    for (int index = 0; index < SLICE_COUNT * CHUNKS_PER_SLICE; index++) {
      // The sequencer also has a round's steps in its cache before it calls the book.
      System.arraycopy(steps.getWords(), index * chunk.length, chunk, 0, chunk.length);
      nanosPerStep[index / CHUNKS_PER_SLICE] +=
          (double) measureChunk(book, chunk) / (CHUNKS_PER_SLICE * CHUNK_STEPS);
    }
    var statistics = Arrays.stream(nanosPerStep).summaryStatistics();
    return String.format(
        Locale.ROOT, " %6.1f (%.1f)", statistics.getAverage(), statistics.getMin());
  }
}
