package dev.novara.bench.report;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The result of a benchmark run. Times in milliseconds count from the start of the first phase.
 *
 * @param notes the ways in which this run measured or checked less than a standard one
 * @param elections the epochs that began after the start of the first phase
 * @param flushMaxUs the longest flush of a running replica, if their counters are readable
 * @param stealShare of the time of the CPUs that the run could use, during the phases
 */
public record Report(
    String workload,
    Metrics totals,
    List<Metrics> phases,
    boolean historyOk,
    List<String> violations,
    List<String> notes,
    int elections,
    @Nullable Double flushMaxUs,
    double stealShare,
    List<FaultEntry> faults,
    List<ProcessMemory> processes,
    Map<String, Map<String, Long>> counters,
    List<LateCluster> lateOtherClusters,
    List<Percentile> distribution,
    List<TimelinePoint> timeline) {

  /** A fault, with the times at which it was applied and undone. */
  public record FaultEntry(
      String fault, String process, double startMs, double endMs, @Nullable Double failoverMs) {}

  /** The resident memory of a process at the start and the end of the phases; 0 if it was down. */
  public record ProcessMemory(String name, long residentStartBytes, long residentEndBytes) {}

  /**
   * The {@code late_other} responses whose flights overlap in time.
   *
   * @param responders the count of responses by the process that answered
   * @param witnessStallNs for each witness, how long it was stalled during the cluster
   */
  public record LateCluster(
      double startMs,
      double durationUs,
      int count,
      int busyCount,
      long maxLatencyNs,
      List<Integer> lanes,
      Map<String, Long> responders,
      List<Long> witnessStallNs) {}

  /** The three latencies at one percentile of the whole run. */
  public record Percentile(double percentile, long responseNs, long observedNs, long finalityNs) {}

  /** The requests that were sent in one interval. {@code busyPerS} includes refused requests. */
  public record TimelinePoint(
      double startMs,
      double offeredPerS,
      double goodputPerS,
      double busyPerS,
      long lateResponses,
      long responseMaxNs,
      double finalityMaxUs) {}

  /** Returns whether the history is correct and every request was answered. */
  public boolean hasPassed() {
    return historyOk && totals.unanswered() == 0;
  }
}
