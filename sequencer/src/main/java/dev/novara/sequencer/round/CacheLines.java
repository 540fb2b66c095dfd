package dev.novara.sequencer.round;

import static dev.novara.protocol.runtime.UncheckedArrays.getLong;
import static dev.novara.protocol.runtime.UncheckedArrays.putLong;

/**
 * Fetches the first {@code wordCount} words of an array from another core. The misses overlap only
 * in a loop with one access for each line.
 */
final class CacheLines {
  private static final int WORDS_PER_LINE = 8;

  private CacheLines() {}

  /** Returns a sum that the caller must store, or the compiler removes the loads. */
  static long loadLines(long[] array, long wordCount) {
    long sum = 0;
    for (long index = 0; index < wordCount; index += WORDS_PER_LINE) {
      sum += getLong(array, index);
    }
    return sum;
  }

  /** Takes the lines for writing, and destroys their content. */
  static void claimLines(long[] array, long wordCount) {
    for (long index = 0; index < wordCount; index += WORDS_PER_LINE) {
      putLong(array, index, 0);
    }
  }
}
