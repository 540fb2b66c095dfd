package dev.novara.sequencer.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.codec.MessageHeaderEncoder;
import dev.novara.consensus.codec.ReportEncoder;
import dev.novara.consensus.codec.SequencerState;
import dev.novara.consensus.messages.MessageReader;
import dev.novara.consensus.messages.SequencerReports;
import dev.novara.protocol.VenueSettings;
import java.net.InetSocketAddress;
import java.util.Collections;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** An active sequencer and a standby, in ticks of 50 us. The standby reports every 0.5 ms. */
final class StandbyLagLimitTest {
  private static final long MAX_LAG_STEPS = 200_000;
  private static final long TICK_NANOS = 50_000;
  private static final int TICKS_PER_SECOND = 20_000;

  private static final long LANE_DIRECTORY_ID = 7;

  /** The size of the tail that gives {@link #MAX_LAG_STEPS}. */
  private static final int TAIL_BYTES = 32_000_000;

  private final ConsensusSettings settings =
      new ConsensusSettings(
          new VenueSettings(1, 1, 1000),
          Collections.nCopies(5, new InetSocketAddress(0)),
          3,
          50_000_000,
          0,
          10_000_000,
          1_000_000,
          8192,
          TAIL_BYTES);
  private final FollowerAdmission admission = new FollowerAdmission(settings);
  private final SequencerReports reports = new SequencerReports(settings);
  private final UnsafeBuffer frame =
      new UnsafeBuffer(new byte[MessageHeaderEncoder.ENCODED_LENGTH + ReportEncoder.BLOCK_LENGTH]);
  private final MessageReader reader = new MessageReader();
  private long nowNanos = 1L << 50;
  private long lastStep = 1;
  private long appliedStep = 1;
  private long reportedStep = 1;
  private long maxLagSteps;
  private int reportIntervalTicks = 10;

  /** The rate of a second standby, or 0 if there is none. */
  private long otherStepsPerSecond;

  private long otherAppliedStep = 1;
  private long otherLaneDirectoryId = LANE_DIRECTORY_ID;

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

  @Test
  void aSlightlySlowStandbyBesideACurrentOneDoesNotLimitAnOpen() {
    otherStepsPerSecond = 20_000_000;

    assertThat(runSecond(10_000_000, 8_000_000)).isEqualTo(10_000_000);
  }

  @Test
  void aSlowStandbyBesideACurrentOneHasABoundedLag() {
    otherStepsPerSecond = 40_000_000;

    for (int second = 0; second < 5; second++) {
      runSecond(30_000_000, 8_000_000);
    }

    assertThat(maxLagSteps).isLessThan(2 * 16 * MAX_LAG_STEPS);
  }

  @Test
  void aCurrentStandbyOfAnotherHostDoesNotRaiseTheLimit() {
    otherStepsPerSecond = 20_000_000;
    otherLaneDirectoryId = LANE_DIRECTORY_ID + 1;

    runSecond(10_000_000, 8_000_000);

    assertThat(maxLagSteps).isLessThan(2 * MAX_LAG_STEPS);
  }

  @Test
  void aSlowerStandbyDoesNotRaiseTheLimitOfTheFasterOne() {
    otherStepsPerSecond = 7_000_000;

    runSecond(10_000_000, 8_000_000);

    assertThat(maxLagSteps).isLessThan(2 * MAX_LAG_STEPS);
  }

  /** Returns the count of admitted steps. */
  private long runSecond(long offeredPerSecond, long replayedPerSecond) {
    long firstStep = lastStep;
    for (int tick = 0; tick < TICKS_PER_SECOND; tick++) {
      nowNanos += TICK_NANOS;
      appliedStep = Math.min(lastStep, appliedStep + replayedPerSecond / TICKS_PER_SECOND);
      reportedStep = tick % reportIntervalTicks == 0 ? appliedStep : reportedStep;
      receiveReport(1, reportedStep, LANE_DIRECTORY_ID);
      if (otherStepsPerSecond != 0) {
        otherAppliedStep =
            Math.min(lastStep, otherAppliedStep + otherStepsPerSecond / TICKS_PER_SECOND);
        receiveReport(2, otherAppliedStep, otherLaneDirectoryId);
      }
      admission.setPositions(lastStep, lastStep, nowNanos);
      long stepLimit = admission.computeStandbyLimit(reports);
      lastStep = Math.clamp(stepLimit, lastStep, lastStep + offeredPerSecond / TICKS_PER_SECOND);
      maxLagSteps = Math.max(maxLagSteps, lastStep - appliedStep);
    }
    return lastStep - firstStep;
  }

  private void receiveReport(int sequencerIndex, long step, long laneDirectoryId) {
    new ReportEncoder()
        .wrapAndApplyHeader(frame, 0, new MessageHeaderEncoder())
        .sequencerIndex(sequencerIndex)
        .laneDirectoryId(laneDirectoryId)
        .state(SequencerState.LAGGING)
        .reportNanos(nowNanos)
        .appliedStep(step);
    reader.wrap(frame, 0, frame.capacity());
    reports.onReport(reader, nowNanos);
  }
}
