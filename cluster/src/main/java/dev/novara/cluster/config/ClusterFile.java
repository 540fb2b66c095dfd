package dev.novara.cluster.config;

import static java.util.Objects.requireNonNullElse;

import dev.novara.platform.thread.CpuAffinity;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.Limits;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.Ranges;
import dev.novara.protocol.VenueLimit;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.ingress.IngressShards;
import dev.novara.protocol.lane.LaneSettings;
import dev.novara.protocol.runtime.IdleMode;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The keys of a cluster file, with their defaults and checks. See docs/configuration.md. */
public final class ClusterFile {
  static final int NANOS_PER_MICRO = 1_000;
  static final int NANOS_PER_MILLI = 1_000_000;

  private static final int MIN_BOUND_MICROS =
      Math.ceilDiv(LaneSettings.MIN_BOUND_NANOS, NANOS_PER_MICRO);
  private static final int MAX_BOUND_MICROS = 1_000_000;
  private static final int MAX_FINALITY_BOUND_MILLIS = 2_000;
  private static final int MAX_ELECTION_TIMEOUT_MILLIS = 60_000;
  private static final int MAX_PORT = 65_535;
  private static final int MAX_SEQUENCERS = 16;

  /** The round, encoder and replication threads. */
  private static final int MAX_SEQUENCER_THREADS = 3;

  private ClusterFile() {}

  /** Returns the limits of a file without a {@code [limits]} table. */
  public static Map<VenueLimit, Long> getDefaultLimits() {
    return LimitsTable.DEFAULT.createLimits();
  }

  public static ClusterConfig read(Path file) {
    return TomlFile.read(file, Root.class).createConfig();
  }

  record Root(
      Path keyDirectory,
      Path countersDirectory,
      @Nullable Integer boundUs,
      @Nullable Integer finalityBoundMs,
      @Nullable IdleMode idleMode,
      @Nullable Integer electionTimeoutMs,
      @Nullable Long snapshotIntervalSteps,
      @Nullable Boolean freezeForecast,
      @Nullable Path commitTraceDirectory,
      @Nullable List<Integer> backgroundCpus,
      Venue venue,
      @Nullable LimitsTable limits,
      List<Replica> replica,
      List<Sequencer> sequencer,
      List<Guard> guard,
      @Nullable List<Gateway> gateway) {
    Root {
      checkRange("bound_us", boundUs, MIN_BOUND_MICROS, MAX_BOUND_MICROS);
      checkRange("finality_bound_ms", finalityBoundMs, 1, MAX_FINALITY_BOUND_MILLIS);
      checkRange("election_timeout_ms", electionTimeoutMs, 1, MAX_ELECTION_TIMEOUT_MILLIS);
      checkRange("snapshot_interval_steps", snapshotIntervalSteps, 1, Long.MAX_VALUE);
      checkCpus("background_cpus", backgroundCpus);
      if (replica.size() != Limits.REPLICA_COUNT) {
        throw new NovaraException(
            "expected "
                + Limits.REPLICA_COUNT
                + " [[replica]] tables, but found "
                + replica.size());
      }
      checkRange("the count of [[sequencer]] tables", sequencer.size(), 1, MAX_SEQUENCERS);
      var unused = requireNonNullElse(limits, LimitsTable.DEFAULT).createLimits();
      checkReplicasAreDistinct(replica);
      checkLaneDirectories(sequencer, guard);
      checkResponderCpusAreDistinct(sequencer, guard);
      checkGateways(requireNonNullElse(gateway, List.of()), venue, sequencer);
    }

    ClusterConfig createConfig() {
      return new ClusterConfig(
          venue.createSettings(),
          requireNonNullElse(limits, LimitsTable.DEFAULT).createLimits(),
          boundUs == null ? ClusterConfig.DEFAULT_BOUND_NANOS : boundUs * NANOS_PER_MICRO,
          finalityBoundMs == null
              ? ClusterConfig.DEFAULT_FINALITY_BOUND_NANOS
              : finalityBoundMs * NANOS_PER_MILLI,
          keyDirectory,
          countersDirectory,
          requireNonNullElse(idleMode, IdleMode.SPIN),
          electionTimeoutMs == null
              ? ClusterConfig.DEFAULT_ELECTION_TIMEOUT_NANOS
              : (long) electionTimeoutMs * NANOS_PER_MILLI,
          requireNonNullElse(snapshotIntervalSteps, ClusterConfig.DEFAULT_SNAPSHOT_INTERVAL_STEPS),
          requireNonNullElse(freezeForecast, ClusterConfig.DEFAULT_FREEZE_FORECAST),
          commitTraceDirectory,
          requireNonNullElse(backgroundCpus, List.of()),
          replica.stream().map(Replica::createConfig).toList(),
          sequencer.stream().map(Sequencer::createConfig).toList(),
          guard.stream().map(Guard::createConfig).toList(),
          gateway == null
              ? List.of()
              : gateway.stream().map(entry -> entry.createConfig(sequencer.getFirst())).toList());
    }
  }

