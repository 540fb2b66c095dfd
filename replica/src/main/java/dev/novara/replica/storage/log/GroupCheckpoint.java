package dev.novara.replica.storage.log;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.block.LogPosition;
import dev.novara.replica.storage.disk.RecordFrame;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A copy of the log's state before a flush group, in the padding after its blocks. With it,
 * recovery continues after damage to an epoch start or to the last block. A group has none if it is
 * the first of its segment, or if the padding is too short.
 *
 * <pre>
 *  0  u32  CRC32C of the content
 *  4  u32  length of the content
 *  8       the log position, then the entries of the epochs that start in this segment before it
 * </pre>
 */
final class GroupCheckpoint {
  private static final int LENGTH_OFFSET = 4;
  private static final int CONTENT_OFFSET = 8;
  private static final int FIXED_BYTES = CONTENT_OFFSET + LogPosition.BYTES + Integer.BYTES;
  private static final int MAX_ENTRY_BYTES = 24;

  private GroupCheckpoint() {}

  /** Returns the count of written bytes, which is 0 if they would exceed {@code maxBytes}. */
  static int encode(
      LogPosition start,
      EpochHistory history,
      LogPosition segmentBase,
      MutableDirectBuffer buffer,
      int offset,
      int maxBytes) {
    List<EpochHistory.Entry> entries = history.entries();
    int firstIndex = entries.size();
    while (firstIndex > 0 && entries.get(firstIndex - 1).epoch() > segmentBase.epoch()) {
      firstIndex--;
    }
    if (FIXED_BYTES + (long) MAX_ENTRY_BYTES * (entries.size() - firstIndex) > maxBytes
        || history.getLastEpoch() != start.epoch()) {
      return 0;
    }
    int contentOffset = offset + CONTENT_OFFSET;
    start.encode(buffer, contentOffset);
    int length =
        LogPosition.BYTES
            + EpochHistory.encodeEntries(
                entries.subList(firstIndex, entries.size()),
                buffer,
                contentOffset + LogPosition.BYTES);
    buffer.putInt(
        offset, RecordFrame.computeChecksum(buffer, contentOffset, length), LITTLE_ENDIAN);
    buffer.putInt(offset + LENGTH_OFFSET, length, LITTLE_ENDIAN);
    return CONTENT_OFFSET + length;
  }

  /** Returns null unless the {@code paddingBytes} at {@code offset} hold an intact checkpoint. */
  static @Nullable LogPrefix decode(
      DirectBuffer buffer, int offset, int paddingBytes, EpochHistory baseHistory) {
    int length =
        paddingBytes < CONTENT_OFFSET ? 0 : buffer.getInt(offset + LENGTH_OFFSET, LITTLE_ENDIAN);
    int contentOffset = offset + CONTENT_OFFSET;
    if (length < LogPosition.BYTES
        || length > paddingBytes - CONTENT_OFFSET
        || RecordFrame.computeChecksum(buffer, contentOffset, length)
            != buffer.getInt(offset, LITTLE_ENDIAN)) {
      return null;
    }
    try {
      EpochHistory history = baseHistory;
      for (EpochHistory.Entry entry :
          EpochHistory.decodeEntries(
              buffer, contentOffset + LogPosition.BYTES, length - LogPosition.BYTES)) {
        history = history.withEntry(entry);
      }
      return new LogPrefix(LogPosition.decode(buffer, contentOffset), history);
    } catch (MalformedDataException _) {
      return null;
    }
  }
}
