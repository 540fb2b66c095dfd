package dev.novara.audit.check;

import dev.novara.audit.check.LogStep.Event;
import dev.novara.audit.fix.DropCopyRecord;
import dev.novara.audit.fix.DropCopyRecord.Session;
import dev.novara.audit.fix.FixMessage;
import dev.novara.audit.fix.FixRecord;
import dev.novara.audit.fix.Tag;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Checks that each session of a drop copy has the log's trades of its firm, in order and without a
 * gap from its first step on, and that the sessions together have all of them.
 */
final class DropCopyChecker implements Consumer<LogStep> {
  /** All trades have the tick size 1, so {@code price} is in ticks. */
  private record Fill(
      long step, boolean isMaker, long orderId, int side, String price, int quantity, String time) {
    static Fill fromReport(FixMessage report, boolean isMaker, int orderIdTag) {
      return new Fill(
          report.getStep(),
          isMaker,
          report.getLong(orderIdTag),
          report.getInt(Tag.SIDE) - 1,
          report.get(Tag.LAST_PX),
          report.getInt(Tag.LAST_QTY),
          report.get(Tag.TRANSACT_TIME));
    }
  }

  private final DropCopyRecord record;
  private final List<FixRecord> fixRecords;
  private final Findings findings;
  private final List<Fill> fills = new ArrayList<>();

  /** By index in {@link #fills}, the first report. */
  private final Map<Integer, FixMessage> reportsByIndex = new HashMap<>();

  private final Map<String, Integer> indexesByExecId = new HashMap<>();

  /** {@code fixRecords} are the trading sessions of all firms. */
  DropCopyChecker(DropCopyRecord record, List<FixRecord> fixRecords, Findings findings) {
    this.record = record;
    this.fixRecords = fixRecords;
    this.findings = findings;
  }

  @Override
  public void accept(LogStep step) {
    for (Event event : step.outcome().events()) {
      if (event.kind() == Event.TRADE && event.makerFirm() == record.firm()) {
        addFill(step, event, true);
      }
      if (event.kind() == Event.TRADE && event.takerFirm() == record.firm()) {
        addFill(step, event, false);
      }
    }
  }

  /** Call it after the last step. */
  void finish() {
    record.sessions().forEach(this::checkSession);
    findings.addCount("drop copy sessions", record.sessions().size());
    for (int index = 0; index < fills.size(); index++) {
      if (!reportsByIndex.containsKey(index)) {
        addViolation("no session has " + fills.get(index));
        return;
      }
    }
    fixRecords.stream()
        .filter(fixRecord -> fixRecord.firm() == record.firm())
        .flatMap(fixRecord -> fixRecord.reports().stream())
        .filter(report -> report.get(Tag.EXEC_TYPE).equals("F"))
        .forEach(this::checkExecutionReport);
  }

  private void addFill(LogStep step, Event trade, boolean isMaker) {
    fills.add(
        new Fill(
            step.step(),
            isMaker,
            isMaker ? trade.makerOrderId() : trade.takerOrderId(),
            isMaker ? trade.makerSide() : 1 - trade.makerSide(),
            Integer.toString(trade.price()),
            trade.quantity(),
            FixMessage.formatTime(Instant.EPOCH.plus(step.timeMicros(), ChronoUnit.MICROS))));
  }

  private void checkSession(Session session) {
    FixMessage reply = session.messages().getFirst();
    long firstStep = reply.getLong(Tag.FIRST_STEP);
    if (!FixRecord.isLogon(reply)
        || firstStep < 1
        || (session.requestedStep() != 0 && firstStep != session.requestedStep())) {
      addViolation("the Logon for step " + session.requestedStep() + " got " + reply);
      return;
    }
    int index = (int) fills.stream().filter(fill -> fill.step < firstStep).count();
    long expectedNumber = 1;
    for (FixMessage message : session.messages()) {
      if (message.getLong(Tag.MSG_SEQ_NUM) != expectedNumber++) {
        addViolation(message + " is message " + (expectedNumber - 1) + " of its session");
        return;
      }
      if (message.getType().equals("AE") && !checkReport(message, index++)) {
        return;
      }
    }
  }

  /** Returns whether {@code report} is the fill at {@code index}. */
  private boolean checkReport(FixMessage report, int index) {
    findings.addCount("drop copy reports", 1);
    String execId = report.get(Tag.EXEC_ID);
    Fill actual = Fill.fromReport(report, execId.endsWith("M"), Tag.ORDER_ID);
    Fill expected = index < fills.size() ? fills.get(index) : null;
    if (!actual.equals(expected)) {
      addViolation("a session has " + actual + ", but the log's next is " + expected);
      return false;
    }
    FixMessage firstReport = reportsByIndex.computeIfAbsent(index, _ -> report);
    if (!firstReport.getBody().equals(report.getBody())) {
      addViolation(report + " repeats " + firstReport + " with other fields");
    }
    if (indexesByExecId.computeIfAbsent(execId, _ -> index) != index
        || !execId.equals(report.get(Tag.TRADE_REPORT_ID))) {
      addViolation("the ExecID names another fill, or differs from the TradeReportID: " + report);
    }
    return true;
  }

  private void checkExecutionReport(FixMessage report) {
    Integer index = indexesByExecId.get(report.get(Tag.EXEC_ID));
    FixMessage copy = index == null ? null : reportsByIndex.get(index);
    boolean isMaker = report.getInt(Tag.LAST_LIQUIDITY_IND) == 1;
    if (index == null
        || copy == null
        || !fills.get(index).equals(Fill.fromReport(report, isMaker, Tag.SECONDARY_ORDER_ID))
        || !copy.get(Tag.SECONDARY_EXEC_ID).equals(report.get(Tag.SECONDARY_EXEC_ID))) {
      addViolation("the ExecID of " + report + " has the copy " + copy);
    }
  }

  private void addViolation(String message) {
    findings.addViolation(Promise.DROP_COPY, "firm " + record.firm() + ": " + message);
  }
}
