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
import static dev.novara.book.Layout.CHAIN;
import static dev.novara.book.Layout.FIRM_MULTIPLIER;
import static dev.novara.book.Layout.ID_MULTIPLIER;
import static dev.novara.book.Layout.ITEM_BYTES;
import static dev.novara.book.Layout.KEY;
import static dev.novara.book.Layout.LEAF;
import static dev.novara.book.Layout.MISS_LIST;
import static dev.novara.book.Layout.NEXT;
import static dev.novara.book.Layout.NO_FIRM;
import static dev.novara.book.Layout.NULL;
import static dev.novara.book.Layout.ORDER_BYTES;
import static dev.novara.book.Layout.OWNER;
import static dev.novara.book.Layout.PREFETCH_LIST;
import static dev.novara.book.Layout.PREVIOUS;
import static dev.novara.book.Layout.QUANTITY;
import static dev.novara.book.Layout.RANK;
import static dev.novara.book.Layout.SURVIVOR_LIST;
import static dev.novara.book.Layout.TABLE;
import static dev.novara.book.Layout.TARGETS;
import static dev.novara.book.Layout.TARGET_FIRMS;
import static dev.novara.book.Layout.TARGET_KEYS;

/**
 * The old generation: a hash table whose buckets hold four order records each. A full bucket
 * overflows into the next and counts those orders, so a record never moves and a deletion leaves no
 * marker.
 */
final class OrderTable {
  private static final int BUCKET_MULTIPLIER = 0x9E37_79B9;
  private static final int BUCKET_SLOTS = 4;
  private static final int BUCKET_BYTES = BUCKET_SLOTS * ORDER_BYTES;
  private static final int DISPLACED = 1;
  private static final int ONE_OVERFLOW = 2;

  private final long base;
  private final long bucketCount;

  OrderTable(long base, int capacity) {
    this.base = base;
    bucketCount = getSizeBytes(capacity) / BUCKET_BYTES;
  }

  /** Two slots for each order, and for each tombstone of a batch. */
  static long getSizeBytes(int capacity) {
    long recordCount = (long) capacity + Math.min(capacity, OrderBook.MAX_STEPS_PER_ROUND);
    return (recordCount / 2 + 1) * BUCKET_BYTES;
  }

  static long computeKey(long base, long firm, long id) {
    return id * getLong(base, ID_MULTIPLIER) + firm * getLong(base, FIRM_MULTIPLIER);
  }

  /** Returns 0 if and only if {@code order} has {@code firm} and {@code key}. */
  static long compareKey(long base, long order, long firm, long key) {
    return (getLong(base, order + KEY) ^ key)
        | ((getUnsignedShort(base, order + OWNER) ^ firm) & NO_FIRM);
  }

  static boolean isDisplaced(long base, long order) {
    return (getUnsignedByte(base, order + CHAIN) & DISPLACED) != 0;
  }

  /** Returns the record with {@code firm} and {@code key}, which can be a tombstone, or NULL. */
  long findOrder(long firm, long key) {
    long bucket = getHomeBucket(key);
    for (long probeCount = 0; probeCount != bucketCount; probeCount++) {
      for (long order = bucket; order != bucket + BUCKET_BYTES; order += ORDER_BYTES) {
        if (compareKey(base, order, firm, key) == 0) {
          return order;
        }
      }
      if (getUnsignedShort(base, bucket + CHAIN) < ONE_OVERFLOW) {
        break;
      }
      bucket = getNextBucket(bucket);
    }
    return NULL;
  }

  /** Appends the lines of each miss's bucket to the prefetch list, and returns its size. */
  long runMissListingPass(long missBytes, long prefetchBytes) {
    long base = this.base;
    for (long item = 0; item != missBytes; item += ITEM_BYTES) {
      long key = getLong(base, getUnsignedInt(base, item + MISS_LIST) + TARGET_KEYS);
      long bucket = getHomeBucket(key);
      putInt(base, item + MISS_LIST + 4, bucket);
      prefetchBytes = listBucketLines(base, bucket, prefetchBytes);
    }
    return prefetchBytes;
  }

  /**
   * Sets each missed target to its record in the home bucket or second in its nursery chain, or to
   * NULL. It starts the next batch's prefetch list with their neighbors, and returns its size.
   */
  long runLookupPass(long missBytes) {
    long base = this.base;
    for (long item = 0; item != missBytes; item += ITEM_BYTES) {
      long removeItem = getUnsignedInt(base, item + MISS_LIST);
      long bucket = getUnsignedInt(base, item + MISS_LIST + 4);
      long key = getLong(base, removeItem + TARGET_KEYS);
      long slot =
          countZero(getLong(base, bucket + ORDER_BYTES + KEY) ^ key)
              | countZero(getLong(base, bucket + 2 * ORDER_BYTES + KEY) ^ key) * 2
              | countZero(getLong(base, bucket + 3 * ORDER_BYTES + KEY) ^ key) * 3;
      long order = bucket + slot * ORDER_BYTES;
      long second = Nursery.getOrder(base, getUnsignedInt(base, removeItem + TARGETS) + CHAIN);
      order += (second - order) & -countZero(getLong(base, second + KEY) ^ key);
      long firm = getUnsignedShort(base, removeItem + TARGET_FIRMS);
      long foundMask = -countZero(compareKey(base, order, firm, key));
      putInt(base, removeItem + TARGETS, order & foundMask);
      long firmNeighbors = getLong(base, FirmTable.getLinks(base, order));
      putLong(base, 2 * item + PREFETCH_LIST, getLong(base, order + PREVIOUS) & foundMask);
      putLong(base, 2 * item + PREFETCH_LIST + 8, firmNeighbors & foundMask);
    }
    return 2 * missBytes;
  }

