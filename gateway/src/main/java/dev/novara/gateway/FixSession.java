package dev.novara.gateway;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import quickfix.ApplicationAdapter;
import quickfix.ConfigError;
import quickfix.DataDictionary;
import quickfix.DefaultMessageFactory;
import quickfix.DefaultSessionFactory;
import quickfix.FieldException;
import quickfix.FieldMap;
import quickfix.FieldNotFound;
import quickfix.FixVersions;
import quickfix.IncorrectTagValue;
import quickfix.Message;
import quickfix.MessageFactory;
import quickfix.Session;
import quickfix.SessionFactory;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.UnsupportedMessageType;
import quickfix.field.*;

/**
 * One firm's QuickFIX/J session, driven by the session thread alone. It bounds the work, the memory
 * and the disk space that the firm can cause, so it handles gaps and resends itself.
 */
final class FixSession {
  static final DataDictionary DICTIONARY = loadDictionary();

  /** After this many requests whose answers wait in the store, the firm's input waits too. */
  static final int MAX_UNREAD_REQUEST_COUNT = 50_000;

  private static final MessageFactory MESSAGE_FACTORY = new DefaultMessageFactory();
  private static final int MESSAGES_PER_COMMIT = 64;
  private static final int MAX_HEARTBEAT_SECONDS = 120;
  private static final int MAX_SEQUENCE_NUMBER = 2_000_000_000;

  /** How long a Logout that follows a gap waits for the missing messages. */
  private static final long LOGOUT_GAP_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Receives what the firm does, after QuickFIX/J has returned. */
  interface Listener {
    void onLogon(Logon logon);

    void onSequenceReset();

    void onCommand(Command command);

    void onLogout();
  }

  private final Instrument instrument;
  private final Listener listener;
  private final SessionStore store;
  private final SessionLog log;
  private final Session session;
  private final GapBuffer gapBuffer;
  private final Resender resender;
  private final FirmClock clock = new FirmClock();
  private final Queue<Message> input = new ArrayDeque<>();
  private final Queue<Runnable> callbacks = new ArrayDeque<>();
  private @Nullable Connection connection;
  private @Nullable String endOfInputReason;

  /** The firm's Logout, until the resends in both directions have ended. */
  private @Nullable Message heldLogout;

  private long logoutDeadlineNanos;

  /**
   * The NextExpectedMsgSeqNum of the next Logon reply, or 0 if the firm does not use that field.
   */
  private int logonExpectedNumber;

  private int unreadRequestCount;

  // How many more received messages, and stored ones to send, the current transaction may take.
  private int receiveBudget = MESSAGES_PER_COMMIT;
  private int sendBudget = MESSAGES_PER_COMMIT;

  private interface SessionCall {
    void run() throws Exception;
  }

  FixSession(SessionStore store, int firm, Instrument instrument, Listener listener) {
    this.store = store;
    this.instrument = instrument;
    this.listener = listener;
    var sessionId =
        new SessionID(
            FixVersions.BEGINSTRING_FIX44, Logon.VENUE_COMP_ID, Logon.FIRM_COMP_ID_PREFIX + firm);
    log = new SessionLog(sessionId.getTargetCompID());
    gapBuffer = new GapBuffer(store);
    resender = new Resender(store, sessionId);
    var settings = new SessionSettings();
    settings.setString(
        SessionFactory.SETTING_CONNECTION_TYPE, SessionFactory.ACCEPTOR_CONNECTION_TYPE);
    settings.setBool(Session.SETTING_NON_STOP_SESSION, true);
    settings.setBool(Session.SETTING_VALIDATE_USER_DEFINED_FIELDS, false);
    try {
      session =
          new DefaultSessionFactory(new Callbacks(), _ -> store, _ -> log, MESSAGE_FACTORY)
              .create(sessionId, settings);
    } catch (ConfigError error) {
      throw new IllegalStateException(error);
    }
  }

  void connect(Connection newConnection, Logon logon) {
    if (endOfInputReason != null) {
      // The end of the old connection is queued behind its last messages.
      receiveBudget = Math.max(receiveBudget, input.size() + 1);
      processInput();
    }
    if (session.hasResponder()) {
      log.onErrorEvent("refused " + newConnection.getRemoteAddress() + ": the firm is logged on");
      newConnection.disconnect();
      return;
    }
    connection = newConnection;
    endOfInputReason = null;
    input.clear();
    clearRecoveryState();
    log.resetErrorCount();
    session.setResponder(newConnection);
    callSession(
        () -> {
          receiveLogon(logon.message());
          if (!session.isLoggedOn()) {
            throw new IOException("the Logon was not accepted");
          }
          clock.synchronize(logon.message(), logon.receiveTimeMillis());
          log.logInfo("logged on from " + newConnection.getRemoteAddress());
          callbacks.add(() -> listener.onLogon(logon));
        });
  }

