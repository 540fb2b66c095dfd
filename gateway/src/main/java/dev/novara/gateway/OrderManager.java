package dev.novara.gateway;

import dev.novara.client.EventKind;
import dev.novara.client.RejectReason;
import dev.novara.client.RequestType;
import dev.novara.gateway.Command.Kind;
import dev.novara.gateway.FinalStep.Event;
import dev.novara.gateway.FinalStep.Result;
import dev.novara.gateway.Store.Counter;
import dev.novara.gateway.Store.Table;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quickfix.Message;
import quickfix.field.ExecRestatementReason;
import quickfix.field.ExecType;
import quickfix.field.OrigClOrdID;
import quickfix.field.Side;

/** Turns one firm's commands into lane requests, and their final results into FIX reports. */
final class OrderManager {
  /** A firm with this many requests that are not final gets BUSY for further ones. */
  static final int MAX_PENDING_COUNT = 4096;

  /** The gateway does not follow another program's ids above this one. */
  private static final long MAX_ADOPTED_ID = 1L << 62;

  private final Store store;
  private final int firm;
  private final String symbol;
  private final OrderTable orders;
  private final Consumer<Message> reportSink;
  private final Consumer<LaneRequest> requestSink;
  private final Counter nextId;
  private final Map<Long, LaneRequest> pendingRequests = new LinkedHashMap<>();
  private final Set<String> pendingClOrdIds = new HashSet<>();

  /** A replacement whose latest request has a lower id than this is not continued. */
  private long minContinuedId;

  /** The step whose reports are being created, or 0, and their count so far. */
  private long currentStep;

  private int stepReportCount;

