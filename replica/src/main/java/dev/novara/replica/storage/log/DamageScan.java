package dev.novara.replica.storage.log;

import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.block.ChainCursor;
import org.jspecify.annotations.Nullable;

/** Reads consecutive segments past their defects, to find the log's end and the damaged range. */
final class DamageScan {
  /** A prefix that ends in {@code segment}, and whose damage is confined to final blocks. */
  record Cut(Segment segment, LogPrefix end) {}

  private final long finalBlockIndex;
  private final ChainCursor cursor = new ChainCursor();
  private EpochHistory history = EpochHistory.EMPTY;
  private LogView.@Nullable Damage firstDamage;
  private long lastDamagedIndex;
  private @Nullable Cut lastCut;

  DamageScan(long finalBlockIndex) {
    this.finalBlockIndex = finalBlockIndex;
  }

  /**
   * Reads {@code segment} up to {@code lastBlockIndex}, which is {@code Long.MAX_VALUE} for the
   * last one. Returns false if the log's last block or its epoch history is lost.
   */
  boolean scanSegment(SegmentReader reader, Segment segment, long lastBlockIndex) {
    SegmentReader.Head head = reader.readHead(segment.sequence());
    if (head == null) {
      return false;
    }
    reader.openSegment(segment);
    cursor.setPosition(head.prefix().position());
    history = head.prefix().history();
    // The next segment records the end and the history of a closed one.
    boolean isClosed = lastBlockIndex != Long.MAX_VALUE;
    boolean isAfterGap = false;
    boolean isHistoryLost = false;
    while (cursor.getBlockIndex() < lastBlockIndex) {
      LogPrefix checkpoint =
          isAfterGap || isHistoryLost ? reader.readCheckpoint(head.prefix().history()) : null;
      if (checkpoint != null) {
        cursor.setPosition(checkpoint.position());
        history = checkpoint.history();
        isAfterGap = false;
        isHistoryLost = false;
      }
      BlockHeader block = reader.readBlock();
      boolean isUnlinked = block != null && !isAfterGap && !cursor.isFollowedBy(block);
      if ((block == null || isUnlinked)
          && !isAfterGap
          && !isHistoryLost
          && lastDamagedIndex <= finalBlockIndex) {
        lastCut = new Cut(segment, getEnd());
      }
      if (block != null) {
        if (isUnlinked) {
          return false;
        }
        // Epochs ascend, so a gap between two blocks of one epoch hides no epoch start.
        isHistoryLost |=
            isAfterGap && (block.isEpochStart() || block.getEpoch() != history.getLastEpoch());
        isAfterGap = false;
        cursor.advanceTo(block);
        history = block.isEpochStart() ? history.withEntry(block.getEpochEntry()) : history;
      } else if (skipDefect(reader, lastBlockIndex)) {
        recordDamage(segment, reader.getNextBlockIndex() - 1);
        isAfterGap = reader.getNextBlockIndex() != cursor.getBlockIndex() + 1;
      } else if (isClosed) {
        recordDamage(segment, lastBlockIndex);
        return true;
      } else {
        return !isAfterGap && !isHistoryLost;
      }
    }
    return true;
  }

  /**
   * Moves to the next intact block of the same group, or else to the next group. The last group of
   * the log can be torn, so its blocks after a defect do not count.
   */
  private static boolean skipDefect(SegmentReader reader, long lastBlockIndex) {
    boolean isFlushed = lastBlockIndex != Long.MAX_VALUE || reader.findLaterGroup() != null;
    return isFlushed
        && (reader.skipToBlock(reader.getNextBlockIndex() + 1, lastBlockIndex)
            || (reader.skipToLaterGroup() && reader.getNextBlockIndex() <= lastBlockIndex));
  }

  LogPrefix getEnd() {
    return new LogPrefix(cursor.getPosition(), history);
  }

  LogView.@Nullable Damage getFirstDamage() {
    return firstDamage;
  }

  /** Returns the longest prefix before a defect or the log's end that the log may keep. */
  @Nullable Cut getLastCut() {
    return lastCut;
  }

  /** Returns the highest block that may be unreadable, or 0. */
  long getLastDamagedIndex() {
    return lastDamagedIndex;
  }

  private void recordDamage(Segment segment, long lastBlockIndex) {
    if (firstDamage == null) {
      firstDamage = new LogView.Damage(segment, cursor.getBlockIndex() + 1);
    }
    // A damaged group without blocks makes the next block unreadable.
    lastDamagedIndex = Math.max(lastBlockIndex, cursor.getBlockIndex() + 1);
  }
}
