package dev.novara.sequencer;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.agrona.concurrent.IdleStrategy;

/**
 * Makes the ingress and egress threads spin on the active sequencer and sleep on a standby, so that
 * the sequencers of a host can share two CPUs for them. Both threads use one instance.
 */
final class StandbyIdleStrategy implements IdleStrategy {
  /** Each wake-up of a standby's thread interrupts the active sequencer's, and costs it a round. */
  private static final long SLEEP_NANOS = 50_000_000;

  private final BooleanSupplier isActive;
  private final AtomicInteger sleepingThreadCount = new AtomicInteger();

  StandbyIdleStrategy(BooleanSupplier isActive) {
    this.isActive = isActive;
  }

  boolean areThreadsPolling() {
    return sleepingThreadCount.get() == 0;
  }

  @Override
  public void idle(int workCount) {
    if (workCount == 0) {
      idle();
    }
  }

  @Override
  public void idle() {
    if (isActive.getAsBoolean()) {
      Thread.onSpinWait();
      return;
    }
    sleepingThreadCount.incrementAndGet();
    LockSupport.parkNanos(SLEEP_NANOS);
    sleepingThreadCount.decrementAndGet();
  }

  @Override
  public void reset() {}
}
