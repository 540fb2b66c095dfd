package dev.novara.audit.check;

import dev.novara.audit.record.Venue;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import java.util.BitSet;

/** Checks the steps of cancel on disconnect against the registrations that precede them. */
final class RegistrationChecker {
  private final Findings findings;
  private final BitSet registeredFirms = new BitSet();

  RegistrationChecker(Findings findings) {
    this.findings = findings;
  }

  /**
   * Takes each step of the log.
   *
   * @param isRecorded whether a lane recorder or a FIX firm, which always register, sent the step
   * @param isLegacy whether its release may not have logged registrations
   */
  void checkStep(LogStep step, boolean isRecorded, boolean isLegacy) {
    int firm = step.request().firm();
    if (step.request().type() == OrderType.CONTROL) {
      ControlStep control = ReferenceControls.decodeControl(step.request());
      if (control.kind() == ControlKind.SET_CANCEL_ON_DISCONNECT) {
        registeredFirms.set(firm, control.value() > 0);
      }
    } else if (!isLegacy && !registeredFirms.get(firm) && needsRegistration(step, isRecorded)) {
      findings.addViolation(Promise.DISCONNECT, "no registration is in force at " + step);
    }
  }

  private static boolean needsRegistration(LogStep step, boolean isRecorded) {
    return step.request().type() == OrderType.DISCONNECT_CANCEL
        || (isRecorded
            && Venue.hasCancelOnDisconnect(step.request().firm())
            && step.outcome().resultCode() == ResultCode.RESTING);
  }
}
