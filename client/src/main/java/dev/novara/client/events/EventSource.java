package dev.novara.client.events;

import dev.novara.protocol.lane.EventWords;

/** The lane's events from the client's position on, in (epoch, step) order and without gaps. */
interface EventSource {
  /** Copies the {@link EventWords} of the next event, or returns false if there is none now. */
  boolean peekEvent(long[] words);

  /** Moves past the event that {@link #peekEvent} returned. */
  void consumeEvent();

  /**
   * After {@link #peekEvent} returned false: returns the step up to which no event is left, given a
   * {@code finalStep} that was read before that call.
   */
  long getDrainedStep(long finalStep);
}
