package dev.novara.consensus.proposer;

import static java.util.Objects.requireNonNull;

import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.EventLog;
import dev.novara.consensus.catchup.LagMonitor;
import dev.novara.consensus.catchup.LogFetcher;
import dev.novara.consensus.catchup.LogFollower;
import dev.novara.consensus.catchup.RepairScheduler;
import dev.novara.consensus.codec.ConfirmResponseDecoder;
import dev.novara.consensus.codec.ElectionResponseDecoder;
import dev.novara.consensus.codec.VoteDecoder;
import dev.novara.consensus.election.Candidacy;
import dev.novara.consensus.election.Election;
import dev.novara.consensus.election.ForcedLogSelector;
import dev.novara.consensus.election.IncarnationSelector;
import dev.novara.consensus.election.KeptStepSelector;
import dev.novara.consensus.election.LeaderPlacement;
import dev.novara.consensus.election.LogAdoption;
import dev.novara.consensus.election.QuorumMonitor;
import dev.novara.consensus.election.TakeoverDelay;
import dev.novara.consensus.election.TakeoverTimeline;
import dev.novara.consensus.election.TakeoverTimeline.Stage;
import dev.novara.consensus.log.LogTail;
import dev.novara.consensus.log.SequencerLog;
import dev.novara.consensus.messages.LogSummary;
import dev.novara.consensus.messages.MessageWriter;
import dev.novara.consensus.messages.SequencerReport;
import dev.novara.consensus.messages.SequencerReports;
import dev.novara.consensus.session.ReplicaSession;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.Incarnations;
import dev.novara.protocol.Limits;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.net.Network.Connection;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The roles of one sequencer, and the transitions between them. */
public final class Proposer implements QuorumBarrier {
  /** A sequencer passes through these in order, and can return to the first from any. */
  public enum Role {
    /** Applies final blocks to its book. */
    STANDBY,
    CANDIDATE,
    /** Has won an epoch, and fetches the rest of the adopted log. */
    RECOVERING,
    /** Seals and replicates blocks. */
    ACTIVE,
    /** Admits nothing, and collects the blocks of the steps that it has committed. */
    STOPPING
  }

  /** In place of a handover's target. */
  public static final int ANY_STANDBY = -1;

  /** In place of a handover's target: the lead stays. */
  public static final int UNPIN = -2;

  /** It is below the stop timeout of the systemd unit. */
  private static final long MAX_STANDBY_WAIT_NANOS = 10_000_000_000L;

  private final ConsensusSettings settings;
  private final ReplicaSession[] sessions;
  private final StepPipeline pipeline;
  private final EventLog eventLog;
  private final MessageWriter writer;
  private final SequencerLog log;
  private final LogTail tail;
  private final LogFollower follower;
  private final IncarnationSelector incarnations;
  private final Candidacy candidacy;
  private final QuorumMonitor monitor;
  private final SequencerReports reports;
  private final SequencerReport ownReport;
  private final ReportPublisher reportPublisher;
  private final OwnReportUpdater reportUpdater;
  private final LeaderPlacement placement;
  private final LogAdoption adoption;
  private final RepairScheduler repairs;
  private final TakeoverDelay takeoverDelay;
  private final Predicate<BlockHeader> sealedBlockConsumer = this::appendSealedBlock;

  private Role role = Role.STANDBY;
  private int epoch;
  private @Nullable Election election;
  private @Nullable LogSummary adopted;
  private @Nullable Replicator replicator;
  private @Nullable TakeoverTimeline timeline;

  /** Is set from the operator's override until an epoch of this sequencer is final. */
  private @Nullable ForcedLogSelector forcedSelector;

  /** The log that the current election adopts, if it is forced. */
  private @Nullable LogSummary forcedLog;

  /** What to log once the epoch of a forced election is final. */
  private @Nullable String lossReport;

  private boolean isHandingOver;
  private boolean isRetired;
  private long retireNanos;

  /** Whether the lanes show a higher epoch, which the replicas may not have reported. */
  private boolean hasLostLanes;

  private long cycleNanos;
  private long roleNanos;

  /** When a stopping pipeline sealed its last step, which a long order can delay. */
  private long sealedNanos;

  private long heartbeatNanos;
  private long requestedBlockIndex;
  private long barrierBlockIndex;
  private long electionCount;

