package dev.novara.gateway.lane;

import dev.novara.gateway.orders.CancelCause;
import dev.novara.gateway.orders.FinalStep;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * What a lane's final steps say about its firms' cancel on disconnect. A cancel or an end of a
 * registration can wait long for this host to lead, and must not hit another program's then.
 */
public final class RegistrationTracker {
  /** With a longer gap between two polls, an ended session's orders can outlive its timeout. */
  private static final long MAX_POLL_GAP_NANOS = Duration.ofSeconds(1).toNanos();

  /** The {@link LaneLink#DISCONNECT_TIMEOUT} of releases 0.2.0 to 0.4.0. */
  private static final long EARLIER_TIMEOUT_NANOS = Duration.ofSeconds(3).toNanos();

  private final IntPredicate isLocalEpoch;

  /** An earlier release has registered them, and the venue has not canceled for them since. */
  private final Set<Integer> upgradedFirms = new HashSet<>();

  /** The log may hold a registration that this gateway has made for them. */
  private final Set<Integer> registeredFirms = new HashSet<>();

  /** The registration that the log holds for them is another program's. */
  private final Set<Integer> foreignRegistrationFirms = new HashSet<>();

  /**
   * Since the gateway's last order or registration for them, the venue has canceled, or another
   * program has changed their registration.
   */
  private final Set<Integer> obsoleteCancelFirms = new HashSet<>();

  /** The gateway has not asked to end their registration, so a logged end is another program's. */
  private final Set<Integer> firmsWithoutEndRequest = new HashSet<>();

  /** Their session may have ended before its renewal, which therefore changes no {@link Status}. */
  private final Set<Integer> unverifiedRenewalFirms = new HashSet<>();

  /** Up to its step, the gateway's own requests for a firm may no longer be recognized. */
  private final Map<Integer, Long> reportedStepsByFirm = new HashMap<>();

  private long lastPollNanos;
  private long stallEndNanos;

  /** What the steps up to one have shown of a firm. It is stored with the firm's position. */
  public record Status(boolean isCancelObsolete, boolean hasForeignRegistration) {}

  RegistrationTracker(IntPredicate isLocalEpoch, long nowNanos) {
    this.isLocalEpoch = isLocalEpoch;
    lastPollNanos = nowNanos;
    stallEndNanos = nowNanos;
  }

  /** Continues with the {@code status} that an earlier process had after {@code reportedStep}. */
  void restoreStatus(int firm, long reportedStep, Status status) {
    reportedStepsByFirm.put(firm, reportedStep);
    if (status.isCancelObsolete) {
      obsoleteCancelFirms.add(firm);
    }
    if (status.hasForeignRegistration) {
      foreignRegistrationFirms.add(firm);
    }
  }

  Status getStatus(int firm) {
    return new Status(isCancelObsolete(firm), hasForeignRegistration(firm));
  }

  /** Records a registration whose step the feed may not show. */
  void addRegistration(int firm) {
    registeredFirms.add(firm);
  }

  void markUpgradedRegistration(int firm) {
    upgradedFirms.add(firm);
  }

  void markNoEndRequest(int firm) {
    firmsWithoutEndRequest.add(firm);
  }

  void recordEndRequest(int firm) {
    firmsWithoutEndRequest.remove(firm);
  }

  boolean mayBeRegistered(int firm) {
    return registeredFirms.contains(firm);
  }

  boolean hasForeignRegistration(int firm) {
    return foreignRegistrationFirms.contains(firm);
  }

  /** Returns whether {@link #dropCancels} will drop a session's cancel of {@code firm}. */
  boolean isCancelObsolete(int firm) {
    return obsoleteCancelFirms.contains(firm);
  }

  /** Marks the renewals of {@code firm} that follow a stall or precede the {@link FeedFence}. */
  void markUnverifiedRenewal(int firm) {
    unverifiedRenewalFirms.add(firm);
  }

  boolean isRenewalUnverified(int firm) {
    return unverifiedRenewalFirms.contains(firm);
  }

  void clearUnverifiedRenewal(int firm) {
    unverifiedRenewalFirms.remove(firm);
  }

  long getLastPollNanos() {
    return lastPollNanos;
  }

  /** Returns whether this poll ends a stall. */
  boolean recordPoll(long nowNanos) {
    boolean isStallEnd = nowNanos - lastPollNanos > MAX_POLL_GAP_NANOS;
    if (isStallEnd) {
      stallEndNanos = nowNanos;
    }
    lastPollNanos = nowNanos;
    return isStallEnd;
  }

  /** Returns whether the venue may not have seen a heartbeat since a stall of the lane's polls. */
  boolean hasRecentStall(long nowNanos) {
    return nowNanos - lastPollNanos > MAX_POLL_GAP_NANOS
        || nowNanos - stallEndNanos < MAX_POLL_GAP_NANOS;
  }

  /** Takes each step in order, after its request was attached. */
  void trackStep(FinalStep step) {
    boolean isLocal = isLocalEpoch.test(step.epoch);
    boolean isVenueCancel = step.cancelCause == CancelCause.CANCEL_ON_DISCONNECT;
    boolean isOwnRegistration =
        isLocal
            && (step.disconnectTimeoutNanos == LaneLink.DISCONNECT_TIMEOUT.toNanos()
                || (step.disconnectTimeoutNanos == EARLIER_TIMEOUT_NANOS
                    && upgradedFirms.contains(step.firm)
                    && !isCancelObsolete(step.firm)));
    boolean isForeignRegistration = step.disconnectTimeoutNanos > 0 && !isOwnRegistration;
    if (isVenueCancel) {
      upgradedFirms.remove(step.firm);
    }
    if (step.disconnectTimeoutNanos > 0 && isLocal) {
      registeredFirms.add(step.firm);
    } else if (step.disconnectTimeoutNanos >= 0) {
      registeredFirms.remove(step.firm);
    }
    if (isOwnRegistration && unverifiedRenewalFirms.contains(step.firm)) {
      return;
    }
    if (isForeignRegistration) {
      foreignRegistrationFirms.add(step.firm);
    } else if (step.disconnectTimeoutNanos >= 0 || isVenueCancel) {
      foreignRegistrationFirms.remove(step.firm);
    }
    if (step.step <= reportedStepsByFirm.getOrDefault(step.firm, 0L)) {
      return;
    }
    if (isOwnRegistration || (step.request != null && !step.request.isCancel())) {
      obsoleteCancelFirms.remove(step.firm);
    } else if (isVenueCancel
        || isForeignRegistration
        || (step.disconnectTimeoutNanos == 0
            && (!isLocal || firmsWithoutEndRequest.contains(step.firm)))) {
      obsoleteCancelFirms.add(step.firm);
    }
  }

  /**
   * Offers each firm whose session needs no cancel of the gateway to {@code dropCancel}, which
   * returns whether it has dropped one.
   *
   * @param isRenewed whether a firm's session has its registration again
   */
  void dropCancels(IntPredicate isRenewed, IntPredicate dropCancel) {
    unverifiedRenewalFirms.removeIf(isRenewed::test);
    foreignRegistrationFirms.removeIf(isRenewed::test);
    for (var firms = obsoleteCancelFirms.iterator(); firms.hasNext(); ) {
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
