package dev.novara.gateway.session;

import dev.novara.gateway.orders.Command;
import dev.novara.gateway.orders.CommandParser;
import dev.novara.gateway.orders.Instrument;
import dev.novara.gateway.orders.MassStatusRequest;
import dev.novara.gateway.orders.RequestOrigin;
import dev.novara.gateway.session.TestRequests.TestRequest;
import dev.novara.gateway.transport.Connection;
import dev.novara.gateway.transport.Logon;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.agrona.CloseHelper;
import org.agrona.concurrent.EpochMicroClock;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;
import quickfix.ApplicationAdapter;
import quickfix.ConfigError;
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
import quickfix.field.BeginString;
import quickfix.field.ClOrdID;
import quickfix.field.MsgType;
import quickfix.field.PossDupFlag;
import quickfix.field.PossResend;
import quickfix.field.RefMsgType;
import quickfix.field.SessionRejectReason;

/**
 * One firm's QuickFIX/J session, driven by the session thread alone. It bounds the work, the memory
 * and the disk space that the firm can cause, so it handles gaps and resends itself.
 */
public final class FixSession {

  /** After this many requests whose answers wait in the store, the firm's input waits too. */
  public static final int MAX_UNREAD_REQUEST_COUNT = 50_000;

  /** With this many sent reports that the firm has not confirmed, further ones wait. */
  static final int MAX_UNCONFIRMED_REPORT_COUNT = 1_000_000;

  /** How long a Logout waits for the confirmation of the last reports. */
  static final long LOGOUT_CONFIRMATION_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  static final long LOGON_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** How long after its Logon a session's requests wait for the last one's cancel on disconnect. */
  static final long EARLIER_CANCEL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** How long an order waits for the measurement of a step of the firm's clock. */
  static final long CLOCK_MEASUREMENT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final MessageFactory MESSAGE_FACTORY = new DefaultMessageFactory();
  private static final Set<String> REQUEST_TYPES =
      Set.of(
          MsgType.ORDER_SINGLE,
          MsgType.ORDER_CANCEL_REQUEST,
          MsgType.ORDER_CANCEL_REPLACE_REQUEST,
          MsgType.ORDER_MASS_CANCEL_REQUEST);
  private static final int MESSAGES_PER_COMMIT = 64;

  private static final int MAX_SEQUENCE_NUMBER = 2_000_000_000;

  /** How long a Logout that follows a gap waits for the missing messages. */
  private static final long LOGOUT_GAP_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Receives what the firm does, after QuickFIX/J has returned. */
  public interface Listener {
    /** {@code logon} has arrived, and waits until {@link #isLogonReady}. */
    void prepareLogon(Logon logon);

    boolean isLogonReady();

    /** Returns why the waiting Logon must be refused once it has timed out, or null to wait on. */
    @Nullable String findLogonRefusal();

    /** Returns whether orders would get {@code busy}, because of an earlier session's end. */
    boolean isCancelingEarlierOrders();

    /** The waiting Logon was refused, or its connection has ended. */
    void onLogonDropped();

    void onLogon(Logon logon);

    void onSequenceReset();

    /** Until the next reset, a resend can be a new request that reuses an earlier ClOrdID. */
    void onIdReusePossible();

    /**
     * Executes or answers {@code command}.
     *
     * @param age the time since the firm first sent {@code command}
     */
    void onCommand(Command command, Duration age, RequestOrigin origin);

    void onMassStatusRequest(MassStatusRequest request);

    /** A request with {@code clOrdId} got a session-level Reject. */
    void onInvalidRequest(String clOrdId);

    void onLogout();
  }

  private final Instrument instrument;
  private final Listener listener;
  private final SessionStore store;
  private final SessionLog log;
  private final Session session;
  private final GapBuffer gapBuffer;
  private final Resender resender;
  private final NanoClock clock;
  private final FirmClock firmClock;
  private final HeartbeatTimer timer;
  private final TestRequests testRequests = new TestRequests();
  private final Queue<Message> input = new ArrayDeque<>();
  private final Queue<Runnable> callbacks = new ArrayDeque<>();
  private @Nullable Connection connection;
  private @Nullable String endOfInputReason;

