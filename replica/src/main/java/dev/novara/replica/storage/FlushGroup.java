package dev.novara.replica.storage;

import org.agrona.DirectBuffer;

/** The blocks of one flush, in the buffer that is written. */
final class FlushGroup {
  private final PageBuffer buffer;
  private final int maxBlockBytes;
  private int blockBytes;

  FlushGroup(Disk disk, int maxGroupBytes) {
    buffer = new PageBuffer(disk, maxGroupBytes);
    maxBlockBytes = maxGroupBytes - GroupHeader.BYTES;
  }

  DirectBuffer getBytes() {
    return buffer.getBytes();
  }

  boolean isEmpty() {
    return blockBytes == 0;
  }

  /** An empty group has room for any block. */
  boolean hasRoomFor(int length) {
    return isEmpty() || length <= maxBlockBytes - blockBytes;
  }

  void add(DirectBuffer source, int offset, int length) {
    buffer.ensureCapacity(GroupHeader.BYTES + blockBytes + length);
    buffer.getBytes().putBytes(GroupHeader.BYTES + blockBytes, source, offset, length);
    blockBytes += length;
  }

  void clear() {
    blockBytes = 0;
  }

  /** Writes the group, which follows {@code start}, and returns its padded size. */
  int write(Disk.File file, Segment segment, long position, LogPrefix start) {
    int prefixOffset = GroupHeader.BYTES + blockBytes;
    int prefixBytes = position == 0 ? start.getEncodedLength() : 0;
    int prefixChecksum = 0;
    if (position == 0) {
      buffer.ensureCapacity(prefixOffset + prefixBytes);
      start.encode(buffer.getBytes(), prefixOffset);
      prefixChecksum = RecordFrame.computeChecksum(buffer.getBytes(), prefixOffset, prefixBytes);
    }
    new GroupHeader(
            RecordFrame.VERSION,
            segment.sequence(),
            segment.previousSequence(),
            segment.salt(),
            position,
            start.position().blockIndex() + 1,
            start.position().lastStep() + 1,
            blockBytes,
            prefixBytes,
            prefixChecksum)
        .encode(buffer.getBytes());
    return buffer.write(file, position, prefixOffset + prefixBytes);
  }
}
