package dev.novara.client;

/** Whether an offer enqueued its request. A refused request causes no callback. */
public enum OfferResult {
  /** Exactly one first response follows. */
  ENQUEUED,
  /** The lane holds too many requests whose first response was not delivered: poll, then retry. */
  RING_FULL,
  /** No sequencer or guard is running at this moment, or a host freeze is forecast: retry. */
  CLOSED_INTERVAL,
  /** Too many results await finality: poll, then retry. */
  OPEN_RESULTS_FULL,
  /**
   * {@link LaneClient#getConnectionState} is not {@link ConnectionState#CONNECTED}, or {@link
   * LaneClient#isCancelOnDisconnectPending(int)} is true for the firm, or its timeout has passed
   * without a poll: poll, then retry.
   */
  DISCONNECTED
}
