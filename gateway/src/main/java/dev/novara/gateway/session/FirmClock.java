package dev.novara.gateway.session;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.novara.gateway.orders.Command;
import dev.novara.gateway.orders.RequestOrigin;
import java.time.Duration;
import java.time.ZoneOffset;
import org.agrona.concurrent.EpochMicroClock;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;
import quickfix.FieldException;
import quickfix.FieldNotFound;
import quickfix.Message;
import quickfix.field.MsgType;
import quickfix.field.OrigSendingTime;
import quickfix.field.PossDupFlag;
import quickfix.field.SendingTime;
import quickfix.field.TransactTime;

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
  private final EpochMicroClock utcClock;
  private final SessionStore store;

  /** The monotonic time less the firm's time. */
  private long offsetMillis;

  private long lastSendingMillis;
  private boolean isDeviating;
  private long measurementDueMillis;

  /** Whether the SendingTime has gone back, or the Logon was late, since the last measurement. */
  private boolean hasUnmeasuredStep;

  // The last parsed time. That of an order is needed about ten times.
  private @Nullable String parsedText;
  private long parsedMillis;

  FirmClock(NanoClock clock, EpochMicroClock utcClock, SessionStore store) {
    this.utcClock = utcClock;
    this.store = store;
    this.clock = clock;
  }

  /**
   * Takes the offset from a Logon whose connection was accepted at {@code acceptNanos}. The Logon
   * can have waited since then, so the ages are upper bounds until the next measurement.
   */
  void synchronize(Message logon, long acceptNanos) throws FieldNotFound {
    lastSendingMillis = getTimeMillis(logon, SendingTime.FIELD);
    offsetMillis = NANOSECONDS.toMillis(acceptNanos) - lastSendingMillis;
    isDeviating = false;
    hasUnmeasuredStep = getNowMillis() - NANOSECONDS.toMillis(acceptNanos) > MAX_DEVIATION_MILLIS;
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
    hasUnmeasuredStep = false;
  }

  /** Takes the SendingTime of each message that is processed. */
  void observeMessage(Message message) throws FieldNotFound {
    long nowMillis = getNowMillis();
    long utcMillis = utcClock.microTime() / 1000;
    long sendingMillis = getTimeMillis(message, SendingTime.FIELD);
    offsetMillis += getCorrectionMillis(message);
    hasUnmeasuredStep |= isSteppedBack(message);
    if (!isOutOfOrder(message)) {
      lastSendingMillis = sendingMillis;
    }
    // The firm's clock can have been stepped. One time in the future must not make all others
    // stale.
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

  /**
   * Returns whether {@code message}, which is not yet observed, is stale unless the firm's clock
   * was stepped back. No delay makes a SendingTime precede that of an earlier message.
   */
  boolean needsMeasurement(Message message) throws FieldNotFound {
    return (isSteppedBack(message) || (hasUnmeasuredStep && !isOutOfOrder(message)))
        && isStale(getAge(message).minusMillis(getCorrectionMillis(message)));
  }

  void recordLogon(Message logon) throws FieldNotFound {
    store.logonCount.getAndIncrement();
    store.logonTimeMillis.setValue(getTimeMillis(logon, SendingTime.FIELD));
  }

  /** Returns whether {@code logon} has a later SendingTime than the last accepted Logon. */
  boolean followsLastLogon(Message logon) {
    try {
      return getTimeMillis(logon, SendingTime.FIELD) > store.logonTimeMillis.getValue();
    } catch (FieldNotFound | FieldException _) {
      return false;
    }
  }

  void recordReset(Message logon) throws FieldNotFound {
    store.resetTimeMillis.setValue(getTimeMillis(logon, SendingTime.FIELD));
    store.requestTimeMillisAtReset.setValue(store.requestTimeMillis.getValue());
  }

  void recordRequest(Message request) throws FieldNotFound {
    // Only the second is compared, so that the store changes once a second.
    long secondMillis = getFirstTimeMillis(request) / 1000 * 1000;
    if (secondMillis > store.requestTimeMillis.getValue()) {
      store.requestTimeMillis.setValue(secondMillis);
    }
  }

  /** Returns how long ago {@code message} was first sent, but at most a day. */
  Duration getAge(Message message) throws FieldNotFound {
    // The offset can still lack a step of the firm's clock.
    long firmMillis =
        Math.max(getNowMillis() - offsetMillis, getTimeMillis(message, SendingTime.FIELD));
    long ageMillis = firmMillis - getFirstTimeMillis(message);
    return Duration.ofMillis(Math.clamp(ageMillis, 0, DAYS.toMillis(1)));
  }

  static boolean isStale(Duration age) {
    return age.compareTo(Command.MAX_AGE) > 0;
  }

  /**
   * Returns whether {@code message} is resent from before the last sequence reset.
   *
   * @param fillsGap whether its MsgSeqNum was missing, which decides if its time is the reset's
   */
  boolean precedesReset(Message message, boolean fillsGap) throws FieldNotFound {
    if (!message.getHeader().isSetField(OrigSendingTime.FIELD)) {
      return false;
    }
    return hasResetTime(message)
        ? !fillsGap
        : getFirstTimeMillis(message) < store.resetTimeMillis.getValue();
  }

  /** Returns whether {@code message} has the last reset's time, as a request before it had. */
  boolean mayPrecedeReset(Message message) throws FieldNotFound {
    return hasResetTime(message)
        && store.requestTimeMillisAtReset.getValue() / 1000 >= getFirstTimeMillis(message) / 1000;
  }

  /** Returns what the TransactTime of {@code request} shows. */
  RequestOrigin findOrigin(Message request) {
    long millis;
    try {
      millis = request.getUtcTimeStamp(TransactTime.FIELD).toInstant(ZoneOffset.UTC).toEpochMilli();
    } catch (FieldNotFound | FieldException _) {
      // A status request has none, and QuickFIX/J cannot parse the valid year 0.
      return RequestOrigin.MAYBE_AFTER_RESET;
    }
    // It may have been truncated to whole seconds.
    long latestMillis = millis % 1000 == 0 ? millis + 999 : millis;
    return latestMillis < store.resetTimeMillis.getValue()
        ? RequestOrigin.CREATED_BEFORE_RESET
        : RequestOrigin.MAYBE_AFTER_RESET;
  }

  private boolean hasResetTime(Message message) throws FieldNotFound {
    long firstMillis = getFirstTimeMillis(message);
    long resetMillis = store.resetTimeMillis.getValue();
    // An engine may resend with an OrigSendingTime in whole seconds.
    return message.getHeader().isSetField(OrigSendingTime.FIELD)
        && (firstMillis == resetMillis || firstMillis == resetMillis - resetMillis % 1000);
  }

  private boolean isSteppedBack(Message message) throws FieldNotFound {
    return !isOutOfOrder(message)
        && lastSendingMillis - getTimeMillis(message, SendingTime.FIELD) > MAX_DEVIATION_MILLIS;
  }

  /** A resend or a SequenceReset is newer than the messages that waited behind the gap. */
  private static boolean isOutOfOrder(Message message) {
    return MessageFields.isSet(message.getHeader(), PossDupFlag.FIELD)
        || MessageFields.getType(message).equals(MsgType.SEQUENCE_RESET);
  }

  /** After a step back to the true time, {@code message} is no older than the previous one. */
  private long getCorrectionMillis(Message message) throws FieldNotFound {
    long sendingMillis = getTimeMillis(message, SendingTime.FIELD);
    boolean isTrueTime =
        Math.abs(utcClock.microTime() / 1000 - sendingMillis) <= MAX_DEVIATION_MILLIS;
    return isTrueTime && isSteppedBack(message) ? lastSendingMillis - sendingMillis : 0;
  }

  private long getNowMillis() {
    return NANOSECONDS.toMillis(clock.nanoTime());
  }

  private long getFirstTimeMillis(Message message) throws FieldNotFound {
    boolean isResent = message.getHeader().isSetField(OrigSendingTime.FIELD);
    return getTimeMillis(message, isResent ? OrigSendingTime.FIELD : SendingTime.FIELD);
  }

  private long getTimeMillis(Message message, int tag) throws FieldNotFound {
    String text = message.getHeader().getString(tag);
    if (!text.equals(parsedText)) {
      parsedMillis =
          message.getHeader().getUtcTimeStamp(tag).toInstant(ZoneOffset.UTC).toEpochMilli();
      parsedText = text;
    }
    return parsedMillis;
  }
}
