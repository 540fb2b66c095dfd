package dev.novara.book;

import static dev.novara.book.BookMemory.getInt;
import static dev.novara.book.BookMemory.getLong;
import static dev.novara.book.BookMemory.getUnsignedInt;
import static dev.novara.book.BookMemory.putInt;
import static dev.novara.book.BookMemory.putLong;
import static dev.novara.book.Layout.DIRECTORY;
import static dev.novara.book.Layout.LEAF;
import static dev.novara.book.Layout.LEAF_CACHE;
import static dev.novara.book.Layout.LEAF_CACHE_ENTRIES;
import static dev.novara.book.Layout.NEXT;
import static dev.novara.book.Layout.NULL;
import static dev.novara.book.Layout.PAGE_HEADERS;
import static dev.novara.book.Layout.PREVIOUS;

/**
 * A 16-way burst trie over ranks, with one root for each side, so that the sides may cross. The
 * first three levels are permanent, so a descent starts at a directly indexed entry. A leaf is the
 * sentinel of a circular queue that holds nodes of both generations by time. A page's header has an
 * occupancy mask and the parent entry. {@link PricePages} splits and merges the leaves.
 *
 * <pre>
 * 0  leaf: newest order; inner entry: next merge candidate
 * 4  leaf: oldest order; inner entry: its page, plus a quarter of the rank bits that it spans
 * 8  the word of {@link PriceTotals}
 * </pre>
 */
final class PriceTrie {
  static final int DIGIT_BITS = 4;
  static final int ENTRY_BYTES = 16;
  static final int PAGE_BYTES = ENTRY_BYTES << DIGIT_BITS;
  static final int HEADER_BYTES = 8;
  static final int PARENT = 4;

  /** The count of rank bits that an entry of the directory spans. */
  static final int DIRECTORY_SHIFT = 20;

  /** The rank of a sell order with the price 0. It marks an unused entry of the leaf cache. */
  static final long NO_RANK = 0x8000_0000L;

  private static final int SPAN_MASK = 7;

  private PriceTrie() {}

  static long toRank(long price, long side) {
    return price ^ (Integer.MAX_VALUE + side);
  }

  static int toPrice(int rank) {
    return rank ^ (Integer.MAX_VALUE + (rank >>> 31));
  }

  /** Returns the greatest rank of {@code side}. */
  static long getWorstRank(int side) {
    return Integer.MAX_VALUE + ((long) side << 31);
  }

  /** Returns the rank of the same price on the opposite side. */
  static long invertRank(long rank) {
    return 0xFFFF_FFFFL - rank;
  }

  static long getCacheEntry(long rank) {
    long index = Integer.rotateLeft((int) rank, 1) & (LEAF_CACHE_ENTRIES - 1);
    return index * Long.BYTES + LEAF_CACHE;
  }

  static long getDirectoryEntry(long rank) {
    return DIRECTORY + (rank >>> DIRECTORY_SHIFT) * ENTRY_BYTES;
  }

  static boolean isLeaf(long base, long entry) {
    return (getInt(base, entry + NEXT) & SPAN_MASK) == 0;
  }

  /** Returns the count of rank bits that the inner {@code entry} spans. */
  static int getShift(long base, long entry) {
    return (getInt(base, entry + NEXT) & SPAN_MASK) * DIGIT_BITS;
  }

  static long getPage(long base, long entry) {
    return getUnsignedInt(base, entry + NEXT) & -PAGE_BYTES;
  }

  /** Makes {@code entry}, which spans {@code shift} rank bits, the parent of {@code page}. */
  static void attachPage(long base, long entry, int shift, long page) {
    putLong(base, entry + PREVIOUS, (page | shift / DIGIT_BITS) << 32);
    putInt(base, getHeader(base, page) + PARENT, entry);
  }

  /** Returns the header of the page that holds {@code entry}. */
  static long getHeader(long base, long entry) {
    return getUnsignedInt(base, PAGE_HEADERS) + (entry >>> 8) * HEADER_BYTES;
  }

  /** Returns the parent of the page that holds {@code entry}, or NULL in a root. */
  static long getParent(long base, long entry) {
    return getUnsignedInt(base, getHeader(base, entry) + PARENT);
  }

  static int getDigit(long entry) {
    return (int) entry >>> 4 & 15;
  }

  /** Returns the child of {@code entry} that covers {@code rank}, or {@code entry} if a leaf. */
  static long descendOnce(long base, long entry, long rank) {
    long link = getUnsignedInt(base, entry + NEXT);
    long span = link & SPAN_MASK;
    long child = (link & -PAGE_BYTES) + ((rank << 8 >>> (span * DIGIT_BITS)) & 0xF0);
    return entry + ((child - entry) & (-span >> 63));
  }

  static long findLeaf(long base, long rank) {
    long cached = getLong(base, getCacheEntry(rank));
    if ((int) cached == (int) rank) {
      return cached >>> 32;
    }
    long entry = getDirectoryEntry(rank);
    while (!isLeaf(base, entry)) {
      entry = descendOnce(base, entry, rank);
    }
    return entry;
  }

  /** Returns the side's first occupied leaf after the leaf {@code entry}, or NULL. */
  static long findNextLeaf(long base, long entry) {
    int mask = getInt(base, getHeader(base, entry)) & (-2 << getDigit(entry));
    while (mask == 0) {
      entry = getParent(base, entry);
      if (entry == NULL) {
        return NULL;
      }
      mask = getInt(base, getHeader(base, entry)) & (-2 << getDigit(entry));
    }
    long page = entry & -PAGE_BYTES;
    while (true) {
      entry = page + (long) Integer.numberOfTrailingZeros(mask) * ENTRY_BYTES;
      if (isLeaf(base, entry)) {
        return entry;
      }
      page = getPage(base, entry);
      mask = getInt(base, getHeader(base, page));
    }
  }

  static void appendNode(long base, long node, long leaf) {
    long previous = getUnsignedInt(base, leaf + PREVIOUS);
    putInt(base, node + LEAF, leaf);
    Orders.insertLinks(base, node, previous, leaf);
    if (previous == leaf) {
      toggleOccupancy(base, leaf);
    }
  }

  static void unlinkNode(long base, long node) {
    if (Orders.removeLinks(base, node)) {
      toggleOccupancy(base, getUnsignedInt(base, node + LEAF));
    }
  }

  /** Inverts the bit of {@code entry}, and that of each ancestor whose occupancy changes. */
  private static void toggleOccupancy(long base, long entry) {
    do {
      long header = getHeader(base, entry);
      int bit = 1 << getDigit(entry);
      int mask = getInt(base, header);
      putInt(base, header, mask ^ bit);
      if ((mask & ~bit) != 0) {
        return;
      }
      entry = getUnsignedInt(base, header + PARENT);
    } while (entry != NULL);
  }
}
