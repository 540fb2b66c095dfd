package dev.novara.protocol.lane;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;

/**
 * The order events that one seat publishes to one lane. The writer overwrites old entries and never
 * reads the client's position, so a reader validates what it copied with {@link #isRetained}.
 *
 * <pre>
 * offset 0    tail: the count of entries ever published
 * offset 8    the first entry since the last damage, or 0
 * offset 128  entries of {@link EventWords}, in (epoch, step) order; entry i is in slot i % capacity
 * </pre>
 */
public final class EventRing {
  public static final int ENTRY_BYTES = EventWords.WORD_COUNT * Long.BYTES;
  static final int FIRST_INTACT_OFFSET = 8;
  private static final int HEADER_BYTES = 128;

  private final SharedMemory memory;
  private final long address;
  private final int capacity;

  EventRing(SharedMemory memory, long address, int capacity) {
    this.memory = memory;
    this.address = address;
    this.capacity = capacity;
  }

  static long getSizeBytes(int capacity) {
    return HEADER_BYTES + (long) capacity * ENTRY_BYTES;
  }

  /**
   * Invalidates a ring of a replaced file. A client that keeps that file would otherwise take the
   * ring for complete once the lane's damage bit is clear again.
   */
  public static void invalidateInFile(FileChannel file, long firstIntactOffset) {
    ByteBuffer word = ByteBuffer.allocate(Long.BYTES).order(ByteOrder.nativeOrder());
    try {
      file.write(word.putLong(0, Long.MAX_VALUE), firstIntactOffset);
    } catch (IOException _) {
      // The page is a hole on a full file system. Its tail of 0 invalidates the ring too.
    }
  }

  /** Returns the most entries that the writer stores beyond the published tail; a power of two. */
  public int getUnpublishedLimit() {
    return capacity / 8;
  }

  /** Returns the count of entries before the tail that the writer cannot be overwriting. */
  public int getRetainedCount() {
    return capacity - getUnpublishedLimit();
  }

  public long getTail() {
    return memory.getLongAcquire(address);
  }

  public void publishTail(long tail) {
    memory.putLongRelease(address, tail);
  }

  /** Returns the oldest entry that is valid while the tail is {@code tail}. */
  public long getOldestIndex(long tail) {
    return Math.max(
        memory.getLongAcquire(address + FIRST_INTACT_OFFSET), tail - getRetainedCount());
  }

  /** Invalidates all entries, and returns the index of the next. Every reader is then lapped. */
  public long discardEntries(long tail) {
    memory.putLongRelease(address + FIRST_INTACT_OFFSET, tail + capacity);
    return tail + capacity;
  }

  /**
   * Stores entry {@code index}. Each word is a release store, so a reader that sees any of them
   * also sees the preceding tail, which invalidates the entry that was in the slot.
   */
  public void putEntry(long index, long header, long step, long orderId, long priceQuantity) {
    long entryAddress = getEntryAddress(index);
    memory.putLongRelease(entryAddress + EventWords.HEADER * Long.BYTES, header);
    memory.putLongRelease(entryAddress + EventWords.STEP * Long.BYTES, step);
    memory.putLongRelease(entryAddress + EventWords.ORDER_ID * Long.BYTES, orderId);
    memory.putLongRelease(entryAddress + EventWords.PRICE_QUANTITY * Long.BYTES, priceQuantity);
  }

  /** Reads one word. The acquire load keeps it before the tail load of {@link #isRetained}. */
  public long getWord(long index, int wordIndex) {
    return memory.getLongAcquire(getEntryAddress(index) + (long) wordIndex * Long.BYTES);
  }

  /** Returns true if every word read so far from entry {@code index} or a later one was intact. */
  public boolean isRetained(long index) {
    long tail = getTail();
    return index <= tail && index >= getOldestIndex(tail);
  }

  private long getEntryAddress(long index) {
    return address + HEADER_BYTES + (index & (capacity - 1)) * ENTRY_BYTES;
  }
}
