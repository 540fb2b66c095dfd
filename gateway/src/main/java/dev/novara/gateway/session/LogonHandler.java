package dev.novara.gateway.session;

import static dev.novara.gateway.session.MessageFields.isSet;
import static dev.novara.gateway.session.MessageFields.parseNumber;

import dev.novara.gateway.transport.Logon;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;
import quickfix.FieldNotFound;
import quickfix.Message;
import quickfix.Session;
import quickfix.field.HeartBtInt;
import quickfix.field.MsgSeqNum;
import quickfix.field.NextExpectedMsgSeqNum;
import quickfix.field.ResetSeqNumFlag;

/** Holds a firm's Logon until the listener is ready for it, and then accepts or refuses it. */
final class LogonHandler {

  private static final long LOGON_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final SessionEngine engine;
  private final Session session;
  private final SessionStore store;
  private final SequenceRecovery recovery;
  private final FirmClock firmClock;
  private final HeartbeatTimer timer;
  private final SessionListener listener;
  private final NanoClock clock;

  /** Later messages wait behind it. */
  private @Nullable Logon heldLogon;

  private boolean isHeldLogonValid;
  private long logonNanos;
  private boolean isLogonWithinSession;

  /**
   * The NextExpectedMsgSeqNum of the next Logon reply, or 0 if the firm does not use that field.
   */
  private int logonExpectedNumber;

  LogonHandler(
      SessionEngine engine,
      SessionStore store,
      SequenceRecovery recovery,
      FirmClock firmClock,
      HeartbeatTimer timer,
      SessionListener listener,
      NanoClock clock) {
    this.engine = engine;
    session = engine.session;
    this.store = store;
    this.recovery = recovery;
    this.firmClock = firmClock;
    this.timer = timer;
    this.listener = listener;
    this.clock = clock;
  }

  boolean isHoldingLogon() {
    return heldLogon != null;
  }

  /** Returns the time since the last Logon arrived. */
  long getLogonAgeNanos() {
    return clock.nanoTime() - logonNanos;
  }

  void holdLogon(Logon logon) {
    heldLogon = logon;
    logonNanos = clock.nanoTime();
    isLogonWithinSession = session.isLoggedOn();
    // An invalid Logon does not wait, and changes no registration.
    isHeldLogonValid = LogonValidator.isValid(logon.message(), store);
    if (isHeldLogonValid) {
      listener.prepareLogon(logon);
    }
  }

  /**
   * Returns whether the firm may have given the held Logon up for a later session. A paused gateway
   * or a failed network can hide the end of its connection. A cache that is behind learns of an
   * earlier session late too, so the SendingTime decides, unless a step of the firm's clock could
   * then repeat requests.
   */
  boolean isLogonSuperseded(boolean hasRequests) {
    Logon logon = Objects.requireNonNull(heldLogon);
    return !isLogonWithinSession
        && listener.hasLogonSince(logon.acceptNanos())
        && (!firmClock.followsLastLogon(logon.message())
            || (hasRequests && isSet(logon.message(), ResetSeqNumFlag.FIELD)));
  }

  /**
   * Returns false while the held Logon waits. One that {@code isAbandoned} changes nothing. {@code
   * resetHandler} runs before a Logon that resets the sequence numbers.
   */
  boolean tryReleaseLogon(boolean isAbandoned, Runnable resetHandler) {
    Logon logon = Objects.requireNonNull(heldLogon);
    boolean isTimedOut = getLogonAgeNanos() >= LOGON_TIMEOUT_NANOS;
    String refusal = listener.findLogonRefusal(isTimedOut);
    if (!isAbandoned && refusal == null && isHeldLogonValid && !listener.isLogonReady()) {
      return false;
    }
    engine.callSession(
        () -> {
          if (isAbandoned) {
            throw new IOException(
                "the connection ended, or a later Logon was accepted, before the reply to its Logon");
          }
          if (refusal != null) {
            engine.refuseSession(refusal);
          }
          receiveLogon(logon.message(), resetHandler);
          if (!session.isLoggedOn()) {
            throw new IOException("the Logon was not accepted");
          }
        });
    dropLogon();
    return true;
  }

  void dropLogon() {
    if (heldLogon != null) {
      heldLogon = null;
      listener.onLogonDropped();
    }
  }

  /** Takes the held Logon, which QuickFIX/J has verified. */
  void acceptLogon(Message message) throws FieldNotFound {
    Logon logon = Objects.requireNonNull(heldLogon);
    heldLogon = null;
    if (isLogonWithinSession) {
      firmClock.observeMessage(message);
    } else {
      firmClock.synchronize(message, logon.acceptNanos());
    }
    firmClock.recordLogon(message);
    store.clearRequiredReset();
    engine.addCallback(() -> listener.onLogon(logon));
    if (isSet(message, ResetSeqNumFlag.FIELD)) {
      store.resetNumbers();
      firmClock.recordReset(message);
      engine.addCallback(listener::onSequenceReset);
      // A firm that has confirmed all answers has no reason to resend an earlier request.
      if (!store.hasUnsentReports()) {
        engine.addCallback(listener::onIdReusePossible);
      }
    }
  }

  /** Adds NextExpectedMsgSeqNum to the Logon {@code reply} if the firm uses that field. */
  void completeReply(Message reply) {
    if (logonExpectedNumber != 0) {
      reply.setInt(NextExpectedMsgSeqNum.FIELD, logonExpectedNumber);
    }
  }

  private void receiveLogon(Message logon, Runnable resetHandler) throws Exception {
    int number = parseNumber(logon.getHeader(), MsgSeqNum.FIELD);
    boolean isReset = isSet(logon, ResetSeqNumFlag.FIELD);
    int expectedNumber = isReset ? 1 : store.getNextTargetMsgSeqNum();
    int replyNumber = isReset ? 1 : store.getNextSenderMsgSeqNum();
    int firmExpectedNumber = parseNumber(logon, NextExpectedMsgSeqNum.FIELD);
    String error = LogonValidator.findError(logon, store);
    if (error != null) {
      engine.refuseSession(error);
    } else if (!isReset && firmExpectedNumber > 0) {
      recovery.checkRetention(firmExpectedNumber);
    }
    timer.start(parseNumber(logon, HeartBtInt.FIELD));
    if (isReset) {
      resetHandler.run();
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
      recovery.gapBuffer.addMessage(number, null);
      if (firmExpectedNumber < 0 && session.isLoggedOn()) {
        recovery.requestResend(number);
      }
    }
    if (firmExpectedNumber > 0 && firmExpectedNumber < replyNumber) {
      recovery.startResend(firmExpectedNumber, replyNumber);
    } else if (firmExpectedNumber == replyNumber && session.isLoggedOn()) {
      store.confirmReports(store.getSentEndIndex());
    }
  }
}
