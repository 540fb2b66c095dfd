package dev.novara.client;

/** Whether a client can send requests. Only {@link LaneClient#poll} changes it. */
public enum ConnectionState {
  /** A sequencer runs on this lane directory. If it is a standby, requests are answered BUSY. */
  CONNECTED,
  /**
   * No sequencer runs on this lane directory, or none has learned the final step since this client
   * was opened. Keep polling.
   */
  DISCONNECTED,
  /**
   * Requests of an earlier client are being resolved or replayed, or the registration for cancel on
   * disconnect is not final yet. Keep polling.
   */
  RECOVERING,
  /** The lane directory was deleted and created again. Close this client and open a new one. */
  DIRECTORY_REPLACED
}
