package dev.novara.sequencer.publish;

import dev.novara.protocol.lane.FinalityRecord;

/**
 * Tells clients which event rings of one seat may lack events: from the damage of a lane's files
 * until the {@link EventPublisher} has restarted the ring. Any thread may call it. No method
 * accesses a file that a client can write, so none faults while it holds the lock.
 */
public final class RingDamage {
  private final FinalityRecord record;
  private volatile long repairedLanes;
  private long restartingLanes;

  /** Continues with the damage that earlier processes left in {@code record}. */
  public RingDamage(FinalityRecord record) {
    this.record = record;
  }

  /** Call it before the lane is detached, so that no final step can hide a lost event. */
  public synchronized void markDamaged(int lane) {
    repairedLanes &= ~(1L << lane);
    restartingLanes &= ~(1L << lane);
    record.publishDamagedLanes(record.getDamagedLanes() | 1L << lane);
  }

  /** Records that the lane's files are whole and attached. It ignores a lane without damage. */
  public synchronized void markRepaired(int lane) {
    repairedLanes |= record.getDamagedLanes() & 1L << lane;
  }

  boolean hasRepairedLanes() {
    return repairedLanes != 0;
  }

  /** Returns the lanes whose rings must be restarted, as bits. */
  synchronized long beginRestart() {
    restartingLanes = repairedLanes;
    repairedLanes = 0;
    return restartingLanes;
  }

  /** Declares the lanes of {@link #beginRestart} intact, unless they were damaged meanwhile. */
  synchronized void completeRestart() {
    record.publishDamagedLanes(record.getDamagedLanes() & ~restartingLanes);
  }
}
