package dev.novara.replica.storage;

import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.NovaraException;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Checksummed snapshots of final state, named by their last block index. Any thread may call any
 * method.
 */
public final class SnapshotStore {
  private static final int MAX_CHUNK_BYTES = 256 << 10;

  /** Reads the content of a snapshot whose checksums were verified. */
  public interface ContentReader {
    void readContent(InputStream content) throws IOException;
  }

  private final Disk disk;
  private final @Nullable Long clusterId;
  private final int chunkBytes;
  private final AtomicLong temporaryFileCount = new AtomicLong();
  private volatile LongSupplier firstBlockIndexSupplier = () -> 1;

  /** A store without {@code clusterId} reads any cluster's snapshots, and writes none. */
  SnapshotStore(Disk disk, @Nullable Long clusterId, StorageSettings settings) {
    this.disk = disk;
    this.clusterId = clusterId;
    chunkBytes = Math.min(MAX_CHUNK_BYTES, settings.maxGroupBytes());
  }

  /** Returns the block indexes of the stored snapshots, newest first, without verifying them. */
  public List<Long> listSnapshots() {
    return FileNames.listNumbers(disk, FileNames.SNAPSHOT_SUFFIX).reversed();
  }

  /** Starts a snapshot of the state after {@code prefix}, which must be final. */
  public SnapshotWriter beginSnapshot(LogPrefix prefix) {
    return new SnapshotWriter(
        disk,
        this,
        FileNames.formatName(temporaryFileCount.incrementAndGet(), FileNames.TEMPORARY_SUFFIX),
        prefix);
  }

  /**
   * Passes the newest intact snapshot whose last step is at most {@code step} to {@code reader},
   * and returns its prefix or null if there is none.
   */
  public @Nullable LogPrefix loadNewestAtOrBefore(long step, ContentReader reader) {
    try (SnapshotFile snapshot = openNewestAtOrBefore(step)) {
      if (snapshot == null) {
        return null;
      }
      reader.readContent(snapshot.openContent());
      return snapshot.getPrefix();
    } catch (IOException exception) {
      throw new NovaraException(
          "cannot load a snapshot from " + disk.getLocation() + ": " + exception, exception);
    }
  }

  /** Opens the newest intact snapshot, or returns null. Verifying it reads the whole file. */
  public @Nullable SnapshotFile openNewestFile() {
    return openNewestAtOrBefore(Long.MAX_VALUE);
  }

  /** Returns the prefix of the newest intact snapshot, or the empty prefix. */
  LogPrefix findNewestPrefix() {
    try (SnapshotFile snapshot = openNewestFile()) {
      return snapshot == null ? LogPrefix.EMPTY : snapshot.getPrefix();
    }
  }

  /**
   * Returns null if the snapshot ends after {@code maxStep}. Throws MalformedDataException if it is
   * damaged.
   */
  @Nullable SnapshotFile openSnapshot(long blockIndex, long maxStep) {
    Disk.File file = disk.open(formatName(blockIndex), Disk.Mode.READ);
    var snapshot = new SnapshotFile(disk, file, clusterId, blockIndex);
    boolean isReturned = false;
    try {
      if (snapshot.getPrefix().position().lastStep() > maxStep) {
        return null;
      }
      snapshot.verifyChecksum();
      isReturned = true;
      return snapshot;
    } finally {
      if (!isReturned) {
        snapshot.close();
      }
    }
  }

  /** Deletes interrupted files, and the damaged snapshots after {@code newestIntactIndex}. */
  void deleteInvalidFiles(long newestIntactIndex) {
    disk.listFiles().stream()
        .filter(name -> name.endsWith(FileNames.TEMPORARY_SUFFIX))
        .forEach(disk::delete);
    listSnapshots().stream()
        .filter(index -> index > newestIntactIndex)
        .map(SnapshotStore::formatName)
        .forEach(disk::delete);
  }

  /**
   * Keeps the newest two, the oldest that an archived log continues, and between them so few that
   * the gaps grow with age. The count is logarithmic in the log's length.
   */
  void deleteRedundantSnapshots() {
    long baseBlockIndex = firstBlockIndexSupplier.getAsLong() - 1;
    List<Long> indexes = listSnapshots();
    for (int rank = 2, newerRank = 1; rank < indexes.size(); rank++) {
      long newer = indexes.get(newerRank);
      long older = rank + 1 < indexes.size() ? indexes.get(rank + 1) : 0;
      if (indexes.get(rank) < baseBlockIndex
          || (older >= baseBlockIndex && newer - older <= indexes.getFirst() - newer)) {
        disk.delete(formatName(indexes.get(rank)));
      } else {
        newerRank = rank;
      }
    }
  }

  /**
   * Archives the snapshots from {@code fromBlockIndex} and before {@code toBlockIndex}, so that a
   * replay of an archived step starts as near to it as before.
   */
  void archiveSnapshots(long fromBlockIndex, long toBlockIndex) {
    listSnapshots().reversed().stream()
        .filter(index -> index >= fromBlockIndex && index < toBlockIndex)
        .forEach(index -> disk.archive(formatName(index)));
  }

  void setFirstBlockIndexSupplier(LongSupplier supplier) {
    firstBlockIndexSupplier = supplier;
  }

  long getClusterId() {
    return Objects.requireNonNull(clusterId);
  }

  int getChunkBytes() {
    return chunkBytes;
  }

  static String formatName(long blockIndex) {
    return FileNames.formatName(blockIndex, FileNames.SNAPSHOT_SUFFIX);
  }

  /** Opens the oldest intact snapshot that ends at or after {@code minBlockIndex}. */
  @Nullable SnapshotFile openOldestFrom(long minBlockIndex) {
    return openFirstIntact(
        listSnapshots().reversed().stream().filter(index -> index >= minBlockIndex).toList(),
        Long.MAX_VALUE);
  }

  private @Nullable SnapshotFile openNewestAtOrBefore(long step) {
    return openFirstIntact(listSnapshots(), step);
  }

  private @Nullable SnapshotFile openFirstIntact(List<Long> blockIndexes, long step) {
    for (long blockIndex : blockIndexes) {
      try {
        SnapshotFile snapshot = openSnapshot(blockIndex, step);
        if (snapshot != null) {
          return snapshot;
        }
      } catch (MalformedDataException exception) {
        System.getLogger(SnapshotStore.class.getName())
            .log(
                System.Logger.Level.WARNING,
                () ->
                    "ignoring "
                        + disk.getLocation()
                        + "/"
                        + formatName(blockIndex)
                        + ": "
                        + exception.getMessage());
      } catch (DiskFailureException exception) {
        // Another thread may have deleted the snapshot after it wrote a newer one.
        if (listSnapshots().contains(blockIndex)) {
          throw exception;
        }
      }
    }
    return null;
  }
}
