package dev.novara.consensus.catchup;

/** Detects a replica that takes longer than a timeout to learn of a final block, or to flush it. */
public final class LagMonitor {
  /** Feed readers take a position for current for 1 s, and a detection can take two timeouts. */
  public static final long MAX_TIMEOUT_NANOS = 500_000_000;

  /** Statuses and heartbeats measure the round trip, so a late one must soon be replaced. */
  private static final long MAX_SAMPLE_INTERVAL_NANOS = 100_000_000;

  private final long timeoutNanos;
  private final long maxRoundTripNanos;
  private long announcedBlockIndex;
  private long targetBlockIndex;
  private long targetNanos;
  private boolean isLagging;
  private boolean isStreamDelayed;

  public LagMonitor(long timeoutNanos, long finalityBoundNanos, long nowNanos) {
    targetNanos = nowNanos;
    this.timeoutNanos = Math.min(timeoutNanos, MAX_TIMEOUT_NANOS);
    // All links of a healthy venue may take up to its finality bound.
    maxRoundTripNanos = Math.max(this.timeoutNanos, finalityBoundNanos);
  }

  public static long limitSampleInterval(long intervalNanos) {
    return Math.min(intervalNanos, MAX_SAMPLE_INTERVAL_NANOS);
  }

  public void onFinalBlockAnnounced(long blockIndex) {
    announcedBlockIndex = blockIndex;
    targetBlockIndex = Math.min(targetBlockIndex, blockIndex);
  }

  /** The announcements travel with the heartbeats, so they cannot show their own delay. */
  public void onRoundTripMeasured(long roundTripNanos) {
    isStreamDelayed = roundTripNanos > maxRoundTripNanos;
  }

  /** A lagging replica recovers when it reaches a target within the timeout, or has every block. */
  public void update(long flushedBlockIndex, long nowNanos) {
    boolean isOverdue = nowNanos - targetNanos > timeoutNanos;
    if (flushedBlockIndex >= targetBlockIndex) {
      // A long interval between two updates is no evidence of a lag.
      isLagging &= isOverdue && flushedBlockIndex < announcedBlockIndex;
      targetBlockIndex = announcedBlockIndex;
      targetNanos = nowNanos;
    } else {
      isLagging |= isOverdue;
    }
  }

  public boolean isStreamDelayed() {
    return isStreamDelayed;
  }

  public boolean isLagging() {
    return isLagging || isStreamDelayed;
  }
}
