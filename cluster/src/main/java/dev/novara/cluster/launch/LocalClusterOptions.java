package dev.novara.cluster.launch;

import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.Limits;
import dev.novara.protocol.VenueLimit;
import dev.novara.protocol.VenueSettings;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The settings of a new cluster, from which its configuration is derived. */
public final class LocalClusterOptions {
  public static final int PORT_COUNT = 2 * Limits.REPLICA_COUNT + 3;

  /** Not /tmp, which is often a tmpfs, where a flush costs nothing. */
  public static final Path DEFAULT_PARENT_DIRECTORY =
      Path.of(System.getenv().getOrDefault("TMPDIR", "/var/tmp"));

  private static final String HOST = "127.0.0.1";

  private final VenueSettings venue;
  private final CpuLayout layout;
  private Map<VenueLimit, Long> limits = Map.of();
  private int boundNanos;
  private long electionTimeoutNanos;
  private long snapshotIntervalSteps = ClusterConfig.DEFAULT_SNAPSHOT_INTERVAL_STEPS;
  private boolean isFreezeForecastEnabled = ClusterConfig.DEFAULT_FREEZE_FORECAST;
  private boolean isCommitTraceEnabled;
  private boolean isKeepingFiles;
  private List<Integer> gatewayLanes = List.of();
  private int gatewayCount;
  private int laneDirectoryCount = 1;
  private int ingressThreadCount = 1;
  private List<Integer> ingressCpus = List.of();
  private List<Integer> gatewayCpus = List.of();
  private ServerCommands serverCommands = ServerCommands.PRODUCTION;
  private Path parentDirectory = DEFAULT_PARENT_DIRECTORY;

  /** The bounds and the election timeout default to those of {@code layout}. */
  public LocalClusterOptions(VenueSettings venue, CpuLayout layout) {
    this.venue = venue;
    this.layout = layout;
    boundNanos = layout.getBoundNanos();
    electionTimeoutNanos = layout.getElectionTimeoutNanos();
  }

  /** Sets the initial limits. By default there are none, and the log starts with no step. */
  public LocalClusterOptions setLimits(Map<VenueLimit, Long> limits) {
    this.limits = limits;
    return this;
  }

  /** The cluster file rounds it up to microseconds. */
  public LocalClusterOptions setBoundNanos(int boundNanos) {
    this.boundNanos = boundNanos;
    return this;
  }

  public LocalClusterOptions setElectionTimeoutNanos(long electionTimeoutNanos) {
    this.electionTimeoutNanos = electionTimeoutNanos;
    return this;
  }

  public LocalClusterOptions setSnapshotIntervalSteps(long snapshotIntervalSteps) {
    this.snapshotIntervalSteps = snapshotIntervalSteps;
    return this;
  }

  public LocalClusterOptions setFreezeForecastEnabled(boolean isEnabled) {
    isFreezeForecastEnabled = isEnabled;
    return this;
  }

  public LocalClusterOptions setCommitTraceEnabled(boolean isEnabled) {
    isCommitTraceEnabled = isEnabled;
    return this;
  }

  /** Adds one gateway that serves {@code lanes}, unless they are none. */
  public LocalClusterOptions setGatewayLanes(List<Integer> lanes) {
    return setGatewayLanes(lanes, 1);
  }

  /** Adds {@code count} gateways that each serve all {@code lanes}, unless they are none. */
  public LocalClusterOptions setGatewayLanes(List<Integer> lanes, int count) {
    gatewayLanes = lanes;
    gatewayCount = lanes.isEmpty() ? 0 : count;
    return this;
  }

  /** Sets the count of ingress threads in each sequencer, and the CPUs of the first ones. */
  public LocalClusterOptions setIngressThreads(int threadCount, List<Integer> cpus) {
    ingressThreadCount = threadCount;
    ingressCpus = cpus;
    return this;
  }

  /** Deals the sequencers and guards to {@code count} lane directories, as to that many hosts. */
  public LocalClusterOptions setLaneDirectoryCount(int count) {
    laneDirectoryCount = count;
    return this;
  }

  /** Sets the CPUs that all gateways share. */
  public LocalClusterOptions setGatewayCpus(List<Integer> cpus) {
    gatewayCpus = cpus;
    return this;
  }