  record Venue(int lanes, int firms, int bookCapacity) {
    Venue {
      var unused = new VenueSettings(lanes, firms, bookCapacity);
    }

    VenueSettings createSettings() {
      return new VenueSettings(lanes, firms, bookCapacity);
    }
  }

  record Replica(
      String host,
      int port,
      int feedPort,
      Path directory,
      @Nullable List<Integer> cpus,
      @Nullable Integer writeUnitKib) {
    Replica {
      checkRange("port", port, 1, MAX_PORT);
      checkRange("feed_port", feedPort, 1, MAX_PORT);
      checkRange(
          "write_unit_kib",
          writeUnitKib,
          Limits.MIN_WRITE_UNIT_BYTES >> 10,
          Limits.MAX_WRITE_UNIT_BYTES >> 10);
      checkCpus("cpus", cpus);
    }

    ClusterConfig.Replica createConfig() {
      return new ClusterConfig.Replica(
          host,
          port,
          feedPort,
          directory,
          requireNonNullElse(cpus, List.of()),
          writeUnitKib == null ? Limits.MIN_WRITE_UNIT_BYTES : writeUnitKib << 10);
    }
  }

  record Sequencer(
      String host,
      Path laneDirectory,
      @Nullable List<Integer> cpus,
      @Nullable List<Integer> ingressCpus) {
    Sequencer {
      checkCpus("cpus", cpus);
      checkCpus("ingress_cpus", ingressCpus);
      checkRange("the length of cpus", cpus == null ? 0 : cpus.size(), 0, MAX_SEQUENCER_THREADS);
    }

    ClusterConfig.Sequencer createConfig() {
      return new ClusterConfig.Sequencer(
          host,
          laneDirectory,
          requireNonNullElse(cpus, List.of()),
          requireNonNullElse(ingressCpus, List.of()));
    }
  }

  record Guard(String host, Path laneDirectory, @Nullable Integer cpu) {
    Guard {
      checkRange("cpu", cpu, 0, CpuAffinity.MAX_CPUS - 1);
    }

    ClusterConfig.Guard createConfig() {
      return new ClusterConfig.Guard(
          host, laneDirectory, requireNonNullElse(cpu, CpuAffinity.UNPINNED));
    }
  }

