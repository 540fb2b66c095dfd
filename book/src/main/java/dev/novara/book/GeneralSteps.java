package dev.novara.book;

import static dev.novara.book.BookMemory.getLong;
import static dev.novara.book.BookMemory.putLong;
import static dev.novara.book.Layout.GENERAL_STEPS;
import static dev.novara.book.StepRecords.RECORD_BYTES;
import static dev.novara.book.StepRecords.RECORD_SHIFT;

/**
 * A bit for each step of the batch that no pass applies: its operation is rare, its id is invalid,
 * or its order is deferred. The set is empty between batches.
 */
final class GeneralSteps {
  /** The steps of one word. */
  private static final int WORD_SHIFT = RECORD_SHIFT + 6;

  private GeneralSteps() {}

  static void addRecord(long base, long record) {
    long step = record - StepRecords.getRecordOfStep(base, 0);
    long word = getWord(step);
    putLong(base, word, getLong(base, word) | 1L << (step >>> RECORD_SHIFT));
  }

  /** Returns the first step of the set from {@code firstStep} on. There must be one. */
  static long findStep(long base, long firstStep) {
    long bits = getLong(base, getWord(firstStep)) >>> (firstStep >>> RECORD_SHIFT);
    while (bits == 0) {
      firstStep = ((firstStep >>> WORD_SHIFT) + 1) << WORD_SHIFT;
      bits = getLong(base, getWord(firstStep));
    }
    return firstStep + (long) Long.numberOfTrailingZeros(bits) * RECORD_BYTES;
  }

  /** Removes the steps up to {@code lastStep}, after which the set has none. */
  static void clearSteps(long base, long lastStep) {
    for (long word = getWord(lastStep); word != GENERAL_STEPS; word -= Long.BYTES) {
      putLong(base, word, 0);
    }
    putLong(base, GENERAL_STEPS, 0);
  }

  private static long getWord(long step) {
    return (step >>> WORD_SHIFT) * Long.BYTES + GENERAL_STEPS;
  }
}
