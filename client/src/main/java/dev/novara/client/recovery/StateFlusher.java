package dev.novara.client.recovery;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * Makes the sequence floor and the event epoch survive a power loss. Events that are repeated after
 * one keep their sequence numbers only within the epoch that the file names, so the events of an
 * epoch wait for its flush.
 */
public final class StateFlusher implements AutoCloseable {
  public static final CompletableFuture<Void> NO_FLUSH = CompletableFuture.completedFuture(null);

  private final Supplier<CompletableFuture<Void>> flushStarter;
  private CompletableFuture<Void> lastFlush = NO_FLUSH;
  private int lastFlushEpoch = -1;
  private int flushedEpoch = -1;

  public StateFlusher(Supplier<CompletableFuture<Void>> flushStarter) {
    this.flushStarter = flushStarter;
  }

  /**
   * Returns true if the disk has {@code epoch}, the committed event epoch, and otherwise keeps a
   * flush in progress. After a failed flush, each call throws.
   */
  public boolean pollFlush(int epoch) {
    while (epoch != flushedEpoch && lastFlush.isDone()) {
      Futures.joinUnwrapped(lastFlush);
      flushedEpoch = lastFlushEpoch;
      if (epoch != flushedEpoch) {
        lastFlush = flushStarter.get();
        lastFlushEpoch = epoch;
      }
    }
    return epoch == flushedEpoch;
  }

  /** Runs {@code heartbeat} every {@code intervalNanos} until the disk has {@code epoch}. */
  public void waitForFlush(int epoch, Runnable heartbeat, long intervalNanos) {
    if (!pollFlush(epoch)) {
      Thread caller = Thread.currentThread();
      var unused = lastFlush.whenComplete((_, _) -> LockSupport.unpark(caller));
      do {
        heartbeat.run();
        LockSupport.parkNanos(intervalNanos);
      } while (!pollFlush(epoch));
    }
  }

  /** Waits for the last flush, because a file cannot be unmapped during one. */
  @Override
  public void close() {
    Futures.joinUnwrapped(lastFlush);
  }
}
