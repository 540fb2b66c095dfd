package dev.novara.book;

import static dev.novara.book.BookMemory.countZero;
import static dev.novara.book.BookMemory.getInt;
import static dev.novara.book.BookMemory.getLong;
import static dev.novara.book.BookMemory.getUnsignedByte;
import static dev.novara.book.BookMemory.getUnsignedInt;
import static dev.novara.book.BookMemory.getUnsignedShort;
import static dev.novara.book.BookMemory.putInt;
import static dev.novara.book.BookMemory.putLong;
import static dev.novara.book.BookMemory.putShort;
import static dev.novara.book.Layout.BUCKET_COUNT;
import static dev.novara.book.Layout.CHAIN;
import static dev.novara.book.Layout.FIRM_MULTIPLIER;
import static dev.novara.book.Layout.ID_MULTIPLIER;
import static dev.novara.book.Layout.ITEM_BYTES;
import static dev.novara.book.Layout.KEY;
import static dev.novara.book.Layout.LISTED_BIT;
import static dev.novara.book.Layout.NULL;
import static dev.novara.book.Layout.ORDER_BYTES;
import static dev.novara.book.Layout.OWNER;
import static dev.novara.book.Layout.QUANTITY;
import static dev.novara.book.Layout.QUEUED_BIT;
import static dev.novara.book.Layout.QUEUED_SHIFT;
import static dev.novara.book.Layout.SURVIVOR_LIST;
import static dev.novara.book.Layout.TABLE;
import static dev.novara.book.Layout.TARGETS;
import static dev.novara.book.Layout.TARGET_BUCKETS;
import static dev.novara.book.Layout.TARGET_KEYS;

/**
 * The old generation: a hash table whose buckets are cache lines of four order records. A full
 * bucket overflows into the next and counts those orders, so a record never moves and a deletion
 * leaves no marker.
 */
final class OrderTable {
  private static final int BUCKET_MULTIPLIER = 0x9E37_79B9;
  private static final int BUCKET_SLOTS = 4;
  private static final int BUCKET_BYTES = BUCKET_SLOTS * ORDER_BYTES;
  private static final int DISPLACED = 1;
  private static final int ONE_OVERFLOW = 2;

  private OrderTable() {}

  /** Two slots for each order, so that all can be tombstones while as many others are live. */
  static long countBuckets(int capacity) {
    return ((long) capacity + Math.min(capacity, OrderBook.MAX_STEPS_PER_ROUND)) / 2 + 1;
  }

  static long getSizeBytes(int capacity) {
    return countBuckets(capacity) * BUCKET_BYTES;
  }

  static void initialize(long base, int capacity) {
    putLong(base, BUCKET_COUNT, countBuckets(capacity));
  }

  static long computeKey(long base, long firm, long id) {
    return id * getLong(base, ID_MULTIPLIER) + firm * getLong(base, FIRM_MULTIPLIER);
  }

  /** Returns the live order with {@code firm} and {@code key}, or NULL. */
  static long findOrder(long base, int firm, long key) {
    long bucket = getHomeBucket(base, key);
    for (long probeCount = getLong(base, BUCKET_COUNT); probeCount != 0; probeCount--) {
      for (long order = bucket; order != bucket + BUCKET_BYTES; order += ORDER_BYTES) {
        if (getLong(base, order + KEY) == key && Orders.isLiveOrderOf(base, order, firm)) {
          return order;
        }
      }
      if (getUnsignedShort(base, bucket + CHAIN) < ONE_OVERFLOW) {
        break;
      }
      bucket = getNextBucket(base, bucket);
    }
    return NULL;
  }

  /** Loads the bucket of each miss with few instructions, so that all cache misses overlap. */
  static int runBucketPass(long base, long lastItem, long missBits) {
    long bucketCount = getLong(base, BUCKET_COUNT);
    int sum = 0;
    for (; missBits != 0; missBits &= missBits - 1) {
      long item = lastItem - (long) Long.numberOfTrailingZeros(missBits) * ITEM_BYTES;
      long bucket = computeHomeBucket(getLong(base, item + TARGET_KEYS), bucketCount);
      putInt(base, item + TARGET_BUCKETS, bucket);
      sum += getInt(base, bucket);
    }
    return sum;
  }

  /**
   * Sets each missed target to a record with its key in the home bucket or second in its nursery
   * chain, or to NULL. It then loads the next bucket, and returns the sum of those loads.
   */
  static int runLookupPass(long base, long lastItem, long missBits) {
    int sum = 0;
    for (; missBits != 0; missBits &= missBits - 1) {
      long item = lastItem - (long) Long.numberOfTrailingZeros(missBits) * ITEM_BYTES;
      long bucket = getUnsignedInt(base, item + TARGET_BUCKETS);
      long key = getLong(base, item + TARGET_KEYS);
      long slot =
          countZero(getLong(base, bucket + ORDER_BYTES + KEY) ^ key)
              | countZero(getLong(base, bucket + 2 * ORDER_BYTES + KEY) ^ key) * 2
              | countZero(getLong(base, bucket + 3 * ORDER_BYTES + KEY) ^ key) * 3;
      long order = bucket + slot * ORDER_BYTES;
      long second = Nursery.getOrder(base, getUnsignedInt(base, item + TARGETS) + CHAIN);
      order += (second - order) & -countZero(getLong(base, second + KEY) ^ key);
      long hitCount = countZero(getLong(base, order + KEY) ^ key);
      putInt(base, item + TARGETS, order & -hitCount);
      sum += getInt(base, bucket + BUCKET_BYTES - hitCount * BUCKET_BYTES);
    }
    return sum;
  }

