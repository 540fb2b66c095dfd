package dev.novara.protocol.ingress;

import org.agrona.DirectBuffer;

/** One bind of a firm at a gateway, from its request until it is unbound or closed. */
public interface IngressSession {
  /**
   * Copies {@code count} request records to the link, at most {@link
   * IngressMessages#MAX_OPEN_REQUESTS}. The sequencer ignores them unless {@code token} is that of
   * the firm's current session.
   */
  void sendRequests(long token, DirectBuffer buffer, int offset, int count);

  /**
   * As {@link #sendRequests}, for one request that gets BUSY unless it enters its lane by {@code
   * deadlineNanos} of the endpoint's clock. A sequencer of protocol version 1 gets no deadline.
   */
  void sendTimedRequest(long token, DirectBuffer buffer, int offset, long deadlineNanos);

  /**
   * Copies a gateway record to the link. The log gets a prefix of a session's records, each before
   * the steps of all requests that were sent after it. The session must come from {@link
   * IngressEndpoint#bindWriter}. The caller must keep within {@link
   * IngressMessages#RECORD_WINDOW_BYTES}.
   */
  void sendRecord(long token, DirectBuffer buffer, int offset, int length);

  /** Returns a final step through which the listener has all responses and events, or 0. */
  long getFinalStep();

  /** Ends the session, and keeps its reservation until {@link #close}. No callback follows. */
  void release();

  /**
   * Lets another client bind the firm. No callback follows. A session that was bound reserves the
   * firm for its client at every sequencer until this call, also after {@code onUnbound}.
   */
  void close();

  /** Is called only within {@link IngressEndpoint#poll}. A buffer is valid during the call. */
  interface Listener {
    /**
     * Each request of an earlier token is in the log at or before the final {@code fenceStep}, or
     * is never applied. All the firm's events after that step follow.
     */
    void onBound(long token, long fenceStep);

    /** Ends the session. {@code challenge} is 0 unless the cause is CHALLENGE. */
    void onUnbound(UnbindCause cause, long challenge);

    /** Receives one record for each request, in the order of the requests. */
    void onResponses(DirectBuffer buffer, int offset, int count);

    /** Receives provisional events, after the responses of the requests that caused them. */
    void onEvents(DirectBuffer buffer, int offset, int count);

    /** Follows all responses and events through {@code finalStep}, if any of them was open. */
    void onFinality(long finalStep);

    /**
     * Frees {@code byteCount} of the record window. Less than a quarter of it may stay occupied.
     */
    default void onRecordCredit(int byteCount) {}
  }
}