  Proposer(
      ConsensusSettings settings,
      int sequencerIndex,
      ReplicaSession[] sessions,
      StepPipeline pipeline,
      EventLog eventLog,
      long nowNanos) {
    this.settings = settings;
    this.sessions = sessions;
    this.pipeline = pipeline;
    this.eventLog = eventLog;
    writer = new MessageWriter(settings);
    log = new SequencerLog(settings.tailBytes(), pipeline);
    tail = log.getTail();
    incarnations = new IncarnationSelector(sessions, log);
    int sourceIndex = sessions.length - 1 - sequencerIndex % sessions.length;
    follower = new LogFollower(settings, sessions, sourceIndex, log, writer, eventLog, nowNanos);
    adoption = new LogAdoption(settings, log, pipeline);
    repairs = new RepairScheduler(settings, sessions, writer, eventLog, nowNanos);
    reports = new SequencerReports(settings);
    ownReport = reports.reserveOwnReport(sequencerIndex);
    reportPublisher = new ReportPublisher(settings, ownReport, sessions, writer);
    placement = new LeaderPlacement(settings, ownReport, reports, nowNanos);
    candidacy = new Candidacy(settings, sequencerIndex, sessions, reports, nowNanos);
    monitor = new QuorumMonitor(settings, sessions, eventLog);
    takeoverDelay = new TakeoverDelay(settings, sequencerIndex, log, reports, monitor, nowNanos);
    reportUpdater = new OwnReportUpdater(settings, this, pipeline, eventLog);
  }

  /**
   * Lets five replicas in any state elect this sequencer once, at the risk of losing final steps.
   */
  public void acceptDataLoss(KeptStepSelector stepSelector) {
    forcedSelector =
        new ForcedLogSelector(sessions, log, follower, adoption, repairs, eventLog, stepSelector);
  }

  /** Stops admitting, waits until every step is final, and leaves the election to a standby. */
  public void requestHandover() {
    isHandingOver = role != Role.STANDBY;
  }

  /**
   * Pins the lead to the sequencer {@code targetIndex}. {@link #ANY_STANDBY} and {@link #UNPIN} end
   * a pin.
   */
  public void onHandoverRequest(int targetIndex) {
    if (role == Role.STANDBY || targetIndex >= reports.getSequencerCount()) {
      return;
    }
    reports.pinSequencer(Math.max(targetIndex, ANY_STANDBY), epoch);
    if (targetIndex == ANY_STANDBY) {
      // The operator repeats the request until a standby is ready.
      if (!isServing() || placement.hasReadyStandby(cycleNanos)) {
        requestHandover();
      }
    } else if (targetIndex != UNPIN) {
      placement.onPinRequested();
    }
  }

  /**
   * While it warms up, a sequencer starts an election only to replace another, and after those that
   * are ready.
   */
  public void setWarmingUp(boolean isWarmingUp) {
    reportUpdater.setWarmingUp(isWarmingUp);
  }

  /** Hands over once {@link #isAwaitingStandby} is false, and never starts an election again. */
  public void retire() {
    retireNanos = isRetired ? retireNanos : cycleNanos;
    isRetired = true;
    if (!isAwaitingStandby()) {
      requestHandover();
    }
  }

  /** Returns whether a retired sequencer still serves, so that a standby can catch up. */
  public boolean isAwaitingStandby() {
    return isRetired
        && isServing()
        && cycleNanos - retireNanos < MAX_STANDBY_WAIT_NANOS
        && placement.areAllStandbysBehind(cycleNanos);
  }

  /**
   * Skips the pre-votes against the sequencer of {@code failedEpoch}, which is known to be down.
   */
  public void onSequencerFailed(int failedEpoch) {
    if (role == Role.STANDBY) {
      eventLog.log("the sequencer of epoch %d has exited or is paused", failedEpoch);
      candidacy.postpone(cycleNanos);
      candidacy.setReplaceableEpoch(failedEpoch);
    }
  }

  /** Withdraws {@link #onSequencerFailed}, because that sequencer runs again. */
  public void onSequencerResumed(int resumedEpoch) {
    if (role == Role.STANDBY && candidacy.getReplaceableEpoch() == resumedEpoch) {
      candidacy.setReplaceableEpoch(0);
    }
  }

  /** Delays a takeover, because the active sequencer is stalled, but has not exited or paused. */
  public void onSequencerStarved() {
    takeoverDelay.recordStall();
  }

