package dev.novara.audit.check;

import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.VenueLimit;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the log has the initial limits before any request, and then exactly the operator's
 * confirmed controls, in order. A control may be repeated until the next one.
 */
final class ControlChecker {
  private final Set<ControlStep> missingInitialLimits = new HashSet<>();
  private final Deque<ControlStep> missingControls;
  private final Set<Long> tickSizeCodes;
  private final Findings findings;
  private long loggedTickSizeCode;
  private boolean permitsFlushProbes;
  private @Nullable ControlStep lastControl;

  /** The step with which this release repeats the band that an earlier one has set. */
  private @Nullable ControlStep missingBandUpgrade;

  /** Consecutive {@code confirmedControls} must differ. {@code tickSizeCodes} are the gateways'. */
  ControlChecker(
      Map<VenueLimit, Long> initialLimits,
      List<ControlStep> confirmedControls,
      Set<Long> tickSizeCodes,
      Findings findings) {
    this.tickSizeCodes = tickSizeCodes;
    this.findings = findings;
    missingControls = new ArrayDeque<>(confirmedControls);
    initialLimits.forEach(
        (limit, value) -> missingInitialLimits.add(ControlStep.createVenueLimit(limit, value)));
  }

  /** A change of a replica logs the addition of firm 0, to see that the others flush it. */
  void permitFlushProbes() {
    permitsFlushProbes = true;
  }

  void checkControl(long step, ControlStep control) {
    if (permitsFlushProbes && control.equals(ControlStep.create(ControlKind.ADD_FIRM, 0))) {
      return;
    }
    if (control.kind() == ControlKind.MOVE_PRICE_BAND || control.kind() == ControlKind.NO_OP) {
      return;
    }
    if (control.kind() == ControlKind.SET_TICK_SIZE) {
      checkTickSize(step, control.value());
      return;
    }
    if (step == 1 && control.kind() == ControlKind.START_VERSION) {
      return;
    }
    if (control.equals(missingBandUpgrade)) {
      missingBandUpgrade = null;
      return;
    }
    if (control.kind() == ControlKind.SET_VENUE_LIMIT
        && control.operand() == VenueLimit.PRICE_BAND_BPS.getCode()) {
      control = ControlStep.createVenueLimit(VenueLimit.PRICE_BAND_BPS, control.value());
      missingBandUpgrade = control.value() > VenueLimit.NONE ? control : null;
    }
    if (missingInitialLimits.remove(control)) {
      return;
    }
    if (control.equals(missingControls.peekFirst())) {
      lastControl = missingControls.removeFirst();
      findings.addCount("operator controls", 1);
    } else if (!control.equals(lastControl)) {
      findings.addViolation(
          Promise.CONTROLS,
          "step %d is %s, but the next confirmed control is %s"
              .formatted(step, control, missingControls.peekFirst()));
    }
  }

  private void checkTickSize(long step, long code) {
    if (code == loggedTickSizeCode || !tickSizeCodes.contains(code)) {
      findings.addViolation(
          Promise.CONTROLS,
          "step %d sets the tick size code %d after %d, but the gateways have %s"
              .formatted(step, code, loggedTickSizeCode, tickSizeCodes));
    }
    loggedTickSizeCode = code;
  }

  void checkRequest(long step) {
    if (!missingInitialLimits.isEmpty()) {
      findings.addViolation(
          Promise.CONTROLS, "the request of step " + step + " precedes " + missingInitialLimits);
      missingInitialLimits.clear();
    }
  }

  void finish() {
    missingControls.forEach(
        control -> findings.addViolation(Promise.CONTROLS, "the log lacks the final " + control));
  }
}
