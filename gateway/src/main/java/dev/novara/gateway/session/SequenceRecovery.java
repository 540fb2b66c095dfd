package dev.novara.gateway.session;

import dev.novara.gateway.transport.Connection;
import java.io.IOException;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;
import quickfix.Message;

/** Fills a session's sequence gaps in both directions. */
final class SequenceRecovery {

  final GapBuffer gapBuffer;
  private final Resender resender;
  private final SessionEngine engine;
  private final SessionStore store;

  SequenceRecovery(SessionEngine engine, SessionStore store, NanoClock clock) {
    this.engine = engine;
    this.store = store;
    gapBuffer = new GapBuffer(store, clock);
    resender = new Resender(store, engine.session.getSessionID());
  }

  /** Keeps {@code message}, or only its {@code number} if it is null, and requests its gap. */
  void addEarlyMessage(int number, @Nullable Message message) {
    gapBuffer.addMessage(number, message);
    requestResend(number);
  }

  /** Counts the message {@code number}, which has been acted on, now or after its gap. */
  void skipMessage(int number) {
    if (number == store.getNextTargetMsgSeqNum()) {
      store.incrNextTargetMsgSeqNum();
    } else {
      addEarlyMessage(number, null);
    }
  }

  void requestResend(int receivedNumber) {
    if (gapBuffer.claimResendRequest(receivedNumber)) {
      engine.sendResendRequest(store.getNextTargetMsgSeqNum());
    }
  }

  /** Requests the missing messages again if the gap has not shrunk. */
  void repeatResendRequest() {
    if (gapBuffer.claimRepeatedResendRequest()) {
      engine.sendResendRequest(store.getNextTargetMsgSeqNum());
    }
  }

  /** A gap fill would say that the messages from {@code number} on were administrative. */
  void checkRetention(int number) throws IOException {
    if (number < store.getFirstRetainedNumber()) {
      engine.refuseSession(
          "the messages before MsgSeqNum(34) %d are no longer stored: a Logon with ResetSeqNumFlag(141)=Y gets the unconfirmed reports"
              .formatted(store.getFirstRetainedNumber()));
    }
  }

  /** An {@code endNumber} of 0 means all sent messages. */
  void startResend(int beginNumber, int endNumber) {
    resender.addRange(beginNumber, endNumber);
  }

  boolean isResending() {
    return resender.isActive();
  }

  /**
   * Resends at most {@code maxCount} messages, and returns their count. It also continues after the
   * gateway's Logout, which the firm may confirm only then.
   */
  int continueResend(Connection connection, int maxCount) {
    return resender.isActive() && engine.session.isLoggedOn() && !connection.isCongested()
        ? resender.sendMessages(connection, maxCount)
        : 0;
  }

  void clear() {
    gapBuffer.clear();
    resender.clear();
  }
}
