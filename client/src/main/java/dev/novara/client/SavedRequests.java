package dev.novara.client;

/**
 * A client's copies of its unanswered requests, which BUSY responses read.
 *
 * @hidden
 */
@SuppressWarnings("InvalidBlockTag") // Error Prone does not know the tag @hidden.
public interface SavedRequests {
  /** Returns the address of the request's four words and its time. */
  long getRequestAddress(long sequence);

  /** Records that each request below {@code endSequence} has had its first response. */
  void setAnsweredEnd(long endSequence);
}