  /** Appends each survivor's bucket and predecessors to the prefetch list, and returns its size. */
  long runSurvivorListingPass(long survivorBytes, long prefetchBytes) {
    long base = this.base;
    for (long item = 0; item != survivorBytes; item += ITEM_BYTES) {
      long order = getUnsignedInt(base, item + SURVIVOR_LIST);
      long bucket = getHomeBucket(getLong(base, order + KEY));
      putInt(base, item + SURVIVOR_LIST + 4, bucket);
      putInt(base, prefetchBytes + PREFETCH_LIST, getInt(base, order + PREVIOUS));
      long firmPrevious = getUnsignedInt(base, FirmTable.getLinks(base, order) + PREVIOUS);
      putInt(base, prefetchBytes + PREFETCH_LIST + 4, firmPrevious);
      prefetchBytes = listBucketLines(base, bucket, prefetchBytes + 2 * Integer.BYTES);
    }
    return prefetchBytes;
  }

  /** Moves the listed survivors that are still live into the table, at their list positions. */
  void runPromotionPass(long survivorBytes) {
    long base = this.base;
    for (long item = 0; item != survivorBytes; item += ITEM_BYTES) {
      long source = getUnsignedInt(base, item + SURVIVOR_LIST);
      if (getInt(base, source + QUANTITY) == 0) {
        continue;
      }
      long order = claimSlot(getUnsignedInt(base, item + SURVIVOR_LIST + 4));
      putLong(base, order + RANK, getLong(base, source + RANK));
      putLong(base, order + KEY, getLong(base, source + KEY));
      putShort(base, order + OWNER, getUnsignedShort(base, source + OWNER));
      putInt(base, order + LEAF, getInt(base, source + LEAF));
      moveLinks(base, source, order);
      moveLinks(base, FirmTable.getLinks(base, source), FirmTable.getLinks(base, order));
      putInt(base, source + QUANTITY, 0);
      putShort(base, source + OWNER, NO_FIRM);
    }
  }

  /** Returns the first free record from the home {@code bucket} on. The caller must link it. */
  long claimSlot(long bucket) {
    long base = this.base;
    long slot = findFreeSlot(base, bucket);
    if (slot == BUCKET_SLOTS) {
      do {
        putShort(base, bucket + CHAIN, getUnsignedShort(base, bucket + CHAIN) + ONE_OVERFLOW);
        bucket = getNextBucket(bucket);
        slot = findFreeSlot(base, bucket);
      } while (slot == BUCKET_SLOTS);
      long field = bucket + slot * ORDER_BYTES + CHAIN;
      putShort(base, field, getUnsignedShort(base, field) | DISPLACED);
    }
    return bucket + slot * ORDER_BYTES;
  }

  /** Adds {@code delta} (1 or -1) to the overflow counts and the flag of a displaced order. */
  void updateDisplacement(long order, long delta) {
    long bucket = getHomeBucket(getLong(base, order + KEY));
    if (order < TABLE || bucket == (order & -BUCKET_BYTES)) {
      return;
    }
    for (; bucket != (order & -BUCKET_BYTES); bucket = getNextBucket(bucket)) {
      putShort(base, bucket + CHAIN, getUnsignedShort(base, bucket + CHAIN) + delta * ONE_OVERFLOW);
    }
    putShort(base, order + CHAIN, getUnsignedShort(base, order + CHAIN) + delta * DISPLACED);
  }

  long getHomeBucket(long key) {
    long hash = Integer.toUnsignedLong((int) (key ^ key >>> 32) * BUCKET_MULTIPLIER);
    return TABLE + ((hash * bucketCount) >>> 32) * BUCKET_BYTES;
  }

  /** Appends the bucket's two lines and that of its firm links to the prefetch list. */
  static long listBucketLines(long base, long bucket, long prefetchBytes) {
    putInt(base, prefetchBytes + PREFETCH_LIST, bucket);
    putInt(base, prefetchBytes + PREFETCH_LIST + 4, bucket + 64);
    putInt(base, prefetchBytes + PREFETCH_LIST + 8, FirmTable.getLinks(base, bucket));
    return prefetchBytes + 3 * Integer.BYTES;
  }

  private static void moveLinks(long base, long source, long destination) {
    long previous = getUnsignedInt(base, source + PREVIOUS);
    FirmTable.insertLinks(base, destination, previous, getUnsignedInt(base, source + NEXT));
  }

  /** Returns the index of the bucket's first free slot, or 4, without a branch. */
  private static long findFreeSlot(long base, long bucket) {
    long used0 = -getUnsignedInt(base, bucket + LEAF);
    long used1 = used0 & -getUnsignedInt(base, bucket + ORDER_BYTES + LEAF);
    long used2 = used1 & -getUnsignedInt(base, bucket + 2 * ORDER_BYTES + LEAF);
    long used3 = used2 & -getUnsignedInt(base, bucket + 3 * ORDER_BYTES + LEAF);
    return (used0 >>> 63) + (used1 >>> 63) + (used2 >>> 63) + (used3 >>> 63);
  }

  private long getNextBucket(long bucket) {
    long next = bucket + BUCKET_BYTES;
    return next == TABLE + bucketCount * BUCKET_BYTES ? TABLE : next;
  }
}
