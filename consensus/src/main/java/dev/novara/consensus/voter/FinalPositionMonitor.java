package dev.novara.consensus.voter;

import dev.novara.consensus.catchup.LagMonitor;

/**
 * Decides whether a replica's final position is current. That needs a recent heartbeat by which a
 * sequencer with a quorum confirms its announcements, and the blocks from before any interruption
 * of such heartbeats.
 */
final class FinalPositionMonitor {
  private static final long UNKNOWN_INDEX = Long.MAX_VALUE;

  private long announcedBlockIndex = UNKNOWN_INDEX;
  private long requiredBlockIndex = UNKNOWN_INDEX;
  private long confirmationNanos;

  void onSequencerChanged() {
    announcedBlockIndex = UNKNOWN_INDEX;
    requiredBlockIndex = UNKNOWN_INDEX;
  }

  void onFinalBlockAnnounced(long blockIndex) {
    announcedBlockIndex = blockIndex;
  }

  void onConfirmation(long nowNanos) {
    expireConfirmation(nowNanos);
    requiredBlockIndex = Math.min(requiredBlockIndex, announcedBlockIndex);
    confirmationNanos = nowNanos;
  }

  void expireConfirmation(long nowNanos) {
    if (nowNanos - getExpiryNanos() > 0) {
      requiredBlockIndex = UNKNOWN_INDEX;
    }
  }

  long getExpiryNanos() {
    return confirmationNanos + LagMonitor.MAX_TIMEOUT_NANOS;
  }

  boolean isCurrent(long finalBlockIndex) {
    return finalBlockIndex >= requiredBlockIndex;
  }
}
