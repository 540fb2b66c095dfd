package dev.novara.replica.storage;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A replica's directory for a reader of {@code segments}, which a prune may move meanwhile. */
final class ArchiveFallbackDisk extends ForwardingDisk {
  private final List<Segment> segments;

  ArchiveFallbackDisk(Disk directory, List<Segment> segments) {
    super(directory);
    this.segments = segments;
  }

  @Override
  public File open(String name, Mode mode) {
    try {
      return super.open(name, mode);
    } catch (DiskFailureException exception) {
      StoredFile copy = listFiles().contains(name) ? null : findArchivedCopy(name);
      if (copy == null) {
        throw exception;
      }
      return copy.disk().open(copy.name(), Mode.READ);
    }
  }

  private @Nullable StoredFile findArchivedCopy(String name) {
    return segments.stream()
        .filter(segment -> segment.getFileName().equals(name))
        .flatMap(
            segment ->
                StoredFile.listArchivedFiles(this).stream().filter(file -> isCopyOf(file, segment)))
        .findFirst()
        .orElse(null);
  }

  /** Other replicas' segments have the same sequence numbers, but other salts. */
  private static boolean isCopyOf(StoredFile file, Segment segment) {
    SegmentReader.Head head =
        file.isSegment() && file.number() == segment.sequence() ? file.readSegmentHead() : null;
    return head != null && head.segment().equals(segment);
  }
}
