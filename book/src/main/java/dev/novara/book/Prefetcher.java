package dev.novara.book;

import static dev.novara.book.BookMemory.getInt;
import static dev.novara.book.BookMemory.getUnsignedInt;
import static dev.novara.book.BookMemory.putInt;
import static dev.novara.book.BookMemory.putLong;
import static dev.novara.book.Layout.NODE_BYTES;
import static dev.novara.book.Layout.NULL;
import static dev.novara.book.Layout.PREFETCH_LIST;

/** Loads the lines of the prefetch list in one round of cache misses. */
final class Prefetcher {
  /** The pass loads this many bytes of the list at a time. */
  private static final int GROUP_BYTES = 32;

  private final long base;
  private long sizeBytes;

  /** Keeps the compiler from removing the loads. */
  @SuppressWarnings("UnusedVariable")
  private int checksum;

  Prefetcher(long base) {
    this.base = base;
  }

  /**
   * Writes both ends of the order's node, which can span two lines, to the list's {@code entry}.
   */
  static void writeNode(long base, long order, long entry) {
    long node = Orders.getNode(base, order);
    putInt(entry, 0, node);
    putInt(entry, 4, node + NODE_BYTES - Integer.BYTES);
  }

  /** Uses {@code sum}, the result of other prefetching loads. */
  void consumeSum(int sum) {
    checksum += sum;
  }

  /** Returns the address of the next {@code sizeBytes} of the list, which the caller fills. */
  long reserveEntries(long sizeBytes) {
    long address = base + PREFETCH_LIST + this.sizeBytes;
    this.sizeBytes += sizeBytes;
    return address;
  }

  void addLine(long reference) {
    putInt(reserveEntries(Integer.BYTES), 0, reference);
  }

  /** Loads and removes all lines. */
  void loadLines() {
    checksum += runPrefetchPass(base, sizeBytes);
    sizeBytes = 0;
  }

  /** It has few instructions for each line, so that all misses fit in the reorder buffer. */
  private static int runPrefetchPass(long base, long endOffset) {
    putLong(base, endOffset + PREFETCH_LIST, NULL);
    putLong(base, endOffset + PREFETCH_LIST + 8, NULL);
    putLong(base, endOffset + PREFETCH_LIST + 16, NULL);
    putLong(base, endOffset + PREFETCH_LIST + 24, NULL);
    int sum = 0;
    long first = base + PREFETCH_LIST;
    long end = first + ((endOffset + GROUP_BYTES - 1) & -GROUP_BYTES);
    for (long pair = first; pair != end; pair += GROUP_BYTES) {
      sum = loadPair(base, pair, sum);
      sum = loadPair(base, pair + 8, sum);
      sum = loadPair(base, pair + 16, sum);
      sum = loadPair(base, pair + 24, sum);
    }
    return sum;
  }

  private static int loadPair(long base, long pair, int sum) {
    sum += getInt(base, getUnsignedInt(pair, 0));
    return sum + getInt(base, getUnsignedInt(pair, 4));
  }
}
