package dev.novara.book;

import static dev.novara.book.BookMemory.addToInt;
import static dev.novara.book.BookMemory.getInt;
import static dev.novara.book.BookMemory.getLong;
import static dev.novara.book.BookMemory.getUnsignedInt;
import static dev.novara.book.BookMemory.putInt;
import static dev.novara.book.BookMemory.putLong;
import static dev.novara.book.Layout.DIRECTORY;
import static dev.novara.book.Layout.LEAF;
import static dev.novara.book.Layout.MAX_NARROW_LEAVES;
import static dev.novara.book.Layout.NEXT;
import static dev.novara.book.Layout.NULL;
import static dev.novara.book.Layout.OCCUPIED_LEAF_COUNT;
import static dev.novara.book.Layout.PAGE_CACHE;
import static dev.novara.book.Layout.PAGE_CACHE_ENTRIES;
import static dev.novara.book.Layout.PAGE_HEADERS;
import static dev.novara.book.Layout.PREVIOUS;
import static dev.novara.book.Layout.TABLE;

/**
 * A 16-way burst trie over ranks, with one root for each side, so that the sides may cross. The
 * first three levels are permanent, so a descent starts at a directly indexed entry. A leaf is the
 * sentinel of a circular queue that holds nodes of both generations by time. A page's header has an
 * occupancy mask and the parent entry. {@link PricePages} splits and merges the leaves.
 *
 * <pre>
 * 0  leaf: newest order; inner entry: next merge candidate
 * 4  leaf: oldest order; inner entry: its page, plus a quarter of the rank bits that it spans,
 *    plus 8 if an entry of that page has been split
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

  /** The rank of a sell order with the price 0. It marks an unused entry of the page cache. */
  static final long NO_RANK = 0x8000_0000L;

  private static final int SPAN_MASK = 7;
  private static final int SPLIT_CHILD_BIT = 8;

  private PriceTrie() {}

  /** Returns whether the occupied leaves are too many for the queue of dirty entries. */
  static boolean isWide(long base) {
    return getInt(base, OCCUPIED_LEAF_COUNT) > getInt(base, MAX_NARROW_LEAVES);
  }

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
    long index = (rank >>> (DIGIT_BITS - 1) & (PAGE_CACHE_ENTRIES - 2)) | rank >>> 31;
    return index * Long.BYTES + PAGE_CACHE;
  }

  /** Returns the single-price leaf of {@code rank} if its page is cached, and otherwise NULL. */
  static long findCachedLeaf(long base, long rank) {
    long cached = getLong(base, getCacheEntry(rank));
    return (int) cached == (int) (rank >>> DIGIT_BITS)
        ? (cached >>> 32) + (rank & 15) * ENTRY_BYTES
        : NULL;
  }

  /** {@code leaf} is the single-price leaf of {@code rank}. */
  static void cachePage(long base, long leaf, long rank) {
    putLong(base, getCacheEntry(rank), rank >>> DIGIT_BITS | (leaf & -PAGE_BYTES) << 32);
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

  /** Records that {@code entry} is no leaf, so that a descent reads the entries of its page. */
  static void markSplit(long base, long entry) {
    long link = getParent(base, entry) + NEXT;
    putInt(base, link, getInt(base, link) | SPLIT_CHILD_BIT);
  }

  /** Returns the header of the page that holds {@code entry}. */
  static long getHeader(long base, long entry) {
    return getUnsignedInt(base, PAGE_HEADERS) + (entry >>> 8) * HEADER_BYTES;
  }

  /** Returns the parent of the page that holds {@code entry}, or NULL in a root. */
  static long getParent(long base, long entry) {
    return getUnsignedInt(base, getHeader(base, entry) + PARENT);
  }

  /** Returns the least rank that {@code entry} covers. It must be in the directory or below it. */
  static long computeFirstRank(long base, long entry) {
    long rank = 0;
    while (entry >= TABLE) {
      long parent = getParent(base, entry);
      rank |= (long) getDigit(entry) << (getShift(base, parent) - DIGIT_BITS);
      entry = parent;
    }
    return rank | ((entry - DIRECTORY) / ENTRY_BYTES) << DIRECTORY_SHIFT;
  }

  /** Returns the last entry of the page that holds {@code entry}. */
  static long getLastEntry(long entry) {
    return entry | (PAGE_BYTES - ENTRY_BYTES);
  }

  static int getDigit(long entry) {
    return (int) entry >>> 4 & 15;
  }

  /** Returns the child of the inner {@code entry} that covers {@code rank}. */
  static long descendOnce(long base, long entry, long rank) {
    return getChild(getUnsignedInt(base, entry + NEXT), rank);
  }

  static long findLeaf(long base, long rank) {
    long leaf = findCachedLeaf(base, rank);
    return leaf != NULL ? leaf : descendToLeaf(base, rank);
  }

  /** It does not read the leaf, which would miss the caches, unless a sibling has been split. */
  static long descendToLeaf(long base, long rank) {
    long entry = getDirectoryEntry(rank);
    long link = getUnsignedInt(base, entry + NEXT);
    while ((link & SPAN_MASK) != 0) {
      entry = getChild(link, rank);
      link = (link & SPLIT_CHILD_BIT) == 0 ? 0 : getUnsignedInt(base, entry + NEXT);
    }
    return entry;
  }

  private static long getChild(long link, long rank) {
    return (link & -PAGE_BYTES) + ((rank << 8 >>> ((link & SPAN_MASK) * DIGIT_BITS)) & 0xF0);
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

  /** Returns a bit for each occupied leaf after {@code leaf} in its page, or 0 if any is split. */
  static int getLaterLeaves(long base, long leaf) {
    long header = getHeader(base, leaf);
    boolean hasSplit =
        (getInt(base, getUnsignedInt(base, header + PARENT) + NEXT) & SPLIT_CHILD_BIT) != 0;
    return hasSplit ? 0 : getInt(base, header) & (-2 << getDigit(leaf));
  }

  static void appendNode(long base, long node, long leaf) {
    long previous = getUnsignedInt(base, leaf + PREVIOUS);
    putInt(base, node + LEAF, leaf);
    Orders.insertLinks(base, node, previous, leaf);
    if (previous == leaf) {
      addToInt(base, OCCUPIED_LEAF_COUNT, 1);
      toggleOccupancy(base, leaf);
    }
  }

  static void unlinkNode(long base, long node) {
    if (Orders.removeLinks(base, node)) {
      addToInt(base, OCCUPIED_LEAF_COUNT, -1);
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
