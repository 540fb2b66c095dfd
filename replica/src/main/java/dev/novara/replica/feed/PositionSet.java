package dev.novara.replica.feed;

import org.agrona.BitUtil;
import org.agrona.UnsafeApi;

/**
 * The positions of a ring that may hold a record for one subscriber, as one bit for each slot of
 * the ring. A bit that a previous lap has left costs only a check of that record. The memory is off
 * the heap, so that no collection copies it.
 */
final class PositionSet implements AutoCloseable {
  private static final int WORD_SHIFT = 6;

  private static final int LINES_PER_PAGE = 64;

  private final long wordMask;
  private final long allocationAddress;
  private final long address;

  /**
   * {@code ringCapacity} is a power of two, and at least the bits of one word. The words of one
   * position in sets with consecutive values of {@code setIndex} do not evict each other.
   */
  PositionSet(int ringCapacity, int setIndex) {
    wordMask = ringCapacity / Long.SIZE - 1L;
    long offset = (long) (setIndex % LINES_PER_PAGE) * BitUtil.CACHE_LINE_LENGTH;
    allocationAddress = UnsafeApi.allocateMemory(offset + ringCapacity / Byte.SIZE);
    address = allocationAddress + offset;
    UnsafeApi.setMemory(address, ringCapacity / Byte.SIZE, (byte) 0);
  }

  void addPosition(long position) {
    long wordAddress = getWordAddress(position);
    UnsafeApi.putLong(wordAddress, UnsafeApi.getLong(wordAddress) | 1L << position);
  }

  /**
   * Returns the lowest member from {@code position} on, or {@code endPosition} if that is lower.
   */
  long findNextPosition(long position, long endPosition) {
    for (long next = position; next < endPosition; next = getNextWordStart(next)) {
      long bits = UnsafeApi.getLong(getWordAddress(next)) >>> next;
      if (bits != 0) {
        return Math.min(endPosition, next + Long.numberOfTrailingZeros(bits));
      }
    }
    return endPosition;
  }

  /**
   * Lists the lowest members from {@code position} on, as far as they fit, and returns the count.
   */
  int listPositions(long position, long endPosition, long[] members) {
    int count = 0;
    for (long next = position; next < endPosition; next = getNextWordStart(next)) {
      long bits = UnsafeApi.getLong(getWordAddress(next)) >>> next;
      for (; bits != 0; bits &= bits - 1) {
        long member = next + Long.numberOfTrailingZeros(bits);
        if (member >= endPosition || count == members.length) {
          return count;
        }
        members[count++] = member;
      }
    }
    return count;
  }

  /** Removes the members from {@code position} to before {@code endPosition}. */
  void removeRange(long position, long endPosition) {
    for (long next = position; next < endPosition; next = getNextWordStart(next)) {
      long keptBits = ~(-1L << next);
      if (getNextWordStart(next) > endPosition) {
        keptBits |= -1L << endPosition;
      }
      long wordAddress = getWordAddress(next);
      UnsafeApi.putLong(wordAddress, UnsafeApi.getLong(wordAddress) & keptBits);
    }
  }

  @Override
  public void close() {
    UnsafeApi.freeMemory(allocationAddress);
  }

  private static long getNextWordStart(long position) {
    return (position | (Long.SIZE - 1)) + 1;
  }

  private long getWordAddress(long position) {
    return address + (position >>> WORD_SHIFT & wordMask) * Long.BYTES;
  }
}
