package dev.novara.platform.process;

import java.util.Optional;

/**
 * Two fields of {@code /proc/PID/stat}.
 *
 * @param startTicks the start time since boot, which tells a process from a later one with its id
 */
public record ProcessStat(char state, long startTicks) {
  /** Returns empty if the process has exited, even if its parent has not yet reaped it. */
  public static Optional<ProcessStat> read(long processId) {
    return ProcessMonitor.open(processId)
        .flatMap(
            monitor -> {
              try (monitor) {
                return monitor.readStat();
              }
            });
  }

  /** Returns true if a signal or a debugger has stopped the process. */
  public boolean isPaused() {
    return state == 'T' || state == 't';
  }
}
