package dev.novara.platform.thread;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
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

  private final int minNiceValue;
  private final long sliceNanos;

  ThreadPriority(int minNiceValue, long sliceNanos) {
    this.minNiceValue = minNiceValue;
    this.sliceNanos = sliceNanos;
  }

  public void applyToCurrentThread() {
    applyToThread(SchedulingAttributes.CURRENT_THREAD);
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
    var attributes = new SchedulingAttributes();
    if (attributes.readFromThread(threadId)
        && attributes.getPolicy() == SchedulingAttributes.SCHED_OTHER) {
      attributes.raiseNiceValue(minNiceValue);
      attributes.setSliceNanos(sliceNanos);
      attributes.applyToThread(threadId);
    }
  }
}
