package dev.novara.bench.report;

import org.agrona.UnsafeApi;

/**
 * Pairs of a key and a value in ascending key order, which one thread appends while others search.
 * It is off-heap, so that it causes no collection, and it retains the newest entries only.
 */
final class SortedSeries implements AutoCloseable {
  private static final int ENTRY_BYTES = 2 * Long.BYTES;

  private final long address;
  private final long indexMask;
  private long count;
  private long lastKey = Long.MIN_VALUE;
  private volatile long publishedCount;

  /** {@code capacity} is a power of two. Memory is committed as entries are appended. */
  SortedSeries(long capacity) {
    address = UnsafeApi.allocateMemory(capacity * ENTRY_BYTES);
    indexMask = capacity - 1;
  }

  /** Appends an entry, unless an earlier one has a key that is at least as large. */
  void appendIfGreater(long key, long value) {
    if (key > lastKey) {
      lastKey = key;
      UnsafeApi.putLong(getEntryAddress(count), key);
      UnsafeApi.putLong(getEntryAddress(count) + Long.BYTES, value);
      count++;
    }
  }

  void publishEntries() {
    publishedCount = count;
  }

  long getCount() {
    return publishedCount;
  }

  long getKey(long index) {
    return UnsafeApi.getLong(getEntryAddress(index));
  }

  long getValue(long index) {
    return UnsafeApi.getLong(getEntryAddress(index) + Long.BYTES);
  }

  /**
   * Returns the index of the first retained entry whose key is at least {@code key}, or -1. The
   * search takes time logarithmic in the distance from {@code hint}.
   */
  long findCeiling(long key, long hint) {
    long end = publishedCount;
    // The oldest quarter of the memory is not searched, because the writer reuses it next.
    long start = Math.max(0, end - (indexMask + 1) * 3 / 4);
    if (start == end) {
      return -1;
    }
    long low = Math.clamp(hint, start, end - 1);
    long high = low;
    for (long stride = 1; low > start && getKey(low - 1) >= key; stride *= 2) {
      high = low - 1;
      low = Math.max(start, low - stride);
    }
    for (long stride = 1; getKey(high) < key; stride *= 2) {
      if (high == end - 1) {
        return -1;
      }
      low = high + 1;
      high = Math.min(end - 1, high + stride);
    }
    while (low < high) {
      long middle = (low + high) >>> 1;
      if (getKey(middle) < key) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  @Override
  public void close() {
    UnsafeApi.freeMemory(address);
  }

  private long getEntryAddress(long index) {
    return address + (index & indexMask) * ENTRY_BYTES;
  }
}
