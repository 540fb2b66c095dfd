package dev.novara.book;

import static dev.novara.book.BookMemory.getInt;
import static dev.novara.book.BookMemory.getLong;
import static dev.novara.book.Layout.NURSERY;
import static dev.novara.book.Layout.NURSERY_BYTES;
import static dev.novara.book.Layout.ORDER_BYTES;

/**
 * Loads, a few lines in each call, the memory that nearly every request needs: the nursery's index,
 * its newest and its next records, and their prices and nodes. See journal/race-after-idle.md.
 */
final class YoungMemoryWarmer {
  private static final int LINE_BYTES = 64;
  private static final int LINES_PER_CALL = 16;

  /** The size of the index, and of the range of records. */
  private static final int RANGE_BYTES = Short.BYTES << Layout.NURSERY_INDEX_BITS;

  private static final int FREE_RECORD_BYTES = 256 * ORDER_BYTES;

  private final long base;

  private long offset;

  /** Keeps the compiler from removing the loads. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchChecksum;

  YoungMemoryWarmer(long base) {
    this.base = base;
  }

  /** {@code allocationPosition} is the monotonic byte position of the next nursery record. */
  void loadNextLines(long allocationPosition) {
    long sum = 0;
    for (int count = 0; count < LINES_PER_CALL; count++) {
      offset = (offset + LINE_BYTES) & (RANGE_BYTES - 1);
      long order =
          NURSERY + ((allocationPosition + FREE_RECORD_BYTES - offset) & (NURSERY_BYTES - 1));
      sum +=
          getLong(base, Layout.NURSERY_INDEX + offset)
              + getLong(base, order)
              + getInt(base, Orders.getNurseryPriceField(order))
              + getLong(base, Orders.getNode(base, order));
    }
    prefetchChecksum = sum;
  }
}
