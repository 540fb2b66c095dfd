package dev.novara.gateway.lane;

import java.time.Duration;
import java.util.function.IntPredicate;

/**
 * The step that a lane's feed must pass on before the gateway acts on a registration. While the
 * gateway holds the lane, another program can change a registration only in another host's epoch.
 * The fence therefore advances at each new epoch, and during another host's.
 */
final class FeedFence {
  /** The fence trails another host's final step by at least this, so that a feed can reach it. */
  static final long SAMPLE_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

  private final IntPredicate isLocalEpoch;
  private int epoch;
  private long requiredStep;
  private long sampledStep;
  private long sampleNanos;

  FeedFence(IntPredicate isLocalEpoch, long nowNanos) {
    this.isLocalEpoch = isLocalEpoch;
    sampleNanos = nowNanos;
  }

  /** Takes the lane client's position. {@code currentEpoch} is 0 if it is unknown. */
  void recordPosition(int currentEpoch, long finalStep, long nowNanos) {
    boolean isNewEpoch = currentEpoch != 0 && currentEpoch != epoch;
    if (isNewEpoch
        || (!coversLocalEpoch(currentEpoch) && nowNanos - sampleNanos >= SAMPLE_INTERVAL_NANOS)) {
      requiredStep = isNewEpoch ? finalStep : sampledStep;
      epoch = isNewEpoch ? currentEpoch : epoch;
      sampledStep = finalStep;
      sampleNanos = nowNanos;
    }
  }

  long getRequiredStep() {
    return requiredStep;
  }

  /** Returns the last known epoch, or 0. */
  int getEpoch() {
    return epoch;
  }

  /** Returns whether {@code currentEpoch} is local, and the fence includes all earlier epochs. */
  boolean coversLocalEpoch(int currentEpoch) {
    return currentEpoch != 0 && currentEpoch == epoch && isLocalEpoch.test(epoch);
  }
}
