package dev.novara.gateway.orders;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Queue;
import java.util.function.Consumer;
import quickfix.Message;
import quickfix.field.ExecType;
import quickfix.field.LastRptRequested;
import quickfix.field.MassStatusReqID;
import quickfix.field.MsgType;
import quickfix.field.Side;
import quickfix.field.TotNumReports;

/** Answers one firm's OrderMassStatusRequests, a report at a time. It stores nothing. */
public final class MassStatus {
  private final OrderTable orders;
  private final Reports reports;
  private final Consumer<Message> reportSink;
  private final Queue<Order> remainingOrders = new ArrayDeque<>();
  private String requestId = "";
  private int orderCount;

  public MassStatus(OrderTable orders, Reports reports, Consumer<Message> reportSink) {
    this.orders = orders;
    this.reports = reports;
    this.reportSink = reportSink;
  }

  /**
   * Selects the orders that are open now, and returns the count of those that it has examined. Each
   * report has the state at its own time.
   */
  public int startAnswer(MassStatusRequest request) {
    String rejection =
        isAnswering() ? "busy: an earlier request is still being answered" : request.rejection();
    if (rejection != null) {
      reportSink.accept(
          reports.createBusinessReject(MsgType.ORDER_MASS_STATUS_REQUEST, request.id(), rejection));
      return 0;
    }
    orders.getOpenOrders().stream()
        .filter(request::selectsOrder)
        .sorted(Comparator.comparingLong(order -> order.orderId))
        .forEach(remainingOrders::add);
    requestId = request.id();
    orderCount = remainingOrders.size();
    if (orderCount == 0) {
      var placeholder = new Order();
      placeholder.side = Side.UNDISCLOSED;
      placeholder.isRejected = true;
      sendReport(placeholder);
    }
    return orders.getOpenOrders().size();
  }

  public boolean isAnswering() {
    return !remainingOrders.isEmpty();
  }

  public void sendNextReport() {
    sendReport(remainingOrders.remove());
  }

  public void cancelAnswer() {
    remainingOrders.clear();
  }

  private void sendReport(Order order) {
    Message report =
        reports.createExecutionReport(
            order, ExecType.ORDER_STATUS, reports.createStamp(Reports.STATUS_EXEC_ID));
    report.setString(MassStatusReqID.FIELD, requestId);
    report.setInt(TotNumReports.FIELD, orderCount);
    report.setBoolean(LastRptRequested.FIELD, remainingOrders.isEmpty());
    reportSink.accept(report);
  }
}
