package dev.novara.replica.storage.log;

import dev.novara.replica.storage.MetadataRecord;
import dev.novara.replica.storage.ReplicaMetadata;
import dev.novara.replica.storage.disk.Disk;
import dev.novara.replica.storage.disk.FileNames;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a directory's log must hold. Each segment names its predecessor, but only these bounds in
 * the metadata show that the start or the end of the chain is lost.
 *
 * @param firstBlockIndex the log starts at or before this block
 * @param lastSequence this segment or a later one is the last
 * @param lastBlockIndex the log reaches this block, if {@code lastSequence} is its last segment
 * @param hasReserve whether the last segment was written with a {@link SegmentReserve}
 */
public record LogBounds(
    long firstBlockIndex, long lastSequence, long lastBlockIndex, boolean hasReserve) {
  /** Every log satisfies these. Metadata before version 3 has no others. */
  public static final LogBounds UNKNOWN = new LogBounds(Long.MAX_VALUE, 0, 0, false);

  /** Returns the bounds of a directory that no process writes. */
  public static LogBounds measure(Disk disk) {
    List<Segment> segments = SegmentChain.read(disk).segments();
    return segments.isEmpty()
        ? UNKNOWN
        : new LogBounds(
            segments.getFirst().base().blockIndex() + 1,
            segments.getLast().sequence(),
            findLastBlockIndex(disk, segments.getLast()),
            false);
  }

  /** Returns the block before {@code segments} if these bounds record it as pruned, or 0. */
  public long findPrunedBlockIndex(List<Segment> segments) {
    long baseIndex = segments.isEmpty() ? 0 : segments.getFirst().base().blockIndex();
    return baseIndex < firstBlockIndex && !equals(UNKNOWN) ? baseIndex : 0;
  }

  /**
   * Describes a lost start or end of the log, or returns null. It takes no lock and writes nothing,
   * and the replica may be running.
   */
  public static @Nullable String findDefect(Disk disk) {
    // The end is stored after the blocks that it names, and the start before a segment is moved.
    ReplicaMetadata.StoredCopies before = ReplicaMetadata.readCopies(disk);
    List<Segment> segments = SegmentChain.read(disk).segments();
    ReplicaMetadata.StoredCopies after = ReplicaMetadata.readCopies(disk);
    if (before == null || after == null) {
      return null;
    }
    long lastBlockIndex = segments.isEmpty() ? 0 : findLastBlockIndex(disk, segments.getLast());
    String defect = findEndDefect(disk, before.newest(), segments, lastBlockIndex);
    return defect == null ? after.newest().bounds().findStartDefect(segments) : defect;
  }

  /** {@code actualBlockIndex} is the last intact block of the last of {@code segments}. */
  public static @Nullable String findEndDefect(
      Disk disk, MetadataRecord metadata, List<Segment> segments, long actualBlockIndex) {
    if (segments.isEmpty()) {
      return metadata.hasLog() ? "there is no valid log segment" : null;
    }
    LogBounds bounds = metadata.bounds();
    long actualSequence = segments.getLast().sequence();
    String name = FileNames.formatSegmentName(bounds.lastSequence);
    if (actualSequence < bounds.lastSequence) {
      return "the last segment " + name + " is missing or its first group is invalid";
    }
    if (actualSequence == bounds.lastSequence && actualBlockIndex < bounds.lastBlockIndex) {
      return "the last segment %s ends at block %d, expected %d"
          .formatted(name, actualBlockIndex, bounds.lastBlockIndex);
    }
    return bounds.hasReserve ? findReserveDefect(disk, segments.getLast()) : null;
  }

  private static @Nullable String findReserveDefect(Disk disk, Segment segment) {
    try (var reader = new SegmentReader(disk, null)) {
      GroupHeader group = reader.findLastGroup(segment.sequence());
      // A running replica extends the file before it writes a group, and can close and compact it.
      long sizeBytes = reader.getFileSize();
      return group != null
              && group.gapBytes() > 0
              && sizeBytes < group.getNextGroupPosition() + Disk.PAGE_BYTES
          ? "the last segment %s was cut to %d bytes".formatted(segment.getFileName(), sizeBytes)
          : null;
    }
  }

  public @Nullable String findStartDefect(List<Segment> segments) {
    long actualIndex = segments.isEmpty() ? 1 : segments.getFirst().base().blockIndex() + 1;
    return actualIndex > firstBlockIndex
        ? "blocks %d to %d are missing, and were not pruned"
            .formatted(firstBlockIndex, actualIndex - 1)
        : null;
  }

  public LogBounds withFirstBlockIndex(long blockIndex) {
    return new LogBounds(blockIndex, lastSequence, lastBlockIndex, hasReserve);
  }

  /** A truncation may have preceded a new segment, so the last block is unknown for it. */
  public LogBounds withLastSequence(long sequence) {
    return sequence == lastSequence
        ? this
        : new LogBounds(firstBlockIndex, sequence, 0, hasReserve);
  }

  /** Reads only the last group. Damage before it is a defect of a block, and not of the end. */
  private static long findLastBlockIndex(Disk disk, Segment segment) {
    try (var reader = new SegmentReader(disk, null)) {
      reader.openSegment(segment);
      reader.seekGroup(_ -> true);
      do {
        while (reader.readBlock() != null) {
          // The reader counts the blocks.
        }
      } while (reader.skipToLaterGroup());
      return reader.getNextBlockIndex() - 1;
    }
  }
}
