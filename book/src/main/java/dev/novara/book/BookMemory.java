package dev.novara.book;

import dev.novara.protocol.runtime.HugePages;
import org.agrona.BitUtil;
import org.agrona.UnsafeApi;

/**
 * The one off-heap allocation that holds a whole book, and unchecked accessors for the offsets of
 * its {@link Layout}. The passes are static functions of the base address, so that the compiled
 * code needs one register for all structures, and no null or bounds checks.
 */
final class BookMemory implements AutoCloseable {
  private static final int PAGE_BYTES = 4096;

  /**
   * No safepoint can start during one call of setMemory or copyMemory, so each takes under a
   * millisecond.
   */
  private static final int CHUNK_BYTES = 1 << 20;

  private final long baseAddress;
  private long allocationAddress;

  /** The content is undefined until {@link #clear}. */
  BookMemory(long minSizeBytes) {
    // Two huge pages would be a third more than a small book needs.
    boolean usesHugePages = minSizeBytes >= 2 * HugePages.PAGE_BYTES;
    long alignment = usesHugePages ? HugePages.PAGE_BYTES : PAGE_BYTES;
    long sizeBytes = BitUtil.align(minSizeBytes, alignment);
    allocationAddress = UnsafeApi.allocateMemory(sizeBytes + alignment);
    baseAddress = BitUtil.align(allocationAddress, alignment);
    if (usesHugePages) {
      HugePages.requestForRange(baseAddress, sizeBytes);
    }
  }

  static long getUnsignedByte(long base, long offset) {
    return UnsafeApi.getByte(base + offset) & 0xFFL;
  }

  static long getUnsignedShort(long base, long offset) {
    return UnsafeApi.getChar(base + offset);
  }

  static long getUnsignedInt(long base, long offset) {
    return UnsafeApi.getInt(base + offset) & 0xFFFF_FFFFL;
  }

  static int getInt(long base, long offset) {
    return UnsafeApi.getInt(base + offset);
  }

  static long getLong(long base, long offset) {
    return UnsafeApi.getLong(base + offset);
  }

  static void putShort(long base, long offset, long value) {
    UnsafeApi.putChar(base + offset, (char) value);
  }

  static void putInt(long base, long offset, long value) {
    UnsafeApi.putInt(base + offset, (int) value);
  }

  static void putLong(long base, long offset, long value) {
    UnsafeApi.putLong(base + offset, value);
  }

  static void addToInt(long base, long offset, int delta) {
    putInt(base, offset, getInt(base, offset) + delta);
  }

  /** Returns 1 if {@code value} is 0, and otherwise 0, without a branch. */
  static long countZero(long value) {
    return (long) Long.numberOfLeadingZeros(value) >>> 6;
  }

  long getBaseAddress() {
    return baseAddress;
  }

  void clear(long startOffset, long endOffset) {
    for (long offset = startOffset; offset < endOffset; offset += CHUNK_BYTES) {
      long sizeBytes = Math.min(CHUNK_BYTES, endOffset - offset);
      UnsafeApi.setMemory(baseAddress + offset, sizeBytes, (byte) 0);
    }
  }

  void copyRange(BookMemory source, long startOffset, long endOffset) {
    for (long offset = startOffset; offset < endOffset; offset += CHUNK_BYTES) {
      long sizeBytes = Math.min(CHUNK_BYTES, endOffset - offset);
      UnsafeApi.copyMemory(source.baseAddress + offset, baseAddress + offset, sizeBytes);
    }
  }

  @Override
  public void close() {
    UnsafeApi.freeMemory(allocationAddress);
    allocationAddress = 0;
  }
}
