package dev.novara.bench.history;

import java.util.List;

/** Receives each request of one lane's recording once per stage, without redeliveries. */
public interface RequestListener {
  void onLag(int phaseIndex, long lagNanos);

  /** Requests that the client library turned away, {@code cancelCount} of them cancels. */
  void onRefused(int phaseIndex, long sendNanos, int count, int cancelCount);

  /** The first responses that the client had received by {@code observedNanos}, in order. */
  void onResponses(List<RecordedRequest> requests, long observedNanos);

  /** The client knew at {@code observedNanos} that a result is final or revoked. */
  void onOutcome(RecordedRequest request, long observedNanos);

  /** The recording ended without a first response to {@code request}. */
  void onUnanswered(RecordedRequest request);
}
