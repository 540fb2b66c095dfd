package dev.novara.bench;

import java.util.concurrent.CancellationException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Waits on the monotonic clock. An interrupt ends a wait with a {@link CancellationException}. */
public final class Deadlines {
  private static final long POLL_INTERVAL_NANOS = 5_000_000;

  private Deadlines() {}

  public static void sleepUntil(long deadlineNanos) {
    while (System.nanoTime() < deadlineNanos) {
      LockSupport.parkNanos(deadlineNanos - System.nanoTime());
      if (Thread.currentThread().isInterrupted()) {
        throw new CancellationException("interrupted while waiting");
      }
    }
  }

  /** Polls {@code condition}, and returns false if it is still false after {@code timeoutNanos}. */
  public static boolean waitUntil(BooleanSupplier condition, long timeoutNanos) {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - startNanos > timeoutNanos) {
        return false;
      }
      sleepUntil(System.nanoTime() + POLL_INTERVAL_NANOS);
    }
    return true;
  }
}
