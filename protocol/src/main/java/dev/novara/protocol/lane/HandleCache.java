package dev.novara.protocol.lane;

import org.agrona.BitUtil;

/**
 * The handles of a lane's resting orders, which let the sequencer find a target without a lookup.
 * It may forget or confuse one, because the sequencer checks each handle against the target's id.
 *
 * <p>Most orders are canceled while they are in the small table, which stays in the processor's
 * cache. An order that outlives it moves to the large one, which has four ways. An entry is 32 bits
 * of the order's key, and then its handle.
 */
final class HandleCache {
  private static final int RECENT_COUNT = 2048;
  private static final int WAY_COUNT = 4;
  private static final int MAX_OLD_COUNT = 1 << 19;

  /** One lane can hold a large part of the book, and a fuller table forgets more. */
  private static final int ORDERS_PER_OLD_ENTRY = 3;

  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final long[] recentEntries = new long[RECENT_COUNT];
  private final long[] oldEntries;

  /** A handle is valid only for the sequencer that gave it, so the keys depend on its epoch. */
  private int epoch;

  HandleCache(int bookCapacity) {
    int count = Math.clamp(bookCapacity / ORDERS_PER_OLD_ENTRY, WAY_COUNT, MAX_OLD_COUNT);
    oldEntries = new long[BitUtil.findNextPositivePowerOfTwo(count)];
  }

  void addHandle(int responseEpoch, int firm, long orderId, int handle) {
    epoch = responseEpoch;
    int key = computeKey(firm, orderId);
    long evicted = recentEntries[key & (RECENT_COUNT - 1)];
    recentEntries[key & (RECENT_COUNT - 1)] = (long) key << Integer.SIZE | handle;
    if (evicted != 0) {
      int index = getOldIndex((int) (evicted >>> Integer.SIZE));
      int way = WAY_COUNT - 1;
      while (way > 0 && oldEntries[index ^ way] != 0) {
        way--;
      }
      oldEntries[index ^ way] = evicted;
    }
  }

  /** Frees the entry of a removed order. {@code orderId} may be 0. */
  void removeHandle(int firm, long orderId) {
    int key = computeKey(firm, orderId);
    if ((int) (recentEntries[key & (RECENT_COUNT - 1)] >>> Integer.SIZE) == key) {
      recentEntries[key & (RECENT_COUNT - 1)] = 0;
    } else if (orderId != 0) {
      int index = findOldIndex(key);
      if (index >= 0) {
        oldEntries[index] = 0;
      }
    }
  }

  /** Returns the handle, or 0 if it is unknown or {@code orderId} is 0. */
  int findHandle(int firm, long orderId) {
    int key = computeKey(firm, orderId);
    long entry = recentEntries[key & (RECENT_COUNT - 1)];
    int targetMask = (int) (-orderId >> 63);
    // One test for both common cases, a recent order and no target, which alternate unpredictably.
    if ((((int) (entry >>> Integer.SIZE) ^ key) & targetMask) == 0) {
      return (int) entry & targetMask;
    }
    int index = findOldIndex(key);
    return index < 0 ? 0 : (int) oldEntries[index];
  }

  /** Returns -1 if the large table lacks {@code key}. */
  private int findOldIndex(int key) {
    for (int way = WAY_COUNT - 1; way >= 0; way--) {
      int index = getOldIndex(key) ^ way;
      if ((int) (oldEntries[index] >>> Integer.SIZE) == key) {
        return index;
      }
    }
    return -1;
  }

  private int computeKey(int firm, long orderId) {
    return (int) (((orderId + ((long) firm << 51) + ((long) epoch << 37)) * MULTIPLIER) >>> 32);
  }

  private int getOldIndex(int key) {
    return key & (oldEntries.length - 1);
  }
}
