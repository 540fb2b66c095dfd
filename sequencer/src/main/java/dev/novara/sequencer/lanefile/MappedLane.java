package dev.novara.sequencer.lanefile;

import dev.novara.platform.file.DetachableMapping;
import dev.novara.protocol.lane.EventRing;
import dev.novara.protocol.lane.LaneLayout;
import dev.novara.sequencer.publish.RingDamage;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;

/**
 * The two files of a lane that its client can write. While the lane is detached, the sequencer sees
 * private memory instead: it finds no requests, and nobody reads its events.
 */
final class MappedLane {
  /** The duty cycle that is in progress, and the one that sees the tail word change to 0. */
  private static final int DRAIN_CYCLE_COUNT = 2;

  private final int index;
  private final LongSupplier roundCycleCount;
  private final RingDamage ringDamage;
  private final DetachableMapping requests;
  private final DetachableMapping events;
  private final AtomicBoolean isModified = new AtomicBoolean();
  private final DamageLimit damageLimit = new DamageLimit();
  private volatile boolean isDetached = true;

  /** True while the tail word is detached and the slots are not. */
  private volatile boolean isDraining;

  private long drainStartCycleCount;

  /**
   * @param roundCycleCount returns how many duty cycles the round thread has started
   */
  MappedLane(
      int index,
      DetachableMapping requests,
      DetachableMapping events,
      RingDamage ringDamage,
      LongSupplier roundCycleCount) {
    this.roundCycleCount = roundCycleCount;
    this.index = index;
    this.ringDamage = ringDamage;
    this.requests = requests;
    this.events = events;
  }

  DamageLimit getDamageLimit() {
    return damageLimit;
  }

  boolean isDetached() {
    return isDetached;
  }

  boolean isDraining() {
    return isDraining;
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
   * Detaches the event file and the tail word. The slots stay attached until {@link
   * #continueDetachment} finds that the current round has ended, because that round must still
   * write its responses to the file, and clear them there if it loses.
   */
  synchronized void detachFiles() {
    if (!isDetached) {
      markDamaged();
      isDraining = true;
      isDetached = true;
      events.detachFile();
      requests.detachPrefix(LaneLayout.getTailOffset(index) + Long.BYTES);
      drainStartCycleCount = roundCycleCount.getAsLong();
      continueDetachment();
    }
  }

  /**
   * Detaches the slots once no round uses them. Until then it detaches only the pages on which the
   * round thread would fault. Their slots are erased in the file, which the client detects.
   */
  synchronized void continueDetachment() {
    if (!isDraining) {
      return;
    }
    if (roundCycleCount.getAsLong() - drainStartCycleCount >= DRAIN_CYCLE_COUNT) {
      requests.detachFile();
      isDraining = false;
    } else {
      requests.detachFaultingPages();
    }
  }

  synchronized void attachFiles() {
    isDetached = false;
    isDraining = false;
    events.attachFile();
    requests.attachFile();
  }

  /** Invalidates this seat's ring in the open event file. */
  void invalidateRing(long firstIntactOffset) {
    EventRing.invalidateInFile(events.getChannel(), firstIntactOffset);
  }

  /** Opens the files that have replaced the lane's. It must be detached, and not draining. */
  void reopenFiles() {
    requests.reopenFile();
    events.reopenFile();
  }

  /** Returns false if an access to the lane would raise SIGBUS. */
  boolean populatePages() {
    return requests.populatePages() && events.populatePages();
  }

  /** Maps no page, so a further truncation of a detached lane's file stalls no round. */
  void restoreSizes() {
    requests.restoreSize();
    events.restoreSize();
  }

  /** See {@link DetachableMapping#repairFile}. */
  boolean repairFiles() {
    return requests.repairFile() && events.repairFile();
  }
}
