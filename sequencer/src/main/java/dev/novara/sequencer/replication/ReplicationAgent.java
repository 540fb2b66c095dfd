package dev.novara.sequencer.replication;

import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.codec.SequencerState;
import dev.novara.consensus.codec.Stall;
import dev.novara.consensus.log.BlockBuffer;
import dev.novara.consensus.log.SequencerLog;
import dev.novara.consensus.messages.ApplierReport;
import dev.novara.consensus.proposer.Proposer;
import dev.novara.consensus.proposer.ProposerEndpoint;
import dev.novara.consensus.session.ReplicaSession;
import dev.novara.platform.process.Counters;
import dev.novara.protocol.net.Network;
import dev.novara.sequencer.control.VenueController;
import dev.novara.sequencer.publish.FinalityPublisher;
import dev.novara.sequencer.replication.PipelineQueues.Word;
import dev.novara.sequencer.round.AdmissionGate;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.function.LongConsumer;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/** Runs the proposer, publishes the final position to the lanes, and moves the admission gate. */
public final class ReplicationAgent implements Agent {
  /** Grows while the round thread runs, with or without requests. */
  public static final String ROUND_CYCLES_COUNTER = "round_cycles_total";

  public static final String ROLE_NAME = "replication";

  /** Each move of the gate costs the round thread a cache miss. */
  private static final int GATE_MOVES_PER_FINALITY_BOUND = 200;

  private final ConsensusSettings settings;
  private final NanoClock clock;
  private final Network network;
  private final ProposerEndpoint endpoint;
  private final Proposer proposer;
  private final SequencerLog log;
  private final PipelineQueues queues;
  private final AdmissionGate gate;
  private final FinalityAdmission admission;
  private final FinalityPublisher finalityPublisher;
  private final VenueController controller;
  private final SequencerCounters counters;
  private final LaneMonitor laneMonitor;
  private final ClientMonitor clientMonitor;
  private final LongConsumer pollExchange;
  private final FollowerAdmission followers;
  private final IntToLongFunction flushedSteps;
  private final IntFunction<@Nullable ApplierReport> applierReports = this::findApplierReport;

  private volatile boolean isHandoverRequested;
  private volatile boolean isRetirementRequested;
  private volatile boolean isRetired;
  private volatile boolean isAwaitingStandby;
  private volatile boolean isWarmingUp;
  private volatile boolean isStarting = true;

  /** The last epoch in which this sequencer admitted requests. */
  private int servedEpoch;

  private FailureDetector failureDetector = FailureDetector.DISABLED;

  /** The epoch whose sequencer the detector reports as failed, or 0. */
  private int failedEpoch;

  private long highestAppliedStep;
  private long finalBlockIndex;
  private long cycleNanos;
  private long nextGateNanos;
  private long nextSampleNanos;
  private Runnable responseReader = () -> {};

  /** {@code pollExchange} is {@link PollExchange#poll}. */
  public ReplicationAgent(
      ConsensusSettings settings,
      NanoClock clock,
      Network network,
      ProposerEndpoint endpoint,
      PipelineQueues queues,
      AdmissionGate gate,
      FinalityPublisher finalityPublisher,
      VenueController controller,
      LaneMonitor laneMonitor,
      ClientMonitor clientMonitor,
      LongConsumer pollExchange,
      Counters counters) {
    this.pollExchange = pollExchange;
    this.laneMonitor = laneMonitor;
    this.clientMonitor = clientMonitor;
    this.settings = settings;
    this.clock = clock;
    this.network = network;
    this.endpoint = endpoint;
    this.queues = queues;
    this.gate = gate;
    this.finalityPublisher = finalityPublisher;
    this.controller = controller;
    this.counters = new SequencerCounters(counters, settings);
    proposer = endpoint.getProposer();
    log = proposer.getLog();
    admission =
        new FinalityAdmission(
            settings.finalityBoundNanos(), settings.sealNanos(), settings.getMaxUnfinalizedSteps());
    flushedSteps = index -> endpoint.getSession(index).getFlushedStep();
    followers = new FollowerAdmission(settings);
    nextSampleNanos = clock.nanoTime();
  }

