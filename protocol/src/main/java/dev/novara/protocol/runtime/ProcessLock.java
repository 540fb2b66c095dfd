package dev.novara.protocol.runtime;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.novara.protocol.IoErrors;
import dev.novara.protocol.NovaraException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** A file lock. A paused process keeps it, and the kernel releases it on a crash. */
public final class ProcessLock implements AutoCloseable {
  // Closing any descriptor of a file releases the process's POSIX locks on it, so a second attempt
  // in this process must fail before it opens the file.
  private static final Set<Path> HELD_PATHS = ConcurrentHashMap.newKeySet();

  // Channels that must stay open, because this process holds the lock by another path or class
  // loader. The next attempt closes one whose file is no longer locked here. Unlike a
  // FileChannel, this kind stays open if its class loader is collected.
  private static final Map<Path, AsynchronousFileChannel> RETAINED_CHANNELS =
      new ConcurrentHashMap<>();

  private static final long RETRY_NANOS = 5_000_000;
  private static final int RETRY_COUNT = 2000;
  private static final long MAX_RETRY_NANOS = 2_000_000_000;

  private final Path path;
  private final AsynchronousFileChannel channel;

  private ProcessLock(Path path, AsynchronousFileChannel channel) {
    this.path = path;
    this.channel = channel;
  }

  /** Locks {@code path} exclusively, or fails with a message that names {@code resourceName}. */
  public static ProcessLock acquire(Path path, String resourceName) {
    return acquireLock(path, resourceName, false, 0);
  }

  /** As {@link #acquire}, but first waits up to 10 s for a holder to release the lock. */
  public static ProcessLock waitForLock(Path path, String resourceName) {
    return acquireLock(path, resourceName, false, RETRY_COUNT);
  }

  /** As {@link #waitForLock}, but several processes can hold this kind of lock at once. */
  public static ProcessLock waitForSharedLock(Path path, String resourceName) {
    return acquireLock(path, resourceName, true, RETRY_COUNT);
  }

  /** Each attempt allocates, so their interval grows to 2 s. */
  public static ProcessLock waitForLockWithoutTimeout(Path path) {
    for (long nanos = RETRY_NANOS; ; nanos = Math.min(2 * nanos, MAX_RETRY_NANOS)) {
      ProcessLock lock = tryAcquire(path);
      if (lock != null) {
        return lock;
      }
      LockSupport.parkNanos(nanos);
    }
  }

  private static ProcessLock acquireLock(
      Path path, String resourceName, boolean isShared, int retryCount) {
    for (int attempt = 0; ; attempt++) {
      ProcessLock lock = tryAcquire(path, isShared);
      if (lock != null) {
        return lock;
      }
      if (attempt == retryCount) {
        throw new NovaraException(resourceName + " is in use: a running process holds " + path);
      }
      LockSupport.parkNanos(RETRY_NANOS);
    }
  }

  /** Returns null if the lock is held. */
  public static @Nullable ProcessLock tryAcquire(Path path) {
    return tryAcquire(path, false);
  }

  private static @Nullable ProcessLock tryAcquire(Path path, boolean isShared) {
    Path absolutePath = path.toAbsolutePath().normalize();
    if (!HELD_PATHS.add(absolutePath)) {
      return null;
    }
    ProcessLock lock = null;
    try {
      AsynchronousFileChannel retainedChannel = RETAINED_CHANNELS.remove(absolutePath);
      if (retainedChannel != null && tryLockChannel(absolutePath, retainedChannel, false)) {
        retainedChannel.close();
      }
      if (!RETAINED_CHANNELS.containsKey(absolutePath)) {
        var permissions =
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
        var options = isShared ? Set.of(CREATE, WRITE, READ) : Set.of(CREATE, WRITE);
        AsynchronousFileChannel channel =
            AsynchronousFileChannel.open(path, options, null, permissions);
        if (tryLockChannel(absolutePath, channel, isShared)) {
          lock = new ProcessLock(absolutePath, channel);
        }
      }
      return lock;
    } catch (IOException exception) {
      throw IoErrors.createException("cannot lock " + path, exception);
    } finally {
      if (lock == null) {
        HELD_PATHS.remove(absolutePath);
      }
    }
  }

  /** Closes or retains {@code channel} if the lock is held. */
  private static boolean tryLockChannel(
      Path path, AsynchronousFileChannel channel, boolean isShared) throws IOException {
    try {
      if (channel.tryLock(0, Long.MAX_VALUE, isShared) != null) {
        return true;
      }
      channel.close();
    } catch (OverlappingFileLockException _) {
      RETAINED_CHANNELS.put(path, channel);
    }
    return false;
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
