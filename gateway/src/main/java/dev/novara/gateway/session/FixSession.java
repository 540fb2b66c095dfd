package dev.novara.gateway.session;

import static dev.novara.gateway.session.MessageFields.checkUserDefinedTags;
import static dev.novara.gateway.session.MessageFields.getType;
import static dev.novara.gateway.session.MessageFields.isSet;
import static dev.novara.gateway.session.MessageFields.parseNumber;

import dev.novara.gateway.orders.Instrument;
import dev.novara.gateway.transport.Connection;
import dev.novara.gateway.transport.Logon;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.agrona.CloseHelper;
import org.agrona.concurrent.EpochMicroClock;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;
import quickfix.ApplicationAdapter;
import quickfix.FieldNotFound;
import quickfix.FixVersions;
import quickfix.IncorrectTagValue;
import quickfix.Message;
import quickfix.Session;
import quickfix.SessionID;
import quickfix.UnsupportedMessageType;
import quickfix.field.BeginSeqNo;
import quickfix.field.BeginString;
import quickfix.field.EndSeqNo;
import quickfix.field.GapFillFlag;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.NewSeqNo;
import quickfix.field.RefMsgType;

/**
 * One firm's QuickFIX/J session, driven by the session thread alone. It bounds the work, the memory
 * and the disk space that the firm can cause, so it handles gaps and resends itself.
 */
public final class FixSession {

  /** After this many requests whose answers wait in the store, the firm's input waits too. */
  public static final int MAX_UNREAD_REQUEST_COUNT = 50_000;

  /** How long after its Logon a session's requests wait for the last one's cancel on disconnect. */
  private static final long EARLIER_CANCEL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int MESSAGES_PER_COMMIT = 64;

  /** A mass status uses the share of one further message for this many orders that it examines. */
  private static final int SCANNED_ORDERS_PER_MESSAGE = 256;

  private static final int MAX_SEQUENCE_NUMBER = 2_000_000_000;

  private final SessionListener listener;
  private final SessionStore store;
  private final SessionLog log;
  private final SessionEngine engine;
  private final Session session;
  private final NanoClock clock;
  private final FirmClock firmClock;
  private final HeartbeatTimer timer;
  private final SequenceRecovery recovery;
  private final LogonHandler logons;
  private final ConfirmationTracker confirmations;
  private final RequestReceiver requests;
  private final Queue<Message> input = new ArrayDeque<>();
  private @Nullable Connection connection;
  private @Nullable String endOfInputReason;
  private int unreadRequestCount;

  // How many more received messages, and stored ones to send, the current transaction may take.
  private int receiveBudget = MESSAGES_PER_COMMIT;
  private int sendBudget = MESSAGES_PER_COMMIT;

