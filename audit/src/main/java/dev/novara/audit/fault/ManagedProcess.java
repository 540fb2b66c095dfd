package dev.novara.audit.fault;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.novara.audit.check.Findings;
import dev.novara.audit.check.Outage;
import dev.novara.audit.check.Promise;
import dev.novara.audit.record.RecordCommand;
import dev.novara.cluster.launch.ChildProcess;
import dev.novara.cluster.launch.ProcessSupervisor;
import java.io.IOException;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One child process, which overlapping faults can stop, pause and start again. */
final class ManagedProcess {
  /** The words that faults.c reads, in its order. */
  enum Control {
    FLUSH_DELAY_MILLIS,
    FLUSH_BLOCKED,
    DISK_FULL,
    CLOCK_OFFSET_SECONDS
  }

  private final String name;
  private final Path logFile;
  private final ProcessSupervisor supervisor;
  private final List<String> command;
  private final LongBuffer controls;
  private final Findings findings;
  private volatile @Nullable ChildProcess process;
  private final List<Outage> outages = new ArrayList<>();
  private long outageStartNanos = Long.MAX_VALUE;
  private int stopCount;
  private boolean isPaused;
  private boolean hasDamagedLane;
  private boolean isRetiring;
  private boolean wasStartedOnFullDisk;
  private long startNanos;

  /** Its log, fault controls and data directory are named {@code name} in {@code directory}. */
  ManagedProcess(
      String name,
      List<String> command,
      Path installationDirectory,
      Path directory,
      ProcessSupervisor supervisor,
      Findings findings)
      throws IOException {
    this.name = name;
    this.supervisor = supervisor;
    this.findings = findings;
    logFile = directory.resolve(name + ".log");
    Path controlFile = directory.resolve(name + ".faults");
    try (FileChannel channel = FileChannel.open(controlFile, CREATE, READ, WRITE)) {
      controls =
          channel
              .map(FileChannel.MapMode.READ_WRITE, 0, (long) Control.values().length * Long.BYTES)
              .order(ByteOrder.nativeOrder())
              .asLongBuffer();
    }
    this.command =
        new ArrayList<>(
            List.of(
                "env",
                "LD_PRELOAD=" + installationDirectory.resolve("lib/libfaults.so"),
                "AUDIT_FAULT_FILE=" + controlFile,
                "AUDIT_FAULT_DIRECTORY=" + directory.resolve("data").resolve(name)));
    this.command.addAll(command);
  }

  String getName() {
    return name;
  }

  /** Lets this client exit because its lane's files are truncated or detached. */
  void permitDamagedLane() {
    hasDamagedLane = true;
  }

  /** While {@code isRetiring}, it may exit by itself, and is then not started again. */
  void setRetiring(boolean isRetiring) {
    this.isRetiring = isRetiring;
  }

  boolean isAlive() {
    ChildProcess current = process;
    return current != null && current.isAlive();
  }

  boolean isRunning() {
    return isAlive() && !isPaused;
  }

  boolean canFlush() {
    return isRunning()
        && getControl(Control.FLUSH_BLOCKED) == 0
        && getControl(Control.DISK_FULL) == 0;
  }

  /** Returns the times in which it was stopped or paused. The list grows with later ones. */
  List<Outage> getOutages() {
    return outages;
  }

  private void startOutage() {
    outageStartNanos = Math.min(outageStartNanos, System.nanoTime());
  }

  private void endOutage() {
    if (outageStartNanos != Long.MAX_VALUE) {
      outages.add(new Outage(outageStartNanos, System.nanoTime()));
      outageStartNanos = Long.MAX_VALUE;
    }
  }

  void start() {
    endOutage();
    isPaused = false;
    wasStartedOnFullDisk = getControl(Control.DISK_FULL) != 0;
    startNanos = System.nanoTime();
    process = supervisor.start(name, command, List.of(), logFile);
  }