  OrderManager(
      Store store,
      int firm,
      String symbol,
      OrderTable orders,
      Consumer<Message> reportSink,
      Consumer<LaneRequest> requestSink) {
    this.store = store;
    this.firm = firm;
    this.symbol = symbol;
    this.orders = orders;
    this.reportSink = reportSink;
    this.requestSink = requestSink;
    // Ids that start at the time in microseconds exceed those of an earlier, lost store.
    nextId =
        store.loadCounter(firm, "next_id", ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()));
    store.listValues(Table.PENDING_REQUEST, firm, LaneRequest.class).forEach(this::addPending);
    // The time since these requests is unknown, so the rest of their commands may be out of date.
    minContinuedId = nextId.getValue();
  }

  Collection<LaneRequest> getPendingRequests() {
    return pendingRequests.values();
  }

  /** Returns the open order that the book knows, or is about to know, as {@code id}, or null. */
  @Nullable Order findOrderOfRequest(long id) {
    LaneRequest request = pendingRequests.get(id);
    return orders.findOpenOrder(request == null ? id : request.bookOrderId());
  }

  void executeCommand(Command command) {
    Rejection rejection = findRejection(command);
    if (rejection != null) {
      sendReject(command, 0, rejection);
      return;
    }
    switch (command.kind()) {
      case NEW -> {
        Order order = Order.create(nextId.getValue(), command);
        orders.saveOrder(order);
        submit(command, command.type(), order.bookOrderId, order.price, order.quantity, true);
      }
      case CANCEL, REPLACE -> {
        Order order = Objects.requireNonNull(orders.findOrder(command.origClOrdId()));
        order.hasPendingChange = true;
        orders.saveOrder(order);
        submitChange(command, order);
      }
      case MASS_CANCEL, DISCONNECT_CANCEL -> {
        // A withdrawn order must not return to the book after this request.
        minContinuedId = nextId.getValue();
        submit(command, RequestType.MASS_CANCEL, 0, 0, 0, true);
      }
      case STATUS -> {
        Order order = Objects.requireNonNull(orders.findOrder(command.clOrdId()));
        reportSink.accept(Reports.createExecutionReport(order, symbol, ExecType.ORDER_STATUS, "0"));
      }
    }
  }

  /** Ends a request that is not in the final log, and never will be. */
  void failRequest(LaneRequest request) {
    removePending(request);
    rejectRequest(request, Rejection.BUSY);
  }

  void applyStep(FinalStep step) {
    currentStep = step.step;
    stepReportCount = 0;
    Result result = step.result;
    LaneRequest request = step.request;
    if (result != null && request != null) {
      removePending(request);
      applyResult(request, result, step);
    } else if (result != null && result.getRemovedQuantity() > 0) {
      // Another program changed an order while it held the lane.
      Order order = orders.findOpenOrder(result.targetId());
      if (order != null) {
        removeQuantity(order, result.getRemovedQuantity());
      }
    }
    step.events.forEach(this::applyEvent);
    Order order = request == null ? null : orders.findOpenOrder(request.id());
    if (order != null && !step.isOrderResting()) {
      removeQuantity(order, order.getLeavesQuantity());
    }
    currentStep = 0;
  }

  private @Nullable Rejection findRejection(Command command) {
    if (command.kind() == Kind.DISCONNECT_CANCEL || command.rejection() != null) {
      return command.rejection();
    }
    if (command.kind() == Kind.STATUS) {
      return orders.findOrder(command.clOrdId()) == null ? Rejection.UNKNOWN_ORDER : null;
    }
    if (pendingClOrdIds.contains(command.clOrdId()) || orders.isIdUsed(command.clOrdId())) {
      return Rejection.DUPLICATE_CL_ORD_ID;
    }
    if (command.kind() == Kind.CANCEL || command.kind() == Kind.REPLACE) {
      Order order = orders.findOrder(command.origClOrdId());
      if (order == null) {
        boolean isPending = pendingClOrdIds.contains(command.origClOrdId());
        return isPending ? Rejection.ALREADY_PENDING : Rejection.UNKNOWN_ORDER;
      } else if (order.isDone()) {
        return Rejection.TOO_LATE;
      } else if (order.hasPendingChange) {
        return Rejection.ALREADY_PENDING;
      } else if (order.side != command.side()) {
        return Rejection.WRONG_SIDE;
      }
    }
    return pendingRequests.size() >= MAX_PENDING_COUNT ? Rejection.BUSY : null;
  }

  /**
   * Submits the next request of a cancel or a replacement. None of them depends on the filled
   * quantity while the order can trade, so a concurrent fill cannot break the total quantity.
   */
  private void submitChange(Command command, Order order) {
    long target = order.bookOrderId;
    int increase = command.quantity() - order.quantity;
    if (order.isWithdrawn) {
      int leavesQuantity = command.quantity() - order.filledQuantity;
      submit(command, command.type(), target, command.price(), leavesQuantity, true);
    } else if (command.kind() == Kind.CANCEL || increase > 0) {
      submit(command, RequestType.CANCEL, target, 0, 0, command.kind() == Kind.CANCEL);
    } else if (increase < 0) {
      submit(command, RequestType.REDUCE, target, 0, -increase, command.price() == order.price);
    } else {
      // With keep_quantity, the book takes the lesser of this quantity and what still rests.
      submit(
          command, RequestType.REPLACE, target, command.price(), order.getLeavesQuantity(), true);
    }
  }

  private void applyResult(LaneRequest request, Result result, FinalStep step) {
    Command command = request.command();
    RejectReason reason = result.getRejectReason();
    if (reason == RejectReason.DUPLICATE_ID && result.detail() < MAX_ADOPTED_ID) {
      nextId.setValue(Math.max(nextId.getValue(), result.detail() + 1));
      rejectRequest(request, Rejection.BUSY);
    } else if (reason != RejectReason.NONE) {
      rejectRequest(request, Rejection.fromReason(reason));
    } else if (command.kind() == Kind.MASS_CANCEL) {
      long count = step.events.stream().filter(event -> event.kind() == EventKind.CANCEL).count();
      orders.retireId(command.clOrdId(), null);
      reportSink.accept(Reports.createMassCancelReport(command, request.id(), (int) count));
    } else if (command.kind() != Kind.DISCONNECT_CANCEL) {
      Order order = Objects.requireNonNull(orders.findOpenOrder(request.bookOrderId()));
      if (command.kind() == Kind.NEW) {
        order.isAccepted = true;
        saveAndReport(order, createReport(order, ExecType.NEW));
      } else {
        applyChange(request, result, order);
      }
    }
  }

  private void applyChange(LaneRequest request, Result result, Order order) {
    Command command = request.command();
    if (command.kind() == Kind.CANCEL) {
      order.isCanceled = true;
    } else if (request.type() == RequestType.REDUCE) {
      order.quantity -= result.getRemovedQuantity();
      order.isReduced = true;
    } else {
      order.isWithdrawn = request.type() == RequestType.CANCEL;
    }
    if (request.isLast() || order.isDone()) {
      completeChange(request, order);
    } else if (request.id() < minContinuedId) {
      abortChange(command, order, Rejection.BUSY);
    } else {
      orders.saveOrder(order);
      submitChange(command, order);
    }
  }

  private void completeChange(LaneRequest request, Order order) {
    Command command = request.command();
    String origClOrdId = order.clOrdId;
    orders.removeOrder(order);
    order.clOrdId = command.clOrdId();
    order.isReduced = false;
    order.hasPendingChange = false;
    if (request.price() != 0) {
      order.bookOrderId = request.id();
      order.price = command.price();
      order.quantity = command.quantity();
    }
    orders.retireId(origClOrdId, order.isDone() ? order : null);
    Message report = createReport(order, order.isCanceled ? ExecType.CANCELED : ExecType.REPLACED);
    report.setString(OrigClOrdID.FIELD, origClOrdId);
    saveAndReport(order, report);
  }

  /** Rejects a change, and then reports what its earlier request has done to the order. */
  private void abortChange(Command command, Order order, Rejection rejection) {
    boolean isPartial = order.isWithdrawn || order.isReduced;
    order.isReduced = false;
    order.hasPendingChange = false;
    order.isCanceled = order.isWithdrawn;
    orders.saveOrder(order);
    sendReject(command, 0, rejection);
    if (isPartial) {
      reportSink.accept(createRemovalReport(order));
    }
  }

  private void rejectRequest(LaneRequest request, Rejection rejection) {
    Command command = request.command();
    boolean isBusy = rejection.equals(Rejection.BUSY);
    Order order = orders.findOpenOrder(request.bookOrderId());
    if (command.kind() == Kind.DISCONNECT_CANCEL) {
      if (isBusy) {
        executeCommand(command);
      }
    } else if (order == null) {
      sendReject(command, 0, rejection);
    } else if (command.kind() != Kind.NEW) {
      abortChange(command, order, rejection);
    } else if (isBusy) {
      orders.removeOrder(order);
      sendReject(command, 0, rejection);
    } else {
      order.isRejected = true;
      orders.saveOrder(order);
      sendReject(command, order.orderId, rejection);
    }
  }

  private void applyEvent(Event event) {
    if (event.kind() == EventKind.COMPLETE) {
      return;
    }
    Order order = orders.findOpenOrder(event.bookOrderId());
    if (order == null) {
      order = createForeignOrder(event);
    }
    if (event.kind() == EventKind.CANCEL) {
      removeQuantity(order, event.quantity());
    } else {
      order.addFill(event.price(), event.quantity());
      saveAndReport(order, Reports.addEvent(createReport(order, ExecType.TRADE), event));
    }
  }

  /** Returns a placeholder for an order that the firm did not enter through this gateway. */
  static Order createForeignOrder(Event event) {
    var order = new Order();
    order.orderId = event.bookOrderId();
    order.bookOrderId = event.bookOrderId();
    order.side = event.side() == dev.novara.client.Side.BUY ? Side.BUY : Side.SELL;
    order.quantity = event.quantity();
    order.isAccepted = true;
    return order;
  }

  private void removeQuantity(Order order, int quantity) {
    if (quantity < order.getLeavesQuantity()) {
      order.quantity -= quantity;
    } else {
      order.isCanceled = true;
    }
    saveAndReport(order, createRemovalReport(order));
  }

  private Message createRemovalReport(Order order) {
    Message report = createReport(order, order.isCanceled ? ExecType.CANCELED : ExecType.RESTATED);
    if (!order.isCanceled) {
      report.setInt(ExecRestatementReason.FIELD, ExecRestatementReason.PARTIAL_DECLINE_OF_ORDERQTY);
    }
    return report;
  }

  private void sendReject(Command command, long orderId, Rejection rejection) {
    reportSink.accept(
        switch (command.kind()) {
          case NEW -> Reports.createOrderReject(command, orderId, createExecId(), rejection);
          case STATUS -> Reports.createOrderReject(command, 0, "0", rejection);
          case CANCEL, REPLACE -> {
            Order order = orders.findOrder(command.origClOrdId());
            boolean isUnknown = order == null && rejection.equals(Rejection.TOO_LATE);
            yield Reports.createCancelReject(
                command, order, isUnknown ? Rejection.UNKNOWN_ORDER : rejection);
          }
          case MASS_CANCEL, DISCONNECT_CANCEL -> Reports.createMassCancelReject(command, rejection);
        });
  }

  private Message createReport(Order order, char execType) {
    return Reports.createExecutionReport(order, symbol, execType, createExecId());
  }

  private String createExecId() {
    return currentStep == 0
        ? "0-" + nextId.getAndIncrement()
        : currentStep + "-" + ++stepReportCount;
  }

  private void saveAndReport(Order order, Message report) {
    if (!order.clOrdId.isEmpty()) {
      orders.saveOrder(order);
    }
    reportSink.accept(report);
  }

  private void submit(
      Command command,
      RequestType type,
      long bookOrderId,
      int price,
      int quantity,
      boolean isLast) {
    var request =
        new LaneRequest(
            command, firm, nextId.getAndIncrement(), type, bookOrderId, price, quantity, isLast);
    store.putValue(Table.PENDING_REQUEST, firm, request.id(), request);
    addPending(request);
    requestSink.accept(request);
  }

  private void addPending(LaneRequest request) {
    pendingRequests.put(request.id(), request);
    pendingClOrdIds.add(request.command().clOrdId());
  }

  private void removePending(LaneRequest request) {
    store.deleteValue(Table.PENDING_REQUEST, firm, request.id());
    pendingRequests.remove(request.id());
    pendingClOrdIds.remove(request.command().clOrdId());
  }
}
