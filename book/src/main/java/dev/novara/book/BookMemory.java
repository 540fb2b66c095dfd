package dev.novara.book;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.novara.protocol.Limits;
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
 * 192  pending totals of the PriceTrie
 *      UnlinkQueue
 *      StepRecords
 *      firm records
 *      regions that {@link Layout} assigns, starting with the LevelCache
 * </pre>
 *
 * <p>The structures are static functions of the base address, not objects. The compiled code then
 * needs one register for all of them, and no null or bounds checks. See journal/book-layout.md.
 */
final class BookMemory implements AutoCloseable {
  static final long NULL = 0;

  // Fields of BookState and UndoLog.
  static final int RANK_BOUNDS = 64;
  static final int COMMITTED_RANK_BOUNDS = 72;
  static final int ORDER_CAPACITY = 80;
  static final int UNDO_START = 84;
  static final int UNDO_END = 88;

  // Fields of OrderStore.
  static final int ORDER_COUNT = 92;
  static final int FREE_ORDER = 96;
  static final int REMOVED_HEAD = 100;
  static final int REMOVED_TAIL = 104;
  static final int ORDER_BUCKETS = 112;

  // Fields of PriceTrie.
  static final int NODE_BUCKETS = 128;
  static final int NODE_COUNT = 156;
  static final int FREE_NODE = 160;
  static final int RETAINED_QUEUE = 164;
  static final int RETAINED_MASK = 168;
  static final int RETAINED_LIMIT = 172;
  static final int RETAINED_HEAD = 176;
  static final int RETAINED_TAIL = 180;

  static final int LEVEL_CACHE_MASK = 144;

  // Fields of UnlinkQueue.
  static final int UNLINK_END = 108;

  static final int PENDING_TOTALS = 192;
  static final int UNLINK_QUEUE = PENDING_TOTALS + PriceTrie.PENDING_BYTES;
  static final int STEP_RECORDS = UNLINK_QUEUE + UnlinkQueue.REGION_BYTES;
  static final int FIRM_RECORDS = STEP_RECORDS + StepRecords.REGION_BYTES;
  static final int FIRM_ORDER_COUNTS = FIRM_RECORDS + OrderStore.FIRM_REGION_BYTES;
  static final int FIRST_REGION = FIRM_ORDER_COUNTS + Limits.MAX_FIRMS * Integer.BYTES;

  private static final int CACHE_LINE_BYTES = 64;
  private static final int HUGE_PAGE_BYTES = 2 << 20;
  private static final int MADV_HUGEPAGE = 14;

  /** Assigns offsets to regions before the memory is allocated. */
  static final class Layout {
    private int sizeBytes = FIRST_REGION;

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

  /** Links {@code recordCount} zeroed records into a list through their field {@code linkField}. */
  static void linkRecords(long base, long first, int recordCount, int recordBytes, int linkField) {
    long last = first + (recordCount - 1L) * recordBytes;
    for (long record = first; record < last; record += recordBytes) {
      putReference(base, record + linkField, record + recordBytes);
    }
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
