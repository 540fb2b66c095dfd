package dev.novara.platform.process;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.novara.protocol.IoErrors;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * Shows that a process runs where its id does not: to a reader in another PID namespace, and while
 * its cgroup may be frozen.
 *
 * @param namespaceId the inode of the writer's PID namespace, at offset 0
 * @param timeMillis the UTC time of the last heartbeat, which no time namespace shifts, at offset 8
 */
public record ProcessHeartbeat(long namespaceId, long timeMillis) {
  private static final Path NAMESPACE_PATH = Path.of("/proc/self/ns/pid");
  private static final int TIME_OFFSET = 8;
  private static final long INTERVAL_NANOS = 100_000_000;
  private static final long TIMEOUT_MILLIS = 1_000;

  /** Returns whether the writer is outside this PID namespace, and neither paused nor exited. */
  public boolean isRunningInOtherNamespace(long nowMillis) {
    return Math.abs(nowMillis - timeMillis) <= TIMEOUT_MILLIS && namespaceId != readNamespaceId();
  }

  /**
   * Returns whether the writer has stopped. If this heartbeat is not recent, it calls {@code
   * nextHeartbeat} for up to three intervals, because the clock can have been set.
   */
  public boolean isStalled(Supplier<ProcessHeartbeat> nextHeartbeat) {
    if (timeMillis == 0 || Math.abs(System.currentTimeMillis() - timeMillis) <= TIMEOUT_MILLIS) {
      return false;
    }
    long deadlineNanos = System.nanoTime() + 3 * INTERVAL_NANOS;
    while (System.nanoTime() - deadlineNanos < 0 && nextHeartbeat.get().equals(this)) {
      LockSupport.parkNanos(INTERVAL_NANOS / 4);
    }
    return nextHeartbeat.get().equals(this);
  }

  static ProcessHeartbeat readFrom(MemorySegment segment) {
    return new ProcessHeartbeat(segment.get(JAVA_LONG, 0), segment.get(JAVA_LONG, TIME_OFFSET));
  }

  /** Writes heartbeats to {@code segment} until the process exits. */
  static void startWriter(MemorySegment segment) {
    segment.set(JAVA_LONG, 0, readNamespaceId());
    segment.set(JAVA_LONG, TIME_OFFSET, System.currentTimeMillis());
    Thread.ofPlatform().name("heartbeat").daemon().start(() -> writeHeartbeats(segment));
  }

  private static void writeHeartbeats(MemorySegment segment) {
    while (true) {
      LockSupport.parkNanos(INTERVAL_NANOS);
      segment.set(JAVA_LONG, TIME_OFFSET, System.currentTimeMillis());
    }
  }

  private static long readNamespaceId() {
    try {
      return (Long) Files.getAttribute(NAMESPACE_PATH, "unix:ino");
    } catch (IOException exception) {
      throw IoErrors.createException("cannot read " + NAMESPACE_PATH, exception);
    }
  }
}
