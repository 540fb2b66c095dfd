package dev.novara.gateway.orders;

import dev.novara.gateway.lane.RegistrationTracker;
import dev.novara.gateway.store.Store;
import dev.novara.gateway.store.Store.Counter;
import org.jspecify.annotations.Nullable;

/**
 * One firm's cancel on disconnect, as the session thread sees it. See docs/cancel-on-disconnect.md.
 */
public final class DisconnectState {
  /** What the lane client does for the firm. */
  public enum Mode {
    /** It does not name the firm, so a registration in the log runs into its timeout. */
    RELEASED,
    REGISTERED,
    DISABLED
  }

  private final PendingRequests pendingRequests;

  /** Whether a session that asked for it is logged on, or was when the last process ended. */
  private final Counter sessionFlag;

  /** Whether the log may hold a registration. */
  private final Counter registrationFlag;

  /**
   * Whether the log's registration is, or has replaced, another program's, and no session has had
   * it. The gateway does not end it, because that program's orders would never be canceled.
   */
  private final Counter inheritedFlag;

  /** Whether the gateway has requested no end of the registration since a session got it. */
  private final Counter noEndRequestFlag;

  /** Whether release 0.4.0 or an earlier one made the registration that the log may hold. */
  private final Counter upgradedSessionFlag;

  // The firm's RegistrationTracker.Status after its last reported step.
  private final Counter obsoleteCancelFlag;
  private final Counter foreignRegistrationFlag;

  /** Whether the Logon that waits asks for it, or null if none waits. */
  private @Nullable Boolean isRequested;

  private Change change = new Change(Mode.RELEASED, 0);
  private boolean isConfirmed;

  /** {@code index} tells the confirmation of this change from that of an earlier, equal one. */
  public record Change(Mode mode, long index) {}

  public DisconnectState(Store store, int firm, PendingRequests pendingRequests) {
    this.pendingRequests = pendingRequests;
    sessionFlag = store.loadCounter(firm, "cancel_on_disconnect", 0);
    registrationFlag = store.loadCounter(firm, "may_be_registered", sessionFlag.getValue());
    inheritedFlag = store.loadCounter(firm, "is_registration_inherited", 0);
    noEndRequestFlag = store.loadCounter(firm, "has_no_end_request", 0);
    boolean isUpgraded =
        store.precedesVersion5()
            && (sessionFlag.getValue() != 0 || pendingRequests.hasDisconnectCancel());
    upgradedSessionFlag = store.loadCounter(firm, "has_upgraded_session", isUpgraded ? 1 : 0);
    obsoleteCancelFlag = store.loadCounter(firm, "is_cancel_obsolete", 0);
    foreignRegistrationFlag = store.loadCounter(firm, "has_foreign_registration", 0);
  }

  public RegistrationTracker.Status getStatus() {
    return new RegistrationTracker.Status(
        obsoleteCancelFlag.getValue() != 0, foreignRegistrationFlag.getValue() != 0);
  }

  public void setStatus(RegistrationTracker.Status status) {
    if (!status.equals(getStatus())) {
      checkForeignRegistration();
      obsoleteCancelFlag.setValue(status.isCancelObsolete() ? 1 : 0);
      foreignRegistrationFlag.setValue(status.hasForeignRegistration() ? 1 : 0);
    }
  }

  public void setInherited(boolean isInherited) {
    if (isInherited != (inheritedFlag.getValue() != 0)) {
      inheritedFlag.setValue(isInherited ? 1 : 0);
    }
  }

  public void setRequested(@Nullable Boolean isRequested) {
    this.isRequested = isRequested;
  }

  public void startSession(boolean cancelsOnDisconnect) {
    sessionFlag.setValue(cancelsOnDisconnect ? 1 : 0);
    isRequested = null;
    if (cancelsOnDisconnect) {
      setInherited(false);
      noEndRequestFlag.setValue(1);
      upgradedSessionFlag.setValue(0);
    }
  }

  /** Returns true if the caller must submit the session's mass cancel. */
  public boolean endSession() {
    boolean cancelsOnDisconnect = sessionFlag.getValue() != 0;
    sessionFlag.setValue(0);
    return cancelsOnDisconnect;
  }

  /** Returns the last change of the mode, which it first brings up to date. */
  public Change updateMode() {
    checkForeignRegistration();
    Mode mode = selectMode();
    if (mode != change.mode) {
      change = new Change(mode, change.index + 1);
      isConfirmed = false;
      if (mode == Mode.REGISTERED) {
        registrationFlag.setValue(1);
      } else if (mode == Mode.DISABLED) {
        noEndRequestFlag.setValue(0);
      }
    }
    return change;
  }

  /** Records that {@code finalChange} is in the final log. */
  public void confirmChange(Change finalChange) {
    if (finalChange.equals(updateMode())) {
      isConfirmed = true;
      if (change.mode == Mode.DISABLED) {
        registrationFlag.setValue(0);
        upgradedSessionFlag.setValue(0);
      }
    }
  }

  public boolean hasUpgradedRegistration() {
    return upgradedSessionFlag.getValue() != 0;
  }

  public boolean hasNoEndRequest() {
    return noEndRequestFlag.getValue() != 0;
  }

  public boolean mayBeRegistered() {
    return registrationFlag.getValue() != 0;
  }

  /** Returns whether the waiting Logon starts or ends a registration, and that is not final. */
  public boolean isLogonUnconfirmed() {
    if (isRequested == null) {
      return false;
    }
    return isRequested
        ? updateMode().mode != Mode.REGISTERED || !isConfirmed
        : sessionFlag.getValue() != 0 && registrationFlag.getValue() != 0;
  }

  /** Records another program's registration, unless a session or its cancel may still end it. */
  private void checkForeignRegistration() {
    if (foreignRegistrationFlag.getValue() != 0
        && sessionFlag.getValue() == 0
        && !pendingRequests.hasDisconnectCancel()) {
      setInherited(true);
    }
  }

  private Mode selectMode() {
    if (pendingRequests.hasDisconnectCancel()) {
      // The venue cancels by itself if the gateway cannot.
      return Mode.RELEASED;
    }
    if (isRequested == null ? sessionFlag.getValue() != 0 : isRequested) {
      return Mode.REGISTERED;
    }
    return registrationFlag.getValue() == 0 || inheritedFlag.getValue() != 0
        ? Mode.RELEASED
        : Mode.DISABLED;
  }
}
