package dev.novara.platform.process;

import dev.novara.platform.thread.ThreadPriority;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Observes one process through an open {@code /proc/PID/stat}, which never refers to a later
 * process with the same id. While the process exists, no method allocates. One thread uses it.
 */
public final class ProcessMonitor implements AutoCloseable {
  public static final char DEAD_STATE = 'X';

  private static final int BUFFER_BYTES = 1024;
  private static final int FLAGS_INDEX = 6;
  private static final int START_TIME_INDEX = 19;

  /** The kernel's PF_EXITING. */
  private static final long EXITING_FLAG = 4;

  private final FileChannel channel;
  private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
  private int stateOffset;

  private ProcessMonitor(FileChannel channel) {
    this.channel = channel;
  }

  /** Returns empty if no process has this id. */
  public static Optional<ProcessMonitor> open(long processId) {
    return openDirectory(Path.of("/proc/" + processId));
  }

  /** Observes one thread instead. Returns empty if the process has no thread with this name. */
  public static Optional<ProcessMonitor> openThread(long processId, String threadName) {
    try (Stream<Path> tasks = Files.list(Path.of("/proc/" + processId + "/task"))) {
      return tasks
          .filter(task -> ThreadPriority.readName(task).strip().equals(threadName))
          .findFirst()
          .flatMap(ProcessMonitor::openDirectory);
    } catch (IOException | UncheckedIOException _) {
      return Optional.empty();
    }
  }

  /** Returns whether a thread of the process runs, or waits for a CPU or a disk. It allocates. */
  public static boolean hasRunnableThread(long processId) {
    try (Stream<Path> tasks = Files.list(Path.of("/proc/" + processId + "/task"))) {
      return tasks
          .flatMap(task -> openDirectory(task).stream())
          .anyMatch(
              thread -> {
                try (thread) {
                  char state = thread.readState();
                  return state == 'R' || state == 'D';
                }
              });
    } catch (IOException | UncheckedIOException _) {
      return false;
    }
  }

  private static Optional<ProcessMonitor> openDirectory(Path directory) {
    try {
      return Optional.of(new ProcessMonitor(FileChannel.open(directory.resolve("stat"))));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /** Returns true from the start of the process's exit, before the kernel has freed its memory. */
  public boolean hasExited() {
    char state = readState();
    return state == 'Z' || state == DEAD_STATE || (parseField(FLAGS_INDEX) & EXITING_FLAG) != 0;
  }

  /** Returns the state as {@code ps} shows it, or {@link #DEAD_STATE} if {@link #hasExited}. */
  public char getState() {
    return hasExited() ? DEAD_STATE : (char) buffer.get(stateOffset);
  }

  /** Returns empty if {@link #hasExited}. */
  Optional<ProcessStat> readStat() {
    return hasExited()
        ? Optional.empty()
        : Optional.of(
            new ProcessStat((char) buffer.get(stateOffset), parseField(START_TIME_INDEX)));
  }

  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private char readState() {
    try {
      channel.read(buffer.clear(), 0);
    } catch (IOException _) {
      // The read fails with ESRCH once the process has been reaped.
      return DEAD_STATE;
    }
    // The state follows the command name, which is in parentheses and may itself hold some.
    stateOffset = buffer.position();
    while (buffer.get(stateOffset - 2) != ')') {
      stateOffset--;
    }
    return (char) buffer.get(stateOffset);
  }

  /** Returns an unsigned field of the last read. The state has index 0. */
  private long parseField(int index) {
    int offset = stateOffset;
    for (int spaceCount = 0; spaceCount < index; offset++) {
      spaceCount += buffer.get(offset) == ' ' ? 1 : 0;
    }
    long value = 0;
    for (; buffer.get(offset) != ' '; offset++) {
      value = 10 * value + buffer.get(offset) - '0';
    }
    return value;
  }
}
