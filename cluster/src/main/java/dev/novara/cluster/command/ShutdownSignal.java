package dev.novara.cluster.command;

import java.util.concurrent.CountDownLatch;

/** Ends a command that runs until SIGTERM, SIGINT or SIGHUP. */
public final class ShutdownSignal {
  private ShutdownSignal() {}

  /**
   * Runs {@code stopAction} on the signal, and then exits with code 0, because a requested stop is
   * not a failure.
   */
  public static void registerStopAction(Runnable stopAction) {
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  stopAction.run();
                  Runtime.getRuntime().halt(0);
                },
                "shutdown"));
  }

  /** Blocks until the JVM exits. */
  public static void waitForExit() throws InterruptedException {
    new CountDownLatch(1).await();
  }
}
