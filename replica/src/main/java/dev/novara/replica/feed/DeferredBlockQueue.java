package dev.novara.replica.feed;

import dev.novara.protocol.block.BlockDecoder;
import dev.novara.protocol.block.BlockHeader;
import java.util.ArrayDeque;
import org.agrona.UnsafeApi;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Applied blocks whose records are not in the ring yet. They follow the ring's last step, and take
 * about a fifth of the memory traffic of their records (journal/feed.md). The oldest are dropped
 * when the ring could not retain them either. One thread uses an instance.
 *
 * <pre>
 * block  the block as it is stored, then one entry for each record
 * step   u16 result code and flags; with HAS_LOW, the low half of the detail; with HAS_HIGH, its
 *        high half and the removed level
 * event  u16 IS_EVENT, then four words
 * </pre>
 *
 * <p>No block or entry wraps: one that starts before the capacity continues in a spare region.
 */
final class DeferredBlockQueue implements ResultSink, AutoCloseable {
  private static final int CODE_MASK = 0xFF;
  private static final int HAS_LOW = 1 << 8;
  private static final int HAS_HIGH = 1 << 9;
  private static final int IS_EVENT = 1 << 10;
  private static final int TAG_BYTES = Short.BYTES;
  private static final int EVENT_BYTES = TAG_BYTES + 4 * Long.BYTES;

  /** Enough for a ring's retained records if all of them are events. */
  private static final int BYTES_PER_RING_RECORD = 32;

  /** The memory for this many events holds about three times as many usual records. */
  private static final int MAX_RING_RECORDS = 1 << 20;

  /** {@code startPosition} counts bytes, and {@code firstRecord} records, of all earlier blocks. */
  private record Block(long startPosition, long endPosition, long firstRecord, long lastStep) {}

  private final FeedRecordRing ring;
  private final RecordWriter writer;
  private final int capacityBytes;
  private final UnsafeBuffer buffer;
  private final ArrayDeque<Block> blocks = new ArrayDeque<>();
  private final BlockDecoder decoder = new BlockDecoder();
  private final BlockHeader header = new BlockHeader();

  private long writePosition;
  private long recordCount;

  DeferredBlockQueue(FeedRecordRing ring) {
    this.ring = ring;
    writer = new RecordWriter(ring);
    capacityBytes = Math.min(ring.getCapacity(), MAX_RING_RECORDS) * BYTES_PER_RING_RECORD;
    int sizeBytes = capacityBytes + Math.min(capacityBytes, BlockHeader.MAX_BLOCK_BYTES);
    buffer = new UnsafeBuffer(UnsafeApi.allocateMemory(sizeBytes), sizeBytes);
    // Touches every page now, so that the process does not grow under load.
    buffer.setMemory(0, sizeBytes, (byte) 0);
  }

  boolean isEmpty() {
    return blocks.isEmpty();
  }

  void clear() {
    blocks.clear();
  }

  /** Applies the block that {@code follower} has read, and keeps it with its results. */
  void applyBlock(BookFollower follower) {
    BlockHeader block = follower.getBlock();
    long startPosition = writePosition;
    long firstRecord = recordCount;
    // A block above the capacity is dropped below.
    int copiedBytes = Math.min(block.getLength(), capacityBytes);
    buffer.putBytes(getOffset(startPosition), block.getBuffer(), block.getOffset(), copiedBytes);
    writePosition += block.getLength();
    recordCount += block.getStepCount();
    follower.applyBlock(this);
    blocks.add(new Block(startPosition, writePosition, firstRecord, block.getLastStep()));

    while (!blocks.isEmpty() && !isRetained(blocks.getFirst())) {
      ring.restart(blocks.removeFirst().lastStep + 1);
    }
  }

  /** Moves the oldest block, if there is one, to the ring. */
  void recordOldestBlock() {
    Block block = blocks.poll();
    if (block == null) {
      return;
    }
    header.wrap(buffer, getOffset(block.startPosition));
    writer.beginBlock(header, decoder.decodeTimedSteps(header));
    int stepIndex = 0;
    for (long position = block.startPosition + header.getLength(); position < block.endPosition; ) {
      int offset = getOffset(position);
      position +=
          buffer.getShort(offset) == IS_EVENT ? copyEvent(offset) : copyStep(offset, stepIndex++);
    }
    ring.publish(block.lastStep);
  }

  /** Stores every field, and advances past those that are not 0, so that it needs no branch. */
  @Override
  public void addStep(int index, int resultCode, long resultDetail, int removedLevel) {
    int low = (int) resultDetail;
    int high = (int) (resultDetail >>> 32);
    int lowMask = (low | -low) >> 31;
    int highMask = (high | -high) >> 31;
    int tag = (resultCode & CODE_MASK) | (HAS_LOW & lowMask) | (HAS_HIGH & highMask);
    int highOffset = TAG_BYTES + (Integer.BYTES & lowMask);
    // The spare region keeps these unchecked stores in range.
    long address = buffer.addressOffset() + getOffset(writePosition);
    UnsafeApi.putShort(address, (short) tag);
    UnsafeApi.putInt(address + TAG_BYTES, low);
    UnsafeApi.putLong(address + highOffset, (long) removedLevel << 32 | resultDetail >>> 32);
    writePosition += highOffset + (Long.BYTES & highMask);
  }

  @Override
  public void addEvent(long eventHeader, long takerOrderId, long makerOrderId, long priceQuantity) {
    int offset = getOffset(writePosition);
    buffer.putShort(offset, (short) IS_EVENT);
    buffer.putLong(offset + TAG_BYTES, eventHeader);
    buffer.putLong(offset + TAG_BYTES + 8, takerOrderId);
    buffer.putLong(offset + TAG_BYTES + 16, makerOrderId);
    buffer.putLong(offset + TAG_BYTES + 24, priceQuantity);
    writePosition += EVENT_BYTES;
    recordCount++;
  }

  @Override
  public void close() {
    UnsafeApi.freeMemory(buffer.addressOffset());
    buffer.wrap(0, 0);
  }

  /** The margin covers the unused fields that {@link #addStep} stores after the write position. */
  private boolean isRetained(Block block) {
    return writePosition + EVENT_BYTES - block.startPosition <= capacityBytes
        && recordCount - block.firstRecord <= ring.getRetainedCount();
  }

  /** Returns the size of the entry. */
  private int copyStep(int offset, int stepIndex) {
    int tag = buffer.getShort(offset);
    long lowMask = (tag & HAS_LOW) == 0 ? 0 : 0xFFFF_FFFFL;
    long highMask = (tag & HAS_HIGH) == 0 ? 0 : -1;
    int highOffset = TAG_BYTES + (Integer.BYTES & (int) lowMask);
    long removal = buffer.getLong(offset + highOffset) & highMask;
    long detail = removal << 32 | (buffer.getInt(offset + TAG_BYTES) & lowMask);
    writer.addStep(stepIndex, tag & CODE_MASK, detail, (int) (removal >>> 32));
    return highOffset + (Long.BYTES & (int) highMask);
  }

  /** Returns the size of the entry. */
  private int copyEvent(int offset) {
    writer.addEvent(
        buffer.getLong(offset + TAG_BYTES),
        buffer.getLong(offset + TAG_BYTES + 8),
        buffer.getLong(offset + TAG_BYTES + 16),
        buffer.getLong(offset + TAG_BYTES + 24));
    return EVENT_BYTES;
  }

  private int getOffset(long position) {
    return (int) position & (capacityBytes - 1);
  }
}
