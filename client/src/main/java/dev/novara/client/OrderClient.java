package dev.novara.client;

/**
 * What a {@link LaneClient} and a {@link RemoteClient} have in common. Both report to a {@link
 * LaneListener}, inside {@link #poll}.
 */
public interface OrderClient extends AutoCloseable {
  /** Sends {@code request}, and any staged requests before it. */
  OfferResult offer(OrderRequest request);

  /** Adds {@code request} to a batch. {@code nowNanos} is a reading of {@link System#nanoTime}. */
  OfferResult stage(OrderRequest request, long nowNanos);

  /** Sends the staged requests. */
  void publish();

  /** Calls the listener for what has happened, and returns the count of callbacks. */
  int poll();

  /** Counts as a poll for cancel on disconnect, and makes no callback. */
  void publishHeartbeat();

  ConnectionState getConnectionState();

  /** Returns the {@link Response#getSequence} of the next request that is enqueued. */
  long getNextSequence();

  /** Returns how many requests can be staged before the next poll. */
  int getFreeSlotCount();

  /** Returns the count of requests that have had no first response. */
  int getUnansweredCount();

  /** Returns true if a request is unanswered, or a result or event is neither final nor revoked. */
  boolean hasOpenResults();

  /** Returns the highest step that this client knows to be final. */
  long getFinalStep();

  /** Returns the final step up to which every event has been delivered. */
  long getDeliveredEventStep();

  /** Returns the id of the incarnation of a delivered {@code epoch}: 0 until the first restore. */
  long getIncarnation(int epoch);

  /** Returns where a client with {@link LaneClientOptions#setResumePoint} misses nothing. */
  ResumePoint getResumePoint();

  @Override
  void close();
}
