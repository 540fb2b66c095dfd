package dev.novara.consensus;

import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Formats and writes messages on its own thread, so that a first use of the formatter cannot delay
 * a failover. It drops messages while its queue is full.
 */
public final class AsyncEventLog implements EventLog, AutoCloseable {
  private static final int QUEUE_CAPACITY = 1024;

  private final Logger logger;
  private final ThreadPoolExecutor executor;

  public AsyncEventLog(Class<?> source) {
    logger = System.getLogger(source.getName());
    executor =
        new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(QUEUE_CAPACITY),
            Thread.ofPlatform().name("event-log").daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    // A thread inherits the CPU affinity of its creator, which must not be a pinned thread.
    executor.prestartCoreThread();
  }

  @Override
  @SuppressWarnings("AnnotateFormatMethod")
  public void log(String format, @Nullable Object... arguments) {
    executor.execute(() -> logger.log(Level.INFO, String.format(format, arguments)));
  }

  /** Writes the queued messages and stops the thread. */
  @Override
  public void close() {
    executor.close();
  }
}
