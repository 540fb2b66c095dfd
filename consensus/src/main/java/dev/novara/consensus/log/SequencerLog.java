package dev.novara.consensus.log;

import dev.novara.consensus.catchup.BookSnapshot;
import dev.novara.consensus.proposer.StepPipeline;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.Incarnations;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.block.BlockHeader;
import org.jspecify.annotations.Nullable;

/**
 * A sequencer's copy of the log, which its book follows, and the highest position that it knows to
 * be final. Neither need be a prefix of the other.
 */
public final class SequencerLog {
  private final LogTail tail;
  private final StepPipeline pipeline;

  private @Nullable BookSnapshot unofferedSnapshot;
  private long snapshotStep;

  /** The last step of this log that a replaced book had applied, or a snapshot has skipped. */
  private long observedStep;

  private boolean hasSkippedSteps;
  private long offeredBlockIndex;
  private EpochHistory finalHistory = EpochHistory.EMPTY;
  private long finalBlockIndex;
  private long finalStep;

  public SequencerLog(int tailBytes, StepPipeline pipeline) {
    this.pipeline = pipeline;
    tail = new LogTail(tailBytes);
  }

  public LogTail getTail() {
    return tail;
  }

  /** Appends a block that the book has not applied. Returns false if the buffer is full. */
  public boolean appendUnapplied(BlockHeader block, long nowNanos) {
    return tail.append(block, offeredBlockIndex, nowNanos);
  }

  /** Appends a block of this sequencer's own steps. Returns false if the buffer is full. */
  public boolean appendApplied(BlockHeader block, long lastEvictableIndex, long nowNanos) {
    if (!tail.append(block, lastEvictableIndex, nowNanos)) {
      return false;
    }
    offeredBlockIndex = tail.getLastBlockIndex();
    return true;
  }

  /** Replaces the log and the book. */
  public void restartAfter(BookSnapshot snapshot) {
    observedStep = Math.max(observedStep, pipeline.getAppliedStep());
    tail.restartAfter(snapshot.position(), snapshot.history());
    offeredBlockIndex = tail.getLastBlockIndex();
    unofferedSnapshot = snapshot;
    snapshotStep = snapshot.position().lastStep();
    hasSkippedSteps |= snapshotStep > observedStep;
    observedStep = Math.max(observedStep, snapshotStep);
  }

  /** Records that the replaced book's steps after {@code lastKeptStep} are revoked. */
  public void revokeStepsAfter(long lastKeptStep) {
    observedStep = Math.min(observedStep, lastKeptStep);
  }

  /** Returns whether a snapshot since the last call had steps that the book had never applied. */
  public boolean consumeSkippedSteps() {
    boolean hadSkippedSteps = hasSkippedSteps;
    hasSkippedSteps = false;
    return hadSkippedSteps;
  }

  public boolean isLoadingSnapshot() {
    if (unofferedSnapshot == null
        && snapshotStep > 0
        && pipeline.getAppliedStep() >= snapshotStep) {
      snapshotStep = 0;
    }
    return snapshotStep > 0;
  }

  /** Offers the book what it lacks, and returns the count of blocks. */
  public int offerToBook() {
    if (unofferedSnapshot != null && !pipeline.offerSnapshot(unofferedSnapshot)) {
      return 0;
    }
    unofferedSnapshot = null;
    int blockCount = 0;
    while (offeredBlockIndex < tail.getLastBlockIndex()
        && pipeline.offerBlock(tail.getBlocks().getBlock(offeredBlockIndex + 1))) {
      offeredBlockIndex++;
      blockCount++;
    }
    return blockCount;
  }

  public boolean isFullyOffered() {
    return unofferedSnapshot == null && offeredBlockIndex == tail.getLastBlockIndex();
  }

  public long getUnofferedBytes() {
    return tail.getBlocks().getBytesAfter(offeredBlockIndex);
  }

  /** Records that the log with {@code history} is final up to {@code blockIndex}. */
  public void advanceFinalPosition(EpochHistory history, long blockIndex, long step) {
    int epoch = history.getEpochOfBlock(blockIndex);
    int finalEpoch = finalHistory.getLastEpoch();
    if (epoch > finalEpoch) {
      if (Incarnations.getGeneration(epoch) > Incarnations.getGeneration(finalEpoch)
          && history.findLastCommonBlock(blockIndex, finalHistory, finalBlockIndex)
              < finalBlockIndex) {
        throw createLostHistoryException();
      }
      finalHistory = history.getPrefix(blockIndex);
    } else if (epoch < finalEpoch || blockIndex <= finalBlockIndex) {
      return;
    }
    finalBlockIndex = blockIndex;
    finalStep = step;
  }

  public NovaraException createLostHistoryException() {
    return new NovaraException(
        ("the replicas are of another incarnation than step %d, which this sequencer knows to be"
                + " final: after a restore or a data loss, stop the processes of its lane directory"
                + " and delete it")
            .formatted(finalStep));
  }

  /** Forgets the final position, which an operator's override has made invalid. */
  public void clearFinalPosition() {
    finalHistory = EpochHistory.EMPTY;
    finalBlockIndex = 0;
    finalStep = 0;
  }

  /** Returns the epochs whose start block is final. */
  public EpochHistory getFinalHistory() {
    return finalHistory;
  }

  public long getFinalBlockIndex() {
    return finalBlockIndex;
  }

  public long getFinalStep() {
    return finalStep;
  }
}
