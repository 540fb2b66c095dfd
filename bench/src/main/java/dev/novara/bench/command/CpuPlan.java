package dev.novara.bench.command;

import dev.novara.bench.report.WitnessStalls;
import dev.novara.cluster.config.Member;
import dev.novara.cluster.config.Members;
import dev.novara.cluster.config.Role;
import dev.novara.platform.thread.CpuAffinity;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.runtime.IdleMode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Divides the CPUs that a cluster leaves free among the parts of a benchmark.
 *
 * @param generatorCpus has an entry for each thread; sleeping threads are unpinned
 * @param backgroundCpus for compilers, the monitor, and analysis during the run
 */
record CpuPlan(
    IdleMode idleMode,
    List<Integer> generatorCpus,
    List<Integer> witnessCpus,
    List<Integer> backgroundCpus) {
  private static final int MAX_THREAD_COUNT = 14;
  private static final int SMALL_HOST_THREAD_COUNT = 2;
  private static final int MAX_SLEEPING_THREAD_COUNT = 4;
  private static final int MIN_SPARE_CPUS_FOR_WITNESSES = 4;
  private static final int MIN_SPARE_CPUS_FOR_MORE_WITNESSES = 15;

  /** CPUs leave a freeze up to 45 us apart, so two witnesses often miss the end of one. */
  private static final int MAX_WITNESS_COUNT = 4;

  /** The share of the generator's CPUs that goes to an analysis that runs during the load. */
  private static final double ANALYSIS_SHARE = 0.4;

  /** {@code sharedCpus} are those that the cluster uses without pinning a thread to one. */
  static CpuPlan choosePlan(
      List<Integer> spareCpus,
      List<Integer> sharedCpus,
      RunOptions options,
      boolean isAnalyzingDuringRun) {
    List<Integer> allowedCpus = CpuAffinity.getAllowedCpus();
    if (!allowedCpus.containsAll(options.witnessCpus)) {
      throw new NovaraException(
          "--witness-cpus "
              + options.witnessCpus
              + " must be among the available CPUs "
              + allowedCpus);
    }
    List<Integer> freeCpus = new ArrayList<>(spareCpus);
    List<Integer> witnessCpus = options.witnessCpus;
    if (witnessCpus.isEmpty()
        && options.via == Via.LANES
        && freeCpus.size() >= MIN_SPARE_CPUS_FOR_WITNESSES) {
      boolean hasManyCpus =
          spareCpus.size() >= MIN_SPARE_CPUS_FOR_MORE_WITNESSES && !isAnalyzingDuringRun;
      int witnessCount = hasManyCpus ? MAX_WITNESS_COUNT : WitnessStalls.MIN_WITNESS_COUNT;
      witnessCpus = spareCpus.subList(spareCpus.size() - witnessCount, spareCpus.size());
    }
    freeCpus.removeAll(witnessCpus);

    Integer requestedCount = options.clientThreadCount;
    if (freeCpus.isEmpty() || (requestedCount != null && requestedCount > freeCpus.size())) {
      int threadCount =
          requestedCount != null
              ? requestedCount
              : Math.clamp(allowedCpus.size() / 4, 1, MAX_SLEEPING_THREAD_COUNT);
      return new CpuPlan(
          IdleMode.SLEEP,
          Collections.nCopies(threadCount, CpuAffinity.UNPINNED),
          witnessCpus,
          freeCpus.isEmpty() ? sharedCpus : freeCpus);
    }
    int defaultCount =
        Math.min(
            spareCpus.size() < MIN_SPARE_CPUS_FOR_WITNESSES && options.via == Via.LANES
                ? SMALL_HOST_THREAD_COUNT
                : MAX_THREAD_COUNT,
            freeCpus.size()
                - (isAnalyzingDuringRun ? (int) (freeCpus.size() * ANALYSIS_SHARE) : 0));
    int threadCount =
        requestedCount != null
            ? requestedCount
            : Math.max(defaultCount, Math.min(options.clientProcessCount, freeCpus.size()));
    List<Integer> backgroundCpus = new ArrayList<>(freeCpus.subList(threadCount, freeCpus.size()));
    if (!isAnalyzingDuringRun || backgroundCpus.size() < 2) {
      backgroundCpus.addAll(sharedCpus);
    }
    return new CpuPlan(
        IdleMode.SPIN,
        List.copyOf(freeCpus.subList(0, threadCount)),
        witnessCpus,
        backgroundCpus.isEmpty() ? allowedCpus : backgroundCpus);
  }

  /** Returns the CPUs that the benchmark may use before and after the run, beside the cluster. */
  List<Integer> listUsedCpus() {
    return Stream.of(generatorCpus, witnessCpus, backgroundCpus)
        .flatMap(List::stream)
        .filter(cpu -> cpu != CpuAffinity.UNPINNED)
        .distinct()
        .toList();
  }

  /** Returns the allowed CPUs to which no process in {@code localNames} has pinned a thread. */
  static List<Integer> findUnpinnedCpus(ClusterConfig config, Set<String> localNames) {
    List<Integer> cpus = new ArrayList<>(CpuAffinity.getAllowedCpus());
    for (Member member : Members.listAll(config)) {
      if (localNames.contains(member.getName())) {
        cpus.removeAll(Members.getPinnedCpus(config, member));
      }
    }
    return cpus;
  }

  /** Returns the unpinned CPUs that the cluster file does not give to a local process either. */
  static List<Integer> findSpareCpus(ClusterConfig config, Set<String> localNames) {
    List<Integer> cpus = findUnpinnedCpus(config, localNames);
    cpus.removeAll(config.backgroundCpus());
    for (Member member : Members.listByRole(config, Role.REPLICA)) {
      if (localNames.contains(member.getName())) {
        cpus.removeAll(config.replicas().get(member.index()).cpus());
      }
    }
    return config.idleMode() == IdleMode.SPIN ? cpus : List.of();
  }
}
