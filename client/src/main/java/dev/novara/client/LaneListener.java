package dev.novara.client;

import dev.novara.protocol.feed.FeedStep;

/**
 * Receives a lane's callbacks, inside {@link LaneClient#poll}. A callback may offer requests, and
 * must not poll or close the client.
 *
 * <p>Every response but BUSY, and every event, is followed by exactly one final or revoked
 * callback. Each callback is called in the order of the responses or events that it concerns.
 */
public interface LaneListener {
  /** The first response to a request, in the order of the offers. */
  void onResponse(Response response);

  /**
   * Consecutive first responses that are all BUSY. Override it if their sequence numbers suffice,
   * which saves a call of {@link #onResponse} for each.
   */
  default void onBusyResponses(BusyResponses responses) {
    responses.deliverEach(this);
  }

  /** The result is durable, and all events of its step and of earlier steps were delivered. */
  default void onFinal(Response response) {}

  /** The result is still open at the finality bound. It will still become final or be revoked. */
  default void onFinalityDelayed(Response response) {}

  /**
   * The result was lost in a failover: the request had no effect, and its id was not used up. The
   * response can have gone to an earlier client of the state file, also after a resume.
   */
  default void onRevoked(Response response) {}

  /** An order event, in step order, after the first response of the order that it concerns. */
  default void onEvent(OrderEvent event) {}

  /** The event is durable. */
  default void onEventFinal(OrderEvent event) {}

  /** The event is still open one finality bound after it was received. */
  default void onEventFinalityDelayed(OrderEvent event) {}

  /**
   * The event was lost in a failover: the order is as it was before. The event can have gone to an
   * earlier client of the state file, also after a resume.
   */
  default void onEventRevoked(OrderEvent event) {}

  /**
   * An epoch has ended. Revert each result and event in {@code steps} that your own data still has
   * open: a lost state file, as the default one is in a reboot, leaves them no other callback.
   *
   * <p>Every client reports every ended epoch, the oldest first, after the outcomes of the results
   * and events that its state file has of that epoch. A resume replays the next epoch afterwards.
   *
   * <p>If the steps {@linkplain RevokedSteps#mayIncludeUnreportedOutcomes may include such results
   * or events}, the default throws {@link RevokedStepsException} from every poll, also of the next
   * client, so that no revocation is lost silently.
   */
  default void onStepsRevoked(RevokedSteps steps) {
    if (steps.mayIncludeUnreportedOutcomes()) {
      throw new RevokedStepsException(steps);
    }
  }

  /**
   * Events of the final steps {@code firstStep} to {@code lastStep} may be missing. It is called if
   * no ring holds them and no feed is configured, and if the client started with neither a state
   * file nor a resume step, and its lane may have had events before. The default throws {@link
   * EventGapException} from every poll, also of the next client, so that no fill is lost silently.
   */
  default void onEventGap(long firstStep, long lastStep) {
    throw new EventGapException(firstStep, lastStep);
  }

  /**
   * A final request that an earlier client of this lane sent, from the {@linkplain
   * LaneClientOptions#setResumeStep resume step} on, or one that the state file lacks after a power
   * loss. It comes in step order, before the events of its step, and no other callback concerns it.
   */
  default void onReplayedStep(FeedStep step) {}
}
