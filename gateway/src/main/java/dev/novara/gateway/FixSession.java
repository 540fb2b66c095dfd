package dev.novara.gateway;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import quickfix.ApplicationAdapter;
import quickfix.ConfigError;
import quickfix.DataDictionary;
import quickfix.DefaultMessageFactory;
import quickfix.DefaultSessionFactory;
import quickfix.FieldNotFound;
import quickfix.FixVersions;
import quickfix.Log;
import quickfix.Message;
import quickfix.MessageFactory;
import quickfix.Session;
import quickfix.SessionFactory;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.UnsupportedMessageType;
import quickfix.field.BeginSeqNo;
import quickfix.field.BeginString;
import quickfix.field.EndSeqNo;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.ResetSeqNumFlag;
import quickfix.field.SenderCompID;
import quickfix.field.SendingTime;
import quickfix.field.TargetCompID;

/**
 * One firm's QuickFIX/J session, driven by the session thread alone. It bounds the work and the
 * memory that the firm can cause in one duty cycle.
 */
final class FixSession {
  static final DataDictionary DICTIONARY = loadDictionary();

  private static final System.Logger LOGGER = System.getLogger(FixSession.class.getName());
  private static final MessageFactory MESSAGE_FACTORY = new DefaultMessageFactory();
  private static final int MESSAGES_PER_CYCLE = 128;
  private static final int MAX_OUT_OF_SEQUENCE_COUNT = 4096;
  private static final int MAX_SEQUENCE_NUMBER = 2_000_000_000;
  private static final int MAX_LOGGED_ERRORS = 20;

  /** Receives what the firm does, after QuickFIX/J has returned. */
  interface Listener {
    void onLogon(Logon logon);

    void onSequenceReset();

    void onCommand(Command command);

    void onLogout();
  }

  private final String symbol;
  private final Listener listener;
  private final SessionID sessionId;
  private final SessionStore store;
  private final Session session;
  private final Queue<Runnable> callbacks = new ArrayDeque<>();
  private @Nullable Connection connection;
  private int nextResendNumber = 1;
  private int lastResendNumber;
  private boolean isContinuingResend;
  private int highestReceivedNumber;
  private int outOfSequenceCount;
  private int loggedErrorCount;

  private interface SessionCall {
    void run() throws Exception;
  }

  FixSession(SessionStore store, int firm, String symbol, Listener listener) {
    this.store = store;
    this.symbol = symbol;
    this.listener = listener;
    sessionId =
        new SessionID(
            FixVersions.BEGINSTRING_FIX44, Logon.VENUE_COMP_ID, Logon.FIRM_COMP_ID_PREFIX + firm);
    var settings = new SessionSettings();
    settings.setString(
        SessionFactory.SETTING_CONNECTION_TYPE, SessionFactory.ACCEPTOR_CONNECTION_TYPE);
    settings.setBool(Session.SETTING_NON_STOP_SESSION, true);
    settings.setBool(Session.SETTING_VALIDATE_USER_DEFINED_FIELDS, false);
    try {
      session =
          new DefaultSessionFactory(
                  new Callbacks(), _ -> store, _ -> new ErrorLog(), MESSAGE_FACTORY)
              .create(sessionId, settings);
    } catch (ConfigError error) {
      throw new IllegalStateException(error);
    }
  }

  void connect(Connection newConnection, Logon logon) {
    if (session.hasResponder()) {
      logWarning("refused " + newConnection.getRemoteAddress() + ": the firm is logged on");
      newConnection.disconnect();
      return;
    }
    connection = newConnection;
    lastResendNumber = 0;
    highestReceivedNumber = 0;
    loggedErrorCount = 0;
    session.setHeartBeatInterval(logon.heartbeatSeconds());
    session.setResponder(newConnection);
    // The listener learns of the logon first, before any command that was queued behind it.
    callbacks.add(
        () -> {
          if (session.isLoggedOn()) {
            LOGGER.log(
                Level.INFO, getName() + " logged on from " + newConnection.getRemoteAddress());
            listener.onLogon(logon);
          }
        });
    receiveMessage(newConnection, logon.message());
    if (!session.isLoggedOn()) {
      disconnect(newConnection, "the Logon was not accepted");
    }
  }

  void receiveMessage(Connection source, Message message) {
    if (isCurrent(source)) {
      callSession(
          () -> {
            countOutOfSequence(message.getHeader().getInt(MsgSeqNum.FIELD));
            session.next(message);
            if (store.getNextSenderMsgSeqNum() > MAX_SEQUENCE_NUMBER) {
              throw new IOException("the sequence numbers are exhausted, and must be reset");
            }
          });
    }
  }

  void disconnect(Connection source, String reason) {
    if (isCurrent(source)) {
      callSession(() -> session.disconnect(reason, true));
    }
  }

  /** Sends {@code report} after all earlier ones, as soon as the firm can take it. */
  void sendReport(Message report) {
    if (canSend() && !isResending() && !store.hasUnsentReports()) {
      session.send(report);
    } else {
      store.addUnsentReport(report);
    }
  }

  /** Sends heartbeats, and disconnects a silent firm. */
  void checkTimers() {
    callSession(session::next);
  }