  /** One replica's status can change the membership of each. */
  void onStatus() {
    incarnations.update(forcedSelector != null && replicator == null);
    for (ReplicaSession session : sessions) {
      if (session.getConnection() == null) {
        continue;
      }
      if (incarnations.isPromiseRelevant(session)) {
        candidacy.onStatus(session);
      }
      if (session.isMember()) {
        log.advanceFinalPosition(
            session.getHistory(), session.getFinalBlockIndex(), session.getFinalStep());
      }
    }
  }

  void onElectionResponse(ReplicaSession session, ElectionResponseDecoder response) {
    if (election != null) {
      election.onElectionResponse(session, response);
    }
  }

  void onConfirmResponse(ReplicaSession session, ConfirmResponseDecoder response) {
    if (election != null) {
      election.onConfirmResponse(session, response);
    }
  }

  void onVote(ReplicaSession session, VoteDecoder vote, long nowNanos) {
    if (replicator != null) {
      replicator.onVote(session, vote, nowNanos);
    }
  }

  int doWork(long nowNanos) {
    cycleNanos = nowNanos;
    monitor.update(nowNanos, isEpochStartFinal() ? replicator : null);
    takeoverDelay.update(nowNanos);
    reportUpdater.updateReport(
        isEpochStartFinal(),
        !isRetired && !candidacy.isPostponed(nowNanos) && monitor.hasElectionQuorum(),
        nowNanos);
    if (placement.isHandoverDue(isServing(), nowNanos)) {
      eventLog.log(
          "handing over to a standby that the operator chose, or that has more requests, clients or pinned threads");
      requestHandover();
    }
    if (isRetired) {
      retire();
    }
    int workCount = pipeline.pollSealedBlocks(sealedBlockConsumer);
    switch (role) {
      case STANDBY -> runStandby();
      case CANDIDATE -> runCandidate(requireNonNull(election));
      case RECOVERING -> runRecovering(requireNonNull(adopted));
      case ACTIVE -> runActive(requireNonNull(replicator));
      case STOPPING -> runStopping(requireNonNull(replicator));
    }
    if (replicator != null) {
      workCount += replicator.doWork(nowNanos);
    }
    if (role != Role.STANDBY
        && nowNanos - heartbeatNanos
            >= LagMonitor.limitSampleInterval(settings.getHeartbeatIntervalNanos())) {
      sendHeartbeat();
    }
    reportPublisher.doWork(follower.getSource(), nowNanos);
    if (timeline != null) {
      updateTimeline(timeline);
    }
    return workCount + log.offerToBook();
  }

  private void updateTimeline(TakeoverTimeline current) {
    current.recordStage(Stage.GRANTED, election == null || election.isConfirming(), cycleNanos);
    if (adopted != null) {
      current.recordStage(Stage.CONFIRMED, true, cycleNanos);
      current.recordStage(Stage.JOINED, requireNonNull(replicator).isQuorumJoined(), cycleNanos);
      current.recordStage(Stage.FETCHED, role == Role.ACTIVE, cycleNanos);
      current.recordStage(
          Stage.APPLIED, pipeline.getAppliedStep() >= adopted.lastStep(), cycleNanos);
      current.recordStage(Stage.FINAL, isEpochStartFinal(), cycleNanos);
      if (current.isComplete()) {
        current.logStages(adopted.lastStep());
        timeline = null;
      }
    }
  }

  private void runStandby() {
    follower.doWork(cycleNanos);
    if (isFinalPositionCurrent()) {
      candidacy.onEpochStartFinal();
    }

    for (ReplicaSession session : sessions) {
      // After an election, only the new entries then remain to be sent.
      session.sendHistory(tail.getHistory(), writer);
    }
    boolean isDue = candidacy.isElectionDue(cycleNanos, forcedSelector != null) && !isRetired;
    boolean isForced = isDue && candidacy.isForced(forcedSelector != null);
    isDue = isDue && (isForced || !takeoverDelay.pollDelay(candidacy.getReplaceableEpoch()));
    forcedLog = null;
    if (forcedSelector != null && isForced) {
      forcedLog = forcedSelector.pollLog(cycleNanos);

    } else if (forcedSelector != null) {
      forcedSelector.cancel(cycleNanos);
    }
    if (isDue && (!isForced || forcedLog != null) && pipeline.isAdvancing(cycleNanos)) {
      int replacedEpoch = candidacy.getReplaceableEpoch();
      epoch = candidacy.takeNextEpoch(isForced ? incarnations.getForcedPromise() : 0);
      electionCount++;
      heartbeatNanos = cycleNanos;
      election =
          new Election(
              settings,
              sessions,
              writer,
              epoch,
              replacedEpoch,
              incarnations.createRestoreId(epoch),
              incarnations.isFirstElection(),
              isForced,
              cycleNanos);
      timeline = new TakeoverTimeline(eventLog, epoch, ownReport.getAppliedStep(), cycleNanos);
      if (!isForced) {
        follower.startFetchingAhead(cycleNanos);
      }
      follower.doWork(cycleNanos);
      changeRole(Role.CANDIDATE, "no other sequencer is active");
    }
  }

