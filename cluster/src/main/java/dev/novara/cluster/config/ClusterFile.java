package dev.novara.cluster.config;

import static java.util.Objects.requireNonNullElse;

import dev.novara.platform.thread.CpuAffinity;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.Limits;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.Ranges;
import dev.novara.protocol.VenueLimit;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.lane.LaneSettings;
import dev.novara.protocol.runtime.IdleMode;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
  static final int MAX_PORT = 65_535;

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
      @Nullable List<GatewayTable> gateway) {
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
      checkRange("the count of [[sequencer]] tables", sequencer.size(), 1, Limits.MAX_SEQUENCERS);
      var unused = requireNonNullElse(limits, LimitsTable.DEFAULT).createLimits();
      checkReplicasAreDistinct(replica);
      checkLaneDirectories(sequencer, guard);
      checkResponderCpusAreDistinct(sequencer, guard);
      var unusedGateways = GatewayTable.createConfigs(gateway, venue.lanes(), replica);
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
          GatewayTable.createConfigs(gateway, venue.lanes(), replica));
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

  static void claimResource(Map<String, String> keysByResource, String resource, String key) {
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

  static void checkCpus(String key, @Nullable List<Integer> cpus) {
    if (cpus != null) {
      cpus.forEach(cpu -> checkRange("each entry of " + key, cpu, 0, CpuAffinity.MAX_CPUS - 1));
    }
  }

  static void checkRange(String key, @Nullable Number value, long minimum, long maximum) {
    if (value != null) {
      Ranges.checkRange(key, value.longValue(), minimum, maximum);
    }
  }
}
