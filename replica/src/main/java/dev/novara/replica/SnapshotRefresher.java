package dev.novara.replica;

import dev.novara.replica.feed.SnapshotSource;

/**
 * Decides whether a sequencer that is far behind gets a snapshot, and has a new one taken if that
 * would help. No request waits for it: the sequencer replays the log meanwhile. Any thread may call
 * it.
 *
 * @param costSteps the steps that take as long to replay as a snapshot takes to write and load
 */
record SnapshotRefresher(long costSteps, SnapshotSource source) {
  /** Returns false if neither the newest snapshot nor a new one can replace the block. */
  boolean mayReplaceBlock(long blockIndex) {
    return source.getSnapshotPosition().blockIndex() >= blockIndex || isRefreshUseful(0);
  }

  /** Returns whether the newest snapshot saves time for a book at {@code bookStep}. */
  boolean isSnapshotUseful(long bookStep) {
    return source.getSnapshotPosition().lastStep() - bookStep > costSteps;
  }

  void refreshIfUseful(long bookStep) {
    if (isRefreshUseful(bookStep)) {
      source.requestImmediateSnapshot();
    }
  }

  private boolean isRefreshUseful(long bookStep) {
    long snapshotStep = source.getSnapshotPosition().lastStep();
    return source.getAppliedStep() - Math.max(bookStep, snapshotStep) > costSteps;
  }
}
