package dev.novara.cli.status;

/** The state of a process, as seen from this host. */
public enum ProcessState {
  STARTING,
  RUNNING,
  /** It is a standby whose book is behind the final steps, so a takeover would be slow. */
  LAGGING,
  /** A signal has stopped it, or it is an active sequencer whose rounds do not advance. */
  PAUSED,
  /** It has exited or was never started. */
  STOPPED,
  /** It is a sequencer on another host of which no replica has a recent report. */
  UNREACHABLE,
  /** It is configured on another host, so its counters cannot be read here. */
  REMOTE
}
