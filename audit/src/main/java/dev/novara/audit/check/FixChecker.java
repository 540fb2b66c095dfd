package dev.novara.audit.check;

import dev.novara.audit.check.LogStep.Event;
import dev.novara.audit.check.RunHistory.FixPeriod;
import dev.novara.audit.fix.BinaryTrader;
import dev.novara.audit.fix.FixMessage;
import dev.novara.audit.fix.FixRecord;
import dev.novara.audit.fix.Tag;
import dev.novara.protocol.feed.OpenOrders;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Derives one firm's orders and executions from its FIX reports, and compares them with the log.
 */
final class FixChecker implements Consumer<LogStep> {
  /** Pending New, New, Partially Filled, Pending Cancel and Pending Replace. */
  private static final Set<String> LIVE_STATUSES = Set.of("A", "0", "1", "6", "E");

  private record Execution(long bookOrderId, int side, int price, int quantity, boolean isMaker) {}

  private static final class Order {
    long bookOrderId;
    int side;
    int price;
    int totalQuantity;
    int filledQuantity;
    boolean isRemoved;
    String clOrdId = "";
    String account = "";

    int getLeavesQuantity() {
      return isRemoved ? 0 : Math.max(0, totalQuantity - filledQuantity);
    }
  }

  private final FixRecord record;
  private final long firstStep;

  /** The greatest long, unless a restore ended the record. */
  private final long lastStep;

  private final @Nullable FixRestoreChecker restoreChecker;

  /** Is null unless the firm also uses the binary protocol. */
  private final @Nullable BinaryOrderChecker binaryChecker;

  private final List<Outage> gatewayOutages;
  private final Findings findings;
  private final Map<String, FixMessage> requestsById = new HashMap<>();
  private final Map<String, Order> ordersByOrderId = new HashMap<>();
  private final Map<String, Order> ordersByAcceptedId = new HashMap<>();
  private final Set<String> execIds = new HashSet<>();

  /** The requests other than status requests, less their answers without an ExecID. */
  private final Map<String, Integer> answerBudgetsById = new HashMap<>();

  /** The count in the log, less the count in the reports. */
  private final Map<Execution, Integer> executionBalances = new HashMap<>();

  /** {@code record} is one of those of {@code period}. */
  FixChecker(FixRecord record, FixPeriod period, RunHistory history, Findings findings) {
    firstStep = period.firstStep();
    lastStep = history.getLastKeptStep(period);
    gatewayOutages = history.getFirmOutages(record.firm(), history.uncheckedLane);
    restoreChecker =
        history.listEarlierRecords(period, record.firm()).isEmpty()
            ? null
            : new FixRestoreChecker(record, period, history, findings);
    List<BinaryTrader.Result> binaryResults = history.binaryResults.get(record.firm());
    binaryChecker =
        binaryResults == null
            ? null
            : new BinaryOrderChecker(record.firm(), binaryResults, findings);
    this.record = record;
    this.findings = findings;
  }

  int getFirm() {
    return record.firm();
  }

  @Override
  public void accept(LogStep step) {
    if (restoreChecker != null) {
      restoreChecker.addStep(step);
    }
    if (binaryChecker != null) {
      binaryChecker.addStep(step);
    }
    if (step.step() < firstStep || step.step() > lastStep) {
      return;
    }
    for (Event event : step.outcome().events()) {
      if (event.kind() == Event.TRADE && event.makerFirm() == record.firm()) {
        addExecution(
            new Execution(
                event.makerOrderId(), event.makerSide(), event.price(), event.quantity(), true),
            1);
      }
      if (event.kind() == Event.TRADE && event.takerFirm() == record.firm()) {
        addExecution(
            new Execution(
                event.takerOrderId(),
                1 - event.makerSide(),
                event.price(),
                event.quantity(),
                false),
            1);
      }
    }
  }

