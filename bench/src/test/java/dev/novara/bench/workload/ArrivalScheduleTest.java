package dev.novara.bench.workload;

import static dev.novara.bench.workload.Workloads.createPhase;
import static dev.novara.bench.workload.Workloads.createWorkload;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.novara.bench.workload.Workload.Arrivals;
import dev.novara.bench.workload.Workload.Burst;
import dev.novara.bench.workload.Workload.Phase;
import dev.novara.bench.workload.Workload.Sweep;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ArrivalScheduleTest {
  private static final long START_NANOS = 5_000_000_000_000L;

  @Test
  void poissonCountsHaveTheLanesRateAsMeanAndVariance() {
    Phase phase = createPhase(1000, 10_000_000);
    double expectedCount = 100 * createWorkload(3, 9, 0, phase).computeLaneShares()[1];

    int[] counts = countArrivals(phase, 1, 10_000, 20_000);

    double mean = Arrays.stream(counts).average().orElseThrow();
    assertThat(mean).isCloseTo(expectedCount, withinPercentage(1));
    assertThat(
            Arrays.stream(counts)
                .mapToDouble(count -> Math.pow(count - mean, 2))
                .average()
                .orElseThrow())
        .isCloseTo(expectedCount, withinPercentage(5));
  }

  @Test
  void uniformCountsDifferByAtMostOne() {
    var range =
        Arrays.stream(
                countArrivals(
                    new Phase(1000, 1e7, Arrivals.UNIFORM, Burst.NONE, Sweep.NONE),
                    1,
                    10_000,
                    1000))
            .summaryStatistics();

    assertThat(range.getMin()).isPositive();
    assertThat(range.getMax() - range.getMin()).isLessThanOrEqualTo(1);
  }

  @Test
  void burstsArriveOnTheListedLaneAtTheStartOfEachPeriod() {
    var phase =
        new Phase(1000, 0, Arrivals.POISSON, new Burst(List.of(2), 20, 1e8, 60), Sweep.NONE);

    assertThat(countArrivals(phase, 2, 20_000, 6)).containsExactly(2000, 0, 0, 2000, 0, 0);
    assertThat(countArrivals(phase, 1, 20_000, 6)).containsOnly(0);
  }

  @Test
  void theLanesOfABurstTakeTurns() {
    var phase =
        new Phase(1000, 0, Arrivals.POISSON, new Burst(List.of(2, 0), 4, 5e5, 6), Sweep.NONE);

    assertThat(countArrivals(phase, 2, 1000, 8)).containsExactly(1, 0, 1, 0, 0, 0, 1, 0);
    assertThat(countArrivals(phase, 0, 1000, 8)).containsExactly(0, 1, 0, 1, 0, 0, 0, 1);
  }

  @Test
  void onlyABurstIsAnnounced() {
    var phase =
        new Phase(1000, 1e6, Arrivals.POISSON, new Burst(List.of(2), 1, 1e6, 60), Sweep.NONE);
    ArrivalSchedule schedule = startSchedule(phase, 2);
    assertThat(schedule.takeArrivals(START_NANOS, 48)).isEqualTo(1);

    assertThat(schedule.isBurstDueWithin(START_NANOS + 49_999, 10_000)).isFalse();
    assertThat(schedule.isBurstDueWithin(START_NANOS + 50_000, 10_000)).isTrue();
    assertThat(startSchedule(phase, 1).isBurstDueWithin(START_NANOS, 10_000)).isFalse();
  }

  @Test
  void sweepsArriveOncePerPeriodOnLaneZero() {
    var phase = new Phase(1000, 0, Arrivals.POISSON, Burst.NONE, new Sweep(100, 250));
    ArrivalSchedule schedule = startSchedule(phase, 0);

    assertThat(
            LongStream.range(0, 1000)
                .filter(millis -> schedule.takeSweep(START_NANOS + millis * 1_000_000)))
        .containsExactly(125L, 375L, 625L, 875L);
    assertThat(startSchedule(phase, 1).takeSweep(START_NANOS + 1_000_000_000)).isFalse();
  }

  @Test
  void aLateGeneratorSeesItsLagAndTheWholeBacklog() {
    ArrivalSchedule schedule =
        startSchedule(new Phase(1000, 1e7, Arrivals.UNIFORM, Burst.NONE, Sweep.NONE), 0);
    long nowNanos = START_NANOS + 1_000_000;

    assertThat(schedule.getLagNanos(nowNanos)).isBetween(999_000L, 1_000_000L);
    assertThat(schedule.takeArrivals(nowNanos, 48)).isEqualTo(48);
    assertThat(schedule.takeArrivals(nowNanos, Integer.MAX_VALUE)).isGreaterThan(4000);
    assertThat(schedule.getLagNanos(nowNanos)).isNegative();
  }

  private static int[] countArrivals(Phase phase, int lane, long windowNanos, int windowCount) {
    ArrivalSchedule schedule = startSchedule(phase, lane);
    return IntStream.rangeClosed(1, windowCount)
        .map(
            window ->
                schedule.takeArrivals(START_NANOS + window * windowNanos - 1, Integer.MAX_VALUE))
        .toArray();
  }

  private static ArrivalSchedule startSchedule(Phase phase, int lane) {
    var schedule = new ArrivalSchedule(createWorkload(3, 9, 0, phase), lane);
    schedule.startPhase(phase, START_NANOS);
    return schedule;
  }
}
