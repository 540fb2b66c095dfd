package dev.novara.bench.workload;

import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * The orders that one firm has in the book, in ascending order of id, which is also their age.
 *
 * <p>An entry has two words: the id, then bit 0 the side, bits 1-31 the quantity, and bits 32-63
 * the low half of the sequence of the last request that targeted the order. A removal leaves an
 * entry of quantity 0. The newest entries are compacted often, and the others when half are
 * removed.
 */
final class LiveOrders {
  static final int NOT_FOUND = -1;
  static final int RECENT_COUNT = 16;

  private static final int NO_COMPACTION = Integer.MAX_VALUE;
  private static final int MAX_SCAN_COUNT = 128;
  private static final int DRAW_COUNT = 16;
  private static final long QUANTITY_MASK = 0xFFFF_FFFEL;

  private long[] entries;
  private int entryCount;
  private int liveCount;

  /** The entries from this index on are compacted before the next claim that follows a response. */
  private int compactionIndex = NO_COMPACTION;

  private long compactedSequence;
  private int scanIndex;

  /** Indexes below {@link #drawRange} for the next uniform claims, which take them from the end. */
  private final int[] uniformDraws = new int[DRAW_COUNT];

  private int uniformDrawCount;
  private int drawRange;

  /** Keeps the loads of {@link #refillDraws} from being optimized away. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSink;

  LiveOrders(int expectedCount) {
    entries = new long[2 * (expectedCount * 2 + 1024)];
  }

  void clearOrders() {
    entryCount = 0;
    liveCount = 0;
  }

  long getId(int index) {
    return entries[2 * index];
  }

  int getSide(int index) {
    return (int) entries[2 * index + 1] & 1;
  }

  int getQuantity(int index) {
    return (int) entries[2 * index + 1] >>> 1;
  }

  /** Appends an order whose id exceeds all others. {@code sequence} is of an answered request. */
  void addOrder(long id, int side, int quantity, long sequence) {
    if (2 * entryCount == entries.length) {
      compactEntries(0);
      if (4L * entryCount > entries.length * 3L / 2) {
        entries = Arrays.copyOf(entries, entries.length * 2);
      }
    }
    entries[2 * entryCount] = id;
    entries[2 * entryCount + 1] = sequence << 32 | (long) quantity << 1 | side;
    entryCount++;
    liveCount++;
  }

  /** Subtracts {@code quantity}, and returns whether that removed the order. */
  boolean reduceOrder(int index, int quantity) {
    if (quantity < getQuantity(index)) {
      entries[2 * index + 1] -= (long) quantity << 1;
      return false;
    }
    liveCount--;
    entries[2 * index + 1] &= ~QUANTITY_MASK;
    if (entryCount > 2 * liveCount + RECENT_COUNT) {
      compactEntries(0);
    } else if (entryCount - index <= 2 * RECENT_COUNT) {
      compactionIndex = Math.min(compactionIndex, index);
    }
    return true;
  }

  /**
   * Returns the index of the live order {@code id}. It is fastest at or just below {@code hint}.
   */
  int findOrder(long id, int hint) {
    int high = Math.min(hint, entryCount - 1);
    if (high < 0 || getId(high) < id) {
      high = entryCount - 1;
    }
    int low = high;
    for (int stride = 1; low > 0 && getId(low) > id; stride *= 2) {
      high = low - 1;
      low = Math.max(0, low - stride);
    }
    while (low < high && getId(low) < id) {
      int middle = (low + high + 1) >>> 1;
      if (getId(middle) <= id) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low >= 0 && getId(low) == id && getQuantity(low) > 0 ? low : NOT_FOUND;
  }

  /**
   * Chooses the target of the request {@code sequence}. It passes over orders that an unanswered
   * request targets, so a BUSY response needs no update here.
   *
   * @param answeredSequence the sequence of the oldest unanswered request
   */
  int claimTarget(boolean isRecent, SplittableRandom random, long answeredSequence, long sequence) {
    if (answeredSequence != compactedSequence && compactionIndex < entryCount) {
      compactedSequence = answeredSequence;
      compactEntries(compactionIndex);
    }
    long unansweredCount = sequence - answeredSequence;
    int index;
    if (isRecent && unansweredCount > 2 * RECENT_COUNT && entryCount > unansweredCount) {
      // Under load the newest orders are all claimed. The claims then take the orders in turn, and
      // return to the newest when the claims on those have been answered.
      boolean isContinuing = scanIndex < entryCount && entryCount - scanIndex <= unansweredCount;
      index = isContinuing ? scanIndex : entryCount - 1;
    } else if (isRecent) {
      index = entryCount - 1 - drawBelow(random, Math.min(RECENT_COUNT, entryCount));
    } else {
      index = drawUniformIndex(random);
    }
    for (int end = Math.max(0, index - MAX_SCAN_COUNT); index >= end; index--) {
      if (isFree(index, answeredSequence, sequence)) {
        entries[2 * index + 1] = sequence << 32 | (entries[2 * index + 1] & 0xFFFF_FFFFL);
        scanIndex = isRecent ? index - 1 : scanIndex;
        return index;
      }
      if (isRecent && getQuantity(index) == 0) {
        compactionIndex = Math.min(compactionIndex, index);
      }
    }
    scanIndex = isRecent ? index : scanIndex;
    return NOT_FOUND;
  }

  /** Rejects the draws beyond the present entries, which keeps the others uniform. */
  private int drawUniformIndex(SplittableRandom random) {
    while (entryCount > 0) {
      if (uniformDrawCount == 0 || entryCount > drawRange) {
        refillDraws(random);
      }
      int index = uniformDraws[--uniformDrawCount];
      if (index < entryCount) {
        return index;
      }
    }
    return NOT_FOUND;
  }

  /** An old entry is rarely cached, so those of the next claims are loaded together. */
  private void refillDraws(SplittableRandom random) {
    drawRange = Math.min(entryCount + entryCount / 32 + 8, entries.length / 2);
    uniformDrawCount = DRAW_COUNT;
    for (int index = 0; index < DRAW_COUNT; index++) {
      uniformDraws[index] = drawBelow(random, drawRange);
    }
    long sum = 0;
    for (int draw : uniformDraws) {
      sum += entries[2 * draw];
    }
    prefetchSink = sum;
  }

  private static int drawBelow(SplittableRandom random, int range) {
    return (int) (((random.nextLong() >>> 32) * range) >>> 32);
  }

  private boolean isFree(int index, long answeredSequence, long sequence) {
    long state = entries[2 * index + 1];
    long offset = ((state >>> 32) - answeredSequence) & 0xFFFF_FFFFL;
    return (state & QUANTITY_MASK) != 0 && offset >= sequence - answeredSequence;
  }

  private void compactEntries(int fromIndex) {
    int end = 2 * fromIndex;
    for (int offset = end; offset < 2 * entryCount; offset += 2) {
      long state = entries[offset + 1];
      entries[end] = entries[offset];
      entries[end + 1] = state;
      end += 2 * Long.signum(state & QUANTITY_MASK);
    }
    entryCount = end / 2;
    compactionIndex = NO_COMPACTION;
  }
}
