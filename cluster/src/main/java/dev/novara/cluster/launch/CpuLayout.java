package dev.novara.cluster.launch;

import dev.novara.platform.thread.CpuAffinity;
import dev.novara.platform.thread.HostCpus;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.runtime.IdleMode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Assigns the CPUs of one host to the processes of a cluster. An empty list means no pinning.
 *
 * @param sequencerCpus for each sequencer, the CPUs of its threads, as in the cluster file
 * @param guardCpus for each guard, its CPU
 * @param replicaCpus shared by the replicas on this host
 * @param backgroundCpus shared by compiler, collector and other unpinned threads
 * @param spareCpus left for lane clients, such as the load generator and its witnesses
 */
public record CpuLayout(
    IdleMode idleMode,
    List<List<Integer>> sequencerCpus,
    List<Integer> guardCpus,
    List<Integer> replicaCpus,
    List<Integer> backgroundCpus,
    List<Integer> spareCpus) {

  /** The fewest CPUs on which a whole cluster spins. */
  public static final int MIN_LOCAL_CLUSTER_CPUS = 16;

  /** The fewest CPUs on which a sequencer host with remote replicas spins. */
  public static final int MIN_SEQUENCER_HOST_CPUS = 8;

  private static final int SLEEP_BOUND_NANOS = 20_000_000;
  private static final int SLEEP_FINALITY_BOUND_NANOS = 250_000_000;
  private static final long SLEEP_ELECTION_TIMEOUT_NANOS = 1_000_000_000;

  /** A third sequencer takes one CPU, if at least this many are free. */
  private static final int MIN_FREE_CPUS_FOR_THIRD_SEQUENCER = 8;

  private static final int MAX_REPLICA_CPUS = 20;
  private static final int CPUS_PER_REPLICA_CPU = 4;

  /** Returns the layout of a whole cluster on the calling thread's CPUs, within its quota. */
  public static CpuLayout chooseForLocalCluster() {
    int quotaCpuCount = HostCpus.LOCAL.readQuotaCpuCount().orElse(Integer.MAX_VALUE);
    return chooseForLocalCluster(
        CpuAffinity.getAllowedCpus().stream().limit(quotaCpuCount).toList());
  }

  /** Returns a layout of five replicas, two or three sequencers and two guards. */
  public static CpuLayout chooseForLocalCluster(List<Integer> allowedCpus) {
    if (allowedCpus.size() < MIN_LOCAL_CLUSTER_CPUS) {
      return createSleeping();
    }
    int replicaCpuCount = Math.min(allowedCpus.size() / CPUS_PER_REPLICA_CPU, MAX_REPLICA_CPUS);
    List<Integer> sharedCpus = allowedCpus.subList(0, replicaCpuCount);
    return createSpinning(allowedCpus, sharedCpus, sharedCpus, 2, 2);
  }

  /** Returns a layout of a sequencer host whose replicas are remote. */
  public static CpuLayout chooseForSequencerHost(List<Integer> allowedCpus) {
    if (allowedCpus.size() < MIN_SEQUENCER_HOST_CPUS) {
      return createSleeping();
    }
    // A standby and a second guard take four CPUs, which a small host needs for its lane clients.
    int processCount = allowedCpus.size() < MIN_SEQUENCER_HOST_CPUS + 4 ? 1 : 2;
    return createSpinning(
        allowedCpus, List.of(), allowedCpus.subList(0, 1), processCount, processCount);
  }

  /** Returns a layout without pinning, which runs on any count of CPUs. */
  public static CpuLayout createSleeping() {
    return new CpuLayout(
        IdleMode.SLEEP,
        List.of(List.of(), List.of()),
        List.of(CpuAffinity.UNPINNED, CpuAffinity.UNPINNED),
        List.of(),
        List.of(),
        List.of());
  }

  /**
   * Returns this layout after each round thread and guard on one of {@code interruptCpus} has
   * exchanged it for a spare CPU, or else that of an encoder or replication thread. An interrupt
   * stalls a responder for longer than the bound.
   */
  public CpuLayout moveRespondersOff(Set<Integer> interruptCpus) {
    if (!isDedicated()) {
      return this;
    }
    Iterator<Integer> quietCpus =
        Stream.concat(
                spareCpus.stream(), sequencerCpus.stream().flatMap(cpus -> cpus.stream().skip(1)))
            .filter(cpu -> !interruptCpus.contains(cpu))
            .iterator();
    Map<Integer, Integer> replacements = new HashMap<>();
    for (int cpu :
        Stream.concat(sequencerCpus.stream().map(List::getFirst), guardCpus.stream()).toList()) {
      if (interruptCpus.contains(cpu) && quietCpus.hasNext()) {
        int quietCpu = quietCpus.next();
        replacements.put(cpu, quietCpu);
        replacements.put(quietCpu, cpu);
      }
    }
    UnaryOperator<List<Integer>> replaceCpus =
        cpus -> cpus.stream().map(cpu -> replacements.getOrDefault(cpu, cpu)).toList();
    return new CpuLayout(
        idleMode,
        sequencerCpus.stream().map(replaceCpus).toList(),
        replaceCpus.apply(guardCpus),
        replicaCpus,
        backgroundCpus,
        replaceCpus.apply(spareCpus));
  }

  /** Returns the default bound: the product's if threads spin, else one that a scheduler keeps. */
  public int getBoundNanos() {
    return isDedicated() ? ClusterConfig.DEFAULT_BOUND_NANOS : SLEEP_BOUND_NANOS;
  }

  public int getFinalityBoundNanos() {
    return isDedicated() ? ClusterConfig.DEFAULT_FINALITY_BOUND_NANOS : SLEEP_FINALITY_BOUND_NANOS;
  }

  public long getElectionTimeoutNanos() {
    return isDedicated()
        ? ClusterConfig.DEFAULT_ELECTION_TIMEOUT_NANOS
        : SLEEP_ELECTION_TIMEOUT_NANOS;
  }

  /** Returns the line that tells a user why threads sleep, and which bounds apply by default. */
  public static String describeSleepingMode() {
    return describeSleepingMode(MIN_LOCAL_CLUSTER_CPUS);
  }

  public static String describeSleepingMode(int minimumCpuCount) {
    return "%d CPUs are available, and a cluster needs %d to spin; threads sleep instead, under a bound of %d us and a finality bound of %d ms"
        .formatted(
            HostCpus.LOCAL.findSpinnableCpus().size(),
            minimumCpuCount,
            TimeUnit.NANOSECONDS.toMicros(SLEEP_BOUND_NANOS),
            TimeUnit.NANOSECONDS.toMillis(SLEEP_FINALITY_BOUND_NANOS));
  }

  /** Returns true if each responder spins on a CPU of its own. */
  public boolean isDedicated() {
    return idleMode == IdleMode.SPIN;
  }

  /**
   * The lowest CPUs take most interrupts, so they go to {@code backgroundCpus}, which must be a
   * prefix of {@code allowedCpus}. Responders and lane clients get adjacent indexes, which are the
   * most likely to share a cache.
   */
  private static CpuLayout createSpinning(
      List<Integer> allowedCpus,
      List<Integer> replicaCpus,
      List<Integer> backgroundCpus,
      int sequencerCount,
      int guardCount) {
    var freeCpus = allowedCpus.listIterator(backgroundCpus.size());
    List<List<Integer>> sequencerCpus = new ArrayList<>();
    for (int index = 0; index < sequencerCount; index++) {
      sequencerCpus.addFirst(List.of(freeCpus.next(), freeCpus.next(), freeCpus.next()).reversed());
    }
    List<Integer> guardCpus = new ArrayList<>();
    for (int index = 0; index < guardCount; index++) {
      guardCpus.add(freeCpus.next());
    }
    if (allowedCpus.size() - freeCpus.nextIndex() >= MIN_FREE_CPUS_FOR_THIRD_SEQUENCER) {
      // It leads only while the other two restart, so only its round thread is pinned.
      sequencerCpus.add(List.of(freeCpus.next()));
    }
    return new CpuLayout(
        IdleMode.SPIN,
        sequencerCpus,
        guardCpus,
        replicaCpus,
        backgroundCpus,
        allowedCpus.subList(freeCpus.nextIndex(), allowedCpus.size()));
  }
}
