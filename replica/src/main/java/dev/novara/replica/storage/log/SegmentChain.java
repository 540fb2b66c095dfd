package dev.novara.replica.storage.log;

import dev.novara.replica.storage.RecoveryReport;
import dev.novara.replica.storage.RecoveryReport.Outcome;
import dev.novara.replica.storage.disk.Disk;
import dev.novara.replica.storage.disk.FileNames;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The segment files of a directory, resolved by following each one's link to its predecessor. Only
 * the first group of each file is read.
 *
 * @param segments the log, oldest first, with a gap wherever a linked file is missing or invalid
 * @param unbrokenCount the count of segments before the first gap
 * @param supersededSequences files that hold groups but are not part of the log
 * @param unusedSequences files without a valid group
 */
public record SegmentChain(
    List<Segment> segments,
    int unbrokenCount,
    List<Long> supersededSequences,
    List<Long> unusedSequences,
    long lastSequence,
    RecoveryReport report) {

  public static SegmentChain read(Disk disk) {
    List<Long> sequences = FileNames.listNumbers(disk, FileNames.SEGMENT_SUFFIX);
    var validSegments = new TreeMap<Long, Segment>();
    var superseded = new TreeSet<Long>();
    var unused = new ArrayList<Long>();
    RecoveryReport report = RecoveryReport.INTACT;
    try (var reader = new SegmentReader(disk, null)) {
      for (long sequence : sequences.reversed()) {
        SegmentReader.Head head = reader.readHead(sequence);
        boolean hasLaterGroup = head == null && reader.findLaterGroup() != null;
        if (hasLaterGroup) {
          // A running replica may have written both groups since the first read.
          head = reader.readHead(sequence);
        }
        if (head != null) {
          validSegments.put(sequence, head.segment());
          superseded.add(sequence);
          continue;
        }
        (hasLaterGroup ? superseded : unused).add(sequence);
        // An invalid file before a valid one matters only if a link names it.
        if (validSegments.isEmpty() && (hasLaterGroup || !reader.isRemainderZero())) {
          report =
              report.combine(
                  hasLaterGroup ? Outcome.DAMAGED : Outcome.TORN_TAIL,
                  "the first group of " + FileNames.formatSegmentName(sequence) + " is invalid");
        }
      }
    }
    var segments = new ArrayList<Segment>();
    int brokenCount = 0;
    for (var entry = validSegments.lastEntry(); entry != null; ) {
      Segment segment = entry.getValue();
      segments.add(segment);
      superseded.remove(segment.sequence());
      long previousSequence = segment.getLinkedSequence();
      // Archival removes the oldest segments first, so none precedes an archived one.
      if (previousSequence == 0
          || ((segment.hasReservedPredecessor() || validSegments.floorKey(previousSequence) == null)
              && !sequences.contains(previousSequence))) {
        break;
      }
      entry = validSegments.floorEntry(previousSequence);
      while (entry != null && entry.getValue().base().blockIndex() > segment.base().blockIndex()) {
        entry = validSegments.lowerEntry(entry.getKey());
      }
      if (entry == null || entry.getKey() != previousSequence) {
        brokenCount = segments.size();
        report =
            report.combine(
                Outcome.DAMAGED,
                FileNames.formatSegmentName(previousSequence)
                    + " is missing or its first group is invalid");
      }
    }
    return new SegmentChain(
        List.copyOf(segments.reversed()),
        segments.size() - brokenCount,
        List.copyOf(superseded),
        unused,
        sequences.isEmpty() ? 0 : sequences.getLast(),
        report);
  }

  /** Returns the segments after the last gap. The earlier ones count as superseded. */
  SegmentChain dropBrokenPrefix() {
    int firstIndex = segments.size() - 1;
    while (firstIndex > 0
        && segments.get(firstIndex).getLinkedSequence()
            == segments.get(firstIndex - 1).sequence()) {
      firstIndex--;
    }
    var superseded = new TreeSet<>(supersededSequences);
    segments.subList(0, firstIndex).forEach(segment -> superseded.add(segment.sequence()));
    List<Segment> kept = segments.subList(firstIndex, segments.size());
    return new SegmentChain(
        kept, kept.size(), List.copyOf(superseded), unusedSequences, lastSequence, report);
  }

  /**
   * Returns the last block that {@code segments} record as final. A segment's record counts only up
   * to its successor's base: later blocks were truncated.
   */
  public static long findFinalBlockIndex(Disk disk, List<Segment> segments) {
    long blockIndex = 0;
    long limit = Long.MAX_VALUE;
    try (var reader = new SegmentReader(disk, null)) {
      for (Segment segment : segments.reversed()) {
        if (blockIndex >= limit) {
          break;
        }
        reader.openSegment(segment);
        GroupHeader group = reader.seekGroup(_ -> true);
        blockIndex =
            Math.max(blockIndex, group == null ? 0 : Math.min(limit, group.getFinalBlockIndex()));
        limit = segment.base().blockIndex();
      }
    }
    return blockIndex;
  }

  /** Returns whether a file after the last segment has groups, so that its first is damaged. */
  boolean hasDamagedEnd() {
    return !supersededSequences.isEmpty()
        && supersededSequences.getLast() > segments.getLast().sequence();
  }
}
