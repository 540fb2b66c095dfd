package dev.novara.book;

import static dev.novara.book.BookMemory.getInt;
import static dev.novara.book.BookMemory.getUnsignedInt;
import static dev.novara.book.Layout.NEXT;
import static dev.novara.book.Layout.RANK;
import static dev.novara.book.PriceTrie.DIGIT_BITS;
import static dev.novara.book.PriceTrie.DIRECTORY_SHIFT;
import static dev.novara.book.PriceTrie.ENTRY_BYTES;

/**
 * Reads the quantities of up to 64 aligned ranges of prices from the trie, whose leaves' totals
 * must be exact. A range's <i>key</i> is its prices shifted right by a multiple of 6 bits.
 */
final class RangeTotals {
  /** With more dirty entries, the leaves are tried before a flush of the inner entries' totals. */
  private static final int MAX_CHEAP_FLUSH_COUNT = 32;

  private static final int MAX_ENTRIES_WITHOUT_FLUSH = 48;

  private final long base;
  private final long[] totals = new long[Long.SIZE];

  /** A bit for each key with a quantity. The other elements of {@link #totals} are undefined. */
  private long keyBits;

  private long sum;

  private int keyShift;
  private long minRank;
  private long maxRank;

  /** The greatest span of an inner entry whose total is exact and lies within one key. */
  private int innerTotalShift;

  private int remainingEntryCount;

  RangeTotals(long base) {
    this.base = base;
  }

  /**
   * Reads the keys of {@code side} from {@code firstKey} to {@code lastKey}, which differ only in
   * their low 6 bits. Returns a mask of those low bits for the keys that have a quantity.
   */
  long readTotals(int side, int shift, long firstKey, long lastKey) {
    long lowPriceRank = PriceTrie.toRank(firstKey << shift, side);
    long highPriceRank = PriceTrie.toRank(((lastKey + 1) << shift) - 1, side);
    minRank = Math.min(lowPriceRank, highPriceRank);
    maxRank = Math.max(lowPriceRank, highPriceRank);
    keyShift = shift;
    if (shift != 0) {
      if (PriceTotals.getDirtyCount(base) > MAX_CHEAP_FLUSH_COUNT
          && tryAddRange(0, MAX_ENTRIES_WITHOUT_FLUSH)) {
        return keyBits;
      }
      PriceTotals.runFlushPass(base, 0);
    }
    tryAddRange(shift, Integer.MAX_VALUE);
    return keyBits;
  }

  /** Returns the quantity of all keys that were read. */
  long getSum() {
    return sum;
  }

  /** Returns the quantity of the key with the low bits {@code index}. */
  long getTotal(int index) {
    return totals[index];
  }

  /** Returns false if it would visit more than {@code maxEntryCount} entries. */
  private boolean tryAddRange(int maxInnerShift, int maxEntryCount) {
    keyBits = 0;
    sum = 0;
    innerTotalShift = maxInnerShift;
    remainingEntryCount = maxEntryCount;
    long differentBits = minRank ^ maxRank;
    if (differentBits >>> DIRECTORY_SHIFT != 0 || keyShift >= DIRECTORY_SHIFT) {
      addPage(PricePages.getRoot((int) (minRank >>> 31)), PricePages.ROOT_SHIFT, 0);
    } else {
      long entry = PriceTrie.getDirectoryEntry(minRank);
      int shift = DIRECTORY_SHIFT;
      int minShift = Math.max(keyShift, Long.SIZE - Long.numberOfLeadingZeros(differentBits));
      for (;
          shift - DIGIT_BITS >= minShift && !PriceTrie.isLeaf(base, entry);
          shift -= DIGIT_BITS) {
        entry = PriceTrie.descendOnce(base, entry, minRank);
      }
      addEntry(entry, shift, minRank & -1L << shift);
    }
    return remainingEntryCount >= 0;
  }

  /** {@code entry} spans {@code shift} bits from {@code rank} on. */
  private void addEntry(long entry, int shift, long rank) {
    boolean isLeaf = PriceTrie.isLeaf(base, entry);
    if (shift <= (isLeaf ? keyShift : innerTotalShift)) {
      addQuantity(rank, PriceTotals.getQuantity(base, entry));
    } else if (isLeaf) {
      addOrders(entry);
    } else {
      addPage(PriceTrie.getPage(base, entry), shift - DIGIT_BITS, rank);
    }
  }

  /** Each entry of {@code page} spans {@code shift} bits, and its first starts at pageRank. */
  private void addPage(long page, int shift, long pageRank) {
    long base = this.base;
    int firstDigit = (int) (Math.max(0, minRank - pageRank) >>> shift);
    int lastDigit = (int) Math.min(15, (maxRank - pageRank) >>> shift);
    int mask =
        getInt(base, PriceTrie.getHeader(base, page)) & -1 << firstDigit & ~(-2 << lastDigit);
    if (shift + 2 == innerTotalShift) {
      addQuads(page, (mask | mask >> 1 | mask >> 2 | mask >> 3) & 0x1111, shift, pageRank);
    } else if (shift == innerTotalShift) {
      remainingEntryCount -= Integer.bitCount(mask);
      for (; mask != 0; mask &= mask - 1) {
        long digit = Integer.numberOfTrailingZeros(mask);
        addQuantity(
            pageRank + (digit << shift), PriceTotals.getQuantity(base, page + digit * ENTRY_BYTES));
      }
    } else {
      for (; mask != 0 && --remainingEntryCount >= 0; mask &= mask - 1) {
        long digit = Integer.numberOfTrailingZeros(mask);
        addEntry(page + digit * ENTRY_BYTES, shift, pageRank + (digit << shift));
      }
    }
  }

  /** Adds the four entries from each digit of {@code mask} on, which make up one key. */
  private void addQuads(long page, int mask, int shift, long pageRank) {
    long base = this.base;
    for (; mask != 0; mask &= mask - 1) {
      long digit = Integer.numberOfTrailingZeros(mask);
      long entry = page + digit * ENTRY_BYTES;
      addQuantity(
          pageRank + (digit << shift),
          PriceTotals.getQuantity(base, entry)
              + PriceTotals.getQuantity(base, entry + ENTRY_BYTES)
              + PriceTotals.getQuantity(base, entry + 2 * ENTRY_BYTES)
              + PriceTotals.getQuantity(base, entry + 3 * ENTRY_BYTES));
    }
  }

  private void addOrders(long leaf) {
    long node = getUnsignedInt(base, leaf + NEXT);
    for (; node != leaf; node = getUnsignedInt(base, node + NEXT)) {
      long rank = getUnsignedInt(base, node + RANK);
      if (rank >= minRank && rank <= maxRank) {
        addQuantity(rank, Orders.getQuantityOfNode(base, node));
      }
    }
  }

  private void addQuantity(long rank, long quantity) {
    int index = (PriceTrie.toPrice((int) rank) >> keyShift) & (Long.SIZE - 1);
    totals[index] = (totals[index] & -(keyBits >>> index & 1)) + quantity;
    sum += quantity;
    keyBits |= -quantity >>> 63 << index;
  }
}
