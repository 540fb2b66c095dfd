package dev.novara.bench.load;

import dev.novara.bench.workload.Workload;
import dev.novara.bench.workload.Workload.Arrivals;
import dev.novara.bench.workload.Workload.Burst;
import dev.novara.bench.workload.Workload.Phase;
import dev.novara.bench.workload.Workload.Sweep;
import dev.novara.platform.thread.CpuAffinity;
import dev.novara.protocol.Limits;
import dev.novara.protocol.runtime.IdleMode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.BitUtil;
import org.agrona.concurrent.IdleStrategy;

/**
 * What each generator thread does in a run. The run has a warm-up, a pause in which the warm-up's
 * requests become final, and then the workload's phases.
 */
public record RunPlan(
    Workload workload,
    IdleMode idleMode,
    long warmUpMillis,
    double maxWarmUpRate,
    List<ThreadPlan> threads) {
  /** A lane costs its thread as much as this share of the traffic, for its polls and publishes. */
  private static final double LANE_WEIGHT = 0.015;

  /** Keeps a lane that bursts from sharing a thread while others are free. */
  private static final double BURST_WEIGHT = 0.2;

  private static final double SPINNING_WARM_UP_RATE = 2_000_000;
  private static final double SLEEPING_WARM_UP_RATE = 20_000;
  private static final double WARM_UP_BURST_RATE = 50_000_000;
  private static final double MIN_WARM_UP_LANE_BURST_RATE = 10_000_000;
  private static final long WARM_UP_BURST_MICROS = 20;
  private static final long WARM_UP_BURST_PERIOD_MICROS = 2_000;
  private static final long SPINNING_PAUSE_NANOS = 100_000_000;
  private static final long SLEEPING_PAUSE_NANOS = 300_000_000;

  private static final int MIN_OPEN_CAPACITY = 1 << 14;
  private static final int MAX_OPEN_CAPACITY = 1 << 18;

  /** The fewest nanoseconds in which a thread publishes a batch and polls its responses. */
  private static final int MIN_BATCH_NANOS = 500;

  /** A result and its outcome take 3 words, and its share of the events about 1. */
  private static final int WORDS_PER_REQUEST = 4;

  /** A batch takes 3 words, and the clock reads after its responses and its outcomes 2. */
  private static final int WORDS_PER_BATCH = 5;

  /** The preload resends at once, so a lane records this much in about 150 ms of BUSY. */
  private static final int PRELOAD_RETRY_WORDS = 1 << 18;

  /** One generator thread. Its {@code cpu} may be {@link CpuAffinity#UNPINNED}. */
  public record ThreadPlan(int processIndex, int cpu, List<Integer> lanes) {}

  /**
   * Balances the lanes over one thread for each of {@code cpus}, or for each process if there are
   * more processes. Those threads are then balanced over {@code cpus}. Lane 0 is in process 0.
   */
  public static RunPlan create(
      Workload workload,
      IdleMode idleMode,
      long warmUpMillis,
      List<Integer> cpus,
      int processCount) {
    double[] weights = workload.computeLaneShares();
    for (int lane = 0; lane < weights.length; lane++) {
      weights[lane] +=
          LANE_WEIGHT * Math.min(1, (double) Limits.MAX_LANES / weights.length)
              + (isBursting(workload, lane) ? BURST_WEIGHT : 0);
    }
    int threadCount = Math.min(Math.max(cpus.size(), processCount), weights.length);
    List<List<Integer>> lanesByThread = balanceIndexes(weights, threadCount);
    double[] threadWeights =
        lanesByThread.stream().mapToDouble(lanes -> sumWeights(weights, lanes)).toArray();
    List<List<Integer>> threadsByCpu =
        balanceIndexes(threadWeights, Math.min(cpus.size(), threadCount));
    var threads = new ThreadPlan[threadCount];
    for (int cpuIndex = 0; cpuIndex < threadsByCpu.size(); cpuIndex++) {
      for (int index : threadsByCpu.get(cpuIndex)) {
        threads[index] =
            new ThreadPlan(index % processCount, cpus.get(cpuIndex), lanesByThread.get(index));
      }
    }
    return new RunPlan(workload, idleMode, warmUpMillis, SPINNING_WARM_UP_RATE, List.of(threads));
  }

  /** Returns this plan with a warm-up of at most {@code rate}, and without its bursts. */
  public RunPlan limitWarmUpRate(double rate) {
    return new RunPlan(workload, idleMode, warmUpMillis, rate, threads);
  }

  /** Returns whether {@code thread} is pinned to the same CPU as another. */
  public boolean isSharingCpu(ThreadPlan thread) {
    return thread.cpu() != CpuAffinity.UNPINNED
        && threads.stream().filter(other -> other.cpu() == thread.cpu()).count() > 1;
  }

  public IdleStrategy createIdleStrategy(ThreadPlan thread) {
    return isSharingCpu(thread) ? new RoundRobinIdleStrategy() : idleMode.createIdleStrategy();
  }

  public int countProcesses() {
    return threads.stream().mapToInt(ThreadPlan::processIndex).max().orElseThrow() + 1;
  }

  /** Returns the untimed phases. Their bursts make each generator process compile its BUSY path. */
  public List<Phase> createWarmUpPhases() {
    boolean isSpinning = idleMode == IdleMode.SPIN;
    return warmUpMillis == 0
        ? List.of()
        : List.of(
            new Phase(
                warmUpMillis,
                Math.min(maxWarmUpRate, isSpinning ? SPINNING_WARM_UP_RATE : SLEEPING_WARM_UP_RATE),
                Arrivals.POISSON,
                isSpinning && maxWarmUpRate == SPINNING_WARM_UP_RATE
                    ? createWarmUpBurst()
                    : Burst.NONE,
                Sweep.NONE));
  }

  /** Returns the time from the start of the warm-up to the start of the first phase. */
  public long computeLeadTimeNanos() {
    return warmUpMillis * 1_000_000
        + (idleMode == IdleMode.SPIN ? SPINNING_PAUSE_NANOS : SLEEPING_PAUSE_NANOS);
  }

  /** Returns a power of two above the results that {@code lane} gets in two finality bounds. */
  public int computeOpenCapacity(int lane, long finalityBoundNanos) {
    double share = workload.computeLaneShares()[lane];
    double peakRate =
        Stream.concat(createWarmUpPhases().stream(), workload.phases().stream())
            .mapToDouble(phase -> computeLaneRate(phase, lane, share))
            .max()
            .orElseThrow();
    long resultCount = (long) (peakRate * 2 * (double) finalityBoundNanos / 1e9);
    return BitUtil.findNextPositivePowerOfTwo(
        Math.clamp(resultCount, MIN_OPEN_CAPACITY, MAX_OPEN_CAPACITY));
  }

  /** Returns about how many words each lane records if every request is applied. */
  public long[] estimateRecordingWords() {
    double[] shares = workload.computeLaneShares();
    List<Phase> phases = new ArrayList<>(createWarmUpPhases());
    phases.addAll(workload.phases());
    long[] wordCounts = new long[shares.length];
    double retryWords =
        PRELOAD_RETRY_WORDS * Math.min(1, (double) Limits.MAX_LANES / shares.length);
    for (ThreadPlan thread : threads) {
      for (int lane : thread.lanes()) {
        double wordCount =
            retryWords + shares[lane] * workload.book().restingOrders() * 2 * WORDS_PER_REQUEST;
        for (Phase phase : phases) {
          double requestCount =
              computeLaneRate(phase, lane, shares[lane]) * (double) phase.durationMillis() / 1e3;
          double maxBatchCount =
              (double) phase.getDurationNanos() / MIN_BATCH_NANOS / thread.lanes().size();
          wordCount +=
              requestCount * WORDS_PER_REQUEST
                  + Math.min(requestCount, maxBatchCount) * WORDS_PER_BATCH;
        }
        wordCounts[lane] = (long) wordCount;
      }
    }
    return wordCounts;
  }

  /** Returns a burst on the first lane of each process. */
  private Burst createWarmUpBurst() {
    List<Integer> lanes =
        threads.stream().limit(countProcesses()).map(thread -> thread.lanes().getFirst()).toList();
    return new Burst(
        lanes,
        WARM_UP_BURST_MICROS,
        Math.max(WARM_UP_BURST_RATE / lanes.size(), MIN_WARM_UP_LANE_BURST_RATE),
        WARM_UP_BURST_PERIOD_MICROS);
  }

  /** Divides the indexes of {@code weights} into groups, ordered by their lowest index. */
  private static List<List<Integer>> balanceIndexes(double[] weights, int groupCount) {
    List<List<Integer>> groups = new ArrayList<>();
    IntStream.range(0, groupCount).forEach(_ -> groups.add(new ArrayList<>()));
    Comparator<List<Integer>> byLoad =
        Comparator.comparingDouble(group -> sumWeights(weights, group));
    IntStream.range(0, weights.length)
        .boxed()
        .sorted(Comparator.comparingDouble(index -> -weights[index]))
        .forEach(index -> groups.stream().min(byLoad).orElseThrow().add(index));
    groups.sort(Comparator.comparing(Collections::min));
    return groups;
  }

  private static double sumWeights(double[] weights, List<Integer> indexes) {
    return indexes.stream().mapToDouble(index -> weights[index]).sum();
  }

  private static double computeLaneRate(Phase phase, int lane, double laneShare) {
    return phase.rate() * laneShare
        + (phase.burst().lanes().contains(lane) ? phase.burst().getMeanLaneRate() : 0);
  }

  private static boolean isBursting(Workload workload, int lane) {
    return workload.phases().stream().anyMatch(phase -> phase.burst().lanes().contains(lane));
  }
}
