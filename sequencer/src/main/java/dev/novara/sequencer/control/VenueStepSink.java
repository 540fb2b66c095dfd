package dev.novara.sequencer.control;

import dev.novara.protocol.ControlStep;

/** {@code RoundEngine::requestVenueStep}. */
@FunctionalInterface
public interface VenueStepSink {
  /** Returns false while an earlier request is open. */
  boolean requestVenueStep(long header, long clientOrderId, long targetId, long priceQuantity);

  default boolean requestControl(ControlStep control) {
    return requestVenueStep(control.getHeader(), 0, control.value(), control.getPriceQuantity());
  }
}
