package dev.novara.consensus.log;

import dev.novara.protocol.block.BlockHeader;
import java.nio.ByteBuffer;
import org.agrona.BitUtil;
import org.agrona.concurrent.UnsafeBuffer;

/** A ring of consecutive blocks in fixed memory. No block wraps. One thread uses an instance. */
public final class BlockBuffer {
  private static final int MIN_DIRECT_BYTES = 1 << 20;

  private final UnsafeBuffer buffer;
  private final BlockHeader header = new BlockHeader();

  /** The byte position of each block. Positions only grow, and include the padding at a wrap. */
  private final long[] positions;

  private final long[] appendNanos;
  private final int slotMask;
  private long firstIndex = 1;
  private long lastIndex;
  private long endPosition;

  BlockBuffer(int capacityBytes) {
    buffer = allocateBuffer(capacityBytes);
    int slotCount = BitUtil.findNextPositivePowerOfTwo(capacityBytes / BlockHeader.BYTES);
    positions = new long[slotCount];
    appendNanos = new long[slotCount];
    slotMask = slotCount - 1;
  }

  /** Allocates large buffers outside the heap, and small ones, which are cheaper, inside it. */
  private static UnsafeBuffer allocateBuffer(int capacityBytes) {
    return capacityBytes < MIN_DIRECT_BYTES
        ? new UnsafeBuffer(new byte[capacityBytes])
        : new UnsafeBuffer(ByteBuffer.allocateDirect(capacityBytes));
  }

  /** Discards all blocks. The next block has index {@code lastBlockIndex + 1}. */
  void clear(long lastBlockIndex) {
    lastIndex = lastBlockIndex;
    firstIndex = lastBlockIndex + 1;
  }

  /** Returns false if the block fits only by evicting one after {@code lastEvictableIndex}. */
  boolean append(BlockHeader block, long lastEvictableIndex, long nowNanos) {
    int length = block.getLength();
    int capacity = buffer.capacity();
    int bytesToEnd = capacity - getOffset(endPosition);
    long position = length <= bytesToEnd ? endPosition : endPosition + bytesToEnd;
    while (firstIndex <= lastIndex && position + length - getPosition(firstIndex) > capacity) {
      if (firstIndex > lastEvictableIndex) {
        return false;
      }
      firstIndex++;
    }
    buffer.putBytes(getOffset(position), block.getBuffer(), block.getOffset(), length);
    lastIndex++;
    positions[getSlot(lastIndex)] = position;
    appendNanos[getSlot(lastIndex)] = nowNanos;
    endPosition = position + length;
    return true;
  }

  public long getFirstIndex() {
    return firstIndex;
  }

  public boolean contains(long blockIndex) {
    return blockIndex >= firstIndex && blockIndex <= lastIndex;
  }

  /** Returns a flyweight that is valid until the next call on this buffer. */
  public BlockHeader getBlock(long blockIndex) {
    if (!contains(blockIndex)) {
      throw new IllegalStateException(
          "block " + blockIndex + " is outside the buffered " + firstIndex + " to " + lastIndex);
    }
    return header.wrap(buffer, getOffset(getPosition(blockIndex)));
  }

  public long getAppendNanos(long blockIndex) {
    return appendNanos[getSlot(blockIndex)];
  }

  /** Returns the buffered bytes after {@code blockIndex}. */
  public long getBytesAfter(long blockIndex) {
    long nextIndex = Math.max(blockIndex + 1, firstIndex);
    return nextIndex > lastIndex ? 0 : endPosition - getPosition(nextIndex);
  }

  /** Returns about the total of all bytes ever appended. */
  public long getEndPosition() {
    return endPosition;
  }

  private long getPosition(long blockIndex) {
    return positions[getSlot(blockIndex)];
  }

  private int getSlot(long blockIndex) {
    return (int) blockIndex & slotMask;
  }

  private int getOffset(long position) {
    return (int) (position % buffer.capacity());
  }
}
