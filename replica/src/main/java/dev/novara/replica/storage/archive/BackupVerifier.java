package dev.novara.replica.storage.archive;

import dev.novara.replica.storage.DirectoryInspection;
import dev.novara.replica.storage.DirectoryInspector;
import dev.novara.replica.storage.ReplicaMetadata;
import dev.novara.replica.storage.disk.Disk;
import dev.novara.replica.storage.disk.FileNames;
import dev.novara.replica.storage.log.GroupHeader;
import dev.novara.replica.storage.log.LogBounds;
import dev.novara.replica.storage.log.LogDamageException;
import dev.novara.replica.storage.log.Segment;
import dev.novara.replica.storage.log.SegmentReader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a backup or a replica directory is complete. The inspection includes these checks.
 */
public final class BackupVerifier {
  private BackupVerifier() {}

  /**
   * Refuses a directory that {@code inspect} calls damaged. Its archive is not copied, and not
   * read.
   *
   * @param location names the files in an error
   */
  static DirectoryInspection verifyFiles(Disk disk, String location) {
    DirectoryInspection inspection = DirectoryInspector.inspectLog(disk);
    if (!inspection.defects().isEmpty()) {
      throw new DamagedFilesException(
          location + " is not intact: " + inspection.defects().getFirst());
    }
    return inspection;
  }

  /** Describes a damaged manifest, or a lost start or end of the log, or returns null. */
  public static @Nullable String findDefect(
      Disk disk, List<Segment> segments, long lastBlockIndex) {
    BackupManifest manifest;
    try {
      manifest = BackupManifest.read(disk);
    } catch (LogDamageException exception) {
      return exception.getMessage();
    }
    String defect = manifest == null ? null : compareEnds(disk, manifest, lastBlockIndex);
    if (defect == null) {
      defect = LogBounds.findDefect(disk);
    }
    return defect == null && manifest == null && !segments.isEmpty()
        ? findEndDefect(disk, segments.getLast())
        : defect;
  }

  static long getSize(Disk disk, long sequence) {
    try (Disk.File file = disk.open(FileNames.formatSegmentName(sequence), Disk.Mode.READ)) {
      return file.getSize();
    }
  }

  private static @Nullable String compareEnds(
      Disk disk, BackupManifest expected, long lastBlockIndex) {
    String name = FileNames.formatSegmentName(expected.lastSequence());
    if (expected.lastSequence() > 0 && !disk.listFiles().contains(name)) {
      return "its last segment " + name + " is missing";
    }
    long sizeBytes = expected.lastSequence() > 0 ? getSize(disk, expected.lastSequence()) : 0;
    if (sizeBytes < expected.lastSegmentBytes()) {
      return "its last segment %s has %d bytes, expected %d"
          .formatted(name, sizeBytes, expected.lastSegmentBytes());
    }
    return lastBlockIndex < expected.lastBlockIndex()
        ? "its log ends at block %d, expected %d"
            .formatted(lastBlockIndex, expected.lastBlockIndex())
        : null;
  }

  /** Without a manifest or bounds, only the empty spare file shows which segment was the last. */
  private static @Nullable String findEndDefect(Disk disk, Segment last) {
    long sizeBytes = getSize(disk, last.sequence());
    if (sizeBytes % Disk.PAGE_BYTES != 0) {
      return describeShortSegment(last.sequence());
    }
    ReplicaMetadata.StoredCopies stored = ReplicaMetadata.readCopies(disk);
    if (stored == null || !stored.newest().bounds().equals(LogBounds.UNKNOWN)) {
      return null;
    }
    List<Long> laterSequences =
        FileNames.listNumbers(disk, FileNames.SEGMENT_SUFFIX).stream()
            .filter(sequence -> sequence > last.sequence())
            .toList();
    if (!laterSequences.isEmpty() && laterSequences.getFirst() > last.sequence() + 1) {
      return "its last segment %s is missing"
          .formatted(FileNames.formatSegmentName(laterSequences.getFirst() - 1));
    }
    if (stored.newest().revision() != BackupManifest.COPY_REVISION) {
      return null;
    }
    // No crash can have cut a file of a copy short.
    if (laterSequences.size() > 1) {
      return describeShortSegment(laterSequences.getFirst());
    }
    try (var reader = new SegmentReader(disk, null)) {
      reader.openSegment(last);
      GroupHeader group = reader.seekGroup(_ -> true);
      return group != null && group.getNextGroupPosition() > sizeBytes
          ? describeShortSegment(last.sequence())
          : null;
    }
  }

  private static String describeShortSegment(long sequence) {
    return "its last segment " + FileNames.formatSegmentName(sequence) + " is too short";
  }
}
