package dev.novara.bench.load;

import dev.novara.bench.load.RoundTimeline.Cycle;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToLongFunction;

/** Summarizes a {@link RoundTimeline}: the stages of a round, and the causes of BUSY. */
final class TimelineReport {
  /** Why a request was not applied. */
  enum Cause {
    /** A freeze or long maintenance kept the lanes unswept for over {@link #STALL_NANOS}. */
    STALL,
    /** Its round lost to a guard. */
    LOST_ROUND,
    /** It arrived during a lost round, and expired before the next sweep. */
    AFTER_LOST_ROUND,
    /** It arrived after a sweep, and that round's cutoff passed it. */
    PLANNED_CUTOFF,
    /** It expired during an unexpectedly long time between a round and the next sweep. */
    PAUSE,
    /** The same after a duty cycle without requests. */
    IDLE_WORK,
    /** It was open at a sweep, and that round did not apply it. */
    FULL_ROUND,
    /** It was stamped just before a sweep, whose cutoff passed it. */
    NOT_VISIBLE
  }

  private static final long STALL_NANOS = 8000;

  /** A sweep probably sees a request of this age. */
  private static final long VISIBLE_NANOS = 250;

  private TimelineReport() {}

  /** {@code busyNanos} are the sorted timestamps of the BUSY ones among {@code requestCount}. */
  static String formatReport(List<Cycle> cycles, long[] busyNanos, long requestCount) {
    List<Cycle> rounds =
        cycles.stream()
            .filter(cycle -> cycle.stepCount() > 0)
            .filter(cycle -> cycle.nextNanos() - cycle.startNanos() < 2 * STALL_NANOS)
            .toList();
    var text = new StringBuilder("  mean/p50/p90/p99 in ns:");
    appendStage(text, "age_at_sweep", rounds, cycle -> cycle.sweepNanos() - cycle.cutoffNanos());
    appendStage(text, "load", rounds, cycle -> cycle.loadedNanos() - cycle.sweepNanos());
    appendStage(text, "apply", rounds, cycle -> cycle.respondedNanos() - cycle.loadedNanos());
    appendStage(text, "commit", rounds, cycle -> cycle.commitNanos() - cycle.respondedNanos());
    appendStage(text, "finish", rounds, cycle -> cycle.nextNanos() - cycle.commitNanos());
    appendStage(text, "recovery", rounds, cycle -> cycle.sweepNanos() - cycle.startNanos());
    appendStage(text, "age_at_commit", rounds, cycle -> cycle.commitNanos() - cycle.cutoffNanos());
    text.append("\n  BUSY in %:");
    countCauses(cycles, busyNanos)
        .forEach(
            (cause, count) ->
                text.append(
                    " %s=%.2f"
                        .formatted(
                            cause.name().toLowerCase(Locale.ROOT), 100.0 * count / requestCount)));
    return text.append('\n').toString();
  }

  static Map<Cause, Long> countCauses(List<Cycle> cycles, long[] busyNanos) {
    Map<Cause, Long> counts = new EnumMap<>(Cause.class);
    int index = 1;
    for (long timestamp : busyNanos) {
      while (index < cycles.size() && !canSweepOrPass(cycles.get(index), timestamp)) {
        index++;
      }
      if (index < cycles.size()) {
        counts.merge(findCause(cycles.get(index - 1), cycles.get(index), timestamp), 1L, Long::sum);
      }
    }
    return counts;
  }

  private static boolean canSweepOrPass(Cycle cycle, long timestamp) {
    return timestamp <= Math.max(cycle.sweepNanos() - VISIBLE_NANOS, cycle.newCutoffNanos());
  }

  private static Cause findCause(Cycle previous, Cycle cycle, long timestamp) {
    if (timestamp <= cycle.cutoffNanos() || cycle.stepCount() < 0) {
      if (cycle.commitNanos() - previous.sweepNanos() > STALL_NANOS + STALL_NANOS / 2) {
        return Cause.STALL;
      }
      return previous.stepCount() == 0
          ? Cause.AFTER_LOST_ROUND
          : previous.stepCount() < 0 ? Cause.IDLE_WORK : Cause.PAUSE;
    }
    if (cycle.commitNanos() - cycle.sweepNanos() > STALL_NANOS) {
      return Cause.STALL;
    }
    if (cycle.stepCount() == 0) {
      return timestamp > cycle.sweepNanos() ? Cause.AFTER_LOST_ROUND : Cause.LOST_ROUND;
    }
    if (timestamp > cycle.sweepNanos()) {
      return Cause.PLANNED_CUTOFF;
    }
    return timestamp > cycle.sweepNanos() - VISIBLE_NANOS ? Cause.NOT_VISIBLE : Cause.FULL_ROUND;
  }

  private static void appendStage(
      StringBuilder text, String name, List<Cycle> rounds, ToLongFunction<Cycle> getNanos) {
    long[] samples = rounds.stream().mapToLong(getNanos).sorted().toArray();
    if (samples.length > 0) {
      text.append(
          " %s=%d/%d/%d/%d"
              .formatted(
                  name,
                  rounds.stream().mapToLong(getNanos).sum() / samples.length,
                  samples[samples.length / 2],
                  samples[(int) (samples.length * 0.9)],
                  samples[(int) (samples.length * 0.99)]));
    }
  }
}
