package dev.novara.bench.command;

import dev.novara.bench.fault.Fault;
import dev.novara.bench.workload.Workload;
import dev.novara.cluster.launch.LocalClusterOptions;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.Ranges;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The shards of a fresh cluster whose lanes are all network lanes, and their part of the spare
 * CPUs.
 *
 * @param remainingCpus the spare CPUs that are left for the generator
 */
record NetworkPlan(
    int shardCount,
    int gatewayCount,
    List<Integer> ingressCpus,
    List<Integer> gatewayCpus,
    List<Integer> remainingCpus) {
  private static final int MAX_DEFAULT_SHARD_COUNT = 4;

  /** The clients pay as much for TLS and sockets as the gateways, and also generate the load. */
  private static final double GENERATOR_CPUS_PER_SHARD = 1.5;

  static NetworkPlan choosePlan(List<Integer> spareCpus, int laneCount, RunOptions options) {
    int cpusPerShard = 1 + options.gatewayCount;
    int fittingCount = (int) (spareCpus.size() / (cpusPerShard + GENERATOR_CPUS_PER_SHARD));
    int shardCount =
        options.ingressThreadCount != null
            ? options.ingressThreadCount
            : Math.clamp(fittingCount, 1, Math.min(laneCount, MAX_DEFAULT_SHARD_COUNT));
    Ranges.checkRange("--ingress-threads", shardCount, 1, laneCount);
    int usedCount = shardCount * cpusPerShard;
    return usedCount >= spareCpus.size()
        ? new NetworkPlan(shardCount, options.gatewayCount, List.of(), List.of(), spareCpus)
        : new NetworkPlan(
            shardCount,
            options.gatewayCount,
            spareCpus.subList(0, shardCount),
            spareCpus.subList(shardCount, usedCount),
            spareCpus.subList(usedCount, spareCpus.size()));
  }

  /** Refuses what only a client on a lane can do. */
  static void checkRun(Workload workload, List<Fault> faults) {
    if (!workload.faultyLanes().skewed().isEmpty()) {
      throw new NovaraException(
          "faulty_lanes.skewed needs --via lanes: a remote request has no timestamp");
    }
    if (faults.stream()
        .anyMatch(
            fault ->
                fault.target() == Fault.Target.CLIENT && fault.action() == Fault.Action.KILL)) {
      throw new NovaraException("kill:client needs --via lanes: a remote client has no state file");
    }
  }

  /** Refuses a running cluster whose lanes do not all suit {@code via}. */
  static void checkCluster(ClusterConfig config, Via via) {
    for (int lane = 0; lane < config.venue().laneCount(); lane++) {
      if (config.isNetworkLane(lane) != (via == Via.BINARY)) {
        throw new NovaraException(
            "--via binary needs a cluster with only network lanes, and --via lanes one without any, but lane %d is %s"
                .formatted(lane, config.isNetworkLane(lane) ? "a network lane" : "local"));
      }
    }
  }

  /** A commit trace would time a remote request only up to its commit, so it is turned off. */
  void configureCluster(LocalClusterOptions cluster, int laneCount, List<Integer> sharedCpus) {
    cluster
        .setNetworkLanes(IntStream.range(0, laneCount).boxed().toList(), gatewayCount)
        .setIngressThreads(shardCount, ingressCpus)
        .setGatewayCpus(
            gatewayCpus.isEmpty()
                ? List.of()
                : Stream.concat(gatewayCpus.stream(), sharedCpus.stream()).toList())
        .setCommitTraceEnabled(false);
  }
}