  private void runCandidate(Election current) {
    if (abandonIfReplaced()) {
      return;
    }
    follower.doWork(cycleNanos);
    switch (current.poll(cycleNanos, candidacy.getAttemptTimeoutNanos())) {
      case OPEN -> {}
      case LOST -> abandonEpoch("too few replicas granted the epoch");
      case TIMED_OUT -> {
        candidacy.onAttemptTimedOut();
        abandonEpoch("too few replicas stored the promise in time");
      }
      case WON -> {
        boolean isFetchingTail =
            cycleNanos - roleNanos < settings.electionTimeoutNanos()
                && follower.fetchLongerTail(current.findHighestLog(), cycleNanos);
        if (!isFetchingTail) {
          adoptLog(current);
        }
      }
    }
  }

  private void adoptLog(Election won) {
    LogSummary chosen = forcedLog;
    if (chosen == null) {
      chosen = adoption.selectLog(won, epoch);
    } else if (requireNonNull(forcedSelector).isSelectionCurrent(won)) {
      eventLog.log(
          "epoch %d is forced: keep this process running until it logs that the election is complete",
          epoch);
      lossReport =
          "epoch %d was forced with %s: any final step after step %d is lost"
              .formatted(epoch, won.getGranters().toString(), chosen.lastStep());
      log.clearFinalPosition();
    } else {
      abandonEpoch("the log of a replica changed during the forced election");
      return;
    }
    if (adoption.lacksFinalBlock(chosen)) {
      abandonEpoch("the logs of the granters lack a block that is known to be final");
      return;
    }
    incarnations.onElectionWon(epoch);
    adopted = chosen;
    follower.setTarget(chosen, cycleNanos);
    if (adoption.requiresRebuild(chosen)
        && lossReport == null
        && placement.hasAlternative(cycleNanos)) {
      abandonEpoch("another sequencer can serve while this book is rebuilt");
      return;
    }
    follower.preferSource(won.findMostAdvancedIndex());
    replicator = new Replicator(settings, sessions, log, writer, won, epoch, chosen, cycleNanos);
    election = null;
    changeRole(Role.RECOVERING, "the election is confirmed");
    runRecovering(chosen);
  }

  private void runRecovering(LogSummary target) {
    if (abandonIfReplaced()) {
      return;
    }
    if (tail.getLastBlockIndex() < target.lastBlockIndex()) {
      follower.doWork(cycleNanos);
      if (follower.isStalled(cycleNanos)) {
        if (follower.isNextBlockLost()) {
          candidacy.onBlockLost();
          eventLog.log(
              "no replica can read the block after step %d. Only if it is lost for good, --accept-data-loss gives up the later steps",
              tail.getLastStep());
        }
        abandonEpoch(
            "no replica supplies block " + (tail.getLastBlockIndex() + 1) + " of the adopted log");
      }
    } else if (adoption.tryStartEpoch(
        target, epoch, requireNonNull(replicator).getEpochId(), cycleNanos)) {
      changeRole(Role.ACTIVE, "the adopted log is complete");
    }
  }

  private void runActive(Replicator current) {
    if (current.isEpochStartFinal()) {
      candidacy.onEpochStartFinal();
      endOverride();
      repairs.doWork(current, tail.getLastBlockIndex(), cycleNanos);
    }
    String reason = findReasonToStop(current);
    if (reason != null) {
      hasLostLanes = !pipeline.isRunning();
      pipeline.requestStop();
      sealedNanos = cycleNanos;
      changeRole(Role.STOPPING, reason);
    } else if ((current.isBlockRequired() || barrierBlockIndex > tail.getLastBlockIndex())
        && requestedBlockIndex != tail.getLastBlockIndex() + 1) {
      requestedBlockIndex = tail.getLastBlockIndex() + 1;
      pipeline.requestBlock();
    }
  }

