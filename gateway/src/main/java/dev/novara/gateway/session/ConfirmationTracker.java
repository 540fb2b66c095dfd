package dev.novara.gateway.session;

import static dev.novara.gateway.session.MessageFields.getType;
import static dev.novara.gateway.session.MessageFields.parseNumber;

import dev.novara.gateway.session.TestRequests.TestRequest;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;
import quickfix.FieldException;
import quickfix.FieldNotFound;
import quickfix.Message;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.TestReqID;

/**
 * Sends a session's TestRequests. Their answers confirm reports and measure the firm's clock, and a
 * Logout waits for the last one.
 */
final class ConfirmationTracker {

  /** With this many sent reports that the firm has not confirmed, further ones wait. */
  static final int MAX_UNCONFIRMED_REPORT_COUNT = 1_000_000;

  /** How long a Logout waits for the confirmation of the last reports. */
  private static final long LOGOUT_CONFIRMATION_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** How long an order waits for the measurement of a step of the firm's clock. */
  static final long CLOCK_MEASUREMENT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** How long a Logout that follows a gap waits for the missing messages. */
  private static final long LOGOUT_GAP_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final SessionEngine engine;
  private final SessionStore store;
  private final SequenceRecovery recovery;
  private final FirmClock firmClock;
  private final HeartbeatTimer timer;
  private final NanoClock clock;
  private final TestRequests testRequests = new TestRequests();

  /** The firm's Logout, until the resends in both directions have ended. */
  private @Nullable Message heldLogout;

  private long logoutDeadlineNanos;

  /** Whether the TestRequest that precedes the Logout was sent. No report follows it. */
  private boolean isConfirmingLogout;

  /** The index that followed the sent reports at the last TestRequest. */
  private long testedEndIndex;

  /** The TestRequest for which orders wait, until the next answer to one is processed. */
  private @Nullable TestRequest clockRequest;

  ConfirmationTracker(
      SessionEngine engine,
      SessionStore store,
      SequenceRecovery recovery,
      FirmClock firmClock,
      HeartbeatTimer timer,
      NanoClock clock) {
    this.engine = engine;
    this.store = store;
    this.recovery = recovery;
    this.firmClock = firmClock;
    this.timer = timer;
    this.clock = clock;
  }

  /** Returns whether a further report may be sent. */
  boolean permitsReport() {
    return !isConfirmingLogout && store.getUnconfirmedCount() < MAX_UNCONFIRMED_REPORT_COUNT;
  }

  boolean isConfirmationDue() {
    return store.getUnconfirmedCount() > 0
        && !recovery.isResending()
        && (timer.isConfirmationDue()
            || store.getSentEndIndex() - testedEndIndex >= MAX_UNCONFIRMED_REPORT_COUNT / 2);
  }

  /** A firm may answer it while it still awaits a resend, so it then confirms no report. */
  TestRequest sendTestRequest() {
    timer.recordTestRequest();
    testedEndIndex = store.getSentEndIndex();
    TestRequest request =
        testRequests.addRequest(
            clock.nanoTime(), recovery.isResending() ? Long.MIN_VALUE : testedEndIndex);
    engine.session.generateTestRequest(request.id());
    return request;
  }

  void receiveHeartbeat(Message message) throws FieldNotFound {
    var request = testRequests.removeRequest(message.getOptionalString(TestReqID.FIELD).orElse(""));
    if (request != null) {
      store.confirmReports(request.reportEndIndex());
      firmClock.measureOffset(message, request.sendNanos());
      clockRequest = null;
    }
  }

  /** Call it when the firm turns out to lack an earlier message. */
  void discardTestRequests() {
    testRequests.clear();
    isConfirmingLogout = false;
  }

  /** Returns whether the first message of {@code input} waits for the answer to a TestRequest. */
  boolean awaitsClockMeasurement(Queue<Message> input, boolean hasInputEnded) {
    Message request = input.element();
    try {
      String type = getType(request);
      if (!(type.equals(MsgType.ORDER_SINGLE) || type.equals(MsgType.ORDER_CANCEL_REPLACE_REQUEST))
          || parseNumber(request.getHeader(), MsgSeqNum.FIELD) != store.getNextTargetMsgSeqNum()
          || !firmClock.needsMeasurement(request)) {
        return false;
      }
      TestRequest measurement = clockRequest == null ? sendTestRequest() : clockRequest;
      clockRequest = measurement;
      // The answer is queued behind the request, and is read ahead of it.
      for (Message later : input) {
        if (getType(later).equals(MsgType.HEARTBEAT)
            && later.getOptionalString(TestReqID.FIELD).orElse("").equals(measurement.id())) {
          firmClock.measureOffset(later, measurement.sendNanos());
          return false;
        }
      }
      return !hasInputEnded
          && clock.nanoTime() - measurement.sendNanos() < CLOCK_MEASUREMENT_TIMEOUT_NANOS;
    } catch (FieldNotFound | FieldException _) {
      // QuickFIX/J rejects that message in its turn.
      return false;
    }
  }

  void holdLogout(Message logout) {
    heldLogout = logout;
    logoutDeadlineNanos = clock.nanoTime() + LOGOUT_GAP_TIMEOUT_NANOS;
  }

  /** Confirms the firm's Logout after the resends, and after the firm has confirmed its reports. */
  void releaseLogout() {
    Message logout = heldLogout;
    if (logout == null || !engine.session.isLoggedOn() || recovery.isResending()) {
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
    engine.callSession(() -> engine.session.next(logout));
  }

  void clear() {
    discardTestRequests();
    clockRequest = null;
    heldLogout = null;
  }
}
