package dev.novara.book;

import static dev.novara.book.BookMemory.getInt;
import static dev.novara.book.BookMemory.getLong;
import static dev.novara.book.BookMemory.getUnsignedInt;
import static dev.novara.book.BookMemory.putLong;
import static dev.novara.book.Layout.KEY_TOTALS;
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

  /** A bit for each key with a quantity. The totals of the other keys are undefined. */
  private long keyBits;

  private long sum;

  private int keyShift;
  private long minRank;
  private long maxRank;

  /** The greatest span of an inner entry whose total is exact and lies within one key. */
  private int innerTotalShift;

  private int remainingEntryCount;

  /** Whether each quantity is taken to be positive, and whole pages are only counted. */
  private boolean isCounting;

  private int occupiedCount;

  RangeTotals(long base) {
    this.base = base;
  }

  /**
   * Reads the keys of {@code side} from {@code firstKey} to {@code lastKey}, which differ only in
   * their low 6 bits. Returns a mask of those low bits for the keys that have a quantity.
   */
  long readTotals(int side, int shift, long firstKey, long lastKey) {
    setRange(side, shift, firstKey, lastKey, false);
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

  /**
   * Returns at least the count of the bits that {@link #readTotals} would return for the queued
   * orders. It reads the pages' occupancy, which includes tombstones, and needs no exact total.
   */
  int countOccupiedKeys(int side, int shift, long firstKey, long lastKey) {
    setRange(side, shift, firstKey, lastKey, true);
    occupiedCount = 0;
    tryAddRange(shift, Integer.MAX_VALUE);
    return occupiedCount + Long.bitCount(keyBits);
  }

  /** Returns the quantity of all keys that were read. */
  long getSum() {
    return sum;
  }

  /** Returns the quantity of the key with the low bits {@code index}. */
  long getTotal(int index) {
    return getLong(base, KEY_TOTALS + (long) index * Long.BYTES);
  }

  private void setRange(int side, int shift, long firstKey, long lastKey, boolean isCounting) {
    long lowPriceRank = PriceTrie.toRank(firstKey << shift, side);
    long highPriceRank = PriceTrie.toRank(((lastKey + 1) << shift) - 1, side);
    minRank = Math.min(lowPriceRank, highPriceRank);
    maxRank = Math.max(lowPriceRank, highPriceRank);
    keyShift = shift;
    this.isCounting = isCounting;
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
      addQuantity(rank, isCounting ? 1 : PriceTotals.getQuantity(base, entry));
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
    boolean hasQuads = shift + 2 == innerTotalShift;
    int keyMask = hasQuads ? (mask | mask >> 1 | mask >> 2 | mask >> 3) & 0x1111 : mask;
    if (isCounting && shift <= keyShift) {
      occupiedCount += Integer.bitCount(keyMask);
    } else if (hasQuads) {
      addQuads(page, keyMask, pageRank);
    } else if (shift == innerTotalShift && shift == keyShift) {
      addSingles(page, keyMask, pageRank);
    } else {
      for (; mask != 0 && --remainingEntryCount >= 0; mask &= mask - 1) {
        long digit = Integer.numberOfTrailingZeros(mask);
        addEntry(page + digit * ENTRY_BYTES, shift, pageRank + (digit << shift));
      }
    }
  }

  /** Adds the entries with the digits of {@code mask}, each of which is one key. */
  private void addSingles(long page, int mask, long pageRank) {
    long base = this.base;
    int firstIndex = getIndex(pageRank);
    long bits = 0;
    long pageSum = 0;
    for (; mask != 0; mask &= mask - 1) {
      int digit = Integer.numberOfTrailingZeros(mask);
      long quantity = PriceTotals.getQuantity(base, page + (long) digit * ENTRY_BYTES);
      pageSum += quantity;
      bits |= storeTotal(firstIndex ^ digit, quantity);
    }
    sum += pageSum;
    keyBits |= bits;
  }

  /** Adds the four entries from each digit of {@code mask} on, which make up one key. */
  private void addQuads(long page, int mask, long pageRank) {
    long base = this.base;
    int firstIndex = getIndex(pageRank);
    long bits = 0;
    long pageSum = 0;
    for (; mask != 0; mask &= mask - 1) {
      int digit = Integer.numberOfTrailingZeros(mask);
      long quantity = PriceTotals.sumFourQuantities(base, page + (long) digit * ENTRY_BYTES);
      pageSum += quantity;
      bits |= storeTotal(firstIndex ^ digit >> 2, quantity);
    }
    sum += pageSum;
    keyBits |= bits;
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
    int index = getIndex(rank);
    sum += quantity;
    keyBits |= storeTotal(index, (getTotal(index) & -(keyBits >>> index & 1)) + quantity);
  }

  /** Returns the key's bit, or 0 if it has no quantity. */
  private long storeTotal(int index, long quantity) {
    putLong(base, KEY_TOTALS + (long) index * Long.BYTES, quantity);
    return -quantity >>> 63 << index;
  }

  /** Returns the low bits of the key of {@code rank}. Those of a bid are the rank's, inverted. */
  private int getIndex(long rank) {
    return (PriceTrie.toPrice((int) rank) >> keyShift) & (Long.SIZE - 1);
  }
}
