package dev.novara.replica.storage.snapshot;

import dev.novara.replica.storage.StorageSettings;
import dev.novara.replica.storage.StoredFile;
import dev.novara.replica.storage.disk.Disk;
import dev.novara.replica.storage.disk.FileNames;
import dev.novara.replica.storage.log.LogPrefix;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Checksummed snapshots of final state, named by their last block index. Any thread may call any
 * method.
 */
public final class SnapshotStore {
  private static final int MAX_CHUNK_BYTES = 256 << 10;

  /**
   * A replay of this many steps takes seconds. Readers of the files also split their work there.
   */
  private static final long MAX_GAP_STEPS = 1L << 27;

  /** A step takes 3 to 4 bytes, so the kept snapshots of a large book add a tenth to the log. */
  private static final long GAP_STEPS_PER_SNAPSHOT_BYTE = 4;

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

  /** The last blocks of the snapshots that have failed their checksum since they were written. */
  private final Set<Long> suspectBlockIndexes = ConcurrentHashMap.newKeySet();

  /** Those that {@link SnapshotVerifier} has yet to read again. */
  private final NavigableSet<Long> reportedBlockIndexes = new ConcurrentSkipListSet<>();

  private volatile long pinnedBlockIndex;
  private volatile LongUnaryOperator stepEstimator = _ -> 0;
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

  /** As {@link #beginSnapshot}, with the content that a peer has sent. */
  public SnapshotWriter beginCopy(LogPrefix prefix, List<byte[]> chunks) {
    SnapshotWriter writer = beginSnapshot(prefix);
    chunks.forEach(chunk -> writer.write(chunk, 0, chunk.length));
    return writer;
  }

  /**
   * Passes the newest intact snapshot whose last step is at most {@code step} to {@code reader},
   * and returns its prefix or null if there is none.
   */
  public @Nullable LogPrefix loadNewestAtOrBefore(long step, ContentReader reader) {
    return listCandidates().loadFirst(prefix -> prefix.position().lastStep() <= step, reader);
  }

  /**
   * Opens the newest snapshot, or returns null. It reads no content unless {@link #reportDamage}
   * has named the file: {@link SnapshotFile#read} withholds the end of a damaged one.
   */
  public @Nullable SnapshotFile openNewestFile() {
    return listCandidates().openFirst(_ -> true, this::isTrusted);
  }

  /** As {@link #openNewestFile}, for the oldest one that includes {@code blockIndex}. */
  public @Nullable SnapshotFile openOldestFile(long blockIndex) {
    return listCandidates()
        .reverseOrder()
        .openFirst(prefix -> prefix.position().blockIndex() >= blockIndex, this::isTrusted);
  }

  /**
   * Makes each later opening of that snapshot verify it first, and skip it if it is damaged. The
   * {@link SnapshotVerifier} reads it again, because the read may have been at fault.
   */
  public void reportDamage(long blockIndex) {
    markSuspect(blockIndex);
    reportedBlockIndexes.add(blockIndex);
  }

  /** Makes the {@link SnapshotVerifier} read each stored snapshot again. */
  public void requestVerification() {
    reportedBlockIndexes.addAll(listSnapshots());
  }

  @Nullable Long pollReportedIndex() {
    return reportedBlockIndexes.pollFirst();
  }

  void markSuspect(long blockIndex) {
    suspectBlockIndexes.add(blockIndex);
  }

  boolean isSuspect(long blockIndex) {
    return suspectBlockIndexes.contains(blockIndex);
  }

  private boolean isTrusted(LogPrefix prefix) {
    return !isSuspect(prefix.position().blockIndex());
  }

  /** Keeps the snapshot of {@code blockIndex} although it is redundant, until the next call. */
  public void pinSnapshot(long blockIndex) {
    pinnedBlockIndex = blockIndex;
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
    suspectBlockIndexes.remove(prefix.position().blockIndex());
    newestWrittenPrefix.updateAndGet(
        old -> prefix.position().blockIndex() >= old.position().blockIndex() ? prefix : old);
  }

  /** Returns the stored snapshots, newest first. */
  public SnapshotCandidates listCandidates() {
    return SnapshotCandidates.sortNewestFirst(
            listSnapshots().stream()
                .map(
                    index ->
                        new StoredFile(
                            disk, formatName(index), index, FileNames.SNAPSHOT_SUFFIX, null))
                .toList(),
            clusterId)
        .withDamageListener(this::reportDamage);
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
   * the gaps grow with age, up to a limit that depends on the size of the newest. Those before the
   * log belong to archived segments, and stay until a prune archives them too. Those after the log
   * stay, because the log may be about to restart after one of them.
   */
  void deleteRedundantSnapshots(long newestBytes) {
    long maxGapSteps = Math.max(MAX_GAP_STEPS, GAP_STEPS_PER_SNAPSHOT_BYTE * newestBytes);
    // Read before the base, which a concurrent restart of the log raises to its snapshot.
    long flushedBlockIndex = flushedBlockIndexSupplier.getAsLong();
    long baseBlockIndex = firstBlockIndexSupplier.getAsLong() - 1;
    List<Long> indexes = listSnapshots().stream().filter(index -> index >= baseBlockIndex).toList();
    for (int rank = 2, newerRank = 1; rank < indexes.size(); rank++) {
      long newer = indexes.get(newerRank);
      long older = rank + 1 < indexes.size() ? indexes.get(rank + 1) : 0;
      if (indexes.get(rank) <= flushedBlockIndex
          && indexes.get(rank) != pinnedBlockIndex
          && older >= baseBlockIndex
          && newer - older <= indexes.getFirst() - newer
          && stepEstimator.applyAsLong(newer) - stepEstimator.applyAsLong(older) <= maxGapSteps) {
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

  /** {@code estimator} gives the approximate step of a block, without a read. */
  public void setStepEstimator(LongUnaryOperator estimator) {
    stepEstimator = estimator;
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
