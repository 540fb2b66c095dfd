package dev.novara.consensus.election;

import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.log.LogTail;
import dev.novara.consensus.log.SequencerLog;
import dev.novara.consensus.messages.LogSummary;
import dev.novara.consensus.proposer.StepPipeline;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.Incarnations;
import dev.novara.protocol.block.BlockEncoder;
import dev.novara.protocol.block.BlockHeader;
import org.agrona.concurrent.UnsafeBuffer;

/** Selects the log that the winner of an election continues, and starts its epoch on that log. */
public final class LogAdoption {
  private final ConsensusSettings settings;
  private final SequencerLog log;
  private final LogTail tail;
  private final StepPipeline pipeline;

  private final BlockEncoder epochStartEncoder = new BlockEncoder(1);

  public LogAdoption(ConsensusSettings settings, SequencerLog log, StepPipeline pipeline) {
    this.settings = settings;
    this.log = log;
    this.pipeline = pipeline;

    tail = log.getTail();
  }

  /** Returns the log to adopt after an election that was not forced. */
  public LogSummary selectLog(Election won, int epoch) {
    return preferOwnLog(won.findHighestLog(), Incarnations.getGeneration(epoch));
  }

  /**
   * Prefers this sequencer's own log if it can supply the difference, which revokes nothing. A log
   * from before a restore takes no part.
   */
  LogSummary preferOwnLog(LogSummary highestGranted, int generation) {
    LogSummary own = LogSummary.of(tail);

    EpochHistory.Entry firstEntry = own.history().findFirstEntry(generation);
    if (firstEntry == null
        || !firstEntry.equals(highestGranted.history().findFirstEntry(generation))) {
      return highestGranted;
    }
    long commonIndex = highestGranted.findLastCommonBlock(own.history(), own.lastBlockIndex());
    return own.isAheadOf(highestGranted) && tail.getBlocks().contains(commonIndex + 1)
        ? own
        : highestGranted;
  }

  public boolean lacksFinalBlock(LogSummary selected) {
    long finalIndex = log.getFinalBlockIndex();
    return selected.findLastCommonBlock(log.getFinalHistory(), finalIndex) < finalIndex;
  }

  /** Returns whether catching up with {@code adopted} takes longer than loading a snapshot. */
  public boolean requiresRebuild(LogSummary adopted) {
    long bookStep = Math.min(tail.getLastStep(), pipeline.getAppliedStep());
    return adopted.lastStep() - bookStep > settings.getSnapshotCostSteps();
  }

  /**
   * Appends the epoch-start block once, and returns true when the pipeline has accepted the start.
   * The log must hold all of {@code adopted}.
   */
  public boolean tryStartEpoch(LogSummary adopted, int epoch, int epochId, long nowNanos) {
    if (tail.getLastBlockIndex() == adopted.lastBlockIndex()) {
      var buffer = new UnsafeBuffer(new byte[BlockHeader.getMaxBlockBytes(0)]);
      epochStartEncoder.getCursor().setPosition(tail.getPosition());
      epochStartEncoder.encodeEpochStart(epoch, epochId, settings.venue(), buffer, 0);
      log.appendUnapplied(new BlockHeader().wrap(buffer, 0), nowNanos);
    }
    log.offerToBook();
    return tail.getLastBlockIndex() > adopted.lastBlockIndex()
        && log.isFullyOffered()
        && pipeline.offerStart(tail.getPosition());
  }
}
