package dev.novara.bench.report;

import dev.novara.bench.fault.InjectedFault;
import dev.novara.bench.history.LogAudit;
import dev.novara.bench.history.LogAudit.Checkpoint;
import dev.novara.bench.report.Report.FaultEntry;
import dev.novara.bench.report.Report.Percentile;
import dev.novara.bench.report.Report.TimelinePoint;
import dev.novara.bench.workload.Workload.Phase;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Derives the figures of a report from the statistics of a run. */
public final class MetricsCalculator {
  private static final int PERCENTILES_PER_DECADE = 8;

  /** A lane is quiet if it offers fewer requests per second. */
  public static final double QUIET_LANE_RATE = 300_000;

  private final RunStatistics statistics;
  private final RunStatistics.Settings settings;
  private final List<Phase> phases;
  private final List<InjectedFault> faults;
  private final LongFunction<Optional<Checkpoint>> checkpoints;
  private final long[] maxUnfinalizedSteps;

  /**
   * Creates a calculator.
   *
   * @param checkpoints is {@link LogAudit#findCheckpoint}
   * @param maxUnfinalizedSteps has one entry for each phase
   */
  public MetricsCalculator(
      RunStatistics statistics,
      List<Phase> phases,
      List<InjectedFault> faults,
      LongFunction<Optional<Checkpoint>> checkpoints,
      long[] maxUnfinalizedSteps) {
    this.statistics = statistics;
    this.phases = phases;
    this.faults = faults;
    this.checkpoints = checkpoints;
    this.maxUnfinalizedSteps = maxUnfinalizedSteps;
    settings = statistics.settings;
  }

  public Metrics computeTotals() {
    return computeMetrics(0, phases.size());
  }

  public List<Metrics> computePhases() {
    return IntStream.range(0, phases.size())
        .mapToObj(index -> computeMetrics(index, index + 1))
        .toList();
  }

  public List<FaultEntry> listFaults() {
    return faults.stream()
        .map(
            fault ->
                new FaultEntry(
                    fault.fault().toString(),
                    fault.processName(),
                    settings.convertToMillis(fault.startNanos()),
                    settings.convertToMillis(fault.endNanos()),
                    computeFailoverMillis(fault)))
        .toList();
  }

  /** Returns the latencies from the minimum up to the maximum, at ever more nines. */
  public List<Percentile> computeDistribution() {
    PhaseStatistics sum = sumPhases(0, phases.size());
    double decadeCount = Math.log10((double) Math.max(1, sum.appliedCount + sum.busyCount));
    List<Percentile> points = new ArrayList<>();
    for (int index = 0; index <= Math.ceil(decadeCount * PERCENTILES_PER_DECADE) + 1; index++) {
      double percentile = 100 * (1 - Math.pow(10, -(double) index / PERCENTILES_PER_DECADE));
      points.add(
          new Percentile(
              percentile,
              sum.response.getPercentileNanos(percentile),
              sum.observed.getPercentileNanos(percentile),
              sum.finality.getPercentileNanos(percentile)));
    }
    return points;
  }

  public List<TimelinePoint> computeTimeline() {
    List<TimelinePoint> points = new ArrayList<>();
    for (RunStatistics.Interval interval : statistics.intervals) {
      long offsetNanos = points.size() * settings.intervalNanos();
      double seconds =
          (double) Math.min(settings.intervalNanos(), settings.durationNanos() - offsetNanos) / 1e9;
      points.add(
          new TimelinePoint(
              (double) offsetNanos / 1e6,
              (double) interval.offeredCount / seconds,
              (double) interval.goodputCount / seconds,
              (double) interval.shedCount / seconds,
              interval.lateCount,
              interval.maxResponseNanos,
              (double) interval.maxFinalityNanos / 1e3));
    }
    return points;
  }

