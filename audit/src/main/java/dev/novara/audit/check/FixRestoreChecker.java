package dev.novara.audit.check;

import dev.novara.audit.check.LogStep.Event;
import dev.novara.audit.check.RunHistory.FixPeriod;
import dev.novara.audit.fix.FixMessage;
import dev.novara.audit.fix.FixRecord;
import dev.novara.audit.fix.Tag;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Checks what a FIX firm gets after a restore about its requests from before it. The firm had the
 * reports of all kept steps, and the operator cancels its orders before its first Logon.
 */
final class FixRestoreChecker {
  /** A fill, or with the quantity 0 a removal. */
  private record OrderChange(long step, long bookOrderId, int price, int quantity) {}

  private final FixRecord record;
  private final long restoredStep;

  /** The last step that precedes the firm's new orders, and that no later restore has removed. */
  private final long lastStep;

  private final Findings findings;
  private final Set<String> earlierIds = new HashSet<>();
  private final Map<String, FixMessage> earlierReportsByExecId = new HashMap<>();
  private final Set<String> execIds = new HashSet<>();
  private final List<OrderChange> unreportedChanges = new ArrayList<>();

  FixRestoreChecker(FixRecord record, FixPeriod period, RunHistory history, Findings findings) {
    this.record = record;
    this.findings = findings;
    restoredStep = history.getRestoredStep(period);
    lastStep = Math.min(period.firstStep() - 1, history.getLastKeptStep(period));
    for (FixRecord earlier : history.listEarlierRecords(period, record.firm())) {
      earlier.requests().forEach(request -> earlierIds.add(request.get(Tag.CL_ORD_ID)));
      earlier.reports().stream()
          .filter(FixRestoreChecker::hasUniqueExecId)
          .forEach(report -> earlierReportsByExecId.put(report.get(Tag.EXEC_ID), report));
    }
    // The markers of the Logons have no ClOrdID.
    earlierIds.remove("");
  }

  /** Takes each step of the log. */
  void addStep(LogStep step) {
    if (step.step() <= restoredStep || step.step() > lastStep) {
      return;
    }
    for (Event event : step.outcome().events()) {
      if (event.kind() != Event.COMPLETION && event.makerFirm() == record.firm()) {
        boolean isFill = event.kind() == Event.TRADE;
        unreportedChanges.add(
            new OrderChange(
                step.step(),
                event.makerOrderId(),
                isFill ? event.price() : 0,
                isFill ? event.quantity() : 0));
      }
    }
  }

  /** Returns whether {@code message} has a ClOrdID from before the restore, and then checks it. */
  boolean consumeEarlierOrderReport(FixMessage message) {
    FixMessage original =
        hasUniqueExecId(message) ? earlierReportsByExecId.get(message.get(Tag.EXEC_ID)) : null;
    if (original != null && !original.getBody().equals(message.getBody())) {
      reportViolation(message + " has the ExecID of " + original);
    }
    if (!earlierIds.contains(message.get(Tag.CL_ORD_ID))) {
      return false;
    }
    findings.addCount("FIX reports of requests before a restore", 1);
    if (hasUniqueExecId(message) && !execIds.add(message.get(Tag.EXEC_ID))) {
      reportViolation("the ExecID is repeated: " + message);
    } else if (hasUniqueExecId(message) && original == null) {
      checkNewReport(message);
    } else if (!message.get(Tag.POSS_RESEND).equals("Y")) {
      reportViolation("a repeat has no PossResend: " + message);
    } else if (original != null && message.getStep() > restoredStep) {
      reportViolation("the restore has removed the step of " + message);
    }
    return true;
  }

  /** Call it after the last report. */
  void finish() {
    record.reports().stream()
        .filter(FixRecord::isLogon)
        .findFirst()
        .filter(logon -> FixRecord.getLogonKind(logon) != FixRecord.LogonKind.RESET)
        .ifPresent(_ -> reportViolation("a Logon without ResetSeqNumFlag was confirmed"));
    unreportedChanges.forEach(change -> reportViolation("no report has " + change));
  }

  /** With the step 0, the gateway rejects a request that the backup has as pending. */
  private void checkNewReport(FixMessage message) {
    long step = message.getStep();
    if (step == 0 || step > Math.max(lastStep, restoredStep)) {
      return;
    }
    var change =
        new OrderChange(
            step,
            message.getLong(Tag.SECONDARY_ORDER_ID),
            message.getInt(Tag.LAST_PX),
            message.getInt(Tag.LAST_QTY));
    if (!unreportedChanges.remove(change)) {
      reportViolation("the ExecID is new, but no step after the restore has " + message);
    }
  }

  private static boolean hasUniqueExecId(FixMessage message) {
    return message.getType().equals("8") && !message.get(Tag.EXEC_TYPE).equals("I");
  }

  private void reportViolation(String message) {
    findings.addViolation(
        Promise.RESTORE,
        "FIX firm %d, after the restore of step %d: %s"
            .formatted(record.firm(), restoredStep, message));
  }
}
