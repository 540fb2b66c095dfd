package dev.novara.protocol.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import dev.novara.protocol.NovaraException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.function.IntConsumer;
import org.agrona.UnsafeApi;

/**
 * Reports the system calls that modify some files: write, truncate, fallocate and MADV_REMOVE, but
 * no store to a mapping. Unlike {@link java.nio.file.WatchService}, it ignores changes of
 * permissions, and allocates nothing while it polls.
 */
public final class ModificationWatcher implements AutoCloseable {
  /** The watch id of the event that says that the kernel has dropped events. */
  public static final int OVERFLOW = -1;

  private static final int IN_MODIFY = 2;
  private static final int IN_NONBLOCK_CLOEXEC = 0x80800;
  private static final short POLLIN = 1;

  /** A struct inotify_event of a file, which has no name. It starts with the watch id. */
  private static final int EVENT_BYTES = 16;

  private static final int MAX_EVENT_COUNT = 1024;
  private static final MethodHandle INIT =
      Libc.findFunction("inotify_init1", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
  private static final MethodHandle ADD_WATCH =
      Libc.findFunction(
          "inotify_add_watch", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT));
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

  /** Returns the watch id of the file that {@code path} names now. */
  public int watchFile(Path path) {
    int watchId;
    try (Arena arena = Arena.ofConfined()) {
      watchId =
          (int) ADD_WATCH.invokeExact(descriptor, arena.allocateFrom(path.toString()), IN_MODIFY);
    } catch (Throwable throwable) {
      throw new IllegalStateException("the downcall of inotify_add_watch failed", throwable);
    }
    if (watchId < 0) {
      throw new NovaraException(
          "cannot watch " + path + ": raise the sysctl fs.inotify.max_user_watches");
    }
    return watchId;
  }

  /**
   * Waits up to {@code timeoutMillis} for events, reports their watch ids and returns the count.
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
    for (long index = 0; index < count; index++) {
      listener.accept(UnsafeApi.getInt(events.address() + index * EVENT_BYTES));
    }
    return count;
  }

  @Override
  public void close() {
    try {
      CLOSE.invokeExact(descriptor);
    } catch (Throwable throwable) {
      throw new IllegalStateException("the downcall of close failed", throwable);
    }
  }
}
