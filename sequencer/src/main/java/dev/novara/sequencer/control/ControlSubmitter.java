package dev.novara.sequencer.control;

import dev.novara.book.VenueControls;
import dev.novara.protocol.ControlStep;
import org.jspecify.annotations.Nullable;

/** Passes one control at a time to the round thread, and learns its step from the book. */
final class ControlSubmitter {
  /** Is not called if the epoch ends first. */
  @FunctionalInterface
  interface CommitListener {
    void onCommit(long step, int resultCode);
  }

  private final VenueControls controls;
  private final VenueStepSink sink;
  private @Nullable CommitListener openListener;
  private long previousStep;

  ControlSubmitter(VenueControls controls, VenueStepSink sink) {
    this.controls = controls;
    this.sink = sink;
  }

  boolean isIdle() {
    return openListener == null;
  }

  /** Returns false while another step of the venue is open. */
  boolean trySubmit(ControlStep control, CommitListener listener) {
    if (!isIdle()) {
      return false;
    }
    previousStep = controls.getCommittedControlStep();
    if (!sink.requestControl(control)) {
      return false;
    }
    openListener = listener;
    return true;
  }

  void poll() {
    CommitListener listener = openListener;
    if (listener != null && controls.getCommittedControlStep() != previousStep) {
      openListener = null;
      listener.onCommit(controls.getCommittedControlStep(), controls.getCommittedControlResult());
    }
  }

  void reset() {
    openListener = null;
  }
}
