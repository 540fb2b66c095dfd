package dev.novara.gateway.orders;

import dev.novara.gateway.store.Store;
import dev.novara.gateway.store.Store.Counter;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One firm's cancel on disconnect. See docs/cancel-on-disconnect.md. */
public final class DisconnectState {
  /**
   * How long the gateway may be stopped before the venue cancels on disconnect. By the nanosecond,
   * release 0.6.0 and the steps that it has stored tell a FIX session's registration from others.
   */
  public static final Duration TIMEOUT = Duration.ofSeconds(3).plusNanos(1);

  /** The {@link #TIMEOUT} of releases 0.2.0 to 0.4.0. */
  private static final long EARLIER_TIMEOUT_NANOS = Duration.ofSeconds(3).toNanos();

  private static final long UNKNOWN = -1;

  private final PendingRequests pendingRequests;
  private final Executor commitExecutor;

  /** Whether a session that asked for it is logged on, or was when the last owner ended. */
  private final Counter sessionFlag;

  /** Whether release 0.4.0 or an earlier one made the registration that the log may hold. */
  private final Counter upgradedSessionFlag;

  /** Whether the session's registration has ended: by its timeout, or by another program's bind. */
  private final Counter obsoleteCancelFlag;

  /** Whether the Logon that waits asks for it, or null if none waits. */
  private @Nullable Boolean isRequested;

  /** What follows the finality of a commit for a Logon that turns it off, or null. */
  private @Nullable Runnable commitAction;

  private boolean hasSession;
  private boolean isBinding = true;

  /**
   * Whether the waiting Logon has only an earlier session's registration, whose timeout has run.
   */
  private boolean needsRenewal;

  /** The timeout of the last final bind. */
  private long boundTimeoutNanos;

  /** The timeout of a registration that only an accepted Logon ends, or 0. */
  private long inheritedTimeoutNanos = UNKNOWN;

  /** {@code commitExecutor} runs an action once a new commit is final, and its output released. */
  public DisconnectState(Store store, PendingRequests pendingRequests, Executor commitExecutor) {
    this.commitExecutor = commitExecutor;
    this.pendingRequests = pendingRequests;
    sessionFlag = store.loadCounter("cancel_on_disconnect", 0);
    upgradedSessionFlag = store.loadCounter("has_upgraded_session", 0);
    obsoleteCancelFlag = store.loadCounter("is_cancel_obsolete", 0);
  }

  /** Takes a final step that sets the firm's timeout. */
  public void trackRegistration(long timeoutNanos) {
    if (!isSessionTimeout(timeoutNanos)) {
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
    needsRenewal = Boolean.TRUE.equals(isRequested) && !(hasSession && sessionFlag.getValue() != 0);
    if (Boolean.FALSE.equals(isRequested) && sessionFlag.getValue() != 0) {
      // While the venue commits nothing, the Logon times out instead of being accepted.
      awaitCommit(() -> {});
    }
  }

  public void startSession(boolean cancelsOnDisconnect) {
    isRequested = null;
    needsRenewal = false;
    hasSession = true;
    inheritedTimeoutNanos = 0;
    if (cancelsOnDisconnect) {
      sessionFlag.setValue(1);
      obsoleteCancelFlag.setValue(0);
      upgradedSessionFlag.setValue(0);
    } else if (sessionFlag.getValue() != 0) {
      // Any failure before the release of the Logon's reply must cancel the orders.
      awaitCommit(() -> sessionFlag.setValue(0));
    }
  }

  /** Returns true if the caller must submit the session's mass cancel. */
  public boolean endSession() {
    boolean cancelsOnDisconnect = sessionFlag.getValue() != 0;
    sessionFlag.setValue(0);
    hasSession = false;
    commitAction = null;
    return cancelsOnDisconnect;
  }

  /** Passes on the timeout of each registration that the venue must not cancel now. */
  public void reportLiveness(LongConsumer timeoutConsumer) {
    if (pendingRequests.hasDisconnectCancel()) {
      return;
    }
    boolean isRegistering = needsRegistration();
    if (isRegistering) {
      timeoutConsumer.accept(TIMEOUT.toNanos());
    }
    if (hasSession && !isRegistering && boundTimeoutNanos != 0) {
      timeoutConsumer.accept(boundTimeoutNanos);
    }
  }

  /** Returns whether a bind must log {@link #selectTimeoutNanos} before the firm's next request. */
  public boolean needsChange() {
    // While a cancel is pending, the venue cancels by itself if the gateway cannot.
    return !pendingRequests.hasDisconnectCancel()
        && (needsRenewal || selectTimeoutNanos() != boundTimeoutNanos);
  }

  /** Returns the timeout that the log must have. A binding must have been confirmed. */
  public long selectTimeoutNanos() {
    return needsRegistration() ? TIMEOUT.toNanos() : inheritedTimeoutNanos;
  }

  public void startBinding() {
    isBinding = true;
  }

  /**
   * Records a final bind, after the steps through its fence. If it {@code isChange}, it has logged
   * {@code timeoutNanos}, and otherwise kept it.
   */
  public void confirmBinding(long timeoutNanos, boolean isChange) {
    needsRenewal &= !(isChange && timeoutNanos == TIMEOUT.toNanos());
    boundTimeoutNanos = timeoutNanos;
    isBinding = false;
    if (inheritedTimeoutNanos == UNKNOWN) {
      // A lost gateway may have replaced another program's registration for a Logon, so even the
      // timeout of a session ends only after that session's cancel.
      boolean isCancelDue =
          !isCancelObsolete()
              && (sessionFlag.getValue() != 0 || pendingRequests.hasDisconnectCancel());
      inheritedTimeoutNanos = isCancelDue ? 0 : timeoutNanos;
    }
    if (hasSession && sessionFlag.getValue() != 0 && timeoutNanos != 0) {
      obsoleteCancelFlag.setValue(0);
    }
  }

  /** Returns whether the waiting Logon changes the registration, and the venue has not answered. */
  public boolean isLogonUnconfirmed() {
    if (isRequested == null) {
      return false;
    }
    return isRequested
        ? pendingRequests.hasDisconnectCancel()
            || isBinding
            || needsRenewal
            || boundTimeoutNanos != TIMEOUT.toNanos()
        : commitAction != null;
  }

  /** Returns whether a Logon that turns it off has not yet taken effect. */
  public boolean isTurningOff() {
    return commitAction != null;
  }

  private boolean needsRegistration() {
    return Boolean.TRUE.equals(isRequested) || sessionFlag.getValue() != 0;
  }

  private void awaitCommit(Runnable action) {
    commitAction =
        new Runnable() {
          @Override
          public void run() {
            if (equals(commitAction)) {
              commitAction = null;
              action.run();
            }
          }
        };
    commitExecutor.execute(commitAction);
  }

  private boolean isSessionTimeout(long timeoutNanos) {
    return timeoutNanos == TIMEOUT.toNanos()
        || (timeoutNanos == EARLIER_TIMEOUT_NANOS && upgradedSessionFlag.getValue() != 0);
  }
}
