package dev.novara.client;

import dev.novara.protocol.feed.FeedStep;

/** Passes each callback to the tracker and the retrier, and then to the firm's listener. */
record TrackingListener(LaneTracker tracker, RequestRetrier retrier, LaneListener listener)
    implements LaneListener {
  @Override
  public void onResponse(Response response) {
    tracker.onResponse(response);
    retrier.onResponse(response);
    listener.onResponse(response);
  }

  @Override
  public void onBusyResponses(BusyResponses responses) {
    responses.peekEach(retrier::onResponse);
    listener.onBusyResponses(responses);
  }

  @Override
  public void onFinal(Response response) {
    tracker.onFinal(response);
    listener.onFinal(response);
  }

  @Override
  public void onRevoked(Response response) {
    tracker.onRevoked(response);
    listener.onRevoked(response);
  }

  @Override
  public void onFinalityDelayed(Response response) {
    listener.onFinalityDelayed(response);
  }

  @Override
  public void onEvent(OrderEvent event) {
    tracker.onEvent(event);
    listener.onEvent(event);
  }

  @Override
  public void onEventFinal(OrderEvent event) {
    tracker.onEventFinal(event);
    listener.onEventFinal(event);
  }

  @Override
  public void onEventRevoked(OrderEvent event) {
    tracker.onEventRevoked(event);
    listener.onEventRevoked(event);
  }

  @Override
  public void onStepsRevoked(RevokedSteps steps) {
    listener.onStepsRevoked(steps);
  }

  @Override
  public void onEventFinalityDelayed(OrderEvent event) {
    listener.onEventFinalityDelayed(event);
  }

  @Override
  public void onReplayedStep(FeedStep step) {
    listener.onReplayedStep(step);
  }
}
