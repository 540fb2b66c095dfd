package dev.novara.gateway.session;

import dev.novara.gateway.orders.Reports;
import dev.novara.gateway.store.Commit;
import dev.novara.gateway.store.Json;
import dev.novara.gateway.store.Key;
import dev.novara.gateway.store.Store;
import dev.novara.gateway.store.Store.Counter;
import dev.novara.gateway.store.Table;
import dev.novara.protocol.MalformedDataException;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quickfix.InvalidMessage;
import quickfix.Message;
import quickfix.MessageStore;
import quickfix.MessageUtils;
import quickfix.field.ExecID;
import quickfix.field.ExecType;
import quickfix.field.MsgType;
import quickfix.field.PossResend;
import quickfix.field.TradSesStatus;

/**
 * A session's sequence numbers, its latest sent messages, and the queue of its reports. A report
 * stays in the queue until the firm has confirmed its receipt.
 */
public final class SessionStore implements MessageStore {
  /** How many of the latest sent messages can be resent. */
  static final int RETAINED_MESSAGE_COUNT = 1_000_000;

  /** The size of the ring of sent messages before store version 5. */
  private static final int OLD_RETAINED_MESSAGE_COUNT = 100_000;

  private static final int MAX_REJECT_LENGTH = 512;
  private static final String REPLACED_FIELD =
      "\u0001" + ExecType.FIELD + "=" + ExecType.REPLACED + "\u0001";

  private static final String LOGON_COUNT_NAME = "logon_count";
  private static final Key LOGON_COUNT_KEY = new Key(Table.COUNTER, LOGON_COUNT_NAME);

  // The values of requiredResetFlag other than 0.
  private static final long RESET_REQUIRED = 1;
  private static final long FIRST_NUMBER_REQUIRED = 2;

  final Counter logonCount;

  /** The SendingTime of the last accepted Logon, or 0. */
  final Counter logonTimeMillis;

  /** The SendingTime of the last Logon that reset the sequence numbers, or 0. */
  final Counter resetTimeMillis;

  /** The latest time at which the firm first sent a request, or 0. */
  final Counter requestTimeMillis;

  /** The value of {@link #requestTimeMillis} at the last reset. */
  final Counter requestTimeMillisAtReset;

  private final Store store;

  private final Counter nextSenderNumber;
  private final Counter nextTargetNumber;

  /** The messages below this number are in the ring of an earlier store version. */
  private final Counter firstUpgradedNumber;

  // An earlier store version recorded no confirmation, so its ring is the queue before oldEndIndex.
  // The message oldEndNumber - 1 has the index oldEndIndex - 1. These indexes can be negative.
  private final long oldEndIndex;
  private final long oldEndNumber;

  // The queue has the confirmed reports that await their deletion, the sent ones, and the unsent.
  private final Counter firstStoredIndex;
  private final Counter firstUnconfirmedIndex;
  private final Counter firstUnsentIndex;
  private final Counter endUnsentIndex;

  /** The unsent reports before this index may have been sent already. */
  private final Counter possibleResendEndIndex;

  private final Counter requiredResetFlag;

  private @Nullable String lastSentText;

  /** The unsent TradingSessionStatus messages before this index are of sessions that have ended. */
  private long sessionStartIndex;

  public SessionStore(Store store) {
    this.store = store;

    logonCount = store.loadCounter(LOGON_COUNT_NAME, 0);
    logonTimeMillis = store.loadCounter("logon_time_millis", 0);
    resetTimeMillis = store.loadCounter("reset_time_millis", 0);
    requestTimeMillis = store.loadCounter("request_time_millis", 0);
    requestTimeMillisAtReset = store.loadCounter("request_time_millis_at_reset", 0);
    nextSenderNumber = store.loadCounter("next_sender_number", 1);
    nextTargetNumber = store.loadCounter("next_target_number", 1);
    firstUnsentIndex = store.loadCounter("first_unsent_index", 0);
    endUnsentIndex = store.loadCounter("end_unsent_index", 0);
    firstStoredIndex = store.loadCounter("first_stored_index", firstUnsentIndex.getValue());
    firstUpgradedNumber = store.loadCounter("first_upgraded_number", nextSenderNumber.getValue());
    oldEndIndex = store.loadCounter("old_end_index", firstStoredIndex.getValue()).getValue();
    oldEndNumber = store.loadCounter("old_end_number", firstUpgradedNumber.getValue()).getValue();
    long oldCount = Math.min(oldEndNumber - 1, OLD_RETAINED_MESSAGE_COUNT);
    firstUnconfirmedIndex = store.loadCounter("first_unconfirmed_index", oldEndIndex - oldCount);
    possibleResendEndIndex = store.loadCounter("possible_resend_end_index", 0);
    requiredResetFlag = store.loadCounter("is_reset_required", 0);
  }

