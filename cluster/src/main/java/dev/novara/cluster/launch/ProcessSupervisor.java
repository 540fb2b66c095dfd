package dev.novara.cluster.launch;

import static java.util.stream.Collectors.joining;

import dev.novara.platform.thread.CpuList;
import dev.novara.protocol.IoErrors;
import dev.novara.protocol.NovaraException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Starts child processes, and ensures that neither they nor their temporary directories outlive
 * this process. It is thread-safe.
 *
 * <p>No code in this JVM runs after a SIGKILL, and a paused child cannot notice that its parent is
 * gone. So a shell in a session of its own does the clean-up when its standard input closes.
 */
public final class ProcessSupervisor implements AutoCloseable {
  /**
   * Each input line lists the running children. The arguments are the directories to delete; one
   * that ends in a slash is deleted only if it is empty.
   */
  private static final String CLEANUP_SCRIPT =
      """
      while read -r line; do process_ids=$line; done
      if [ -n "$process_ids" ]; then kill -KILL $process_ids; sleep 0.2; fi
      for path; do
        case $path in */) rmdir -- "$path" ;; *) rm -rf -- "$path" ;; esac
      done
      """;

  private final Process cleanupProcess;
  private final Writer cleanupInput;
  private final Set<Process> children = new HashSet<>();
  private final Thread shutdownHook = new Thread(this::stopChildren, "supervisor-shutdown");
  private volatile boolean isClosed;

  /** {@code temporaryDirectories} are deleted on close or exit. They need not exist yet. */
  public ProcessSupervisor(List<Path> temporaryDirectories) {
    this(temporaryDirectories, List.of());
  }

  /** {@code parentDirectories} are deleted last, and only if they are empty. */
  ProcessSupervisor(List<Path> temporaryDirectories, List<Path> parentDirectories) {
    List<String> command =
        new ArrayList<>(List.of("setsid", "sh", "-c", CLEANUP_SCRIPT, "novara-cleanup"));
    temporaryDirectories.forEach(directory -> command.add(directory.toString()));
    parentDirectories.forEach(directory -> command.add(directory + "/"));
    try {
      cleanupProcess =
          new ProcessBuilder(command)
              .redirectOutput(Redirect.DISCARD)
              .redirectError(Redirect.DISCARD)
              .start();
    } catch (IOException exception) {
      throw IoErrors.createException("cannot start setsid, from util-linux", exception);
    }
    cleanupInput = cleanupProcess.outputWriter();
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  /**
   * Starts {@code command}, usually from {@link JvmRole#createCommand}, and appends its output to
   * {@code logFile}.
   *
   * @param cpus the initial affinity of all its threads; if empty, that of the calling thread
   */
  public synchronized ChildProcess start(
      String name, List<String> command, List<Integer> cpus, Path logFile) {
    if (isClosed) {
      throw new NovaraException("cannot start " + name + ": the launcher is stopping");
    }
    // In its own session, a child gets no SIGINT from the terminal, so the launcher alone decides
    // the order in which processes stop.
    List<String> fullCommand = new ArrayList<>(List.of("setsid"));
    if (!cpus.isEmpty()) {
      fullCommand.addAll(List.of("taskset", "-c", CpuList.format(cpus)));
    }
    fullCommand.addAll(command);
    try {
      int logStartOffset = Files.exists(logFile) ? Math.toIntExact(Files.size(logFile)) : 0;
      Process process =
          new ProcessBuilder(fullCommand)
              .redirectErrorStream(true)
              .redirectOutput(Redirect.appendTo(logFile.toFile()))
              .start();
      children.add(process);
      publishProcessIds();
      var unused = process.onExit().thenAccept(this::removeChild);
      return new ChildProcess(name, process, logFile, logStartOffset);
    } catch (IOException exception) {
      throw IoErrors.createException("cannot start " + name, exception);
    }
  }

  /** Returns true from the start of {@link #close} or of the JVM's shutdown. */
  public boolean isClosed() {
    return isClosed;
  }

  /** Kills the remaining children and deletes the temporary directories. */
  @Override
  public void close() {
    stopChildren();
    removeShutdownHook();
  }

  /** After this call, the caller's own shutdown hook can stop the children in order. */
  public void removeShutdownHook() {
    try {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    } catch (IllegalStateException _) {
      // The JVM is shutting down, and the hook has started.
    }
  }

  private synchronized void stopChildren() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    try {
      children.forEach(Process::destroyForcibly);
      for (Process child : children) {
        child.waitFor();
      }
      children.clear();
      publishProcessIds();
      cleanupInput.close();
      cleanupProcess.waitFor();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    } catch (InterruptedException _) {
      // The clean-up process completes the work when this JVM exits.
      Thread.currentThread().interrupt();
    }
  }

  /** The kernel may reuse the id of an exited child, so the clean-up process must forget it. */
  private synchronized void removeChild(Process child) {
    if (children.remove(child)) {
      publishProcessIds();
    }
  }

  private void publishProcessIds() {
    try {
      cleanupInput.write(
          children.stream().map(child -> child.pid() + " ").collect(joining()) + "\n");
      cleanupInput.flush();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
