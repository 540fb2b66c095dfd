package dev.novara.client;

import java.util.function.Consumer;

/**
 * The BUSY responses to requests with consecutive sequence numbers. The object is reused, and valid
 * only during a callback.
 */
public final class BusyResponses {
  private final SavedRequests requests;
  private final Response response;
  private long firstSequence;
  private long nextSequence;
  private long endSequence;

  public BusyResponses(SavedRequests requests, BusyCauseSource causeSource) {
    this.requests = requests;
    response = new Response(causeSource);
  }

  public BusyResponses wrap(long firstSequence, long endSequence) {
    this.firstSequence = firstSequence;
    this.endSequence = endSequence;
    nextSequence = firstSequence;
    return this;
  }

  /** Makes this run empty, and its response that of {@code entry}. */
  public void detach(long entry) {
    wrap(0, 0);
    response.wrap(entry);
  }

  /** Returns the {@link Response#getSequence} of the first response. */
  public long getFirstSequence() {
    return firstSequence;
  }

  /** Returns the count of responses, which is at least 1. */
  public int getCount() {
    return (int) (endSequence - firstSequence);
  }

  /** Returns the {@link Response#getBusyCause} of the last response. */
  public BusyCause getCause() {
    if (endSequence == 0) {
      throw new IllegalStateException("the client is closed");
    }
    return response
        .wrapBusy(endSequence - 1, requests.getRequestAddress(endSequence - 1))
        .getBusyCause();
  }

  /** Passes each response to {@code observer}, and does not count that as its delivery. */
  void peekEach(Consumer<Response> observer) {
    for (long sequence = nextSequence; sequence < endSequence; sequence++) {
      observer.accept(response.wrapBusy(sequence, requests.getRequestAddress(sequence)));
    }
  }

  /**
   * Passes each response to {@link LaneListener#onResponse}. If that throws, the next poll starts
   * at the same response.
   */
  public void deliverEach(LaneListener listener) {
    while (nextSequence < endSequence) {
      listener.onResponse(
          response.wrapBusy(nextSequence, requests.getRequestAddress(nextSequence)));
      requests.setAnsweredEnd(++nextSequence);
    }
  }
}
