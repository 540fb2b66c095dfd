package dev.novara.sequencer.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.messages.ApplierReport;
import dev.novara.protocol.ExpectedToFail;
import dev.novara.protocol.VenueSettings;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An active sequencer and five appliers, in ticks of 50 us. A vote follows every millisecond. */
final class ApplierLagTest {
  private static final long OPEN_RATE = 40_000_000;
  private static final long TICK_NANOS = 50_000;
  private static final int TICKS_PER_SECOND = 20_000;
  private static final int TICKS_PER_VOTE = 20;

  private static final class ModelApplier implements ApplierReport {
    long stepsPerSecond = 15_000_000;
    boolean hasGateway;
    boolean isPaused;
    long flushedStepsPerSecond = Long.MAX_VALUE;
    long flushedStep = 1;
    long appliedStep = 1;
    long reportedStep = 1;
    long maxLagSteps;

    @Override
    public long getAppliedStep() {
      return reportedStep;
    }

    @Override
    public long getStepsPerSecond() {
      return stepsPerSecond;
    }

    @Override
    public boolean hasGateway() {
      return hasGateway;
    }

    long getMaxLagMillis() {
      return 1000 * maxLagSteps / stepsPerSecond;
    }
  }

  private final FollowerAdmission admission =
      new FollowerAdmission(
          new ConsensusSettings(
              new VenueSettings(1, 1, 1000),
              Collections.nCopies(5, new InetSocketAddress(0)),
              2,
              50_000_000,
              0,
              10_000_000,
              1_000_000,
              8192,
              ConsensusSettings.DEFAULT_TAIL_BYTES));
  private final List<ModelApplier> appliers = Stream.generate(ModelApplier::new).limit(5).toList();
  private final ModelApplier first = appliers.getFirst();
  private long nowNanos = 1L << 50;
  private long lastStep = 1;

  @Test
  void theReplicaOfAGatewayIsNeverFiftyMillisecondsBehindInAnOpen() {
    first.hasGateway = true;
    first.stepsPerSecond = 10_000_000;

    assertThat(runMillis(4000, OPEN_RATE)).isBetween(39_000_000L, 41_000_000L);
    assertThat(first.getMaxLagMillis()).isLessThan(50);
  }

  @Test
  void aReplicaToWhichAGatewayCanChangeStaysNearToo() {
    first.hasGateway = true;
    appliers.getLast().stepsPerSecond = 10_000_000;
    runMillis(4000, OPEN_RATE);

    assertThat(appliers.getLast().getMaxLagMillis()).isLessThan(120);
  }

  @Test
  void aDeepBookThatSlowsAllAppliersIsLimitedToo() {
    appliers.forEach(applier -> applier.stepsPerSecond = 3_000_000);
    first.hasGateway = true;
    first.stepsPerSecond = 2_000_000;
    runMillis(4000, OPEN_RATE);

    assertThat(first.getMaxLagMillis()).isLessThan(100);
  }

  @Test
  void withoutAGatewayAShortOpenIsFreeAndALongOneIsLimited() {
    appliers.forEach(applier -> applier.stepsPerSecond = 4_000_000);
    assertThat(runMillis(2000, OPEN_RATE)).isEqualTo(2 * OPEN_RATE);
    runMillis(20_000, OPEN_RATE);

    assertThat(first.maxLagSteps).isLessThan(130_000_000);
  }

  @Test
  @ExpectedToFail(
      value = "without a gateway, the appliers may lag by a whole open",
      failure = "age of a new snapshot")
  void withoutAGatewayARestartedSequencerGetsARecentSnapshot() {
    runMillis(4000, OPEN_RATE);

    assertThat(lastStep - first.appliedStep)
        .as("age of a new snapshot")
        .isLessThan(first.stepsPerSecond);
  }

  @Test
  void aBindAfterTheRestartOfTheOnlyGatewayWaitsForNoBacklog() {
    restartGatewayDuringTheOpen();

    assertThat(1000 * (lastStep - first.appliedStep) / first.stepsPerSecond)
        .as("wait of a bind, in milliseconds")
        .isLessThan(200);
    assertThat(runMillis(1000, OPEN_RATE)).isGreaterThan(first.stepsPerSecond / 2);
  }

