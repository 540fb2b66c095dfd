package dev.novara.replica.feed;

import dev.novara.protocol.runtime.IdleMode;

/**
 * Sizes and intervals of a replica's applier and feed.
 *
 * @param snapshotIntervalSteps steps between two snapshots
 * @param snapshotIntervalNanos the longest time for which applied blocks are in no snapshot
 * @param snapshotChunkIntervalNanos the pause after each chunk of a snapshot is written
 * @param liveRingCapacity recent records that need no replay; a power of two, 64 or more
 * @param minDeferredSteps the fewest steps of a block whose records wait for a subscriber
 * @param replayRingCapacity the same for each replay, which its subscribers share
 * @param replaySlotCount replays that run at once, each with a thread and a scratch book
 * @param replaySliceNanos how long a replay may deliver while another one waits for its slot
 * @param heartbeatIntervalNanos the longest silence on a subscription, and the delay of a retry
 */
public record FeedSettings(
    long snapshotIntervalSteps,
    long snapshotIntervalNanos,
    long snapshotChunkIntervalNanos,
    int liveRingCapacity,
    int minDeferredSteps,
    int replayRingCapacity,
    int replaySlotCount,
    long replaySliceNanos,
    long heartbeatIntervalNanos) {
  /** The longest sleep of a worker that the server does not signal. It also delays a stop. */
  static final long WORKER_IDLE_NANOS = 100_000_000;

  /** The live ring of a spinning cluster takes 288 MiB, and holds a third of a second at 10M/s. */
  public static FeedSettings createDefault(long snapshotIntervalSteps, IdleMode idleMode) {
    return new FeedSettings(
        snapshotIntervalSteps,
        60_000_000_000L,
        5_000_000,
        idleMode == IdleMode.SPIN ? 1 << 22 : 1 << 20,
        64,
        1 << 18,
        2,
        2_000_000_000,
        100_000_000);
  }

  /** Returns settings that allocate little, for tests and simulation. */
  public static FeedSettings createSmall(long snapshotIntervalSteps, long snapshotIntervalNanos) {
    return new FeedSettings(
        snapshotIntervalSteps,
        snapshotIntervalNanos,
        100_000,
        256,
        3,
        256,
        1,
        20_000_000,
        2_000_000);
  }
}
