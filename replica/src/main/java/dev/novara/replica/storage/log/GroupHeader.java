package dev.novara.replica.storage.log;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.novara.replica.storage.disk.Disk;
import dev.novara.replica.storage.disk.PageBuffer;
import dev.novara.replica.storage.disk.RecordFrame;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The header of a flush group: the bytes of one write and one flush. A group starts on a page of
 * its own, so no write touches a page that an earlier flush made durable. Blocks follow the header.
 * The first group of a segment then has a {@link LogPrefix}, and a later one may have a {@link
 * GroupCheckpoint}. Zeros pad the last page.
 *
 * <pre>
 *  0       record frame
 *  8  i64  segment sequence
 * 16  i64  sequence of the previous segment; 0 if this one starts the log
 * 24  i64  salt, so that client-chosen bytes inside a block cannot imitate a header
 * 32  i64  position in the file
 * 40  i64  first block index
 * 48  i64  first step
 * 56  u32  block bytes. In version 4: u24 block bytes, then u8 pages of the gap after the group.
 * 60  u32  prefix bytes
 * 64  u32  in the first group: CRC32C of the prefix. In a later group of version 2: how many of the
 *          blocks before it were not known to be final.
 * </pre>
 */
public record GroupHeader(
    int version,
    long sequence,
    long previousSequence,
    long salt,
    long position,
    long firstBlockIndex,
    long firstStep,
    int blockBytes,
    int gapBytes,
    int prefixBytes,
    int prefixChecksumOrUnfinalizedCount) {
  public static final int BYTES = 68;

  /** Differs from version 2 only in the {@link Disk#WRITE_GAP_BYTES} that follow the last page. */
  private static final int FIXED_GAP_VERSION = 3;

  /** Stores the size of its gap. */
  public static final int STORED_GAP_VERSION = 4;

  private static final int GAP_PAGES_SHIFT = 24;

  /** Bounds the blocks of a group. The prefix grows with the count of epochs. */
  public static final int MAX_PART_BYTES = 16 << 20;

  /** Returns null unless the page at {@code offset} starts the group at {@code position}. */
  static @Nullable GroupHeader decode(
      DirectBuffer buffer, int offset, long sequence, long position) {
    if (buffer.getLong(offset + 8, LITTLE_ENDIAN) != sequence && position != 0) {
      return null;
    }
    if (!RecordFrame.isIntact(buffer, offset, RecordFrame.Type.GROUP, BYTES)) {
      return null;
    }
    int version = RecordFrame.getVersion(buffer, offset);
    int blockBytes = buffer.getInt(offset + 56, LITTLE_ENDIAN);
    int gapBytes = version == FIXED_GAP_VERSION ? Disk.WRITE_GAP_BYTES : 0;
    if (version == STORED_GAP_VERSION) {
      gapBytes = (blockBytes >>> GAP_PAGES_SHIFT) * Disk.PAGE_BYTES;
      blockBytes &= (1 << GAP_PAGES_SHIFT) - 1;
    }
    var header =
        new GroupHeader(
            version,
            buffer.getLong(offset + 8, LITTLE_ENDIAN),
            buffer.getLong(offset + 16, LITTLE_ENDIAN),
            buffer.getLong(offset + 24, LITTLE_ENDIAN),
            buffer.getLong(offset + 32, LITTLE_ENDIAN),
            buffer.getLong(offset + 40, LITTLE_ENDIAN),
            buffer.getLong(offset + 48, LITTLE_ENDIAN),
            blockBytes,
            gapBytes,
            buffer.getInt(offset + 60, LITTLE_ENDIAN),
            buffer.getInt(offset + 64, LITTLE_ENDIAN));
    boolean isValid =
        header.sequence == sequence
            && header.position == position
            && header.previousSequence >= 0
            && header.previousSequence < sequence
            && Integer.compareUnsigned(header.blockBytes, MAX_PART_BYTES) <= 0
            && header.prefixBytes >= 0;
    return isValid ? header : null;
  }

  /** Returns the oldest version that can describe a gap of {@code gapBytes}. */
  static int selectVersion(int gapBytes) {
    return switch (gapBytes) {
      case 0 -> RecordFrame.VERSION;
      case Disk.WRITE_GAP_BYTES -> FIXED_GAP_VERSION;
      default -> STORED_GAP_VERSION;
    };
  }

  void encode(MutableDirectBuffer buffer) {
    int gapPages = version == STORED_GAP_VERSION ? gapBytes / Disk.PAGE_BYTES : 0;
    buffer.putLong(8, sequence, LITTLE_ENDIAN);
    buffer.putLong(16, previousSequence, LITTLE_ENDIAN);
    buffer.putLong(24, salt, LITTLE_ENDIAN);
    buffer.putLong(32, position, LITTLE_ENDIAN);
    buffer.putLong(40, firstBlockIndex, LITTLE_ENDIAN);
    buffer.putLong(48, firstStep, LITTLE_ENDIAN);
    buffer.putInt(56, blockBytes | (gapPages << GAP_PAGES_SHIFT), LITTLE_ENDIAN);
    buffer.putInt(60, prefixBytes, LITTLE_ENDIAN);
    buffer.putInt(64, prefixChecksumOrUnfinalizedCount, LITTLE_ENDIAN);
    RecordFrame.seal(buffer, RecordFrame.Type.GROUP, version, BYTES);
  }

  /** Returns the last block that the writer knew to be final, or 0 if the group does not say. */
  long getFinalBlockIndex() {
    int count = prefixChecksumOrUnfinalizedCount;
    boolean isRecorded = version > RecordFrame.OLDEST_VERSION && position > 0 && count >= 0;
    return isRecorded ? firstBlockIndex - 1 - count : 0;
  }

  long getBlocksEndPosition() {
    return position + BYTES + blockBytes;
  }

  public long getNextGroupPosition() {
    return position + PageBuffer.alignToPage(BYTES + blockBytes + prefixBytes) + gapBytes;
  }
}