  private Metrics computeMetrics(int fromPhase, int toPhase) {
    PhaseStatistics sum = sumPhases(fromPhase, toPhase);
    long startMillis = sumMillis(0, fromPhase);
    long durationMillis = sumMillis(fromPhase, toPhase);
    double seconds = (double) durationMillis / 1e3;
    long offered = Arrays.stream(sum.offeredByLane).sum();
    long shed = sum.busyCount + sum.refusedCount;
    return new Metrics(
        (double) durationMillis,
        Math.round(
            phases.subList(fromPhase, toPhase).stream()
                .mapToDouble(phase -> phase.getMeanRate() * (double) phase.durationMillis() / 1e3)
                .sum()),
        offered,
        (double) offered / seconds,
        (double) sum.maxLagNanos / 1e3,
        sum.appliedCount,
        sum.busyCount,
        sum.refusedCount,
        sum.unansweredCount,
        sum.rejectedCount,
        sum.finalizedCount,
        sum.revokedCount,
        (double) sum.appliedCount / seconds,
        (double) sum.goodputCount / seconds,
        computeShare(shed, offered),
        computeShare(sum.rejectedCount, sum.appliedCount),
        settings.boundNanos() / 1_000,
        sum.response.getPercentileNanos(50),
        sum.response.getPercentileNanos(99),
        sum.response.maxNanos,
        sum.lateHostFreezeCount + sum.lateSenderStallCount + sum.lateOtherCount,
        sum.lateHostFreezeCount,
        sum.lateSenderStallCount,
        sum.lateOtherCount,
        sum.observed.getPercentileNanos(50),
        sum.observed.getPercentileNanos(99),
        sum.observed.maxNanos,
        settings.finalityBoundNanos() / 1_000,
        (double) sum.finality.getPercentileNanos(50) / 1e3,
        (double) sum.finality.getPercentileNanos(99) / 1e3,
        (double) sum.finality.maxNanos / 1e3,
        sum.lateFinalityCount,
        IntStream.range(0, settings.laneCount())
            .mapToObj(lane -> computeShare(sum.shedByLane[lane], sum.offeredByLane[lane]))
            .toList(),
        computeQuietLaneBusyShare(sum, seconds),
        computeShare(sum.shedCancelCount, sum.offeredCancelCount),
        computeShare(shed - sum.shedCancelCount, offered - sum.offeredCancelCount),
        computeShare(sum.offeredCancelCount, offered),
        findLongestFailover(startMillis, startMillis + durationMillis),
        computeBytesPerStep(sum),
        findDepth(toPhase),
        Arrays.stream(maxUnfinalizedSteps, fromPhase, toPhase).max().orElseThrow());
  }

  private static double computeQuietLaneBusyShare(PhaseStatistics sum, double seconds) {
    long offeredCount = 0;
    long shedCount = 0;
    for (int lane = 0; lane < sum.offeredByLane.length; lane++) {
      if ((double) sum.offeredByLane[lane] < QUIET_LANE_RATE * seconds) {
        offeredCount += sum.offeredByLane[lane];
        shedCount += sum.shedByLane[lane];
      }
    }
    return computeShare(shedCount, offeredCount);
  }

  private PhaseStatistics sumPhases(int fromPhase, int toPhase) {
    var sum = new PhaseStatistics(settings.laneCount());
    Arrays.stream(statistics.phases, fromPhase, toPhase).forEach(sum::addStatistics);
    return sum;
  }

  private long sumMillis(int fromPhase, int toPhase) {
    return phases.subList(fromPhase, toPhase).stream().mapToLong(Phase::durationMillis).sum();
  }

  private @Nullable Double findLongestFailover(long fromMillis, long toMillis) {
    return faults.stream()
        .filter(
            fault ->
                fault.fault().startMillis() >= fromMillis && fault.fault().startMillis() < toMillis)
        .map(this::computeFailoverMillis)
        .filter(Objects::nonNull)
        .max(Double::compare)
        .orElse(null);
  }

  /** A fault caused no failover if the next sequencer fault found the same epoch after its end. */
  private @Nullable Double computeFailoverMillis(InjectedFault fault) {
    if (!fault.fault().target().isLeader()) {
      return null;
    }
    long limitNanos =
        faults.stream()
            .filter(other -> other.fault().target().isLeader())
            .filter(
                other -> other.startNanos() > fault.endNanos() && other.epoch() == fault.epoch())
            .mapToLong(InjectedFault::startNanos)
            .min()
            .orElse(Long.MAX_VALUE);
    return statistics.firstResponseNanosByEpoch.entrySet().stream()
        .filter(entry -> entry.getKey() > fault.epoch() && entry.getValue() < limitNanos)
        .map(entry -> (double) (entry.getValue() - fault.startNanos()) / 1e6)
        .min(Double::compare)
        .orElse(null);
  }

  private @Nullable Double computeBytesPerStep(PhaseStatistics sum) {
    if (sum.finalizedCount == 0) {
      return null;
    }
    Checkpoint start = checkpoints.apply(sum.firstFinalStep - 1).orElse(null);
    Checkpoint end = checkpoints.apply(sum.lastFinalStep).orElse(null);
    return start == null || end == null || end.lastStep() == start.lastStep()
        ? null
        : computeShare(end.logBytes() - start.logBytes(), end.lastStep() - start.lastStep());
  }

  /** Returns the depth after the last final step of the phases before {@code toPhase}. */
  private @Nullable Integer findDepth(int toPhase) {
    long lastStep =
        Arrays.stream(statistics.phases, 0, toPhase)
            .mapToLong(phase -> phase.lastFinalStep)
            .max()
            .orElseThrow();
    long firstStep =
        Arrays.stream(statistics.phases)
            .mapToLong(phase -> phase.firstFinalStep)
            .min()
            .orElseThrow();
    return checkpoints
        .apply(lastStep == 0 ? firstStep - 1 : lastStep)
        .map(Checkpoint::restingOrderCount)
        .orElse(null);
  }

  private static double computeShare(long part, long whole) {
    return whole == 0 ? 0 : (double) part / (double) whole;
  }
}
