package dev.novara.client.recovery;

import java.lang.invoke.VarHandle;
import java.util.stream.LongStream;
import org.agrona.UnsafeApi;

/**
 * A ring, in the state file, of results or events that are neither final nor revoked. Every entry
 * starts with a header word whose high half is the epoch, then the step, then a clock reading.
 */
public final class OpenQueue {
  public static final int HEADER_OFFSET = 0;
  public static final int STEP_OFFSET = 8;
  public static final int TIME_OFFSET = 16;

  private final long address;
  private final int capacity;
  private final int entryBytes;
  private final long outcomeEndAddress;

  /** The oldest open entry. */
  public long head;

  /** Entries below it were reported as delayed, or have ended. */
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
        UnsafeApi.putLong(getEntryAddress(index) + TIME_OFFSET, timeNanos);
      }
    }
  }

  public long getTimeNanos(long index) {
    return UnsafeApi.getLong(getEntryAddress(index) + TIME_OFFSET);
  }
}
