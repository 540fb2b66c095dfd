package dev.novara.replica.storage.snapshot;

import dev.novara.protocol.MalformedDataException;
import dev.novara.replica.storage.StoredFile;
import dev.novara.replica.storage.disk.Disk;
import dev.novara.replica.storage.disk.DiskFailureException;
import dev.novara.replica.storage.disk.FileNames;
import java.lang.System.Logger.Level;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Verifies the snapshots that a start has not read or that a read has found damaged, and deletes
 * the damaged ones. The oldest one of a pruned log is the only source of its first steps' results,
 * so its loss counts as damage of the log. That file stays until the repair, so that each start
 * finds the damage again.
 */
public final class SnapshotVerifier {
  private final Disk disk;
  private final SnapshotStore store;
  private final LongSupplier firstBlockIndexSupplier;

  /** Oldest first. */
  private final Queue<Long> unverifiedIndexes = new ArrayDeque<>();

  /** The block before the log when the snapshot for its start was found to be lost, or 0. */
  private volatile long uncoveredBlockIndex;

  /** The damaged snapshot that waits for the log's repair, or 0. */
  private volatile long keptBlockIndex;

  private final AtomicLong highestDamagedIndex = new AtomicLong();

  /** {@code newestIntactIndex} is the block of the snapshot that the start has verified, or 0. */
  public SnapshotVerifier(
      Disk disk,
      SnapshotStore store,
      LongSupplier firstBlockIndexSupplier,
      long newestIntactIndex) {
    this.disk = disk;
    this.store = store;
    this.firstBlockIndexSupplier = firstBlockIndexSupplier;
    store.listSnapshots().reversed().stream()
        .filter(index -> index < newestIntactIndex)
        .forEach(unverifiedIndexes::add);
    uncoveredBlockIndex = newestIntactIndex < getBaseIndex() ? getBaseIndex() : 0;
  }

  /** Reads one snapshot, and returns false if none was left. One thread at a time calls it. */
  public boolean verifyNextSnapshot() {
    queueReportedSnapshots();
    Long blockIndex = unverifiedIndexes.peek();
    if (blockIndex == null) {
      return false;
    }
    if (isDamaged(blockIndex)) {
      long baseIndex = getBaseIndex();
      if (baseIndex > 0 && blockIndex == findOldestIndex(baseIndex)) {
        store.markSuspect(blockIndex);
        keptBlockIndex = blockIndex;
        uncoveredBlockIndex = baseIndex;
      } else {
        disk.delete(SnapshotStore.formatName(blockIndex));
      }
      highestDamagedIndex.accumulateAndGet(blockIndex, Math::max);
    }
    unverifiedIndexes.remove();
    return true;
  }

  private void queueReportedSnapshots() {
    if (isKeptSnapshotRewritten()) {
      uncoveredBlockIndex = 0;
      keptBlockIndex = 0;
    }
    for (Long index = store.pollReportedIndex(); index != null; index = store.pollReportedIndex()) {
      if (index != keptBlockIndex
          && !unverifiedIndexes.contains(index)
          && disk.hasFile(SnapshotStore.formatName(index))) {
        unverifiedIndexes.add(index);
      }
    }
  }

  private boolean isKeptSnapshotRewritten() {
    long blockIndex = keptBlockIndex;
    return blockIndex > 0 && !store.isSuspect(blockIndex);
  }

  /** Returns the newest snapshot that was found damaged since the last call, or 0. */
  public long pollDamagedIndex() {
    return highestDamagedIndex.get() == 0 ? 0 : highestDamagedIndex.getAndSet(0);
  }

  /** Records it if no intact snapshot reaches the log's first block. Any thread may call it. */
  public void checkCoverage() {
    long baseIndex = getBaseIndex();
    if (getUncoveredBlockIndex() == 0
        && store.findNewestPrefix().position().blockIndex() < baseIndex) {
      uncoveredBlockIndex = baseIndex;
    }
  }

  /**
   * Returns the block before the log if the snapshot for its start is lost, or 0. A log that has
   * another start meanwhile has another snapshot too. Any thread may call it.
   */
  public long getUncoveredBlockIndex() {
    long blockIndex = uncoveredBlockIndex;
    return blockIndex > 0 && blockIndex == getBaseIndex() ? blockIndex : 0;
  }

  /** Deletes the damaged snapshot of the discarded log. */
  public void onLogDiscarded() {
    if (keptBlockIndex > 0) {
      disk.delete(SnapshotStore.formatName(keptBlockIndex));
    }
    keptBlockIndex = 0;
    uncoveredBlockIndex = 0;
  }

  private long getBaseIndex() {
    return firstBlockIndexSupplier.getAsLong() - 1;
  }

  private long findOldestIndex(long minIndex) {
    return store.listSnapshots().stream()
        .filter(index -> index >= minIndex)
        .reduce(Long.MAX_VALUE, Math::min);
  }

  private boolean isDamaged(long blockIndex) {
    var file =
        new StoredFile(
            disk,
            SnapshotStore.formatName(blockIndex),
            blockIndex,
            FileNames.SNAPSHOT_SUFFIX,
            null);
    try (SnapshotFile snapshot = file.openSnapshot(store.getClusterId())) {
      snapshot.verifyChecksum();
      return false;
    } catch (MalformedDataException exception) {
      System.getLogger(SnapshotVerifier.class.getName())
          .log(Level.WARNING, file.getLocation() + " is damaged: " + exception.getMessage());
      return true;
    } catch (DiskFailureException exception) {
      // Another thread deletes the snapshots that are redundant or pruned.
      if (!file.exists()) {
        return false;
      }
      System.getLogger(SnapshotVerifier.class.getName())
          .log(Level.WARNING, exception.getMessage() + "; it counts as damaged");
      return true;
    }
  }
}
