package dev.novara.bench.command;

import dev.novara.bench.fault.Fault;
import dev.novara.bench.workload.Workload;
import dev.novara.cluster.launch.LocalClusterOptions;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.Ranges;
import dev.novara.protocol.ingress.IngressShards;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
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
    if (options.via == Via.FIX) {
      return chooseFixPlan(spareCpus, options);
    }
    int cpusPerShard = 1 + options.gatewayCount;
    int fittingCount = (int) (spareCpus.size() / (cpusPerShard + GENERATOR_CPUS_PER_SHARD));
    int shardCount =
        options.ingressThreadCount != null
            ? options.ingressThreadCount
            : Math.clamp(fittingCount, 1, Math.min(laneCount, MAX_DEFAULT_SHARD_COUNT));
    Ranges.checkRange(
        "--ingress-threads", shardCount, 1, Math.min(laneCount, IngressShards.MAX_SHARDS));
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

  /** A FIX gateway has many threads, and needs more CPUs for a request than its client. */
  private static NetworkPlan chooseFixPlan(List<Integer> spareCpus, RunOptions options) {
    int shardCount = Objects.requireNonNullElse(options.ingressThreadCount, 1);
    int firstGeneratorIndex = spareCpus.size() - Math.max(1, spareCpus.size() / 4);
    return firstGeneratorIndex <= shardCount
        ? new NetworkPlan(shardCount, options.gatewayCount, List.of(), List.of(), spareCpus)
        : new NetworkPlan(
            shardCount,
            options.gatewayCount,
            spareCpus.subList(0, shardCount),
            spareCpus.subList(shardCount, firstGeneratorIndex),
            spareCpus.subList(firstGeneratorIndex, spareCpus.size()));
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

  /** Refuses a running cluster unless every firm can use {@code via} at every gateway. */
  static void checkCluster(ClusterConfig config, Via via) {
    if (via == Via.FIX
        && config.gateways().stream()
            .anyMatch(gateway -> gateway.tickSize().compareTo(BigDecimal.ONE) != 0)) {
      throw new NovaraException("--via fix needs a tick_size of 1");
    }
    if (config.listNetworkLanes().size() < config.venue().laneCount()
        || (via == Via.BINARY
            && config.gateways().stream().anyMatch(gateway -> gateway.binaryPort() == 0))) {
      throw new NovaraException(
          "--via needs gateways that serve all lanes, for binary with a binary_port, but they serve "
              + config.listNetworkLanes());
    }
  }

  /** A commit trace would time a remote request only up to its commit, so it is turned off. */
  void configureCluster(LocalClusterOptions cluster, int laneCount, List<Integer> sharedCpus) {
    cluster
        .setGatewayLanes(IntStream.range(0, laneCount).boxed().toList(), gatewayCount)
        .setIngressThreads(shardCount, ingressCpus)
        .setGatewayCpus(
            gatewayCpus.isEmpty()
                ? List.of()
                : Stream.concat(gatewayCpus.stream(), sharedCpus.stream()).toList())
        .setCommitTraceEnabled(false);
  }
}