  void addInput(Connection source, Message message) {
    if (isCurrent(source)) {
      input.add(message);
    }
  }

  /** Disconnects the firm after the messages that {@code source} has delivered. */
  void endInput(Connection source, String reason) {
    if (isCurrent(source)) {
      endOfInputReason = reason;
    }
  }

  /** Gives the firm its share of a new transaction. */
  void renewBudgets() {
    receiveBudget = MESSAGES_PER_COMMIT;
    sendBudget = MESSAGES_PER_COMMIT;
  }

  /** Processes received messages within the firm's share, and returns their count. */
  int processInput() {
    Connection source = connection;
    if (source == null) {
      return 0;
    }
    unreadRequestCount = store.hasUnsentReports() ? unreadRequestCount : 0;
    int count = 0;
    for (; receiveBudget > 0 && session.hasResponder(); receiveBudget--, count++) {
      Message message = removeNextMessage(source);
      if (message == null) {
        if (endOfInputReason != null || (source.isAborted() && !input.isEmpty())) {
          String reason = endOfInputReason == null ? "the connection failed" : endOfInputReason;
          callSession(() -> session.disconnect(reason, true));
        }
        break;
      }
      callSession(() -> receiveMessage(message));
      continueResend();
      releaseLogout();
    }
    return count;
  }

  /** Sends {@code report} after all earlier ones, as soon as the firm can take it. */
  void sendReport(Message report) {
    if (canSend()
        && !resender.isActive()
        && !store.hasUnsentReports()
        && !store.isMarkingPossibleResends()) {
      session.send(report);
    } else {
      store.addUnsentReport(report);
    }
  }

  /** Continues a resend, and then sends queued reports. Returns whether a share is used up. */
  boolean sendBacklog() {
    continueResend();
    for (; sendBudget > 0 && canSend() && store.hasUnsentReports(); sendBudget--) {
      session.send(store.removeUnsentReport());
    }
    releaseLogout();
    return sendBudget == 0 || receiveBudget == 0;
  }

  /** Sends heartbeats, and disconnects a silent firm. */
  void checkTimers() {
    callSession(session::next);
  }

  /** Sends a Logout if the firm is logged on, and refuses further logons. */
  void logOut(String reason) {
    session.logout(reason);
    checkTimers();
  }

  private @Nullable Message removeNextMessage(Connection source) {
    Message message = gapBuffer.removeNextMessage();
    if (message != null
        || input.isEmpty()
        || (unreadRequestCount >= MAX_UNREAD_REQUEST_COUNT && input.element().isApp())) {
      return message;
    }
    source.countProcessedInput();
    return input.remove();
  }

  private void receiveMessage(Message message) throws Exception {
    String type = message.getHeader().getString(MsgType.FIELD);
    int number = parseNumber(message.getHeader(), MsgSeqNum.FIELD);
    int expectedNumber = store.getNextTargetMsgSeqNum();
    if (!message.getHeader().getString(BeginString.FIELD).equals(FixVersions.BEGINSTRING_FIX44)) {
      session.next(message);
    } else if (type.equals(MsgType.LOGON)) {
      receiveLogon(message);
    } else if (type.equals(MsgType.LOGOUT) && number >= expectedNumber && !session.sentLogout()) {
      heldLogout = message;
      logoutDeadlineNanos = System.nanoTime() + LOGOUT_GAP_TIMEOUT_NANOS;
      skipMessage(number);
    } else if (number <= expectedNumber
        || type.equals(MsgType.LOGOUT)
        || (type.equals(MsgType.SEQUENCE_RESET) && !isSet(message, GapFillFlag.FIELD))) {
      session.next(message);
    } else if (type.equals(MsgType.RESEND_REQUEST) && tryStartResend(message)) {
      // It is served at once, or each side could wait for the other.
      continueResend();
      skipMessage(number);
    } else {
      gapBuffer.addMessage(number, message);
      requestResend(number);
    }
    if (Math.max(store.getNextSenderMsgSeqNum(), store.getNextTargetMsgSeqNum())
        > MAX_SEQUENCE_NUMBER) {
      refuseSession("the sequence numbers are exhausted, and must be reset");
    }
  }

