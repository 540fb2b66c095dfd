package dev.novara.cli.records;

import dev.novara.protocol.Incarnations;
import dev.novara.protocol.Limits;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.feed.ReplicaState;
import dev.novara.protocol.feed.ReplicaStatus;
import dev.novara.replica.storage.ReplicaIdentity;
import dev.novara.replica.storage.StoredLog;
import dev.novara.replica.storage.archive.ReplicaBackup;
import dev.novara.replica.storage.disk.Disk;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Derives from the replicas' statuses which steps a backup must hold. */
final class BackupFinality {
  private static final int MAX_FAULT_COUNT = Limits.REPLICA_COUNT - Limits.QUORUM_SIZE;
  private static final ReplicaStatus EMPTY_STATUS =
      new ReplicaStatus(ReplicaState.EMPTY, false, false, 0, 0, 0, 0, 0, 0, 0, 0);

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
   * backup needs it. It is empty unless that is a directory of replica {@code index} with the end
   * of its log.
   */
  ReplicaStatus readStoredStatus(Disk disk, int index) {
    try {
      ReplicaBackup.Origin stored = ReplicaBackup.readOrigin(disk);
      var log = new StoredLog(disk);
      ReplicaIdentity own = origin.identity();
      if (!stored.identity().equals(new ReplicaIdentity(own.clusterId(), index, own.venue()))
          || log.hasLostEnd()) {
        return EMPTY_STATUS;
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
      return EMPTY_STATUS;
    }
  }

  /** For a directory that no replica uses. {@code statuses} has the answers, by replica index. */
  ReplicaBackup.Finality evaluateStopped(Map<Integer, ReplicaStatus> statuses) {
    OptionalLong bound = findMaxFinalStep(statuses);
    long knownStep =
        listPeers(statuses).stream().mapToLong(ReplicaStatus::finalStep).max().orElse(0);
    return new ReplicaBackup.Finality(0, Math.max(knownStep, bound.orElse(0)), bound);
  }

  /**
   * For a running replica. Returns null until it reports each step as final that can have been
   * final before the first call.
   */
  ReplicaBackup.@Nullable Finality evaluateRunning(Map<Integer, ReplicaStatus> statuses) {
    // Revoked steps lower the bound. Later steps do not count.
    maxFinalStep = Math.min(maxFinalStep, findMaxFinalStep(statuses).orElse(Long.MAX_VALUE));
    ReplicaStatus own = statuses.get(origin.identity().replicaIndex());
    if (own == null) {
      failure = name + " runs, but does not answer";
    } else if (own.state() != ReplicaState.SYNCED) {
      failure = name + " has not caught up; back up another replica";
    } else if (maxFinalStep == Long.MAX_VALUE) {
      failure =
          "fewer than %d replicas are synced, and too few others answer, so %s may lack final steps"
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
   * step, so at most two of those that answered never had it. As in an election, two that are not
   * synced may have lost it by a rollback, or one if all answer and another is empty.
   */
  private OptionalLong findMaxFinalStep(Map<Integer, ReplicaStatus> statuses) {
    List<ReplicaStatus> peers = listPeers(statuses);
    int rollbackCount =
        statuses.size() == Limits.REPLICA_COUNT && peers.size() < statuses.size()
            ? MAX_FAULT_COUNT - 1
            : MAX_FAULT_COUNT;
    return LongStream.concat(
            sortFlushedSteps(peers, ReplicaState.SYNCED),
            sortFlushedSteps(peers, ReplicaState.RESTARTED).skip(rollbackCount))
        .sorted()
        .skip(MAX_FAULT_COUNT)
        .findFirst();
  }

  private static LongStream sortFlushedSteps(List<ReplicaStatus> peers, ReplicaState state) {
    return peers.stream()
        .filter(status -> status.state() == state)
        .mapToLong(ReplicaStatus::flushedStep)
        .sorted();
  }
}