  /** Call it after the last step, with the firm's resting orders by ascending id. */
  void finish(List<OpenOrders.Order> restingOrders) {
    record.sessionViolations().forEach(this::report);
    var sessionChecker = new FixDisconnectChecker(record, gatewayOutages, findings);
    record.requests().stream()
        .filter(request -> !FixRecord.isLogon(request))
        .forEach(request -> requestsById.putIfAbsent(request.get(Tag.CL_ORD_ID), request));
    record.requests().stream()
        .filter(request -> !request.getType().equals("H"))
        .forEach(request -> answerBudgetsById.merge(request.get(Tag.CL_ORD_ID), 1, Integer::sum));
    Set<String> unansweredIds = new HashSet<>(requestsById.keySet());
    var repeatFilter = new FixRepeatFilter();
    for (FixMessage message : record.reports()) {
      if (repeatFilter.consumeRepeat(message)) {
        findings.addCount("FIX reports repeated after a reset", 1);
        continue;
      }
      if (restoreChecker != null && restoreChecker.consumeEarlierOrderReport(message)) {
        continue;
      }
      if (binaryChecker != null
          && message.getType().equals("8")
          && message.get(Tag.CL_ORD_ID).isEmpty()) {
        checkBinaryOrderReport(binaryChecker, message);
        continue;
      }
      checkAnswerCount(message);
      unansweredIds.remove(message.get(Tag.CL_ORD_ID));
      if (message.getType().equals("8") || message.getType().equals("9")) {
        checkReport(message);
      }
      Order order = ordersByOrderId.get(message.get(Tag.ORDER_ID));
      sessionChecker.checkReport(message, order != null && order.getLeavesQuantity() > 0);
    }
    findings.addCount(
        "FIX reports that a Heartbeat confirmed before a reset",
        repeatFilter.getHeartbeatConfirmedCount());
    if (restoreChecker != null) {
      restoreChecker.finish();
    }
    if (binaryChecker != null) {
      binaryChecker.finish();
      restingOrders =
          restingOrders.stream()
              .filter(order -> !binaryChecker.hasOrder(order.clientOrderId()))
              .toList();
    }
    unansweredIds.forEach(id -> report("no answer to " + requestsById.get(id)));
    executionBalances.forEach(
        (execution, balance) ->
            report((balance > 0 ? "no report has " : "the log lacks ") + execution));
    List<OpenOrders.Order> liveOrders =
        ordersByOrderId.values().stream()
            .filter(order -> order.getLeavesQuantity() > 0)
            .sorted(Comparator.comparingLong(order -> order.bookOrderId))
            .map(
                order ->
                    new OpenOrders.Order(
                        order.bookOrderId, order.side, order.price, order.getLeavesQuantity()))
            .toList();
    if (lastStep == Long.MAX_VALUE && !liveOrders.equals(restingOrders)) {
      report(
          "only the reports have %.500s, and only the book has %.500s"
              .formatted(subtract(liveOrders, restingOrders), subtract(restingOrders, liveOrders)));
    }
    findings.addCount("FIX requests", record.requests().size());
    findings.addCount("FIX reports", record.reports().size());
    findings.addCount("FIX resting orders", restingOrders.size());
  }

  /** A cancel's rejection and a mass cancel report have no ExecID that would show a repeat. */
  private void checkAnswerCount(FixMessage message) {
    if ((message.getType().equals("9") || message.getType().equals("r"))
        && answerBudgetsById.merge(message.get(Tag.CL_ORD_ID), -1, Integer::sum) < 0) {
      report("the ClOrdID has more answers than requests: " + message);
    }
  }

  private void checkBinaryOrderReport(BinaryOrderChecker checker, FixMessage message) {
    checkExecIdIsNew(message);
    checker.checkReport(message);
    if (message.get(Tag.EXEC_TYPE).equals("F")) {
      removeExecution(
          message.getLong(Tag.SECONDARY_ORDER_ID), message.getInt(Tag.SIDE) - 1, message);
    }
  }

  private void checkExecIdIsNew(FixMessage message) {
    if (!execIds.add(message.get(Tag.EXEC_ID))) {
      report("the ExecID is repeated: " + message);
    }
  }

