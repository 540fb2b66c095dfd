package dev.novara.gateway.orders;

import dev.novara.gateway.store.Store;
import dev.novara.gateway.store.Store.Counter;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** One firm's cancel on disconnect. See docs/cancel-on-disconnect.md. */
public final class DisconnectState {
  /**
   * How long the gateway may be stopped before the venue cancels on disconnect. The nanosecond
   * distinguishes the registrations of FIX sessions from other programs'.
   */
  public static final Duration TIMEOUT = Duration.ofSeconds(3).plusNanos(1);

  /** The {@link #TIMEOUT} of releases 0.2.0 to 0.4.0. */
  private static final long EARLIER_TIMEOUT_NANOS = Duration.ofSeconds(3).toNanos();

  private static final long UNKNOWN = -1;

  private final PendingRequests pendingRequests;

  /** Whether a session that asked for it is logged on, or was when the last owner ended. */
  private final Counter sessionFlag;

  /** Whether release 0.4.0 or an earlier one made the registration that the log may hold. */
  private final Counter upgradedSessionFlag;

  /** Whether the session's registration has ended: by its timeout, or by another program's bind. */
  private final Counter obsoleteCancelFlag;

  /** Whether the Logon that waits asks for it, or null if none waits. */
  private @Nullable Boolean isRequested;

  /**
   * Whether an unconfirmed bind ends the registration for a Logon. That step cancels nothing, so
   * the session's cancel stays due until the Logon is accepted.
   */
  private boolean isEndingRegistration;

  private boolean hasSession;
  private long boundTimeoutNanos = UNKNOWN;

  /** The timeout of another program's registration, which only an accepted Logon ends, or 0. */
  private long inheritedTimeoutNanos = UNKNOWN;

  public DisconnectState(Store store, PendingRequests pendingRequests) {
    this.pendingRequests = pendingRequests;
    sessionFlag = store.loadCounter("cancel_on_disconnect", 0);
    upgradedSessionFlag = store.loadCounter("has_upgraded_session", 0);
    obsoleteCancelFlag = store.loadCounter("is_cancel_obsolete", 0);
  }

  /** Takes a final step that sets the firm's timeout. */
  public void trackRegistration(long timeoutNanos) {
    if (!isSessionTimeout(timeoutNanos) && !(isEndingRegistration && timeoutNanos == 0)) {
      obsoleteCancelFlag.setValue(1);
    }
    if (timeoutNanos == 0 && inheritedTimeoutNanos != UNKNOWN) {
      inheritedTimeoutNanos = 0;
    }
  }

  /** Returns whether a session's cancel could only remove orders that other programs entered. */
  public boolean isCancelObsolete() {
    return obsoleteCancelFlag.getValue() != 0;
  }

  public void setRequested(@Nullable Boolean isRequested) {
    this.isRequested = isRequested;
  }

  public void startSession(boolean cancelsOnDisconnect) {
    sessionFlag.setValue(cancelsOnDisconnect ? 1 : 0);
    isRequested = null;
    hasSession = true;
    inheritedTimeoutNanos = 0;
    if (cancelsOnDisconnect) {
      obsoleteCancelFlag.setValue(0);
      upgradedSessionFlag.setValue(0);
    }
  }

  /** Returns true if the caller must submit the session's mass cancel. */
  public boolean endSession() {
    boolean cancelsOnDisconnect = sessionFlag.getValue() != 0;
    sessionFlag.setValue(0);
    hasSession = false;
    return cancelsOnDisconnect;
  }

  /** Returns whether the venue must not cancel by the timeout now. */
  public boolean isLive() {
    return !pendingRequests.hasDisconnectCancel()
        && (Boolean.TRUE.equals(isRequested) || (hasSession && sessionFlag.getValue() != 0));
  }

  /** Returns the timeout with which the firm must be bound, if the log has {@code loggedNanos}. */
  public long selectTimeoutNanos(long loggedNanos) {
    if (inheritedTimeoutNanos == UNKNOWN || pendingRequests.hasDisconnectCancel()) {
      // The venue cancels by itself if the gateway cannot.
      return loggedNanos;
    }
    boolean needsRegistration = isRequested == null ? sessionFlag.getValue() != 0 : isRequested;
    return needsRegistration ? TIMEOUT.toNanos() : inheritedTimeoutNanos;
  }

  public void startBinding() {
    boundTimeoutNanos = UNKNOWN;
    isEndingRegistration |= Boolean.FALSE.equals(isRequested) && sessionFlag.getValue() != 0;
  }

  /** Records a final bind with {@code timeoutNanos}, after the steps through its fence. */
  public void confirmBinding(long timeoutNanos) {
    boundTimeoutNanos = timeoutNanos;
    isEndingRegistration = false;
    if (inheritedTimeoutNanos == UNKNOWN) {
      inheritedTimeoutNanos = isSessionTimeout(timeoutNanos) ? 0 : timeoutNanos;
    }
    if (hasSession && sessionFlag.getValue() != 0) {
      obsoleteCancelFlag.setValue(0);
    }
  }

  /** Returns whether the waiting Logon starts or ends a registration, and that is not final. */
  public boolean isLogonUnconfirmed() {
    if (isRequested == null) {
      return false;
    }
    return isRequested
        ? pendingRequests.hasDisconnectCancel() || boundTimeoutNanos != TIMEOUT.toNanos()
        : sessionFlag.getValue() != 0 && boundTimeoutNanos != 0;
  }

  private boolean isSessionTimeout(long timeoutNanos) {
    return timeoutNanos == TIMEOUT.toNanos()
        || (timeoutNanos == EARLIER_TIMEOUT_NANOS && upgradedSessionFlag.getValue() != 0);
  }
}
