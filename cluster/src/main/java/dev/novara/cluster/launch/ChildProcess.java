package dev.novara.cluster.launch;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import dev.novara.protocol.NovaraException;
import dev.novara.protocol.runtime.Libc;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** A process of a {@link ProcessSupervisor}. Its standard output and error go to a log file. */
public final class ChildProcess {
  private static final String ERROR_PREFIX = "novara: ";
  private static final int NULL_SIGNAL = 0;
  private static final int SIGKILL = 9;
  private static final int SIGCONT = 18;
  private static final int SIGSTOP = 19;
  private static final Duration PAUSE_TIMEOUT = Duration.ofMinutes(1);
  private static final long PAUSE_POLL_NANOS = 200_000;
  private static final MethodHandle KILL =
      Libc.findFunction("kill", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));

  private final String name;
  private final Process process;
  private final Path logFile;
  private final int logStartOffset;
  private volatile long signalNanos;

  ChildProcess(String name, Process process, Path logFile, int logStartOffset) {
    this.name = name;
    this.process = process;
    this.logFile = logFile;
    this.logStartOffset = logStartOffset;
    // The first call links the function, which has taken over 100 ms on a busy CPU.
    sendSignal(NULL_SIGNAL);
  }

  public Process getProcess() {
    return process;
  }

  public boolean isAlive() {
    return process.isAlive();
  }

  /** Sends SIGKILL, and waits until the process has exited. */
  public void kill() {
    sendSignal(SIGKILL);
    process.onExit().join();
  }

  /** Returns {@link System#nanoTime} just before the last kill, pause or resumption. */
  public long getSignalNanos() {
    return signalNanos;
  }

  /** Sends SIGTERM, and waits up to {@code timeout} for the process to exit. */
  public void terminate(Duration timeout) {
    process.destroy();
    process.onExit().completeOnTimeout(process, timeout.toNanos(), TimeUnit.NANOSECONDS).join();
  }

  /** Sends SIGSTOP. Threads keep running until one of them is scheduled to take the signal. */
  public void pause() {
    sendSignal(SIGSTOP);
  }

  /** Waits until every thread has stopped after {@link #pause}, or the process has exited. */
  public void waitUntilPaused() {
    long deadlineNanos = System.nanoTime() + PAUSE_TIMEOUT.toNanos();
    while (process.isAlive() && !areAllThreadsStopped()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new NovaraException(
            name + " has not stopped within " + PAUSE_TIMEOUT.toSeconds() + " s");
      }
      LockSupport.parkNanos(PAUSE_POLL_NANOS);
    }
  }

  public void resume() {
    sendSignal(SIGCONT);
  }

  /** Returns one line that says why the process has exited. */
  public String describeExit() {
    try {
      byte[] log = Files.readAllBytes(logFile);
      List<String> lines =
          new String(log, logStartOffset, log.length - logStartOffset, StandardCharsets.UTF_8)
              .lines()
              .filter(line -> !line.isBlank() && !line.startsWith("\t"))
              .toList();
      for (String line : lines.reversed()) {
        if (line.startsWith(ERROR_PREFIX)) {
          return name + ": " + line.substring(ERROR_PREFIX.length());
        }
      }
      String lastOutput = lines.isEmpty() ? "" : "; its last output was: " + lines.getLast();
      return name + " exited with code " + process.exitValue() + lastOutput;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private boolean areAllThreadsStopped() {
    try (DirectoryStream<Path> threads =
        Files.newDirectoryStream(Path.of("/proc/" + process.pid(), "task"))) {
      for (Path thread : threads) {
        // The state follows the thread's name, which is in parentheses.
        String stat = Files.readString(thread.resolve("stat"), StandardCharsets.ISO_8859_1);
        if (!stat.startsWith(") T", stat.lastIndexOf(')'))) {
          return false;
        }
      }
      return true;
    } catch (IOException | DirectoryIteratorException _) {
      // A thread or the process has just exited.
      return false;
    }
  }

  private void sendSignal(int signal) {
    boolean isAlive = process.isAlive();
    signalNanos = System.nanoTime();
    if (!isAlive) {
      return;
    }
    try {
      // The call fails only if the process has exited since the check.
      int unused = (int) KILL.invokeExact((int) process.pid(), signal);
    } catch (Throwable throwable) {
      throw new IllegalStateException(throwable);
    }
  }
}
