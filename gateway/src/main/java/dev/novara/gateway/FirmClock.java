package dev.novara.gateway;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.ZoneOffset;
import org.agrona.concurrent.NanoClock;
import quickfix.FieldNotFound;
import quickfix.Message;
import quickfix.field.OrigSendingTime;
import quickfix.field.PossDupFlag;
import quickfix.field.PossResend;
import quickfix.field.SendingTime;

/**
 * Tells the age of a firm's messages, whose times are by a clock that may differ by minutes, and
 * may be stepped. Ages are by the monotonic clock, so a step of the gateway's UTC clock changes
 * none.
 */
final class FirmClock {
  /** A larger deviation is a delay or a step. A SendingTime may be in whole seconds. */
  private static final long MAX_DEVIATION_MILLIS = 2000;

  /** How long a deviation lasts before the offset is measured again. */
  private static final long MEASUREMENT_DELAY_MILLIS = 1000;

  private final NanoClock clock;

  /** The monotonic time less the firm's time. */
  private long offsetMillis;

  private long lastSendingMillis;
  private long resetTimeMillis;
  private boolean isDeviating;
  private long measurementDueMillis;

  FirmClock(NanoClock clock) {
    this.clock = clock;
  }

  /** Takes the offset from a Logon that was read at {@code receiveNanos}. */
  void synchronize(Message logon, long receiveNanos) throws FieldNotFound {
    lastSendingMillis = getTimeMillis(logon, SendingTime.FIELD);
    offsetMillis = NANOSECONDS.toMillis(receiveNanos) - lastSendingMillis;
    isDeviating = false;
  }

  /** Corrects the offset by the {@code answer} to a TestRequest of {@code requestNanos}. */
  void measureOffset(Message answer, long requestNanos) throws FieldNotFound {
    long sendingMillis = getTimeMillis(answer, SendingTime.FIELD);
    offsetMillis =
        Math.clamp(
            offsetMillis,
            NANOSECONDS.toMillis(requestNanos) - sendingMillis,
            getNowMillis() - sendingMillis);
    isDeviating = false;
  }

  /** Takes the SendingTime of each message that is processed. */
  void observeMessage(Message message) throws FieldNotFound {
    long nowMillis = getNowMillis();
    long utcMillis = System.currentTimeMillis();
    long sendingMillis = getTimeMillis(message, SendingTime.FIELD);
    // A resend or a gap fill is newer than the messages that waited behind the gap.
    boolean isDuplicate =
        message.getHeader().getOptionalString(PossDupFlag.FIELD).orElse("").equals("Y");
    long backwardMillis = lastSendingMillis - sendingMillis;
    if (!isDuplicate
        && backwardMillis > MAX_DEVIATION_MILLIS
        && Math.abs(utcMillis - sendingMillis) <= MAX_DEVIATION_MILLIS) {
      // The clock was corrected, and this message is no older than the previous one.
      offsetMillis += backwardMillis;
    }
    if (!isDuplicate) {
      lastSendingMillis = sendingMillis;
    }
    // The Logon can have been delayed. One time in the future must not make all others stale.
    offsetMillis = Math.min(offsetMillis, nowMillis - Math.min(sendingMillis, utcMillis));
    if (!isDeviating) {
      measurementDueMillis = nowMillis + MEASUREMENT_DELAY_MILLIS;
    }
    isDeviating = Math.abs(nowMillis - offsetMillis - sendingMillis) > MAX_DEVIATION_MILLIS;
  }

  /** Returns true if only a TestRequest, which the caller sends, can tell a step from a delay. */
  boolean claimMeasurement() {
    boolean isDue = isDeviating && getNowMillis() >= measurementDueMillis;
    isDeviating &= !isDue;
    return isDue;
  }

  void recordReset(Message logon) throws FieldNotFound {
    resetTimeMillis = getTimeMillis(logon, SendingTime.FIELD);
  }

  /** Returns whether {@code message} was first sent more than {@link Command#MAX_AGE} ago. */
  boolean isStale(Message message) throws FieldNotFound {
    return getNowMillis() - offsetMillis - getFirstTimeMillis(message) > Command.MAX_AGE.toMillis();
  }

  /** Returns whether {@code message} has PossResend, or is resent from before a sequence reset. */
  boolean isPossibleResend(Message message) throws FieldNotFound {
    return message.getHeader().getOptionalString(PossResend.FIELD).orElse("").equals("Y")
        || (message.getHeader().isSetField(OrigSendingTime.FIELD)
            && getFirstTimeMillis(message) <= resetTimeMillis);
  }

  private long getNowMillis() {
    return NANOSECONDS.toMillis(clock.nanoTime());
  }

  private static long getFirstTimeMillis(Message message) throws FieldNotFound {
    boolean isResent = message.getHeader().isSetField(OrigSendingTime.FIELD);
    return getTimeMillis(message, isResent ? OrigSendingTime.FIELD : SendingTime.FIELD);
  }

  private static long getTimeMillis(Message message, int tag) throws FieldNotFound {
    return message.getHeader().getUtcTimeStamp(tag).toInstant(ZoneOffset.UTC).toEpochMilli();
  }
}
