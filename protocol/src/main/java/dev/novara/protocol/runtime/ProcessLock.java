package dev.novara.protocol.runtime;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.novara.protocol.IoErrors;
import dev.novara.protocol.NovaraException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** An exclusive file lock. A paused process keeps it, and the kernel releases it on a crash. */
public final class ProcessLock implements AutoCloseable {
  // Closing any descriptor of a file releases the process's POSIX locks on it, so a second attempt
  // in this process must fail before it opens the file.
  private static final Set<Path> HELD_PATHS = ConcurrentHashMap.newKeySet();

  private static final long RETRY_NANOS = 5_000_000;
  private static final int RETRY_COUNT = 2000;

  private final Path path;
  private final FileChannel channel;

  private ProcessLock(Path path, FileChannel channel) {
    this.path = path;
    this.channel = channel;
  }

  /** Locks {@code path}, or fails with a message that names {@code resourceName}. */
  public static ProcessLock acquire(Path path, String resourceName) {
    ProcessLock lock = tryAcquire(path);
    if (lock == null) {
      throw new NovaraException(resourceName + " is in use: a running process holds " + path);
    }
    return lock;
  }

  /** As {@link #acquire}, but first waits up to 10 s for a holder to release the lock. */
  public static ProcessLock waitForLock(Path path, String resourceName) {
    for (int attempt = 0; attempt < RETRY_COUNT; attempt++) {
      ProcessLock lock = tryAcquire(path);
      if (lock != null) {
        return lock;
      }
      LockSupport.parkNanos(RETRY_NANOS);
    }
    return acquire(path, resourceName);
  }

  /** Returns null if the lock is held. */
  public static @Nullable ProcessLock tryAcquire(Path path) {
    Path absolutePath = path.toAbsolutePath().normalize();
    if (!HELD_PATHS.add(absolutePath)) {
      return null;
    }
    try {
      var permissions =
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
      var lock =
          new ProcessLock(absolutePath, FileChannel.open(path, Set.of(CREATE, WRITE), permissions));
      if (lock.channel.tryLock() != null) {
        return lock;
      }
      lock.close();
      return null;
    } catch (IOException exception) {
      HELD_PATHS.remove(absolutePath);
      throw IoErrors.createException("cannot lock " + path, exception);
    }
  }

  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    } finally {
      HELD_PATHS.remove(path);
    }
  }
}