  /** Continues a resend, or else sends queued reports. Returns whether it sent any message. */
  boolean sendBacklog() {
    if (!canSend() || !(isResending() || store.hasUnsentReports())) {
      return false;
    }
    if (isResending()) {
      continueResend();
    } else {
      for (int count = 0; count < MESSAGES_PER_CYCLE && store.hasUnsentReports(); count++) {
        session.send(store.removeUnsentReport());
      }
    }
    return true;
  }

  /**
   * QuickFIX/J serves a whole ResendRequest at once, from memory. So it gets the firm's request in
   * parts, under a sequence number that the firm does not reach.
   */
  private void continueResend() {
    int lastNumber =
        Math.min(
            lastResendNumber,
            Math.max(nextResendNumber, store.getFirstRetainedNumber()) + MESSAGES_PER_CYCLE - 1);
    var request = new Message();
    Message.Header header = request.getHeader();
    header.setString(BeginString.FIELD, sessionId.getBeginString());
    header.setString(MsgType.FIELD, MsgType.RESEND_REQUEST);
    header.setString(SenderCompID.FIELD, sessionId.getTargetCompID());
    header.setString(TargetCompID.FIELD, sessionId.getSenderCompID());
    header.setInt(MsgSeqNum.FIELD, Integer.MAX_VALUE);
    header.setUtcTimeStamp(SendingTime.FIELD, LocalDateTime.now(ZoneOffset.UTC));
    request.setInt(BeginSeqNo.FIELD, nextResendNumber);
    request.setInt(EndSeqNo.FIELD, lastNumber);
    nextResendNumber = lastNumber + 1;
    isContinuingResend = true;
    callSession(() -> session.next(SessionStore.parseStoredReport(request.toString())));
    isContinuingResend = false;
  }

  /** QuickFIX/J queues the messages that follow a gap without a limit. */
  private void countOutOfSequence(int sequenceNumber) throws IOException {
    if (store.getNextTargetMsgSeqNum() > highestReceivedNumber) {
      outOfSequenceCount = 0;
    }
    highestReceivedNumber = Math.max(highestReceivedNumber, sequenceNumber);
    if (sequenceNumber > store.getNextTargetMsgSeqNum()
        && ++outOfSequenceCount > MAX_OUT_OF_SEQUENCE_COUNT) {
      throw new IOException("over " + MAX_OUT_OF_SEQUENCE_COUNT + " messages follow a gap");
    }
  }

  /** An exception of {@code call} ends only this connection. One of a callback ends the process. */
  private void callSession(SessionCall call) {
    try {
      call.run();
    } catch (Exception exception) {
      try {
        session.disconnect(exception.toString(), true);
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

  private boolean isResending() {
    return nextResendNumber <= lastResendNumber;
  }

  private String getName() {
    return sessionId.getTargetCompID();
  }

  private void logWarning(String text) {
    if (loggedErrorCount++ < MAX_LOGGED_ERRORS) {
      LOGGER.log(Level.WARNING, getName() + ": " + text.replaceAll("\\P{Print}", "|"));
    }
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
        throws FieldNotFound, UnsupportedMessageType {
      Command command = CommandParser.parse(message, symbol);
      callbacks.add(() -> listener.onCommand(command));
    }

    @Override
    public void fromAdmin(Message message, SessionID id) throws FieldNotFound {
      String type = message.getHeader().getString(MsgType.FIELD);
      if (type.equals(MsgType.RESEND_REQUEST) && !isContinuingResend) {
        startResend(message);
      } else if (type.equals(MsgType.LOGON)
          && message.getOptionalString(ResetSeqNumFlag.FIELD).orElse("").equals("Y")) {
        lastResendNumber = 0;
        highestReceivedNumber = 0;
        callbacks.add(listener::onSequenceReset);
      }
    }

    @Override
    public void onLogout(SessionID id) {
      LOGGER.log(Level.INFO, getName() + " is disconnected");
      callbacks.add(listener::onLogout);
    }

    /** Cuts {@code request} down to its first message, and leaves the rest to continueResend. */
    private void startResend(Message request) throws FieldNotFound {
      int lastSentNumber = store.getNextSenderMsgSeqNum() - 1;
      int firstNumber = Math.clamp(request.getInt(BeginSeqNo.FIELD), 1, lastSentNumber + 1);
      int lastNumber = request.getInt(EndSeqNo.FIELD);
      lastNumber = lastNumber == 0 ? lastSentNumber : Math.min(lastNumber, lastSentNumber);
      boolean isMerged = isResending();
      nextResendNumber = isMerged ? Math.min(nextResendNumber, firstNumber + 1) : firstNumber + 1;
      lastResendNumber = isMerged ? Math.max(lastResendNumber, lastNumber) : lastNumber;
      request.setInt(BeginSeqNo.FIELD, firstNumber);
      request.setInt(EndSeqNo.FIELD, firstNumber);
      if (firstNumber < store.getFirstRetainedNumber()) {
        logWarning("messages before " + store.getFirstRetainedNumber() + " cannot be resent");
      }
    }
  }

  private final class ErrorLog implements Log {
    @Override
    public void onErrorEvent(String text) {
      logWarning(text);
    }

    @Override
    public void onEvent(String text) {}

    @Override
    public void onIncoming(String message) {}

    @Override
    public void onOutgoing(String message) {}

    @Override
    public void clear() {}
  }
}