  private void receiveLogon(Message logon) throws Exception {
    int number = parseNumber(logon.getHeader(), MsgSeqNum.FIELD);
    boolean isReset = isSet(logon, ResetSeqNumFlag.FIELD);
    int expectedNumber = isReset ? 1 : store.getNextTargetMsgSeqNum();
    int replyNumber = isReset ? 1 : store.getNextSenderMsgSeqNum();
    int firmExpectedNumber = parseNumber(logon, NextExpectedMsgSeqNum.FIELD);
    int heartbeatSeconds = parseNumber(logon, HeartBtInt.FIELD);
    if (heartbeatSeconds < 1 || heartbeatSeconds > MAX_HEARTBEAT_SECONDS) {
      refuseSession("HeartBtInt(108) must be from 1 to " + MAX_HEARTBEAT_SECONDS);
    } else if (isReset && number != 1) {
      refuseSession("a Logon with ResetSeqNumFlag(141)=Y must have MsgSeqNum(34) 1");
    } else if (firmExpectedNumber > replyNumber) {
      refuseSession("NextExpectedMsgSeqNum(789) must be at most " + replyNumber);
    }
    session.setHeartBeatInterval(heartbeatSeconds);
    if (isReset) {
      clearRecoveryState();
    }
    boolean followsGap = number > expectedNumber;
    logonExpectedNumber = firmExpectedNumber < 0 ? 0 : expectedNumber + (followsGap ? 0 : 1);
    if (followsGap) {
      // QuickFIX/J must see no gap.
      logon.getHeader().setInt(MsgSeqNum.FIELD, expectedNumber);
    }
    session.next(logon);
    if (followsGap) {
      store.setNextTargetMsgSeqNum(expectedNumber);
      gapBuffer.addMessage(number, null);
      if (firmExpectedNumber < 0 && session.isLoggedOn()) {
        requestResend(number);
      }
    }
    if (firmExpectedNumber > 0 && firmExpectedNumber < replyNumber) {
      resender.addRange(firmExpectedNumber, replyNumber);
    }
  }

  /** Counts the message {@code number}, which has been acted on, now or after its gap. */
  private void skipMessage(int number) {
    if (number == store.getNextTargetMsgSeqNum()) {
      store.incrNextTargetMsgSeqNum();
    } else {
      gapBuffer.addMessage(number, null);
      requestResend(number);
    }
  }

  private void requestResend(int receivedNumber) {
    if (gapBuffer.claimResendRequest(receivedNumber)) {
      Message request =
          MESSAGE_FACTORY.create(FixVersions.BEGINSTRING_FIX44, MsgType.RESEND_REQUEST);
      request.setInt(BeginSeqNo.FIELD, store.getNextTargetMsgSeqNum());
      request.setInt(EndSeqNo.FIELD, 0);
      session.send(request);
    }
  }

  /** Returns false if {@code request} has no valid range. */
  private boolean tryStartResend(Message request) {
    int beginNumber = parseNumber(request, BeginSeqNo.FIELD);
    int endNumber = parseNumber(request, EndSeqNo.FIELD);
    if (beginNumber < 0 || endNumber < 0) {
      return false;
    }
    if (Math.max(1, beginNumber) < store.getFirstRetainedNumber()) {
      log.onErrorEvent("messages before " + store.getFirstRetainedNumber() + " cannot be resent");
    }
    resender.addRange(beginNumber, endNumber);
    return true;
  }

  /** A resend also continues after the gateway's Logout, which the firm may confirm only then. */
  private void continueResend() {
    if (connection != null
        && resender.isActive()
        && session.isLoggedOn()
        && !connection.isCongested()) {
      sendBudget -= resender.sendMessages(connection, sendBudget);
    }
  }

  private void releaseLogout() {
    Message logout = heldLogout;
    if (logout != null
        && session.isLoggedOn()
        && !resender.isActive()
        && (store.getNextTargetMsgSeqNum() > parseNumber(logout.getHeader(), MsgSeqNum.FIELD)
            || System.nanoTime() - logoutDeadlineNanos >= 0)) {
      heldLogout = null;
      callSession(() -> session.next(logout));
    }
  }

