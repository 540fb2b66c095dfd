package dev.novara.replica.storage;

import dev.novara.protocol.NovaraException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Refuses a backup or a replica directory that is damaged, or whose log has lost its end. */
final class BackupVerifier {
  private BackupVerifier() {}

  /**
   * Verifies every file, and returns where the log ends.
   *
   * @param isCopy whether {@code backup} wrote the files, so that no crash can have cut one short
   * @param location names the files in an error
   */
  static BackupManifest verifyFiles(Disk disk, boolean isCopy, String location) {
    DirectoryInspection inspection = DirectoryInspection.inspect(disk);
    List<Segment> segments = SegmentChain.read(disk).segments();
    Segment last = segments.isEmpty() ? null : segments.getLast();
    var end =
        new BackupManifest(
            last == null ? 0 : last.sequence(),
            last == null ? 0 : getSize(disk, last.sequence()),
            inspection.log().lastBlockIndex());
    BackupManifest manifest = BackupManifest.read(disk);
    String defect =
        manifest == null ? findEndDefect(disk, last, isCopy) : compareEnds(disk, manifest, end);
    if (defect == null && !inspection.defects().isEmpty()) {
      defect = inspection.defects().getFirst();
    }
    if (defect == null
        && inspection.snapshots().stream()
            .anyMatch(snapshot -> snapshot.blockIndex() > end.lastBlockIndex())) {
      defect = "its log ends at block " + end.lastBlockIndex() + ", before its newest snapshot";
    }
    if (defect != null) {
      throw new NovaraException(location + " is not intact: " + defect);
    }
    return end;
  }

  private static @Nullable String compareEnds(
      Disk disk, BackupManifest expected, BackupManifest actual) {
    String name = FileNames.formatSegmentName(expected.lastSequence());
    if (expected.lastSequence() > 0 && !disk.listFiles().contains(name)) {
      return "its last segment " + name + " is missing";
    }
    long sizeBytes = expected.lastSequence() > 0 ? getSize(disk, expected.lastSequence()) : 0;
    if (sizeBytes < expected.lastSegmentBytes()) {
      return "its last segment %s has %d bytes, expected %d"
          .formatted(name, sizeBytes, expected.lastSegmentBytes());
    }
    return actual.lastBlockIndex() < expected.lastBlockIndex()
        ? "its log ends at block %d, expected %d"
            .formatted(actual.lastBlockIndex(), expected.lastBlockIndex())
        : null;
  }

  /** Without a manifest, only the empty spare file after the last segment shows where that was. */
  private static @Nullable String findEndDefect(Disk disk, @Nullable Segment last, boolean isCopy) {
    if (last == null) {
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
    if (isCopy && laterSequences.size() > 1) {
      return "its last segment %s is too short"
          .formatted(FileNames.formatSegmentName(laterSequences.getFirst()));
    }
    try (var reader = new SegmentReader(disk, null)) {
      reader.openSegment(last);
      GroupHeader group = reader.seekGroup(_ -> true);
      long sizeBytes = getSize(disk, last.sequence());
      return sizeBytes % Disk.PAGE_BYTES != 0
              || (isCopy && group != null && group.getNextGroupPosition() > sizeBytes)
          ? "its last segment " + last.getFileName() + " is too short"
          : null;
    }
  }

  private static long getSize(Disk disk, long sequence) {
    try (Disk.File file = disk.open(FileNames.formatSegmentName(sequence), Disk.Mode.READ)) {
      return file.getSize();
    }
  }
}