  /** Returns whether {@code commit} has accepted a Logon. */
  public static boolean hasLogon(Commit commit) {
    byte[] count = commit.changes().get(LOGON_COUNT_KEY);
    return count != null && Json.decodeValue(count, Long.class) > 0;
  }

  /** The venue's status can change unreported before the next session. */
  public void discardUnsentVenueStatuses() {
    sessionStartIndex = endUnsentIndex.getValue();
  }

  /** Marks the unsent reports, and all until {@link #endPossibleResends}, with PossResend. */
  public void startPossibleResends() {
    possibleResendEndIndex.setValue(Long.MAX_VALUE);
  }

  public void endPossibleResends() {
    if (isMarkingPossibleResends()) {
      possibleResendEndIndex.setValue(endUnsentIndex.getValue());
    }
  }

  public boolean isMarkingPossibleResends() {
    return possibleResendEndIndex.getValue() == Long.MAX_VALUE;
  }

  /**
   * Records that the firm may have received sequence numbers that would be used again. A firm that
   * {@code mayBeNew} can instead show by MsgSeqNum 1 that it has had no session.
   */
  public void requireReset(boolean mayBeNew) {
    requiredResetFlag.setValue(mayBeNew ? FIRST_NUMBER_REQUIRED : RESET_REQUIRED);
  }

  boolean isResetRequired(int logonNumber) {
    long flag = requiredResetFlag.getValue();
    return flag == RESET_REQUIRED || (flag == FIRST_NUMBER_REQUIRED && logonNumber != 1);
  }

  void clearRequiredReset() {
    requiredResetFlag.setValue(0);
  }

  public boolean hasUnsentReports() {
    return firstUnsentIndex.getValue() != endUnsentIndex.getValue();
  }

  /** Queues a report. It has no sequence number yet, so a sequence reset keeps it. */
  void addUnsentReport(Message report) {
    addReportText(report.toString());
  }

  private void addReportText(String text) {
    store.putValue(Table.UNSENT_MESSAGE, endUnsentIndex.getAndIncrement(), text);
    // These deletions outpace the additions, and need no transaction of their own.
    for (int count = 0;
        count < 2 && firstStoredIndex.getValue() < firstUnconfirmedIndex.getValue();
        count++) {
      store.deleteValue(Table.UNSENT_MESSAGE, firstStoredIndex.getAndIncrement());
    }
  }

  /**
   * Passes {@code report} to {@code sender} while no other is unsent, and keeps it. It keeps the
   * sent text, whose header a repetition replaces, because two equal texts compress to one.
   */
  void addSentReport(Message report, Consumer<Message> sender) {
    lastSentText = null;
    sender.accept(report);
    if (isRepeatable(report)) {
      addReportText(Objects.requireNonNullElseGet(lastSentText, report::toString));
      firstUnsentIndex.getAndIncrement();
    }
  }

  /** Returns the next report to send, or null for one that is obsolete or not repeated. */
  public @Nullable Message removeUnsentReport() {
    long index = firstUnsentIndex.getAndIncrement();
    if (index < oldEndIndex) {
      return findOldReport(oldEndNumber - (oldEndIndex - index));
    }
    String text = store.findValue(Table.UNSENT_MESSAGE, index, String.class);
    if (text == null) {
      return null;
    }
    Message report = parseStoredReport(text);
    if (!isRepeatable(report)) {
      store.deleteValue(Table.UNSENT_MESSAGE, index);
    }
    if (index < sessionStartIndex && report.isSetField(TradSesStatus.FIELD)) {
      return null;
    }
    if (index < possibleResendEndIndex.getValue()) {
      report.getHeader().setBoolean(PossResend.FIELD, true);
    }
    return report;
  }

  /** Returns the index that follows the sent reports. */
  public long getSentEndIndex() {
    return firstUnsentIndex.getValue();
  }

  long getUnconfirmedCount() {
    return firstUnsentIndex.getValue() - firstUnconfirmedIndex.getValue();
  }