  /** Three replicas are synced by now, so they elect any sequencer without the override. */
  private void endOverride() {
    if (forcedSelector != null) {
      eventLog.log(
          "the election is complete, so restart this process without --accept-data-loss; %s",
          lossReport == null ? describeUnforcedEpoch() : lossReport);
      forcedSelector = null;
      lossReport = null;
    }
  }

  /** An earlier process can have forced an election, and ended before its report. */
  private String describeUnforcedEpoch() {
    int generation = Incarnations.getGeneration(epoch);
    EpochHistory.Entry first = requireNonNull(tail.getHistory().findFirstEntry(generation));
    String description = "epoch %d was not forced".formatted(epoch);
    return first.equals(tail.getHistory().entries().getFirst())
        ? description
        : description
            + "; the last forced election or restore was in epoch %d, and any step after step %d that was final before it is lost"
                .formatted(first.epoch(), first.firstStep() - 1);
  }

  private @Nullable String findReasonToStop(Replicator current) {
    if (isHandingOver) {
      return "a handover was requested";
    } else if (isSuperseded()) {
      return "a replica promised a higher epoch";
    } else if (!pipeline.isRunning()) {
      return "a sequencer of a higher epoch took over the lanes";
    } else if (current.isEpochStartFinal()) {
      return monitor.isElectionRequired() ? "fewer than 3 replicas are synced and vote" : null;
    } else if (forcedLog != null && !current.hasNewConnection()) {
      // All five have granted, so another attempt could not speed up the empty replicas' catch-up.
      return null;
    }
    long progressNanos = Math.max(roleNanos, current.getProgressNanos());
    // A replica that has connected since the election may need another one to become synced.
    long timeoutNanos =
        current.hasNewConnection()
            ? settings.getProgressTimeoutNanos()
            : candidacy.getAttemptTimeoutNanos();
    if (cycleNanos - progressNanos <= timeoutNanos) {
      return null;
    }
    candidacy.onAttemptTimedOut();
    return "the epoch-start block does not become final";
  }

  private void runStopping(Replicator current) {
    if (pipeline.isRunning()) {
      sealedNanos = cycleNanos;
      return;
    }
    if (!isHandingOver) {
      if (current.isEpochStartFinal()) {
        // A candidate that holds some promises already gets the time to collect the others.
        candidacy.postpone(cycleNanos + (isSuperseded() ? settings.getStatusIntervalNanos() : 0));
        candidacy.setReplaceableEpoch(hasLostLanes ? 0 : epoch);
        becomeStandby("all committed steps are sealed");
      } else {
        abandonEpoch("the epoch-start block is not final");
      }
    } else if (current.getFinalBlockIndex() == tail.getLastBlockIndex()) {
      resign("all steps are final");
    } else if (isSuperseded() || cycleNanos - sealedNanos > settings.getProgressTimeoutNanos()) {
      resign("no quorum finalizes the last steps");
    }
  }

  private boolean appendSealedBlock(BlockHeader block) {
    // A full buffer holds back the encoder. A sequencer that cannot stop for that reason gives up
    // its oldest unfinalized blocks, which can then no longer become final in this epoch.
    boolean isDiscarding =
        role == Role.STOPPING && cycleNanos - roleNanos > settings.electionTimeoutNanos();
    long lastEvictableIndex =
        isDiscarding ? Long.MAX_VALUE : requireNonNull(replicator).getLastEvictableIndex();
    return log.appendApplied(block, lastEvictableIndex, cycleNanos);
  }

  private boolean isSuperseded() {
    return candidacy.getHighestEpoch() > epoch;
  }

  private boolean abandonIfReplaced() {
    if (isHandingOver) {
      resign("a handover was requested");
    } else if (isSuperseded()) {
      abandonEpoch("a replica promised a higher epoch");
    }
    return role == Role.STANDBY;
  }

  private void abandonEpoch(String reason) {
    resign(reason);
    candidacy.onFailure(cycleNanos);
  }

