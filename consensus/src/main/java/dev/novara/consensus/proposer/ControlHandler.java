package dev.novara.consensus.proposer;

import dev.novara.protocol.ControlStep;

/** Receives an operator's requests at a sequencer. Each replica forwards its own copy. */
@FunctionalInterface
public interface ControlHandler {
  /** {@code epoch} is the only epoch in which the request may be applied. */
  void onControlRequest(long requestId, int epoch, ControlStep control);
}