  /** Records that the firm has the reports before {@code endIndex}, which were sent. */
  public void confirmReports(long endIndex) {
    if (endIndex > firstUnconfirmedIndex.getValue()) {
      firstUnconfirmedIndex.setValue(endIndex);
    }
  }

  /** Returns the stored reports with ExecType Replaced. Call it before any message is added. */
  public List<Message> readReplacedReports() {
    return Stream.of(Table.SENT_MESSAGE, Table.UNSENT_MESSAGE)
        .flatMap(table -> store.listValues(table, String.class).stream())
        .filter(text -> text.contains(REPLACED_FIELD))
        .map(SessionStore::parseStoredReport)
        .toList();
  }

  public static Message parseStoredReport(String text) {
    try {
      return new Message(text);
    } catch (InvalidMessage exception) {
      throw new MalformedDataException("a stored report is invalid: " + exception.getMessage());
    }
  }

  int getFirstRetainedNumber() {
    long firstOldNumber = Math.max(1, firstUpgradedNumber.getValue() - OLD_RETAINED_MESSAGE_COUNT);
    return (int) Math.max(firstOldNumber, getNextSenderMsgSeqNum() - RETAINED_MESSAGE_COUNT);
  }

  @Override
  public boolean set(int sequenceNumber, String message) {
    lastSentText = message;
    if (isResendable(message)) {
      store.putValue(Table.RETAINED_MESSAGE, getRingIndex(sequenceNumber), message);
    } else {
      store.deleteValue(Table.RETAINED_MESSAGE, getRingIndex(sequenceNumber));
    }
    return true;
  }

  /** Returns the retained message {@code sequenceNumber}, or null if a gap fill replaces it. */
  public @Nullable Message findSentMessage(int sequenceNumber) {
    String text =
        sequenceNumber < firstUpgradedNumber.getValue()
            ? findOldMessage(sequenceNumber)
            : store.findValue(Table.RETAINED_MESSAGE, getRingIndex(sequenceNumber), String.class);
    return text != null && isResendable(text) ? parseStoredReport(text) : null;
  }

  /** QuickFIX/J gets no message, because {@link Resender} serves every ResendRequest. */
  @Override
  public void get(int firstNumber, int lastNumber, Collection<String> messages) {}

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

  /** QuickFIX/J calls it before it verifies the Logon, which it may then refuse. */
  @Override
  public void reset() {}

  /** No resend can supply the unconfirmed reports after it, so they are sent again. */
  void resetNumbers() {
    nextSenderNumber.setValue(1);
    nextTargetNumber.setValue(1);
    firstUpgradedNumber.setValue(1);
    possibleResendEndIndex.setValue(
        Math.max(possibleResendEndIndex.getValue(), firstUnsentIndex.getValue()));
    firstUnsentIndex.setValue(firstUnconfirmedIndex.getValue());
  }

  @Override
  public void refresh() {}

  private @Nullable String findOldMessage(long sequenceNumber) {
    return store.findValue(
        Table.SENT_MESSAGE, sequenceNumber % OLD_RETAINED_MESSAGE_COUNT, String.class);
  }

  /** Returns the old ring's message with PossResend, or null unless it is a repeatable report. */
  private @Nullable Message findOldReport(long sequenceNumber) {
    String text = findOldMessage(sequenceNumber);
    Message report = text == null ? null : parseStoredReport(text);
    if (report == null || report.isAdmin() || !isRepeatable(report)) {
      return null;
    }
    report.getHeader().setBoolean(PossResend.FIELD, true);
    return report;
  }

  /**
   * A status has no ExecID of its own, so a firm could take its repetition for the latest state.
   */
  private static boolean isRepeatable(Message report) {
    return !report.getOptionalString(ExecID.FIELD).orElse("").equals(Reports.STATUS_EXEC_ID)
        && !report.isSetField(TradSesStatus.FIELD);
  }

  /** A reject repeats the firm's routing fields, whatever their length. */
  private static boolean isResendable(String message) {
    String type = MessageUtils.getStringField(message, MsgType.FIELD);
    return (type.equals(MsgType.REJECT) || type.equals(MsgType.BUSINESS_MESSAGE_REJECT))
        ? message.length() <= MAX_REJECT_LENGTH
        : !MessageUtils.isAdminMessage(type);
  }

  private static long getRingIndex(int sequenceNumber) {
    return sequenceNumber % RETAINED_MESSAGE_COUNT;
  }
}