  @Test
  void theBacklogAtTheFirstGatewaysStartEndsDuringTheOpen() {
    runMillis(3000, OPEN_RATE);
    first.hasGateway = true;

    assertThat(runMillis(15_000, OPEN_RATE)).isGreaterThan(first.stepsPerSecond / 2);
    assertThat(lastStep - first.appliedStep).isLessThan(first.stepsPerSecond / 20);
  }

  @Test
  void aMinuteAfterTheLastGatewayAShortOpenIsFreeAgain() {
    first.hasGateway = true;
    runMillis(1000, OPEN_RATE);
    first.hasGateway = false;
    runMillis(60_000, 1_000_000);

    assertThat(runMillis(2000, OPEN_RATE)).isEqualTo(2 * OPEN_RATE);
  }

  private void restartGatewayDuringTheOpen() {
    first.hasGateway = true;
    runMillis(1000, OPEN_RATE);
    first.hasGateway = false;
    runMillis(3000, OPEN_RATE);
    first.hasGateway = true;
  }

  @Test
  void twoSlowReplicasWithoutAGatewayCostNothing() {
    first.hasGateway = true;
    appliers.get(1).stepsPerSecond = 100_000;
    appliers.get(2).flushedStepsPerSecond = 100_000;

    assertThat(runMillis(1000, 12_000_000)).isEqualTo(12_000_000);
  }

  @Test
  void aRestartedReplicaCatchesUpAtNoCost() {
    first.hasGateway = true;
    lastStep = 500_000_000;
    appliers.subList(0, 4).forEach(applier -> applier.appliedStep = lastStep);

    assertThat(runMillis(1000, 12_000_000)).isEqualTo(12_000_000);
  }

  @Test
  void aStarvedReplicaOfAGatewayLeavesAThirdOfTheMedianSpeed() {
    first.hasGateway = true;
    first.stepsPerSecond = 100_000;

    assertThat(runMillis(1000, 4_000_000)).isEqualTo(4_000_000);
  }

  /** The higher rate exceeds the third of the median speed that a starved replica leaves. */
  @ParameterizedTest
  @ValueSource(longs = {4_000_000, 6_000_000})
  void aPauseForASnapshotCostsANormalLoadNothing(long rate) {
    first.hasGateway = true;
    runMillis(1000, rate);

    first.isPaused = true;
    assertThat(runMillis(400, rate)).isEqualTo(rate * 400 / 1000);
    first.isPaused = false;
    assertThat(runMillis(1000, rate)).isEqualTo(rate);
  }

  /** Returns the count of admitted steps. */
  private long runMillis(int millis, long offeredPerSecond) {
    long firstStep = lastStep;
    for (int tick = 0; tick < millis * TICKS_PER_SECOND / 1000; tick++) {
      nowNanos += TICK_NANOS;
      for (ModelApplier applier : appliers) {
        long stepCount = applier.isPaused ? 0 : applier.stepsPerSecond / TICKS_PER_SECOND;
        applier.flushedStep =
            Math.min(
                lastStep, applier.flushedStep + applier.flushedStepsPerSecond / TICKS_PER_SECOND);
        applier.appliedStep = Math.min(applier.flushedStep, applier.appliedStep + stepCount);
        applier.reportedStep =
            tick % TICKS_PER_VOTE == 0 ? applier.appliedStep : applier.reportedStep;
        applier.maxLagSteps = Math.max(applier.maxLagSteps, lastStep - applier.appliedStep);
      }
      admission.setPositions(lastStep, lastStep, nowNanos);
      long stepLimit =
          admission.computeApplierLimit(appliers::get, index -> appliers.get(index).flushedStep);
      lastStep = Math.clamp(stepLimit, lastStep, lastStep + offeredPerSecond / TICKS_PER_SECOND);
    }
    return lastStep - firstStep;
  }
}
