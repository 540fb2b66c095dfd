package dev.novara.replica;

import dev.novara.consensus.ConsensusSettings;
import dev.novara.protocol.block.LogPosition;
import dev.novara.replica.feed.SnapshotSource;
import org.agrona.concurrent.NanoClock;

/** Has a fresh snapshot taken for a sequencer that would otherwise replay a long log. */
final class SnapshotRefresher {
  /** A block of a few steps takes about as long to read and verify as this many steps to apply. */
  private static final int STEPS_PER_BLOCK = 40;

  private final ConsensusSettings settings;
  private final NanoClock clock;
  private final SnapshotSource source;
  private long requestedBlockIndex;
  private long requestNanos;

  SnapshotRefresher(ConsensusSettings settings, NanoClock clock, SnapshotSource source) {
    this.settings = settings;
    this.clock = clock;
    this.source = source;
  }

  /** Requests a snapshot if the newest is old. Call it once for each fetch request. */
  void refreshIfOld(long finalBlockIndex, long finalStep) {
    LogPosition newest = source.getSnapshotPosition();
    long replayCostSteps =
        finalStep - newest.lastStep() + STEPS_PER_BLOCK * (finalBlockIndex - newest.blockIndex());
    if (replayCostSteps > settings.getSnapshotCostSteps() && !isAwaited(true)) {
      requestedBlockIndex = finalBlockIndex;
      requestNanos = clock.nanoTime();
      source.requestSnapshot();
    }
  }

  /** Returns whether to delay a response. An elected sequencer soon asks another replica. */
  boolean isAwaited(boolean isForStandby) {
    long timeoutNanos =
        isForStandby ? settings.getSnapshotWaitNanos() : settings.getSettleNanos() * 2 / 5;
    return !coversBlock(requestedBlockIndex) && clock.nanoTime() - requestNanos < timeoutNanos;
  }

  boolean coversBlock(long blockIndex) {
    return source.getSnapshotPosition().blockIndex() >= blockIndex;
  }
}
