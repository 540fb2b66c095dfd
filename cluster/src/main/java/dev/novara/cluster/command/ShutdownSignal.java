package dev.novara.cluster.command;

import dev.novara.platform.log.StandardError;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/** Ends a command that runs until SIGTERM, SIGINT or SIGHUP. */
public final class ShutdownSignal {
  private ShutdownSignal() {}

  /**
   * Runs {@code stopAction} on the signal, and then exits with code 0, because a requested stop is
   * not a failure.
   */
  public static void registerStopAction(Runnable stopAction) {
    startUntilSignal(() -> stopAction, () -> {}, true);
  }

  /**
   * Runs {@code starter}, which returns the stop action, and then {@code warmUp}, for which a
   * signal never waits. If either throws, the JVM exits with its own code.
   *
   * @param waitsForStart whether a signal waits for {@code starter}; otherwise the JVM exits at
   *     once
   */
  public static void startUntilSignal(
      Supplier<Runnable> starter, Runnable warmUp, boolean waitsForStart) {
    var stopAction = new CompletableFuture<Runnable>();
    var hasFailed = new AtomicBoolean();
    Runnable hook =
        () -> {
          (waitsForStart ? stopAction.join() : stopAction.getNow(() -> {})).run();
          StandardError.drainBeforeExit();
          if (!hasFailed.get()) {
            Runtime.getRuntime().halt(0);
          }
        };
    Runtime.getRuntime().addShutdownHook(new Thread(hook, "shutdown"));
    try {
      stopAction.complete(starter.get());
      warmUp.run();
    } catch (RuntimeException | Error failure) {
      hasFailed.set(true);
      stopAction.complete(() -> {});
      throw failure;
    }
  }

  /** Blocks until the JVM exits. */
  public static void waitForExit() throws InterruptedException {
    new CountDownLatch(1).await();
  }
}
