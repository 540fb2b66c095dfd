package dev.novara.cli.replay;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Runs tasks in parallel, and passes their results to one consumer in the order of submission.
 * After a failure nothing more is consumed, and a later call throws the exception.
 */
final class OrderedExecutor<T> {
  private static final int MAX_PENDING_COUNT = 16;

  /** More threads only delay the compiler and the book. See journal/replay-speed.md. */
  private static final int MAX_THREAD_COUNT = 6;

  private static final Executor WORKERS =
      Executors.newFixedThreadPool(
          Math.clamp(Runtime.getRuntime().availableProcessors(), 2, MAX_THREAD_COUNT),
          Thread.ofPlatform().name("replay-worker").daemon().factory());

  private final Consumer<T> consumer;
  private final Queue<CompletableFuture<Void>> pending = new ArrayDeque<>();
  private CompletableFuture<Void> last = CompletableFuture.completedFuture(null);

  OrderedExecutor(Consumer<T> consumer) {
    this.consumer = consumer;
  }

  /** Blocks while too many results are pending. */
  void submitTask(Supplier<T> task) {
    waitForPendingCount(MAX_PENDING_COUNT - 1);
    last =
        last.thenAcceptBothAsync(
            CompletableFuture.supplyAsync(task, WORKERS),
            (_, result) -> consumer.accept(result),
            WORKERS);
    pending.add(last);
  }

  void waitUntilConsumed() {
    waitForPendingCount(0);
  }

  private void waitForPendingCount(int maxCount) {
    while (pending.size() > maxCount) {
      joinTask(pending.remove());
    }
  }

  /** Waits for {@code task}, and throws its own exception if it has failed. */
  static void joinTask(CompletableFuture<Void> task) {
    try {
      task.join();
    } catch (CompletionException exception) {
      throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
    }
  }
}
