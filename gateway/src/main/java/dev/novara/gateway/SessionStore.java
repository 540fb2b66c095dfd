package dev.novara.gateway;

import dev.novara.gateway.Store.Counter;
import dev.novara.gateway.Store.Table;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import java.util.Objects;
import quickfix.InvalidMessage;
import quickfix.Message;
import quickfix.MessageStore;

/** A session's sequence numbers, its latest sent messages and all its unsent reports. */
final class SessionStore implements MessageStore {
  /** How many of the latest sent messages can be resent. */
  static final int RETAINED_MESSAGE_COUNT = 100_000;

  private final Store store;
  private final int firm;
  private final Counter nextSenderNumber;
  private final Counter nextTargetNumber;
  private final Counter firstUnsentIndex;
  private final Counter endUnsentIndex;

  SessionStore(Store store, int firm) {
    this.store = store;
    this.firm = firm;
    nextSenderNumber = store.loadCounter(firm, "next_sender_number", 1);
    nextTargetNumber = store.loadCounter(firm, "next_target_number", 1);
    firstUnsentIndex = store.loadCounter(firm, "first_unsent_index", 0);
    endUnsentIndex = store.loadCounter(firm, "end_unsent_index", 0);
  }

  boolean hasUnsentReports() {
    return firstUnsentIndex.getValue() != endUnsentIndex.getValue();
  }

  /** Queues a report. It has no sequence number yet, so a sequence reset keeps it. */
  void addUnsentReport(Message report) {
    store.putValue(Table.UNSENT_MESSAGE, firm, endUnsentIndex.getAndIncrement(), report.toString());
  }

  Message removeUnsentReport() {
    long index = firstUnsentIndex.getAndIncrement();
    String text = store.findValue(Table.UNSENT_MESSAGE, firm, index, String.class);
    store.deleteValue(Table.UNSENT_MESSAGE, firm, index);
    return parseStoredReport(Objects.requireNonNull(text));
  }

  static Message parseStoredReport(String text) {
    try {
      return new Message(text);
    } catch (InvalidMessage exception) {
      throw new IllegalStateException("a stored report is invalid", exception);
    }
  }

  int getFirstRetainedNumber() {
    return Math.max(1, getNextSenderMsgSeqNum() - RETAINED_MESSAGE_COUNT);
  }

  @Override
  public boolean set(int sequenceNumber, String message) {
    store.putValue(Table.SENT_MESSAGE, firm, getRingIndex(sequenceNumber), message);
    return true;
  }

  @Override
  public void get(int firstNumber, int lastNumber, Collection<String> messages) {
    for (int number = Math.max(firstNumber, getFirstRetainedNumber());
        number <= lastNumber && number < getNextSenderMsgSeqNum();
        number++) {
      messages.add(
          Objects.requireNonNull(
              store.findValue(Table.SENT_MESSAGE, firm, getRingIndex(number), String.class)));
    }
  }

  @Override
  public int getNextSenderMsgSeqNum() {
    return Math.toIntExact(nextSenderNumber.getValue());
  }

  @Override
  public int getNextTargetMsgSeqNum() {
    return (int) nextTargetNumber.getValue();
  }

  @Override
  public void setNextSenderMsgSeqNum(int number) {
    nextSenderNumber.setValue(number);
  }

  @Override
  public void setNextTargetMsgSeqNum(int number) {
    nextTargetNumber.setValue(number);
  }

  @Override
  public void incrNextSenderMsgSeqNum() {
    nextSenderNumber.getAndIncrement();
  }

  @Override
  public void incrNextTargetMsgSeqNum() {
    nextTargetNumber.getAndIncrement();
  }

  /** Only a session schedule reads it, and the gateway has none. */
  @Override
  public Date getCreationTime() {
    return Date.from(Instant.EPOCH);
  }

  @Override
  public void reset() {
    nextSenderNumber.setValue(1);
    nextTargetNumber.setValue(1);
  }

  @Override
  public void refresh() {}

  private static long getRingIndex(int sequenceNumber) {
    return sequenceNumber % RETAINED_MESSAGE_COUNT;
  }
}
