package dev.novara.replica.storage.log;

import dev.novara.consensus.log.LogEnd;
import dev.novara.protocol.block.LogPosition;
import dev.novara.replica.storage.MetadataRecord;
import dev.novara.replica.storage.RecoveryReport;
import dev.novara.replica.storage.RecoveryReport.Outcome;
import dev.novara.replica.storage.disk.Disk;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The intact prefix of a stored log. Finding it writes nothing.
 *
 * @param intactCount how many of the chain's segments hold the prefix
 * @param skippedDamage the first of the final blocks before {@code end} that are unreadable
 * @param finalBlockIndex a block that the segments behind {@code end} may record as final, or 0
 */
public record LogRecovery(
    SegmentChain chain,
    int intactCount,
    LogPrefix end,
    RecoveryReport report,
    LogView.@Nullable Damage skippedDamage,
    long finalBlockIndex) {
  public LogRecovery(SegmentChain chain, int intactCount, LogPrefix end, RecoveryReport report) {
    this(chain, intactCount, end, report, null, 0);
  }

  /**
   * Extends this prefix past damage to final blocks. If there is no other damage, the result is the
   * whole log: those blocks were on three replicas, so this one can keep voting until it is its
   * turn to fetch them again. Otherwise it ends before the first other defect, because the final
   * blocks before that can be the last copies.
   */
  public LogRecovery skipFinalDamage(Disk disk, long snapshotBlockIndex) {
    if (chain.segments().isEmpty()) {
      return this;
    }
    SegmentChain suffix = chain.dropBrokenPrefix();
    boolean isSuffixCovered =
        suffix.segments().getFirst().base().blockIndex() <= snapshotBlockIndex;
    SegmentChain kept = isSuffixCovered ? suffix : chain;
    List<Segment> segments = kept.segments().subList(0, kept.unbrokenCount());
    if (segments.isEmpty() || segments.getFirst().base().blockIndex() > snapshotBlockIndex) {
      return this;
    }
    long recordedIndex = SegmentChain.findFinalBlockIndex(disk, segments);
    long finalIndex = Math.max(snapshotBlockIndex, recordedIndex);
    long firstScannedIndex =
        kept.segments().size() == chain.segments().size()
            ? Math.min(end.position().blockIndex(), snapshotBlockIndex)
            : snapshotBlockIndex;
    var scan = new DamageScan(finalIndex);
    boolean hasEnd = scanSegments(disk, scan, segments, firstScannedIndex);
    LogView.Damage damage = scan.getFirstDamage();
    if (hasEnd
        && isSuffixCovered
        && !chain.hasDamagedEnd()
        && scan.getLastDamagedIndex() <= finalIndex) {
      var finalReport = new RecoveryReport(Outcome.FINAL_BLOCKS_DAMAGED, report.description());
      return new LogRecovery(kept, segments.size(), scan.getEnd(), finalReport, damage, 0);
    }
    DamageScan.Cut cut = scan.getLastCut();
    if (cut == null || cut.end().position().blockIndex() <= end.position().blockIndex()) {
      return this;
    }
    boolean isSkipped = damage != null && damage.blockIndex() <= cut.end().position().blockIndex();
    return new LogRecovery(
        kept,
        segments.indexOf(cut.segment()) + 1,
        cut.end(),
        report,
        isSkipped ? damage : null,
        recordedIndex);
  }

  private static boolean scanSegments(
      Disk disk, DamageScan scan, List<Segment> segments, long firstBlockIndex) {
    try (var reader = new SegmentReader(disk, null)) {
      for (int index = 0; index < segments.size(); index++) {
        boolean isLast = index == segments.size() - 1;
        long lastBlockIndex = isLast ? Long.MAX_VALUE : segments.get(index + 1).base().blockIndex();
        if (lastBlockIndex >= firstBlockIndex
            && !scan.scanSegment(reader, segments.get(index), lastBlockIndex)) {
          return false;
        }
      }
    }
    return true;
  }

  /** Returns where the log ends behind its defects. That is unknown if they include the end. */
  public static LogEnd findEndBehindDamage(Disk disk, SegmentChain chain, MetadataRecord metadata) {
    if (chain.segments().isEmpty() || chain.hasDamagedEnd()) {
      return LogEnd.UNKNOWN;
    }
    var scan = new DamageScan(0);
    try (var reader = new SegmentReader(disk, null)) {
      if (!scan.scanSegment(reader, chain.segments().getLast(), Long.MAX_VALUE)) {
        return LogEnd.UNKNOWN;
      }
    }
    LogPosition end = scan.getEnd().position();
    return LogBounds.findEndDefect(disk, metadata, chain.segments(), end.blockIndex()) == null
        ? LogEnd.of(end)
        : LogEnd.UNKNOWN;
  }

  /**
   * Verifies the blocks after {@code snapshotBlockIndex}, and at least {@code minVerifiedBytes}.
   */
  public static LogRecovery findIntactPrefix(
      Disk disk, long snapshotBlockIndex, long minVerifiedBytes) {
    return findIntactPrefix(disk, SegmentChain.read(disk), snapshotBlockIndex, minVerifiedBytes);
  }

  /** As the method above, for the segments that a reader of a running replica has listed. */
  public static LogRecovery findIntactPrefix(
      Disk disk, SegmentChain chain, long snapshotBlockIndex, long minVerifiedBytes) {
    List<Segment> segments = chain.segments().subList(0, chain.unbrokenCount());
    if (segments.isEmpty()) {
      return new LogRecovery(chain, 0, LogPrefix.EMPTY, chain.report());
    }
    long baseBlockIndex = segments.getFirst().base().blockIndex();
    if (baseBlockIndex > snapshotBlockIndex) {
      return new LogRecovery(
          chain,
          0,
          LogPrefix.EMPTY,
          chain
              .report()
              .combine(
                  Outcome.DAMAGED,
                  "the log starts after block "
                      + baseBlockIndex
                      + ", and no intact snapshot covers that block"));
    }
    try (var reader = new SegmentReader(disk, null)) {
      for (int index = findFirstToVerify(disk, segments, snapshotBlockIndex, minVerifiedBytes);
          ;
          index++) {
        SegmentReader.Head head = reader.readHead(segments.get(index).sequence());
        if (head == null) {
          throw new LogDamageException(
              segments.get(index).getFileName() + " changed during recovery");
        }
        boolean isLast = index == segments.size() - 1;
        SegmentScan scan =
            isLast
                ? SegmentScan.scanLastSegment(reader, head)
                : SegmentScan.scanClosedSegment(reader, head, segments.get(index + 1).base());
        if (isLast || scan.report().outcome() == Outcome.DAMAGED) {
          return new LogRecovery(
              chain,
              index + 1,
              scan.end(),
              chain.report().combine(scan.report().outcome(), scan.report().description()));
        }
      }
    }
  }

  private static int findFirstToVerify(
      Disk disk, List<Segment> segments, long snapshotBlockIndex, long minVerifiedBytes) {
    long verifiedBytes = 0;
    for (int index = segments.size() - 1; index > 0; index--) {
      try (Disk.File file = disk.open(segments.get(index).getFileName(), Disk.Mode.READ)) {
        verifiedBytes += file.getSize();
      }
      if (verifiedBytes >= minVerifiedBytes
          && segments.get(index).base().blockIndex() <= snapshotBlockIndex) {
        return index;
      }
    }
    return 0;
  }
}
