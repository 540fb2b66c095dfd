package dev.novara.sequencer.lanefile;

import dev.novara.platform.file.BusErrors;
import dev.novara.platform.file.ModificationWatcher;
import dev.novara.platform.log.StandardError;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.concurrent.Agent;

/**
 * Detects damage to lane files, detaches a lane that is damaged repeatedly, and ends the process
 * after a SIGBUS that no such damage explains.
 *
 * <p>It must run while another thread is faulting. So it creates no objects, accesses no mapped
 * file, and leaves the calls that a client can block to the {@link LaneFileRestorer}. It counts
 * time in its own ticks, so a pause of the process is one tick.
 */
final class LaneFileMonitor implements Agent {
  private static final int TICK_MILLIS = 10;
  private static final long TICK_NANOS = TICK_MILLIS * 1_000_000L;

  /** Damage explains the signals within this many ticks before or after it. */
  private static final int GRACE_TICKS = 100;

  /** Limits the CPU time that a client can cause with modifications of a detached lane. */
  private static final long BACK_OFF_NANOS = 1_000_000;

  private static final long NO_TICK = -1;

  private final MappedLane[] lanes;
  private final ModificationWatcher watcher;
  private final Int2IntHashMap lanesByWatchId;
  private final Runnable restorerSignal;
  private final IntConsumer eventListener = this::onModification;
  private long tickNanos = System.nanoTime();
  private long tick;
  private long lastDamageTick = -GRACE_TICKS;
  private long unexplainedSignalTick = NO_TICK;
  private boolean hasNewDamage;

  LaneFileMonitor(
      MappedLane[] lanes,
      ModificationWatcher watcher,
      Int2IntHashMap lanesByWatchId,
      Runnable restorerSignal) {
    this.lanes = lanes;
    this.watcher = watcher;
    this.lanesByWatchId = lanesByWatchId;
    this.restorerSignal = restorerSignal;
  }

  /** Blocks for up to one tick. */
  @Override
  public int doWork() {
    hasNewDamage = false;
    int eventCount = watcher.pollEvents(TICK_MILLIS, eventListener);
    for (MappedLane lane : lanes) {
      if (lane.isDraining()) {
        lane.continueDetachment();
      }
    }
    long nowNanos = System.nanoTime();
    if (nowNanos - tickNanos >= TICK_NANOS) {
      tickNanos = nowNanos;
      advanceTick();
    }
    if (hasNewDamage) {
      restorerSignal.run();
    } else if (eventCount > 0) {
      LockSupport.parkNanos(BACK_OFF_NANOS);
    }
    return eventCount;
  }

  @Override
  public String roleName() {
    return "lane-monitor";
  }

  private void onModification(int watchId) {
    recordDamage(lanesByWatchId.get(watchId));
  }

  private void recordDamage(int laneIndex) {
    MappedLane lane = lanes[laneIndex];
    lane.markModified();
    if (lane.isDetached() && !lane.isDraining()) {
      return;
    }
    hasNewDamage = true;
    lastDamageTick = tick;
    unexplainedSignalTick = NO_TICK;
    if (!lane.isDetached() && lane.getDamageLimit().recordModification(tickNanos)) {
      lane.detachFiles();
    }
  }

  private void advanceTick() {
    tick++;
    if (BusErrors.consumeSignal()) {
      if (tick - lastDamageTick > GRACE_TICKS && unexplainedSignalTick == NO_TICK) {
        unexplainedSignalTick = tick;
      }
      // The kernel reports a truncation only when it has ended, and the repair may be blocked.
      for (int laneIndex = 0; laneIndex < lanes.length; laneIndex++) {
        if (!lanes[laneIndex].isDetached() && !lanes[laneIndex].populatePages()) {
          recordDamage(laneIndex);
        }
      }
    }
    if (unexplainedSignalTick != NO_TICK && tick - unexplainedSignalTick >= GRACE_TICKS) {
      System.err.println(
          "novara: SIGBUS, and no lane file is damaged; check the other mapped files");
      StandardError.drainBeforeExit();
      BusErrors.terminateProcess();
    }
  }
}
