package dev.novara.book;

import static dev.novara.book.BookMemory.NULL;
import static dev.novara.book.BookMemory.RECENT_LENGTH;
import static dev.novara.book.BookMemory.RECENT_RINGS;
import static dev.novara.book.BookMemory.getReference;
import static dev.novara.book.BookMemory.putReference;
import static dev.novara.book.FirmTable.DIRECT_COUNT;
import static dev.novara.book.FirmTable.RECENT_HEAD;
import static dev.novara.book.FirmTable.RECENT_TAIL;
import static org.agrona.UnsafeApi.getInt;
import static org.agrona.UnsafeApi.getLong;
import static org.agrona.UnsafeApi.putInt;
import static org.agrona.UnsafeApi.putLong;

import dev.novara.protocol.Limits;
import org.agrona.BitUtil;

/**
 * A ring for each firm with its newest orders, by ascending id. Most orders are removed through
 * their handles while they are here, and never cost the {@link OrderIndex} anything. An entry is an
 * id and then its order, or NULL once that is freed. The order's chain field holds the negated
 * offset of that reference.
 *
 * <p>A firm whose recent order is sought by id evidently sends no handles, as in a replay. Its next
 * orders go directly to the index.
 */
final class RecentOrders {
  private static final int ORDER = 8;
  private static final int ENTRY_BYTES = 12;
  private static final int MIN_LENGTH = 2;
  private static final int MAX_LENGTH = 128;
  private static final int BOOK_CAPACITY_PER_ENTRY = 1024;
  private static final int DIRECT_ORDER_COUNT = 4096;

  private final int length;
  private final int region;

  RecentOrders(BookMemory.Layout layout, int orderCapacity) {
    length =
        BitUtil.findNextPositivePowerOfTwo(
            Math.clamp(orderCapacity / BOOK_CAPACITY_PER_ENTRY, MIN_LENGTH, MAX_LENGTH));
    // The odd stride keeps the firms' first entries out of one cache set.
    region = layout.reserveRegion(Limits.MAX_FIRMS * (length + 1), ENTRY_BYTES);
  }

  void initialize(long base) {
    putInt(base + RECENT_LENGTH, length);
    putReference(base, RECENT_RINGS, region);
  }

  /** Registers the newest order of its firm, and returns whether that bypassed the ring. */
  static boolean addOrder(long base, long order) {
    int firm = OrderStore.getFirm(base, order);
    long record = FirmTable.getRecord(base, firm);
    if (getInt(record + DIRECT_COUNT) > 0) {
      putInt(record + DIRECT_COUNT, getInt(record + DIRECT_COUNT) - 1);
      OrderIndex.queueInsertion(base, order, firm, OrderStore.getId(base, order));
      return true;
    }
    int tail = getInt(record + RECENT_TAIL);
    long entry = getEntry(base, firm, tail);
    if (tail - getInt(record + RECENT_HEAD) == getInt(base + RECENT_LENGTH)) {
      releaseOldest(base, record, firm, entry);
    }
    putInt(record + RECENT_TAIL, tail + 1);
    putLong(base + entry, OrderStore.getId(base, order));
    putReference(base, entry + ORDER, order);
    putReference(base, order + OrderStore.CHAIN, -(entry + ORDER));
    return false;
  }

  /** Loads the entry that {@link #addOrder} will use, and returns a meaningless value. */
  static long touchNextEntry(long base, long order) {
    int firm = OrderStore.getFirm(base, order);
    int tail = getInt(FirmTable.getRecord(base, firm) + RECENT_TAIL);
    return getReference(base, getEntry(base, firm, tail) + ORDER);
  }

  /** Removes a registered order and returns true, or else makes sure that the index has it. */
  static boolean tryRemoveOrder(long base, long order) {
    long chain = OrderStore.getNextInChain(base, order);
    if (chain >= 0) {
      return false;
    }
    if (getReference(base, -chain) != order) {
      OrderIndex.insertQueued(base);
      return false;
    }
    putReference(base, -chain, NULL);
    return true;
  }

  /** Forgets the id of the firm's newest order, so that a lower one may follow after a rollback. */
  static void dropNewest(long base, int firm) {
    long record = FirmTable.getRecord(base, firm);
    putInt(record + RECENT_TAIL, getInt(record + RECENT_TAIL) - 1);
  }

  /** Returns whether only the ring can hold {@code id}. Otherwise only the index can. */
  static boolean mayHoldId(long base, int firm, long id) {
    long record = FirmTable.getRecord(base, firm);
    int head = getInt(record + RECENT_HEAD);
    return head != getInt(record + RECENT_TAIL) && id >= getLong(base + getEntry(base, firm, head));
  }

  /** Returns the live order with {@code id}, or NULL. The ring must not be empty. */
  static long findOrder(long base, int firm, long id) {
    long record = FirmTable.getRecord(base, firm);
    int head = getInt(record + RECENT_HEAD);
    int position = getInt(record + RECENT_TAIL) - 1;
    // The search starts at the newest entries, which are cached and most often hold the id.
    int stride = 1;
    for (; position - head > stride && getId(base, firm, position - stride) >= id; stride *= 2) {
      position -= stride;
    }
    for (; stride > 0; stride /= 2) {
      if (position - head >= stride && getId(base, firm, position - stride) >= id) {
        position -= stride;
      }
    }
    long order = getReference(base, getEntry(base, firm, position) + ORDER);
    if (!OrderStore.isOrder(base, order, firm, id)) {
      return NULL;
    }
    bypassRing(base, firm);
    return order;
  }

  /** Makes the firm's present and next orders go to the index. */
  static void bypassRing(long base, int firm) {
    releaseAll(base, firm);
    putInt(FirmTable.getRecord(base, firm) + DIRECT_COUNT, DIRECT_ORDER_COUNT);
  }

  static void releaseAll(long base, int firm) {
    long record = FirmTable.getRecord(base, firm);
    while (getInt(record + RECENT_HEAD) != getInt(record + RECENT_TAIL)) {
      releaseOldest(base, record, firm, getEntry(base, firm, getInt(record + RECENT_HEAD)));
    }
    OrderIndex.insertQueued(base);
  }

  private static void releaseOldest(long base, long record, int firm, long entry) {
    putInt(record + RECENT_HEAD, getInt(record + RECENT_HEAD) + 1);
    OrderIndex.queueInsertion(base, getReference(base, entry + ORDER), firm, getLong(base + entry));
  }

  private static long getId(long base, int firm, int position) {
    return getLong(base + getEntry(base, firm, position));
  }

  private static long getEntry(long base, long firm, int position) {
    long length = getInt(base + RECENT_LENGTH);
    return getReference(base, RECENT_RINGS)
        + (firm * (length + 1) + (position & (length - 1))) * ENTRY_BYTES;
  }
}
