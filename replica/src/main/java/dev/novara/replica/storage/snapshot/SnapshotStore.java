package dev.novara.replica.storage.snapshot;

import dev.novara.replica.storage.StorageSettings;
import dev.novara.replica.storage.StoredFile;
import dev.novara.replica.storage.disk.Disk;
import dev.novara.replica.storage.disk.FileNames;
import dev.novara.replica.storage.log.LogPrefix;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Checksummed snapshots of final state, named by their last block index. Any thread may call any
 * method.
 */
public final class SnapshotStore {
  private static final int MAX_UNREAD_COUNT = 4;
  private static final int RECENT_SNAPSHOT_COUNT = 3;
  private static final int MAX_CHUNK_BYTES = 256 << 10;

  /**
   * Reads the content of a snapshot. The checksum is known only afterwards, so a call replaces the
   * effect of any earlier one, and the effect counts only if the load returns a prefix.
   */
  public interface ContentReader {
    void readContent(InputStream content) throws IOException;
  }

  private final Disk disk;
  private final @Nullable Long clusterId;
  private final int chunkBytes;
  private final AtomicLong temporaryFileCount = new AtomicLong();
  private final AtomicReference<LogPrefix> newestWrittenPrefix =
      new AtomicReference<>(LogPrefix.EMPTY);
  private final Queue<LogPrefix> unreadPrefixes = new ConcurrentLinkedQueue<>();
  private volatile LongSupplier firstBlockIndexSupplier = () -> 1;
  private volatile LongSupplier flushedBlockIndexSupplier = () -> Long.MAX_VALUE;

  /** A store without {@code clusterId} reads any cluster's snapshots, and writes none. */
  public SnapshotStore(Disk disk, @Nullable Long clusterId, StorageSettings settings) {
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
    return listCandidates().loadFirst(prefix -> prefix.position().lastStep() <= step, reader);
  }

  /** Opens the newest intact snapshot, or returns null. Verifying it reads the whole file. */
  public @Nullable SnapshotFile openNewestFile() {
    return listCandidates().openFirst(_ -> true, unreadPrefixes::remove);
  }

  /**
   * As {@link #openNewestFile}, but prefers a recent one that includes {@code blockIndex} and is
   * already verified. On a slow disk, a newer one can exist by the end of each verification.
   */
  public @Nullable SnapshotFile openRecentFile(long blockIndex) {
    List<StoredFile> verifiedFiles =
        listCandidates().files().stream()
            .limit(RECENT_SNAPSHOT_COUNT)
            .filter(file -> file.number() >= blockIndex && isUnread(file.number()))
            .toList();
    SnapshotFile verified =
        new SnapshotCandidates(verifiedFiles, clusterId)
            .openFirst(_ -> true, unreadPrefixes::remove);
    return verified != null ? verified : openNewestFile();
  }

  private boolean isUnread(long blockIndex) {
    return unreadPrefixes.stream().anyMatch(prefix -> prefix.position().blockIndex() == blockIndex);
  }

  /** As {@link #openNewestFile}, for the oldest one that includes {@code blockIndex}. */
  public @Nullable SnapshotFile openOldestFile(long blockIndex) {
    return listCandidates()
        .reverseOrder()
        .openFirst(prefix -> prefix.position().blockIndex() >= blockIndex, unreadPrefixes::remove);
  }

  /**
   * Closes an opened {@code file}. If none of its content was read, the next call that opens it
   * does not verify it again: its requester may have timed out during the verification.
   */
  public void releaseFile(SnapshotFile file) {
    if (file.isAtStart()) {
      if (unreadPrefixes.size() >= MAX_UNREAD_COUNT) {
        unreadPrefixes.poll();
      }
      unreadPrefixes.add(file.getPrefix());
    }
    file.close();
  }

  /** Returns the prefix of the newest intact snapshot, or the empty prefix. */
  public LogPrefix findNewestPrefix() {
    return Objects.requireNonNullElse(listCandidates().findFirstPrefix(_ -> true), LogPrefix.EMPTY);
  }

  /** Returns the newest prefix that this store has written, or the empty one. It reads no file. */
  public LogPrefix getNewestWrittenPrefix() {
    return Objects.requireNonNull(newestWrittenPrefix.get());
  }

  void recordWrittenPrefix(LogPrefix prefix) {
    newestWrittenPrefix.updateAndGet(
        old -> prefix.position().blockIndex() >= old.position().blockIndex() ? prefix : old);
  }

  /** Returns the stored snapshots, newest first. */
  public SnapshotCandidates listCandidates() {
    return SnapshotCandidates.sortNewestFirst(
        listSnapshots().stream()
            .map(
                index ->
                    new StoredFile(disk, formatName(index), index, FileNames.SNAPSHOT_SUFFIX, null))
            .toList(),
        clusterId);
  }

  /** Deletes interrupted files, and the damaged snapshots after {@code newestIntactIndex}. */
  public void deleteInvalidFiles(long newestIntactIndex) {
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
   * the gaps grow with age. The count is logarithmic in the log's length. Those before the log
   * belong to archived segments, and stay until a prune archives them too. Those after the log
   * stay, because the log may be about to restart after one of them.
   */
  void deleteRedundantSnapshots() {
    // Read before the base, which a concurrent restart of the log raises to its snapshot.
    long flushedBlockIndex = flushedBlockIndexSupplier.getAsLong();
    long baseBlockIndex = firstBlockIndexSupplier.getAsLong() - 1;
    List<Long> indexes = listSnapshots().stream().filter(index -> index >= baseBlockIndex).toList();
    for (int rank = 2, newerRank = 1; rank < indexes.size(); rank++) {
      long newer = indexes.get(newerRank);
      long older = rank + 1 < indexes.size() ? indexes.get(rank + 1) : 0;
      if (indexes.get(rank) <= flushedBlockIndex
          && older >= baseBlockIndex
          && newer - older <= indexes.getFirst() - newer) {
        disk.delete(formatName(indexes.get(rank)));
      } else {
        newerRank = rank;
      }
    }
  }

  public void setBlockIndexSuppliers(LongSupplier firstSupplier, LongSupplier flushedSupplier) {
    firstBlockIndexSupplier = firstSupplier;
    flushedBlockIndexSupplier = flushedSupplier;
  }

  public long getClusterId() {
    return Objects.requireNonNull(clusterId);
  }

  int getChunkBytes() {
    return chunkBytes;
  }

  public static String formatName(long blockIndex) {
    return FileNames.formatName(blockIndex, FileNames.SNAPSHOT_SUFFIX);
  }
}
