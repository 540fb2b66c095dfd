package dev.novara.platform.thread;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.novara.protocol.runtime.Libc;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Scheduling hints for threads that share CPUs, on Linux. They need no privilege. A kernel that
 * refuses one changes nothing, and a thread with another policy than {@code SCHED_OTHER} is left
 * alone. See journal/replica-scheduling.md.
 */
public enum ThreadPriority {
  /**
   * The shortest time slice. From Linux 6.12 on, such a thread preempts the running one when it
   * wakes, instead of waiting up to 3 ms. It gets no larger share of the CPU.
   */
  URGENT(Integer.MIN_VALUE, 100_000),
  BACKGROUND(10, 0);

  /**
   * The numbers of {@code sched_setattr}, which glibc wraps only from version 2.41 on. {@code
   * sched_getattr} has the next number.
   */
  private static final Map<String, Long> SET_ATTRIBUTES_NUMBERS =
      Map.of("amd64", 314L, "aarch64", 274L);

  // The first version of struct sched_attr.
  private static final int ATTRIBUTES_BYTES = 48;
  private static final int POLICY_OFFSET = 4;
  private static final int NICE_OFFSET = 16;
  private static final int RUNTIME_OFFSET = 24;

  private static final int SCHED_OTHER = 0;
  private static final long CURRENT_THREAD = 0;

  private static final MethodHandle SYSCALL =
      Libc.findFunction(
          "syscall",
          FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
          Linker.Option.firstVariadicArg(1));

  private final int minNiceValue;
  private final long sliceNanos;

  ThreadPriority(int minNiceValue, long sliceNanos) {
    this.minNiceValue = minNiceValue;
    this.sliceNanos = sliceNanos;
  }

  public void applyToCurrentThread() {
    applyToThread(CURRENT_THREAD);
  }

  /**
   * Applies this priority to each thread of this process whose name starts with a match, and to the
   * threads that it starts later. The kernel keeps the first 15 characters of a name.
   */
  public void applyToThreads(Pattern names) {
    try (DirectoryStream<Path> tasks = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path task : tasks) {
        if (names.matcher(readName(task)).lookingAt()) {
          applyToThread(Long.parseLong(task.getFileName().toString()));
        }
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Returns an empty name for a thread that has exited. */
  public static String readName(Path task) {
    try {
      return Files.readString(task.resolve("comm"));
    } catch (IOException _) {
      return "";
    }
  }

  private void applyToThread(long threadId) {
    Long setNumber = SET_ATTRIBUTES_NUMBERS.get(System.getProperty("os.arch"));
    if (setNumber == null) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      if (invokeSystemCall(setNumber + 1, threadId, attributes, ATTRIBUTES_BYTES)
          && attributes.get(JAVA_INT, POLICY_OFFSET) == SCHED_OTHER) {
        int niceValue = Math.max(attributes.get(JAVA_INT, NICE_OFFSET), minNiceValue);
        attributes.set(JAVA_INT, NICE_OFFSET, niceValue);
        attributes.set(JAVA_LONG, RUNTIME_OFFSET, sliceNanos);
        invokeSystemCall(setNumber, threadId, attributes, 0);
      }
    }
  }

  private static boolean invokeSystemCall(
      long number, long threadId, MemorySegment attributes, long sizeOrFlags) {
    try {
      return (long) SYSCALL.invokeExact(number, threadId, attributes, sizeOrFlags, 0L) == 0;
    } catch (Throwable throwable) {
      throw new IllegalStateException(
          "the downcall of system call " + number + " failed", throwable);
    }
  }
}
