package dev.novara.gateway;

import java.util.HashSet;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * What a lane's final steps say about its firms' cancel on disconnect. A cancel or an end of a
 * registration can wait long for this host to lead, and must not hit another program's then.
 */
final class RegistrationTracker {
  private final IntPredicate isLocalEpoch;
  private final long reportedStep;

  /** The log may hold a registration that this gateway has made for them. */
  private final Set<Integer> registeredFirms = new HashSet<>();

  /** Since their last order, the venue has canceled them, or they have sent on another host. */
  private final Set<Integer> supersededFirms = new HashSet<>();

  /** Up to {@code reportedStep}, the gateway's own requests may no longer be recognized. */
  RegistrationTracker(IntPredicate isLocalEpoch, long reportedStep) {
    this.isLocalEpoch = isLocalEpoch;
    this.reportedStep = reportedStep;
  }

  /** Records a registration whose step the feed may not show. */
  void addRegistration(int firm) {
    registeredFirms.add(firm);
  }

  boolean mayBeRegistered(int firm) {
    return registeredFirms.contains(firm);
  }

  /** Takes each step in order, after its request was attached. */
  void trackStep(FinalStep step) {
    boolean isLocal = isLocalEpoch.test(step.epoch);
    boolean isVenueCancel = step.cancelCause == CancelCause.CANCEL_ON_DISCONNECT;
    if (step.disconnectTimeoutNanos > 0 && isLocal) {
      registeredFirms.add(step.firm);
    } else if (step.disconnectTimeoutNanos >= 0) {
      registeredFirms.remove(step.firm);
    }
    if (step.request != null) {
      if (!step.request.isCancel()) {
        supersededFirms.remove(step.firm);
      }
    } else if (step.step > reportedStep && (isVenueCancel || (step.result != null && !isLocal))) {
      // A program there has taken the registration over, or else it runs into its timeout.
      supersededFirms.add(step.firm);
    }
  }

  /**
   * Offers each firm whose session needs no cancel of the gateway to {@code dropCancel}, which
   * returns whether it has dropped one.
   *
   * @param isRenewed whether a firm's session has its registration again
   */
  void dropCancels(IntPredicate isRenewed, IntPredicate dropCancel) {
    for (var firms = supersededFirms.iterator(); firms.hasNext(); ) {
      int firm = firms.next();
      if (isRenewed.test(firm)) {
        registeredFirms.add(firm);
        firms.remove();
      } else if (dropCancel.test(firm)) {
        registeredFirms.remove(firm);
        firms.remove();
      }
    }
  }
}
