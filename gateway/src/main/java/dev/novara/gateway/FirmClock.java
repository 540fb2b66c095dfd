package dev.novara.gateway;

import java.time.ZoneOffset;
import quickfix.FieldNotFound;
import quickfix.Message;
import quickfix.field.OrigSendingTime;
import quickfix.field.PossResend;
import quickfix.field.SendingTime;

/** Tells the age of a firm's messages, whose times are by a clock that may differ by minutes. */
final class FirmClock {
  /** How far the firm's clock is behind the gateway's, at most. */
  private long offsetMillis;

  private long resetTimeMillis;

  /** Takes the offset from a Logon that was read at {@code receiveTimeMillis}. */
  void synchronize(Message logon, long receiveTimeMillis) throws FieldNotFound {
    offsetMillis = receiveTimeMillis - getTimeMillis(logon, SendingTime.FIELD);
  }

  void recordReset(Message logon) throws FieldNotFound {
    resetTimeMillis = getTimeMillis(logon, SendingTime.FIELD);
  }

  /** Returns whether {@code message} was first sent more than {@link Command#MAX_AGE} ago. */
  boolean isStale(Message message) throws FieldNotFound {
    long nowMillis = System.currentTimeMillis();
    // The Logon can have been delayed. One time in the future must not make all others stale.
    offsetMillis =
        Math.min(offsetMillis, Math.max(0, nowMillis - getTimeMillis(message, SendingTime.FIELD)));
    return nowMillis - offsetMillis - getFirstTimeMillis(message) > Command.MAX_AGE.toMillis();
  }

  /** Returns whether {@code message} has PossResend, or is resent from before a sequence reset. */
  boolean isPossibleResend(Message message) throws FieldNotFound {
    return message.getHeader().getOptionalString(PossResend.FIELD).orElse("").equals("Y")
        || (message.getHeader().isSetField(OrigSendingTime.FIELD)
            && getFirstTimeMillis(message) <= resetTimeMillis);
  }

  private static long getFirstTimeMillis(Message message) throws FieldNotFound {
    boolean isResent = message.getHeader().isSetField(OrigSendingTime.FIELD);
    return getTimeMillis(message, isResent ? OrigSendingTime.FIELD : SendingTime.FIELD);
  }

  private static long getTimeMillis(Message message, int tag) throws FieldNotFound {
    return message.getHeader().getUtcTimeStamp(tag).toInstant(ZoneOffset.UTC).toEpochMilli();
  }
}
