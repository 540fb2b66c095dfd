package dev.novara.bench.report;

import dev.novara.bench.Deadlines;
import dev.novara.bench.history.HistoryDigests;
import dev.novara.bench.history.LaneHistory;
import dev.novara.bench.history.Violations;
import dev.novara.bench.load.RecordingRing;
import dev.novara.platform.thread.CpuAffinity;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Reads the lanes' recordings on several threads. It normally starts after the run. If a recording
 * cannot hold the run, it starts earlier and follows the writers, with the same results.
 */
public final class RecordingAnalysis implements AutoCloseable {
  private static final long POLL_NANOS = 2_000_000;

  private final List<RecordingRing> rings;
  private final RunStatistics.Settings settings;
  private final RunMonitor monitor;
  private final HistoryDigests digests;
  private final Violations violations;
  private List<CompletableFuture<RunStatistics>> workers = List.of();
  private volatile long endNanos = Long.MAX_VALUE;
  private volatile boolean isCancelled;

  /** {@code rings} holds the recording of each lane, by lane index. */
  public RecordingAnalysis(
      List<RecordingRing> rings,
      RunStatistics.Settings settings,
      RunMonitor monitor,
      HistoryDigests digests,
      Violations violations) {
    this.rings = rings;
    this.settings = settings;
    this.monitor = monitor;
    this.digests = digests;
    this.violations = violations;
  }

  public boolean isStarted() {
    return !workers.isEmpty();
  }

  /** Starts {@code threadCount} threads on {@code cpus}, unless the analysis has started. */
  public void startAnalysis(int threadCount, List<Integer> cpus) {
    if (!isStarted()) {
      int workerCount = Math.min(threadCount, rings.size());
      workers =
          IntStream.range(0, workerCount)
              .mapToObj(
                  index ->
                      CompletableFuture.supplyAsync(
                          () -> analyzeLanes(index, workerCount, cpus),
                          Thread.ofPlatform().daemon().name("analysis")::start))
              .toList();
    }
  }

  /** Reads the rest of the recordings. Their writers and the monitor must have stopped. */
  public RunStatistics finishAnalysis() {
    endNanos = System.nanoTime();
    var sum = new RunStatistics(settings);
    workers.forEach(worker -> sum.addStatistics(worker.join()));
    return sum;
  }

  /** Stops the threads, so that the caller can unmap the recordings. */
  @Override
  public void close() {
    isCancelled = true;
    workers.forEach(worker -> worker.handle((_, _) -> 0).join());
  }

  private RunStatistics analyzeLanes(int workerIndex, int workerCount, List<Integer> cpus) {
    CpuAffinity.restrictCurrentThread(cpus);
    var statistics = new RunStatistics(settings);
    // Low lanes are the busiest, so the lanes are dealt out in alternating directions.
    int[] lanes =
        IntStream.range(0, rings.size())
            .filter(
                lane ->
                    Math.min(
                            lane % (2 * workerCount),
                            2 * workerCount - 1 - lane % (2 * workerCount))
                        == workerIndex)
            .toArray();
    List<LaneHistory> histories =
        IntStream.of(lanes)
            .mapToObj(
                lane ->
                    new LaneHistory(
                        lane,
                        rings.get(lane),
                        digests,
                        new LatencyAnalyzer(
                            lane % settings.laneCount(),
                            statistics,
                            monitor.getCommits(),
                            monitor.getStalls()),
                        violations))
            .toList();
    for (boolean isLastPass = false; !isLastPass && !isCancelled; ) {
      isLastPass = endNanos != Long.MAX_VALUE;
      long[] tails = IntStream.of(lanes).mapToLong(lane -> rings.get(lane).readTail()).toArray();
      // The decisions and stalls that concern these records must have been copied first.
      long tailNanos = System.nanoTime();
      do {
        Deadlines.sleepUntil(System.nanoTime() + POLL_NANOS);
      } while (monitor.getCopiedNanos() < tailNanos && !isCancelled);
      for (int index = 0; index < lanes.length; index++) {
        histories.get(index).readRecords(tails[index]);
      }
    }
    if (!isCancelled) {
      histories.forEach(history -> history.finishRecording(endNanos));
    }
    return statistics;
  }
}