  /** Keeps the cluster file, keys, replica directories and logs after the cluster stops. */
  public LocalClusterOptions setKeepingFiles(boolean isKeepingFiles) {
    this.isKeepingFiles = isKeepingFiles;
    return this;
  }

  /** Sets the directory in which the cluster's own directory is created. */
  public LocalClusterOptions setParentDirectory(Path parentDirectory) {
    this.parentDirectory = parentDirectory;
    return this;
  }

  public LocalClusterOptions setServerCommands(ServerCommands serverCommands) {
    this.serverCommands = serverCommands;
    return this;
  }

  /** Returns a configuration whose processes are all on the loopback address. */
  public ClusterConfig createConfig(Path dataDirectory, Path memoryDirectory) {
    return createConfig(
        dataDirectory,
        memoryDirectory,
        HOST,
        Collections.nCopies(Limits.REPLICA_COUNT, HOST),
        FreePorts.findPorts(getPortCount()));
  }

  /**
   * Returns a configuration with keys and replicas below {@code dataDirectory}, and lanes and
   * counters below {@code memoryDirectory}.
   *
   * @param ports the five replicas' ports, their feed ports, and the ports of each gateway
   */
  public ClusterConfig createConfig(
      Path dataDirectory,
      Path memoryDirectory,
      String sequencerHost,
      List<String> replicaHosts,
      List<Integer> ports) {
    return new ClusterConfig(
        venue,
        limits,
        boundNanos,
        layout.getFinalityBoundNanos(),
        dataDirectory.resolve("keys"),
        memoryDirectory.resolve("counters"),
        layout.idleMode(),
        electionTimeoutNanos,
        snapshotIntervalSteps,
        isFreezeForecastEnabled,
        isCommitTraceEnabled ? memoryDirectory.resolve("trace") : null,
        layout.backgroundCpus(),
        IntStream.range(0, Limits.REPLICA_COUNT)
            .mapToObj(
                index ->
                    new ClusterConfig.Replica(
                        replicaHosts.get(index),
                        ports.get(index),
                        ports.get(Limits.REPLICA_COUNT + index),
                        dataDirectory.resolve("replica" + index),
                        layout.replicaCpus()))
            .toList(),
        IntStream.range(0, layout.sequencerCpus().size())
            .mapToObj(
                index ->
                    new ClusterConfig.Sequencer(
                        sequencerHost,
                        getLaneDirectory(memoryDirectory, index),
                        layout.sequencerCpus().get(index),
                        ingressCpus))
            .toList(),
        IntStream.range(0, layout.guardCpus().size())
            .mapToObj(
                index ->
                    new ClusterConfig.Guard(
                        sequencerHost,
                        getLaneDirectory(memoryDirectory, index),
                        layout.guardCpus().get(index)))
            .toList(),
        IntStream.range(0, gatewayCount)
            .mapToObj(index -> createGateway(index, sequencerHost, dataDirectory, ports))
            .toList());
  }

  /** Returns the count of ports that {@link #createConfig} needs. */
  public int getPortCount() {
    return 2 * Limits.REPLICA_COUNT + gatewayCount * countGatewayPorts();
  }

  private Path getLaneDirectory(Path memoryDirectory, int memberIndex) {
    int index = memberIndex % laneDirectoryCount;
    return memoryDirectory.resolve(index == 0 ? "lanes" : "lanes" + index);
  }

  private int countGatewayPorts() {
    return 2 + ingressThreadCount;
  }

  private ClusterConfig.Gateway createGateway(
      int index, String host, Path dataDirectory, List<Integer> allPorts) {
    int firstIndex = 2 * Limits.REPLICA_COUNT + index * countGatewayPorts();
    List<Integer> ports = allPorts.subList(firstIndex, firstIndex + countGatewayPorts());
    return new ClusterConfig.Gateway(
        host,
        ports.getFirst(),
        dataDirectory.resolve("gateway" + index),
        gatewayLanes,
        ClusterConfig.Gateway.DEFAULT_SYMBOL,
        "",
        BigDecimal.ONE,
        gatewayCpus,
        ports.get(1),
        ports.stream().skip(2).toList());
  }

  ServerCommands getServerCommands() {
    return serverCommands;
  }

  boolean isKeepingFiles() {
    return isKeepingFiles;
  }

  Path getParentDirectory() {
    return parentDirectory;
  }
}
