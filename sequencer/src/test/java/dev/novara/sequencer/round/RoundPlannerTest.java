package dev.novara.sequencer.round;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class RoundPlannerTest {
  private static final long RESPONDED_NANOS = 1_000_000;
  private static final int STEP_NANOS = 30;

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

  @ParameterizedTest
  @CsvSource({"30, 0.03, 0", "30, 0.03, 9", "8, 0.5, 4", "400, 0.03, 6"})
  void learnsTheCostOfATaker(int stepCount, double takerShare, int expectedCost) {
    var planner = new RoundPlanner(RoundTiming.forBound(5000));

    recordRounds(planner, stepCount, takerShare, expectedCost);

    assertThat(planner.getTakerCost()).isEqualTo(expectedCost);
    assertThat(planner.predictApplyNanos(24)).isCloseTo(40L * STEP_NANOS, withinPercentage(5));
  }

  @Test
  void listCapacityCountsRequestsWhateverATakerCosts() {
    var planner = new RoundPlanner(RoundTiming.forBound(20_000));

    recordRounds(planner, 40, 0.5, 6);

    int expectedCount = planner.getStepCapacity(0) / 4;
    assertThat(planner.getListCapacity(0)).isCloseTo(expectedCount, withinPercentage(15));
  }

  /** The mean of a few steps says little about the cost of many, since most of it is fixed. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4})
  void firstRoundOfABurstCommitsBeforeTheGuard(int usualStepCount) {
    RoundTiming timing = RoundTiming.forBound(5000);
    var planner = new RoundPlanner(timing);
    for (int round = 0; round < 1000; round++) {
      planner.recordCosts(500, 200 + 45L * usualStepCount, usualStepCount, 0, true);
    }

    int ageNanos = 2500;
    long commitAgeNanos = ageNanos + 200 + 45L * planner.getStepCapacity(ageNanos);

    assertThat(commitAgeNanos).isBetween(4000L, (long) timing.guardAgeNanos());
  }

  @Test
  void takerCostIsBoundedAndRecoversFromStalls() {
    var planner = new RoundPlanner(RoundTiming.forBound(5000));
    recordRounds(planner, 30, 0.03, 1e6);
    assertThat(planner.getTakerCost()).isBetween(0, 16);

    recordRounds(planner, 30, 0.03, 2);

    assertThat(planner.getTakerCost()).isEqualTo(2);
  }

  @Test
  void roundsWithoutStepsLeaveTheShareOfTakersUnchanged() {
    var planner = new RoundPlanner(RoundTiming.forBound(20_000));
    recordRounds(planner, 40, 0.03, 9);

    for (int round = 0; round < 1_000_000; round++) {
      planner.recordCosts(700, 16 * STEP_NANOS, 0, 0, true);
    }

    assertThat(planner.getListCapacity(0)).isGreaterThan(planner.getStepCapacity(0) / 2);
  }

  /** Each round takes the time of 16 steps, of its own, and of {@code takerCost} for each taker. */
  private static void recordRounds(
      RoundPlanner planner, int stepCount, double takerShare, double takerCost) {
    var random = new SplittableRandom(1);
    for (int round = 0; round < 20_000; round++) {
      int takerCount = (int) random.doubles(stepCount).filter(value -> value < takerShare).count();
      long applyNanos = (long) (STEP_NANOS * (16 + stepCount + takerCount * takerCost));
      planner.recordCosts(700, applyNanos, stepCount, takerCount, true);
    }
  }
}
