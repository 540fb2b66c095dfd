package dev.novara.sequencer.control;

import dev.novara.book.VenueControls;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.ingress.DueCancel;
import dev.novara.sequencer.ingress.DueCancelExchange;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;

/**
 * Keeps the active sequencer's decisions to cancel on disconnect at the gateways until they are
 * final, and takes over those of its predecessors. A network lane's memory ends with its process.
 */
final class NetworkDueCancels {
  private final DueCancelExchange exchange;
  private final VenueControls controls;
  private final Set<DueCancel> decidedCancels = new HashSet<>();
  private boolean isChanged;

  NetworkDueCancels(DueCancelExchange exchange, VenueControls controls) {
    this.exchange = exchange;
    this.controls = controls;
  }

  void addDecision(int firm, int epoch, long finalStep) {
    long step = Math.max(finalStep, controls.getRegistrationStep(firm));
    isChanged |= decidedCancels.add(new DueCancel(firm, epoch, step));
  }

  /** Call it at the end of an epoch. The gateways keep their copies. */
  void clearDecisions() {
    isChanged |= !decidedCancels.isEmpty();
    decidedCancels.clear();
  }

  /** Passes the changes since the last call to the ingress threads. */
  void publishDecisions() {
    if (isChanged) {
      isChanged = false;
      exchange.publishDecidedCancels(decidedCancels);
    }
  }

  /**
   * Passes the firm of each reported decision that still applies to {@code dueFirmSink}, and ends
   * the others. The sequencer must be active, and have no open control.
   */
  void takeReports(long finalStep, EpochHistory finalHistory, IntConsumer dueFirmSink) {
    Set<DueCancel> reportedCancels = exchange.getReportedCancels();
    if (reportedCancels.isEmpty()) {
      return;
    }

    for (DueCancel cancel : List.copyOf(reportedCancels)) {
      reportedCancels.remove(cancel);
      if (isApplicable(cancel, finalHistory)) {
        dueFirmSink.accept(cancel.firm());
      } else if (isRegistrationFinal(cancel.firm(), finalStep)) {
        exchange.endCancel(cancel);
      }
    }
  }

  /** Forgets the decisions whose cancel is final. */
  void removeFinalDecisions(long finalStep) {
    if (!decidedCancels.isEmpty()) {
      isChanged |=
          decidedCancels.removeIf(
              cancel ->
                  !hasRegistrationThrough(cancel) && isRegistrationFinal(cancel.firm(), finalStep));
    }
  }

  /** A snapshot of protocol version 1 does not show whether the registration is a later one. */
  private boolean isApplicable(DueCancel cancel, EpochHistory finalHistory) {
    long registrationStep = controls.getRegistrationStep(cancel.firm());
    return hasRegistrationThrough(cancel)
        && registrationStep != 0
        && finalHistory.getEpochOfStep(registrationStep) <= cancel.epoch();
  }

  private boolean hasRegistrationThrough(DueCancel cancel) {
    return controls.getDisconnectTimeoutNanos(cancel.firm()) != 0
        && controls.getRegistrationStep(cancel.firm()) <= cancel.step();
  }

  /** Returns whether the step that has started or ended the firm's registration is final. */
  private boolean isRegistrationFinal(int firm, long finalStep) {
    return finalStep
        >= (controls.getDisconnectTimeoutNanos(firm) == 0
            ? controls.getCommittedControlStep()
            : controls.getRegistrationStep(firm));
  }
}
