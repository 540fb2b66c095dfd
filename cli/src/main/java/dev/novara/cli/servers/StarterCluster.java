package dev.novara.cli.servers;

import static java.util.Objects.requireNonNullElse;

import dev.novara.cluster.config.ClusterFile;
import dev.novara.cluster.config.ClusterFileWriter;
import dev.novara.cluster.launch.CpuLayout;
import dev.novara.cluster.launch.InterruptCpus;
import dev.novara.cluster.launch.LocalCluster;
import dev.novara.cluster.launch.LocalClusterOptions;
import dev.novara.platform.thread.HostCpus;
import dev.novara.protocol.Limits;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.Ranges;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.ingress.IngressShards;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of a new cluster file, as a picocli mixin. */
final class StarterCluster {
  private static final int FIRST_PORT = 7400;
  private static final int MAX_GATEWAYS = 16;

  /** The examples of the documentation use the first lanes, so a gateway leaves them free. */
  private static final int EXAMPLE_LANE_COUNT = 4;

  @Option(
      names = "--lanes",
      paramLabel = "N",
      description = "Lanes of a new cluster. Default: ${DEFAULT-VALUE}.")
  private int laneCount = 49;

  @Option(
      names = "--firms",
      paramLabel = "N",
      description = "Firms of a new cluster. Default: ${DEFAULT-VALUE}.")
  private int firmCount = 300;

  @Option(
      names = "--book-capacity",
      paramLabel = "N",
      description = "Most resting orders of a new cluster. Default: ${DEFAULT-VALUE}.")
  private int bookCapacity = 1_000_000;

  @Option(
      names = "--sleep",
      description =
          "Lets the threads of a new cluster sleep, under wide bounds. This is the default with too few CPUs.")
  private boolean isSleeping;

  @Option(
      names = "--gateway-lanes",
      paramLabel = "N",
      description =
          "How many of the last lanes of a new cluster are traded through its gateways, over FIX or the binary protocol. Default: 1, or with up to 4 lanes 0, which is no gateway.")
  private @Nullable Integer gatewayLaneCount;

  @Option(
      names = "--gateways",
      paramLabel = "N",
      description =
          "Gateways of a new cluster, each of which serves all --gateway-lanes. Default: ${DEFAULT-VALUE}.")
  private int gatewayCount = 1;

  @Option(
      names = "--ingress-threads",
      paramLabel = "N",
      description =
          "Threads of each sequencer and gateway that share the --gateway-lanes. Default: ${DEFAULT-VALUE}.")
  private int ingressThreadCount = 1;

  @Option(
      names = "--no-limits",
      description =
          "Gives a new cluster no limits, no price band and no book reserve, for benchmarks.")
  private boolean hasNoLimits;

  LocalClusterOptions createOptions() {
    return createOptions(
        CpuLayout.chooseForLocalCluster(HostCpus.LOCAL.findSpinnableCpus()),
        CpuLayout.MIN_LOCAL_CLUSTER_CPUS);
  }

  /** Writes the file of a cluster on this host. */
  void writeFile(Path file) {
    ClusterFileWriter.write(
        file, createOptions().createConfig(getDataDirectory(file), createMemoryPath()));
  }

  /** Writes the file of a cluster whose sequencers are on this host, and whose replicas are not. */
  void writeFile(Path file, String sequencerHost, List<String> replicaHosts) {
    if (replicaHosts.size() != Limits.REPLICA_COUNT
        || replicaHosts.stream().anyMatch(String::isBlank)) {
      throw new NovaraException(
          "--replica-hosts must name " + Limits.REPLICA_COUNT + " hosts, but is " + replicaHosts);
    }
    CpuLayout layout =
        CpuLayout.chooseForSequencerHost(HostCpus.LOCAL.findSpinnableCpus())
            .moveRespondersOff(InterruptCpus.findCpus());
    LocalClusterOptions options = createOptions(layout, CpuLayout.MIN_SEQUENCER_HOST_CPUS);
    List<Integer> ports =
        IntStream.range(FIRST_PORT, FIRST_PORT + options.getPortCount()).boxed().toList();
    ClusterFileWriter.write(
        file,
        options.createConfig(
            getDataDirectory(file), createMemoryPath(), sequencerHost, replicaHosts, ports));
  }

  private LocalClusterOptions createOptions(CpuLayout layout, int minimumCpuCount) {
    var venue = new VenueSettings(laneCount, firmCount, bookCapacity);
    if (!isSleeping && !layout.isDedicated()) {
      System.err.println(CpuLayout.describeSleepingMode(minimumCpuCount));
    }
    int networkLaneCount =
        requireNonNullElse(
            gatewayLaneCount, laneCount > EXAMPLE_LANE_COUNT || gatewayCount > 1 ? 1 : 0);
    Ranges.checkRange("--gateway-lanes", networkLaneCount, 0, laneCount);
    Ranges.checkRange("--gateways", gatewayCount, 1, networkLaneCount == 0 ? 1 : MAX_GATEWAYS);
    Ranges.checkRange(
        "--ingress-threads",
        ingressThreadCount,
        1,
        Math.clamp(networkLaneCount, 1, IngressShards.MAX_SHARDS));
    return new LocalClusterOptions(venue, isSleeping ? CpuLayout.createSleeping() : layout)
        .setGatewayLanes(
            IntStream.range(laneCount - networkLaneCount, laneCount).boxed().toList(), gatewayCount)
        .setIngressThreads(ingressThreadCount, List.of())
        .setLimits(hasNoLimits ? Map.of() : ClusterFile.getDefaultLimits());
  }

  private static Path getDataDirectory(Path file) {
    return file.toAbsolutePath().normalize().resolveSibling("data");
  }

  private static Path createMemoryPath() {
    return LocalCluster.SHARED_MEMORY_DIRECTORY.resolve(LocalCluster.createUniqueName());
  }
}
