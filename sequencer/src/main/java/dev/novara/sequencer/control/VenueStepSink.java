package dev.novara.sequencer.control;

import dev.novara.protocol.ControlStep;

/** {@code RoundEngine::requestVenueStep}. */
@FunctionalInterface
public interface VenueStepSink {
  /** Returns false while an earlier request is open. */
  boolean requestVenueStep(long... words);

  default boolean requestControl(ControlStep control) {
    return requestVenueStep(control.getHeader(), 0, control.value(), control.getPriceQuantity());
  }
}
