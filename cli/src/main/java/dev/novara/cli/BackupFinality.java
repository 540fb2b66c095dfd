package dev.novara.cli;

import dev.novara.protocol.Incarnations;
import dev.novara.protocol.Limits;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.feed.ReplicaState;
import dev.novara.protocol.feed.ReplicaStatus;
import dev.novara.replica.storage.Disk;
import dev.novara.replica.storage.ReplicaBackup;
import dev.novara.replica.storage.ReplicaIdentity;
import dev.novara.replica.storage.StoredLog;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Derives from the replicas' statuses which steps a backup must hold. */
final class BackupFinality {
  private final ReplicaBackup.Origin origin;
  private final String name;
  private long maxFinalStep = Long.MAX_VALUE;
  private String failure = "";

  BackupFinality(ReplicaBackup.Origin origin) {
    this.origin = origin;
    name = "replica" + origin.identity().replicaIndex();
  }

  /**
   * Returns the status that a replica would report after a start on {@code disk}, as far as a
   * backup needs it, or null unless that is the intact directory of replica {@code index}.
   */
  @Nullable ReplicaStatus readStoredStatus(Disk disk, int index) {
    try {
      ReplicaBackup.Origin stored = ReplicaBackup.readOrigin(disk);
      var log = new StoredLog(disk);
      ReplicaIdentity own = origin.identity();
      if (!stored.identity().equals(new ReplicaIdentity(own.clusterId(), index, own.venue()))
          || log.findLossDefect() != null) {
        return null;
      }
      return new ReplicaStatus(
          ReplicaState.RESTARTED,
          false,
          false,
          stored.promisedEpoch(),
          log.findLastStep(),
          log.findFinalStep(),
          0,
          0,
          0,
          0,
          0);
    } catch (NovaraException _) {
      return null;
    }
  }

  /** For a directory that no replica uses. {@code statuses} has the answers, by replica index. */
  ReplicaBackup.Finality evaluateStopped(Map<Integer, ReplicaStatus> statuses) {
    List<ReplicaStatus> peers = listPeers(statuses);
    OptionalLong bound = findMaxFinalStep(peers);
    long knownStep = peers.stream().mapToLong(ReplicaStatus::finalStep).max().orElse(0);
    return new ReplicaBackup.Finality(0, Math.max(knownStep, bound.orElse(0)), bound);
  }

  /**
   * For a running replica. Returns null until it reports each step as final that can have been
   * final before the first call.
   */
  ReplicaBackup.@Nullable Finality evaluateRunning(Map<Integer, ReplicaStatus> statuses) {
    // Revoked steps lower the bound. Later steps do not count.
    maxFinalStep =
        Math.min(maxFinalStep, findMaxFinalStep(listPeers(statuses)).orElse(Long.MAX_VALUE));
    ReplicaStatus own = statuses.get(origin.identity().replicaIndex());
    if (own == null) {
      failure = name + " runs, but does not answer";
    } else if (own.state() != ReplicaState.SYNCED) {
      failure = name + " has not caught up; back up another replica";
    } else if (maxFinalStep == Long.MAX_VALUE) {
      failure =
          "fewer than %d replicas with a log answer, so %s may lack final steps"
              .formatted(Limits.QUORUM_SIZE, name);
    } else if (own.finalStep() < maxFinalStep) {
      failure =
          "%s has not caught up: it is final through step %d, but step %d may be final"
              .formatted(name, own.finalStep(), maxFinalStep);
    } else {
      return new ReplicaBackup.Finality(
          own.finalBlockIndex(), own.finalStep(), OptionalLong.of(Long.MAX_VALUE));
    }
    return null;
  }

  /** Returns why {@link #evaluateRunning} last returned null. */
  String getFailure() {
    return failure;
  }

  /** Returns the replicas that have kept their log, and are of the directory's generation. */
  private List<ReplicaStatus> listPeers(Map<Integer, ReplicaStatus> statuses) {
    int generation = Incarnations.getGeneration(origin.promisedEpoch());
    for (ReplicaStatus status : statuses.values()) {
      if (status.state() == ReplicaState.SYNCED
          && Incarnations.getGeneration(status.promisedEpoch()) != generation) {
        throw new NovaraException(
            "the directory of %s has epoch %d, but the cluster serves epoch %d: a restore or a forced election separates them"
                .formatted(name, origin.promisedEpoch(), status.promisedEpoch()));
      }
    }
    return statuses.values().stream()
        .filter(status -> status.state() != ReplicaState.EMPTY)
        .filter(status -> Incarnations.getGeneration(status.promisedEpoch()) == generation)
        .toList();
  }

  /**
   * A client learns that a step is final before the replicas do. But a quorum has flushed that
   * step, so at most two of those that answered lack it.
   */
  private static OptionalLong findMaxFinalStep(List<ReplicaStatus> peers) {
    return peers.stream()
        .sorted(Comparator.comparingLong(ReplicaStatus::flushedStep))
        .skip(Limits.REPLICA_COUNT - Limits.QUORUM_SIZE)
        .mapToLong(ReplicaStatus::flushedStep)
        .findFirst();
  }
}
