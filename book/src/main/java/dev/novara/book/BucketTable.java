package dev.novara.book;

import static dev.novara.book.BookMemory.getReference;
import static dev.novara.book.BookMemory.putReference;
import static org.agrona.UnsafeApi.getInt;
import static org.agrona.UnsafeApi.getLong;
import static org.agrona.UnsafeApi.putInt;
import static org.agrona.UnsafeApi.putLong;

import java.util.SplittableRandom;
import org.agrona.BitUtil;

/**
 * The bucket array of a chained hash table. A bucket refers to its newest record. The table is
 * named by the offset of its descriptor in the header.
 *
 * <p>The hash is multiply-add-shift with a random multiplier, chosen so that consecutive keys are 1
 * to 1.25 buckets apart. A firm's recent ids, or the prices around the spread, then share cache
 * lines and never collide. The random fraction spreads larger strides over the whole table.
 */
final class BucketTable {
  private static final int MULTIPLIER = 0;
  private static final int SHIFT = 8;
  private static final int REGION = 12;

  /** 2^64 divided by the golden ratio, which starts the namespaces far apart. */
  private static final long NAMESPACE_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final int bucketCount;
  private final int region;

  BucketTable(BookMemory.Layout layout, int minBucketCount) {
    bucketCount = BitUtil.findNextPositivePowerOfTwo(minBucketCount);
    region = layout.reserveRegion(bucketCount, Integer.BYTES);
  }

  void initialize(long base, int table, long seed) {
    int shift = Long.SIZE - Integer.numberOfTrailingZeros(bucketCount);
    long oneBucket = 1L << shift;
    long fraction = new SplittableRandom(seed).nextLong(oneBucket / 4);
    putLong(base + table + MULTIPLIER, oneBucket | fraction | 1);
    putInt(base + table + SHIFT, shift);
    putReference(base, table + REGION, region);
  }

  /** Returns the offset of the bucket of {@code key}. Each {@code namespace} hashes differently. */
  static long getBucket(long base, int table, long key, long namespace) {
    long hash = key * getLong(base + table + MULTIPLIER) + namespace * NAMESPACE_MULTIPLIER;
    long index = hash >>> getInt(base + table + SHIFT);
    return getReference(base, table + REGION) + index * Integer.BYTES;
  }
}
