package dev.novara.book;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.novara.protocol.runtime.Libc;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import org.agrona.BitUtil;
import org.agrona.UnsafeApi;

/**
 * The one allocation that holds a whole book. Its records refer to each other by 32-bit byte
 * offsets from the base address. Offset 0 is the null reference, and reads as a record of zeros.
 *
 * <pre>
 *   0  null record
 *  64  header: the scalar fields below
 * 192  PageCache, and the top page of the PriceTree
 *      StepRecords, FirmTable, and the lists of RoundChanges
 *      regions that {@link Layout} assigns, ending with the orders
 * </pre>
 *
 * <p>The structures are static functions of the base address, not objects. The compiled code then
 * needs one register for all of them, and no null or bounds checks. See journal/book-layout.md.
 */
final class BookMemory implements AutoCloseable {
  static final long NULL = 0;

  // Fields of BookState.
  static final int RANK_BOUNDS = 64;
  static final int COMMITTED_RANK_BOUNDS = 72;
  static final int BEST_ORDERS = 80;
  static final int ORDER_CAPACITY = 88;

  // Fields of OrderStore.
  static final int ORDER_COUNT = 92;
  static final int FREE_ORDER = 96;
  static final int FIRST_ORDER = 100;
  static final int LAST_ORDER = 104;

  // Fields of RoundChanges.
  static final int ADDITION_END = 108;
  static final int INDEXED_END = 112;
  static final int REMOVAL_END = 116;
  static final int RESHAPE_END = 120;

  // Fields of PassiveLimits.
  static final int MIN_PASSIVE_PRICE = 124;
  static final int MAX_PASSIVE_PRICE = 128;

  // Fields of OrderIndex and its BucketTable.
  static final int FIRST_LINK = 132;
  static final int HASH_MULTIPLIER = 136;
  static final int HASH_SHIFT = 144;
  static final int BUCKETS = 148;

  /** A bit for each used entry of the PageCache. */
  static final int CACHED_PAGES = 152;

  static final int PAGE_CACHE = 192;
  static final int TOP_PAGE = PAGE_CACHE + PageCache.ENTRY_COUNT * PageCache.ENTRY_BYTES;
  static final int STEP_RECORDS = TOP_PAGE + PriceTree.TOP_ENTRY_COUNT * PriceTree.ENTRY_BYTES;
  static final int FIRM_RECORDS = STEP_RECORDS + StepRecords.REGION_BYTES;
  static final int PREFETCH_LIST = FIRM_RECORDS + FirmTable.REGION_BYTES + 2048;
  static final int ADDITIONS = PREFETCH_LIST + Prefetcher.LIST_BYTES;
  static final int RESHAPES = ADDITIONS + RoundChanges.INT_LIST_BYTES;

  /** The gap keeps this list's stores from aliasing with those of the additions. */
  static final int REMOVALS = RESHAPES + RoundChanges.INT_LIST_BYTES + 1024;

  private static final int CACHE_LINE_BYTES = 64;
  private static final int HUGE_PAGE_BYTES = 2 << 20;
  private static final int MADV_HUGEPAGE = 14;

  /** Assigns offsets to regions before the memory is allocated. */
  static final class Layout {
    private int sizeBytes = REMOVALS;

    Layout(int maxRemovalCount) {
      reserveRegion(maxRemovalCount, Long.BYTES);
    }

    /** Returns the offset of a new region, which starts on a cache line. */
    int reserveRegion(int recordCount, int recordBytes) {
      int offset = sizeBytes;
      long end = offset + (long) recordCount * recordBytes;
      sizeBytes = Math.toIntExact(BitUtil.align(end, CACHE_LINE_BYTES));
      return offset;
    }

    int getSizeBytes() {
      return sizeBytes;
    }
  }

  private final long baseAddress;
  private final long sizeBytes;
  private long allocationAddress;

  /** The content is undefined until {@link #clear}. */
  BookMemory(int minSizeBytes) {
    boolean usesHugePages = minSizeBytes >= HUGE_PAGE_BYTES;
    long alignment = usesHugePages ? HUGE_PAGE_BYTES : CACHE_LINE_BYTES;
    sizeBytes = BitUtil.align(minSizeBytes, alignment);
    allocationAddress = UnsafeApi.allocateMemory(sizeBytes + alignment);
    baseAddress = BitUtil.align(allocationAddress, alignment);
    if (usesHugePages) {
      requestHugePages(baseAddress, sizeBytes);
    }
  }

  /** Returns the reference that is stored at {@code offset}. */
  static long getReference(long base, long offset) {
    return UnsafeApi.getInt(base + offset);
  }

  static void putReference(long base, long offset, long reference) {
    UnsafeApi.putInt(base + offset, (int) reference);
  }

  long getBaseAddress() {
    return baseAddress;
  }

  void clear() {
    UnsafeApi.setMemory(baseAddress, sizeBytes, (byte) 0);
  }

  @Override
  public void close() {
    UnsafeApi.freeMemory(allocationAddress);
    allocationAddress = 0;
  }

  /** The result is ignored: a kernel without transparent huge pages only makes the book slower. */
  private static void requestHugePages(long address, long sizeBytes) {
    MethodHandle madvise =
        Libc.findFunction("madvise", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_INT));
    try {
      madvise.invokeExact(address, sizeBytes, MADV_HUGEPAGE);
    } catch (Throwable throwable) {
      throw new IllegalStateException("madvise downcall failed", throwable);
    }
  }
}
