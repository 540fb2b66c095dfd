package dev.novara.client;

/** Finds the {@link Response#getBusyCause} of a request. Only the clients implement it. */
public interface BusyCauseSource {
  BusyCause readCause(long sequence, long enqueueNanos);
}
