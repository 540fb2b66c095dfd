package dev.novara.audit.check;

import dev.novara.audit.fix.FixMessage;
import dev.novara.audit.fix.FixRecord;
import dev.novara.audit.fix.Tag;
import dev.novara.audit.record.Venue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks that the end of a FIX session cancels that session's orders, and no others. */
final class FixDisconnectChecker {
  private final int firm;
  private final List<Outage> gatewayOutages;
  private final Findings findings;

  /** By session, from 1 on. */
  private final List<Long> logonNanos = new ArrayList<>(List.of(Long.MIN_VALUE));

  /** The session in which each ClOrdID was first sent. */
  private final Map<String, Integer> sessionsById = new HashMap<>();

  /** The live orders that this session entered, by OrderID. */
  private final Set<String> ownOrderIds = new HashSet<>();

  /** The live orders that were accepted before this session. */
  private final Set<String> oldOrderIds = new HashSet<>();

  private final Set<String> liveOrderIds = new HashSet<>();
  private int session;

  FixDisconnectChecker(FixRecord record, List<Outage> gatewayOutages, Findings findings) {
    firm = record.firm();
    this.gatewayOutages = gatewayOutages;
    this.findings = findings;
    for (FixMessage request : record.requests()) {
      if (FixRecord.isLogon(request)) {
        logonNanos.add(FixRecord.getLogonNanos(request));
      } else {
        sessionsById.putIfAbsent(request.get(Tag.CL_ORD_ID), logonNanos.size() - 1);
      }
    }
    logonNanos.add(Long.MAX_VALUE);
  }

  /** Takes each message of the reports, and whether its order is live afterwards. */
  void checkReport(FixMessage message, boolean isLive) {
    if (FixRecord.isLogon(message)) {
      session++;
      oldOrderIds.addAll(liveOrderIds);
      ownOrderIds.clear();
      return;
    }
    String orderId = message.get(Tag.ORDER_ID);
    if (message.get(Tag.TEXT).equals("cancel_on_disconnect")) {
      findings.addCount("FIX orders canceled on disconnect", 1);
      if (!Venue.hasCancelOnDisconnect(firm)
          || (ownOrderIds.contains(orderId) && !wasGatewayStopped())) {
        report("a session that had not ended, or had not asked for it, got " + message);
      }
    }
    if (message.get(Tag.EXEC_TYPE).equals("0")) {
      liveOrderIds.add(orderId);
      if (sessionsById.getOrDefault(message.get(Tag.CL_ORD_ID), -1) == session) {
        ownOrderIds.add(orderId);
        checkOldOrdersAreCanceled(message);
      }
    }
    if (!isLive) {
      liveOrderIds.remove(orderId);
      oldOrderIds.remove(orderId);
    }
  }

  private void checkOldOrdersAreCanceled(FixMessage acceptance) {
    if (Venue.hasCancelOnDisconnect(firm) && !oldOrderIds.isEmpty()) {
      report("the orders " + oldOrderIds + " of an ended session are still open at " + acceptance);
      liveOrderIds.removeAll(oldOrderIds);
      oldOrderIds.clear();
    }
  }

  /** The venue also cancels while the session's own gateway is paused. */
  private boolean wasGatewayStopped() {
    return gatewayOutages.stream()
        .anyMatch(
            outage ->
                outage.startNanos() >= logonNanos.get(session)
                    && outage.endNanos() <= logonNanos.get(session + 1));
  }

  private void report(String message) {
    findings.addViolation(Promise.DISCONNECT, "FIX firm " + firm + ": " + message);
  }
}
