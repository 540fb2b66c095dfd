package dev.novara.replica.storage.log;

import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.block.LogPosition;
import dev.novara.replica.storage.disk.Disk;
import dev.novara.replica.storage.disk.PageBuffer;
import dev.novara.replica.storage.disk.RecordFrame;
import org.agrona.DirectBuffer;

/** The blocks of one flush, in the buffer that is written. */
final class FlushGroup {
  private final PageBuffer buffer;
  private final int maxBlockBytes;
  private final int gapBytes;
  private int blockBytes;

  FlushGroup(Disk disk, int maxGroupBytes, int gapBytes) {
    this.gapBytes = gapBytes;
    buffer = new PageBuffer(disk, maxGroupBytes);
    maxBlockBytes = maxGroupBytes - GroupHeader.BYTES;
  }

  DirectBuffer getBytes() {
    return buffer.getBytes();
  }

  boolean isEmpty() {
    return blockBytes == 0;
  }

  /** Returns whether another small block might not fit. */
  boolean isFull() {
    return !hasCapacityFor(Disk.PAGE_BYTES / 8);
  }

  /** An empty group has capacity for any block. */
  boolean hasCapacityFor(int length) {
    return isEmpty() || length <= maxBlockBytes - blockBytes;
  }

  void add(DirectBuffer source, int offset, int length) {
    buffer.ensureCapacity(GroupHeader.BYTES + blockBytes + length);
    buffer.getBytes().putBytes(GroupHeader.BYTES + blockBytes, source, offset, length);
    blockBytes += length;
  }

  /** Returns the buffer to the disk. */
  void releaseBuffer() {
    buffer.close();
  }

  void clear() {
    blockBytes = 0;
  }

  /** Returns the padded size. A checkpoint adds no page. */
  int computeLength(int prefixBytes) {
    return PageBuffer.alignToPage(GroupHeader.BYTES + blockBytes + prefixBytes) + gapBytes;
  }

  /** Writes the group, which follows {@code start}, and returns its padded size. */
  int write(
      Disk.File file,
      Segment segment,
      long position,
      LogPosition start,
      EpochHistory history,
      long finalBlockIndex) {
    int prefixOffset = GroupHeader.BYTES + blockBytes;
    int prefixBytes = 0;
    long unfinalizedCount = Math.max(0, start.blockIndex() - finalBlockIndex);
    int lastField = unfinalizedCount > Integer.MAX_VALUE ? -1 : (int) unfinalizedCount;
    if (position == 0) {
      var prefix = new LogPrefix(start, history);
      prefixBytes = prefix.getEncodedLength();
      buffer.ensureCapacity(prefixOffset + prefixBytes);
      prefix.encode(buffer.getBytes(), prefixOffset);
      lastField = RecordFrame.computeChecksum(buffer.getBytes(), prefixOffset, prefixBytes);
    }
    new GroupHeader(
            GroupHeader.selectVersion(gapBytes),
            segment.sequence(),
            segment.previousSequence(),
            segment.salt(),
            position,
            start.blockIndex() + 1,
            start.lastStep() + 1,
            blockBytes,
            gapBytes,
            prefixBytes,
            lastField)
        .encode(buffer.getBytes());
    int length = prefixOffset + prefixBytes;
    if (position > 0) {
      int paddingBytes = PageBuffer.alignToPage(length) - length;
      length +=
          GroupCheckpoint.encode(
              start, history, segment.base(), buffer.getBytes(), length, paddingBytes);
    }
    buffer.ensureCapacity(length + gapBytes);
    buffer.getBytes().setMemory(length, gapBytes, (byte) 0);
    return buffer.write(file, position, length + gapBytes);
  }
}
