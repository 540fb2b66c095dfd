package dev.novara.gateway.session;

import static dev.novara.gateway.session.MessageFields.isSet;
import static dev.novara.gateway.session.MessageFields.parseNumber;

import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;
import quickfix.DataDictionary;
import quickfix.FieldException;
import quickfix.FieldNotFound;
import quickfix.IncorrectDataFormat;
import quickfix.IncorrectTagValue;
import quickfix.Message;
import quickfix.Session;
import quickfix.field.HeartBtInt;
import quickfix.field.MsgSeqNum;
import quickfix.field.NextExpectedMsgSeqNum;
import quickfix.field.OrigSendingTime;
import quickfix.field.PossDupFlag;
import quickfix.field.ResetSeqNumFlag;
import quickfix.field.SendingTime;
import quickfix.field.TestMessageIndicator;

/** Checks a Logon against a session's state without changing that state. */
public final class LogonValidator {
  private static final DataDictionary DICTIONARY = Dictionaries.loadForValidation();

  private LogonValidator() {}

  /** Returns whether the gateway and QuickFIX/J would now accept {@code logon}. */
  public static boolean isValid(Message logon, SessionStore store) {
    if (findError(logon, store) != null || !hasValidFields(logon)) {
      return false;
    }
    int firmExpectedNumber = parseNumber(logon, NextExpectedMsgSeqNum.FIELD);
    return isSet(logon, ResetSeqNumFlag.FIELD)
        || (parseNumber(logon.getHeader(), MsgSeqNum.FIELD) >= store.getNextTargetMsgSeqNum()
            && (firmExpectedNumber <= 0 || firmExpectedNumber >= store.getFirstRetainedNumber()));
  }

  /** Returns the text of a refusal that QuickFIX/J would not make, or null. */
  static @Nullable String findError(Message logon, SessionStore store) {
    boolean isReset = isSet(logon, ResetSeqNumFlag.FIELD);
    int replyNumber = isReset ? 1 : store.getNextSenderMsgSeqNum();
    int heartbeatSeconds = parseNumber(logon, HeartBtInt.FIELD);
    if (heartbeatSeconds < 1 || heartbeatSeconds > HeartbeatTimer.MAX_INTERVAL_SECONDS) {
      return "HeartBtInt(108) must be from 1 to " + HeartbeatTimer.MAX_INTERVAL_SECONDS;
    } else if (isReset && parseNumber(logon.getHeader(), MsgSeqNum.FIELD) != 1) {
      return "a Logon with ResetSeqNumFlag(141)=Y must have MsgSeqNum(34) 1";
    } else if (!isReset && store.isResetRequired(parseNumber(logon.getHeader(), MsgSeqNum.FIELD))) {
      return "the venue's log was restored: log on with ResetSeqNumFlag(141)=Y";
    } else if (parseNumber(logon, NextExpectedMsgSeqNum.FIELD) > replyNumber) {
      return "NextExpectedMsgSeqNum(789) must be at most " + replyNumber;
    } else if (isSet(logon, TestMessageIndicator.FIELD)) {
      return "TestMessageIndicator(464)=Y is not supported: the venue executes every order";
    }
    return null;
  }

  private static boolean hasValidFields(Message logon) {
    try {
      DICTIONARY.validate(logon);
      LocalDateTime sendingTime = logon.getHeader().getUtcTimeStamp(SendingTime.FIELD);
      if (isSet(logon.getHeader(), PossDupFlag.FIELD)
          && logon.getHeader().getUtcTimeStamp(OrigSendingTime.FIELD).isAfter(sendingTime)) {
        return false;
      }
      Duration offset = Duration.between(sendingTime, LocalDateTime.now(ZoneOffset.UTC));
      return offset.abs().toSeconds() <= Session.DEFAULT_MAX_LATENCY;
    } catch (FieldException | FieldNotFound | IncorrectDataFormat | IncorrectTagValue _) {
      return false;
    }
  }
}