  record Gateway(
      String host,
      int port,
      Path directory,
      @Nullable Path laneDirectory,
      @Nullable List<Integer> lanes,
      @Nullable String symbol,
      @Nullable String currency,
      @Nullable Double tickSize,
      @Nullable List<Integer> cpus,
      @Nullable List<Integer> networkLanes,
      @Nullable Integer binaryPort,
      @Nullable List<Integer> ingressPorts) {
    Gateway {
      checkRange("port", port, 1, MAX_PORT);
      checkRange("binary_port", binaryPort, 1, MAX_PORT);
      if (lanes != null || networkLanes == null) {
        checkRange("the length of lanes", lanes == null ? 0 : lanes.size(), 1, Limits.MAX_LANES);
        if (laneDirectory == null) {
          throw new NovaraException("a gateway with lanes needs a lane_directory");
        }
      }
      checkCpus("cpus", cpus);
      if (symbol != null && !symbol.matches("\\p{Print}{1,64}")) {
        throw new NovaraException("symbol must have 1 to 64 printable ASCII characters");
      }
      if (currency != null && !currency.matches("[A-Za-z]{3}")) {
        throw new NovaraException("currency must have three letters, but is \"" + currency + "\"");
      }
      // A double keeps 15 decimal digits, so a shorter number is recovered exactly.
      if (tickSize != null
          && (tickSize < 1e-9 || tickSize > 1e9 || convertTickSize(tickSize).precision() > 9)) {
        throw new NovaraException(
            "tick_size must be from 1e-9 to 1e9, with at most 9 significant digits, but is "
                + tickSize);
      }
    }

    private static BigDecimal convertTickSize(@Nullable Double tickSize) {
      return tickSize == null ? BigDecimal.ONE : BigDecimal.valueOf(tickSize).stripTrailingZeros();
    }

    ClusterConfig.Gateway createConfig(Sequencer firstSequencer) {
      return new ClusterConfig.Gateway(
          host,
          port,
          directory,
          requireNonNullElse(laneDirectory, firstSequencer.laneDirectory()),
          requireNonNullElse(lanes, List.of()),
          requireNonNullElse(symbol, ClusterConfig.Gateway.DEFAULT_SYMBOL),
          requireNonNullElse(currency, ""),
          convertTickSize(tickSize),
          requireNonNullElse(cpus, List.of()),
          requireNonNullElse(networkLanes, List.of()),
          requireNonNullElse(binaryPort, 0),
          requireNonNullElse(ingressPorts, List.of()));
    }
  }

  private static void checkGateways(
      List<Gateway> gateways, Venue venue, List<Sequencer> sequencers) {
    Map<String, String> keysByResource = new HashMap<>();
    for (int index = 0; index < gateways.size(); index++) {
      Gateway gateway = gateways.get(index);
      String prefix = "gateway[" + index + "].";
      claimResource(keysByResource, gateway.host() + ":" + gateway.port(), prefix + "port");
      claimResource(
          keysByResource, gateway.host() + ":" + gateway.directory(), prefix + "directory");
      ClusterConfig.Gateway config = gateway.createConfig(sequencers.getFirst());
      for (int lane : config.lanes()) {
        checkRange("each entry of " + prefix + "lanes", lane, 0, venue.lanes() - 1);
        claimResource(keysByResource, "lane " + lane, prefix + "lanes");
      }
      BigDecimal firstTickSize = Gateway.convertTickSize(gateways.getFirst().tickSize());
      if (Gateway.convertTickSize(gateway.tickSize()).compareTo(firstTickSize) != 0) {
        throw new NovaraException(prefix + "tick_size must equal that of gateway[0]");
      }
      if (!Objects.equals(gateway.currency(), gateways.getFirst().currency())) {
        throw new NovaraException(prefix + "currency must equal that of gateway[0]");
      }
      if (sequencers.stream()
          .noneMatch(sequencer -> sequencer.laneDirectory().equals(config.laneDirectory()))) {
        throw new NovaraException(prefix + "lane_directory must be that of a sequencer");
      }
    }
    checkNetworkLanes(
        gateways.stream().map(gateway -> gateway.createConfig(sequencers.getFirst())).toList(),
        venue,
        keysByResource);
  }

