package dev.novara.simulator;

import dev.novara.consensus.log.LogTail;
import dev.novara.consensus.proposer.Proposer;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.Incarnations;
import dev.novara.protocol.Limits;
import dev.novara.protocol.block.LogPosition;
import dev.novara.simulator.Violation.Kind;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * Checks each election and each finalization against the state of all processes. A broken rule is
 * reported at once, where its damage would show only after several more faults.
 */
final class QuorumCheck {
  private record Winner(Proposer proposer, EpochHistory history) {}

  private final Runnable flushRecorder;

  /** By epoch and replica, the highest block of that epoch that was ever flushed. */
  private final Map<Integer, long[]> flushedIndexes = new HashMap<>();

  private final TreeMap<Integer, Winner> winners = new TreeMap<>();
  private final TreeMap<Integer, Long> finalIndexes = new TreeMap<>();
  private long highestFinalIndex;
  private long highestFinalStep;

  /** {@code flushRecorder} calls {@link #recordFlush} for every running replica. */
  QuorumCheck(Runnable flushRecorder) {
    this.flushRecorder = flushRecorder;
  }

  /** Returns the last step that any sequencer has finalized. The replicas learn of it later. */
  long getHighestFinalStep() {
    return highestFinalStep;
  }

  void recordFlush(int replicaIndex, LogPosition position) {
    long[] indexes = getFlushedIndexes(position.epoch());
    indexes[replicaIndex] = Math.max(indexes[replicaIndex], position.blockIndex());
  }

  /** Called whenever a sequencer's replication thread yields, so before any other process acts. */
  void checkProposer(Proposer proposer, String name) {
    int epoch = proposer.getEpoch();
    if (proposer.getRole() == Proposer.Role.ACTIVE) {
      Winner winner = winners.get(epoch);
      if (winner == null) {
        winners.put(epoch, new Winner(proposer, proposer.getLog().getTail().getHistory()));
        finalIndexes
            .headMap(epoch)
            .forEach((earlierEpoch, index) -> checkAdopted(earlierEpoch, index, epoch));
      } else if (winner.proposer != proposer) {
        throw new Violation(Kind.FINAL_CHANGED, "two processes have won epoch " + epoch);
      }
      checkIncarnationIsFinalBeforeSteps(proposer, name);
    }
    long finalIndex = proposer.getLog().getFinalBlockIndex();
    if (finalIndex > highestFinalIndex) {
      highestFinalIndex = finalIndex;
      highestFinalStep = proposer.getLog().getFinalStep();
      checkFinalization(name, epoch, finalIndex);
    }
  }

  /**
   * Two restores of one backup use the same epochs, and only a final epoch shows clients its id.
   */
  private static void checkIncarnationIsFinalBeforeSteps(Proposer proposer, String name) {
    LogTail tail = proposer.getLog().getTail();
    int generation = Incarnations.getGeneration(proposer.getEpoch());
    if (tail.getLastStep() >= tail.getHistory().entries().getLast().firstStep()
        && proposer.getLog().getFinalHistory().findFirstEntry(generation) == null) {
      throw new Violation(
          Kind.OUTCOME,
          "%s applied step %d in epoch %d, before any epoch of its incarnation was final"
              .formatted(name, tail.getLastStep(), proposer.getEpoch()));
    }
  }

  private void checkFinalization(String name, int epoch, long finalIndex) {
    flushRecorder.run();
    long copyCount =
        Arrays.stream(getFlushedIndexes(epoch)).filter(index -> index >= finalIndex).count();
    if (copyCount < Limits.QUORUM_SIZE) {
      throw new Violation(
          Kind.FINAL_WITHOUT_QUORUM,
          "%s finalized block %d in epoch %d, but %d replicas have flushed a log of that epoch that covers it"
              .formatted(name, finalIndex, epoch, copyCount));
    }
    Winner winner = winners.get(epoch);
    if (winner != null && winner.history.getEpochOfBlock(finalIndex) != epoch) {
      throw new Violation(
          Kind.FINAL_WITHOUT_QUORUM,
          "%s finalized block %d in epoch %d by votes for a block of an earlier epoch"
              .formatted(name, finalIndex, epoch));
    }
    finalIndexes.put(epoch, finalIndex);
    winners
        .tailMap(epoch, false)
        .keySet()
        .forEach(laterEpoch -> checkAdopted(epoch, finalIndex, laterEpoch));
  }

  private void checkAdopted(int epoch, long finalIndex, int laterEpoch) {
    Winner winner = winners.get(laterEpoch);
    if (winner != null && winner.history.getEpochOfBlock(finalIndex) != epoch) {
      throw new Violation(
          Kind.FINAL_CHANGED,
          "block %d is final in epoch %d, but epoch %d did not adopt it"
              .formatted(finalIndex, epoch, laterEpoch));
    }
  }

  private long[] getFlushedIndexes(int epoch) {
    return flushedIndexes.computeIfAbsent(epoch, _ -> new long[Limits.REPLICA_COUNT]);
  }
}