  /** Call it before the agent runs. */
  public void setFailureDetector(FailureDetector detector) {
    failureDetector = detector;
  }

  /** {@code reader} runs whenever the counters are published. Call it before the agent runs. */
  public void setResponseReader(Runnable reader) {
    responseReader = reader;
  }

  /** Starts a planned handover if this sequencer is active. Any thread may call it. */
  public void requestHandover() {
    isHandoverRequested = true;
  }

  /** See {@link Proposer#setWarmingUp}. Any thread may call it. */
  public void setWarmingUp(boolean isWarmingUp) {
    this.isWarmingUp = isWarmingUp;
  }

  /** Returns whether it warms up and cannot take over yet. Any thread may call it. */
  public boolean isStarting() {
    return isStarting;
  }

  /** Hands over, and starts no later election. Any thread may call it. */
  public void requestRetirement() {
    isRetirementRequested = true;
  }

  /** See {@link Proposer#isAwaitingStandby}. Any thread may call it. */
  public boolean isAwaitingStandby() {
    return isAwaitingStandby;
  }

  /** Returns whether a requested retirement is complete. Any thread may call it. */
  public boolean isRetired() {
    return isRetired;
  }

  @Override
  public int doWork() {
    int workCount = network.poll(endpoint, 0);
    long nowNanos = clock.nanoTime();
    cycleNanos = nowNanos;
    laneMonitor.sampleTails(log.getTail().getLastStep(), nowNanos);
    boolean isSampleDue = nowNanos - nextSampleNanos >= 0;
    if (isSampleDue) {
      nextSampleNanos = nowNanos + settings.getHeartbeatIntervalNanos();
      queues.sampleCycleCounts(nowNanos);
      observeLanes(nowNanos);
      isStarting = proposer.getOwnReport().getState() == SequencerState.STARTING;
    }
    applyRequests();
    detectFailure(nowNanos);
    workCount += endpoint.doWork(nowNanos);
    finalityPublisher.publish(log.getFinalStep(), log.getFinalHistory());
    finalityPublisher.publishHeartbeat(nowNanos, proposer.isFinalPositionCurrent());
    moveGate(nowNanos);
    pollExchange.accept(nowNanos);
    int activeEpoch = (int) queues.getWord(Word.ACTIVE_EPOCH);
    int finalEpoch = log.getFinalHistory().getLastEpoch();
    controller.setRebuilding(detectRebuild(activeEpoch != 0));
    controller.setLogTimeMicros(queues.getWord(Word.LOG_TIME_MICROS));
    if (log.consumeSkippedSteps()) {
      controller.onSkippedSteps();
    }
    workCount +=
        controller.poll(
            nowNanos,
            activeEpoch == finalEpoch ? activeEpoch : 0,
            log.getFinalStep(),
            log.getFinalHistory());
    if (isSampleDue) {
      responseReader.run();
      counters.publishState(
          endpoint,
          activeEpoch != 0 && activeEpoch == servedEpoch && activeEpoch == finalEpoch,
          queues,
          admission.getWindowSteps(),
          nowNanos);
    }
    return workCount;
  }

  /** The applied step is 0 from before the round thread replaces the book until it has done so. */
  private boolean detectRebuild(boolean isActive) {
    long appliedStep = isActive ? log.getTail().getLastStep() : queues.getAppliedStep();
    highestAppliedStep = Math.max(highestAppliedStep, appliedStep);
    return !isActive && appliedStep < Math.min(highestAppliedStep, log.getFinalStep());
  }

