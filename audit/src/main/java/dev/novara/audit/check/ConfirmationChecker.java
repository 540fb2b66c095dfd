package dev.novara.audit.check;

import dev.novara.audit.check.LaneChecker.Result;
import dev.novara.audit.fix.FixMessage;
import dev.novara.audit.fix.FixRecord;
import dev.novara.audit.record.Entry;
import dev.novara.audit.record.Venue;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.OrderType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Checks rule 5 of cancel on disconnect: a client is CONNECTED, and a Logon confirmed, only if the
 * registration was in force between the request and that confirmation. The recorded results before
 * and after a step bound its time.
 */
final class ConfirmationChecker {
  private static final class Registration {
    final int firm;
    final long minStartNanos;
    long maxEndNanos = Long.MAX_VALUE;

    Registration(int firm, long minStartNanos) {
      this.firm = firm;
      this.minStartNanos = minStartNanos;
    }
  }

  private final RunHistory history;
  private final Findings findings;
  private final List<Registration> registrations = new ArrayList<>();
  private final Map<Integer, Registration> currentByFirm = new HashMap<>();

  /** The registrations that ended after the last step with a recorded result. */
  private final List<Registration> untimedRegistrations = new ArrayList<>();

  private long offerNanos = Long.MIN_VALUE;

  ConfirmationChecker(RunHistory history, Findings findings) {
    this.history = history;
    this.findings = findings;
  }

  /** Takes each step of the log, with the recorded result that it has, if any. */
  void addStep(LogStep step, @Nullable Result result) {
    if (step.request().type() == OrderType.CONTROL) {
      ControlStep control = ReferenceControls.decodeControl(step.request());
      if (control.kind() == ControlKind.SET_CANCEL_ON_DISCONNECT) {
        setRegistered(step.request().firm(), control.value() > 0);
      }
    } else if (result != null && !result.isReplayed()) {
      offerNanos = Math.max(offerNanos, result.offer().timeNanos());
      while (!untimedRegistrations.isEmpty()) {
        untimedRegistrations.removeLast().maxEndNanos = result.response().timeNanos();
      }
    }
  }

  /** Call it after the last step, with the CONNECTED entries and the firms of one lane. */
  void checkLane(List<Entry> entries, int[] firms) {
    for (Entry entry : entries) {
      for (int firm : firms) {
        checkConfirmation(firm, entry.detail(), entry.timeNanos(), "its client was CONNECTED");
      }
    }
  }

  /** Call it after the last step. */
  void checkLogons(FixRecord record) {
    for (FixMessage message : record.requests()) {
      if (FixRecord.isLogon(message)) {
        checkConfirmation(
            record.firm(),
            FixRecord.getLogonRequestNanos(message),
            FixRecord.getLogonNanos(message),
            "its Logon was confirmed");
      }
    }
  }

  private void setRegistered(int firm, boolean isRegistered) {
    Registration previous = currentByFirm.remove(firm);
    if (previous != null) {
      untimedRegistrations.add(previous);
    }
    if (isRegistered) {
      registrations.add(new Registration(firm, offerNanos));
      currentByFirm.put(firm, registrations.getLast());
    }
  }

  private void checkConfirmation(
      int firm, long requestNanos, long confirmationNanos, String confirmation) {
    // A later restore may have removed the registration.
    if (!Venue.hasCancelOnDisconnect(firm)
        || requestNanos < history.releaseStartNanos
        || history.isLost(Long.MAX_VALUE, requestNanos, Long.MAX_VALUE)) {
      return;
    }
    findings.addCount("confirmed registrations", 1);
    if (registrations.stream()
        .noneMatch(
            registration ->
                registration.firm == firm
                    && registration.minStartNanos <= confirmationNanos
                    && registration.maxEndNanos >= requestNanos)) {
      findings.addViolation(
          Promise.DISCONNECT,
          "firm %d had no registration from its request at %d ns until %s at %d ns"
              .formatted(firm, requestNanos, confirmation, confirmationNanos));
    }
  }
}
