package dev.novara.bench.fault;

/** Signals and restarts one process. */
public interface ProcessControl {
  /** Sends SIGKILL, and waits until the process has exited. */
  void kill();

  void pause();

  void resume();

  /** Starts the process, unless it is running. */
  void restart();
}
