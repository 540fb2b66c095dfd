package dev.novara.sequencer.replication;

import dev.novara.protocol.StepBatch;
import java.util.function.LongUnaryOperator;
import org.agrona.concurrent.EpochMicroClock;
import org.agrona.concurrent.NanoClock;

/** Converts the timestamps of recent rounds to UTC microseconds. One thread uses an instance. */
public final class StepClock implements LongUnaryOperator {
  /** Reading UTC may allocate, and a slewed clock does not move against the monotonic one. */
  private static final long CALIBRATION_INTERVAL_NANOS = 100_000_000;

  /** A longer reading of both clocks was interrupted, and is repeated at the next update. */
  private static final long MAX_READING_NANOS = 2000;

  private final NanoClock monotonicClock;
  private final EpochMicroClock utcClock;
  private long nowNanos;
  private long referenceNanos;
  private long referenceMicros;
  private long nextCalibrationNanos;

  public StepClock(NanoClock monotonicClock, EpochMicroClock utcClock) {
    this.monotonicClock = monotonicClock;
    this.utcClock = utcClock;
    nextCalibrationNanos = monotonicClock.nanoTime();
  }

  /** Call it after the rounds whose timestamps are to be converted, and within 39 hours of them. */
  public void update() {
    nowNanos = monotonicClock.nanoTime();
    if (nowNanos - nextCalibrationNanos < 0) {
      return;
    }
    long utcMicros = utcClock.microTime();
    long readingNanos = monotonicClock.nanoTime() - nowNanos;
    boolean isExact = readingNanos <= MAX_READING_NANOS;
    if (isExact || !isExplainedByReference(utcMicros, readingNanos)) {
      referenceNanos = nowNanos + readingNanos;
      referenceMicros = utcMicros;
    }
    nextCalibrationNanos = nowNanos + (isExact ? CALIBRATION_INTERVAL_NANOS : 0);
  }

  /**
   * Returns the UTC time of {@code timestamp}. A step without a timestamp has the update's time.
   */
  @Override
  public long applyAsLong(long timestamp) {
    long ageBits = StepBatch.packTimestamp(nowNanos) - (timestamp << StepBatch.TIMESTAMP_SHIFT);
    long ageNanos = ageBits >> StepBatch.TIMESTAMP_SHIFT << StepBatch.TIMESTAMP_UNIT_SHIFT;
    return convertToMicros(nowNanos - (timestamp == 0 ? 0 : Math.max(0, ageNanos)));
  }

  private boolean isExplainedByReference(long utcMicros, long readingNanos) {
    return utcMicros >= convertToMicros(nowNanos) - 1
        && utcMicros <= convertToMicros(nowNanos + readingNanos) + 1;
  }

  private long convertToMicros(long nanos) {
    return referenceMicros + Math.floorDiv(nanos - referenceNanos, 1000);
  }
}
