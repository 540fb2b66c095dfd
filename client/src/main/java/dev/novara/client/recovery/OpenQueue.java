package dev.novara.client.recovery;

import java.lang.invoke.VarHandle;
import java.util.stream.LongStream;
import org.agrona.UnsafeApi;

/**
 * A ring, in the state file, of results or events that are neither final nor revoked. Every entry
 * starts with a header word whose high half is the epoch, then the step, then a clock reading. In
 * an {@linkplain ClientState#hasInheritedEntries inherited} entry that is decided, a negative mark
 * replaces that reading.
 */
public final class OpenQueue {
  public static final int HEADER_OFFSET = 0;
  public static final int STEP_OFFSET = 8;
  public static final int TIME_OFFSET = 16;

  /** The inherited entry needs no further callback. */
  private static final long ENDED_MARK = -1;

  /** The inherited entry is final, and gets that outcome when the replay has passed its step. */
  private static final long PENDING_MARK = -2;

  private final long address;
  private final int capacity;
  private final int entryBytes;
  private final long outcomeEndAddress;

  /** The oldest open entry. */
  public long head;

  /**
   * Entries below it were reported as delayed, or have ended. Inherited entries from it on may not
   * have been passed to the listener.
   */
  public long delayedEnd;

  /** Entries below it were passed to the listener. */
  public long deliveredEnd;

  OpenQueue(long address, int capacity, int entryBytes, long outcomeEndAddress) {
    this.outcomeEndAddress = outcomeEndAddress;
    this.address = address;
    this.capacity = capacity;
    this.entryBytes = entryBytes;
  }

  /** Entries below it may have had their outcome callback, in an interrupted poll too. */
  public long getOutcomeEnd() {
    return UnsafeApi.getLong(outcomeEndAddress);
  }

  /**
   * Records, before the callback and without a commit, that the head's outcome is being reported.
   */
  public void markHeadDecided() {
    UnsafeApi.putLong(outcomeEndAddress, Math.max(getOutcomeEnd(), head + 1));
    // The callback's own stores must not become visible first.
    VarHandle.storeStoreFence();
  }

  public void removeHead() {
    head++;
    delayedEnd = Math.max(delayedEnd, head);
  }

  /** Records the decision on an inherited entry, after its callbacks. */
  public void markInheritedEntry(long index, boolean isEnded) {
    storeTime(index, isEnded ? ENDED_MARK : PENDING_MARK);
    delayedEnd = Math.max(delayedEnd, index + 1);
  }

  /** Returns whether entry {@code index} is inherited and decided. */
  public boolean isMarked(long index) {
    return isEnded(index) || getTimeNanos(index) == PENDING_MARK;
  }

  /** Returns whether entry {@code index} is inherited, and needs no further callback. */
  public boolean isEnded(long index) {
    return getTimeNanos(index) == ENDED_MARK;
  }

  public void dropEndedEntries() {
    while (head < deliveredEnd && isEnded(head)) {
      removeHead();
    }
  }

  boolean hasUndecidedEntry() {
    long index = head;
    while (index < deliveredEnd && isMarked(index)) {
      index++;
    }
    return index < deliveredEnd;
  }

  /** Makes the next replay decide them again, because a restore can have removed their steps. */
  void reopenPendingEntries() {
    for (long index = head; index < deliveredEnd; index++) {
      if (getTimeNanos(index) == PENDING_MARK) {
        storeTime(index, 0);
      }
    }
  }

  /** Removes the oldest entries while their step is at most {@code lastStep}. */
  void dropEntriesThrough(long lastStep) {
    while (head < deliveredEnd && getStep(head) <= lastStep) {
      removeHead();
    }
  }

  /** Makes {@code end} the head of an empty queue. */
  void dropEntriesBelow(long end) {
    head = end;
    delayedEnd = end;
    deliveredEnd = end;
  }

  public int getCapacity() {
    return capacity;
  }

  public long getEntryAddress(long index) {
    return address + (index & (capacity - 1)) * entryBytes;
  }

  public int getEpoch(long index) {
    return (int) (UnsafeApi.getLong(getEntryAddress(index) + HEADER_OFFSET) >>> 32);
  }

  public long getStep(long index) {
    return UnsafeApi.getLong(getEntryAddress(index) + STEP_OFFSET);
  }

  /**
   * Returns the lowest step from the head to below {@code end}, or {@link Long#MAX_VALUE}. Entries
   * that are about to be revoked can have higher steps than those of the next epoch.
   */
  long findMinStep(long end) {
    if (head == end) {
      return Long.MAX_VALUE;
    }
    return getEpoch(head) == getEpoch(end - 1)
        ? getStep(head)
        : LongStream.range(head, end).map(this::getStep).min().orElseThrow();
  }

  /** Returns whether a delivered entry of (epoch, step) is open. Entries ascend by both. */
  boolean containsEntry(int epoch, long step) {
    long low = head;
    long high = deliveredEnd;
    while (low < high) {
      long middle = low + (high - low) / 2;
      if (getEpoch(middle) == epoch ? getStep(middle) < step : getEpoch(middle) < epoch) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low < deliveredEnd && getEpoch(low) == epoch && getStep(low) == step;
  }

  /** Gives {@code timeNanos} to each entry from the head to below {@code end} with a later time. */
  void limitTimes(long end, long timeNanos) {
    for (long index = head; index < end; index++) {
      if (getTimeNanos(index) - timeNanos > 0) {
        storeTime(index, timeNanos);
      }
    }
  }

  private void storeTime(long index, long timeWord) {
    UnsafeApi.putLongRelease(null, getEntryAddress(index) + TIME_OFFSET, timeWord);
  }

  public long getTimeNanos(long index) {
    return UnsafeApi.getLong(getEntryAddress(index) + TIME_OFFSET);
  }
}
