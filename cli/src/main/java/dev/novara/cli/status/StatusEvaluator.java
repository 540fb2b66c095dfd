package dev.novara.cli.status;

import dev.novara.cli.status.ClusterStatus.Health;
import dev.novara.client.feed.FeedQueries.StatusResult;
import dev.novara.cluster.command.EnumNames;
import dev.novara.cluster.config.Role;
import dev.novara.cluster.launch.CounterNames;
import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.codec.Stall;
import dev.novara.protocol.Limits;
import dev.novara.protocol.feed.ReplicaState;
import dev.novara.protocol.feed.ReplicaStatus;
import dev.novara.protocol.ingress.GatewayFault;
import dev.novara.replica.feed.FeedAgents;
import dev.novara.sequencer.lanefile.LaneFileMappings;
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
  private static final String INGRESS_GATEWAYS = "ingress_gateways";

  private final List<ProcessObservation> processes;
  private final List<StatusResult> results;
  private final List<ReplicaStatus> statuses;
  private final List<String> problems = new ArrayList<>();
  private final @Nullable ProcessObservation observedLeader;

  private StatusEvaluator(List<ProcessObservation> processes, List<StatusResult> results) {
    this.processes = processes;
    this.results = results;
    statuses = listStatuses(processes, results);
    observedLeader =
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

  /** Returns the highest final step that a replica of the venue's history has reported. */
  static long getFinalStep(List<ProcessObservation> processes, List<StatusResult> results) {
    return selectCurrent(listStatuses(processes, results)).stream()
        .mapToLong(ReplicaStatus::finalStep)
        .max()
        .orElse(0);
  }

  /** Omits a conflicting replica, whose steps and epoch are those of a lost history. */
  private static List<ReplicaStatus> listStatuses(
      List<ProcessObservation> processes, List<StatusResult> results) {
    return processes.stream()
        .filter(process -> process.member().role() == Role.REPLICA)
        .filter(process -> process.getCounter(CounterNames.CONFLICTING_LOG) == 0)
        .map(process -> results.get(process.member().index()).status())
        .filter(Objects::nonNull)
        .toList();
  }

  /** A replica that has not caught up may not know yet that it is conflicting. */
  private static List<ReplicaStatus> selectCurrent(List<ReplicaStatus> statuses) {
    List<ReplicaStatus> synced =
        statuses.stream().filter(status -> status.state() == ReplicaState.SYNCED).toList();
    return synced.isEmpty() ? statuses : synced;
  }

  private ClusterStatus createStatus() {
    long followerCount =
        statuses.stream()
            .filter(status -> status.state() == ReplicaState.SYNCED && status.hasSequencer())
            .count();
    // A replica with a full disk, or whose votes are lost, still answers as a synced follower.
    long voterCount =
        observedLeader == null
            ? followerCount
            : Math.min(followerCount, observedLeader.getCounter(CounterNames.SYNCED_REPLICAS));
    boolean hasQuorum = voterCount >= Limits.QUORUM_SIZE;
    long epoch =
        observedLeader == null ? getFollowedEpoch() : observedLeader.getCounter(CounterNames.EPOCH);
    String leaderName =
        observedLeader != null
            ? observedLeader.member().getName()
            : hasQuorum ? findRemoteLeader((int) epoch) : null;
    addOutageCauses(leaderName, voterCount);
    boolean hasOutageCause = !problems.isEmpty();
    boolean areAllClientsUnserved = observedLeader != null && addUnservedClients(observedLeader);
    boolean isAvailable = !hasOutageCause && !areAllClientsUnserved;
    if (observedLeader != null && isWithoutGateway(observedLeader)) {
      problems.add(
          leaderName
              + " reaches no gateway, so the firms of network lanes cannot trade: check the gateways and their ingress ports");
    }
    if (voterCount < Math.min(followerCount, countAbleReplicas())) {
      problems.add(
          "%s gets votes from only %d of %d synced replicas: check their disks and links"
              .formatted(leaderName, voterCount, followerCount));
    }

    // The replicas' answers are one moment's view, and the leader's counters are a later one's.
    long finalStep = getFinalStep(processes, results);
    List<ClusterStatus.Replica> replicas =
        selectProcesses(Role.REPLICA).stream()
            .map(process -> describeReplica(process, finalStep, isAvailable))
            .toList();
    List<ClusterStatus.Responder> sequencers = describeResponders(Role.SEQUENCER, leaderName);
    List<ClusterStatus.Responder> guards = describeResponders(Role.GUARD, leaderName);
    List<ClusterStatus.Responder> gateways = describeResponders(Role.GATEWAY, leaderName);
    return new ClusterStatus(
        !isAvailable ? Health.UNAVAILABLE : problems.isEmpty() ? Health.HEALTHY : Health.DEGRADED,
        problems,
        selectCurrent(statuses).stream()
            .max(Comparator.comparingLong(ReplicaStatus::appliedStep))
            .filter(ReplicaStatus::isHalted)
            .isPresent(),
        leaderName,
        epoch,
        observedLeader == null
            ? finalStep
            : Math.max(finalStep, observedLeader.getCounter(CounterNames.FINAL_STEP)),
        observedLeader == null
            ? null
            : Math.max(
                0,
                observedLeader.getCounter(CounterNames.LAST_STEP)
                    - observedLeader.getCounter(CounterNames.FINAL_STEP)),
        replicas,
        sequencers,
        guards,
        gateways);
  }

  /** Adds the reasons why no step can become final, the root cause first. */
  private void addOutageCauses(@Nullable String leaderName, long voterCount) {
    List<String> fullNames =
        selectProcesses(Role.REPLICA).stream()
            .filter(process -> process.getCounter(CounterNames.DISK_FULL) != 0)
            .map(process -> process.member().getName())
            .toList();
    long ableCount = countAbleReplicas();
    if (ableCount < Limits.QUORUM_SIZE) {
      problems.add(
          "no quorum: %d replicas can vote, and %d are needed%s"
              .formatted(
                  ableCount,
                  Limits.QUORUM_SIZE,
                  fullNames.isEmpty()
                      ? ""
                      : "; the disk is full on " + String.join(", ", fullNames)));
    } else if (leaderName != null && voterCount < Limits.QUORUM_SIZE) {
      problems.add(
          "no quorum: %d replicas vote for %s, and %d are needed"
              .formatted(voterCount, leaderName, Limits.QUORUM_SIZE));
    }
    if (leaderName == null) {
      problems.add("no sequencer is active");
    }
    if (problems.isEmpty() && observedLeader != null) {
      addStallCauses(observedLeader);
    }
  }

  /** Returns whether those clients make the venue unavailable. */
  private boolean addUnservedClients(ProcessObservation leader) {
    var unserved = new UnservedClients(leader, selectProcesses(Role.SEQUENCER));
    problems.addAll(unserved.describeDirectories());
    return unserved.isOutage();
  }

  private void addStallCauses(ProcessObservation leader) {
    String name = leader.member().getName();
    switch (Stall.get((short) leader.getCounter(CounterNames.STALL))) {
      case FINALITY ->
          problems.add(
              "no step has become final for a second: check the disks of the replicas whose flushed step is below the last step of "
                  + name);
      case CUTOFF ->
          problems.add(
              name
                  + " applies nothing, because the cutoff in its lane directory is not the present time: stop the processes of its host and delete the directory");
      case REQUESTS ->
          problems.add(
              name + " applies nothing: every request of the last second or more was BUSY");
      default -> {}
    }
  }

  /** Returns the count of synced replicas that would vote for an active sequencer. */
  private long countAbleReplicas() {
    return selectProcesses(Role.REPLICA).stream()
        .filter(
            process -> {
              ReplicaStatus status = results.get(process.member().index()).status();
              return status != null
                  && status.state() == ReplicaState.SYNCED
                  && process.getCounter(CounterNames.DISK_FULL) == 0
                  && process.getCounter(CounterNames.CONFLICTING_LOG) == 0;
            })
        .count();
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

  /** Guesses from the epoch, for a sequencer whose counters neither this host nor a replica has. */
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
          process.state() == ProcessState.RUNNING
              || process.state() == ProcessState.REMOTE
              || process.state() == ProcessState.UNKNOWN;
      String state = isUnreachable ? "unreachable" : EnumNames.toLowerCase(process.state());
      problems.add(isUnreachable ? result.failure() : name + " is " + state);
      return new ClusterStatus.Replica(name, process.host(), state, null);
    }
    String state = EnumNames.toLowerCase(status.state());
    if (process.getCounter(CounterNames.DISK_FULL) != 0) {
      state = "disk-full";
      problems.add(name + " does not vote, because its disk is full");
    } else if (process.getCounter(CounterNames.CONFLICTING_LOG) != 0) {
      state = "conflicting";
      problems.add(
          name
              + " does not vote, because it has final blocks that the active epoch lacks: it may hold their only copy, so keep its directory");
    } else if (status.state() != ReplicaState.SYNCED) {
      problems.add(
          name + " is " + EnumNames.toLowerCase(status.state()) + " and has not caught up");
    } else if (process.getCounter(RelayedObservations.DAMAGED_LOG) != 0) {
      state = "damaged";
      problems.add(
          name
              + " has damaged final blocks, which it repairs once four replicas are synced and none is catching up");
    } else if (process.getCounter(RelayedObservations.BACKFILLING) != 0) {
      state = "backfilling";
      problems.add(
          name
              + " votes, but is still fetching the older blocks: erase no other disk yet, and start each replica that is down, on an empty disk if its own is lost");
    } else if (isAvailable && !status.hasSequencer()) {
      problems.add(name + " receives no heartbeat from the active sequencer");
    } else if (process.state() == ProcessState.LAGGING) {
      state = "lagging";
      problems.add(
          name
              + " did not flush and apply the final steps within the timeout: check its disk, links and CPUs");
    } else if (status.areKeysUnconfirmed()
        || process.getCounter(FeedAgents.KEYS_UNCONFIRMED_COUNTER) != 0) {
      problems.add(
          name
              + " refuses the keys of firms and lanes until it has the public.keys of `novara key confirm`");
    }
    return new ClusterStatus.Replica(
        name,
        process.host(),
        state,
        new ClusterStatus.Positions(
            status.promisedEpoch(),
            status.flushedStep(),
            status.finalStep(),
            status.appliedStep(),
            status.snapshotStep(),
            Math.max(0, finalStep - status.flushedStep())));
  }

  private List<ClusterStatus.Responder> describeResponders(Role role, @Nullable String leaderName) {
    return selectProcesses(role).stream()
        .map(process -> describeResponder(process, leaderName))
        .toList();
  }

  private ClusterStatus.Responder describeResponder(
      ProcessObservation process, @Nullable String leaderName) {
    String name = process.member().getName();
    String state = EnumNames.toLowerCase(process.state());
    if (process.getCounter(RelayedObservations.FILES_DELETED) != 0) {
      problems.add(
          name
              + " runs, but its files in shared memory were deleted, so no new client can reach it: stop all processes of its host, and start them again");
    }
    if (process.state() == ProcessState.UNKNOWN) {
      problems.add(name + " has no counters file, and may be running or stopped");
    } else if (process.state() != ProcessState.RUNNING && process.state() != ProcessState.REMOTE) {
      problems.add(name + " is " + state);
    } else if (process.member().role() == Role.GATEWAY) {
      state = addGatewayProblems(process, leaderName);
    } else if (process.state() == ProcessState.RUNNING
        && process.member().role() == Role.SEQUENCER) {
      state = name.equals(leaderName) ? "active" : "standby";
      if (observedLeader != null && !name.equals(leaderName)) {
        addStandbyProblems(process, observedLeader);
      }
      for (var lane : process.getCountersByLabel(LaneFileMappings.DETACHED).entrySet()) {
        if (lane.getValue() != 0) {
          problems.add(
              "%s has detached lane %s: stop what modifies its files, or free space on their tmpfs"
                  .formatted(name, lane.getKey()));
        }
      }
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

  /** Returns the state of a gateway whose process runs, or is on another host. */
  private String addGatewayProblems(ProcessObservation gateway, @Nullable String leaderName) {
    for (GatewayFault fault : GatewayFault.values()) {
      if (gateway.hasFault(fault)) {
        problems.add(gateway.member().getName() + " " + describeFault(fault, leaderName));
      }
    }
    if (gateway.hasFault(GatewayFault.BLOCKED)) {
      return EnumNames.toLowerCase(ProcessState.PAUSED);
    }
    if (gateway.hasFault(GatewayFault.NO_LINK) && gateway.state() == ProcessState.REMOTE) {
      return EnumNames.toLowerCase(ProcessState.UNREACHABLE);
    }
    return EnumNames.toLowerCase(
        gateway.hasFault(GatewayFault.BEHIND) ? ProcessState.LAGGING : gateway.state());
  }

  private static String describeFault(GatewayFault fault, @Nullable String leaderName) {
    return switch (fault) {
      case NO_LINK ->
          "has no link to "
              + Objects.requireNonNullElse(leaderName, "the last active sequencer")
              + ": check its host and its ingress ports";
      case BLOCKED ->
          "is paused, and answers no FIX session of some lanes: check the disk of its cache";
      case NO_FEED ->
          "has no feed for some of its lanes, and sends no reports for them: check their keys, and its routes to the replicas' feed ports";
      case BEHIND -> "answers no Logon of some lanes until its cache has caught up with the log";
      case CERTIFICATE_EXPIRED ->
          "has an expired certificate, so no firm can connect: replace tls.crt, and restart it";
    };
  }

  /** A fault that the leader shares has its own line. */
  private void addStandbyProblems(ProcessObservation standby, ProcessObservation leader) {
    String name = standby.member().getName();
    long replicaCount = standby.getCounter(CounterNames.SYNCED_REPLICAS);
    if (replicaCount < Limits.QUORUM_SIZE
        && leader.getCounter(CounterNames.SYNCED_REPLICAS) >= Limits.QUORUM_SIZE) {
      problems.add(
          "%s cannot take over, because it reaches only %d synced replicas: check its links"
              .formatted(name, replicaCount));
    }
    if (standby.getCounter(RelayedObservations.WITHOUT_GATEWAY) != 0 && !isWithoutGateway(leader)) {
      problems.add(
          name
              + " reaches no gateway, so it cannot take over the firms of network lanes: check its links");
    }
  }

  private static boolean isWithoutGateway(ProcessObservation sequencer) {
    return sequencer.getCounter(RelayedObservations.WITHOUT_GATEWAY) != 0
        || sequencer.getCountersByLabel(INGRESS_GATEWAYS).containsValue(0L);
  }

  private List<ProcessObservation> selectProcesses(Role role) {
    return processes.stream().filter(process -> process.member().role() == role).toList();
  }
}
