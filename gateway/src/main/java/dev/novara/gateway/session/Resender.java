package dev.novara.gateway.session;

import java.time.LocalDateTime;
import java.time.ZoneOffset;
import quickfix.Message;
import quickfix.Responder;
import quickfix.SessionID;
import quickfix.field.*;

/** Serves a session's resends in parts. QuickFIX/J would serve a whole one at once, from memory. */
final class Resender {
  private final SessionStore store;
  private final SessionID sessionId;
  private int nextNumber = 1;
  private int lastNumber;

  /** The numbers from this one to before {@link #nextNumber} await their gap fill. */
  private int gapStartNumber = 1;

  Resender(SessionStore store, SessionID sessionId) {
    this.store = store;
    this.sessionId = sessionId;
  }

  boolean isActive() {
    return nextNumber <= lastNumber;
  }

  /** Adds the sent messages of a ResendRequest, in which an {@code endNumber} of 0 means all. */
  void addRange(int beginNumber, int endNumber) {
    int lastSentNumber = store.getNextSenderMsgSeqNum() - 1;
    int rangeEnd = endNumber == 0 ? lastSentNumber : Math.min(endNumber, lastSentNumber);
    int rangeStart = Math.max(1, beginNumber);
    boolean isMerged = isActive();
    nextNumber = isMerged ? Math.min(gapStartNumber, rangeStart) : rangeStart;
    lastNumber = isMerged ? Math.max(lastNumber, rangeEnd) : rangeEnd;
    gapStartNumber = nextNumber;
  }

  void clear() {
    lastNumber = 0;
  }

  /** Reads at most {@code maxCount} messages, sends what replaces them, and returns their count. */
  int sendMessages(Responder responder, int maxCount) {
    int count = 0;
    for (; count < maxCount && isActive(); count++) {
      nextNumber = Math.clamp(store.getFirstRetainedNumber(), nextNumber, lastNumber);
      Message message =
          nextNumber < store.getFirstRetainedNumber() ? null : store.findSentMessage(nextNumber);
      if (message != null) {
        sendGapFill(responder);
        sendAgain(responder, message);
        gapStartNumber = nextNumber + 1;
      }
      nextNumber++;
    }
    if (count > 0 && !isActive()) {
      sendGapFill(responder);
    }
    return count;
  }

  private void sendGapFill(Responder responder) {
    if (gapStartNumber < nextNumber) {
      var message = new Message();
      Message.Header header = message.getHeader();
      header.setString(BeginString.FIELD, sessionId.getBeginString());
      header.setString(MsgType.FIELD, MsgType.SEQUENCE_RESET);
      header.setString(SenderCompID.FIELD, sessionId.getSenderCompID());
      header.setString(TargetCompID.FIELD, sessionId.getTargetCompID());
      header.setInt(MsgSeqNum.FIELD, gapStartNumber);
      message.setBoolean(GapFillFlag.FIELD, true);
      message.setInt(NewSeqNo.FIELD, nextNumber);
      sendAgain(responder, message);
    }
    gapStartNumber = nextNumber;
  }

  private static void sendAgain(Responder responder, Message message) {
    Message.Header header = message.getHeader();
    String firstTime = header.getOptionalString(SendingTime.FIELD).orElse(null);
    LocalDateTime now = LocalDateTime.now(ZoneOffset.UTC);
    header.setUtcTimeStamp(SendingTime.FIELD, now, true);
    if (firstTime == null) {
      header.setUtcTimeStamp(OrigSendingTime.FIELD, now, true);
    } else {
      header.setString(OrigSendingTime.FIELD, firstTime);
    }
    header.setBoolean(PossDupFlag.FIELD, true);
    responder.send(message.toString());
  }
}
