package dev.novara.sequencer.replication;

/**
 * Tells a standby sooner than the replicas can that the active sequencer has exited or is paused.
 */
@FunctionalInterface
public interface FailureDetector {
  /** Leaves all detection to the replicas. */
  FailureDetector DISABLED = (_, _) -> false;

  /** Returns whether the sequencer of {@code epoch} is down now. A wrong true costs an election. */
  boolean hasFailed(int epoch, long nowNanos);

  /** Returns whether the last {@link #hasFailed} found that sequencer silent, but runnable. */
  default boolean isStarved() {
    return false;
  }
}