  /** Notes each survivor's bucket, and writes it to the prefetch list from {@code entry} on. */
  static void runSurvivorListingPass(long base, long survivorBytes, long entry) {
    long bucketCount = getLong(base, BUCKET_COUNT);
    for (long item = base; item != base + survivorBytes; item += ITEM_BYTES) {
      long order = getUnsignedInt(item, SURVIVOR_LIST);
      long bucket = computeHomeBucket(getLong(base, order + KEY), bucketCount);
      putInt(item, SURVIVOR_LIST + 4, bucket);
      putInt(entry, 0, bucket);
      entry += Integer.BYTES;
    }
  }

  /**
   * Writes three references for each survivor to the prefetch list: its free record and that one's
   * node, or the next bucket and its first node if there is none.
   */
  static void runFreeNodeListingPass(long base, long survivorBytes, long entry) {
    for (long item = base; item != base + survivorBytes; item += ITEM_BYTES) {
      long bucket = getUnsignedInt(item, SURVIVOR_LIST + 4);
      long order = bucket + findFreeSlot(base, bucket) * ORDER_BYTES;
      Prefetcher.writeNode(base, order, entry);
      putInt(entry, 8, order);
      entry += 3 * Integer.BYTES;
    }
  }

  /** Fills the first free record from the home {@code bucket} on. The caller links its node. */
  static long addOrder(long base, long bucket, long key, int quantity, long owner) {
    long slot = findFreeSlot(base, bucket);
    long order =
        slot == BUCKET_SLOTS ? claimDisplacedRecord(base, bucket) : bucket + slot * ORDER_BYTES;
    putLong(base, order + KEY, key);
    putInt(base, order + QUANTITY, quantity);
    putShort(base, order + OWNER, owner | LISTED_BIT | QUEUED_BIT);
    return order;
  }

  /** Frees a dead record. */
  static void freeRecord(long base, long order) {
    putShort(base, order + OWNER, 0);
    if ((getUnsignedByte(base, order + CHAIN) & DISPLACED) != 0) {
      releaseDisplacedRecord(base, order);
    }
  }

  static long getHomeBucket(long base, long key) {
    return computeHomeBucket(key, getLong(base, BUCKET_COUNT));
  }

  static long computeHomeBucket(long key, long bucketCount) {
    long hash = Integer.toUnsignedLong((int) (key ^ key >>> 32) * BUCKET_MULTIPLIER);
    return TABLE + ((hash * bucketCount) >>> 32) * BUCKET_BYTES;
  }

  private static long claimDisplacedRecord(long base, long bucket) {
    long slot;
    do {
      addToChainField(base, bucket, ONE_OVERFLOW);
      bucket = getNextBucket(base, bucket);
      slot = findFreeSlot(base, bucket);
    } while (slot == BUCKET_SLOTS);
    addToChainField(base, bucket + slot * ORDER_BYTES, DISPLACED);
    return bucket + slot * ORDER_BYTES;
  }

  private static void releaseDisplacedRecord(long base, long order) {
    long bucket = getHomeBucket(base, getLong(base, order + KEY));
    for (; bucket != (order & -BUCKET_BYTES); bucket = getNextBucket(base, bucket)) {
      addToChainField(base, bucket, -ONE_OVERFLOW);
    }
    addToChainField(base, order, -DISPLACED);
  }

  private static void addToChainField(long base, long order, int delta) {
    putShort(base, order + CHAIN, getUnsignedShort(base, order + CHAIN) + delta);
  }

  /** Returns the index of the bucket's first free slot, or 4, without a branch. */
  private static long findFreeSlot(long base, long bucket) {
    long used0 = Orders.getOwner(base, bucket) >>> QUEUED_SHIFT;
    long used1 = used0 & Orders.getOwner(base, bucket + ORDER_BYTES) >>> QUEUED_SHIFT;
    long used2 = used1 & Orders.getOwner(base, bucket + 2 * ORDER_BYTES) >>> QUEUED_SHIFT;
    long used3 = used2 & Orders.getOwner(base, bucket + 3 * ORDER_BYTES) >>> QUEUED_SHIFT;
    return used0 + used1 + used2 + used3;
  }

  private static long getNextBucket(long base, long bucket) {
    long next = bucket + BUCKET_BYTES;
    return next == TABLE + getLong(base, BUCKET_COUNT) * BUCKET_BYTES ? TABLE : next;
  }
}
