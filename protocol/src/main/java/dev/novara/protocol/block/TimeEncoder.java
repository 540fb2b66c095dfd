package dev.novara.protocol.block;

import static dev.novara.protocol.runtime.UncheckedArrays.getLong;

import dev.novara.protocol.StepBatch;
import java.util.function.LongUnaryOperator;

/**
 * Writes the times of a block's steps as runs of equal time. The payload starts with the last run's
 * time, and these bits follow the step columns.
 *
 * <pre>
 * gamma   count of runs; the bits end here if it is 1
 * values  for each run but the last: its step count
 * values  for each run but the last: the next run's time - its time, in microseconds
 * </pre>
 */
final class TimeEncoder {
  /** Rounds are consecutive, so the steps between two with one timestamp have it too. */
  private static final int SEARCH_STRIDE = 8;

  // Before splitTimes, these hold the first step index and the timestamp of each round.
  private final long[] runLengths;
  private final long[] timeIncrements;
  private int roundCount;
  private int changeCount;

  TimeEncoder(int capacity) {
    runLengths = new long[capacity];
    timeIncrements = new long[capacity];
  }

  void clear() {
    roundCount = 0;
  }

  long getFirstTimestamp() {
    return timeIncrements[0];
  }

  /**
   * Records the rounds of steps that follow {@code previousCount} others. The caller has checked
   * that {@code words} holds the steps.
   */
  void appendSteps(long[] words, long firstWord, int stepCount, int previousCount) {
    for (int index = 0;
        index < stepCount;
        index = findRoundEnd(words, firstWord, index, stepCount)) {
      runLengths[roundCount] = (long) previousCount + index;
      timeIncrements[roundCount++] = getTimestamp(words, firstWord, index);
    }
  }

  /** Converts the timestamps to times that never decrease, and returns the last time. */
  long splitTimes(LongUnaryOperator timestampToMicros, long minMicros) {
    long runMicros = minMicros;
    long runStart = 0;
    changeCount = 0;
    for (int round = 0; round < roundCount; round++) {
      long index = runLengths[round];
      long micros =
          Math.min(
              timestampToMicros.applyAsLong(timeIncrements[round]), BlockHeader.MAX_TIME_MICROS);
      if (micros > runMicros) {
        if (index > 0) {
          runLengths[changeCount] = index - runStart;
          timeIncrements[changeCount++] = micros - runMicros;
        }
        runStart = index;
        runMicros = micros;
      }
    }
    return runMicros;
  }

  void writeColumns(BitWriter writer, ColumnEncoder columnEncoder) {
    writer.writeGamma(changeCount + 1);
    if (changeCount > 0) {
      columnEncoder.writeValueColumn(runLengths, 0, changeCount);
      columnEncoder.writeValueColumn(timeIncrements, 0, changeCount);
    }
  }

  private static int findRoundEnd(long[] words, long firstWord, int startIndex, int stepCount) {
    long timestamp = getTimestamp(words, firstWord, startIndex);
    int index = startIndex;
    while (index + SEARCH_STRIDE < stepCount
        && getTimestamp(words, firstWord, index + SEARCH_STRIDE) == timestamp) {
      index += SEARCH_STRIDE;
    }
    for (int stride = SEARCH_STRIDE / 2; stride > 0; stride /= 2) {
      int probe = Math.min(index + stride, stepCount - 1);
      long isEqualMask = ((getTimestamp(words, firstWord, probe) ^ timestamp) - 1) >> 63;
      index += (probe - index) & (int) isEqualMask;
    }
    return index + 1;
  }

  private static long getTimestamp(long[] words, long firstWord, int index) {
    return getLong(words, firstWord + (long) index * StepBatch.WORDS_PER_STEP)
        >>> StepBatch.TIMESTAMP_SHIFT;
  }
}
