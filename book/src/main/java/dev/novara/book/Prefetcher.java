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
  private final long base;

  /** Keeps the compiler from removing the loads. */
  @SuppressWarnings("UnusedVariable")
  private int checksum;

  Prefetcher(long base) {
    this.base = base;
  }

  /** Writes both ends of the order's node, which can span two lines, at an offset of the list. */
  static void writeNode(long base, long order, long offset) {
    long node = Orders.getNode(base, order);
    putInt(base, offset + PREFETCH_LIST, node);
    putInt(base, offset + PREFETCH_LIST + 4, node + NODE_BYTES - Integer.BYTES);
  }

  /** Uses {@code sum}, the result of other prefetching loads. */
  void consumeSum(int sum) {
    checksum += sum;
  }

  /** It has few instructions for each line, so that all misses fit in the reorder buffer. */
  void runPrefetchPass(long prefetchBytes) {
    long base = this.base;
    putLong(base, prefetchBytes + PREFETCH_LIST, NULL);
    putLong(base, prefetchBytes + PREFETCH_LIST + 8, NULL);
    putLong(base, prefetchBytes + PREFETCH_LIST + 16, NULL);
    putLong(base, prefetchBytes + PREFETCH_LIST + 24, NULL);
    int sum = 0;
    long first = base + PREFETCH_LIST;
    for (long pair = first, end = first + ((prefetchBytes + 31) & -32); pair != end; pair += 32) {
      sum = loadPair(base, pair, sum);
      sum = loadPair(base, pair + 8, sum);
      sum = loadPair(base, pair + 16, sum);
      sum = loadPair(base, pair + 24, sum);
    }
    checksum += sum;
  }

  private static int loadPair(long base, long pair, int sum) {
    sum += getInt(base, getUnsignedInt(pair, 0));
    return sum + getInt(base, getUnsignedInt(pair, 4));
  }
}
