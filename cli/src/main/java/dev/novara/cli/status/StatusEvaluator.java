package dev.novara.cli.status;

import dev.novara.cli.EnumNames;
import dev.novara.cli.config.Role;
import dev.novara.cli.status.ClusterStatus.Health;
import dev.novara.client.feed.FeedQueries.StatusResult;
import dev.novara.consensus.ConsensusSettings;
import dev.novara.protocol.Limits;
import dev.novara.protocol.feed.ReplicaState;
import dev.novara.protocol.feed.ReplicaStatus;
import dev.novara.sequencer.round.RoundCounters;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Derives a cluster's status from the local processes and the replicas' answers. */
final class StatusEvaluator {
  private final List<ProcessObservation> processes;
  private final List<StatusResult> results;
  private final List<ReplicaStatus> statuses;
  private final List<String> problems = new ArrayList<>();
  private final @Nullable ProcessObservation localLeader;

  private StatusEvaluator(List<ProcessObservation> processes, List<StatusResult> results) {
    this.processes = processes;
    this.results = results;
    statuses = results.stream().map(StatusResult::status).filter(Objects::nonNull).toList();
    localLeader =
        selectProcesses(Role.SEQUENCER).stream()
            .filter(
                process ->
                    process.state() == ProcessState.RUNNING
                        && process.getCounter(CounterNames.ACTIVE) == 1)
            .filter(process -> !isSuperseded(process))
            .max(Comparator.comparingLong(process -> process.getCounter(CounterNames.EPOCH)))
            .orElse(null);
  }

  static ClusterStatus evaluate(List<ProcessObservation> processes, List<StatusResult> results) {
    return new StatusEvaluator(processes, results).createStatus();
  }

  /** Returns the highest final step that a replica has reported. */
  static long getFinalStep(List<StatusResult> results) {
    return results.stream()
        .map(StatusResult::status)
        .filter(Objects::nonNull)
        .mapToLong(ReplicaStatus::finalStep)
        .max()
        .orElse(0);
  }

  private ClusterStatus createStatus() {
    long followerCount =
        statuses.stream()
            .filter(status -> status.state() == ReplicaState.SYNCED && status.hasSequencer())
            .count();
    // A replica with a full disk, or whose votes are lost, still answers as a synced follower.
    long voterCount =
        localLeader == null
            ? followerCount
            : Math.min(followerCount, localLeader.getCounter(CounterNames.SYNCED_REPLICAS));
    boolean hasQuorum = voterCount >= Limits.QUORUM_SIZE;
    long epoch =
        localLeader == null ? getFollowedEpoch() : localLeader.getCounter(CounterNames.EPOCH);
    String leaderName =
        localLeader != null
            ? localLeader.member().getName()
            : hasQuorum ? findRemoteLeader((int) epoch) : null;
    if (leaderName == null) {
      problems.add("no sequencer is active");
    }
    if (!hasQuorum) {
      problems.add(
          "no quorum: " + voterCount + " replicas vote, and " + Limits.QUORUM_SIZE + " are needed");
    }
    boolean isAvailable = problems.isEmpty();
    if (voterCount < followerCount) {
      problems.add(
          "%s gets votes from only %d of %d synced replicas: check their disks and links"
              .formatted(leaderName, voterCount, followerCount));
    }

    // The replicas' answers are one moment's view, and the leader's counters are a later one's.
    long finalStep = getFinalStep(results);
    List<ClusterStatus.Replica> replicas =
        selectProcesses(Role.REPLICA).stream()
            .map(process -> describeReplica(process, finalStep, isAvailable))
            .toList();
    List<ClusterStatus.Responder> sequencers =
        selectProcesses(Role.SEQUENCER).stream()
            .map(process -> describeResponder(process, leaderName))
            .toList();
    List<ClusterStatus.Responder> guards =
        selectProcesses(Role.GUARD).stream()
            .map(process -> describeResponder(process, leaderName))
            .toList();
    return new ClusterStatus(
        !isAvailable ? Health.UNAVAILABLE : problems.isEmpty() ? Health.HEALTHY : Health.DEGRADED,
        problems,
        leaderName,
        epoch,
        localLeader == null
            ? finalStep
            : Math.max(finalStep, localLeader.getCounter(CounterNames.FINAL_STEP)),
        localLeader == null
            ? null
            : Math.max(
                0,
                localLeader.getCounter(CounterNames.LAST_STEP)
                    - localLeader.getCounter(CounterNames.FINAL_STEP)),
        replicas,
        sequencers,
        guards);
  }