  /** Sends a Logout with {@code reason}, and ends the connection by an exception. */
  private void refuseSession(String reason) throws IOException {
    Message logout = MESSAGE_FACTORY.create(FixVersions.BEGINSTRING_FIX44, MsgType.LOGOUT);
    logout.setString(Text.FIELD, reason);
    session.send(logout);
    throw new IOException(reason);
  }

  private void clearRecoveryState() {
    gapBuffer.clear();
    resender.clear();
    heldLogout = null;
  }

  /** An exception of {@code call} ends only this connection. One of a callback ends the process. */
  private void callSession(SessionCall call) {
    try {
      call.run();
    } catch (Exception exception) {
      try {
        session.disconnect(String.valueOf(exception.getMessage()), true);
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
    for (Runnable callback = callbacks.poll(); callback != null; callback = callbacks.poll()) {
      callback.run();
    }
  }

  private boolean isCurrent(Connection source) {
    return source.equals(connection) && session.hasResponder();
  }

  private boolean canSend() {
    return connection != null
        && session.isLoggedOn()
        && !session.sentLogout()
        && !connection.isCongested();
  }

  /** Returns the value of {@code tag}, or a negative number if it is missing or invalid. */
  private static int parseNumber(FieldMap fields, int tag) {
    try {
      return Integer.parseInt(fields.getOptionalString(tag).orElse("-1"));
    } catch (NumberFormatException _) {
      return -1;
    }
  }

  /** An unknown tag may be an instruction, so it gets a Reject, as FIX 4.4 test case 14a says. */
  private static void checkUserDefinedTags(Message message) {
    for (var fields = message.iterator(); fields.hasNext(); ) {
      int tag = fields.next().getTag();
      if (tag >= Tags.FIRST_USER_DEFINED && tag != Tags.SELF_TRADE_PREVENTION) {
        throw new FieldException(SessionRejectReason.INVALID_TAG_NUMBER, tag);
      }
    }
  }

  private static boolean isSet(Message message, int flagTag) {
    return message.getOptionalString(flagTag).orElse("").equals("Y");
  }

  private static DataDictionary loadDictionary() {
    try {
      return new DataDictionary("FIX44.xml");
    } catch (ConfigError error) {
      throw new IllegalStateException(error);
    }
  }

  private final class Callbacks extends ApplicationAdapter {
    @Override
    public void fromApp(Message message, SessionID id)
        throws FieldNotFound, UnsupportedMessageType, IncorrectTagValue {
      checkUserDefinedTags(message);
      Command command =
          CommandParser.parse(
              message, instrument, clock.isPossibleResend(message), clock.isStale(message));
      unreadRequestCount += store.hasUnsentReports() ? 1 : 0;
      callbacks.add(() -> listener.onCommand(command));
    }

    @Override
    public void fromAdmin(Message message, SessionID id) throws FieldNotFound, IncorrectTagValue {
      String type = message.getHeader().getString(MsgType.FIELD);
      if (!type.equals(MsgType.LOGON)) {
        checkUserDefinedTags(message);
      }
      if (type.equals(MsgType.RESEND_REQUEST)) {
        if (!tryStartResend(message)) {
          throw new IncorrectTagValue(BeginSeqNo.FIELD);
        }
        // QuickFIX/J then serves an empty range.
        message.setInt(EndSeqNo.FIELD, -1);
      } else if (type.equals(MsgType.SEQUENCE_RESET)) {
        // QuickFIX/J would count from 1 to the new number, to clear a queue that is empty here.
        store.setNextTargetMsgSeqNum(
            Math.max(store.getNextTargetMsgSeqNum(), message.getInt(NewSeqNo.FIELD)));
      } else if (type.equals(MsgType.LOGON) && isSet(message, ResetSeqNumFlag.FIELD)) {
        clock.recordReset(message);
        callbacks.add(listener::onSequenceReset);
      }
    }

    @Override
    public void toAdmin(Message message, SessionID id) {
      String type = message.getHeader().getOptionalString(MsgType.FIELD).orElse("");
      if (type.equals(MsgType.LOGON) && logonExpectedNumber != 0) {
        message.setInt(NextExpectedMsgSeqNum.FIELD, logonExpectedNumber);
      }
    }

    @Override
    public void onLogout(SessionID id) {
      log.logInfo("is disconnected");
      callbacks.add(listener::onLogout);
    }
  }
}
