package dev.novara.replica.storage;

import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.block.LogPosition;
import dev.novara.replica.storage.archive.ReplicaBackup;
import dev.novara.replica.storage.disk.Disk;
import dev.novara.replica.storage.disk.FileNames;
import dev.novara.replica.storage.log.LogContinuation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a replica directory holds, with every checksum, hash and payload verified.
 *
 * @param metadata null if no copy is valid, or the directory is a copy of an archive
 * @param defects damage to flushed data; empty if the directory is intact
 * @param notes harmless findings, such as a torn last flush group
 */
public record DirectoryInspection(
    @Nullable Metadata metadata,
    Log log,
    List<EpochHistory.Entry> epochs,
    List<SegmentFile> segments,
    List<Snapshot> snapshots,
    List<String> defects,
    List<String> notes) {

  /** {@code clusterId} is hexadecimal. */
  public record Metadata(
      String clusterId,
      int replicaIndex,
      VenueSettings venue,
      int promisedEpoch,
      boolean isEmpty) {}

  /**
   * The readable blocks. The last ones may not be final. During a repair, the end is that of a
   * restore, and the counts omit what only the snapshot or archive holds.
   */
  public record Log(
      long firstBlockIndex,
      long lastBlockIndex,
      long lastStep,
      String lastHash,
      long blockCount,
      long stepCount,
      long blockBytes) {}

  public record SegmentFile(String name, long firstBlockIndex, long firstStep, long sizeBytes) {}

  public record Snapshot(String name, long blockIndex, long lastStep, long contentBytes) {}

  /** Verifies the archive too. Writes nothing and takes no lock. */
  public static DirectoryInspection inspect(Disk disk) {
    return inspect(disk, false);
  }

  /**
   * As {@link #inspect(Disk)}. With the file names of releases before 0.5.0, only {@code
   * isArchiveCopy} tells a copy of an archive from a backup that has lost its last files.
   */
  public static DirectoryInspection inspect(Disk disk, boolean isArchiveCopy) {
    return FileNames.retryAfterRemoval(
        disk,
        () -> DirectoryInspector.inspectWithArchive(disk, isArchiveCopy).addContinuation(disk));
  }

  /** Operators choose the source of a restore by its last epoch and step. */
  private DirectoryInspection addContinuation(Disk disk) {
    // A restore accepts defects of the archive.
    boolean isRestorable =
        metadata != null
            && metadata.isEmpty
            && (defects.isEmpty() || DirectoryInspector.inspectLog(disk).defects.isEmpty());
    LogContinuation continuation =
        isRestorable ? ReplicaBackup.findContinuation(disk, this) : LogContinuation.NONE;
    LogPosition end = continuation.readBlocks(_ -> {});
    if (end.blockIndex() <= log.lastBlockIndex) {
      return this;
    }
    return new DirectoryInspection(
        metadata,
        new Log(
            log.firstBlockIndex,
            end.blockIndex(),
            end.lastStep(),
            end.hash().toString(),
            log.blockCount,
            log.stepCount,
            log.blockBytes),
        continuation.history().getPrefix(end.blockIndex()).entries(),
        segments,
        snapshots,
        defects,
        notes);
  }
}
