package dev.novara.book;

import static dev.novara.book.BookMemory.BUCKETS;
import static dev.novara.book.BookMemory.HASH_MULTIPLIER;
import static dev.novara.book.BookMemory.HASH_SHIFT;
import static dev.novara.book.BookMemory.getReference;
import static dev.novara.book.BookMemory.putReference;
import static org.agrona.UnsafeApi.getInt;
import static org.agrona.UnsafeApi.getLong;
import static org.agrona.UnsafeApi.putInt;
import static org.agrona.UnsafeApi.putLong;

import java.util.SplittableRandom;
import org.agrona.BitUtil;

/**
 * The bucket array of the chained hash table of order ids. A bucket refers to its newest order.
 *
 * <p>The hash is multiply-add-shift with a random multiplier, chosen so that consecutive ids are 1
 * to 1.25 buckets apart. A firm's recent ids then share cache lines and never collide. The random
 * fraction spreads larger strides over the whole table.
 */
final class BucketTable {
  /** 2^64 divided by the golden ratio, which starts the firms far apart. */
  private static final long FIRM_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final int bucketCount;
  private final int region;

  BucketTable(BookMemory.Layout layout, int minBucketCount) {
    bucketCount = getBucketCount(minBucketCount);
    region = layout.reserveRegion(bucketCount, Integer.BYTES);
  }

  void initialize(long base, long seed) {
    int shift = Long.SIZE - Integer.numberOfTrailingZeros(bucketCount);
    long oneBucket = 1L << shift;
    long fraction = new SplittableRandom(seed).nextLong(oneBucket / 4);
    putLong(base + HASH_MULTIPLIER, oneBucket | fraction | 1);
    putInt(base + HASH_SHIFT, shift);
    putReference(base, BUCKETS, region);
  }

  static int getBucketCount(int minBucketCount) {
    return BitUtil.findNextPositivePowerOfTwo(minBucketCount);
  }

  /** Returns the offset of the bucket. */
  static long getBucket(long base, long firm, long id) {
    long hash = id * getLong(base + HASH_MULTIPLIER) + firm * FIRM_MULTIPLIER;
    return getReference(base, BUCKETS) + (hash >>> getInt(base + HASH_SHIFT)) * Integer.BYTES;
  }
}
