package dev.novara.sequencer.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** An active sequencer and a standby, in ticks of 50 us. The standby reports every 0.5 ms. */
final class StandbyLagLimitTest {
  private static final long MAX_LAG_STEPS = 200_000;
  private static final long TICK_NANOS = 50_000;
  private static final int TICKS_PER_SECOND = 20_000;

  private final LagLimit limit = new LagLimit(10_000_000);
  private final LagLimit.Inputs inputs = new LagLimit.Inputs();
  private long nowNanos = 1L << 50;
  private long lastStep = 1;
  private long appliedStep = 1;
  private long reportedStep = 1;
  private long maxLagSteps;
  private int reportIntervalTicks = 10;

  @Test
  void aStandbyThatKeepsUpLimitsNothing() {
    assertThat(runSecond(30_000_000, 40_000_000)).isEqualTo(30_000_000);
  }

  @Test
  void aSlowerStandbyBoundsItsLagAndSetsTheRate() {
    assertThat(runSecond(40_000_000, 20_000_000)).isBetween(19_000_000L, 21_000_000L);
    assertThat(maxLagSteps).isLessThan(2 * MAX_LAG_STEPS);
  }

  @Test
  void aStandbyWithoutProgressLimitsNothing() {
    runSecond(40_000_000, 20_000_000);

    assertThat(runSecond(40_000_000, 0)).isGreaterThan(39_800_000);
  }

  @Test
  void aStandbyThatCatchesUpGainsWhileTradingContinues() {
    lastStep = 2_000_000;

    assertThat(runSecond(40_000_000, 20_000_000)).isGreaterThan(17_000_000);
    assertThat(lastStep - appliedStep).isLessThan(2 * MAX_LAG_STEPS);
  }

  @Test
  void aVerySlowStandbyLeavesTheMinimumRate() {
    lastStep = 1_000_000_000;

    assertThat(runSecond(4_000_000, 100_000)).isEqualTo(4_000_000);
    assertThat(runSecond(40_000_000, 100_000)).isBetween(5_000_000L, 5_200_000L);
  }

  @Test
  void aStandbyThatAdvancesEveryTwentyMillisecondsHasABoundedLag() {
    reportIntervalTicks = 400;

    runSecond(40_000_000, 8_000_000);

    assertThat(maxLagSteps).as("maximum lag").isLessThan(10 * MAX_LAG_STEPS);
  }

  /** Returns the count of admitted steps. */
  private long runSecond(long offeredPerSecond, long replayedPerSecond) {
    inputs.maxLagSteps = MAX_LAG_STEPS;
    inputs.minStepsPerNano = MAX_LAG_STEPS / 40e6;
    long firstStep = lastStep;
    for (int tick = 0; tick < TICKS_PER_SECOND; tick++) {
      nowNanos += TICK_NANOS;
      appliedStep = Math.min(lastStep, appliedStep + replayedPerSecond / TICKS_PER_SECOND);
      reportedStep = tick % reportIntervalTicks == 0 ? appliedStep : reportedStep;
      inputs.setPositions(lastStep, lastStep, nowNanos);
      long stepLimit = limit.computeStepLimit(reportedStep, 0, inputs);
      lastStep = Math.clamp(stepLimit, lastStep, lastStep + offeredPerSecond / TICKS_PER_SECOND);
      maxLagSteps = Math.max(maxLagSteps, lastStep - appliedStep);
    }
    return lastStep - firstStep;
  }
}
