package dev.novara.protocol.block;

import static dev.novara.protocol.runtime.UncheckedArrays.getLong;
import static dev.novara.protocol.runtime.UncheckedArrays.putLong;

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
  private static final int INDEX_MASK = (1 << StepBatch.TIMESTAMP_SHIFT) - 1;

  private final long[] runLengths;
  private final long[] timeIncrements;
  private int changeCount;

  TimeEncoder(int capacity) {
    runLengths = new long[capacity];
    timeIncrements = new long[capacity];
  }

  /**
   * Stores the timestamp bits and the index of each step whose timestamp differs from the previous
   * step's, and returns their count. The unchecked indexes are at most the step index.
   */
  static int findRoundStarts(long[] words, long firstWord, int stepCount, long[] roundStarts) {
    long previousHeader = ~getLong(words, firstWord);
    long roundCount = 0;
    for (int index = 0; index < stepCount; index++) {
      long header = getLong(words, firstWord + (long) index * StepBatch.WORDS_PER_STEP);
      putLong(roundStarts, roundCount, (header & ~(long) INDEX_MASK) | index);
      roundCount += -((header ^ previousHeader) >>> StepBatch.TIMESTAMP_SHIFT) >>> 63;
      previousHeader = header;
    }
    return (int) roundCount;
  }

  /** Converts the timestamps to times that never decrease, and returns the last time. */
  long splitTimes(
      long[] roundStarts, int roundCount, LongUnaryOperator timestampToMicros, long minMicros) {
    long runMicros = minMicros;
    int runStart = 0;
    changeCount = 0;
    for (int round = 0; round < roundCount; round++) {
      int index = (int) roundStarts[round] & INDEX_MASK;
      long timestamp = roundStarts[round] >>> StepBatch.TIMESTAMP_SHIFT;
      long micros = Math.min(timestampToMicros.applyAsLong(timestamp), BlockHeader.MAX_TIME_MICROS);
      if (micros > runMicros) {
        if (index > 0) {
          runLengths[changeCount] = (long) index - runStart;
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
      columnEncoder.writeValueColumn(runLengths, changeCount);
      columnEncoder.writeValueColumn(timeIncrements, changeCount);
    }
  }
}
