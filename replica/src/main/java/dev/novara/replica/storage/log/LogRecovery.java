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
 */
public record LogRecovery(
    SegmentChain chain,
    int intactCount,
    LogPrefix end,
    RecoveryReport report,
    LogView.@Nullable Damage skippedDamage) {
  public LogRecovery(SegmentChain chain, int intactCount, LogPrefix end, RecoveryReport report) {
    this(chain, intactCount, end, report, null);
  }

  /**
   * Returns the whole log if its damage is confined to final blocks, and otherwise null. Those were
   * on three replicas, so this one can keep voting until it is its turn to fetch them again.
   */
  public @Nullable LogRecovery skipFinalDamage(Disk disk, long snapshotBlockIndex) {
    if (chain.segments().isEmpty() || chain.hasDamagedEnd()) {
      return null;
    }
    SegmentChain unbroken = chain.dropBrokenPrefix();
    List<Segment> segments = unbroken.segments();
    if (segments.getFirst().base().blockIndex() > snapshotBlockIndex) {
      return null;
    }
    long finalBlockIndex =
        Math.max(snapshotBlockIndex, SegmentChain.findFinalBlockIndex(disk, segments));
    long firstScannedIndex =
        chain.unbrokenCount() == chain.segments().size()
            ? Math.min(end.position().blockIndex(), snapshotBlockIndex)
            : snapshotBlockIndex;
    var scan = new DamageScan();
    try (var reader = new SegmentReader(disk, null)) {
      for (int index = 0; index < segments.size(); index++) {
        boolean isLast = index == segments.size() - 1;
        long lastBlockIndex = isLast ? Long.MAX_VALUE : segments.get(index + 1).base().blockIndex();
        if (lastBlockIndex >= firstScannedIndex
            && !scan.scanSegment(reader, segments.get(index), lastBlockIndex)) {
          return null;
        }
      }
    }
    return scan.getLastDamagedIndex() > finalBlockIndex
        ? null
        : new LogRecovery(
            unbroken,
            segments.size(),
            scan.getEnd(),
            new RecoveryReport(Outcome.FINAL_BLOCKS_DAMAGED, report.description()),
            scan.getFirstDamage());
  }

  /** Returns where the log ends behind its defects. That is unknown if they include the end. */
  public static LogEnd findEndBehindDamage(Disk disk, SegmentChain chain, MetadataRecord metadata) {
    if (chain.segments().isEmpty() || chain.hasDamagedEnd()) {
      return LogEnd.UNKNOWN;
    }
    var scan = new DamageScan();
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