  /** The firm's Logon, until the listener is ready for it. Later messages wait behind it. */
  private @Nullable Logon heldLogon;

  private long logonNanos;

  /** The firm's Logout, until the resends in both directions have ended. */
  private @Nullable Message heldLogout;

  private long logoutDeadlineNanos;

  /** Whether the TestRequest that precedes the Logout was sent. No report follows it. */
  private boolean isConfirmingLogout;

  /** The index that followed the sent reports at the last TestRequest. */
  private long testedEndIndex;

  /**
   * The NextExpectedMsgSeqNum of the next Logon reply, or 0 if the firm does not use that field.
   */
  private int logonExpectedNumber;

  /** The TestRequest for which orders wait, until the next answer to one is processed. */
  private @Nullable TestRequest clockRequest;

  private int unreadRequestCount;

  // How many more received messages, and stored ones to send, the current transaction may take.
  private int receiveBudget = MESSAGES_PER_COMMIT;
  private int sendBudget = MESSAGES_PER_COMMIT;

  private interface SessionCall {
    void run() throws Exception;
  }

  public FixSession(
      SessionStore store,
      int firm,
      Instrument instrument,
      NanoClock clock,
      EpochMicroClock utcClock,
      Listener listener) {
    this.clock = clock;
    firmClock = new FirmClock(clock, utcClock, store);
    timer = new HeartbeatTimer(clock);
    this.store = store;
    this.instrument = instrument;
    this.listener = listener;
    var sessionId =
        new SessionID(
            FixVersions.BEGINSTRING_FIX44, Logon.VENUE_COMP_ID, Logon.FIRM_COMP_ID_PREFIX + firm);
    log = new SessionLog(sessionId.getTargetCompID());
    gapBuffer = new GapBuffer(store, clock);
    resender = new Resender(store, sessionId);
    var settings = new SessionSettings();
    settings.setString(
        SessionFactory.SETTING_CONNECTION_TYPE, SessionFactory.ACCEPTOR_CONNECTION_TYPE);
    settings.setString(Session.SETTING_DATA_DICTIONARY, Dictionaries.getStandardUrl());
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

  public void connect(Connection newConnection, Logon logon) {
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
    holdLogon(logon);
  }

  public void addInput(Connection source, Message message) {
    if (isCurrent(source)) {
      input.add(message);
    }
  }

  /** Disconnects the firm after the messages that {@code source} has delivered. */
  public void endInput(Connection source, String reason) {
    if (isCurrent(source)) {
      endOfInputReason = reason;
    }
  }

  /** Gives the firm its share of a new transaction. */
  public void renewBudgets() {
    receiveBudget = MESSAGES_PER_COMMIT;
    sendBudget = MESSAGES_PER_COMMIT;
  }

  /** Processes received messages within the firm's share, and returns their count. */
  public int processInput() {
    return processInput(Integer.MAX_VALUE);
  }

  /** As {@link #processInput()}, for at most {@code maxCount} messages. */
  public int processInput(int maxCount) {
    Connection source = connection;
    if (source == null) {
      return 0;
    }
    unreadRequestCount = store.hasUnsentReports() ? unreadRequestCount : 0;
    int count = 0;
    for (;
        count < maxCount && receiveBudget > 0 && session.hasResponder();
        receiveBudget--, count++) {
      if (heldLogon != null) {
        if (!tryReleaseLogon(heldLogon, source)) {
          break;
        }
        continue;
      }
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

  /** Returns whether a report would now be sent, and not queued. */
  public boolean canSendAtOnce() {
    return canSend()
        && !resender.isActive()
        && !store.hasUnsentReports()
        && !store.isMarkingPossibleResends();
  }

  /** Sends {@code report} after all earlier ones, as soon as the firm can take it. */
  public void sendReport(Message report) {
    if (canSendAtOnce()) {
      store.addSentReport(report);
      session.send(report);
    } else {
      store.addUnsentReport(report);
    }
  }

  /** Continues a resend, and then sends queued reports. Returns whether a share is used up. */
  public boolean sendBacklog() {
    continueResend();
    for (; sendBudget > 0 && canSend() && store.hasUnsentReports(); sendBudget--) {
      Message report = store.removeUnsentReport();
      if (report != null) {
        session.send(report);
      }
    }
    releaseLogout();
    return sendBudget == 0 || receiveBudget == 0;
  }

  /** Sends heartbeats and the requests that are due, and disconnects a silent firm. */
  public void checkTimers() {
    callSession(
        () -> {
          session.next();
          if (session.sentLogout() && timer.isLogoutTimedOut()) {
            throw new IOException("the firm did not confirm the Logout");
          }
          if (!session.isLoggedOn() || heldLogon != null) {
            return;
          }
          if (timer.isTimedOut()) {
            throw new IOException("Timed out waiting for heartbeat");
          }
          if (input.isEmpty() && gapBuffer.claimRepeatedResendRequest()) {
            sendResendRequest();
          }
          if (firmClock.claimMeasurement() || timer.isTestRequestDue() || isConfirmationDue()) {
            sendTestRequest();
          } else if (timer.isHeartbeatDue()) {
            session.generateHeartbeat();
          }
        });
  }

  /** Sends a Logout if the firm is logged on, and refuses further logons. */
  public void logOut(String reason) {
    if (session.isLoggedOn() && store.getUnconfirmedCount() > 0) {
      sendTestRequest();
    }
    session.logout(reason);
    checkTimers();
  }

  /** Removes it from the global registry of QuickFIX/J. */
  public void close() {
    CloseHelper.close(session);
  }

  private boolean isConfirmationDue() {
    return store.getUnconfirmedCount() > 0
        && !resender.isActive()
        && (timer.isConfirmationDue()
            || store.getSentEndIndex() - testedEndIndex >= MAX_UNCONFIRMED_REPORT_COUNT / 2);
  }

  /** A firm may answer it while it still awaits a resend, so it then confirms no report. */
  private TestRequest sendTestRequest() {
    timer.recordTestRequest();
    testedEndIndex = store.getSentEndIndex();
    TestRequest request =
        testRequests.addRequest(
            clock.nanoTime(), resender.isActive() ? Long.MIN_VALUE : testedEndIndex);
    session.generateTestRequest(request.id());
    return request;
  }

  private @Nullable Message removeNextMessage(Connection source) {
    Message message = gapBuffer.removeNextMessage();
    if (message != null
        || input.isEmpty()
        || (input.element().isApp()
            && (mustRequestsWait() || awaitsClockMeasurement(input.element())))) {
      return message;
    }
    source.countProcessedInput();
    return input.remove();
  }

  private boolean mustRequestsWait() {
    return unreadRequestCount >= MAX_UNREAD_REQUEST_COUNT
        || (listener.isCancelingEarlierOrders()
            && clock.nanoTime() - logonNanos < EARLIER_CANCEL_TIMEOUT_NANOS);
  }

  /** The answer to the TestRequest is queued behind {@code request}, and is read ahead of it. */
  private boolean awaitsClockMeasurement(Message request) {
    try {
      String type = request.getHeader().getString(MsgType.FIELD);
      if (!(type.equals(MsgType.ORDER_SINGLE) || type.equals(MsgType.ORDER_CANCEL_REPLACE_REQUEST))
          || parseNumber(request.getHeader(), MsgSeqNum.FIELD) != store.getNextTargetMsgSeqNum()
          || !firmClock.needsMeasurement(request)) {
        return false;
      }
      TestRequest measurement = clockRequest == null ? sendTestRequest() : clockRequest;
      clockRequest = measurement;
      for (Message later : input) {
        if (later.getHeader().getString(MsgType.FIELD).equals(MsgType.HEARTBEAT)
            && later.getOptionalString(TestReqID.FIELD).orElse("").equals(measurement.id())) {
          firmClock.measureOffset(later, measurement.sendNanos());
          return false;
        }
      }
      return endOfInputReason == null
          && clock.nanoTime() - measurement.sendNanos() < CLOCK_MEASUREMENT_TIMEOUT_NANOS;
    } catch (FieldNotFound | FieldException _) {
      // QuickFIX/J rejects that message in its turn.
      return false;
    }
  }

  private void receiveMessage(Message message) throws Exception {
    String type = message.getHeader().getString(MsgType.FIELD);
    int number = parseNumber(message.getHeader(), MsgSeqNum.FIELD);
    int expectedNumber = store.getNextTargetMsgSeqNum();
    if (number <= expectedNumber) {
      timer.recordReceipt();
    }
    int beginNumber =
        type.equals(MsgType.RESEND_REQUEST) ? parseNumber(message, BeginSeqNo.FIELD) : -1;
    if (beginNumber >= 0 && number >= expectedNumber) {
      checkRetention(Math.max(1, beginNumber));
    }
    if (!message.getHeader().getString(BeginString.FIELD).equals(FixVersions.BEGINSTRING_FIX44)) {
      session.next(message);
      // QuickFIX/J counts it as the expected message, whatever its number.
      store.setNextTargetMsgSeqNum(expectedNumber + (number == expectedNumber ? 1 : 0));
    } else if (type.equals(MsgType.LOGON)) {
      Logon logon = Logon.parse(message, clock.nanoTime());
      if (logon.isDropCopy()) {
        throw new IOException("a drop copy needs a connection of its own");
      }
      holdLogon(logon);
    } else if (type.equals(MsgType.LOGOUT) && number >= expectedNumber && !session.sentLogout()) {
      heldLogout = message;
      logoutDeadlineNanos = clock.nanoTime() + LOGOUT_GAP_TIMEOUT_NANOS;
      skipMessage(number);
    } else if (number <= expectedNumber
        || type.equals(MsgType.LOGOUT)
        || (type.equals(MsgType.SEQUENCE_RESET) && !isSet(message, GapFillFlag.FIELD))) {
      session.next(message);
      if (number == expectedNumber && callbacks.isEmpty()) {
        reportInvalidRequest(type, message);
      }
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

  private void reportInvalidRequest(String type, Message message) {
    if (REQUEST_TYPES.contains(type) && !isSet(message.getHeader(), PossResend.FIELD)) {
      message
          .getOptionalString(ClOrdID.FIELD)
          .ifPresent(clOrdId -> callbacks.add(() -> listener.onInvalidRequest(clOrdId)));
    }
  }

  private void holdLogon(Logon logon) {
    heldLogon = logon;
    logonNanos = clock.nanoTime();
    listener.prepareLogon(logon);
  }

  /** Returns false while {@code logon} waits. One that the firm has abandoned changes nothing. */
  private boolean tryReleaseLogon(Logon logon, Connection source) {
    boolean isAbandoned = source.isAborted() || (endOfInputReason != null && input.isEmpty());
    boolean isTimedOut = clock.nanoTime() - logonNanos >= LOGON_TIMEOUT_NANOS;
    String refusal = isTimedOut ? listener.findLogonRefusal() : null;
    // An invalid Logon does not wait, and so changes no registration.
    if (!isAbandoned
        && refusal == null
        && !hasInvalidNumbers(logon.message())
        && !listener.isLogonReady()) {
      return false;
    }
    callSession(
        () -> {
          if (isAbandoned) {
            throw new IOException("the connection ended before the reply to its Logon");
          }
          if (refusal != null) {
            refuseSession(refusal);
          }
          receiveLogon(logon.message());
          if (!session.isLoggedOn()) {
            throw new IOException("the Logon was not accepted");
          }
        });
    dropLogon();
    return true;
  }

  private void dropLogon() {
    if (heldLogon != null) {
      heldLogon = null;
      listener.onLogonDropped();
    }
  }

  /** Returns whether {@link #receiveLogon} would now refuse {@code logon} for its numbers. */
  private boolean hasInvalidNumbers(Message logon) {
    return findLogonError(logon) != null
        || (!isSet(logon, ResetSeqNumFlag.FIELD)
            && !isSet(logon.getHeader(), PossDupFlag.FIELD)
            && parseNumber(logon.getHeader(), MsgSeqNum.FIELD) < store.getNextTargetMsgSeqNum());
  }

  private @Nullable String findLogonError(Message logon) {
    boolean isReset = isSet(logon, ResetSeqNumFlag.FIELD);
    int replyNumber = isReset ? 1 : store.getNextSenderMsgSeqNum();
    int heartbeatSeconds = parseNumber(logon, HeartBtInt.FIELD);
    if (heartbeatSeconds < 1 || heartbeatSeconds > HeartbeatTimer.MAX_INTERVAL_SECONDS) {
      return "HeartBtInt(108) must be from 1 to " + HeartbeatTimer.MAX_INTERVAL_SECONDS;
    } else if (isReset && parseNumber(logon.getHeader(), MsgSeqNum.FIELD) != 1) {
      return "a Logon with ResetSeqNumFlag(141)=Y must have MsgSeqNum(34) 1";
    } else if (!isReset && store.isResetRequired()) {
      return "the venue's log was restored: log on with ResetSeqNumFlag(141)=Y";
    } else if (parseNumber(logon, NextExpectedMsgSeqNum.FIELD) > replyNumber) {
      return "NextExpectedMsgSeqNum(789) must be at most " + replyNumber;
    } else if (isSet(logon, TestMessageIndicator.FIELD)) {
      return "TestMessageIndicator(464)=Y is not supported: the venue executes every order";
    }
    return null;
  }

  private void receiveLogon(Message logon) throws Exception {
    int number = parseNumber(logon.getHeader(), MsgSeqNum.FIELD);
    boolean isReset = isSet(logon, ResetSeqNumFlag.FIELD);
    int expectedNumber = isReset ? 1 : store.getNextTargetMsgSeqNum();
    int replyNumber = isReset ? 1 : store.getNextSenderMsgSeqNum();
    int firmExpectedNumber = parseNumber(logon, NextExpectedMsgSeqNum.FIELD);
    String error = findLogonError(logon);
    if (error != null) {
      refuseSession(error);
    } else if (!isReset && firmExpectedNumber > 0) {
      checkRetention(firmExpectedNumber);
    }
    timer.start(parseNumber(logon, HeartBtInt.FIELD));
    if (isReset) {
      clearRecoveryState();
    }
    boolean followsGap = number > expectedNumber;
    logonExpectedNumber = firmExpectedNumber < 0 ? 0 : expectedNumber + (followsGap ? 0 : 1);
    if (followsGap) {
      // QuickFIX/J must see no gap.
      logon.getHeader().setInt(MsgSeqNum.FIELD, expectedNumber);
    }
    int storedNumber = store.getNextTargetMsgSeqNum();
    store.setNextTargetMsgSeqNum(expectedNumber);
    try {
      session.next(logon);
    } finally {
      if (number != expectedNumber || (isReset && heldLogon != null)) {
        // QuickFIX/J has counted it, also if it is invalid and its number is too low.
        store.setNextTargetMsgSeqNum(storedNumber);
      }
    }
    if (isReset && heldLogon != null) {
      throw new IOException("the Logon with ResetSeqNumFlag(141)=Y was not accepted");
    }
    if (followsGap) {
      gapBuffer.addMessage(number, null);
      if (firmExpectedNumber < 0 && session.isLoggedOn()) {
        requestResend(number);
      }
    }
    if (firmExpectedNumber > 0 && firmExpectedNumber < replyNumber) {
      resender.addRange(firmExpectedNumber, replyNumber);
    } else if (firmExpectedNumber == replyNumber && session.isLoggedOn()) {
      store.confirmReports(store.getSentEndIndex());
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
      sendResendRequest();
    }
  }

  private void sendResendRequest() {
    Message request = MESSAGE_FACTORY.create(FixVersions.BEGINSTRING_FIX44, MsgType.RESEND_REQUEST);
    request.setInt(BeginSeqNo.FIELD, store.getNextTargetMsgSeqNum());
    request.setInt(EndSeqNo.FIELD, 0);
    session.send(request);
  }

  /** A gap fill would say that the messages from {@code number} on were administrative. */
  private void checkRetention(int number) throws IOException {
    if (number < store.getFirstRetainedNumber()) {
      refuseSession(
          "the messages before MsgSeqNum(34) %d are no longer stored: a Logon with ResetSeqNumFlag(141)=Y gets the unconfirmed reports"
              .formatted(store.getFirstRetainedNumber()));
    }
  }

  /** Returns false if {@code request} has no valid range. */
  private boolean tryStartResend(Message request) {
    int beginNumber = parseNumber(request, BeginSeqNo.FIELD);
    int endNumber = parseNumber(request, EndSeqNo.FIELD);
    if (beginNumber < 0 || endNumber < 0) {
      return false;
    }

    testRequests.clear();
    isConfirmingLogout = false;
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

  /** Confirms the firm's Logout after the resends, and after the firm has confirmed its reports. */
  private void releaseLogout() {
    Message logout = heldLogout;
    if (logout == null || connection == null || !session.isLoggedOn() || resender.isActive()) {
      return;
    }
    boolean hasGap =
        store.getNextTargetMsgSeqNum() <= parseNumber(logout.getHeader(), MsgSeqNum.FIELD);
    boolean isUnconfirmed = store.getUnconfirmedCount() > 0;
    if ((hasGap || (isConfirmingLogout && isUnconfirmed))
        && clock.nanoTime() - logoutDeadlineNanos < 0) {
      return;
    }
    if (isUnconfirmed && !hasGap && !isConfirmingLogout) {
      isConfirmingLogout = true;
      logoutDeadlineNanos = clock.nanoTime() + LOGOUT_CONFIRMATION_TIMEOUT_NANOS;
      sendTestRequest();
      return;
    }
    heldLogout = null;
    callSession(() -> session.next(logout));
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
    testRequests.clear();
    clockRequest = null;
    heldLogout = null;
    isConfirmingLogout = false;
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
    if (!session.hasResponder()) {
      callbacks.add(this::dropLogon);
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
        && heldLogon == null
        && !isConfirmingLogout
        && !connection.isCongested()
        && store.getUnconfirmedCount() < MAX_UNCONFIRMED_REPORT_COUNT;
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

  private static boolean isSet(FieldMap fields, int flagTag) {
    return fields.getOptionalString(flagTag).orElse("").equals("Y");
  }

  private final class Callbacks extends ApplicationAdapter {
    @Override
    public void fromApp(Message message, SessionID id)
        throws FieldNotFound, UnsupportedMessageType, IncorrectTagValue {
      checkUserDefinedTags(message);
      firmClock.observeMessage(message);
      if (message.getHeader().getString(MsgType.FIELD).equals(MsgType.BUSINESS_MESSAGE_REJECT)) {
        // An engine that rejects the answer too would never stop.
        log.onErrorEvent(
            "the firm rejected a message of type " + message.getString(RefMsgType.FIELD));
        return;
      }
      unreadRequestCount += store.hasUnsentReports() ? 1 : 0;
      if (message.getHeader().getString(MsgType.FIELD).equals(MsgType.ORDER_MASS_STATUS_REQUEST)) {
        MassStatusRequest request = MassStatusRequest.parse(message, instrument);
        callbacks.add(() -> listener.onMassStatusRequest(request));
        return;
      }
      Duration age = firmClock.getAge(message);
      boolean precedesReset =
          firmClock.precedesReset(message, gapBuffer.isExpectedMessageMissing());
      boolean isAmbiguous = !precedesReset && firmClock.mayPrecedeReset(message);
      if (isAmbiguous) {
        callbacks.add(listener::onIdReusePossible);
      }
      firmClock.recordRequest(message);
      boolean isPossibleResend =
          precedesReset || isAmbiguous || isSet(message.getHeader(), PossResend.FIELD);
      Command command =
          CommandParser.parse(message, instrument, isPossibleResend, FirmClock.isStale(age));
      RequestOrigin origin =
          precedesReset ? RequestOrigin.SENT_BEFORE_RESET : firmClock.findOrigin(message);
      callbacks.add(() -> listener.onCommand(command, age, origin));
    }

    @Override
    public void fromAdmin(Message message, SessionID id) throws FieldNotFound, IncorrectTagValue {
      String type = message.getHeader().getString(MsgType.FIELD);
      if (!type.equals(MsgType.LOGON)) {
        checkUserDefinedTags(message);
        firmClock.observeMessage(message);
      }
      if (type.equals(MsgType.HEARTBEAT)) {
        var request =
            testRequests.removeRequest(message.getOptionalString(TestReqID.FIELD).orElse(""));
        if (request != null) {
          store.confirmReports(request.reportEndIndex());
          firmClock.measureOffset(message, request.sendNanos());
          clockRequest = null;
        }
      } else if (type.equals(MsgType.RESEND_REQUEST)) {
        if (!tryStartResend(message)) {
          throw new IncorrectTagValue(BeginSeqNo.FIELD);
        }
        // QuickFIX/J then serves an empty range.
        message.setInt(EndSeqNo.FIELD, -1);
      } else if (type.equals(MsgType.SEQUENCE_RESET)) {
        // QuickFIX/J would count from 1 to the new number, to clear a queue that is empty here.
        store.setNextTargetMsgSeqNum(
            Math.max(store.getNextTargetMsgSeqNum(), message.getInt(NewSeqNo.FIELD)));
        callbacks.add(listener::onIdReusePossible);
      } else if (type.equals(MsgType.LOGON)) {
        Logon logon = Objects.requireNonNull(heldLogon);
        heldLogon = null;
        firmClock.synchronize(message, logon.receiveNanos());
        log.logInfo("logged on from " + session.getRemoteAddress());
        callbacks.add(() -> listener.onLogon(logon));
        if (isSet(message, ResetSeqNumFlag.FIELD)) {
          store.resetNumbers();
          firmClock.recordReset(message);
          callbacks.add(listener::onSequenceReset);
          // A firm that has confirmed all answers has no reason to resend an earlier request.
          if (!store.hasUnsentReports()) {
            callbacks.add(listener::onIdReusePossible);
          }
        }
      }
    }

    @Override
    public void toApp(Message message, SessionID id) {
      timer.recordSend();
    }

    @Override
    public void toAdmin(Message message, SessionID id) {
      timer.recordSend();
      String type = message.getHeader().getOptionalString(MsgType.FIELD).orElse("");
      if (type.equals(MsgType.LOGON) && logonExpectedNumber != 0) {
        message.setInt(NextExpectedMsgSeqNum.FIELD, logonExpectedNumber);
      } else if (type.equals(MsgType.LOGOUT) && !session.sentLogout()) {
        timer.recordLogout();
      }
    }

    @Override
    public void onLogout(SessionID id) {
      log.logInfo("is disconnected");
      callbacks.add(listener::onLogout);
    }
  }
}
