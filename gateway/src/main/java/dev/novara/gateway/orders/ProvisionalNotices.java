package dev.novara.gateway.orders;

import dev.novara.client.EventKind;
import dev.novara.gateway.orders.FinalStep.Event;
import dev.novara.gateway.session.SessionStore;
import dev.novara.gateway.session.Tags;
import dev.novara.gateway.store.Store;
import dev.novara.gateway.store.Store.Counter;
import dev.novara.gateway.store.Table;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.function.Consumer;
import quickfix.Message;
import quickfix.field.ClOrdID;
import quickfix.field.ExecType;

/**
 * One firm's notices of provisional results. They are sent together with their final repetition,
 * because every message waits for finality. Only an imported store has open ones.
 */
public final class ProvisionalNotices {
  private final Store store;
  private final int firm;
  private final Reports reports;
  private final Consumer<Message> reportSink;
  private final Counter nextIndex;
  private final SequencedMap<ResultName, Queue<Notice>> openNotices = new LinkedHashMap<>();

  /** Names a step of one epoch. */
  public record ResultName(int epoch, long step) {}

  private record Notice(long index, ResultName name, String message) {}

  public ProvisionalNotices(Store store, int firm, Reports reports, Consumer<Message> reportSink) {
    this.store = store;
    this.firm = firm;
    this.reports = reports;
    this.reportSink = reportSink;
    nextIndex = store.loadCounter("next_notice_index", 0);
    store.listValues(Table.PROVISIONAL_NOTICE, Notice.class).forEach(this::addNotice);
  }

  /** Announces the first response to {@code request}, which concerns {@code order}. */
  public void announceResponse(Order order, LaneRequest request, boolean isRejected) {
    char execType =
        switch (request.command().kind()) {
          case NEW -> ExecType.NEW;
          case REPLACE -> ExecType.REPLACED;
          default -> ExecType.CANCELED;
        };
    Message message = createMessage(order, isRejected ? ExecType.REJECTED : execType);
    message.setString(ClOrdID.FIELD, request.command().clOrdId());
    sendNotices(message);
  }

  public void announceEvent(Order order, Event event) {
    sendNotices(
        event.kind() == EventKind.CANCEL
            ? createMessage(order, ExecType.CANCELED)
            : reports.addFill(createMessage(order, ExecType.TRADE), order, event));
  }

  /** Repeats the first open notice of {@code name}, and returns false if there was none. */
  public boolean closeNextNotice(ResultName name, boolean isFinal) {
    Queue<Notice> notices = openNotices.get(name);
    if (notices == null) {
      return false;
    }
    Notice notice = notices.remove();
    if (notices.isEmpty()) {
      openNotices.remove(name);
    }
    store.deleteValue(Table.PROVISIONAL_NOTICE, notice.index);
    Message message = SessionStore.parseStoredReport(notice.message);
    message.setChar(Tags.FINALITY, isFinal ? 'F' : 'R');
    reportSink.accept(message);
    return true;
  }

  public void revokeOpenNotices() {
    while (!openNotices.isEmpty()) {
      closeNextNotice(openNotices.firstEntry().getKey(), false);
    }
  }

  private Message createMessage(Order order, char resultExecType) {
    var stamp = reports.createGatewayStamp("P", nextIndex.getValue(), firm);
    Message message = reports.createExecutionReport(order, ExecType.ORDER_STATUS, stamp);
    message.setChar(Tags.RESULT_EXEC_TYPE, resultExecType);
    message.setChar(Tags.FINALITY, 'P');
    return message;
  }

  private void sendNotices(Message notice) {
    nextIndex.getAndIncrement();
    var finalNotice = (Message) notice.clone();
    finalNotice.setChar(Tags.FINALITY, 'F');
    reportSink.accept(notice);
    reportSink.accept(finalNotice);
  }

  private void addNotice(Notice notice) {
    openNotices.computeIfAbsent(notice.name, _ -> new ArrayDeque<>()).add(notice);
  }
}
