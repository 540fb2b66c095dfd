package dev.novara.protocol.runtime;

import org.agrona.concurrent.BusySpinIdleStrategy;
import org.agrona.concurrent.IdleStrategy;
import org.agrona.concurrent.SleepingIdleStrategy;

/** What a polling thread does when it finds no work. */
public enum IdleMode {
  /** Polls without a pause. Each such thread needs a CPU of its own. */
  SPIN,
  /** Sleeps between polls, for hosts with fewer CPUs than threads. It needs a wide bound. */
  SLEEP;

  public static final long SLEEP_NANOS = 100_000;

  public IdleStrategy createIdleStrategy() {
    return this == SPIN ? BusySpinIdleStrategy.INSTANCE : new SleepingIdleStrategy(SLEEP_NANOS);
  }
}