  private void checkReport(FixMessage message) {
    String execType = message.get(Tag.EXEC_TYPE);
    if (message.getType().equals("8") && !execType.equals("I")) {
      checkExecIdIsNew(message);
    }
    if (execType.equals("0")
        && ordersByOrderId.put(message.get(Tag.ORDER_ID), new Order()) != null) {
      report("the OrderID is repeated: " + message);
    }
    Order order = findOrder(message);
    if (order == null) {
      if (!Set.of("", "8", "I").contains(execType)) {
        report("no order was accepted for " + message);
      }
      return;
    }
    switch (execType) {
      case "0", "5" -> applyAcceptance(order, message);
      case "F" -> applyFill(order, message);
      case "4", "C" -> order.isRemoved = true;
      case "D" -> order.totalQuantity = message.getInt(Tag.ORDER_QTY);
      default -> {}
    }
    boolean isLive = order.getLeavesQuantity() > 0;
    boolean hasQuantities =
        message.getType().equals("8")
            && (isLive || ordersByOrderId.containsKey(message.get(Tag.ORDER_ID)));
    if (hasLiveStatus(message) != isLive
        || (hasQuantities
            && (message.getInt(Tag.LEAVES_QTY) != order.getLeavesQuantity()
                || message.getInt(Tag.CUM_QTY) != order.filledQuantity))) {
      report(
          "%s contradicts the earlier reports, with %d filled and %d left"
              .formatted(message, order.filledQuantity, order.getLeavesQuantity()));
    }
  }

  /** A firm also attributes a report without an OrderID to the order that has its ClOrdID. */
  private @Nullable Order findOrder(FixMessage message) {
    Order order = ordersByOrderId.get(message.get(Tag.ORDER_ID));
    return order != null
        ? order
        : ordersByAcceptedId.get(
            message.get(message.getType().equals("9") ? Tag.ORIG_CL_ORD_ID : Tag.CL_ORD_ID));
  }

  private void applyAcceptance(Order order, FixMessage message) {
    String id = message.get(Tag.CL_ORD_ID);
    FixMessage request = requestsById.get(id);
    if (request == null || ordersByAcceptedId.put(id, order) != null) {
      report("the request was not sent, or was already accepted: " + message);
      return;
    }
    if (order.totalQuantity > 0) {
      findings.addCount("FIX replacements", 1);
      if (order.getLeavesQuantity() == 0) {
        report("a completed order is replaced: " + message);
      }
    }
    order.bookOrderId = message.getLong(Tag.SECONDARY_ORDER_ID);
    order.clOrdId = id;
    order.account = request.fields().getOrDefault(Tag.ACCOUNT, order.account);
    order.side = request.getInt(Tag.SIDE) - 1;
    order.price = request.getInt(Tag.PRICE);
    order.totalQuantity = request.getInt(Tag.ORDER_QTY);
  }

  private void applyFill(Order order, FixMessage message) {
    findings.addCount("FIX executions", 1);
    int quantity = message.getInt(Tag.LAST_QTY);
    if (quantity > order.getLeavesQuantity()) {
      report(message + " fills more than the " + order.getLeavesQuantity() + " left");
    }
    order.filledQuantity += quantity;
    if (!message.get(Tag.CL_ORD_ID).equals(order.clOrdId)
        || !message.get(Tag.ACCOUNT).equals(order.account)) {
      report(
          "%s is a fill of the ClOrdID '%s' and the Account '%s'"
              .formatted(message, order.clOrdId, order.account));
    }
    if (message.getStep() <= lastStep) {
      removeExecution(order.bookOrderId, order.side, message);
    }
  }

  private void removeExecution(long bookOrderId, int side, FixMessage fill) {
    addExecution(
        new Execution(
            bookOrderId,
            side,
            fill.getInt(Tag.LAST_PX),
            fill.getInt(Tag.LAST_QTY),
            fill.getInt(Tag.LAST_LIQUIDITY_IND) == 1),
        -1);
  }

  static boolean hasLiveStatus(FixMessage report) {
    return LIVE_STATUSES.contains(report.get(Tag.ORD_STATUS));
  }

  private void addExecution(Execution execution, int count) {
    executionBalances.merge(
        execution, count, (first, second) -> first + second == 0 ? null : first + second);
  }

  private static <T> List<T> subtract(List<T> first, List<T> second) {
    return first.stream().filter(element -> !second.contains(element)).toList();
  }

  private void report(String message) {
    findings.addViolation(Promise.FIX, "firm " + record.firm() + ": " + message);
  }
}