  /** Sends SIGKILL without waiting. Any thread may call it. */
  void sendKill() {
    ChildProcess current = process;
    if (current != null) {
      current.getProcess().destroyForcibly();
    }
  }

  /** Kills {@code processes} at the same time. Each needs a {@link #restart}. */
  static void killAll(List<ManagedProcess> processes) {
    processes.forEach(ManagedProcess::sendKill);
    processes.forEach(process -> process.stop(false));
  }

  /** Ends the process, and keeps it stopped until the matching {@link #restart}. */
  void stop(boolean isOrderly) {
    stopCount++;
    ChildProcess current = process;
    if (current == null) {
      return;
    }
    if (isOrderly && canFlush()) {
      current.terminate(Duration.ofSeconds(20));
      if (current.isAlive()) {
        findings.addViolation(Promise.RECOVERY, name + " did not exit within 20 s of SIGTERM");
      }
    }
    current.kill();
    process = null;
    startOutage();
  }

  void restart() {
    if (--stopCount == 0) {
      start();
    }
  }

  void setPaused(boolean shouldPause) {
    ChildProcess current = process;
    if (current != null && current.isAlive() && shouldPause != isPaused) {
      if (shouldPause) {
        current.pause();
        startOutage();
      } else {
        endOutage();
        current.resume();
      }
      isPaused = shouldPause;
    }
  }

  @SuppressWarnings("EnumOrdinal") // The ordinal is the index of the word.
  void setControl(Control control, long value) {
    // Start-up lasts a few seconds on a loaded host.
    wasStartedOnFullDisk |=
        control == Control.DISK_FULL
            && value != 0
            && System.nanoTime() - startNanos < 10_000_000_000L;
    controls.put(control.ordinal(), value);
  }

  @SuppressWarnings("EnumOrdinal") // The ordinal is the index of the word.
  private long getControl(Control control) {
    return controls.get(control.ordinal());
  }

  /**
   * Restarts a process that exited by itself. Only a requested crash, or a start on a full disk or
   * on the damaged lane, may cause that.
   */
  void restartIfExited() throws IOException {
    ChildProcess current = process;
    if (current == null || current.isAlive() || isRetiring || getControl(Control.DISK_FULL) != 0) {
      return;
    }
    if (hasCrashedOnRequest()) {
      findings.addCount("crashes during recovery", 1);
    } else if (!wasStartedOnFullDisk && !hasRefusedTruncatedFile()) {
      findings.addViolation(
          Promise.RECOVERY,
          name + " exited with code " + current.getProcess().exitValue() + "; see its log");
    }
    start();
  }

  boolean hasCrashedOnRequest() {
    ChildProcess current = process;
    return current != null
        && !current.isAlive()
        && current.getProcess().exitValue() == RecordCommand.CRASH_EXIT_CODE;
  }

  private boolean hasRefusedTruncatedFile() throws IOException {
    return hasDamagedLane
        && readLastLogLine()
            .matches(
                ".*(/lane-\\d+\\.\\w+ has \\d+ bytes, but must have|lane \\d+ is detached) .*");
  }

  private String readLastLogLine() throws IOException {
    String log = Files.readString(logFile, StandardCharsets.ISO_8859_1).strip();
    return log.substring(log.lastIndexOf('\n') + 1);
  }

  /** Returns whether the process exited within the timeout, and its log ends in {@code pattern}. */
  boolean waitForFailure(Duration timeout, String pattern)
      throws IOException, InterruptedException {
    ChildProcess current = process;
    return current != null
        && current.getProcess().waitFor(timeout)
        && current.getProcess().exitValue() != 0
        && readLastLogLine().matches(pattern);
  }

  /** Returns whether the process exited with code 0 within the timeout. */
  boolean waitForSuccess(Duration timeout) throws InterruptedException {
    ChildProcess current = process;
    return current != null
        && current.getProcess().waitFor(timeout)
        && current.getProcess().exitValue() == 0;
  }
}