  private void resign(String reason) {
    if (replicator != null) {
      replicator.sendLastNotices(cycleNanos);
    }
    writer.beginResign().epoch(epoch);
    ReplicaSession.sendToAll(sessions, writer);
    candidacy.postpone(cycleNanos + settings.getSettleNanos());
    becomeStandby(reason);
  }

  private void becomeStandby(String reason) {
    election = null;
    adopted = null;
    timeline = null;
    replicator = null;
    isHandingOver = false;
    requestedBlockIndex = 0;
    barrierBlockIndex = 0;
    if (forcedSelector != null) {
      forcedSelector.cancel(cycleNanos);
    }
    follower.setTarget(null, cycleNanos);
    changeRole(Role.STANDBY, reason);
  }

  private void changeRole(Role nextRole, String reason) {
    role = nextRole;
    roleNanos = cycleNanos;
    eventLog.log("%s in epoch %d at step %d: %s", role, epoch, tail.getLastStep(), reason);
  }

  /** Only a sequencer that can finalize steps keeps the replicas from giving their pre-votes. */
  private void sendHeartbeat() {
    heartbeatNanos = cycleNanos;
    if (pipeline.isAdvancing(cycleNanos)
        && (!isEpochStartFinal() || (hasSyncedQuorum() && !monitor.isStalled()))) {
      for (ReplicaSession session : sessions) {
        Connection connection = session.getConnection();
        if (connection != null) {
          writer
              .beginHeartbeat()
              .epoch(epoch)
              .fencingToken(replicator == null ? 0 : replicator.getFencingToken())
              .replicaClockNanos(monitor.getHeartbeatClockNanos(session, cycleNanos));
          writer.sendTo(connection);
        }
      }
    }
  }

  private boolean isEpochStartFinal() {
    return replicator != null && replicator.isEpochStartFinal();
  }

  /** Returns whether three present replicas are synced, even if their votes are overdue. */
  public boolean hasSyncedQuorum() {
    return monitor.getSyncedCount() >= Limits.QUORUM_SIZE;
  }

  /**
   * Returns whether requests may be admitted. Their steps follow the epoch-start block in the log,
   * so they need not wait for its finality, except in a new incarnation.
   */
  public boolean isAdmitting() {
    return role == Role.ACTIVE && hasSyncedQuorum() && isIncarnationFinal();
  }

  /** Clients and elections tell two restores of one backup apart by their final first epochs. */
  private boolean isIncarnationFinal() {
    int finalEpoch = log.getFinalHistory().getLastEpoch();
    return finalEpoch > 0
        && Incarnations.getGeneration(finalEpoch) == Incarnations.getGeneration(epoch);
  }

  /** Returns whether it admits requests, and its epoch-start block is final. */
  public boolean isServing() {
    return isAdmitting() && isEpochStartFinal();
  }

  /**
   * Returns whether the log's final position is that of a running venue. After a restart it can be
   * any earlier one, until this sequencer serves or the replicas report one that does.
   */
  public boolean isFinalPositionCurrent() {
    return isServing()
        || (monitor.getFollowingCount() >= Limits.QUORUM_SIZE
            && log.getFinalHistory().getLastEpoch() == getHighestEpoch());
  }

  @Override
  public long requestBlock() {
    barrierBlockIndex = tail.getLastBlockIndex() + 1;
    return barrierBlockIndex;
  }

  @Override
  public boolean isBlockFinal(long blockIndex) {
    // The log's final position can also come from another epoch's blocks.
    return replicator != null && replicator.getFinalBlockIndex() >= blockIndex;
  }

  LogFetcher getFetcher() {
    return follower.getFetcher();
  }

  /** Returns the reports of the other sequencers. */
  public SequencerReports getReports() {
    return reports;
  }

  public SequencerReport getOwnReport() {
    return ownReport;
  }

  public SequencerLog getLog() {
    return log;
  }

  public Role getRole() {
    return role;
  }

  /** Returns the last epoch for which this sequencer stood, or 0. */
  public int getEpoch() {
    return epoch;
  }

  /** Returns the highest epoch that a replica is known to have promised. */
  public int getHighestEpoch() {
    return candidacy.getHighestEpoch();
  }

  /** See {@link QuorumMonitor#getVotingCount}. */
  public int getSyncedReplicaCount() {
    return monitor.getVotingCount();
  }

  public long getElectionCount() {
    return electionCount;
  }
}
