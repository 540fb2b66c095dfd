package dev.novara.platform.file;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import dev.novara.protocol.NovaraException;
import dev.novara.protocol.runtime.Libc;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.agrona.UnsafeApi;

/**
 * Reports the system calls that modify some files: write, truncate, fallocate and MADV_REMOVE, but
 * no store to a mapping. Unlike {@link java.nio.file.WatchService}, it ignores changes of
 * permissions, and allocates nothing while it polls.
 *
 * <p>All files share one queue of the kernel. Each watch ends with its first event and is renewed
 * when that is read, so no file's writer can fill the queue.
 */
public final class ModificationWatcher implements AutoCloseable {
  private static final int IN_MODIFY = 2;
  private static final int IN_Q_OVERFLOW = 0x4000;
  private static final int IN_IGNORED = 0x8000;
  private static final int IN_ONESHOT = 0x80000000;
  private static final int O_PATH_CLOEXEC = 0x280000;
  private static final int IN_NONBLOCK_CLOEXEC = 0x80800;
  private static final short POLLIN = 1;

  /**
   * A struct inotify_event of a file, which has no name. It starts with the watch id and the mask.
   */
  private static final int EVENT_BYTES = 16;

  private static final int MAX_EVENT_COUNT = 1024;
  private static final MethodHandle INIT =
      Libc.findFunction("inotify_init1", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
  private static final MethodHandle ADD_WATCH =
      Libc.findFunction(
          "inotify_add_watch", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_INT));
  private static final MethodHandle OPEN =
      Libc.findFunction(
          "open",
          FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT),
          Linker.Option.firstVariadicArg(2));
  private static final MethodHandle POLL =
      Libc.findFunction("poll", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
  private static final MethodHandle READ =
      Libc.findFunction("read", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_LONG));
  private static final MethodHandle CLOSE =
      Libc.findFunction("close", FunctionDescriptor.ofVoid(JAVA_INT));

  private final MemorySegment pollRequest = Arena.ofAuto().allocate(JAVA_LONG);
  private final MemorySegment events =
      Arena.ofAuto().allocate(JAVA_INT, MAX_EVENT_COUNT * EVENT_BYTES / Integer.BYTES);
  private final int descriptor;
  private final List<WatchedFile> files = new ArrayList<>();

  /** The descriptor's link in /proc names the file even after its deletion. */
  private static final class WatchedFile {
    final Path path;
    final int descriptor;
    final MemorySegment linkPath;
    int watchId;

    WatchedFile(Path path, int descriptor) {
      this.path = path;
      this.descriptor = descriptor;
      linkPath = Arena.ofAuto().allocateFrom("/proc/self/fd/" + descriptor);
    }
  }

  public ModificationWatcher() {
    try {
      descriptor = (int) INIT.invokeExact(IN_NONBLOCK_CLOEXEC);
    } catch (Throwable throwable) {
      throw new IllegalStateException("the downcall of inotify_init1 failed", throwable);
    }
    if (descriptor < 0) {
      throw new NovaraException(
          "cannot create an inotify instance: raise the sysctl fs.inotify.max_user_instances");
    }
    pollRequest.set(JAVA_INT, 0, descriptor);
    pollRequest.set(JAVA_SHORT, Integer.BYTES, POLLIN);
  }

  /** Watches the file that {@code path} names now, and returns its id. */
  public synchronized int watchFile(Path path) {
    files.add(openWatchedFile(path));
    return files.size() - 1;
  }

  /** Gives {@code fileId} to the file that its path names now. Any thread may call it. */
  public synchronized void reopenFile(int fileId) {
    closeDescriptor(files.set(fileId, openWatchedFile(files.get(fileId).path)).descriptor);
  }

  private WatchedFile openWatchedFile(Path path) {
    int fileDescriptor;
    try (Arena arena = Arena.ofConfined()) {
      fileDescriptor = (int) OPEN.invokeExact(arena.allocateFrom(path.toString()), O_PATH_CLOEXEC);
    } catch (Throwable throwable) {
      throw new IllegalStateException("the downcall of open failed", throwable);
    }
    if (fileDescriptor < 0) {
      throw new NovaraException("cannot open " + path + " to watch it");
    }
    var file = new WatchedFile(path, fileDescriptor);
    renewWatch(file);
    return file;
  }

  /**
   * Waits up to {@code timeoutMillis} for events, and returns their count. It reports the id of
   * each modified file. A modification that follows the start of that callback is reported again.
   */
  public int pollEvents(int timeoutMillis, IntConsumer listener) {
    long readBytes;
    try {
      // Reading after a timeout too links that call before the first event needs it.
      int unused = (int) POLL.invokeExact(pollRequest.address(), 1L, timeoutMillis);
      readBytes = (long) READ.invokeExact(descriptor, events.address(), events.byteSize());
    } catch (Throwable throwable) {
      throw new IllegalStateException("the downcall of poll or read failed", throwable);
    }
    int count = (int) Math.max(readBytes, 0) / EVENT_BYTES;
    reportEvents(count, listener);
    return count;
  }

  private synchronized void reportEvents(int count, IntConsumer listener) {
    for (long index = 0; index < count; index++) {
      long event = events.address() + index * EVENT_BYTES;
      int mask = UnsafeApi.getInt(event + Integer.BYTES);
      // Only IN_IGNORED, which follows IN_MODIFY, shows that the watch has ended.
      for (int fileId = 0; fileId < files.size(); fileId++) {
        WatchedFile file = files.get(fileId);
        if (mask == IN_Q_OVERFLOW
            || (mask == IN_IGNORED && file.watchId == UnsafeApi.getInt(event))) {
          renewWatch(file);
          listener.accept(fileId);
        }
      }
    }
  }

  @Override
  public void close() {
    closeDescriptor(descriptor);
    files.forEach(file -> closeDescriptor(file.descriptor));
  }

  private void renewWatch(WatchedFile file) {
    try {
      file.watchId =
          (int) ADD_WATCH.invokeExact(descriptor, file.linkPath.address(), IN_MODIFY | IN_ONESHOT);
    } catch (Throwable throwable) {
      throw new IllegalStateException("the downcall of inotify_add_watch failed", throwable);
    }
    if (file.watchId < 0) {
      throw new NovaraException(
          "cannot watch " + file.path + ": raise the sysctl fs.inotify.max_user_watches");
    }
  }

  private static void closeDescriptor(int descriptor) {
    try {
      CLOSE.invokeExact(descriptor);
    } catch (Throwable throwable) {
      throw new IllegalStateException("the downcall of close failed", throwable);
    }
  }
}
