package dev.novara.sequencer.lanefile;

import java.util.concurrent.TimeUnit;

/**
 * Limits how often one lane's files are repaired, because each repair stalls the rounds of all
 * lanes. The monitor and the restorer share an instance.
 */
final class DamageLimit {
  /** A truncation and its repair by each sequencer are separate modifications. */
  static final int MAX_MODIFICATION_COUNT = 16;

  static final long MIN_QUIET_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** The counts are forgotten after this long without a modification of the attached lane. */
  static final long MEMORY_NANOS = TimeUnit.HOURS.toNanos(1);

  /** The longest quiet time is 43 minutes, so that a detachment alone clears no count. */
  private static final int MAX_DOUBLING_COUNT = 9;

  private int modificationCount;
  private int detachmentCount;
  private long modificationNanos;

  /** Returns true if the attached lane must be detached for this modification. */
  synchronized boolean recordModification(long nowNanos) {
    if (nowNanos - modificationNanos >= MEMORY_NANOS) {
      clearCounts();
    }
    modificationNanos = nowNanos;
    if (++modificationCount <= MAX_MODIFICATION_COUNT) {
      return false;
    }
    modificationCount = 0;
    detachmentCount++;
    return true;
  }

  /** Returns for how long a detached lane's files must stay unmodified. */
  synchronized long getQuietNanos() {
    return MIN_QUIET_NANOS << Math.clamp(detachmentCount - 1, 0, MAX_DOUBLING_COUNT);
  }

  synchronized void clearCounts() {
    modificationCount = 0;
    detachmentCount = 0;
  }
}
