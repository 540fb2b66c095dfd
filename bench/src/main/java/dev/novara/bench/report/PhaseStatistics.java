package dev.novara.bench.report;

import org.HdrHistogram.Histogram;

/** The counts and latency distributions of one phase, or of several that were added together. */
final class PhaseStatistics {
  /** A latency distribution to three significant digits, with its exact maximum. */
  static final class Distribution {
    final Histogram histogram = new Histogram(3);
    long maxNanos;

    void recordLatency(long latencyNanos, int count) {
      histogram.recordValueWithCount(latencyNanos, count);
      maxNanos = Math.max(maxNanos, latencyNanos);
    }

    long getPercentileNanos(double percentile) {
      return Math.min(histogram.getValueAtPercentile(percentile), maxNanos);
    }

    private void addDistribution(Distribution other) {
      histogram.add(other.histogram);
      maxNanos = Math.max(maxNanos, other.maxNanos);
    }
  }

  final Distribution response = new Distribution();
  final Distribution observed = new Distribution();
  final Distribution finality = new Distribution();
  final long[] offeredByLane;
  final long[] shedByLane;
  long offeredCancelCount;
  long shedCancelCount;
  long appliedCount;
  long busyCount;
  long refusedCount;
  long unansweredCount;
  long rejectedCount;
  long finalizedCount;
  long revokedCount;
  long goodputCount;
  long lateHostFreezeCount;
  long lateSenderStallCount;
  long lateOtherCount;
  long lateFinalityCount;
  long maxLagNanos;
  long firstFinalStep = Long.MAX_VALUE;
  long lastFinalStep;

  PhaseStatistics(int laneCount) {
    offeredByLane = new long[laneCount];
    shedByLane = new long[laneCount];
  }

  void addStatistics(PhaseStatistics other) {
    response.addDistribution(other.response);
    observed.addDistribution(other.observed);
    finality.addDistribution(other.finality);
    for (int lane = 0; lane < offeredByLane.length; lane++) {
      offeredByLane[lane] += other.offeredByLane[lane];
      shedByLane[lane] += other.shedByLane[lane];
    }
    offeredCancelCount += other.offeredCancelCount;
    shedCancelCount += other.shedCancelCount;
    appliedCount += other.appliedCount;
    busyCount += other.busyCount;
    refusedCount += other.refusedCount;
    unansweredCount += other.unansweredCount;
    rejectedCount += other.rejectedCount;
    finalizedCount += other.finalizedCount;
    revokedCount += other.revokedCount;
    goodputCount += other.goodputCount;
    lateHostFreezeCount += other.lateHostFreezeCount;
    lateSenderStallCount += other.lateSenderStallCount;
    lateOtherCount += other.lateOtherCount;
    lateFinalityCount += other.lateFinalityCount;
    maxLagNanos = Math.max(maxLagNanos, other.maxLagNanos);
    firstFinalStep = Math.min(firstFinalStep, other.firstFinalStep);
    lastFinalStep = Math.max(lastFinalStep, other.lastFinalStep);
  }
}
