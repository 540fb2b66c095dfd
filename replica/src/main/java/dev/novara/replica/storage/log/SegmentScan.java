package dev.novara.replica.storage.log;

import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.block.ChainCursor;
import dev.novara.protocol.block.LogPosition;
import dev.novara.replica.storage.RecoveryReport;
import dev.novara.replica.storage.RecoveryReport.Outcome;

/**
 * The result of verifying one segment's checksums and hash links.
 *
 * @param end the log prefix that ends with the segment's last intact block
 */
public record SegmentScan(LogPrefix end, RecoveryReport report) {

  /** Scans a segment that a later one follows from {@code expectedEnd}. */
  public static SegmentScan scanClosedSegment(
      SegmentReader reader, SegmentReader.Head head, LogPosition expectedEnd) {
    LogPrefix end = readIntactBlocks(reader, head, expectedEnd.blockIndex());
    return new SegmentScan(
        end,
        end.position().equals(expectedEnd)
            ? RecoveryReport.INTACT
            : describeDefect(Outcome.DAMAGED, head, end));
  }

  /** Scans the last segment. A group is written only after its predecessor's flush returned. */
  public static SegmentScan scanLastSegment(SegmentReader reader, SegmentReader.Head head) {
    LogPrefix end = readIntactBlocks(reader, head, Long.MAX_VALUE);
    RecoveryReport report = RecoveryReport.INTACT;
    if (!reader.isRemainderZero()) {
      report =
          describeDefect(
              reader.findLaterGroup() == null ? Outcome.TORN_TAIL : Outcome.DAMAGED, head, end);
    }
    return new SegmentScan(end, report);
  }

  /** Returns the prefix that ends at {@code lastBlockIndex} or before the first defect. */
  static LogPrefix readIntactBlocks(
      SegmentReader reader, SegmentReader.Head head, long lastBlockIndex) {
    reader.openSegment(head.segment());
    // As a LogReader does, it skips the groups without blocks that precede the first block.
    long firstBlockIndex = head.segment().base().blockIndex() + 1;
    reader.seekGroup(group -> group.firstBlockIndex() <= firstBlockIndex);
    var cursor = new ChainCursor();
    cursor.setPosition(head.prefix().position());
    EpochHistory history = head.prefix().history();
    while (cursor.getBlockIndex() < lastBlockIndex) {
      BlockHeader block = reader.readBlock();
      if (block == null || !cursor.isFollowedBy(block)) {
        break;
      }
      cursor.advanceTo(block);
      if (block.isEpochStart()) {
        history = history.withEntry(block.getEpochEntry());
      }
    }
    return new LogPrefix(cursor.getPosition(), history);
  }

  private static RecoveryReport describeDefect(
      Outcome outcome, SegmentReader.Head head, LogPrefix end) {
    return new RecoveryReport(
        outcome,
        head.segment().getFileName()
            + (outcome == Outcome.DAMAGED ? " is damaged" : " has a torn flush group")
            + " after block "
            + end.position().blockIndex());
  }
}
