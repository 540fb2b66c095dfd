package dev.novara.sequencer.round;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RoundPlannerTest {
  private static final long RESPONDED_NANOS = 1_000_000;

  @ParameterizedTest
  @CsvSource({"5000, 300, 1400", "20000, 1000, 5000"})
  void nextSweepFindsThePlannedWindowWithAndWithoutMaintenance(
      int boundNanos, int finishNanos, int maintenanceFinishNanos) {
    var planner = new RoundPlanner(RoundTiming.forBound(boundNanos));
    for (int round = 0; round < 3000; round++) {
      planner.setMaintenance(round % 3 == 0);
      planner.recordFinish(round % 3 == 0 ? maintenanceFinishNanos : finishNanos);
    }

    for (boolean isDue : new boolean[] {false, true}) {
      planner.setMaintenance(isDue);
      long cutoffNanos = planner.chooseCutoff(RESPONDED_NANOS - boundNanos, RESPONDED_NANOS);

      long sweepNanos = RESPONDED_NANOS + (isDue ? maintenanceFinishNanos : finishNanos);
      assertThat(sweepNanos - cutoffNanos).isCloseTo(planner.getWindowNanos(), within(10L));
    }
  }
}
