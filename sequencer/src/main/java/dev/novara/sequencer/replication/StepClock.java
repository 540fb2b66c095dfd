package dev.novara.sequencer.replication;

import dev.novara.consensus.proposer.QuorumClock;
import dev.novara.protocol.StepBatch;
import java.util.function.LongUnaryOperator;
import org.agrona.concurrent.EpochMicroClock;
import org.agrona.concurrent.NanoClock;

/**
 * Converts the timestamps of recent rounds to UTC microseconds. One thread uses an instance.
 *
 * <p>Logged times never decrease, so a wrong time in the future cannot be taken back. So the
 * replicas' time replaces this host's while they contradict it, and a forward jump is followed only
 * once it has lasted as long as it is large. While UTC is behind an earlier result, results advance
 * at half speed until it has caught up.
 */
public final class StepClock implements LongUnaryOperator {
  /** Reading UTC may allocate, and a slewed clock does not move against the monotonic one. */
  private static final long CALIBRATION_INTERVAL_NANOS = 100_000_000;

  /** A longer reading of both clocks was interrupted, and is repeated at the next update. */
  private static final long MAX_READING_NANOS = 2000;

  /** A forward jump up to this size is an ordinary correction. */
  private static final long MAX_CORRECTION_MICROS = 1_000_000;

  private static final long NANOS_PER_MICRO_OF_LEAD = 2000;

  private final NanoClock monotonicClock;
  private final EpochMicroClock utcClock;
  private final QuorumClock quorumClock;
  private long nowNanos;
  private long referenceNanos;
  private long referenceMicros;
  private long nextCalibrationNanos;
  private boolean isCalibrated;
  private boolean hasQuorumTime;

  /** How far the results were ahead of UTC at {@link #leadNanos}. */
  private long leadMicros;

  private long leadNanos;
  private boolean isJumpPending;
  private long jumpNanos;

  public StepClock(NanoClock monotonicClock, EpochMicroClock utcClock, QuorumClock quorumClock) {
    this.quorumClock = quorumClock;
    this.monotonicClock = monotonicClock;
    this.utcClock = utcClock;
    nextCalibrationNanos = monotonicClock.nanoTime();
  }

  /** Continues a log whose last step has the time {@code lastTimeMicros}. */
  public void startEpoch(long lastTimeMicros) {
    nextCalibrationNanos = monotonicClock.nanoTime();
    update();
    setLead(lastTimeMicros);
  }

  /**
   * Call it after the rounds whose timestamps are to be converted, and within 39 hours of them. A
   * standby calls it too, so that it notices a jump before it takes over.
   */
  public void update() {
    nowNanos = monotonicClock.nanoTime();
    if (nowNanos - nextCalibrationNanos < 0) {
      return;
    }
    long hostMicros = utcClock.microTime();
    long readingNanos = monotonicClock.nanoTime() - nowNanos;
    long utcMicros = quorumClock.hasTime() ? correctTime(hostMicros, readingNanos) : hostMicros;
    boolean isExact = readingNanos <= MAX_READING_NANOS;
    if (!deferJump(utcMicros - convertToMicros(nowNanos + readingNanos))
        && (isExact || !isExplainedByReference(utcMicros, readingNanos))) {
      long previousMicros = isCalibrated ? convertWithLead(nowNanos) : 0;
      referenceNanos = nowNanos + readingNanos;
      referenceMicros = utcMicros;
      isCalibrated = true;
      setLead(previousMicros);
    }
    nextCalibrationNanos = nowNanos + (isExact ? CALIBRATION_INTERVAL_NANOS : 0);
  }

  /**
   * Returns the UTC time of {@code timestamp}. A step without a timestamp has the update's time.
   */
  @Override
  public long applyAsLong(long timestamp) {
    return convertWithLead(nowNanos - computeAgeNanos(timestamp));
  }

  /** Returns the time from {@code timestamp} to the last update. */
  long computeAgeNanos(long timestamp) {
    long ageBits = StepBatch.packTimestamp(nowNanos) - (timestamp << StepBatch.TIMESTAMP_SHIFT);
    long ageNanos = ageBits >> StepBatch.TIMESTAMP_SHIFT << StepBatch.TIMESTAMP_UNIT_SHIFT;
    return timestamp == 0 ? 0 : Math.max(0, ageNanos);
  }

  private long correctTime(long hostMicros, long readingNanos) {
    // A reference that the replicas have not checked is no evidence of a jump.
    isCalibrated &= hasQuorumTime;
    hasQuorumTime = true;
    return quorumClock.correctTime(hostMicros, nowNanos + readingNanos);
  }

  /** Returns true if a reading that is {@code jumpMicros} ahead of the reference is not used. */
  private boolean deferJump(long jumpMicros) {
    // A reference that is far behind an earlier result is no better than the reading.
    if (!isCalibrated
        || jumpMicros <= MAX_CORRECTION_MICROS
        || getLeadMicros(nowNanos) > MAX_CORRECTION_MICROS) {
      isJumpPending = false;
    } else if (isJumpPending) {
      isJumpPending = (nowNanos - jumpNanos) / 1000 < jumpMicros;
    } else {
      isJumpPending = true;
      jumpNanos = nowNanos;
      System.getLogger(StepClock.class.getName())
          .log(
              System.Logger.Level.WARNING,
              "the UTC clock jumped {0} s ahead; step times ignore that for as long, or until this"
                  + " sequencer restarts",
              jumpMicros / 1_000_000);
    }
    return isJumpPending;
  }

  private void setLead(long minMicros) {
    leadMicros = Math.max(0, minMicros - convertToMicros(nowNanos));
    leadNanos = nowNanos;
  }

  private long getLeadMicros(long nanos) {
    return Math.max(0, leadMicros - Math.max(0, nanos - leadNanos) / NANOS_PER_MICRO_OF_LEAD);
  }

  private long convertWithLead(long nanos) {
    return convertToMicros(nanos) + getLeadMicros(nanos);
  }

  private boolean isExplainedByReference(long utcMicros, long readingNanos) {
    return utcMicros >= convertToMicros(nowNanos) - 1
        && utcMicros <= convertToMicros(nowNanos + readingNanos) + 1;
  }

  private long convertToMicros(long nanos) {
    return referenceMicros + Math.floorDiv(nanos - referenceNanos, 1000);
  }
}
