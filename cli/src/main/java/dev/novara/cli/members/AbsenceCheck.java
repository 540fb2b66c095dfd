package dev.novara.cli.members;

import dev.novara.protocol.Limits;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.feed.ReplicaQuorum;
import dev.novara.protocol.feed.ReplicaState;
import dev.novara.protocol.feed.ReplicaStatus;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/** Decides whether the other four replicas can elect and vote while one is absent or empty. */
final class AbsenceCheck {
  private final int targetIndex;
  private final LongSupplier stepSubmitter;
  private long probeStep;

  /**
   * {@code stepSubmitter} returns a new final step. A replica whose disk is full or hung, or that
   * is cut off from the leader, stays synced, so only a flush of such a step shows that it votes.
   */
  AbsenceCheck(int targetIndex, LongSupplier stepSubmitter) {
    this.targetIndex = targetIndex;
    this.stepSubmitter = stepSubmitter;
  }

  /** Returns the reason to refuse the change, if there is one. */
  Optional<String> findDeficit(ReplicaQuorum quorum) {
    Map<Integer, ReplicaStatus> synced = quorum.getSyncedStatuses();
    long syncedCount = countOthers(synced, _ -> true);
    if (syncedCount < Limits.QUORUM_SIZE) {
      return canElectWithEmptySuccessor(quorum)
          ? Optional.empty()
          : Optional.of(
              describeDeficit(syncedCount, "are synced")
                  + (quorum.hasReply(targetIndex)
                      ? ""
                      : "; if its disk is lost for good, see 'novara member replace --help'"));
    }
    if (probeStep == 0) {
      if (synced.values().stream().noneMatch(ReplicaStatus::hasSequencer)) {
        return Optional.empty();
      }
      try {
        probeStep = stepSubmitter.getAsLong();
      } catch (NovaraException exception) {
        throw new NovaraException(
            "nothing has changed, because no step becomes final; check 'novara status'", exception);
      }
    }
    long voterCount =
        countOthers(synced, status -> status.hasSequencer() && status.flushedStep() >= probeStep);
    return voterCount >= Limits.QUORUM_SIZE
        ? Optional.empty()
        : Optional.of(describeDeficit(voterCount, "flush new steps"));
  }

  /**
   * After a power loss no replica is synced, and the cluster may be waiting for this very
   * replacement. An election beside a restarted replica tolerates only one empty one.
   */
  private boolean canElectWithEmptySuccessor(ReplicaQuorum quorum) {
    return quorum.findStatus(targetIndex) == null
        && countOthers(quorum.getCountedStatuses(), status -> status.state() != ReplicaState.EMPTY)
            == Limits.REPLICA_COUNT - 1;
  }

  private long countOthers(Map<Integer, ReplicaStatus> statuses, Predicate<ReplicaStatus> filter) {
    return statuses.entrySet().stream()
        .filter(entry -> entry.getKey() != targetIndex && filter.test(entry.getValue()))
        .count();
  }

  private String describeDeficit(long count, String condition) {
    return "nothing has changed, because only %d replicas besides replica%d %s, but a quorum needs %d"
        .formatted(count, targetIndex, condition, Limits.QUORUM_SIZE);
  }
}
