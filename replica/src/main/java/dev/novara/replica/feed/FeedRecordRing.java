package dev.novara.replica.feed;

import static dev.novara.protocol.feed.FeedRecord.DETAIL_WORD;
import static dev.novara.protocol.feed.FeedRecord.HEADER_WORD;
import static dev.novara.protocol.feed.FeedRecord.STEP_WORD;

import dev.novara.protocol.feed.FeedRecord;
import dev.novara.protocol.feed.RecordChunks;
import dev.novara.protocol.runtime.HugePages;
import java.lang.invoke.VarHandle;
import java.util.Objects;
import org.agrona.BitUtil;
import org.agrona.MutableDirectBuffer;
import org.agrona.UnsafeApi;

/**
 * The latest records of a run of consecutive steps. One thread writes and never waits. A reader
 * copies records, then asks {@link #isIntact} whether they were overwritten meanwhile. A position
 * counts records and never repeats. The memory is off the heap, so that no collection copies it.
 */
class FeedRecordRing implements AutoCloseable {
  static final long NOT_FOUND = -1;

  /** A record, and a copy of its header word in a dense array. */
  private static final int SLOT_BYTES = FeedRecord.BYTES + Long.BYTES;

  /** It follows each record index of the marker's step, none of whose records the run has. */
  private static final long MARKER_RECORD_INDEX = 1L << 62;

  private final int capacity;
  private final long allocationAddress;
  private final long address;
  private final long headersAddress;
  private long writePosition;
  private long writeLimit;
  private boolean isClosed;

  /** Records before this position may be overwritten, or belong to an earlier run. */
  private volatile long oldestPosition;

  private volatile long endPosition;
  private volatile long completeStep;

  FeedRecordRing(int capacity) {
    if (capacity < 64 || !BitUtil.isPowerOfTwo(capacity)) {
      throw new IllegalArgumentException("capacity must be a power of two from 64: " + capacity);
    }
    this.capacity = capacity;
    long sizeBytes = (long) capacity * SLOT_BYTES;
    boolean usesHugePages = sizeBytes >= HugePages.PAGE_BYTES;
    // Each record is one cache line.
    long alignment = usesHugePages ? HugePages.PAGE_BYTES : FeedRecord.BYTES;
    allocationAddress = UnsafeApi.allocateMemory(sizeBytes + alignment);
    address = BitUtil.align(allocationAddress, alignment);
    headersAddress = address + (long) capacity * FeedRecord.BYTES;
    if (usesHugePages) {
      HugePages.requestForRange(address, sizeBytes);
    }
  }

  int getCapacity() {
    return capacity;
  }

  /** Returns the count of newest records that the writer cannot be overwriting. */
  int getRetainedCount() {
    return capacity - capacity / 8;
  }

  /**
   * Starts a run at {@code firstStep} and invalidates every earlier position. The run begins with a
   * marker record of the step before it, which no reader is given.
   */
  void restart(long firstStep) {
    if (writePosition == 0) {
      // Touches every page now, so that the process does not grow under load.
      UnsafeApi.setMemory(address, (long) capacity * SLOT_BYTES, (byte) 0);
    }
    writePosition++;
    writeLimit = writePosition;
    oldestPosition = writePosition;
    append(firstStep - 1, -1L, 0, 0, 0, MARKER_RECORD_INDEX, 0, 0);
    publish(firstStep - 1);
  }

  void append(
      long step,
      long header,
      long orderId,
      long otherOrderId,
      long priceQuantity,
      long detail,
      long epochWord,
      long timeMicros) {
    if (writePosition == writeLimit) {
      writeLimit += capacity - getRetainedCount();
      oldestPosition = Math.max(oldestPosition, writeLimit - capacity);
      // Readers must see the new oldest position before any store that overwrites a record.
      VarHandle.storeStoreFence();
    }
    UnsafeApi.putLong(getHeaderAddress(writePosition), header);
    long recordAddress = getAddress(writePosition++);
    UnsafeApi.putLong(recordAddress, step);
    UnsafeApi.putLong(recordAddress + 8, header);
    UnsafeApi.putLong(recordAddress + 16, orderId);
    UnsafeApi.putLong(recordAddress + 24, otherOrderId);
    UnsafeApi.putLong(recordAddress + 32, priceQuantity);
    UnsafeApi.putLong(recordAddress + 40, detail);
    UnsafeApi.putLong(recordAddress + 48, epochWord);
    UnsafeApi.putLong(recordAddress + 56, timeMicros);
  }

  /** Publishes the appended records, which include all those of {@code lastCompleteStep}. */
  void publish(long lastCompleteStep) {
    endPosition = writePosition;
    completeStep = lastCompleteStep;
  }

  /** For the writer. */
  long getWritePosition() {
    return writePosition;
  }

  /** All records of this step precede any end position that is read after it. */
  long getCompleteStep() {
    return completeStep;
  }

  long getEndPosition() {
    return endPosition;
  }

  long getWord(long position, int wordIndex) {
    return UnsafeApi.getLong(getAddress(position) + (long) wordIndex * Long.BYTES);
  }

  /** Copies a record. Its words are little-endian, as on each supported CPU. */
  void copyRecord(long position, MutableDirectBuffer target, int offset) {
    Objects.checkFromIndexSize(offset, FeedRecord.BYTES, target.capacity());
    UnsafeApi.copyMemory(
        null,
        getAddress(position),
        target.byteArray(),
        target.addressOffset() + offset,
        FeedRecord.BYTES);
  }

  /** Returns the header word without loading the record's cache line. */
  long getHeader(long position) {
    return UnsafeApi.getLong(getHeaderAddress(position));
  }

  /** Returns whether the words that this thread has read from {@code position} on are valid. */
  boolean isIntact(long position) {
    VarHandle.acquireFence();
    return position >= oldestPosition;
  }

  /**
   * Returns the position of the first record at or after {@code recordIndex} of {@code step}, the
   * end position if that is yet to come, or {@link #NOT_FOUND}. The ring must have been started.
   *
   * @param stepIndex see {@link RecordChunks#getPositionIndex}
   */
  long findPosition(long step, long recordIndex, int stepIndex) {
    long low = oldestPosition;
    long high = endPosition;
    while (low < high) {
      long middle = (low + high) >>> 1;
      long middleStep = getWord(middle, STEP_WORD);
      if (middleStep < step
          || (middleStep == step && getRecordIndex(middle, stepIndex) < recordIndex)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    // Only the record before it shows that no later one was overwritten.
    return isIntact(low - 1) ? low : NOT_FOUND;
  }

  /** See {@link RecordChunks#getPositionIndex}. */
  long getRecordIndex(long position, int stepIndex) {
    return RecordChunks.getPositionIndex(
        getWord(position, HEADER_WORD), getWord(position, DETAIL_WORD), stepIndex);
  }

  /** Frees the memory. No thread may use the ring afterwards. */
  @Override
  public void close() {
    if (!isClosed) {
      isClosed = true;
      UnsafeApi.freeMemory(allocationAddress);
    }
  }

  private long getHeaderAddress(long position) {
    return headersAddress + (position & (capacity - 1)) * Long.BYTES;
  }

  private long getAddress(long position) {
    return address + (position & (capacity - 1)) * FeedRecord.BYTES;
  }
}