  /** {@code keysByResource} has the gateways' FIX ports and local lanes. */
  private static void checkNetworkLanes(
      List<ClusterConfig.Gateway> gateways, Venue venue, Map<String, String> keysByResource) {
    List<Integer> lanes =
        gateways.stream().flatMap(gateway -> gateway.networkLanes().stream()).distinct().toList();
    for (int lane : lanes) {
      checkRange("each entry of network_lanes", lane, 0, venue.lanes() - 1);
      claimResource(keysByResource, "lane " + lane, "network_lanes");
    }
    for (int index = 0; index < gateways.size() && !lanes.isEmpty(); index++) {
      ClusterConfig.Gateway gateway = gateways.get(index);
      String prefix = "gateway[" + index + "].";
      if (gateway.binaryPort() == 0 || gateway.ingressPorts().isEmpty()) {
        throw new NovaraException(
            prefix
                + "binary_port and ingress_ports are required, because every gateway serves the network_lanes");
      }
      if (gateway.ingressPorts().size() != gateways.getFirst().ingressPorts().size()) {
        throw new NovaraException(prefix + "ingress_ports must be as long as that of gateway[0]");
      }
      checkRange(
          "the length of " + prefix + "ingress_ports",
          gateway.ingressPorts().size(),
          1,
          Math.min(lanes.size(), IngressShards.MAX_SHARDS));
      claimResource(
          keysByResource, gateway.host() + ":" + gateway.binaryPort(), prefix + "binary_port");
      for (int port : gateway.ingressPorts()) {
        checkRange("each entry of " + prefix + "ingress_ports", port, 1, MAX_PORT);
        claimResource(keysByResource, gateway.host() + ":" + port, prefix + "ingress_ports");
      }
    }
  }

  private static void checkReplicasAreDistinct(List<Replica> replicas) {
    Map<String, String> keysByResource = new HashMap<>();
    for (int index = 0; index < replicas.size(); index++) {
      Replica replica = replicas.get(index);
      String prefix = "replica[" + index + "].";
      claimResource(keysByResource, replica.host() + ":" + replica.port(), prefix + "port");
      claimResource(
          keysByResource, replica.host() + ":" + replica.feedPort(), prefix + "feed_port");
      claimResource(
          keysByResource, replica.host() + ":" + replica.directory(), prefix + "directory");
    }
  }

  /** Two responders on one CPU would stall each other for whole time slices. */
  private static void checkResponderCpusAreDistinct(
      List<Sequencer> sequencers, List<Guard> guards) {
    Map<String, String> keysByResource = new HashMap<>();
    for (int index = 0; index < sequencers.size(); index++) {
      ClusterConfig.Sequencer sequencer = sequencers.get(index).createConfig();
      claimCpu(
          keysByResource,
          sequencer.host(),
          sequencer.getRoundCpu(),
          "sequencer[" + index + "].cpus");
    }
    for (int index = 0; index < guards.size(); index++) {
      ClusterConfig.Guard guard = guards.get(index).createConfig();
      claimCpu(keysByResource, guard.host(), guard.cpu(), "guard[" + index + "].cpu");
    }
  }

  private static void claimCpu(
      Map<String, String> keysByResource, String host, int cpu, String key) {
    if (cpu != CpuAffinity.UNPINNED) {
      claimResource(keysByResource, "CPU " + cpu + " of " + host, key);
    }
  }

  private static void claimResource(
      Map<String, String> keysByResource, String resource, String key) {
    String otherKey = keysByResource.put(resource, key);
    if (otherKey != null) {
      throw new NovaraException(otherKey + " and " + key + " both name " + resource);
    }
  }

  /** Without a guard nothing answers while a sequencer stalls, so each lane directory needs one. */
  private static void checkLaneDirectories(List<Sequencer> sequencers, List<Guard> guards) {
    List<String> sequencerLocations =
        sequencers.stream().map(entry -> entry.host() + ":" + entry.laneDirectory()).toList();
    List<String> guardLocations =
        guards.stream().map(entry -> entry.host() + ":" + entry.laneDirectory()).toList();
    for (String location :
        Stream.concat(guardLocations.stream(), sequencerLocations.stream()).toList()) {
      checkRange(
          "the count of sequencers on lane_directory " + location,
          Collections.frequency(sequencerLocations, location),
          1,
          Limits.MAX_SEATS);
      checkRange(
          "the count of guards on lane_directory " + location,
          Collections.frequency(guardLocations, location),
          1,
          Limits.MAX_GUARDS);
    }
  }

  private static void checkCpus(String key, @Nullable List<Integer> cpus) {
    if (cpus != null) {
      cpus.forEach(cpu -> checkRange("each entry of " + key, cpu, 0, CpuAffinity.MAX_CPUS - 1));
    }
  }

  private static void checkRange(String key, @Nullable Number value, long minimum, long maximum) {
    if (value != null) {
      Ranges.checkRange(key, value.longValue(), minimum, maximum);
    }
  }
}
