package dev.novara.protocol.net;

import java.time.Duration;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.agrona.CloseHelper;

/**
 * Starts the threads that exchange and verify member lists. A thread inherits the CPUs and the
 * priority of its creator, so a pinned or real-time thread must not start them itself.
 */
final class MemberTasks {
  private static final ScheduledThreadPoolExecutor LAUNCHER =
      new ScheduledThreadPoolExecutor(
          1, Thread.ofPlatform().name("member-launcher").daemon().factory());

  private MemberTasks() {}

  /** Call it at the start of a server, before any thread is pinned. */
  static void startLauncher() {
    LAUNCHER.prestartCoreThread();
  }

  static void startTask(Runnable task) {
    LAUNCHER.execute(() -> Thread.ofPlatform().name("member-list").daemon().start(task));
  }

  /** Ends every blocked call on {@code socket} after {@code timeout}. */
  static void scheduleClose(AutoCloseable socket, Duration timeout) {
    var unused =
        LAUNCHER.schedule(
            () -> CloseHelper.quietClose(socket), timeout.toNanos(), TimeUnit.NANOSECONDS);
  }
}
