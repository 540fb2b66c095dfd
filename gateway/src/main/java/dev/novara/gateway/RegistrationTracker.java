package dev.novara.gateway;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;

/**
 * What a lane's final steps say about its firms' cancel on disconnect. A cancel or an end of a
 * registration can wait long for this host to lead, and must not hit another program's then.
 */
final class RegistrationTracker {
  /** By then a released registration has had its timeout, unless a program has taken it over. */
  static final Duration TAKEOVER_DELAY = LaneLink.DISCONNECT_TIMEOUT.multipliedBy(2);

  /** A feed that is not current for longer than this indicates an outage of the venue. */
  private static final long MAX_FEED_GAP_NANOS = Duration.ofSeconds(1).toNanos();

  private final IntPredicate isLocalEpoch;
  private final long reportedStep;

  /** The log may hold a registration that this gateway has made for them. */
  private final Set<Integer> registeredFirms = new HashSet<>();

  /** The registration that the log holds for them is another program's. */
  private final Set<Integer> foreignRegistrationFirms = new HashSet<>();

  /**
   * How long a session's cancel must have waited to be dropped, for the firms that since their last
   * order were canceled by the venue, or have sent on another host.
   */
  private final Map<Integer, Duration> dropDelaysByFirm = new HashMap<>();

  private int leaderEpoch;
  private long lastCurrentNanos;

  /** How long the sequencer of {@link #leaderEpoch} has led without an outage. */
  private long leadNanos;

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

  boolean hasForeignRegistration(int firm) {
    return foreignRegistrationFirms.contains(firm);
  }

  /** Returns whether {@link #dropCancels} will drop a session's cancel of {@code firm}. */
  boolean isCancelObsolete(int firm) {
    return dropDelaysByFirm.containsKey(firm);
  }

  /** Measures the time in which the venue can run a released registration into its timeout. */
  void trackLeader(int epoch, boolean isFeedCurrent, long nowNanos) {
    long gapNanos = nowNanos - lastCurrentNanos;
    if (epoch != leaderEpoch || gapNanos > MAX_FEED_GAP_NANOS) {
      leaderEpoch = epoch;
      leadNanos = 0;
    } else if (isFeedCurrent) {
      leadNanos += gapNanos;
    }
    if (isFeedCurrent || leadNanos == 0) {
      lastCurrentNanos = nowNanos;
    }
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
    if (step.disconnectTimeoutNanos > 0
        && (!isLocal || step.disconnectTimeoutNanos != LaneLink.DISCONNECT_TIMEOUT.toNanos())) {
      foreignRegistrationFirms.add(step.firm);
    } else if (step.disconnectTimeoutNanos >= 0 || isVenueCancel) {
      foreignRegistrationFirms.remove(step.firm);
    }
    if (step.request != null) {
      if (!step.request.isCancel()) {
        dropDelaysByFirm.remove(step.firm);
      }
    } else if (step.step > reportedStep && isVenueCancel) {
      dropDelaysByFirm.put(step.firm, Duration.ZERO);
    } else if (step.step > reportedStep && step.result != null && !isLocal) {
      dropDelaysByFirm.putIfAbsent(step.firm, TAKEOVER_DELAY);
    }
  }

  /**
   * Offers each firm whose session needs no cancel of the gateway to {@code dropCancel}, which
   * returns whether it has dropped one that had waited for the given delay.
   *
   * @param isRenewed whether a firm's session has its registration again
   */
  void dropCancels(IntPredicate isRenewed, BiPredicate<Integer, Duration> dropCancel) {
    foreignRegistrationFirms.removeIf(isRenewed::test);
    for (var firms = dropDelaysByFirm.keySet().iterator(); firms.hasNext(); ) {
      int firm = firms.next();
      Duration delay = Objects.requireNonNull(dropDelaysByFirm.get(firm));
      boolean isDecided = hasForeignRegistration(firm) || leadNanos >= delay.toNanos();
      if (isRenewed.test(firm)) {
        registeredFirms.add(firm);
        firms.remove();
      } else if (isDecided && dropCancel.test(firm, delay)) {
        registeredFirms.remove(firm);
        firms.remove();
      }
    }
  }
}