  /**
   * Returns the highest epoch among the replicas that receive a sequencer's heartbeats, or else
   * among all.
   */
  private int getFollowedEpoch() {
    return statuses.stream()
        .max(
            Comparator.comparing(ReplicaStatus::hasSequencer)
                .thenComparingInt(ReplicaStatus::promisedEpoch))
        .map(ReplicaStatus::promisedEpoch)
        .orElse(0);
  }

  /** A local sequencer leads only if its own counters say so. */
  private @Nullable String findRemoteLeader(int epoch) {
    List<ProcessObservation> sequencers = selectProcesses(Role.SEQUENCER);
    ProcessObservation owner =
        sequencers.get(ConsensusSettings.getEpochOwner(epoch, sequencers.size()));
    return owner.state() == ProcessState.REMOTE ? owner.member().getName() : null;
  }

  /** A partitioned sequencer may not know that a quorum has promised a higher epoch. */
  private boolean isSuperseded(ProcessObservation sequencer) {
    return statuses.stream()
            .filter(status -> status.promisedEpoch() > sequencer.getCounter(CounterNames.EPOCH))
            .count()
        >= Limits.QUORUM_SIZE;
  }

  private ClusterStatus.Replica describeReplica(
      ProcessObservation process, long finalStep, boolean isAvailable) {
    String name = process.member().getName();
    StatusResult result = results.get(process.member().index());
    ReplicaStatus status = result.status();
    if (status == null) {
      boolean isUnreachable =
          process.state() == ProcessState.RUNNING || process.state() == ProcessState.REMOTE;
      String state = isUnreachable ? "unreachable" : EnumNames.toLowerCase(process.state());
      problems.add(isUnreachable ? result.failure() : name + " is " + state);
      return new ClusterStatus.Replica(name, process.host(), state, null);
    }
    if (process.getCounter(CounterNames.DISK_FULL) != 0) {
      problems.add(name + " does not vote, because its disk is full");
    } else if (status.state() != ReplicaState.SYNCED) {
      problems.add(
          name + " is " + EnumNames.toLowerCase(status.state()) + " and has not caught up");
    } else if (isAvailable && !status.hasSequencer()) {
      problems.add(name + " receives no heartbeat from the active sequencer");
    }
    return new ClusterStatus.Replica(
        name,
        process.host(),
        EnumNames.toLowerCase(status.state()),
        new ClusterStatus.Positions(
            status.promisedEpoch(),
            status.flushedStep(),
            status.finalStep(),
            status.appliedStep(),
            status.snapshotStep(),
            Math.max(0, finalStep - status.flushedStep())));
  }

  private ClusterStatus.Responder describeResponder(
      ProcessObservation process, @Nullable String leaderName) {
    String name = process.member().getName();
    String state = EnumNames.toLowerCase(process.state());
    if (process.state() != ProcessState.RUNNING && process.state() != ProcessState.REMOTE) {
      problems.add(name + " is " + state);
    } else if (process.state() == ProcessState.RUNNING
        && process.member().role() == Role.SEQUENCER) {
      state = name.equals(leaderName) ? "active" : "standby";
    }
    Map<String, Long> counters = new LinkedHashMap<>(process.counters());
    counters.keySet().removeIf(text -> !LabelledName.parse(text).labels().isEmpty());
    return new ClusterStatus.Responder(
        name,
        process.host(),
        state,
        counters,
        process.getCountersByLabel(RoundCounters.BUSY),
        process.getCountersByLabel(RoundCounters.LANE_BUSY),
        process.getCountersByLabel(RoundCounters.REQUESTS));
  }

  private List<ProcessObservation> selectProcesses(Role role) {
    return processes.stream().filter(process -> process.member().role() == role).toList();
  }
}
