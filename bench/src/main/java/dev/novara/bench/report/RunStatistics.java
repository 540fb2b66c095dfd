package dev.novara.bench.report;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** All that one analysis thread has measured, or the sum over the threads. */
public final class RunStatistics {
  /** The most {@code late_other} responses of one thread whose details are kept. */
  static final int MAX_LATE_DETAILS = 200_000;

  /**
   * What the analysis measures against.
   *
   * @param startNanos the start of the first phase, which is set before any request of it is sent
   * @param intervalNanos the width of an interval of the timeline
   */
  public record Settings(
      int laneCount,
      int phaseCount,
      LongSupplier startNanos,
      long durationNanos,
      long intervalNanos,
      long boundNanos,
      long finalityBoundNanos) {
    double convertToMillis(long clockNanos) {
      return (double) (clockNanos - startNanos.getAsLong()) / 1e6;
    }
  }

  /** The requests that were sent in one interval of the timeline. */
  static final class Interval {
    long offeredCount;
    long shedCount;
    long goodputCount;
    long lateCount;
    long maxResponseNanos;
    long maxFinalityNanos;

    private void addInterval(Interval other) {
      offeredCount += other.offeredCount;
      shedCount += other.shedCount;
      goodputCount += other.goodputCount;
      lateCount += other.lateCount;
      maxResponseNanos = Math.max(maxResponseNanos, other.maxResponseNanos);
      maxFinalityNanos = Math.max(maxFinalityNanos, other.maxFinalityNanos);
    }
  }

  /** Responses of one batch that are late for neither a host freeze nor a sender stall. */
  record LateResponse(
      long sendNanos, long latencyNanos, int count, int lane, boolean isBusy, String responder) {}

  final Settings settings;
  final PhaseStatistics[] phases;
  final Interval[] intervals;
  final List<LateResponse> lateResponses = new ArrayList<>();

  /** For each epoch, the earliest first response of a result that became final. */
  final Map<Integer, Long> firstResponseNanosByEpoch = new TreeMap<>();

  public RunStatistics(Settings settings) {
    this.settings = settings;
    phases =
        Stream.generate(() -> new PhaseStatistics(settings.laneCount()))
            .limit(settings.phaseCount())
            .toArray(PhaseStatistics[]::new);
    intervals =
        Stream.generate(Interval::new)
            .limit(Math.ceilDiv(settings.durationNanos(), settings.intervalNanos()))
            .toArray(Interval[]::new);
  }

  public void addStatistics(RunStatistics other) {
    for (int index = 0; index < phases.length; index++) {
      phases[index].addStatistics(other.phases[index]);
    }
    for (int index = 0; index < intervals.length; index++) {
      intervals[index].addInterval(other.intervals[index]);
    }
    lateResponses.addAll(other.lateResponses);
    other.firstResponseNanosByEpoch.forEach(
        (epoch, nanos) -> firstResponseNanosByEpoch.merge(epoch, nanos, Math::min));
  }

  /** A request that was due in the last phase may have been sent just after it. */
  Interval getInterval(long sendNanos) {
    return intervals[
        Math.clamp(
            (sendNanos - settings.startNanos().getAsLong()) / settings.intervalNanos(),
            0,
            intervals.length - 1)];
  }
}
