package dev.novara.platform.thread;

import java.util.concurrent.locks.LockSupport;
import org.agrona.concurrent.IdleStrategy;
import org.jspecify.annotations.Nullable;

/** Parks an idle thread until another one signals it, or until a timeout. */
public final class WakeUpSignal implements IdleStrategy {
  private final long timeoutNanos;
  private volatile @Nullable Thread idleThread;

  public WakeUpSignal(long timeoutNanos) {
    this.timeoutNanos = timeoutNanos;
  }

  public void signal() {
    LockSupport.unpark(idleThread);
  }

  @Override
  public void idle(int workCount) {
    if (workCount == 0) {
      idle();
    }
  }

  @Override
  public void idle() {
    if (idleThread == null) {
      // A signal before this point was lost, so the caller checks for work once more.
      idleThread = Thread.currentThread();
    } else {
      LockSupport.parkNanos(timeoutNanos);
    }
  }

  @Override
  public void reset() {
    // The timeout is constant.
  }
}
