package dev.novara.sequencer.replication;

import static dev.novara.sequencer.replication.QuorumModel.BOUND_NANOS;
import static dev.novara.sequencer.replication.QuorumModel.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.sequencer.replication.QuorumModel.Outcome;
import java.util.DoubleSummaryStatistics;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FinalityAdmissionTest {
  private static final long SECOND = 1000 * MILLISECOND;

  private final QuorumModel model = new QuorumModel();

  @Test
  void admitsAnOpeningBurstThatTheQuorumCanCarry() {
    model.capacityPerSecond = 100e6;
    model.delayNanos = MILLISECOND;

    Outcome outcome = model.run(100 * MILLISECOND);

    assertThat(outcome.onTimePerSecond()).isGreaterThan(0.95 * model.offeredPerSecond);
    assertThat(outcome.lateShare()).isZero();
  }

  @ParameterizedTest
  @ValueSource(doubles = {300e3, 1e6, 5e6})
  void theFirstBurstOfAnEpochDoesNotOverrunASlowQuorum(double capacityPerSecond) {
    model.capacityPerSecond = capacityPerSecond;

    Outcome outcome = model.run(100 * MILLISECOND);

    assertThat(outcome.lateShare()).isZero();
    assertThat(outcome.onTimePerSecond()).isGreaterThan(0.8 * capacityPerSecond);
  }

  @ParameterizedTest
  @ValueSource(doubles = {50e3, 1e6, 15e6})
  void findsAnUnknownCapacityAndSpreadsItsCredit(double capacityPerSecond) {
    model.capacityPerSecond = capacityPerSecond;
    model.run(3 * SECOND);

    Outcome outcome = model.run(5 * SECOND);

    assertThat(outcome.onTimePerSecond()).isGreaterThan(0.95 * capacityPerSecond);
    assertThat(outcome.maxLatencyNanos()).isLessThan(6 * MILLISECOND);
    assertThat(outcome.idleShare()).isLessThan(0.1);
  }

  @Test
  void keepsAdmittingUnderHeavyJitter() {
    model.offeredPerSecond = 5e6;
    model.capacityPerSecond = 100e6;
    model.delayNanos = 4 * MILLISECOND;
    model.meanJitterNanos = 4 * MILLISECOND;
    model.run(2 * SECOND);

    assertThat(model.run(5 * SECOND).onTimePerSecond()).isGreaterThan(1.5e6);
  }

  @ParameterizedTest
  @ValueSource(longs = {3_500_000, 4_300_000, 5_000_000})
  void keepsAdmittingWhenTheLatencyDoesNotDependOnTheLoad(long delayNanos) {
    model.delayNanos = delayNanos;
    model.run(2 * SECOND);

    Outcome outcome = model.run(5 * SECOND);

    assertThat(outcome.onTimePerSecond()).isGreaterThan(0.7 * model.capacityPerSecond);
    assertThat(outcome.lateShare()).isZero();
  }

  @Test
  void shedsNothingForADelayThatMeetsTheBound() {
    model.offeredPerSecond = 100e3;
    model.delayNanos = 8_200_000;
    model.run(2 * SECOND);

    Outcome outcome = model.run(5 * SECOND);

    assertThat(outcome.onTimePerSecond()).isGreaterThan(0.98 * model.offeredPerSecond);
    assertThat(outcome.lateShare()).isZero();
  }

  @Test
  void shedsLittleForJitterOnALongLink() {
    model.offeredPerSecond = 100e3;
    model.delayNanos = 6_500_000;
    model.meanJitterNanos = MILLISECOND;
    model.run(2 * SECOND);

    Outcome outcome = model.run(5 * SECOND);

    assertThat(outcome.onTimePerSecond() / (1 - outcome.lateShare()))
        .isGreaterThan(0.99 * model.offeredPerSecond);
  }

  @Test
  void undoesADecreaseThatDoesNotLowerTheLatency() {
    model.offeredPerSecond = 5e6;
    model.capacityPerSecond = 100e6;
    model.delayNanos = 7 * MILLISECOND;
    model.meanJitterNanos = 2 * MILLISECOND;
    model.run(2 * SECOND);

    assertThat(model.run(5 * SECOND).onTimePerSecond()).isGreaterThan(1.5e6);
  }

  @Test
  void keepsItsWindowThroughFrequentStalls() {
    model.offeredPerSecond = 8e6;
    model.capacityPerSecond = 40e6;
    model.run(SECOND);

    var ratesBetweenStalls = new DoubleSummaryStatistics();
    for (int stallIndex = 0; stallIndex < 50; stallIndex++) {
      model.stall(12 * MILLISECOND);
      // The stall, the backlog and one round trip.
      model.run(18 * MILLISECOND);
      ratesBetweenStalls.accept(model.run(12 * MILLISECOND).onTimePerSecond());
    }

    assertThat(ratesBetweenStalls.getAverage()).isGreaterThan(0.95 * model.offeredPerSecond);
  }

  @Test
  void followsACapacityThatFallsAndReturns() {
    model.run(SECOND);
    model.capacityPerSecond = 1.5e6;
    model.run(2 * SECOND);
    assertThat(model.run(SECOND).lateShare()).isZero();

    model.capacityPerSecond = 15e6;
    model.run(50 * MILLISECOND);

    assertThat(model.run(100 * MILLISECOND).onTimePerSecond()).isGreaterThan(14e6);
  }

  @Test
  void aCollapsedWindowRecoversWhileNothingIsOffered() {
    model.delayNanos = 50 * MILLISECOND;
    model.run(SECOND);
    model.delayNanos = MILLISECOND;
    model.offeredPerSecond = 0;
    model.run(3 * SECOND);

    model.offeredPerSecond = 5e6;

    assertThat(model.run(20 * MILLISECOND).onTimePerSecond()).isGreaterThan(4e6);
  }

  @ParameterizedTest
  @ValueSource(doubles = {100e3, 10e6})
  void closesDuringAStallAndReopensAfterIt(double offeredPerSecond) {
    model.offeredPerSecond = offeredPerSecond;
    model.run(SECOND);
    model.stall(SECOND);
    model.run(BOUND_NANOS);
    long admittedStep = model.getAdmittedStep();

    model.run(SECOND - BOUND_NANOS);
    assertThat(model.getAdmittedStep()).isEqualTo(admittedStep);

    model.run(50 * MILLISECOND);
    assertThat(model.run(100 * MILLISECOND).onTimePerSecond())
        .isGreaterThan(0.95 * offeredPerSecond);
  }
}
