package dev.novara.client.feed;

/**
 * Decides whether a replica that holds final steps delivers none of them, or too few. A change of
 * replica discards a replay. So each expiry doubles the time limit until the backlog is delivered,
 * and a replay that is slow on every replica ends.
 */
final class DeliveryMonitor {
  private static final int INITIAL_TIMEOUT_COUNT = 10;

  private final long initialLimitNanos;
  private long limitNanos;
  private long stallNanos;
  private long intervalNanos;
  private long intervalStartStep;
  private long intervalTargetStep;

  DeliveryMonitor(long timeoutNanos) {
    initialLimitNanos = INITIAL_TIMEOUT_COUNT * timeoutNanos;
    limitNanos = initialLimitNanos;
  }

  /** Starts to measure another replica or position. */
  void startRequest() {
    stallNanos = 0;
    intervalTargetStep = 0;
  }

  void recordDelivery() {
    stallNanos = 0;
  }

  /** Adds {@code elapsedNanos}, and returns true if no records arrived within the limit. */
  boolean isStalled(long elapsedNanos, boolean isComplete) {
    stallNanos = isComplete ? 0 : stallNanos + elapsedNanos;
    if (stallNanos <= limitNanos) {
      return false;
    }
    limitNanos *= 2;
    return true;
  }

  /**
   * Adds {@code elapsedNanos}, and returns true if an interval has ended in which the replica
   * delivered some, but less than half, of the steps that were outstanding at its start.
   */
  boolean isSlow(long elapsedNanos, long completeStep, long finalStep) {
    // A replay delivers nothing while it starts, which only isStalled limits.
    intervalNanos = elapsedNanos + (completeStep == intervalStartStep ? 0 : intervalNanos);
    if (completeStep - intervalStartStep >= intervalTargetStep - completeStep
        || intervalTargetStep == 0) {
      if (completeStep >= finalStep) {
        limitNanos = initialLimitNanos;
      }
      intervalNanos = 0;
      intervalStartStep = completeStep;
      intervalTargetStep = finalStep;
    }
    if (intervalNanos <= limitNanos) {
      return false;
    }
    limitNanos *= 2;
    return true;
  }
}
