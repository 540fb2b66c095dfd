package dev.novara.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;

/** Keeps a client connected while the library waits for a disk. */
final class BlockingCalls {
  private BlockingCalls() {}

  /** Runs {@code call} on another thread, and {@code heartbeat} on this one until it has ended. */
  static void runWithHeartbeats(Runnable call, Runnable heartbeat, long intervalNanos) {
    Thread caller = Thread.currentThread();
    var result =
        CompletableFuture.runAsync(
            call, task -> Thread.ofPlatform().name("novara-flush").daemon().start(task));
    var unused = result.whenComplete((_, _) -> LockSupport.unpark(caller));
    while (!result.isDone()) {
      heartbeat.run();
      LockSupport.parkNanos(intervalNanos);
    }
    try {
      result.join();
    } catch (CompletionException exception) {
      throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
    }
  }
}
