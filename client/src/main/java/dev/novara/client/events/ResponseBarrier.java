package dev.novara.client.events;

import dev.novara.client.recovery.ClientState;

/**
 * Keeps an event behind the first response of the order that it concerns. A step is <i>safe</i>
 * once every request of this lane that was applied up to it has had its first response.
 */
final class ResponseBarrier {
  private final ClientState state;
  private int safeEpoch;
  private long safeStep;
  private int waitingEpoch;
  private long waitingStep;

  /** The waiting step is safe when the requests below it are answered. */
  private long waitingEnd;

  ResponseBarrier(ClientState state) {
    this.state = state;
  }

  /**
   * Returns the highest safe step of {@code epoch}. It holds until the next request is published.
   */
  long getSafeStep(int epoch) {
    if (state.answeredEnd == state.getPublishedEnd() || state.answeredEpoch > epoch) {
      return Long.MAX_VALUE;
    }
    if (state.answeredEnd >= waitingEnd) {
      safeEpoch = waitingEpoch;
      safeStep = waitingStep;
    }
    // A lane's applied requests keep their order, so a response makes its own step safe.
    return Math.max(
        state.answeredEpoch == epoch ? state.answeredStep : 0, safeEpoch == epoch ? safeStep : 0);
  }

  /** Makes the awaited step safe, because no unanswered request was applied up to it. */
  void releaseAwaitedStep() {
    waitingEnd = 0;
  }

  /**
   * Makes a step that is known to be committed safe once all requests published so far are
   * answered. Without it, a lane that always has a request in flight and gets only BUSY would
   * receive no events.
   */
  void awaitStep(int epoch, long step) {
    if (state.answeredEnd >= waitingEnd) {
      waitingEpoch = epoch;
      waitingStep = step;
      waitingEnd = state.getPublishedEnd();
    }
  }
}
