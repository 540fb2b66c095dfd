package dev.novara.protocol;

import dev.novara.protocol.runtime.IdleMode;
import java.math.BigDecimal;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The content of a cluster file. Every process of a cluster reads the same one.
 *
 * @param limits the initial limits; an absent one is off
 * @param boundNanos the deadline of a first response
 * @param finalityBoundNanos the deadline of a finality notice
 * @param countersDirectory holds the counters file of each process on a host
 * @param electionTimeoutNanos how long a sequencer may show no progress before it is replaced
 * @param snapshotIntervalSteps steps between two snapshots of a replica's book
 * @param commitTraceDirectory if set, each responder records its commits there
 * @param backgroundCpus where the unpinned threads of sequencers and guards run; if empty, on the
 *     allowed CPUs to which no thread is pinned
 */
public record ClusterConfig(
    VenueSettings venue,
    Map<VenueLimit, Long> limits,
    int boundNanos,
    int finalityBoundNanos,
    Path keyDirectory,
    Path countersDirectory,
    IdleMode idleMode,
    long electionTimeoutNanos,
    long snapshotIntervalSteps,
    boolean isFreezeForecastEnabled,
    @Nullable Path commitTraceDirectory,
    List<Integer> backgroundCpus,
    List<Replica> replicas,
    List<Sequencer> sequencers,
    List<Guard> guards,
    List<Gateway> gateways) {
  /** In place of a CPU index: the thread keeps the affinity that it inherited. */
  public static final int UNPINNED = -1;

  public static final int DEFAULT_BOUND_NANOS = 5_000;
  public static final int DEFAULT_FINALITY_BOUND_NANOS = 10_000_000;
  public static final long DEFAULT_ELECTION_TIMEOUT_NANOS = Duration.ofMillis(50).toNanos();
  public static final long DEFAULT_SNAPSHOT_INTERVAL_STEPS = 200_000_000;
  public static final boolean DEFAULT_FREEZE_FORECAST = true;

  /**
   * One of the {@link Limits#REPLICA_COUNT} replicas. All its threads share {@code cpus}.
   *
   * @param writeUnitBytes the write unit of its disk, unless the device reports a larger one
   */
  public record Replica(
      String host, int port, int feedPort, Path directory, List<Integer> cpus, int writeUnitBytes) {
    public Replica(String host, int port, int feedPort, Path directory, List<Integer> cpus) {
      this(host, port, feedPort, directory, cpus, Limits.MIN_WRITE_UNIT_BYTES);
    }

    /** Resolves {@code host}. The result is unresolved if the lookup fails. */
    public InetSocketAddress getAddress() {
      return new InetSocketAddress(host, port);
    }

    public InetSocketAddress getFeedAddress() {
      return new InetSocketAddress(host, feedPort);
    }
  }

  /**
   * A sequencer, active or standby.
   *
   * @param cpus the CPUs of the round, encoder and replication threads, where a thread without an
   *     entry is not pinned
   * @param ingressCpus the same for the ingress threads, which spin only while it is active
   */
  public record Sequencer(
      String host, Path laneDirectory, List<Integer> cpus, List<Integer> ingressCpus) {
    public Sequencer(String host, Path laneDirectory, List<Integer> cpus) {
      this(host, laneDirectory, cpus, List.of());
    }

    public int getRoundCpu() {
      return cpus.isEmpty() ? UNPINNED : cpus.getFirst();
    }
  }

  /** A guard. Its {@code cpu} may be {@link #UNPINNED}. */
  public record Guard(String host, Path laneDirectory, int cpu) {}

  /**
   * A gateway. All its threads share {@code cpus}.
   *
   * @param directory holds its cache, and for gateway 0 the TLS files and the firms' passwords
   * @param lanes the lanes that its table names. Every gateway serves those of all tables.
   * @param symbol the FIX Symbol of the instrument
   * @param currency the FIX Currency of its prices, or empty if the cluster file states none
   * @param binaryPort the port of the binary protocol, or 0 if it serves only FIX
   * @param ingressPorts the port to which each ingress thread of a sequencer connects
   */
  public record Gateway(
      String host,
      int port,
      Path directory,
      List<Integer> lanes,
      String symbol,
      String currency,
      BigDecimal tickSize,
      List<Integer> cpus,
      int binaryPort,
      List<Integer> ingressPorts) {
    public static final String DEFAULT_SYMBOL = "NOVARA";

    public InetSocketAddress getIngressAddress(int shard) {
      return new InetSocketAddress(host, ingressPorts.get(shard));
    }
  }

  /** Returns one bit for each lane that the sequencers' ingress threads write. */
  public long getNetworkLaneMask() {
    return gateways.stream()
        .flatMap(gateway -> gateway.lanes().stream())
        .mapToLong(lane -> 1L << lane)
        .reduce(0, (mask, bit) -> mask | bit);
  }

  public List<Integer> listNetworkLanes() {
    return gateways.stream()
        .flatMap(gateway -> gateway.lanes().stream())
        .distinct()
        .sorted()
        .toList();
  }

  public boolean isNetworkLane(int lane) {
    return (getNetworkLaneMask() >>> lane & 1) != 0;
  }

  /** Returns the feed address of each replica, by replica index. */
  public List<InetSocketAddress> getFeedAddresses() {
    return replicas.stream().map(Replica::getFeedAddress).toList();
  }

  /** Returns the distinct lane directories of the sequencers. */
  public List<Path> getLaneDirectories() {
    return sequencers.stream().map(Sequencer::laneDirectory).distinct().toList();
  }

  /** Returns the position of a sequencer among those that use its lane directory. */
  public int getSeat(int sequencerIndex) {
    Sequencer sequencer = sequencers.get(sequencerIndex);
    return countSequencers(sequencer.host(), sequencer.laneDirectory(), sequencerIndex);
  }

  /** Returns the count of sequencers that use {@code laneDirectory} on {@code host}. */
  public int getSeatCount(String host, Path laneDirectory) {
    return countSequencers(host, laneDirectory, sequencers.size());
  }

  /** Returns the position of a guard among those that use its lane directory. */
  public int getGuardSlot(int guardIndex) {
    Guard guard = guards.get(guardIndex);
    return (int)
        guards.stream()
            .limit(guardIndex)
            .filter(other -> other.host().equals(guard.host()))
            .filter(other -> other.laneDirectory().equals(guard.laneDirectory()))
            .count();
  }

  /** Returns the counters file of a process, whose name is like {@code replica0}. */
  public Path getCountersPath(String processName) {
    return countersDirectory.resolve(processName + ".counters");
  }

  private int countSequencers(String host, Path laneDirectory, int endIndex) {
    return (int)
        sequencers.stream()
            .limit(endIndex)
            .filter(other -> other.host().equals(host))
            .filter(other -> other.laneDirectory().equals(laneDirectory))
            .count();
  }
}
