package dev.novara.bench.load;

/**
 * The records of a lane's recording. Bits 60-63 of a record's first word hold its tag, and the
 * other bits its value. Times are reads of the monotonic clock in nanoseconds.
 */
public final class Records {
  /** The most requests that share one timestamp. */
  public static final int MAX_BATCH_SIZE = 48;

  /** The phase index of requests that are sent before the timed phases. */
  public static final int UNTIMED_PHASE = -1;

  /** A client process attached. The value is the sequence of its first request. */
  public static final int ATTACH = 0;

  /** The later batches belong to the phase with this index. */
  public static final int PHASE = 1;

  /** The generator was this many nanoseconds behind its schedule: a new maximum for the phase. */
  public static final int LAG = 2;

  /** The next batch's timestamp differs from the clock by this many nanoseconds. */
  public static final int SKEW = 3;

  /** A batch is staged. The value is a clock read from before that; {@link #packBatch} follows. */
  public static final int BATCH = 4;

  /** A clock read after the last batch was published. */
  public static final int PUBLISHED = 5;

  /** Consecutive requests were answered BUSY. The value is from {@link #packBusyRun}. */
  public static final int BUSY = 6;

  /** The later results and events have this epoch. */
  public static final int EPOCH = 7;

  /** A first response. The value is from {@link #packResult}, and a fingerprint follows. */
  public static final int RESULT = 8;

  /** The result of the request with this sequence became final. */
  public static final int FINAL = 9;

  public static final int REVOKED = 10;

  /** An order event with this sequence. Its step and its fingerprint follow. */
  public static final int EVENT = 11;

  public static final int EVENT_FINAL = 12;
  public static final int EVENT_REVOKED = 13;

  /** A clock read after the callbacks that precede this record. */
  public static final int OBSERVED = 14;

  /** The last batch got this timestamp: a clock read between its staging and its publish. */
  public static final int TIMESTAMP = 15;

  private static final int TAG_BITS = 4;
  private static final int VALUE_BITS = Long.SIZE - TAG_BITS;
  private static final int SEQUENCE_BITS = Short.SIZE;

  private Records() {}

  static long packRecord(int tag, long value) {
    return (long) tag << VALUE_BITS | (value & (-1L >>> TAG_BITS));
  }

  public static int getTag(long word) {
    return (int) (word >>> VALUE_BITS);
  }

  public static long getValue(long word) {
    return word << TAG_BITS >> TAG_BITS;
  }

  /** Bit i of {@code cancelMask} marks request i as a cancel. The enqueued requests come first. */
  static long packBatch(int offeredCount, int enqueuedCount, long cancelMask) {
    return cancelMask << 16 | (long) enqueuedCount << 8 | offeredCount;
  }

  public static int getOfferedCount(long batch) {
    return (int) batch & 0xFF;
  }

  public static int getEnqueuedCount(long batch) {
    return (int) batch >>> 8 & 0xFF;
  }

  public static long getCancelMask(long batch) {
    return batch >>> 16;
  }

  /** {@code count} is below 2^16, because a lane's ring holds fewer requests. */
  static long packBusyRun(long firstSequence, int count) {
    return firstSequence << Short.SIZE | count;
  }

  public static long getFirstBusySequence(long busyRun) {
    return busyRun >>> Short.SIZE;
  }

  public static int getBusyCount(long busyRun) {
    return (int) busyRun & 0xFFFF;
  }

  static long packResult(long sequence, long step, boolean isRejected) {
    return (step << 1 | (isRejected ? 1 : 0)) << SEQUENCE_BITS | (sequence & 0xFFFF);
  }

  /** Returns the result's sequence, which must be within 2^15 of {@code nearSequence}. */
  public static long getResultSequence(long result, long nearSequence) {
    return nearSequence + (short) (result - nearSequence);
  }

  public static long getResultStep(long result) {
    return result >>> (SEQUENCE_BITS + 1);
  }

  public static boolean isRejected(long result) {
    return (result >>> SEQUENCE_BITS & 1) != 0;
  }
}