  public FixSession(
      SessionStore store,
      int firm,
      Instrument instrument,
      NanoClock clock,
      EpochMicroClock utcClock,
      SessionListener listener) {
    this.clock = clock;
    firmClock = new FirmClock(clock, utcClock, store);
    timer = new HeartbeatTimer(clock);
    this.store = store;
    this.listener = listener;
    var sessionId =
        new SessionID(
            FixVersions.BEGINSTRING_FIX44, Logon.VENUE_COMP_ID, Logon.FIRM_COMP_ID_PREFIX + firm);
    log = new SessionLog(sessionId.getTargetCompID());
    engine = new SessionEngine(sessionId, store, log, new Callbacks(), this::dropLogon);
    session = engine.session;
    recovery = new SequenceRecovery(engine, store, clock);
    logons = new LogonHandler(engine, store, recovery, firmClock, timer, listener, clock);
    confirmations = new ConfirmationTracker(engine, store, recovery, firmClock, timer, clock);
    requests = new RequestReceiver(engine, recovery.gapBuffer, firmClock, instrument, listener);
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
    logons.holdLogon(logon);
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
      if (logons.isHoldingLogon()) {
        boolean isAbandoned =
            source.isAborted()
                || (endOfInputReason != null && input.isEmpty())
                || logons.isLogonSuperseded(input.stream().anyMatch(Message::isApp));
        if (!logons.tryReleaseLogon(isAbandoned, this::clearRecoveryState)) {
          break;
        }
        continue;
      }
      Message message = listener.isLogonTakingEffect() ? null : removeNextMessage(source);
      if (message == null) {
        if (endOfInputReason != null || (source.isAborted() && !input.isEmpty())) {
          String reason = endOfInputReason == null ? "the connection failed" : endOfInputReason;
          engine.callSession(() -> session.disconnect(reason, true));
        }
        break;
      }
      engine.callSession(() -> receiveMessage(message));
      receiveBudget -=
          Math.min(
              receiveBudget - 1, requests.takeScannedOrderCount() / SCANNED_ORDERS_PER_MESSAGE);
      continueResend();
      confirmations.releaseLogout();
    }
    return count;
  }

  /** Returns whether a report would now be sent, and not queued. */
  public boolean canSendAtOnce() {
    return canSend()
        && !recovery.isResending()
        && !store.hasUnsentReports()
        && !store.isMarkingPossibleResends();
  }

  /** Sends {@code report} after all earlier ones, as soon as the firm can take it. */
  public void sendReport(Message report) {
    if (canSendAtOnce()) {
      store.addSentReport(report, session::send);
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
    confirmations.releaseLogout();
    return sendBudget == 0 || receiveBudget == 0;
  }

  /** Sends heartbeats and the requests that are due, and disconnects a silent firm. */
  public void checkTimers() {
    engine.callSession(
        () -> {
          session.next();
          if (session.sentLogout() && timer.isLogoutTimedOut()) {
            throw new IOException("the firm did not confirm the Logout");
          }
          if (!session.isLoggedOn() || logons.isHoldingLogon()) {
            return;
          }
          if (isDelayingInput()) {
            timer.recordReceipt();
          }
          if (timer.isTimedOut()) {
            throw new IOException("Timed out waiting for heartbeat");
          }
          if (input.isEmpty()) {
            recovery.repeatResendRequest();
          }
          if (firmClock.claimMeasurement()
              || timer.isTestRequestDue()
              || confirmations.isConfirmationDue()) {
            confirmations.sendTestRequest();
          } else if (timer.isHeartbeatDue()) {
            session.generateHeartbeat();
          }
        });
  }

  /** See {@link HeartbeatTimer#excludePause}. */
  public void excludePause(long pauseNanos) {
    timer.excludePause(pauseNanos);
  }

  /** Sends a Logout if the firm is logged on, and refuses further logons. */
  public void logOut(String reason) {
    if (session.isLoggedOn() && store.getUnconfirmedCount() > 0) {
      confirmations.sendTestRequest();
    }
    session.logout(reason);
    checkTimers();
  }

  /** Removes it from the global registry of QuickFIX/J. */
  public void close() {
    CloseHelper.close(session);
  }

  private @Nullable Message removeNextMessage(Connection source) {
    Message message = recovery.gapBuffer.removeNextMessage();
    if (message != null
        || input.isEmpty()
        || (input.element().isApp()
            && (mustRequestsWait()
                || confirmations.awaitsClockMeasurement(input, endOfInputReason != null)))) {
      return message;
    }
    source.countProcessedInput();
    return input.remove();
  }

  /**
   * Returns whether the firm's messages wait in the queue or the socket, by no fault of its own.
   */
  private boolean isDelayingInput() {
    return unreadRequestCount < MAX_UNREAD_REQUEST_COUNT
        && (!input.isEmpty() || (connection != null && !connection.hasInputPermit()));
  }

  private boolean mustRequestsWait() {
    return unreadRequestCount >= MAX_UNREAD_REQUEST_COUNT
        || (listener.isCancelingEarlierOrders()
            && logons.getLogonAgeNanos() < EARLIER_CANCEL_TIMEOUT_NANOS);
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
      recovery.checkRetention(Math.max(1, beginNumber));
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
      logons.holdLogon(logon);
    } else if (type.equals(MsgType.LOGOUT) && number >= expectedNumber && !session.sentLogout()) {
      confirmations.holdLogout(message);
      recovery.skipMessage(number);
    } else if (number <= expectedNumber
        || type.equals(MsgType.LOGOUT)
        || (type.equals(MsgType.SEQUENCE_RESET) && !isSet(message, GapFillFlag.FIELD))) {
      session.next(message);
      if (number == expectedNumber && !engine.hasCallbacks()) {
        requests.reportInvalidRequest(message);
      }
    } else if (type.equals(MsgType.RESEND_REQUEST) && tryStartResend(message)) {
      // It is served at once, or each side could wait for the other.
      continueResend();
      recovery.skipMessage(number);
    } else {
      recovery.addEarlyMessage(number, message);
    }
    if (Math.max(store.getNextSenderMsgSeqNum(), store.getNextTargetMsgSeqNum())
        > MAX_SEQUENCE_NUMBER) {
      engine.refuseSession("the sequence numbers are exhausted, and must be reset");
    }
  }

  /** Returns false if {@code request} has no valid range. */
  private boolean tryStartResend(Message request) {
    int beginNumber = parseNumber(request, BeginSeqNo.FIELD);
    int endNumber = parseNumber(request, EndSeqNo.FIELD);
    if (beginNumber < 0 || endNumber < 0) {
      return false;
    }
    confirmations.discardTestRequests();
    recovery.startResend(beginNumber, endNumber);
    return true;
  }

  private void continueResend() {
    if (connection != null) {
      sendBudget -= recovery.continueResend(connection, sendBudget);
    }
  }

  private void dropLogon() {
    logons.dropLogon();
  }

  private void clearRecoveryState() {
    recovery.clear();
    confirmations.clear();
  }

  private boolean isCurrent(Connection source) {
    return source.equals(connection) && session.hasResponder();
  }

  private boolean canSend() {
    return connection != null
        && session.isLoggedOn()
        && !session.sentLogout()
        && !logons.isHoldingLogon()
        && !connection.isCongested()
        && confirmations.permitsReport();
  }

  private final class Callbacks extends ApplicationAdapter {
    @Override
    public void fromApp(Message message, SessionID id)
        throws FieldNotFound, UnsupportedMessageType, IncorrectTagValue {
      checkUserDefinedTags(message);
      firmClock.observeMessage(message);
      if (getType(message).equals(MsgType.BUSINESS_MESSAGE_REJECT)) {
        // An engine that rejects the answer too would never stop.
        log.onErrorEvent(
            "the firm rejected a message of type " + message.getString(RefMsgType.FIELD));
        return;
      }
      unreadRequestCount += store.hasUnsentReports() ? 1 : 0;
      requests.receiveRequest(message);
    }

    @Override
    public void fromAdmin(Message message, SessionID id) throws FieldNotFound, IncorrectTagValue {
      String type = getType(message);
      if (!type.equals(MsgType.LOGON)) {
        checkUserDefinedTags(message);
        firmClock.observeMessage(message);
      }
      if (type.equals(MsgType.HEARTBEAT)) {
        confirmations.receiveHeartbeat(message);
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
        engine.addCallback(listener::onIdReusePossible);
      } else if (type.equals(MsgType.LOGON)) {
        log.logInfo("logged on from " + session.getRemoteAddress());
        logons.acceptLogon(message);
      }
    }

    @Override
    public void toApp(Message message, SessionID id) {
      timer.recordSend();
    }

    @Override
    public void toAdmin(Message message, SessionID id) {
      timer.recordSend();
      String type = getType(message);
      if (type.equals(MsgType.LOGON)) {
        logons.completeReply(message);
      } else if (type.equals(MsgType.LOGOUT) && !session.sentLogout()) {
        timer.recordLogout();
      }
    }

    @Override
    public void onLogout(SessionID id) {
      log.logInfo("is disconnected");
      engine.addCallback(listener::onLogout);
    }
  }
}
