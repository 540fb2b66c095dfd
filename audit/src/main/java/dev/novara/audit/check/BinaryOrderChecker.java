package dev.novara.audit.check;

import dev.novara.audit.check.LogStep.Event;
import dev.novara.audit.fix.BinaryTrader.Result;
import dev.novara.audit.fix.FixMessage;
import dev.novara.audit.fix.Tag;
import dev.novara.audit.record.Request;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks the binary client of a FIX firm: its final results equal the log, and the FIX sessions
 * report each change of its orders once, in order and without labels.
 */
final class BinaryOrderChecker {
  /** {@code filledQuantity} is the order's total. */
  private record Change(
      long step, long orderId, boolean isFill, int filledQuantity, int leavesQuantity) {}

  /** The reports of an order may start with its first event. */
  private record ExpectedReport(Change change, boolean isRequired) {}

  private static final class Order {
    int filledQuantity;
    int leavesQuantity;
    boolean hasEvent;
  }

  private final int firm;
  private final Deque<Result> results;
  private final Findings findings;
  private final Map<Long, Order> ordersById = new HashMap<>();
  private final Deque<ExpectedReport> expectedReports = new ArrayDeque<>();
  private boolean hasWrongReport;

  /** {@code results} are by ascending step. */
  BinaryOrderChecker(int firm, List<Result> results, Findings findings) {
    this.firm = firm;
    this.results = new ArrayDeque<>(results);
    this.findings = findings;
  }

  /** Returns whether the binary client has entered this resting order. */
  boolean hasOrder(long orderId) {
    return ordersById.containsKey(orderId);
  }

  void addStep(LogStep step) {
    boolean isOwnStep = !results.isEmpty() && results.getFirst().step() == step.step();
    if (isOwnStep) {
      applyResult(step, results.removeFirst());
    }
    for (Event event : step.outcome().events()) {
      boolean isTrade = event.kind() == Event.TRADE;
      if (event.kind() != Event.COMPLETION && event.makerFirm() == firm) {
        applyEvent(step, event.makerOrderId(), event.quantity(), isTrade);
      }
      if (isTrade && isOwnStep) {
        applyEvent(step, event.takerOrderId(), event.quantity(), true);
      }
    }
    if (isOwnStep && step.request().type() == OrderType.IOC && isAccepted(step)) {
      removeQuantity(step, step.request().orderId(), step.request().quantity(), false);
    }
  }

  /** Takes each ExecutionReport without a ClOrdID, after the last step. */
  void checkReport(FixMessage report) {
    findings.addCount("FIX reports of binary orders", 1);
    var actual =
        new Change(
            report.getStep(),
            report.getLong(Tag.SECONDARY_ORDER_ID),
            report.get(Tag.EXEC_TYPE).equals("F"),
            report.getInt(Tag.CUM_QTY),
            report.getInt(Tag.LEAVES_QTY));
    ExpectedReport expected = expectedReports.pollFirst();
    while (expected != null && !expected.isRequired && !expected.change.equals(actual)) {
      expected = expectedReports.pollFirst();
    }
    if ((expected == null || !expected.change.equals(actual)) && !hasWrongReport) {
      // The later reports would each be compared with a wrong change.
      hasWrongReport = true;
      addViolation(report + " has no ClOrdID, but the log's next is " + expected);
    }
    if (!report.get(Tag.ACCOUNT).isEmpty()
        || FixChecker.hasLiveStatus(report) != (actual.leavesQuantity > 0)) {
      addViolation("a binary order has an Account, or a wrong OrdStatus: " + report);
    }
  }

  /** Call it after the last report. */
  void finish() {
    results.forEach(result -> addViolation("the log lacks the final " + result));
    expectedReports.stream()
        .filter(expected -> expected.isRequired && !hasWrongReport)
        .forEach(expected -> addViolation("no report has " + expected.change));
  }

  private void applyResult(LogStep step, Result result) {
    findings.addCount("binary results of FIX firms", 1);
    Request request = step.request();
    if (result.resultCode() != step.outcome().resultCode()
        || (!LogChecker.isLoggedAsMalformed(result.resultCode())
            && !result.request().equals(request))) {
      addViolation(result + " was final, but the log has " + step);
    }
    if (!isAccepted(step)) {
      return;
    }
    int removedQuantity = (int) (step.outcome().detail() >>> Integer.SIZE);
    if (removedQuantity > 0) {
      removeQuantity(step, request.targetOrderId(), removedQuantity, false);
    }
    if (request.type() != OrderType.CANCEL && request.type() != OrderType.REDUCE) {
      ordersById.computeIfAbsent(request.orderId(), _ -> new Order()).leavesQuantity =
          request.quantity();
    }
  }

  private static boolean isAccepted(LogStep step) {
    return step.outcome().resultCode() < ResultCode.DUPLICATE_ID;
  }

  private void applyEvent(LogStep step, long orderId, int quantity, boolean isFill) {
    Order order = ordersById.get(orderId);
    if (order != null) {
      order.hasEvent = true;
      removeQuantity(step, orderId, quantity, isFill);
    }
  }

  private void removeQuantity(LogStep step, long orderId, int quantity, boolean isFill) {
    Order order = ordersById.get(orderId);
    if (order == null) {
      return;
    }
    order.leavesQuantity = Math.max(0, order.leavesQuantity - quantity);
    order.filledQuantity += isFill ? quantity : 0;
    var change =
        new Change(step.step(), orderId, isFill, order.filledQuantity, order.leavesQuantity);
    expectedReports.add(new ExpectedReport(change, order.hasEvent));
    if (order.leavesQuantity == 0) {
      ordersById.remove(orderId);
    }
  }

  private void addViolation(String message) {
    findings.addViolation(Promise.FIX, "firm " + firm + ": " + message);
  }
}
