package dev.novara.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.bench.load.RoundTimeline.Cycle;
import dev.novara.bench.load.TimelineReport.Cause;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimelineReportTest {
  private static final List<Cycle> CYCLES =
      List.of(
          createRound(1000, 2000, 0, 900, 5),
          createRound(2500, 4000, 900, 2800, 5),
          createRound(6000, 8500, 3500, 6200, 0),
          createRound(50_000, 51_000, 48_000, 49_900, 5));

  @ParameterizedTest
  @CsvSource({
    "1500, FULL_ROUND",
    "2400, NOT_VISIBLE",
    "2700, PLANNED_CUTOFF",
    "3000, PAUSE",
    "4000, LOST_ROUND",
    "6100, AFTER_LOST_ROUND",
    "20000, STALL"
  })
  void assignsBusyRequestToItsCause(long timestamp, Cause expectedCause) {
    assertThat(TimelineReport.countCauses(CYCLES, new long[] {timestamp}))
        .containsOnlyKeys(expectedCause);
  }

  private static Cycle createRound(
      long sweepNanos, long commitNanos, long cutoffNanos, long newCutoffNanos, int stepCount) {
    return new Cycle(
        sweepNanos,
        sweepNanos,
        sweepNanos,
        commitNanos,
        commitNanos,
        cutoffNanos,
        newCutoffNanos,
        stepCount,
        commitNanos);
  }
}
