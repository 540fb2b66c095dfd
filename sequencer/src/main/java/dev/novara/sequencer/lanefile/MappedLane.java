package dev.novara.sequencer.lanefile;

import dev.novara.protocol.lane.LaneLayout;
import dev.novara.protocol.runtime.DetachableMapping;
import dev.novara.sequencer.publish.RingDamage;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/**
 * The two files of a lane that its client can write. While the lane is detached, the sequencer sees
 * private memory instead: it finds no requests, and nobody reads its events.
 */
final class MappedLane {
  private final int index;
  private final int boundNanos;
  private final RingDamage ringDamage;
  private final DetachableMapping requests;
  private final DetachableMapping events;
  private final AtomicBoolean isModified = new AtomicBoolean();
  private volatile boolean isDetached = true;

  MappedLane(
      int index,
      DetachableMapping requests,
      DetachableMapping events,
      RingDamage ringDamage,
      int boundNanos) {
    this.boundNanos = boundNanos;
    this.index = index;
    this.ringDamage = ringDamage;
    this.requests = requests;
    this.events = events;
  }

  boolean isDetached() {
    return isDetached;
  }

  synchronized void markModified() {
    markDamaged();
    isModified.set(true);
  }

  /** Makes the lane's client distrust this seat's event ring. */
  void markDamaged() {
    ringDamage.markDamaged(index);
  }

  /** Has the event ring restarted, unless the lane was detached or modified again. */
  synchronized void markRepaired() {
    if (!isDetached && !isModified.get()) {
      ringDamage.markRepaired(index);
    }
  }

  /** Returns true if {@link #markModified} was called since the last call. */
  boolean consumeModification() {
    return isModified.getAndSet(false);
  }

  /**
   * Detaches the tail word one bound before the slots. A round that has read a request thus writes
   * its response to the file, or loses to a guard; otherwise an applied request would look BUSY.
   */
  synchronized void detachFiles() {
    if (!isDetached) {
      markDamaged();
      isDetached = true;
      events.detachFile();
      requests.detachPrefix(LaneLayout.getTailOffset(index) + Long.BYTES);
      long endNanos = System.nanoTime() + boundNanos;
      while (endNanos - System.nanoTime() > 0) {
        LockSupport.parkNanos(endNanos - System.nanoTime());
      }
      requests.detachFile();
    }
  }

  synchronized void attachFiles() {
    isDetached = false;
    events.attachFile();
    requests.attachFile();
  }

  /** Returns false if an access to the lane would raise SIGBUS. */
  boolean populatePages() {
    return requests.populatePages() && events.populatePages();
  }

  /** See {@link DetachableMapping#repairFile}. */
  boolean repairFiles() {
    return requests.repairFile() && events.repairFile();
  }
}
