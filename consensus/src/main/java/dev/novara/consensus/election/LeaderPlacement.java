package dev.novara.consensus.election;

import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.codec.SequencerState;
import dev.novara.consensus.messages.SequencerReport;
import dev.novara.consensus.messages.SequencerReports;

/** Decides when the active sequencer hands over to a standby that is better placed. */
public final class LeaderPlacement {
  /** Handovers in a row wait up to this many times as long, so that a faulty host causes few. */
  private static final int MAX_DELAY_FACTOR = 64;

  private final long maxLagSteps;
  private final long settleNanos;
  private final long timeoutNanos;
  private final SequencerReport own;
  private final SequencerReports reports;
  private long delayNanos;
  private long handoverNanos;
  private long preferredNanos;
  private boolean isOperatorWaiting;

  public LeaderPlacement(
      ConsensusSettings settings, SequencerReport own, SequencerReports reports, long nowNanos) {
    // A standby calls itself lagging from half of that on, and its report is somewhat old.
    maxLagSteps = 2L * settings.getMaxUnfinalizedSteps();
    settleNanos = settings.getSettleNanos();
    timeoutNanos = settings.electionTimeoutNanos();
    this.own = own;
    this.reports = reports;
    delayNanos = settleNanos;
    handoverNanos = nowNanos;
    preferredNanos = nowNanos;
  }

  /** Makes the handover to the pinned standby due as soon as that standby knows of its pin. */
  public void onPinRequested() {
    isOperatorWaiting = true;
  }

  /** Call it on every duty cycle. It returns true once for each handover. */
  public boolean isHandoverDue(boolean isServing, long nowNanos) {
    if (nowNanos - handoverNanos > 2 * MAX_DELAY_FACTOR * settleNanos) {
      delayNanos = settleNanos;
    }
    isOperatorWaiting &= isServing;
    if (isOperatorWaiting && hasPinnedStandby(nowNanos)) {
      isOperatorWaiting = false;
      return true;
    }
    boolean isUnused = hasStandbyWithAllSenders(nowNanos);
    if (!isServing || !(isUnused || hasPreferredStandby(nowNanos))) {
      preferredNanos = nowNanos;
    }
    // A sequencer that gets no requests interrupts nobody.
    if (nowNanos - preferredNanos < (isUnused ? Math.min(timeoutNanos, delayNanos) : delayNanos)) {
      return false;
    }
    handoverNanos = nowNanos;
    preferredNanos = nowNanos;
    delayNanos = Math.min(2 * delayNanos, MAX_DELAY_FACTOR * settleNanos);
    return true;
  }

  /** Returns whether a handover would interrupt the venue only for an election. */
  public boolean hasReadyStandby(long nowNanos) {
    for (int index = 0; index < reports.getCount(); index++) {
      SequencerReport other = reports.getReport(index);
      if (other.isPresent(nowNanos) && other.canTakeOver() && !isBehind(other)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether a standby runs, and each one must first replay a backlog. */
  public boolean areAllStandbysBehind(long nowNanos) {
    boolean hasStandby = false;
    for (int index = 0; index < reports.getCount(); index++) {
      SequencerReport other = reports.getReport(index);
      if (other.isPresent(nowNanos) && other.getSequencerIndex() != own.getSequencerIndex()) {
        if (!isBehind(other)) {
          return false;
        }
        hasStandby = true;
      }
    }
    return hasStandby;
  }

  /** A standby that was paused does not yet know the final step, and reports itself ready. */
  private boolean isBehind(SequencerReport standby) {
    return own.getFinalStep() - standby.getAppliedStep() > maxLagSteps;
  }

  /** Returns whether another sequencer with as much demand serves, or could at once. */
  public boolean hasAlternative(long nowNanos) {
    for (int index = 0; index < reports.getCount(); index++) {
      SequencerReport other = reports.getReport(index);
      if (other.isPresent(nowNanos)
          && (other.canTakeOver() || other.isConnectedLeader())
          && other.compareDemand(own) >= 0) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether requests arrive or can arrive only at a standby, which need not have warmed up.
   */
  private boolean hasStandbyWithAllSenders(long nowNanos) {
    for (int index = 0; index < reports.getCount() && own.getSenderLaneMask() == 0; index++) {
      SequencerReport other = reports.getReport(index);
      if (other.isPresent(nowNanos)
          && other.canTakeOver()
          && (other.getSenderLaneMask() != 0 || (other.reachesGateway() && !own.reachesGateway()))
          && other.compareDemand(own) > 0) {
        return true;
      }
    }
    return false;
  }

  private boolean hasPinnedStandby(long nowNanos) {
    for (int index = 0; index < reports.getCount(); index++) {
      SequencerReport other = reports.getReport(index);
      if (other.isPresent(nowNanos)
          && other.canTakeOver()
          && !isBehind(other)
          && other.isPinnedOver(own)
          && other.getPin() == own.getPin()) {
        return true;
      }
    }
    return false;
  }

  private boolean hasPreferredStandby(long nowNanos) {
    for (int index = 0; index < reports.getCount(); index++) {
      SequencerReport other = reports.getReport(index);
      if (other.isPresent(nowNanos)
          && other.getState() == SequencerState.READY
          && other.comparePreference(own) > 0) {
        return true;
      }
    }
    return false;
  }
}
