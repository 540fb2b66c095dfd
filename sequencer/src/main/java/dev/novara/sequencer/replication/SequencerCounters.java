package dev.novara.sequencer.replication;

import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.codec.SequencerState;
import dev.novara.consensus.log.BlockBuffer;
import dev.novara.consensus.log.SequencerLog;
import dev.novara.consensus.messages.SequencerReport;
import dev.novara.consensus.proposer.Proposer;
import dev.novara.consensus.proposer.ProposerEndpoint;
import dev.novara.consensus.session.ReplicaSession;
import dev.novara.platform.process.Counters;
import dev.novara.platform.process.DurationHistogram;
import dev.novara.platform.process.StageTimer;
import dev.novara.protocol.Limits;
import dev.novara.sequencer.replication.PipelineQueues.Word;
import java.util.Arrays;
import org.agrona.concurrent.status.AtomicCounter;

/** The counters that the replication thread writes. */
final class SequencerCounters {
  /** The value of {@code replica_view_state} for a replica that has sent no recent message. */
  private static final int ABSENT_STATE = -1;

  private final long finalityBoundNanos;
  private final StageTimer quorumTimer;
  private final DurationHistogram finalityHistogram;
  private final AtomicCounter active;
  private final AtomicCounter roundCycles;
  private final AtomicCounter epoch;
  private final AtomicCounter lastStep;
  private final AtomicCounter finalStep;
  private final AtomicCounter tailBytes;
  private final AtomicCounter syncedReplicas;
  private final AtomicCounter standbyLag;
  private final AtomicCounter elections;
  private final AtomicCounter standbyLimited;
  private final AtomicCounter applierLimited;
  private final AtomicCounter standbyReady;
  private final AtomicCounter clientLanes;
  private final AtomicCounter laneDirectoryId;
  private final AtomicCounter[] laneClientStates;
  private final AtomicCounter stall;
  private final AtomicCounter admissionWindow;
  private final AtomicCounter lateSteps;
  private final AtomicCounter maxFinalityNanos;
  private final AtomicCounter[] replicaStates = new AtomicCounter[Limits.REPLICA_COUNT];
  private final AtomicCounter[] replicaSteps = new AtomicCounter[Limits.REPLICA_COUNT];

  SequencerCounters(Counters counters, ConsensusSettings settings) {
    finalityBoundNanos = settings.finalityBoundNanos();
    quorumTimer = new StageTimer(counters, "quorum", finalityBoundNanos);
    finalityHistogram = new DurationHistogram(counters, "finality", finalityBoundNanos);
    active = counters.getCounter("active");
    roundCycles = counters.getCounter(ReplicationAgent.ROUND_CYCLES_COUNTER);
    epoch = counters.getCounter("epoch");
    lastStep = counters.getCounter("last_step");
    finalStep = counters.getCounter("final_step");
    tailBytes = counters.getCounter("unfinalized_bytes");
    syncedReplicas = counters.getCounter("synced_replicas");
    standbyLag = counters.getCounter("standby_lag_steps");
    standbyLimited = counters.getCounter("standby_limited_total");
    applierLimited = counters.getCounter("applier_limited_total");
    standbyReady = counters.getCounter("standby_ready");
    clientLanes = counters.getCounter("client_lanes");
    laneDirectoryId = counters.getCounter("lane_directory_id");
    laneClientStates = new AtomicCounter[settings.venue().laneCount()];
    Arrays.setAll(laneClientStates, lane -> counters.getCounter("lane_client_state", "lane", lane));
    stall = counters.getCounter("stall");
    elections = counters.getCounter("elections_total");
    admissionWindow = counters.getCounter("admission_window_steps");
    lateSteps = counters.getCounter("late_finality_total");
    maxFinalityNanos = counters.getCounter("finality_max_nanos");
    for (int index = 0; index < replicaStates.length; index++) {
      replicaStates[index] = counters.getCounter("replica_view_state", "replica", index);
      replicaSteps[index] = counters.getCounter("replica_flushed_step", "replica", index);
    }
  }

  /** Records the time from the seal of each of these own blocks to its finality. */
  void recordFinalBlocks(BlockBuffer blocks, long firstIndex, long lastIndex, long nowNanos) {
    for (long index = firstIndex; index <= lastIndex && blocks.contains(index); index++) {
      long latencyNanos = nowNanos - blocks.getAppendNanos(index);
      maxFinalityNanos.proposeMaxRelease(latencyNanos);
      quorumTimer.recordDuration(latencyNanos);
      int stepCount = blocks.getBlock(index).getStepCount();
      finalityHistogram.recordDurations(latencyNanos, stepCount);
      if (latencyNanos > finalityBoundNanos) {
        lateSteps.getAndAddRelease(stepCount);
      }
    }
  }

  void recordGateMove(boolean isLimitedByStandby, boolean isLimitedByApplier) {
    if (isLimitedByApplier) {
      applierLimited.incrementRelease();
    }
    if (isLimitedByStandby) {
      standbyLimited.incrementRelease();
    }
  }

  void publishState(
      ProposerEndpoint endpoint,
      boolean isActive,
      PipelineQueues queues,
      long windowSteps,
      long nowNanos) {
    Proposer proposer = endpoint.getProposer();
    SequencerLog log = proposer.getLog();
    long appliedStep = queues.getWord(Word.APPLIED_STEP);
    roundCycles.setRelease(queues.getWord(Word.ROUND_CYCLE_COUNT));
    boolean isStandby = proposer.getRole() == Proposer.Role.STANDBY;
    epoch.setRelease(isStandby ? proposer.getHighestEpoch() : proposer.getEpoch());
    lastStep.setRelease(log.getTail().getLastStep());
    finalStep.setRelease(log.getFinalStep());
    tailBytes.setRelease(log.getTail().getBlocks().getBytesAfter(log.getFinalBlockIndex()));
    syncedReplicas.setRelease(proposer.getSyncedReplicaCount());
    standbyLag.setRelease(isActive ? 0 : Math.max(0, log.getFinalStep() - appliedStep));
    SequencerReport report = proposer.getOwnReport();
    standbyReady.setRelease(report.getState() == SequencerState.READY ? 1 : 0);
    clientLanes.setRelease(Long.bitCount(report.getLocalClientLaneMask()));
    laneDirectoryId.setRelease(report.getLaneDirectoryId());
    for (int lane = 0; lane < laneClientStates.length; lane++) {
      laneClientStates[lane].setRelease(
          SequencerReport.getClientState(
              report.getLocalClientLaneMask(), report.getSenderLaneMask(), lane));
    }
    stall.setRelease(report.getStall().value());
    elections.setRelease(proposer.getElectionCount());
    admissionWindow.setRelease(isActive ? windowSteps : 0);
    for (int index = 0; index < replicaStates.length; index++) {
      ReplicaSession session = endpoint.getSession(index);
      replicaStates[index].setRelease(
          session.isPresent(nowNanos) ? session.getState().value() : ABSENT_STATE);
      replicaSteps[index].setRelease(session.getFlushedStep());
    }
    active.setRelease(isActive ? 1 : 0);
  }
}
