package dev.novara.client;

/**
 * Why the venue answered BUSY. The sequencer spends no time on a request that it sheds, so this is
 * the venue's condition when the response is read. It is a guide for retries, not a record.
 */
public enum BusyCause {
  /** The response is not BUSY. */
  NONE,
  /** More requests arrived than a round can apply. Send fewer. */
  OVERLOAD,
  /** The replicas cannot make more steps final in time, or have no quorum. Back off. */
  FINALITY,
  /** No sequencer serves this lane directory, as in a failover. Back off, or move to its host. */
  NO_SEQUENCER,
  /** A short stall, of either side, or the request's slack let its deadline pass. Retry at once. */
  DEADLINE,
  /** An earlier client or a {@link RemoteClient} sent the request, so its cause is not known. */
  UNKNOWN
}
