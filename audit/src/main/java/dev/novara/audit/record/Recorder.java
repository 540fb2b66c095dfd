package dev.novara.audit.record;

/** Offers load through one client, and records every callback. One thread uses it. */
interface Recorder {
  /** Polls, and offers at most one batch. Returns a work count. */
  int offerLoad();

  /** Polls without an offer, and returns the count of callbacks. */
  int poll();

  boolean isRecovering();

  /** Makes one of the next callbacks halt the process. */
  void requestCrash();

  /** Returns true, and closes the client, once a new request is final and nothing is open. */
  boolean drain();

  void closeClient();
}
