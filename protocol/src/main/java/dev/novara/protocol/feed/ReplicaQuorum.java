package dev.novara.protocol.feed;

import dev.novara.protocol.Incarnations;
import dev.novara.protocol.Limits;
import dev.novara.protocol.net.ReplicaIdTable;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Collects the statuses of one query, and decides which of them count. Maps are by replica index.
 */
public final class ReplicaQuorum {
  private final List<Long> knownIds;
  private final ReplicaIdTable ids = new ReplicaIdTable();
  private final Map<Integer, ReplicaStatus> statuses = new TreeMap<>();

  /** {@code knownIds} are the replicas' server ids in the caller's member list. */
  public ReplicaQuorum(List<Long> knownIds) {
    this.knownIds = List.copyOf(knownIds);
    for (int index = 0; index < Limits.REPLICA_COUNT; index++) {
      ids.addKnownId(index, knownIds.get(index));
    }
  }

  /** A reply without ids counts as one with those of the caller. */
  public void putReply(int senderIndex, StatusReply reply) {
    List<Long> sentIds = reply.replicaIds().isEmpty() ? knownIds : reply.replicaIds();
    for (int index = 0; index < Limits.REPLICA_COUNT; index++) {
      ids.putId(senderIndex, index, sentIds.get(index));
    }
    statuses.put(senderIndex, reply.status());
  }

  public void removeReply(int index) {
    statuses.remove(index);
  }

  public boolean hasReply(int index) {
    return statuses.containsKey(index);
  }

  /** Returns whether the reply is from a server that the operator has replaced. */
  public boolean isReplaced(int index) {
    return hasReply(index) && ids.isReplaced(index);
  }

  /** Returns null without a reply, and for that of a replaced server. */
  public @Nullable ReplicaStatus findStatus(int index) {
    return isReplaced(index) ? null : statuses.get(index);
  }

  /** Returns the statuses, in any state, that an election would count. */
  public Map<Integer, ReplicaStatus> getCountedStatuses() {
    Map<Integer, ReplicaStatus> counted = new TreeMap<>(statuses);
    counted
        .entrySet()
        .removeIf(entry -> !ids.isCounted(entry.getKey(), isSynced(entry.getValue())));
    return counted;
  }

  /**
   * Returns the synced replicas of the generation that most of them have. A replica that missed a
   * restore stays synced with the abandoned history.
   */
  public Map<Integer, ReplicaStatus> getSyncedStatuses() {
    Map<Integer, ReplicaStatus> synced = getCountedStatuses();
    synced.values().removeIf(status -> !isSynced(status));
    synced.values().stream()
        .collect(Collectors.groupingBy(ReplicaQuorum::getGeneration, Collectors.counting()))
        .entrySet()
        .stream()
        .max(
            Map.Entry.<Integer, Long>comparingByValue()
                .thenComparing(Map.Entry::getKey, Comparator.naturalOrder()))
        .ifPresent(
            largest ->
                synced.values().removeIf(status -> getGeneration(status) != largest.getKey()));
    return synced;
  }

  /**
   * Returns {@link Long#MAX_VALUE} without a synced quorum. Every final step was flushed by a
   * quorum, so one replica of any quorum holds it.
   */
  public long findLastPossiblyFinalStep() {
    return getSyncedStatuses().values().stream()
        .mapToLong(ReplicaStatus::flushedStep)
        .sorted()
        .skip(Limits.QUORUM_SIZE - 1)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  private static boolean isSynced(ReplicaStatus status) {
    return status.state() == ReplicaState.SYNCED;
  }

  private static int getGeneration(ReplicaStatus status) {
    return Incarnations.getGeneration(status.promisedEpoch());
  }
}
