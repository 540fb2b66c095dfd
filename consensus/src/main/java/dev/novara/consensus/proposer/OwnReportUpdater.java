package dev.novara.consensus.proposer;

import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.EventLog;
import dev.novara.consensus.codec.SequencerState;
import dev.novara.consensus.log.SequencerLog;
import dev.novara.consensus.messages.SequencerReport;
import dev.novara.consensus.proposer.Proposer.Role;

/** Derives the report of this sequencer from its proposer, log and book. */
final class OwnReportUpdater {
  private final ConsensusSettings settings;
  private final Proposer proposer;
  private final StepPipeline pipeline;
  private final EventLog eventLog;
  private boolean isWarmingUp;
  private boolean hasCaughtUp;

  OwnReportUpdater(
      ConsensusSettings settings, Proposer proposer, StepPipeline pipeline, EventLog eventLog) {
    this.settings = settings;
    this.proposer = proposer;
    this.pipeline = pipeline;
    this.eventLog = eventLog;
  }

  void setWarmingUp(boolean isWarmingUp) {
    this.isWarmingUp = isWarmingUp;
  }

  /**
   * {@code mayStartElection} says that a standby would start an election now if the replicas gave
   * their pre-votes.
   */
  void updateReport(boolean isEpochStartFinal, boolean mayStartElection, long nowNanos) {
    SequencerReport report = proposer.getOwnReport();
    SequencerLog log = proposer.getLog();
    // An active round thread must not lose the cache line of this word.
    long appliedStep =
        proposer.getRole() == Role.ACTIVE ? report.getAppliedStep() : pipeline.getAppliedStep();
    report.setLog(log.getTail().getLastStep(), log.getFinalStep());
    if (proposer.getRole() != Role.STANDBY) {
      report.setProgress(
          isEpochStartFinal ? SequencerState.ACTIVE : SequencerState.ELECTING,
          proposer.getEpoch(),
          appliedStep,
          proposer.getSyncedReplicaCount());
      return;
    }
    boolean isLagging =
        log.getFinalStep() - appliedStep > settings.getMaxUnfinalizedSteps()
            || !pipeline.isAdvancing(nowNanos);
    report.setProgress(
        getStandbyState(isLagging, mayStartElection),
        proposer.getHighestEpoch(),
        appliedStep,
        proposer.getSyncedReplicaCount());
    if (!hasCaughtUp
        && !isLagging
        && appliedStep >= Math.min(1, log.getFinalStep())
        && proposer.isFinalPositionCurrent()) {
      hasCaughtUp = true;
      eventLog.log("can take over: the book is at step %d", appliedStep);
    }
  }

  private SequencerState getStandbyState(boolean isLagging, boolean mayStartElection) {
    if (isWarmingUp) {
      return hasCaughtUp && !isLagging && mayStartElection
          ? SequencerState.WARMING_UP
          : SequencerState.STARTING;
    }
    if (isLagging) {
      return SequencerState.LAGGING;
    }
    return mayStartElection ? SequencerState.READY : SequencerState.WAITING;
  }
}