  private void observeLanes(long nowNanos) {
    Stall stall =
        laneMonitor.findStall(
            proposer.isServing(), log.getTail().getLastStep(), log.getFinalStep(), nowNanos);
    clientMonitor.sampleLanes(nowNanos);
    proposer
        .getOwnReport()
        .setLanes(clientMonitor.getClientLaneMask(), clientMonitor.getSenderLaneMask(), stall);
    proposer.getOwnReport().setNetworkSender(clientMonitor.hasNetworkSender());
  }

  private void applyRequests() {
    proposer.setWarmingUp(isWarmingUp);
    if (isHandoverRequested) {
      isHandoverRequested = false;
      proposer.requestHandover();
    }
    if (isRetirementRequested) {
      proposer.retire();
      isAwaitingStandby = proposer.isAwaitingStandby();
      isRetired = proposer.getRole() == Proposer.Role.STANDBY;
    }
  }

  private void detectFailure(long nowNanos) {
    int epoch = proposer.getHighestEpoch();
    boolean isWatching = proposer.getRole() == Proposer.Role.STANDBY && epoch > 0;
    boolean hasFailed = isWatching && failureDetector.hasFailed(epoch, nowNanos);
    if (isWatching && failureDetector.isStarved()) {
      proposer.onSequencerStarved();
    }
    if (hasFailed && failedEpoch != epoch) {
      proposer.onSequencerFailed(epoch);
    } else if (!hasFailed && failedEpoch == epoch) {
      proposer.onSequencerResumed(epoch);
    }
    failedEpoch = hasFailed ? epoch : 0;
  }

  private void moveGate(long nowNanos) {
    if (!proposer.isAdmitting()) {
      gate.setStepLimit(0);
      return;
    }
    BlockBuffer blocks = log.getTail().getBlocks();
    if (servedEpoch != proposer.getEpoch()) {
      servedEpoch = proposer.getEpoch();
      // Inherited blocks are not timed. They become final with the epoch-start block.
      finalBlockIndex = Math.max(log.getFinalBlockIndex(), log.getTail().getLastBlockIndex() - 1);
      admission.reset(log.getTail().getLastStep(), nowNanos);
      nextGateNanos = nowNanos;
    } else if (finalBlockIndex < log.getFinalBlockIndex()) {
      counters.recordFinalBlocks(blocks, finalBlockIndex + 1, log.getFinalBlockIndex(), nowNanos);
      admission.onFinal(log.getFinalStep(), nowNanos);
      finalBlockIndex = log.getFinalBlockIndex();
    }
    admission.onSealed(log.getTail().getLastStep(), nowNanos);
    if (nowNanos - nextGateNanos >= 0) {
      nextGateNanos = nowNanos + settings.finalityBoundNanos() / GATE_MOVES_PER_FINALITY_BOUND;
      long tailAgeNanos =
          blocks.contains(finalBlockIndex + 1)
              ? nowNanos - blocks.getAppendNanos(finalBlockIndex + 1)
              : 0;
      gate.setAgeLimit(log.getFinalStep(), admission.getMaxStepAgeNanos());
      gate.setStepLimit(
          Math.min(
              admission.computeStepLimit(nowNanos, tailAgeNanos),
              computeFollowerStepLimit(nowNanos)));
    }
  }

  private long computeFollowerStepLimit(long nowNanos) {
    followers.setPositions(log.getFinalStep(), log.getTail().getLastStep(), nowNanos);
    long standbyLimit = followers.computeStandbyLimit(proposer.getReports());
    long applierLimit = followers.computeApplierLimit(applierReports, flushedSteps);
    counters.recordGateMove(standbyLimit != Long.MAX_VALUE, applierLimit != Long.MAX_VALUE);
    return Math.min(standbyLimit, applierLimit);
  }

  private @Nullable ApplierReport findApplierReport(int replicaIndex) {
    ReplicaSession session = endpoint.getSession(replicaIndex);
    ApplierReport report = session.getApplierReport();
    return session.isPresent(cycleNanos) && report.getAppliedStep() > 0 ? report : null;
  }

  @Override
  public String roleName() {
    return ROLE_NAME;
  }
}
