package dev.novara.cli.status;

/** The state of a process, as seen from this host. */
public enum ProcessState {
  STARTING,
  RUNNING,
  /** It is a standby or replica that did not apply or flush the final steps within the timeout. */
  LAGGING,
  /** A signal has stopped it, or it is an active sequencer whose rounds do not advance. */
  PAUSED,
  /** It has exited or was never started. */
  STOPPED,
  /** It has no counters file, on a host where those of running processes were deleted. */
  UNKNOWN,
  /** It is a sequencer on another host of which no replica has a recent report. */
  UNREACHABLE,
  /** It is configured on another host, so its counters cannot be read here. */
  REMOTE
}
