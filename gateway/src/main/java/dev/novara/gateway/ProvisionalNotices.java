package dev.novara.gateway;

import dev.novara.client.EventKind;
import dev.novara.gateway.FinalStep.Event;
import dev.novara.gateway.Store.Counter;
import dev.novara.gateway.Store.Table;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import quickfix.Message;
import quickfix.field.ClOrdID;
import quickfix.field.ExecType;

/** One firm's notices of provisional results. Each is repeated once, as final or as revoked. */
final class ProvisionalNotices {
  private final Store store;
  private final int firm;
  private final String symbol;
  private final Consumer<Message> reportSink;
  private final Counter nextIndex;
  private final Map<ResultName, List<Notice>> openNotices = new LinkedHashMap<>();

  /** Names a step of one epoch. */
  record ResultName(int epoch, long step) {}

  private record Notice(long index, ResultName name, String message) {}

  ProvisionalNotices(Store store, int firm, String symbol, Consumer<Message> reportSink) {
    this.store = store;
    this.firm = firm;
    this.symbol = symbol;
    this.reportSink = reportSink;
    nextIndex = store.loadCounter(firm, "next_notice_index", 1);
    store.listValues(Table.PROVISIONAL_NOTICE, firm, Notice.class).forEach(this::addNotice);
  }

  /** Announces the first response to {@code request}, which concerns {@code order}. */
  void announceResponse(ResultName name, Order order, LaneRequest request, boolean isRejected) {
    char execType =
        switch (request.command().kind()) {
          case NEW -> ExecType.NEW;
          case REPLACE -> ExecType.REPLACED;
          default -> ExecType.CANCELED;
        };
    Message message = createMessage(order, isRejected ? ExecType.REJECTED : execType);
    message.setString(ClOrdID.FIELD, request.command().clOrdId());
    openNotice(name, message);
  }

  void announceEvent(ResultName name, Order order, Event event) {
    char execType = event.kind() == EventKind.CANCEL ? ExecType.CANCELED : ExecType.TRADE;
    openNotice(name, Reports.addEvent(createMessage(order, execType), event));
  }

  void closeNotices(ResultName name, boolean isFinal) {
    for (Notice notice : openNotices.getOrDefault(name, List.of())) {
      store.deleteValue(Table.PROVISIONAL_NOTICE, firm, notice.index);
      Message message = SessionStore.parseStoredReport(notice.message);
      message.setChar(Tags.FINALITY, isFinal ? 'F' : 'R');
      reportSink.accept(message);
    }
    openNotices.remove(name);
  }

  void revokeAllNotices() {
    List.copyOf(openNotices.keySet()).forEach(name -> closeNotices(name, false));
  }

  private Message createMessage(Order order, char resultExecType) {
    Message message =
        Reports.createExecutionReport(
            order, symbol, ExecType.ORDER_STATUS, "P-" + nextIndex.getValue());
    message.setChar(Tags.RESULT_EXEC_TYPE, resultExecType);
    message.setChar(Tags.FINALITY, 'P');
    return message;
  }

  private void openNotice(ResultName name, Message message) {
    var notice = new Notice(nextIndex.getAndIncrement(), name, message.toString());
    store.putValue(Table.PROVISIONAL_NOTICE, firm, notice.index, notice);
    addNotice(notice);
    reportSink.accept(message);
  }

  private void addNotice(Notice notice) {
    openNotices.computeIfAbsent(notice.name, _ -> new ArrayList<>()).add(notice);
  }
}
